//! A gRPC proxy that alters, withholds or substitutes the replies of a real server.

use std::{
    any::type_name,
    collections::HashMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{StreamExt, stream};
use prost::{
    Message,
    encoding::{WireType, decode_key, decode_varint, encode_key, encode_varint},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rubicon_client::proto::{
    ChainInfo, GetAccountRequest, GetAccountResponse, GetAccountsRequest, GetAccountsResponse,
    GetChainInfoRequest, GetEpochStartsRequest, GetEpochStartsResponse, GetSettlementRequest,
    GetSettlementResponse, GetStatusRequest, MasterSummary, PaymentResult, SubmitPaymentRequest,
    SubmitRequest, SubmitResponse, WatchRoutingRequest,
    rubicon_client::RubiconClient,
    rubicon_server::{Rubicon, RubiconServer},
};
use tonic::{
    Request, Response, Status, Streaming,
    codegen::BoxStream,
    transport::{Channel, Endpoint, Server, server::TcpIncoming},
};

const LIE_PROBABILITY: f64 = 0.3;
/// A stream is closed after this much silence, so that a withheld result is eventually resent.
const STREAM_IDLE_TIMEOUT: Duration = Duration::from_millis(1500);

type Reply<T> = Result<Response<T>, Status>;

/// A field of any protobuf message, by its wire format.
#[derive(Clone)]
enum Field {
    Integer(u32, u64),
    Bytes(u32, Vec<u8>),
}

fn parse_fields(mut bytes: &[u8]) -> Option<Vec<Field>> {
    let mut fields = Vec::new();
    while !bytes.is_empty() {
        let ((tag, wire_type), value) = (
            decode_key(&mut bytes).ok()?,
            decode_varint(&mut bytes).ok()?,
        );
        fields.push(match wire_type {
            WireType::Varint => Field::Integer(tag, value),
            WireType::LengthDelimited => {
                Field::Bytes(tag, bytes.split_off(..value as usize)?.to_vec())
            }
            _ => return None,
        });
    }
    Some(fields)
}

fn encode_fields(fields: Vec<Field>) -> Vec<u8> {
    let mut output = Vec::new();
    for field in fields {
        let (tag, wire_type, value, bytes) = match field {
            Field::Integer(tag, value) => (tag, WireType::Varint, value, Vec::new()),
            Field::Bytes(tag, bytes) => (tag, WireType::LengthDelimited, bytes.len() as u64, bytes),
        };
        encode_key(tag, wire_type, &mut output);
        encode_varint(value, &mut output);
        output.extend(bytes);
    }
    output
}

/// The seeded source of the lies of some proxies.
pub struct Mutator {
    rng: StdRng,
    /// The true replies so far, by message type.
    replies: HashMap<&'static str, Vec<Vec<u8>>>,
    pub lie_count: usize,
}

impl Mutator {
    pub fn new(seed: u64) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self {
            rng: StdRng::seed_from_u64(seed),
            replies: HashMap::new(),
            lie_count: 0,
        }))
    }

    /// Returns the reply to send instead of `reply`, or `None` to withhold it.
    fn mutate_reply<T: Message + Default>(&mut self, reply: T) -> Option<T> {
        let replies = self.replies.entry(type_name::<T>()).or_default();
        replies.push(reply.encode_to_vec());
        if !self.rng.random_bool(LIE_PROBABILITY) {
            return Some(reply);
        }
        self.lie_count += 1;
        let (bytes, other) = (
            reply.encode_to_vec(),
            replies.choose(&mut self.rng)?.clone(),
        );
        let false_bytes = match self.rng.random_range(0..8) {
            0 => return None,
            1 | 2 => other,
            _ => self.mutate_message(&bytes, &other)?,
        };
        T::decode(&false_bytes[..]).ok()
    }

    /// Sets, removes or alters one field at any depth, or takes it from the message `other`.
    fn mutate_message(&mut self, bytes: &[u8], other: &[u8]) -> Option<Vec<u8>> {
        let mut fields = parse_fields(bytes)?;
        let index = self.rng.random_range(0..=fields.len());
        match (fields.get_mut(index), self.rng.random_range(0..4)) {
            (None, _) => fields.push(Field::Integer(
                self.rng.random_range(1..15),
                self.draw_integer(0),
            )),
            (Some(_), 0) => drop(fields.remove(index)),
            (Some(Field::Integer(_, value)), _) => *value = self.draw_integer(*value),
            (Some(Field::Bytes(tag, _)), 1) => {
                let is_same_field =
                    |field: &Field| matches!(field, Field::Bytes(other_tag, _) if other_tag == tag);
                fields[index] = parse_fields(other)?.into_iter().find(is_same_field)?;
            }
            (Some(Field::Bytes(_, content)), _) => match self.mutate_message(content, other) {
                Some(nested) => *content = nested,
                None => {
                    let offset = self.rng.random_range(0..content.len());
                    content[offset] ^= 1 << self.rng.random_range(0..8);
                }
            },
        }
        Some(encode_fields(fields))
    }

    fn draw_integer(&mut self, true_value: u64) -> u64 {
        let small = self.rng.random_range(0..10);
        [
            small,
            true_value.wrapping_add(1),
            true_value / 2,
            u64::MAX - small,
        ][self.rng.random_range(0..4)]
    }
}

struct Proxy {
    upstream: RubiconClient<Channel>,
    mutator: Arc<Mutex<Mutator>>,
}

/// Starts a proxy before the server at `url`, and returns its URL.
pub fn start_proxy(url: &str, mutator: &Arc<Mutex<Mutator>>) -> String {
    let upstream = RubiconClient::new(
        Endpoint::from_shared(url.to_owned())
            .unwrap()
            .connect_lazy(),
    );
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into())
        .unwrap()
        .with_nodelay(Some(true));
    let proxy_url = format!("http://{}", incoming.local_addr().unwrap());
    let service = RubiconServer::new(Proxy {
        upstream,
        mutator: mutator.clone(),
    });
    tokio::spawn(Server::builder().serve_with_incoming(service, incoming));
    proxy_url
}

impl Proxy {
    fn mutate_unary<T: Message + Default>(&self, reply: Reply<T>) -> Reply<T> {
        let reply = self
            .mutator
            .lock()
            .unwrap()
            .mutate_reply(reply?.into_inner());
        reply
            .map(Response::new)
            .ok_or_else(|| Status::unavailable("withheld"))
    }

    fn mutate_stream<T: Message + Default + 'static>(
        &self,
        reply: Reply<Streaming<T>>,
    ) -> Reply<BoxStream<T>> {
        let messages = stream::unfold(reply?.into_inner(), async |mut messages| {
            let message = tokio::time::timeout(STREAM_IDLE_TIMEOUT, messages.message()).await;
            Some((message.ok()?.ok()??, messages))
        });
        let mutator = self.mutator.clone();
        let mutate = move |message| stream::iter(mutator.lock().unwrap().mutate_reply(message));
        Ok(Response::new(messages.flat_map(mutate).map(Ok).boxed()))
    }
}

macro_rules! implement_proxy {
    ($($method:ident($request:ty) -> $response:ty;)*) => {
        #[tonic::async_trait]
        impl Rubicon for Proxy {
            $(async fn $method(&self, request: Request<$request>) -> Reply<$response> {
                self.mutate_unary(self.upstream.clone().$method(request.into_inner()).await)
            })*

            async fn submit(&self, request: Request<Streaming<SubmitRequest>>) -> Reply<BoxStream<SubmitResponse>> {
                let requests = request.into_inner().flat_map(stream::iter);
                self.mutate_stream(self.upstream.clone().submit(requests).await)
            }

            async fn watch_routing(&self, request: Request<WatchRoutingRequest>) -> Reply<BoxStream<MasterSummary>> {
                self.mutate_stream(self.upstream.clone().watch_routing(request.into_inner()).await)
            }
        }
    };
}

implement_proxy! {
    submit_payment(SubmitPaymentRequest) -> PaymentResult;
    get_status(GetStatusRequest) -> PaymentResult;
    get_settlement(GetSettlementRequest) -> GetSettlementResponse;
    get_account(GetAccountRequest) -> GetAccountResponse;
    get_accounts(GetAccountsRequest) -> GetAccountsResponse;
    get_chain_info(GetChainInfoRequest) -> ChainInfo;
    get_epoch_starts(GetEpochStartsRequest) -> GetEpochStartsResponse;
}

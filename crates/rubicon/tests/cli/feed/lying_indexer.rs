//! A relay whose only source of blocks is an indexer that alters, hides or lacks them.

use std::sync::{Arc, Mutex};

use futures::{StreamExt, TryFutureExt, stream};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_client::proto::{
    ChainInfo, ExportBlocksRequest, ExportedBlock, GetChainInfoRequest, GetEpochStartsRequest,
    GetEpochStartsResponse, MasterSummary, WatchRoutingRequest,
    rubicon_client::RubiconClient,
    rubicon_server::{Rubicon, RubiconServer},
};
use rubicon_deploy::{ChainSpec, RoleKind};
use rubicon_types::{Header, ShardId, decode, encode};
use tonic::{
    Request, Response, Status,
    codegen::BoxStream,
    transport::{Channel, Endpoint, Server, server::TcpIncoming},
};

use super::{
    check_feed, list_entries,
    relay::{ALL_ACCOUNTS, Relay},
    webhook_receiver::WebhookReceiver,
};
use crate::recovery::chain::{Chain, wait_until};

const AMOUNT: u64 = 777_001;
const REFERENCE: &str = "invoice-1042";

type Reply<T> = Result<Response<T>, Status>;

/// What the indexer does to each block that executed a message.
#[derive(Clone, Copy, Debug)]
enum Lie {
    None,
    RaiseAmount,
    ChangeReference,
    FlipBit,
    ClaimIdleBlock,
    SkipBlock,
    /// It lacks the block that executed the credit.
    Gap,
}

struct Liar {
    lie: Lie,
    rng: StdRng,
    lie_count: usize,
}

fn replace_bytes(bytes: &mut [u8], old: &[u8], new: &[u8]) {
    for offset in 0..bytes.len() {
        if bytes[offset..].starts_with(old) {
            bytes[offset..][..new.len()].copy_from_slice(new);
        }
    }
}

impl Liar {
    fn alter_block(&mut self, block: ExportedBlock) -> Option<Result<ExportedBlock, Status>> {
        let (mut header, mut trace) = (
            decode::<Header>(&block.header).unwrap(),
            block.trace.to_vec(),
        );
        let mut altered = block.clone();
        match self.lie {
            _ if header.external_count + header.internal_count == 0 => {}
            Lie::RaiseAmount => {
                replace_bytes(
                    &mut trace,
                    &AMOUNT.to_le_bytes(),
                    &(2 * AMOUNT).to_le_bytes(),
                );
            }
            Lie::ChangeReference => replace_bytes(&mut trace, REFERENCE.as_bytes(), b"other"),
            Lie::FlipBit if !trace.is_empty() => {
                let offset = self.rng.random_range(0..trace.len());
                trace[offset] ^= 1 << self.rng.random_range(0..8);
            }
            Lie::ClaimIdleBlock => (header.external_count, header.internal_count) = (0, 0),
            Lie::SkipBlock => {
                self.lie_count += 1;
                return None;
            }
            Lie::Gap if header.internal_count > 0 && !trace.is_empty() => {
                self.lie_count += 1;
                return Some(Err(Status::out_of_range("the archive does not have it")));
            }
            Lie::None | Lie::FlipBit | Lie::Gap => {}
        }
        (altered.header, altered.trace) = (encode(&header).into(), trace.into());
        self.lie_count += usize::from(altered != block);
        Some(Ok(altered))
    }
}

async fn fetch_block(
    mut server: RubiconClient<Channel>,
    request: ExportBlocksRequest,
) -> Result<ExportedBlock, Status> {
    let mut blocks = server.export_blocks(request).await?.into_inner();
    (blocks.message().await?).ok_or_else(|| Status::unavailable("no block"))
}

/// Passes exports to the indexer without a gateway's checks. The gateway serves other calls, and the
/// blocks that are not archived yet.
struct Proxy {
    gateway: RubiconClient<Channel>,
    indexer: RubiconClient<Channel>,
    liar: Arc<Mutex<Liar>>,
}

#[tonic::async_trait]
impl Rubicon for Proxy {
    async fn get_chain_info(&self, request: Request<GetChainInfoRequest>) -> Reply<ChainInfo> {
        self.gateway
            .clone()
            .get_chain_info(request.into_inner())
            .await
    }

    async fn get_epoch_starts(
        &self,
        request: Request<GetEpochStartsRequest>,
    ) -> Reply<GetEpochStartsResponse> {
        self.gateway
            .clone()
            .get_epoch_starts(request.into_inner())
            .await
    }

    async fn watch_routing(
        &self,
        request: Request<WatchRoutingRequest>,
    ) -> Reply<BoxStream<MasterSummary>> {
        let summaries = self
            .gateway
            .clone()
            .watch_routing(request.into_inner())
            .await?;
        Ok(Response::new(summaries.into_inner().boxed()))
    }

    async fn export_blocks(
        &self,
        request: Request<ExportBlocksRequest>,
    ) -> Reply<BoxStream<ExportedBlock>> {
        let (request, servers) = (
            request.into_inner(),
            [self.indexer.clone(), self.gateway.clone()],
        );
        let heights = request.from_height..=request.to_height.unwrap();
        let blocks = stream::iter(heights).then(move |height| {
            let request = ExportBlocksRequest {
                from_height: height,
                to_height: Some(height),
                ..request
            };
            let [indexer, gateway] = servers.clone();
            fetch_block(indexer, request).or_else(move |_| fetch_block(gateway, request))
        });
        let liar = self.liar.clone();
        let alter = move |block: Result<ExportedBlock, Status>| {
            stream::iter(block.map_or_else(
                |status| Some(Err(status)),
                |block| liar.lock().unwrap().alter_block(block),
            ))
        };
        Ok(Response::new(blocks.flat_map(alter).boxed()))
    }
}

#[test]
fn relay_delivers_nothing_that_an_indexer_alters_and_skips_nothing_that_it_hides() {
    let chain = Chain::start(ChainSpec::for_test_chain(13, 2, 1));
    let url = &chain.deployment().get_gateway_url().unwrap();
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    chain.run_client(&format!(
        "pay --from accounts/{}.key --to {} --amount {AMOUNT} --reference {REFERENCE}",
        payer.index, payee.address
    ));
    chain.settle_payment(payee, payer, 5);
    let expected = list_entries(&check_feed(url, [&*payee.address.to_string()]));
    assert_eq!(expected.len(), 4);

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let indexer =
        &chain.deployment().topology.nodes[chain.list_nodes(RoleKind::Indexer)[0].index()];
    let connect = |url: &str| {
        RubiconClient::new(
            Endpoint::from_shared(url.to_owned())
                .unwrap()
                .connect_lazy(),
        )
    };
    let check_lie = |lie: Lie| {
        let liar = Arc::new(Mutex::new(Liar {
            lie,
            rng: StdRng::seed_from_u64(1),
            lie_count: 0,
        }));
        let proxy_url = runtime.block_on(async {
            let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
            let proxy_url = format!("http://{}", incoming.local_addr().unwrap());
            let service = RubiconServer::new(Proxy {
                gateway: connect(url),
                indexer: connect(indexer.api_url.as_ref().unwrap()),
                liar: liar.clone(),
            });
            tokio::spawn(Server::builder().serve_with_incoming(service, incoming));
            proxy_url
        });
        let (directory, receiver) = (tempfile::tempdir().unwrap(), WebhookReceiver::create());
        let receivers = [("shop", ALL_ACCOUNTS, receiver.describe_sink())];
        let relay = Relay::create(directory.path(), &proxy_url, &receivers);
        wait_until(&format!("the relay has refused {lie:?}"), || {
            liar.lock().unwrap().lie_count >= 4 && relay.read_log().contains("the feed has stopped")
        });
        if matches!(lie, Lie::Gap) {
            let has_debit = || !receiver.lock_store().entries.is_empty();
            wait_until("the entry before the gap is delivered", has_debit);
        }
        let delivered_count = usize::from(matches!(lie, Lie::Gap));
        assert_eq!(
            receiver.lock_store().entries,
            expected[..delivered_count],
            "{lie:?}"
        );
        liar.lock().unwrap().lie = Lie::None;
        let is_complete = || receiver.lock_store().entries.len() >= expected.len();
        wait_until(&format!("the relay resumes after {lie:?}"), is_complete);
        assert_eq!(receiver.lock_store().entries, expected, "{lie:?}");
    };
    std::thread::scope(|scope| {
        for lie in [
            Lie::RaiseAmount,
            Lie::ChangeReference,
            Lie::FlipBit,
            Lie::ClaimIdleBlock,
            Lie::SkipBlock,
            Lie::Gap,
        ] {
            scope.spawn(move || check_lie(lie));
        }
    });
}

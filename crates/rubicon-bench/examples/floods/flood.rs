//! The floods. Each is a number of workers that start again after a refusal or a disconnection.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use rubicon_api::{METHOD_LIMITS, MethodLimits};
use rubicon_client::proto::{MAX_REQUEST_BYTES, SubmitRequest, rubicon_client::RubiconClient};
use rubicon_deploy::RoleKind::{self, Collator, Gateway, Indexer};
use rubicon_ledger::SignedPayment;
use rubicon_types::{Address, Hash};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};

use crate::{
    chain::{Chain, FLOOD_ACCOUNT_COUNT},
    ordinary::pay_over_http,
};

const PAYMENTS_PER_S: u32 = 400;
const TRANSFERS_PER_PAYMENT: u64 = 255;
const UNFINISHED_MESSAGE_COUNT: usize = 1000;
/// The HTTP/2 preface and an empty SETTINGS frame.
const HTTP2_OPENING: &str = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flood {
    /// No flood, for comparison.
    None,
    /// One connection to each API, with 1,000 unfinished gRPC messages of 4 MiB.
    UnfinishedMessages,
    /// 11,000 connections to the gateway, each with 100 KB of an unfinished POST body.
    UnfinishedBodies,
    /// 2,500 idle connections to the collator, and as many to the indexer.
    IdleConnections,
    /// 200 idle `Submit` streams to the gateway.
    IdleStreams,
    /// 300 followers of a shard's blocks at the gateway.
    Exports,
    /// 16 streams to the collator and to the gateway, with 2,000,000 empty payments per request.
    EmptyPayments,
    /// 400 payouts per second of 255 transfers each, from 4 accounts that cannot pay the fee.
    Unfunded,
    /// Such payouts, funded, on 100 connections: 12 times what `max_external_work` allows.
    BlockWork,
    /// The same through the gateway.
    BlockWorkViaGateway,
    /// The same as single HTTP submissions, each on a new connection.
    BlockWorkViaHttp,
    /// Such payouts on one connection: 10 times what `max_external_bytes` allows.
    BlockBytes,
    /// Such payouts of 1 unit to new addresses.
    NewAccounts,
    /// 64 readers at each API of the largest blocks, at 1 MB/s each.
    LargeExports,
    /// 64 readers at each API of absent accounts in a bucket of 200,000.
    LongProofs,
    /// 64 readers at each API of statement pages with 1,000 payouts of 255 transfers.
    LongStatements,
    /// 64 callers at each API of every other gRPC method, with its costliest request.
    CostlyRequests,
    /// 64 streams to the collator and to the gateway, each with 4 MiB of payments with invalid signatures.
    ForgedPayments,
    /// The five floods above at once. It fails unless it calls every method of the API.
    EveryMethod,
}

const READ_FLOODS: [Flood; 4] = [
    Flood::LargeExports,
    Flood::LongProofs,
    Flood::LongStatements,
    Flood::CostlyRequests,
];

/// How often each answer was given.
pub type Tally = Arc<Mutex<BTreeMap<String, usize>>>;

impl Flood {
    /// The flooded roles, and the number of workers for each.
    fn get_workers(self) -> (&'static [RoleKind], u32) {
        match self {
            Self::None | Self::EveryMethod => (&[], 0),
            Self::UnfinishedMessages => (&[Gateway, Collator, Indexer], 1),
            Self::UnfinishedBodies => (&[Gateway], 11_000),
            Self::IdleConnections => (&[Collator, Indexer], 2500),
            Self::IdleStreams => (&[Gateway], 200),
            Self::BlockWorkViaHttp | Self::NewAccounts => (&[Gateway], 1),
            Self::Exports => (&[Gateway], 300),
            Self::EmptyPayments => (&[Gateway, Collator], 16),
            Self::LargeExports | Self::CostlyRequests => (&[Gateway, Collator, Indexer], 64),
            Self::LongProofs | Self::ForgedPayments => (&[Gateway, Collator], 64),
            Self::LongStatements => (&[Gateway, Indexer], 64),
            Self::BlockWork => (&[Collator], 100),
            Self::BlockWorkViaGateway => (&[Gateway], 100),
            Self::Unfunded | Self::BlockBytes => (&[Collator], 1),
        }
    }

    fn list_parts(self) -> Vec<Self> {
        match self {
            Self::EveryMethod => [&READ_FLOODS[..], &[Self::ForgedPayments]].concat(),
            _ => vec![self],
        }
    }

    /// Whether the flood reads what [`create_history`](crate::reads::create_history) makes.
    pub fn reads_history(self) -> bool {
        (self.list_parts().iter()).any(|part| READ_FLOODS.contains(part))
    }

    /// Starts the workers, which run until their runtime is dropped.
    pub fn start(self, chain: &Arc<Chain>, restart_delay: Duration) -> Tally {
        let tally = Tally::default();
        for flood in self.list_parts() {
            let (roles, worker_count) = flood.get_workers();
            for &role in roles {
                let worker = Worker {
                    flood,
                    restart_delay,
                    role,
                    chain: chain.clone(),
                    tally: tally.clone(),
                };
                for index in 0..worker_count {
                    tokio::spawn(worker.clone().run(restart_delay * index / worker_count));
                }
            }
        }
        tally
    }
}

/// Fails if `tally` has no answer of some method. An answer names its method in snake case.
pub fn check_method_coverage(tally: &Tally) -> Result<()> {
    let answers = Vec::from_iter(tally.lock().keys().map(|answer| answer.replace('_', "")));
    for MethodLimits { name, .. } in METHOD_LIMITS {
        let word = name.to_lowercase();
        let is_called = (answers.iter()).any(|answer| answer.split(' ').any(|part| part == word));
        anyhow::ensure!(is_called, "no call of {name} was answered");
    }
    Ok(())
}

#[derive(Clone)]
struct Worker {
    flood: Flood,
    role: RoleKind,
    restart_delay: Duration,
    chain: Arc<Chain>,
    tally: Tally,
}

impl Worker {
    async fn run(self, start_delay: Duration) {
        sleep(start_delay).await;
        loop {
            if self.run_connection().await.is_err() {
                self.count_answer("error or disconnection".to_owned());
            }
            sleep(self.restart_delay).await;
        }
    }

    async fn run_connection(&self) -> Result<()> {
        match self.flood {
            Flood::UnfinishedMessages => self.send_unfinished_messages().await,
            Flood::UnfinishedBodies => {
                let head = "POST /v1/payments HTTP/1.0\r\ncontent-length: 120000\r\n\r\n";
                self.send_and_wait(head, &[b' '; 100_000]).await
            }
            Flood::IdleConnections => self.send_and_wait(HTTP2_OPENING, &[]).await,
            Flood::Exports => {
                let head = "GET /v1/shards/0/blocks?from=1000000000&follow=true HTTP/1.0\r\n\r\n";
                self.send_and_wait(head, &[]).await
            }
            Flood::IdleStreams => self.submit_batches(stream::iter([Vec::new()])).await,
            Flood::EmptyPayments => {
                self.submit_batches(stream::iter([vec![Bytes::new(); 2_000_000]]))
                    .await
            }
            Flood::ForgedPayments => {
                let payments = (self.chain.forged_payments).get_or_init(|| self.forge_payments());
                self.submit_batches(stream::repeat(payments.clone())).await
            }
            flood if flood.reads_history() => {
                for answer in crate::reads::send_requests(flood, &self.chain, self.role).await? {
                    self.count_answer(format!("{} {answer}", self.role));
                }
                Ok(())
            }
            Flood::BlockWorkViaHttp => self.post_payouts().await,
            _ => {
                self.submit_batches(
                    self.create_payouts()
                        .map(|payment| vec![payment.as_bytes().clone()]),
                )
                .await
            }
        }
    }

    fn count_answer(&self, answer: String) {
        *self.tally.lock().entry(answer).or_default() += 1;
    }

    /// Writes `head` and `body`, and reads until the server closes the connection.
    async fn send_and_wait(&self, head: &str, body: &'static [u8]) -> Result<()> {
        let mut stream = TcpStream::connect(self.chain.get_socket_address(self.role)).await?;
        stream.write_all(head.as_bytes()).await?;
        stream.write_all(body).await?;
        let mut response = Vec::new();
        stream.read_to_end(&mut response).await?;
        anyhow::ensure!(response.starts_with(b"HTTP/1.0 4"));
        self.count_answer(format!("HTTP {}", str::from_utf8(&response[9..12])?));
        Ok(())
    }

    async fn send_unfinished_messages(&self) -> Result<()> {
        let stream = TcpStream::connect(self.chain.get_socket_address(self.role)).await?;
        let (sender, connection) = h2::client::handshake(stream).await?;
        tokio::spawn(connection);
        let mut message = vec![0; MAX_REQUEST_BYTES];
        message[1..5].copy_from_slice(&(MAX_REQUEST_BYTES as u32).to_be_bytes());
        let message = Bytes::from(message);
        let calls =
            (0..UNFINISHED_MESSAGE_COUNT).map(|_| self.repeat_call(sender.clone(), &message));
        try_join_all(calls).await.map(drop)
    }

    async fn repeat_call(
        &self,
        mut sender: h2::client::SendRequest<Bytes>,
        body: &Bytes,
    ) -> Result<()> {
        let url = format!(
            "{}/rubicon.v1.Rubicon/Submit",
            self.chain.get_url(self.role)
        );
        loop {
            let request = http::Request::post(&url).header("content-type", "application/grpc");
            sender = sender.ready().await?;
            let (response, mut stream) = sender.send_request(request.body(())?, false)?;
            stream.send_data(body.clone(), false)?;
            let (head, mut body) = response.await?.into_parts();
            let code = body.trailers().await?.unwrap_or(head.headers)["grpc-status"].clone();
            stream.send_reset(h2::Reason::CANCEL);
            self.count_answer(format!("gRPC {}", code.to_str()?));
            sleep(self.restart_delay).await;
        }
    }

    /// Sends each batch as one request of a `Submit` stream, which then stays open.
    async fn submit_batches(
        &self,
        batches: impl Stream<Item = Vec<Bytes>> + Send + 'static,
    ) -> Result<()> {
        let chain_id = Bytes::copy_from_slice(&self.chain.id.0);
        let requests = batches.map(move |payments| SubmitRequest {
            chain_id: chain_id.clone(),
            shard: Some(0),
            payments,
            ..SubmitRequest::default()
        });
        let mut stub = RubiconClient::connect(self.chain.get_url(self.role).to_owned()).await?;
        let mut responses = stub
            .submit(requests.chain(stream::pending()))
            .await?
            .into_inner();
        while let Some(response) = responses.message().await? {
            let outcomes = Vec::from_iter(
                (response.results.iter()).map(|result| (result.status(), result.reason())),
            );
            for run in outcomes.chunk_by(PartialEq::eq) {
                let answer = format!("submit {:?}", run[0]);
                *self.tally.lock().entry(answer).or_default() += run.len();
            }
        }
        Ok(())
    }

    /// Distinct payments of funded accounts that fill a request, each with another payment's signature.
    fn forge_payments(&self) -> Vec<Bytes> {
        let (chain, recipients) = (&self.chain, [self.chain.get_address(0)]);
        let genuine = chain.sign_payment(0, 0, recipients);
        let forge_payment = |sequence: usize| {
            let account_index = sequence % FLOOD_ACCOUNT_COUNT;
            let content = chain.create_content(account_index, sequence as u64, recipients);
            let payment = content.seal(&chain.id, |_| genuine.signature());
            payment.expect("the content is valid").as_bytes().clone()
        };
        // Each entry of the list has a tag and a length.
        let payment_count = MAX_REQUEST_BYTES / (genuine.as_bytes().len() + 4);
        (1..=payment_count).map(forge_payment).collect()
    }

    async fn post_payouts(&self) -> Result<()> {
        let post_payout = |payment| async move {
            let is_settled = pay_over_http(&self.chain, &payment).await.is_ok();
            self.count_answer(format!("is_settled {is_settled}"));
            Ok(())
        };
        self.create_payouts()
            .map(Ok)
            .try_for_each_concurrent(None, post_payout)
            .await
    }

    fn create_payouts(&self) -> impl Stream<Item = SignedPayment> + Send + use<> {
        static NEXT_SEQUENCE: AtomicU64 = AtomicU64::new(0);
        let interval = Duration::from_secs(1) * self.flood.get_workers().1 / PAYMENTS_PER_S;
        let state = (self.clone(), tokio::time::interval(interval));
        stream::unfold(state, async |(worker, mut schedule)| {
            schedule.tick().await;
            let sequence = NEXT_SEQUENCE.fetch_add(1, Ordering::Relaxed);
            let recipient_seed = if worker.flood == Flood::NewAccounts {
                sequence
            } else {
                0
            };
            let recipients = (0..TRANSFERS_PER_PAYMENT).map(|index| {
                rubicon_ledger::find_public_key(Address(
                    Hash::of_value("flood", &(recipient_seed, index)).0,
                ))
            });
            let payment = worker.chain.sign_payment(
                sequence as usize % FLOOD_ACCOUNT_COUNT,
                sequence,
                recipients,
            );
            Some((payment, (worker, schedule)))
        })
    }
}

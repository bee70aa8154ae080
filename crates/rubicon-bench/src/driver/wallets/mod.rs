//! Independent wallets: each payment is a request of its own, on one of many connections to a gateway.

mod connection;
mod protocol;

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rubicon_client::proto::PaymentResult;
use rubicon_ledger::SignedPayment;
use rubicon_types::Hash;
use tokio::sync::{Semaphore, mpsc};

use super::ErrorLog;
use connection::WalletConnection;
pub use protocol::WalletProtocol;

const MAX_CONCURRENT_HANDSHAKES: usize = 256;
const MAX_RESULTS_PER_BATCH: usize = 512;
/// At this many unanswered payments, sending waits, which shows as generator lag.
const MAX_UNANSWERED_PAYMENTS: usize = 1 << 20;
const RECONNECT_DELAY: Duration = Duration::from_millis(100);

/// The settings of a run with independent wallets.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Independent wallets")]
pub struct WalletOptions {
    /// Send each payment to a gateway as a request of its own, in this protocol.
    #[arg(long, value_name = "PROTOCOL", conflicts_with = "batch_interval_ms")]
    pub wallets: Option<WalletProtocol>,
    /// The wallets' connections. On loopback, each has its own source address.
    #[arg(long, value_name = "N", default_value_t = 1000, requires = "wallets", value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
    pub wallet_connections: u32,
    /// Read the sender's balance before each payment. The read counts as latency.
    #[arg(long, requires = "wallets")]
    pub wallet_reads: bool,
}

/// The connections of all wallets.
pub(super) struct Wallets {
    protocol: WalletProtocol,
    has_reads: bool,
    chain_id: Hash,
    connections: Vec<WalletConnection>,
    hasher: RandomState,
    /// An HTTP/1 connection carries one request at a time, so a payment takes any idle one.
    idle_indexes: Mutex<std::collections::VecDeque<usize>>,
    idle_count: Semaphore,
    capacity: Semaphore,
    errors: ErrorLog,
}

impl Wallets {
    /// Opens the connections, to the gateways at `urls` in turn. Returns `None` without `--wallets`.
    pub async fn connect(
        options: &WalletOptions,
        urls: &[String],
        chain_id: Hash,
        errors: ErrorLog,
    ) -> Result<Option<Arc<Self>>> {
        let Some(protocol) = options.wallets else {
            return Ok(None);
        };
        ensure!(!urls.is_empty(), "--wallets needs a chain with a gateway");
        let count = options.wallet_connections;
        let connections = stream::iter((0..count).zip(urls.iter().cycle()))
            .map(|(index, url)| async move {
                (WalletConnection::open(url, index, protocol).await).with_context(|| {
                    format!("cannot open wallet connection {index} of {count} to {url}")
                })
            })
            .buffered(MAX_CONCURRENT_HANDSHAKES)
            .try_collect();
        Ok(Some(Arc::new(Self {
            protocol,
            has_reads: options.wallet_reads,
            chain_id,
            connections: connections.await?,
            hasher: RandomState::new(),
            idle_indexes: Mutex::new((0..count as usize).collect()),
            idle_count: Semaphore::new(count as usize),
            capacity: Semaphore::new(MAX_UNANSWERED_PAYMENTS),
            errors,
        })))
    }

    /// Returns a sender for one submitter, and its results. They end after the sender is dropped.
    pub fn open_sender(self: &Arc<Self>) -> (WalletSender, BoxStream<'static, Vec<PaymentResult>>) {
        let (results, mut receiver) = mpsc::unbounded_channel();
        let batches = stream::poll_fn(move |context| receiver.poll_recv(context))
            .ready_chunks(MAX_RESULTS_PER_BATCH);
        let wallets = self.clone();
        (WalletSender { wallets, results }, batches.boxed())
    }

    async fn submit_payment(&self, payment: &SignedPayment) -> Result<PaymentResult> {
        if self.protocol != WalletProtocol::Http1 {
            let index = self.hasher.hash_one(payment.sender()) as usize % self.connections.len();
            return self.submit_on(&self.connections[index], payment).await;
        }
        let _permit = self.idle_count.acquire().await?;
        let index = (self.idle_indexes.lock().pop_front()).expect("a permit has a connection");
        let outcome = self.submit_on(&self.connections[index], payment).await;
        self.idle_indexes.lock().push_back(index);
        outcome
    }

    async fn submit_on(
        &self,
        connection: &WalletConnection,
        payment: &SignedPayment,
    ) -> Result<PaymentResult> {
        let protocol = self.protocol;
        if self.has_reads {
            let request = protocol.create_read(&payment.sender());
            protocol.check_account(&connection.send_until_answered(&request).await)?;
        }
        let request = protocol.create_submission(&self.chain_id, payment);
        protocol.parse_result(&connection.send_until_answered(&request).await)
    }
}

/// Sends the payments of one submitter.
pub(super) struct WalletSender {
    wallets: Arc<Wallets>,
    results: mpsc::UnboundedSender<PaymentResult>,
}

impl WalletSender {
    /// Starts the request of `payment`, whose result has `tag` as its index.
    pub async fn send_payment(&self, tag: u64, payment: SignedPayment) -> Result<()> {
        let (wallets, results) = (self.wallets.clone(), self.results.clone());
        wallets.capacity.acquire().await?.forget();
        tokio::spawn(async move {
            let result = wallets
                .errors
                .record(wallets.submit_payment(&payment).await);
            wallets.capacity.add_permits(1);
            let _ = results.send(PaymentResult {
                index: tag,
                ..result.unwrap_or_default()
            });
        });
        Ok(())
    }
}

//! The ordinary load: payments at a fixed rate among the accounts of some shards.

use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rubicon_client::{
    Client, PaymentSender, StreamOptions, Submission, get_unix_time_ms, proto::PaymentStatus,
};
use rubicon_deploy::Deployment;
use rubicon_ledger::{Action, PaymentContent, Recipient, TestAccounts};
use rubicon_types::{Hash, ShardId};
use tokio::time::{Instant, interval};

/// The seed of the chain's test accounts, and how many it must have.
pub const SEED: u64 = 26;
pub const ACCOUNT_COUNT: u64 = 200_000;
const BATCHES_PER_S: u64 = 100;

#[derive(Clone)]
pub struct Load {
    pub client: Client,
    /// Each payment's due time, and its latency in milliseconds, which is infinite until it settles.
    payments: Arc<Mutex<Vec<(Instant, f64)>>>,
}

impl Load {
    /// Sends payments until the current tokio runtime ends.
    pub async fn start(
        deployment: &Deployment,
        shards: &[ShardId],
        payments_per_s: u64,
    ) -> Result<Self> {
        let url = deployment
            .get_gateway_url()
            .context("the chain has no gateway")?;
        let load = Self {
            client: Client::connect_direct(&[url], &deployment.genesis.compute_chain_id()).await?,
            payments: Arc::default(),
        };
        let (sender, mut receiver) = load.client.open_stream(StreamOptions::default());
        tokio::spawn(load.clone().send_payments(
            sender,
            shards.to_vec(),
            payments_per_s / BATCHES_PER_S,
        ));
        let payments = Arc::clone(&load.payments);
        tokio::spawn(async move {
            while let Some(results) = receiver.recv().await {
                let mut payments = payments.lock();
                for result in results
                    .iter()
                    .filter(|result| result.status() == PaymentStatus::Settled)
                {
                    let (due_at, latency_ms) = &mut payments[result.index as usize];
                    *latency_ms = due_at.elapsed().as_secs_f64() * 1e3;
                }
            }
        });
        Ok(load)
    }

    async fn send_payments(
        self,
        mut sender: PaymentSender,
        shards: Vec<ShardId>,
        batch_length: u64,
    ) -> Result<()> {
        let keys = TestAccounts::new(SEED);
        let mut accounts: Vec<_> = (0..).zip(keys.derive_addresses(0..ACCOUNT_COUNT)).collect();
        let shard_count = self.client.genesis().shard_count();
        accounts.retain(|(_, address)| shards.contains(&address.shard(shard_count)));
        let (mut signer, mut schedule) = (
            keys.create_signer(0),
            interval(Duration::from_millis(1000 / BATCHES_PER_S)),
        );
        loop {
            let (due_at, first_index) = (schedule.tick().await, self.get_sent_count());
            let end_index = first_index + batch_length as usize;
            self.payments
                .lock()
                .resize(end_index, (due_at, f64::INFINITY));
            let create_submission = |index: usize| {
                let (key_index, address) = accounts[index % accounts.len()];
                // The cube makes the first accounts far busier recipients than the rest.
                let recipient_index =
                    (rand::random::<f64>().powi(3) * accounts.len() as f64) as usize;
                let content = PaymentContent {
                    sender: address,
                    sequence: (index / accounts.len()) as u64,
                    allow_gaps: true,
                    max_fee: None,
                    uses_key_sequence: false,
                    nonce: None,
                    expires_at_ms: get_unix_time_ms() + 30_000,
                    reference: Vec::new(),
                    action: Action::Transfers(vec![Recipient {
                        address: accounts[recipient_index].1,
                        amount: 1,
                    }]),
                };
                let sign_id = |id: &Hash| signer.sign_payment(key_index, &address, id);
                let payment = content.seal(self.client.chain_id(), sign_id);
                Submission::new(index as u64, &payment.expect("the fields are in range"))
            };
            let submissions = (first_index..end_index).map(create_submission).collect();
            sender.send(submissions).await?;
        }
    }

    pub fn get_sent_count(&self) -> usize {
        self.payments.lock().len()
    }

    pub fn compute_p99_ms(&self, indexes: Range<usize>) -> Result<f64> {
        let mut latencies_ms: Vec<_> = self.payments.lock()[indexes]
            .iter()
            .map(|(_, latency_ms)| *latency_ms)
            .collect();
        latencies_ms.sort_by(f64::total_cmp);
        (latencies_ms.get(latencies_ms.len() * 99 / 100).copied()).context("the load has stopped")
    }
}

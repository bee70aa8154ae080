//! Ordered, batched submission for high rates.
//!
//! Each shard has two tasks. Its *lane* holds one `Submit` call to the shard's owner, and after a
//! lost connection or an owner change resends the unanswered payments in order. Its *prover* derives
//! each result from evidence, and waits for the credits.

mod call_limit;
mod evidence_budget;
mod lane;
mod pacing;
mod predecessors;
mod prover;
mod send_queue;

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use rubicon_ledger::SignedPayment;
use rubicon_types::ShardId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tonic::Code;

use self::{evidence_budget::EvidenceBudget, lane::Lane, prover::Prover};
pub use self::{evidence_budget::Reservation, predecessors::Predecessors, send_queue::SendQueue};
use crate::{
    Client, ClientError,
    proto::{PaymentResult, SubmitResponse, WaitLevel},
};

/// The responses that wait for a lane's prover.
const MAX_QUEUED_RESPONSES: usize = 4;
/// [`ResultReceiver::recv`] adds no further batch to this many results.
const MAX_MERGED_RESULTS: usize = 1024;
/// What an unanswered payment or an unread result occupies besides the payment's encoding.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// A payment and the caller's name for it.
#[derive(Clone, Debug, Default)]
pub struct Submission {
    /// Returned as [`PaymentResult::index`].
    pub tag: u64,
    /// An encoded [`SignedPayment`]. Malformed bytes get a refusal.
    pub payment: Bytes,
    /// How far a successful payment must get before its result is sent.
    pub wait_level: WaitLevel,
    /// The payment's entry in `SubmitRequest.min_next_sequences`. The stream raises it as needed.
    pub min_next_sequence: u64,
    /// For gateways: the client that sent the payment. Otherwise 0.
    pub client: u64,
}

impl Submission {
    /// A submission whose result arrives when it has settled.
    pub fn new(tag: u64, payment: &SignedPayment) -> Self {
        Self {
            tag,
            payment: payment.as_bytes().clone(),
            ..Self::default()
        }
    }

    fn count_bytes(&self) -> usize {
        self.payment.len() + ENTRY_OVERHEAD_BYTES
    }
}

/// The settings of [`Client::open_stream`].
#[derive(Clone, Copy, Debug)]
pub struct StreamOptions {
    /// [`PaymentSender::send`] waits while this many bytes (about 280 per plain payment) have no
    /// result that was read from the [`ResultReceiver`].
    pub max_unanswered_bytes: u32,
    /// The least time between a lane's requests, unless they are full. Even at zero, small requests
    /// are up to 50 ms apart early in a tick, which delays no result of a block. 20 ms saves more CPU
    /// when batches are small; see `journal/decisions/api/gateway-forwarding.md`.
    pub min_request_interval: Duration,
    /// Whether a payment that is refused as `DESTINATION_CONGESTED`, `OVERLOADED` or `EXPIRING` is
    /// resent each tick until its result is final, while its sender's later payments wait.
    ///
    /// If false, that applies only to payments that were unanswered when a call failed. Other
    /// refusals are results, and a later payment with `allow_gaps` supersedes the refused one.
    pub resends_under_load: bool,
}

impl Default for StreamOptions {
    fn default() -> Self {
        Self {
            max_unanswered_bytes: 1 << 30,
            min_request_interval: Duration::ZERO,
            resends_under_load: true,
        }
    }
}

/// The sending half of a stream. Dropping it lets the unanswered payments finish.
#[derive(Debug)]
pub struct PaymentSender {
    client: Client,
    options: StreamOptions,
    /// Opened on first use.
    lanes: Vec<Option<mpsc::UnboundedSender<Batch>>>,
    /// Bounds the lanes' queues and the result queue together.
    capacity: Arc<Semaphore>,
    evidence_budget: EvidenceBudget,
    results: mpsc::UnboundedSender<ResultBatch>,
    failure: Arc<OnceLock<ClientError>>,
}

/// The receiving half of a stream. Dropping it closes the stream and abandons the results.
#[derive(Debug)]
pub struct ResultReceiver {
    results: mpsc::UnboundedReceiver<ResultBatch>,
    capacity: Arc<Semaphore>,
    failure: Arc<OnceLock<ClientError>>,
}

type Batch = (Vec<Submission>, Capacity);
/// A response, the newest restart epoch when it was proved, and what its payments and its evidence occupy.
type ResultBatch = (SubmitResponse, u32, Capacity, Option<Reservation>);

impl Client {
    /// Opens an ordered submission stream for any shards, with its own connections. It connects on
    /// first use, and reconnects for as long as it exists. Send and receive concurrently.
    pub fn open_stream(&self, options: StreamOptions) -> (PaymentSender, ResultReceiver) {
        let lane_count = if self.is_direct() {
            self.shard_count()
        } else {
            1
        };
        let capacity = Arc::new(Semaphore::new(options.max_unanswered_bytes as usize));
        let (result_sender, results) = mpsc::unbounded_channel();
        let sender = PaymentSender {
            client: self.clone(),
            options,
            lanes: vec![None; lane_count.into()],
            capacity: capacity.clone(),
            evidence_budget: EvidenceBudget::default(),
            results: result_sender,
            failure: Arc::default(),
        };
        let receiver = ResultReceiver {
            results,
            capacity,
            failure: sender.failure.clone(),
        };
        (sender, receiver)
    }
}

impl PaymentSender {
    /// Also charges the evidence of unread results to `reserve_bytes`, as far as it exceeds the size of
    /// their payments. If that returns `None`, the results have no evidence. Call it before the first send.
    pub fn charge_evidence(
        &mut self,
        reserve_bytes: impl Fn(usize) -> Option<Reservation> + Send + Sync + 'static,
    ) {
        self.evidence_budget.reserve_shared = Some(Arc::new(reserve_bytes));
    }

    /// Queues payments of any shards. Each sender's payments keep their order.
    ///
    /// Waits only at [`StreamOptions::max_unanswered_bytes`]. Fails only if the receiver was dropped.
    pub async fn send(&mut self, submissions: Vec<Submission>) -> Result<(), ClientError> {
        let lane_count = self.lanes.len();
        let mut batches = vec![Vec::new(); lane_count];
        for submission in submissions {
            let shard = SignedPayment::peek_sender(&submission.payment)
                .map_or(ShardId(0), |sender| sender.shard(lane_count as u8));
            batches[shard.index()].push(submission);
        }
        for (shard, batch) in (0..).map(ShardId).zip(batches) {
            self.send_to_shard(shard, batch).await?;
        }
        Ok(())
    }

    /// Like [`send`](Self::send), for payments whose senders are all in `shard`. An empty batch
    /// is ignored.
    pub async fn send_to_shard(
        &mut self,
        shard: ShardId,
        submissions: Vec<Submission>,
    ) -> Result<(), ClientError> {
        if submissions.is_empty() {
            return Ok(());
        }
        let describe_closed =
            || ClientError::new(Code::Cancelled, "the result receiver was dropped");
        let byte_count: usize = submissions.iter().map(Submission::count_bytes).sum();
        let permit_count = byte_count.min(self.options.max_unanswered_bytes as usize) as u32;
        let permit = self.capacity.clone().acquire_many_owned(permit_count).await;
        let permit = permit.map_err(|_| describe_closed())?;
        self.open_lane(shard)?
            .send((submissions, Capacity(Some(permit))))
            .map_err(|_| describe_closed())
    }

    /// Connects to the owner of `shard` ahead of the first payment.
    pub fn connect_shard(&mut self, shard: ShardId) -> Result<(), ClientError> {
        self.open_lane(shard).map(drop)
    }

    fn open_lane(&mut self, shard: ShardId) -> Result<&mpsc::UnboundedSender<Batch>, ClientError> {
        let shard = self.client.parse_shard(shard.0.into())?;
        let index = shard.index() % self.lanes.len();
        Ok(self.lanes[index].get_or_insert_with(|| {
            let (sender, batches) = mpsc::unbounded_channel();
            let (answer_sender, answers) = mpsc::channel(MAX_QUEUED_RESPONSES);
            let lane = Lane::new(
                self.client.clone(),
                shard,
                self.options,
                batches,
                answer_sender,
                self.failure.clone(),
            );
            tokio::spawn(lane.run());
            tokio::spawn(
                Prover::new(
                    self.client.clone(),
                    self.results.clone(),
                    self.evidence_budget.clone(),
                )
                .run(answers),
            );
            sender
        }))
    }
}

impl ResultReceiver {
    /// Waits for more results, in no particular order, each with its tag in `index`.
    ///
    /// Every submission gets exactly one: a proved final result, a refusal, or `PRUNED`. A result
    /// without evidence becomes a refusal with `UNAVAILABLE`. Returns `None` once the sender was dropped and all have
    /// been returned. Cancel-safe.
    pub async fn recv(&mut self) -> Option<Vec<PaymentResult>> {
        let mut results = self.recv_with_evidence().await?.results;
        // Looked-up results arrive singly, and a caller may sync a file after each call.
        while results.len() < MAX_MERGED_RESULTS
            && let Ok((response, ..)) = self.results.try_recv()
        {
            results.extend(response.results);
        }
        Some(results)
    }

    /// Like [`recv`](Self::recv), with the evidence of the results that did not wait for credits.
    pub async fn recv_with_evidence(&mut self) -> Option<SubmitResponse> {
        self.results.recv().await.map(|(response, ..)| response)
    }

    /// Like [`recv`](Self::recv), with the newest restart epoch when the results were proved.
    pub(crate) async fn recv_with_epoch(&mut self) -> Option<(Vec<PaymentResult>, u32)> {
        let (response, epoch, ..) = self.results.recv().await?;
        Some((response.results, epoch))
    }

    /// Fails with the cause once a gateway, or a proxy before it, has denied the stream. The payments
    /// that were unanswered then are refused with `UNAVAILABLE`.
    pub fn check_failure(&self) -> Result<(), ClientError> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }
}

impl Drop for ResultReceiver {
    fn drop(&mut self) {
        self.capacity.close();
    }
}

/// A part of one of a stream's byte limits, which is freed when it is dropped.
#[derive(Debug, Default)]
struct Capacity(Option<OwnedSemaphorePermit>);

impl Capacity {
    fn merge(&mut self, other: Self) {
        match (&mut self.0, other.0) {
            (Some(held), Some(permit)) => held.merge(permit),
            (held @ None, permit) => *held = permit,
            (Some(_), None) => {}
        }
    }

    /// Splits off at most `byte_count`.
    fn split(&mut self, byte_count: usize) -> Self {
        Self(
            self.0
                .as_mut()
                .and_then(|held| held.split(byte_count.min(held.num_permits()))),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn waiting_results_are_received_together() {
        let (sender, results) = mpsc::unbounded_channel();
        let capacity = Arc::new(Semaphore::new(0));
        let mut receiver = ResultReceiver {
            results,
            capacity,
            failure: Arc::default(),
        };
        for _ in 0..MAX_MERGED_RESULTS + 3 {
            let response = SubmitResponse {
                results: vec![PaymentResult::default()],
                evidence: Bytes::new(),
            };
            sender
                .send((response, 0, Capacity::default(), None))
                .unwrap();
        }
        for expected in [MAX_MERGED_RESULTS, 3] {
            assert_eq!(receiver.recv().await.unwrap().len(), expected);
        }
    }
}

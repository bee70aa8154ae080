//! Ordered, batched submission for high rates.
//!
//! Each shard has a *lane*: a task that holds one `Submit` call to the shard's owner and the
//! payments that have no result yet. After a lost connection or an owner change, the lane resends
//! those in order before any newer one. It never resends a payment that got a result, so it never
//! retries a refusal.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use rubicon_types::{ShardId, SignedPayment};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::{Instant, sleep_until},
};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Code, Status};

use crate::{
    Client, ClientError,
    proto::{PaymentResult, PaymentStatus, SubmitRequest, WaitLevel},
    reviewer::{Review, start_reviewer},
    server::{Backoff, Stub},
};

const MAX_REQUEST_PAYLOAD_BYTES: usize = 256 << 10;
/// What an unanswered payment or an unread result occupies besides the payment's encoding.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// A payment and the caller's name for it.
#[derive(Clone, Debug)]
pub struct Submission {
    /// Returned as [`PaymentResult::index`].
    pub tag: u64,
    /// An encoded [`SignedPayment`]. Malformed bytes get a refusal.
    pub payment: Bytes,
    /// How far a successful payment must get before its result is sent.
    pub wait_level: WaitLevel,
}

impl Submission {
    /// A submission whose result arrives when it has settled.
    pub fn new(tag: u64, payment: &SignedPayment) -> Self {
        Self {
            tag,
            payment: payment.as_bytes().clone(),
            wait_level: WaitLevel::Settled,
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
    /// The least time between a lane's requests, unless they are full. Zero sends at once, which
    /// suits a caller that batches by itself. 20 ms saves CPU when batches are small; see
    /// `journal/gateway-forwarding.md`.
    pub min_request_interval: Duration,
    /// Whether a direct client passes `FAILED`, `EXPIRED` and `SUPERSEDED` results through
    /// [`Client::review_result`]; a gateway always does. Turn it off only to call that yourself,
    /// or to audit the collators' own answers. An unconfirmed result is a refusal with `UNAVAILABLE`.
    pub confirms_unpaid: bool,
}

impl Default for StreamOptions {
    fn default() -> Self {
        Self {
            max_unanswered_bytes: 1 << 30,
            min_request_interval: Duration::ZERO,
            confirms_unpaid: true,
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
    results: mpsc::UnboundedSender<ResultBatch>,
}

/// The receiving half of a stream. Dropping it closes the stream and abandons the results.
#[derive(Debug)]
pub struct ResultReceiver {
    results: mpsc::UnboundedReceiver<ResultBatch>,
    capacity: Arc<Semaphore>,
}

type Batch = (Vec<Submission>, OwnedSemaphorePermit);
pub(crate) type ResultBatch = (Vec<PaymentResult>, Option<OwnedSemaphorePermit>);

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
            results: result_sender,
        };
        (sender, ResultReceiver { results, capacity })
    }
}

impl PaymentSender {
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
            .send((submissions, permit))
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
            let lane = Lane {
                client: self.client.clone(),
                shard,
                batches: Some(batches),
                results: self.results.clone(),
                reviews: start_reviewer(self.client.clone(), self.results.clone()),
                window: Window::default(),
                permit: None,
                backoff: Backoff::default(),
                options: self.options,
            };
            tokio::spawn(lane.run());
            sender
        }))
    }
}

impl ResultReceiver {
    /// Waits for more results, in no particular order, each with its tag in `index`.
    ///
    /// Every submission gets exactly one. Returns `None` once the sender was dropped and all have
    /// been returned. Cancel-safe.
    pub async fn recv(&mut self) -> Option<Vec<PaymentResult>> {
        self.results.recv().await.map(|(results, _permit)| results)
    }
}

impl Drop for ResultReceiver {
    fn drop(&mut self) {
        self.capacity.close();
    }
}

/// The payments of a lane from its oldest unanswered one on, numbered as the current call does.
#[derive(Debug, Default)]
struct Window {
    /// `None` for a payment that has its result. The front is never `None`.
    entries: VecDeque<Option<Submission>>,
    /// The stream index of the front entry.
    first_index: u64,
    /// How many entries were sent on the current call.
    sent_count: usize,
}

impl Window {
    /// Renumbers the unanswered payments from 0, for a new call.
    fn rewind(&mut self) {
        self.entries.retain(Option::is_some);
        (self.first_index, self.sent_count) = (0, 0);
    }

    fn has_unsent(&self) -> bool {
        self.sent_count < self.entries.len()
    }

    /// Takes the next run of unsent payments that share a wait level.
    fn take_request(&mut self) -> SubmitRequest {
        let mut request = SubmitRequest::default();
        let mut byte_count = 0;
        for submission in self.entries.range(self.sent_count..).flatten() {
            let wait_level = submission.wait_level.into();
            byte_count += submission.count_bytes();
            let fits = request.wait_level == wait_level && byte_count <= MAX_REQUEST_PAYLOAD_BYTES;
            if !fits && !request.payments.is_empty() {
                break;
            }
            request.wait_level = wait_level;
            // Truncated bytes are still malformed, and cannot make the whole request oversized.
            let length = submission.payment.len().min(MAX_REQUEST_PAYLOAD_BYTES);
            request.payments.push(submission.payment.slice(..length));
        }
        self.sent_count += request.payments.len();
        request
    }

    /// Removes the payment at stream index `index`, unless it is unsent or already answered.
    fn take_answered(&mut self, index: u64) -> Option<Submission> {
        let offset = usize::try_from(index.checked_sub(self.first_index)?).ok()?;
        let submission = (offset < self.sent_count).then(|| self.entries[offset].take())??;
        while self.entries.pop_front_if(|entry| entry.is_none()).is_some() {
            self.first_index += 1;
            self.sent_count -= 1;
        }
        Some(submission)
    }
}

struct Lane {
    client: Client,
    shard: ShardId,
    /// `None` once the sender was dropped and the queue drained.
    batches: Option<mpsc::UnboundedReceiver<Batch>>,
    results: mpsc::UnboundedSender<ResultBatch>,
    reviews: mpsc::UnboundedSender<Review>,
    window: Window,
    /// The capacity that the window's payments hold.
    permit: Option<OwnedSemaphorePermit>,
    backoff: Backoff,
    options: StreamOptions,
}

impl Lane {
    async fn run(mut self) {
        let (client, results) = (self.client.clone(), self.results.clone());
        let submit_all = async {
            while !self.is_finished() {
                let route = client.resolve_route(self.shard).await;
                // A collator shares its capacity out by connection.
                let stub = route.server.open_stub();
                tokio::select! {
                    () = client.wait_for_route_change(&route) => self.backoff = Backoff::default(),
                    outcome = self.run_call(stub) => if let Err(status) = outcome {
                        tracing::debug!(shard = %self.shard, url = route.server.url, %status, "submission stream failed");
                        self.backoff.wait().await;
                    },
                }
            }
        };
        tokio::select! {
            () = submit_all => {}
            () = results.closed() => {}
        }
    }

    fn is_finished(&self) -> bool {
        let is_drained =
            |batches: &mpsc::UnboundedReceiver<Batch>| batches.is_closed() && batches.is_empty();
        self.batches.as_ref().is_none_or(is_drained) && self.window.entries.is_empty()
    }

    /// Runs one `Submit` call until it fails or the lane is finished.
    async fn run_call(&mut self, mut stub: Stub) -> Result<(), Status> {
        self.window.rewind();
        let opening = SubmitRequest {
            chain_id: Bytes::copy_from_slice(&self.client.chain_id().0),
            shard: self.client.is_direct().then_some(self.shard.0.into()),
            ..SubmitRequest::default()
        };
        let (request_sender, requests) = mpsc::channel(2);
        let requests = tokio_stream::once(opening).chain(ReceiverStream::new(requests));
        let call = async { stub.submit(requests).await.map(tonic::Response::into_inner) };
        let mut responses = std::pin::pin!(futures::stream::once(call).try_flatten());
        let mut next_request_time = Instant::now();
        while !self.is_finished() {
            let reserve_slot = async {
                // An elapsed timer would still wait for the next millisecond.
                if Instant::now() < next_request_time {
                    sleep_until(next_request_time).await;
                }
                request_sender.reserve().await
            };
            tokio::select! {
                response = responses.next() => match response {
                    Some(response) => self.deliver_results(response?.results),
                    None => return Err(Status::unavailable("the server ended the stream")),
                },
                Ok(slot) = reserve_slot, if self.window.has_unsent() => {
                    slot.send(self.window.take_request());
                    if !self.window.has_unsent() {
                        next_request_time = Instant::now() + self.options.min_request_interval;
                    }
                }
                Some(batch) = async { Some(self.batches.as_mut()?.recv().await) } => match batch {
                    Some(batch) => self.append_batch(batch),
                    None => self.batches = None,
                },
            }
        }
        Ok(())
    }

    fn append_batch(&mut self, (submissions, permit): Batch) {
        self.window
            .entries
            .extend(submissions.into_iter().map(Some));
        match &mut self.permit {
            Some(held) => held.merge(permit),
            None => self.permit = Some(permit),
        }
    }

    fn deliver_results(&mut self, mut results: Vec<PaymentResult>) {
        let (mut byte_count, mut master_height) = (0, 0);
        let mut reviews = Vec::new();
        results.retain_mut(|result| {
            let Some(submission) = self.window.take_answered(result.index) else {
                return false;
            };
            result.index = submission.tag;
            master_height = master_height.max(result.get_latest_master_height());
            if self.needs_review(result.status()) {
                let permit = self.split_permit(submission.count_bytes());
                reviews.push(Review {
                    permit,
                    submission,
                    reported: std::mem::take(result),
                    reported_at: Instant::now(),
                });
                return false;
            }
            byte_count += submission.count_bytes();
            true
        });
        if results.is_empty() && reviews.is_empty() {
            return;
        }
        self.backoff = Backoff::default();
        self.client.observe_master_height(self.shard, master_height);
        // A dropped receiver ends the reviewer, and the lane in `run`.
        for review in reviews {
            let _ = self.reviews.send(review);
        }
        if !results.is_empty() {
            let permit = self.split_permit(byte_count);
            let _ = self.results.send((results, permit));
        }
    }

    fn needs_review(&self, status: PaymentStatus) -> bool {
        let is_doubtful =
            status == PaymentStatus::Pruned || (status.is_unpaid() && self.options.confirms_unpaid);
        is_doubtful && self.client.is_direct()
    }

    fn split_permit(&mut self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        let held = self.permit.as_mut()?;
        held.split(byte_count.min(held.num_permits()))
    }
}

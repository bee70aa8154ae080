//! The task that keeps a `Submit` call open to one shard's owner, or to a gateway.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use prost::Message;
use rubicon_api::{MESSAGE_HEADER_BYTES, Refusal};
use rubicon_types::{ShardId, TICK_MS};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Code, Status};

use super::{
    Batch, Capacity, StreamOptions, Submission, call_limit::CallLimit,
    pacing::compute_request_delay, prover::Answers, send_queue::SendQueue,
};
use crate::{
    Client, ClientError, get_unix_time_ms,
    proto::{PaymentResult, Reason, SubmitRequest, SubmitResponse},
    server::{Backoff, Stub},
};

const ROUND_INTERVAL: Duration = Duration::from_millis(TICK_MS);
/// How long a full call waits for its last results. The next call resends the payments without one.
const FULL_CALL_TIMEOUT: Duration = Duration::from_millis(5 * TICK_MS);

pub(super) struct Lane {
    client: Client,
    shard: ShardId,
    options: StreamOptions,
    /// `None` once the sender was dropped and the queue drained.
    batches: Option<mpsc::UnboundedReceiver<Batch>>,
    answers: mpsc::Sender<Answers>,
    queue: SendQueue,
    /// What the payments of `queue` occupy.
    capacity: Capacity,
    backoff: Backoff,
    /// When the held payments are resent.
    round_time: Instant,
    call_limit: CallLimit,
    failure: Arc<OnceLock<ClientError>>,
}

impl Lane {
    pub fn new(
        client: Client,
        shard: ShardId,
        options: StreamOptions,
        batches: mpsc::UnboundedReceiver<Batch>,
        answers: mpsc::Sender<Answers>,
        failure: Arc<OnceLock<ClientError>>,
    ) -> Self {
        Self {
            queue: SendQueue::new(*client.chain_id(), client.get_predecessors(shard)),
            client,
            shard,
            options,
            batches: Some(batches),
            answers,
            capacity: Capacity::default(),
            backoff: Backoff::default(),
            round_time: Instant::now(),
            call_limit: CallLimit::default(),
            failure,
        }
    }

    pub async fn run(mut self) {
        let (client, answers) = (self.client.clone(), self.answers.clone());
        let submit_all = async {
            while !self.is_finished() {
                let route = client.resolve_route(self.shard).await;
                // A collator shares its capacity out by connection.
                let stub = route.server.open_stub();
                tokio::select! {
                    () = client.wait_for_route_change(&route) => self.backoff = Backoff::default(),
                    outcome = self.run_call(stub) => if let Err(status) = outcome {
                        tracing::debug!(shard = %self.shard, url = route.server.url, %status, "submission stream failed");
                        self.handle_failure(status).await;
                    },
                }
            }
        };
        tokio::select! {
            () = submit_all => {}
            () = answers.closed() => {}
        }
    }

    async fn handle_failure(&mut self, status: Status) {
        if status.code() == Code::DeadlineExceeded {
            self.queue.reduce_request_size();
        }
        // An owner that denies the stream is replaced, and a gateway is not.
        if let Err(error) = self.call_limit.apply_failure(status)
            && !self.client.is_direct()
        {
            self.failure.get_or_init(|| error);
            self.refuse_payments().await;
        }
        self.backoff.wait().await;
    }

    async fn refuse_payments(&mut self) {
        while let Some(batch) = (self.batches.as_mut()).and_then(|batches| batches.try_recv().ok())
        {
            self.append_batch(batch);
        }
        if let Ok(slot) = self.answers.clone().reserve().await {
            let refusal = PaymentResult {
                retry_after_ms: TICK_MS as u32,
                ..PaymentResult::from_refusal(Reason::Unavailable)
            };
            let submissions = self.queue.take_submissions().into_iter();
            let reports = submissions.map(|submission| (submission, refusal.to_refusal()));
            slot.send(self.create_answers(reports.collect(), Bytes::new()));
        }
    }

    fn is_finished(&self) -> bool {
        let is_drained =
            |batches: &mpsc::UnboundedReceiver<Batch>| batches.is_closed() && batches.is_empty();
        self.batches.as_ref().is_none_or(is_drained) && self.queue.is_empty()
    }

    /// Runs one `Submit` call until it fails, is full or the lane is finished.
    async fn run_call(&mut self, mut stub: Stub) -> Result<(), Status> {
        self.queue.start_call();
        self.call_limit.start_call();
        let opening = SubmitRequest {
            chain_id: Bytes::copy_from_slice(&self.client.chain_id().0),
            shard: self.client.is_direct().then_some(self.shard.0.into()),
            include_evidence: true,
            ..SubmitRequest::default()
        };
        let (request_sender, requests) = mpsc::channel(2);
        let requests = tokio_stream::once(opening).chain(ReceiverStream::new(requests));
        let call = async { stub.submit(requests).await.map(tonic::Response::into_inner) };
        let mut responses = std::pin::pin!(futures::stream::once(call).try_flatten());
        let (answers, mut next_request_time) = (self.answers.clone(), Instant::now());
        let mut last_request_time = next_request_time;
        while !self.is_finished() {
            let remaining_bytes = self.call_limit.count_remaining_bytes();
            let is_full = remaining_bytes == 0 && self.queue.has_unsent();
            // Payments on the next call could overtake the unanswered ones of this one.
            if is_full && !self.queue.has_unanswered() {
                break;
            }
            let reserve_slot = async {
                // An elapsed timer would still wait for the next millisecond.
                if Instant::now() < next_request_time {
                    sleep_until(next_request_time).await;
                }
                request_sender.reserve().await
            };
            tokio::select! {
                (Ok(slot), response) = async { (answers.reserve().await, responses.next().await) } => match response {
                    Some(response) => self.apply_response(response?, slot),
                    None => return Err(Status::unavailable("the server ended the stream")),
                },
                Ok(slot) = reserve_slot, if self.queue.has_unsent() && !is_full => {
                    let request = self.queue.take_request_within(remaining_bytes);
                    self.call_limit.record_request(MESSAGE_HEADER_BYTES + request.encoded_len());
                    last_request_time = Instant::now();
                    let delay = compute_request_delay(request.payments.len(), get_unix_time_ms(), self.client.get_time_ms());
                    slot.send(request);
                    if !self.queue.has_unsent() {
                        next_request_time = Instant::now() + delay.max(self.options.min_request_interval);
                    }
                }
                () = sleep_until(last_request_time + FULL_CALL_TIMEOUT), if is_full => break,
                () = sleep_until(self.round_time), if self.queue.has_held() => {
                    self.queue.start_round();
                    self.round_time = Instant::now() + ROUND_INTERVAL;
                }
                Some(batch) = async { Some(self.batches.as_mut()?.recv().await) } => match batch {
                    Some(batch) => self.append_batch(batch),
                    None => self.batches = None,
                },
                else => return Err(Status::cancelled("the result receiver was dropped")),
            }
        }
        Ok(())
    }

    fn append_batch(&mut self, (submissions, capacity): Batch) {
        for submission in submissions {
            self.queue
                .push_submission(submission, self.options.resends_under_load);
        }
        self.capacity.merge(capacity);
    }

    fn apply_response(
        &mut self,
        SubmitResponse { results, evidence }: SubmitResponse,
        slot: mpsc::Permit<'_, Answers>,
    ) {
        if !self.queue.has_held() {
            self.round_time = Instant::now() + ROUND_INTERVAL;
        }
        let mut reports = Vec::with_capacity(results.len());
        for result in results {
            reports.extend(
                self.queue
                    .apply_result(&result)
                    .map(|submission| (submission, result.to_refusal())),
            );
        }
        if reports.is_empty() {
            return;
        }
        self.backoff = Backoff::default();
        self.call_limit.record_result();
        slot.send(self.create_answers(reports, evidence));
    }

    fn create_answers(
        &mut self,
        reports: Vec<(Submission, Option<Refusal>)>,
        evidence: Bytes,
    ) -> Answers {
        let byte_count = reports
            .iter()
            .map(|(submission, _)| submission.count_bytes())
            .sum();
        let capacity = self.capacity.split(byte_count);
        Answers {
            reports,
            evidence,
            capacity,
        }
    }
}

//! The task that keeps a `Submit` call open to one shard's owner, or to a gateway.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use rubicon_types::{ShardId, TICK_MS};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Code, Status};

use super::{
    Batch, Capacity, StreamOptions, pacing::compute_request_delay, prover::Answers,
    send_queue::SendQueue,
};
use crate::{
    Client, get_unix_time_ms,
    proto::{SubmitRequest, SubmitResponse},
    server::{Backoff, Stub},
};

const ROUND_INTERVAL: Duration = Duration::from_millis(TICK_MS);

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
}

impl Lane {
    pub fn new(
        client: Client,
        shard: ShardId,
        options: StreamOptions,
        batches: mpsc::UnboundedReceiver<Batch>,
        answers: mpsc::Sender<Answers>,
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
                        if status.code() == Code::DeadlineExceeded {
                            self.queue.reduce_request_size();
                        }
                        self.backoff.wait().await;
                    },
                }
            }
        };
        tokio::select! {
            () = submit_all => {}
            () = answers.closed() => {}
        }
    }

    fn is_finished(&self) -> bool {
        let is_drained =
            |batches: &mpsc::UnboundedReceiver<Batch>| batches.is_closed() && batches.is_empty();
        self.batches.as_ref().is_none_or(is_drained) && self.queue.is_empty()
    }

    /// Runs one `Submit` call until it fails or the lane is finished.
    async fn run_call(&mut self, mut stub: Stub) -> Result<(), Status> {
        self.queue.start_call();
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
        while !self.is_finished() {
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
                Ok(slot) = reserve_slot, if self.queue.has_unsent() => {
                    let request = self.queue.take_request();
                    let delay = compute_request_delay(request.payments.len(), get_unix_time_ms(), self.client.get_time_ms());
                    slot.send(request);
                    if !self.queue.has_unsent() {
                        next_request_time = Instant::now() + delay.max(self.options.min_request_interval);
                    }
                }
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
        let byte_count = reports
            .iter()
            .map(|(submission, _)| submission.count_bytes())
            .sum();
        let capacity = self.capacity.split(byte_count);
        slot.send(Answers {
            reports,
            evidence,
            capacity,
        });
    }
}

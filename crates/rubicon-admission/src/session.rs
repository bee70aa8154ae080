//! The results of each session, which is one client's ordered stream of submissions.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use rubicon_api::proto::PaymentResult;
use rubicon_engine::Executor;
use rubicon_shard::mempool::{ConnectionId, SessionId, SubmissionId};
use tokio::sync::{Notify, Semaphore};

use crate::{error::AdmissionError, evidence_request::EvidenceRequest, outcome_window::Resolution};

/// A session's submissions without a delivered result. At this count `submit` waits.
const MAX_UNANSWERED: usize = 1_500_000;
/// The unread results of all of a shard's sessions. Above it the session with the most is closed.
const MAX_UNREAD_RESULTS: usize = 2_000_000;
const RESULTS_PER_MESSAGE: usize = 4096;

/// Results that became known together.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ResultBatch {
    /// In no particular order.
    pub results: Vec<PaymentResult>,
    /// The argument of [`Admission::prove_results`](crate::Admission::prove_results).
    pub evidence_request: EvidenceRequest,
}

#[derive(Default)]
struct ResultQueueState {
    messages: VecDeque<ResultBatch>,
    unread_count: usize,
    is_input_closed: bool,
    error: Option<AdmissionError>,
}

/// What a session's two ends and the actor share.
pub(crate) struct ResultQueue {
    state: Mutex<ResultQueueState>,
    changed: Notify,
    /// One permit per submission that may yet be made without reading a result.
    permits: Semaphore,
}

impl ResultQueue {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::default(),
            changed: Notify::new(),
            permits: Semaphore::new(MAX_UNANSWERED),
        })
    }

    fn update_state(&self, update: impl FnOnce(&mut ResultQueueState)) {
        update(&mut self.state.lock());
        self.changed.notify_one();
    }

    fn close(&self, error: AdmissionError) {
        self.update_state(|state| {
            state.error.get_or_insert(error);
            if !matches!(error, AdmissionError::NotOwner(_)) {
                state.messages = VecDeque::new();
            }
        });
        self.permits.close();
    }

    /// Waits until `count` more submissions may be outstanding.
    pub async fn reserve_submissions(&self, count: usize) -> Result<(), AdmissionError> {
        let permits = self.permits.acquire_many(count as u32).await;
        permits
            .map(|permits| permits.forget())
            .map_err(|_| self.state.lock().error.unwrap_or(AdmissionError::Closed))
    }

    pub fn close_input(&self) {
        self.update_state(|state| state.is_input_closed = true);
    }
}

/// The receiving end of a session. Dropping it closes the session; accepted payments go on.
pub struct SessionReceiver(pub(crate) Arc<ResultQueue>);

impl SessionReceiver {
    /// Returns the next results, or `None` when the sender was dropped and every payment has had
    /// its one result. It is cancel-safe.
    pub async fn receive_results(&mut self) -> Result<Option<ResultBatch>, AdmissionError> {
        loop {
            {
                let mut state = self.0.state.lock();
                if let Some(batch) = state.messages.pop_front() {
                    state.unread_count -= batch.results.len();
                    self.0.permits.add_permits(batch.results.len());
                    return Ok(Some(batch));
                }
                if let Some(error) = state.error {
                    return Err(error);
                }
                if state.is_input_closed && self.0.permits.available_permits() == MAX_UNANSWERED {
                    return Ok(None);
                }
            }
            self.0.changed.notified().await;
        }
    }
}

impl Drop for SessionReceiver {
    fn drop(&mut self) {
        self.0.close(AdmissionError::Closed);
    }
}

struct Session {
    connection: ConnectionId,
    result_queue: Arc<ResultQueue>,
    staged: ResultBatch,
}

impl Session {
    fn publish_staged(&mut self) {
        if self.staged.results.is_empty() {
            return;
        }
        let batch = std::mem::take(&mut self.staged);
        self.result_queue.update_state(|state| {
            if state.error.is_none() {
                state.unread_count += batch.results.len();
                state.messages.push_back(batch);
            }
        });
    }
}

/// The actor's side of the open sessions. Writing a result never waits for its reader.
#[derive(Default)]
pub(crate) struct Sessions {
    sessions: BTreeMap<SessionId, Session>,
    with_staged: Vec<SessionId>,
    next_id: SessionId,
}

impl Sessions {
    pub fn add_session(
        &mut self,
        connection: ConnectionId,
        result_queue: Arc<ResultQueue>,
    ) -> SessionId {
        self.next_id += 1;
        self.sessions.insert(
            self.next_id,
            Session {
                connection,
                result_queue,
                staged: ResultBatch::default(),
            },
        );
        self.next_id
    }

    pub fn session_count(&self) -> usize {
        self.sessions.len()
    }

    /// The connection of `session`, while it is open.
    pub fn get_connection(&self, session: SessionId) -> Option<ConnectionId> {
        self.sessions
            .get(&session)
            .map(|session| session.connection)
    }

    /// Records what proves the next result of `submission`.
    pub fn request_evidence<E: Executor>(
        &mut self,
        submission: SubmissionId,
        external: &E::External,
        resolution: Resolution,
    ) {
        if let Some(session) = self.sessions.get_mut(&submission.session) {
            session
                .staged
                .evidence_request
                .add_resolution::<E>(external, resolution);
        }
    }

    /// Buffers the result of `submission` until [`Self::publish_results`].
    pub fn stage_result(&mut self, submission: SubmissionId, result: PaymentResult) {
        let Some(session) = self.sessions.get_mut(&submission.session) else {
            return;
        };
        session.staged.results.push(PaymentResult {
            index: submission.index,
            ..result
        });
        match session.staged.results.len() {
            1 => self.with_staged.push(submission.session),
            RESULTS_PER_MESSAGE => session.publish_staged(),
            _ => {}
        }
    }

    pub fn publish_results(&mut self) {
        for id in self.with_staged.drain(..) {
            if let Some(session) = self.sessions.get_mut(&id) {
                session.publish_staged();
            }
        }
    }

    /// Forgets the sessions that their clients closed, and closes slow readers.
    pub fn remove_closed(&mut self) {
        let mut unread_counts = Vec::new();
        self.sessions.retain(|id, session| {
            let state = session.result_queue.state.lock();
            if state.error.is_none() && state.unread_count > 0 {
                unread_counts.push((state.unread_count, *id));
            }
            state.error.is_none()
        });
        let mut total: usize = unread_counts.iter().map(|(count, _)| count).sum();
        unread_counts.sort_unstable();
        while total > MAX_UNREAD_RESULTS
            && let Some((count, id)) = unread_counts.pop()
            && let Some(session) = self.sessions.remove(&id)
        {
            tracing::warn!(
                unread_count = count,
                "closing a session that does not read its results"
            );
            session
                .result_queue
                .close(AdmissionError::SlowReader(count));
            total -= count;
        }
    }

    pub fn close_all(&mut self, error: AdmissionError) {
        self.publish_results();
        std::mem::take(&mut self.sessions)
            .values()
            .for_each(|session| session.result_queue.close(error));
    }
}

#[cfg(test)]
mod tests {
    use rubicon_types::ShardId;

    use super::*;

    #[tokio::test]
    async fn slow_reader_is_closed_and_others_keep_their_results() {
        let mut sessions = Sessions::default();
        let [mut slow, mut fast] = [MAX_UNREAD_RESULTS, 1].map(|count| {
            let result_queue = ResultQueue::new();
            let session = sessions.add_session(0, result_queue.clone());
            for index in 0..count as u64 {
                sessions.stage_result(SubmissionId { session, index }, PaymentResult::default());
            }
            SessionReceiver(result_queue)
        });
        sessions.publish_results();
        sessions.remove_closed();
        assert_eq!(
            slow.receive_results().await,
            Err(AdmissionError::SlowReader(MAX_UNREAD_RESULTS))
        );
        sessions.close_all(AdmissionError::NotOwner(ShardId(0)));
        assert_eq!(
            fast.receive_results().await.unwrap().unwrap().results,
            [PaymentResult::default()]
        );
        assert_eq!(
            fast.receive_results().await,
            Err(AdmissionError::NotOwner(ShardId(0)))
        );
    }
}

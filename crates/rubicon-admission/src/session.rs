//! One client's ordered stream of payments and its results, without a transport.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, atomic::Ordering},
};

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_api::proto::{PaymentResult, Reason, SubmitRequest};
use rubicon_ledger::{RuleError, SignedPayment};
use rubicon_types::{ShardId, TICK_MS};
use tokio::sync::{Notify, Semaphore};

use crate::{
    actor::Command,
    check::{Candidate, OVERLOADED, Refusal},
    evidence::EvidenceRequest,
    handle::Admission,
    queue::{Chunk, FullFlag},
    window::Resolution,
};

/// A session's submissions without a delivered result. At this count `submit` waits.
const MAX_UNANSWERED: usize = 1_500_000;
/// The unread results of all of a shard's sessions. Above it the session with the most is closed.
const MAX_UNREAD_RESULTS: usize = 2_000_000;
/// The payments that are decoded and handed to the actor at once.
const CHUNK_PAYMENTS: usize = 1024;
const RESULTS_PER_MESSAGE: usize = 4096;

pub(crate) type SessionId = u64;
/// Sessions with the same value share one fair share of the capacity.
pub(crate) type ConnectionId = u64;

/// Names one submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ticket {
    pub session: SessionId,
    pub index: u64,
}

/// Why a session ended or a query has no answer. Unanswered payments may be resent, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdmissionError {
    /// This collator is not the owner, or its term has ended.
    #[error("this collator does not own shard {0}; resend to the current owner")]
    NotOwner(ShardId),
    /// The replica or its outcome window is catching up.
    #[error("this collator is catching up with shard {0}")]
    NotSynced(ShardId),
    /// The client did not read its results.
    #[error("the session had {0} unread results and was closed")]
    SlowReader(usize),
    /// The session's receiver was dropped.
    #[error("the session is closed")]
    Closed,
}

/// Results that became known together.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ResultBatch {
    /// In no particular order.
    pub results: Vec<PaymentResult>,
    /// The argument of [`Admission::prove_results`].
    pub evidence_request: EvidenceRequest,
}

#[derive(Default)]
struct OutboxState {
    messages: VecDeque<ResultBatch>,
    unread_count: usize,
    is_input_closed: bool,
    error: Option<AdmissionError>,
}

/// What a session's two ends and the actor share.
pub(crate) struct Outbox {
    state: Mutex<OutboxState>,
    changed: Notify,
    /// One permit per submission that may yet be made without reading a result.
    permits: Semaphore,
}

impl Outbox {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::default(),
            changed: Notify::new(),
            permits: Semaphore::new(MAX_UNANSWERED),
        })
    }

    fn update_state(&self, update: impl FnOnce(&mut OutboxState)) {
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

    fn get_error(&self) -> AdmissionError {
        self.state.lock().error.unwrap_or(AdmissionError::Closed)
    }
}

/// The submitting end of a session. Dropping it ends the session once every payment has its result.
pub struct SessionSender {
    pub(crate) admission: Admission,
    pub(crate) session: SessionId,
    pub(crate) outbox: Arc<Outbox>,
    pub(crate) is_full: FullFlag,
    pub(crate) next_index: u64,
}

impl SessionSender {
    /// Submits encoded payments, which get the session's next indexes, from 0. Waits while too
    /// many results are outstanding. If the future is dropped, the session must be dropped too.
    pub async fn submit_payments(&mut self, payments: Vec<Bytes>) -> Result<(), AdmissionError> {
        let request = SubmitRequest {
            payments,
            ..SubmitRequest::default()
        };
        self.submit_request(request).await
    }

    /// Like [`Self::submit_payments`], with the `min_next_sequences` and `clients` of `request`.
    pub async fn submit_request(&mut self, request: SubmitRequest) -> Result<(), AdmissionError> {
        self.submit_or_refuse(request, None).await
    }

    /// Like [`Self::submit_payments`], but answers every payment with `refusal`, if given. The caller
    /// must have authenticated the origin of `request.clients`.
    pub(crate) async fn submit_or_refuse(
        &mut self,
        request: SubmitRequest,
        refusal: Option<Refusal>,
    ) -> Result<(), AdmissionError> {
        let request_index = self.next_index;
        for payments in request.payments.chunks(CHUNK_PAYMENTS) {
            let permits = self
                .outbox
                .permits
                .acquire_many(payments.len() as u32)
                .await;
            permits.map_err(|_| self.outbox.get_error())?.forget();
            let (session, first_index) = (self.session, self.next_index);
            self.next_index += payments.len() as u64;
            let tickets = (first_index..self.next_index).map(|index| Ticket { session, index });
            let refusal = refusal.or(self.is_full.load(Ordering::Relaxed).then_some(OVERLOADED));
            let (mut chunk, refused) = match refusal {
                Some(refusal) => (
                    Chunk::default(),
                    tickets.map(|ticket| (ticket, refusal)).collect(),
                ),
                None => self.decode_chunk(payments, tickets),
            };
            for candidate in &mut chunk.candidates {
                let offset = (candidate.ticket.index - request_index) as usize;
                let get_value = |values: &[u64]| values.get(offset).copied().unwrap_or(0);
                candidate.min_next_sequence = get_value(&request.min_next_sequences);
                candidate.connection = get_value(&request.clients);
            }
            let command = Command::Submit {
                session,
                chunk,
                refused,
            };
            self.admission.send_command(command).await?;
        }
        Ok(())
    }

    /// Decodes a copy of `payments`. A queued view of the request would keep the transport's
    /// buffers alive, which are several times larger (`journal/overload.md`).
    fn decode_chunk(
        &self,
        payments: &[Bytes],
        tickets: impl Iterator<Item = Ticket>,
    ) -> (Chunk, Vec<(Ticket, Refusal)>) {
        let mut buffer = Bytes::from(payments.concat());
        let mut chunk = Chunk {
            candidates: VecDeque::with_capacity(payments.len()),
            byte_count: buffer.len(),
        };
        let (mut refused, now_ms) = (Vec::new(), self.admission.0.runtime.now_ms());
        for (bytes, ticket) in payments.iter().zip(tickets) {
            match self.decode_candidate(buffer.split_to(bytes.len()), ticket, now_ms) {
                Ok(candidate) => chunk.candidates.push_back(candidate),
                Err(refusal) => refused.push((ticket, refusal)),
            }
        }
        (chunk, refused)
    }

    /// The checks that need no state.
    fn decode_candidate(
        &self,
        bytes: Bytes,
        ticket: Ticket,
        now_ms: u64,
    ) -> Result<Candidate, Refusal> {
        let shared = &self.admission.0;
        let payment = SignedPayment::decode(&shared.chain_id, bytes)
            .map_err(|_| Refusal::new(Reason::Malformed, 0))?;
        if payment.sender().shard(shared.genesis.shard_count()) != shared.shard.shard() {
            return Err(Refusal::new(Reason::WrongShard, 0));
        }
        let lifetime_ms = payment.expires_at_ms().saturating_sub(now_ms);
        let excess_ms = lifetime_ms.saturating_sub(shared.config.max_payment_lifetime_ms);
        let work = shared.declare_work(&payment);
        let refusal = (excess_ms > 0).then(|| {
            Refusal::new(
                Reason::LifetimeTooLong,
                excess_ms.clamp(TICK_MS, u32::MAX.into()),
            )
        });
        // A block of protocol version 1 may have executed such a payment, and then decides it.
        let broken_rule = payment.check_rules().err().map(|error| match error {
            RuleError::SequenceJump(_) => Refusal::new(Reason::SequenceTooHigh, 0),
            RuleError::UnsafeAddress(_) => Refusal::new(Reason::UnsafeAddress, 0),
        });
        Ok(Candidate {
            refusal: broken_rule.or(refusal),
            ..Candidate::new(payment, ticket, work)
        })
    }
}

impl Drop for SessionSender {
    fn drop(&mut self) {
        self.outbox
            .update_state(|state| state.is_input_closed = true);
    }
}

/// The receiving end of a session. Dropping it closes the session; accepted payments go on.
pub struct SessionReceiver(pub(crate) Arc<Outbox>);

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
    outbox: Arc<Outbox>,
    staged: ResultBatch,
}

impl Session {
    fn publish_staged(&mut self) {
        if self.staged.results.is_empty() {
            return;
        }
        let batch = std::mem::take(&mut self.staged);
        self.outbox.update_state(|state| {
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
    pub fn add_session(&mut self, connection: ConnectionId, outbox: Arc<Outbox>) -> SessionId {
        self.next_id += 1;
        self.sessions.insert(
            self.next_id,
            Session {
                connection,
                outbox,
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

    /// Records what proves the next result of `ticket`.
    pub fn request_evidence(
        &mut self,
        ticket: Ticket,
        payment: &SignedPayment,
        resolution: Resolution,
    ) {
        if let Some(session) = self.sessions.get_mut(&ticket.session) {
            session
                .staged
                .evidence_request
                .add_resolution(payment, resolution);
        }
    }

    /// Buffers the result of `ticket` until [`Self::publish_results`].
    pub fn stage_result(&mut self, ticket: Ticket, result: PaymentResult) {
        let Some(session) = self.sessions.get_mut(&ticket.session) else {
            return;
        };
        session.staged.results.push(PaymentResult {
            index: ticket.index,
            ..result
        });
        match session.staged.results.len() {
            1 => self.with_staged.push(ticket.session),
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
            let state = session.outbox.state.lock();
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
            session.outbox.close(AdmissionError::SlowReader(count));
            total -= count;
        }
    }

    pub fn close_all(&mut self, error: AdmissionError) {
        self.publish_results();
        std::mem::take(&mut self.sessions)
            .values()
            .for_each(|session| session.outbox.close(error));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn slow_reader_is_closed_and_others_keep_their_results() {
        let mut sessions = Sessions::default();
        let [mut slow, mut fast] = [MAX_UNREAD_RESULTS, 1].map(|count| {
            let outbox = Outbox::new();
            let session = sessions.add_session(0, outbox.clone());
            for index in 0..count as u64 {
                sessions.stage_result(Ticket { session, index }, PaymentResult::default());
            }
            SessionReceiver(outbox)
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

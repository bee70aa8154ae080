//! The submitting end of a session, which decodes externals outside the actor.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering},
};

use bytes::Bytes;
use rubicon_api::proto::{Reason, SubmitRequest};
use rubicon_engine::{Application, EngineOf, Executor, ExternalOf, ExternalSummary};
use rubicon_shard::{
    mempool::{Candidate, Chunk, FullFlag, SessionId, SubmissionId},
    window::Size,
};
use tokio::sync::mpsc;

use crate::{
    actor::Command,
    context::AdmissionContext,
    error::AdmissionError,
    refusal::{MALFORMED, OVERLOADED, Refusal},
    session::ResultQueue,
};

/// The payments that are decoded and handed to the actor at once.
const CHUNK_PAYMENTS: usize = 1024;

/// The submitting end of a session. Dropping it ends the session once every payment has its result.
pub struct SessionSender<A: Application> {
    pub(crate) context: Arc<AdmissionContext<A>>,
    pub(crate) commands: mpsc::Sender<Command<ExternalOf<A>>>,
    pub(crate) session: SessionId,
    pub(crate) result_queue: Arc<ResultQueue>,
    pub(crate) is_full: FullFlag,
    pub(crate) next_index: u64,
}

impl<A: Application> SessionSender<A> {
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
            self.result_queue
                .reserve_submissions(payments.len())
                .await?;
            let (session, first_index) = (self.session, self.next_index);
            self.next_index += payments.len() as u64;
            let submissions =
                (first_index..self.next_index).map(|index| SubmissionId { session, index });
            let refusal = refusal.or(self.is_full.load(Ordering::Relaxed).then_some(OVERLOADED));
            let (mut chunk, refused) = match refusal {
                Some(refusal) => (
                    match refusal == OVERLOADED && !request.min_next_sequences.is_empty() {
                        true => self.decode_chunk(payments, submissions.clone()).0,
                        false => Chunk::default(),
                    },
                    submissions
                        .map(|submission| (submission, refusal))
                        .collect(),
                ),
                None => self.decode_chunk(payments, submissions),
            };
            for candidate in &mut chunk.candidates {
                let offset = (candidate.submission.index - request_index) as usize;
                let get_value = |values: &[u64]| values.get(offset).copied().unwrap_or(0);
                candidate.min_next_sequence = get_value(&request.min_next_sequences);
                candidate.connection = get_value(&request.clients);
            }
            let command = Command::Submit {
                session,
                chunk,
                is_chunk_refused: refusal.is_some(),
                refused,
            };
            (self.commands.send(command).await).map_err(|_| AdmissionError::Closed)?;
        }
        Ok(())
    }

    /// Decodes a copy of `payments`. A queued view of the request would keep the transport's
    /// buffers alive, which are several times larger (`journal/decisions/admission/overload.md`).
    fn decode_chunk(
        &self,
        payments: &[Bytes],
        submissions: impl Iterator<Item = SubmissionId>,
    ) -> (Chunk<ExternalOf<A>>, Vec<(SubmissionId, Refusal)>) {
        let mut buffer = Bytes::from(payments.concat());
        let mut chunk = Chunk {
            candidates: VecDeque::with_capacity(payments.len()),
            byte_count: buffer.len(),
        };
        let engine = self.context.shard.get_latest_engine();
        let mut refused = Vec::new();
        let encodings = payments.iter().map(|bytes| buffer.split_to(bytes.len()));
        let externals = A::decode_many(&self.context.chain_id, encodings.collect());
        for (external, submission) in externals.into_iter().zip(submissions) {
            let external = external.map_err(|_| MALFORMED);
            match external.and_then(|external| self.create_candidate(&engine, external, submission))
            {
                Ok(candidate) => chunk.candidates.push_back(candidate),
                Err(refusal) => refused.push((submission, refusal)),
            }
        }
        (chunk, refused)
    }

    fn create_candidate(
        &self,
        engine: &EngineOf<A>,
        external: ExternalOf<A>,
        submission: SubmissionId,
    ) -> Result<Candidate<ExternalOf<A>>, Refusal> {
        let AdmissionContext { config, shard, .. } = &*self.context;
        let summary = ExternalSummary::new::<A>(&external);
        if summary.sender.shard(config.shard_count()) != shard.shard() {
            return Err(Refusal::new(Reason::WrongShard, 0));
        }
        let size = Size::measure_external::<A>(engine.executor(), engine.limits(), &external);
        Ok(Candidate {
            emitted_count: engine.executor().declare_external(&external).max_emitted,
            parallel_work: A::estimate_parallel_work(&external),
            ..Candidate::new(external, summary, size, submission)
        })
    }
}

impl<A: Application> Drop for SessionSender<A> {
    fn drop(&mut self) {
        self.result_queue.close_input();
    }
}

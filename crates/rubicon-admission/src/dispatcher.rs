//! Turns resolutions into results.
//!
//! A collator has no blocks of the recipients' shards, so its best result is `DEBITED`. Clients
//! derive settlement from those shards' headers.

use rubicon_api::proto::{PaymentResult, PaymentStatus, Reason};
use rubicon_engine::Executor;
use rubicon_shard::mempool::SubmissionId;
use rubicon_types::ShardId;

use crate::{
    outcome_window::{BlockSummary, Resolution},
    refusal::Refusal,
    session::Sessions,
};

/// The result for `resolution`, as known at `last_block`.
pub(crate) fn describe_resolution(
    shard: ShardId,
    resolution: Resolution,
    last_block: &BlockSummary,
) -> PaymentResult {
    let (status, block) = match resolution {
        Resolution::Executed(execution) if execution.has_failed => {
            (PaymentStatus::Failed, execution.block)
        }
        Resolution::Executed(execution) => (PaymentStatus::Debited, execution.block),
        Resolution::Displaced {
            block,
            is_expired: false,
        } => (PaymentStatus::Superseded, block),
        Resolution::Displaced { block, .. } => (PaymentStatus::Expired, block),
        Resolution::Expired => (PaymentStatus::Expired, *last_block),
        Resolution::Pruned => (PaymentStatus::Pruned, *last_block),
        Resolution::Open { .. } | Resolution::Undecided => (PaymentStatus::Unknown, *last_block),
    };
    let reason = match status {
        PaymentStatus::Failed => Reason::InsufficientFunds,
        _ => Reason::None,
    };
    PaymentResult {
        status: status.into(),
        reason: reason.into(),
        shard: shard.0.into(),
        height: block.height,
        master_height: block.master_height,
        fee: match resolution {
            Resolution::Executed(execution) => execution.fee,
            _ => 0,
        },
        ..PaymentResult::default()
    }
}

/// The sessions, and counts of their refusals.
pub(crate) struct ResultDispatcher {
    shard: ShardId,
    pub sessions: Sessions,
    /// Refusals by reason since the last report.
    refusal_counts: Vec<(Reason, u64)>,
}

impl ResultDispatcher {
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard,
            sessions: Sessions::default(),
            refusal_counts: Vec::new(),
        }
    }

    pub fn refuse_submission(&mut self, submission: SubmissionId, refusal: Refusal) {
        match self
            .refusal_counts
            .iter_mut()
            .find(|(reason, _)| *reason == refusal.reason)
        {
            Some((_, count)) => *count += 1,
            None => self.refusal_counts.push((refusal.reason, 1)),
        }
        let result = PaymentResult {
            retry_after_ms: refusal.retry_after_ms,
            shard: self.shard.0.into(),
            ..PaymentResult::from_refusal(refusal.reason)
        };
        self.sessions.stage_result(submission, result);
    }

    /// Answers with a resolution that is neither open nor undecided.
    pub fn answer_submission<E: Executor>(
        &mut self,
        submission: SubmissionId,
        external: &E::External,
        resolution: Resolution,
        last_block: &BlockSummary,
    ) {
        self.sessions
            .request_evidence::<E>(submission, external, resolution);
        self.sessions.stage_result(
            submission,
            describe_resolution(self.shard, resolution, last_block),
        );
    }

    pub fn report_metrics(&mut self) {
        for (reason, count) in self.refusal_counts.drain(..) {
            metrics::counter!("rubicon_admission_refusals_total", "shard" => self.shard.to_string(), "reason" => reason.to_name()).increment(count);
        }
    }
}

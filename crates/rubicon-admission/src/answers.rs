//! Turns resolutions into results, and sends each when its wait level is reached.

use std::sync::Arc;

use rubicon_client::proto::{PaymentResult, PaymentStatus, Reason};
use rubicon_master::MasterState;
use rubicon_types::{ShardId, SignedPayment, Verdict};

use crate::{
    check::Refusal,
    session::{Sessions, Ticket},
    settlement::{Settlement, get_last_key, is_settled},
    window::{BlockSummary, Execution, Resolution},
};

fn create_result(status: PaymentStatus, shard: ShardId, block: &BlockSummary) -> PaymentResult {
    PaymentResult {
        status: status.into(),
        shard: shard.0.into(),
        height: block.height,
        master_height: block.master_height,
        ..PaymentResult::default()
    }
}

/// The result of an executed payment, which is settled if `settled_at` gives a master height.
pub(crate) fn describe_execution(
    shard: ShardId,
    execution: &Execution,
    settled_at: Option<u64>,
) -> PaymentResult {
    let create = |status| create_result(status, shard, &execution.block);
    match settled_at {
        _ if execution.has_failed => PaymentResult {
            reason: Reason::InsufficientFunds.into(),
            ..create(PaymentStatus::Failed)
        },
        Some(settled_master_height) => PaymentResult {
            settled_master_height,
            ..create(PaymentStatus::Settled)
        },
        None => create(PaymentStatus::Debited),
    }
}

/// The result for `resolution`, as known at `last_block`, without regard to settlement.
pub(crate) fn describe_resolution(
    shard: ShardId,
    resolution: Resolution,
    last_block: &BlockSummary,
) -> PaymentResult {
    let status = match resolution {
        Resolution::Executed(execution) => return describe_execution(shard, &execution, None),
        Resolution::Displaced(block, Verdict::Superseded) => {
            return create_result(PaymentStatus::Superseded, shard, &block);
        }
        Resolution::Displaced(block, _) => {
            return create_result(PaymentStatus::Expired, shard, &block);
        }
        Resolution::Expired => PaymentStatus::Expired,
        Resolution::Pruned => PaymentStatus::Pruned,
        Resolution::Open { .. } | Resolution::Undecided => PaymentStatus::Unknown,
    };
    create_result(status, shard, last_block)
}

/// The sessions, and the submissions that wait for settlement.
pub(crate) struct Answers {
    shard: ShardId,
    pub sessions: Sessions,
    settlement: Settlement,
    /// The newest state that `settlement` has seen.
    master: Arc<MasterState>,
    /// Refusals by reason since the last report.
    refusal_counts: Vec<(Reason, u64)>,
}

impl Answers {
    pub fn new(shard: ShardId, master: Arc<MasterState>) -> Self {
        let settlement = Settlement::new(master.shards.len() as u8);
        Self {
            shard,
            sessions: Sessions::default(),
            settlement,
            master,
            refusal_counts: Vec::new(),
        }
    }

    pub fn waiting_credit_count(&self) -> usize {
        self.settlement.credit_count()
    }

    pub fn refuse_payment(&mut self, ticket: Ticket, refusal: Refusal) {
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
        self.sessions.stage_result(ticket, result);
    }

    /// Answers with a resolution that is neither open nor undecided, now or once the payment is settled.
    pub fn answer_payment(
        &mut self,
        ticket: Ticket,
        payment: &SignedPayment,
        resolution: Resolution,
        last_block: &BlockSummary,
    ) {
        self.sessions.request_evidence(ticket, payment, resolution);
        let Resolution::Executed(execution) = resolution else {
            return self.sessions.stage_result(
                ticket,
                describe_resolution(self.shard, resolution, last_block),
            );
        };
        let key = get_last_key(self.shard, &execution.block);
        let settled_at = is_settled(&self.master, payment, &key)
            .then_some(self.master.height.max(key.master_height));
        if settled_at.is_none() && ticket.waits_for_settlement && !execution.has_failed {
            let recipients = payment.recipients().map(|recipient| recipient.address);
            return self.settlement.add_waiter(ticket, key, recipients);
        }
        self.sessions.stage_result(
            ticket,
            describe_execution(self.shard, &execution, settled_at),
        );
    }

    /// Answers the payments that `state` settles.
    pub fn apply_master_state(&mut self, state: Arc<MasterState>) {
        // Unchanged shards are included: a new waiter can have credits that they executed earlier.
        for entry in &state.shards {
            self.settlement
                .apply_progress(entry.header.shard, &entry.header.progress, |waiter| {
                    let block = BlockSummary {
                        height: waiter.key.source_height,
                        master_height: waiter.key.master_height,
                        ..BlockSummary::default()
                    };
                    let result = PaymentResult {
                        settled_master_height: state.height,
                        ..create_result(PaymentStatus::Settled, self.shard, &block)
                    };
                    self.sessions.stage_result(waiter.ticket, result);
                });
        }
        self.master = state;
    }

    pub fn report_metrics(&mut self) {
        for (reason, count) in self.refusal_counts.drain(..) {
            metrics::counter!("rubicon_admission_refusals_total", "shard" => self.shard.to_string(), "reason" => reason.to_name()).increment(count);
        }
    }
}

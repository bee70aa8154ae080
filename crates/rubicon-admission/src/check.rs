//! The checks of a batch that run outside the actor: the senders' final state, then signatures.

use std::sync::Arc;

use rubicon_engine::{Application, Debit, Executor, ExternalOf, SenderStatus, ShardState};
use rubicon_replica::ShardHandle;
use rubicon_runtime::Priority;
use rubicon_shard::{
    mempool::{Batching, Candidate},
    window::{FLUSH_OFFSETS_MS, SIGNATURE_WORK},
};
use rubicon_types::TICK_MS;

use crate::{
    context::AdmissionContext,
    outcome_window::BlockSummary,
    refusal::{BAD_SIGNATURE, FEE_TOO_HIGH, Refusal, UNFUNDED},
};

/// The size of the batches into which a failed batch is split, before single checks.
const SMALL_BATCH_COUNT: usize = 16;

/// A candidate, and what is known about it so far.
pub(crate) struct Check<X> {
    pub candidate: Candidate<X>,
    pub debit: Debit,
    /// The answer, unless final blocks decide the external.
    pub refusal: Option<Refusal>,
    /// The sender in the final state; `None` if it does not exist.
    pub sender: Option<SenderStatus>,
    /// `None` until the signature has been checked.
    pub is_signature_valid: Option<bool>,
}

impl<X> Check<X> {
    pub fn new(candidate: Candidate<X>, refusal: Option<Refusal>) -> Self {
        Self {
            candidate,
            debit: Debit::default(),
            refusal,
            sender: None,
            is_signature_valid: None,
        }
    }

    /// Whether it may be accepted or get an earlier copy's result, which a forged copy must not.
    fn needs_signature(&self) -> bool {
        self.is_signature_valid.is_none()
            && self.sender.is_some_and(|sender| {
                self.refusal.is_none() || self.candidate.summary.sequence < sender.next_sequence
            })
    }
}

pub(crate) struct CheckedBatch<X> {
    /// The final block whose state was read. `None` if the replica has no state.
    pub state_block: Option<BlockSummary>,
    pub checks: Vec<Check<X>>,
}

/// Passes the locked state to `read_accounts`, and returns the height and time of its final block.
pub(crate) async fn read_final_state<A: Application>(
    shard: &ShardHandle<A>,
    read_accounts: impl FnOnce(&ShardState<A::Executor>),
) -> Option<BlockSummary> {
    let state = shard.lock_state().await?;
    read_accounts(&state);
    let header = state.final_header();
    Some(BlockSummary {
        height: header.height,
        chain_time_ms: header.chain_time_ms,
        ..BlockSummary::default()
    })
}

/// A sender that cannot pay the fee is refused here, which spares the signature check.
pub(crate) async fn check_batch<A: Application>(
    context: Arc<AdmissionContext<A>>,
    mut checks: Vec<Check<ExternalOf<A>>>,
) -> CheckedBatch<ExternalOf<A>> {
    let senders = Vec::from_iter(
        checks
            .iter()
            .map(|check| A::Executor::get_sender(&check.candidate.external)),
    );
    let read_senders = |state: &ShardState<A::Executor>| {
        for (check, account) in checks.iter_mut().zip(state.get_final_accounts(&senders)) {
            check.sender =
                account.map(|account| A::read_sender(account, &check.candidate.external));
        }
    };
    let state_block = read_final_state(&context.shard, read_senders).await;
    let engine = context.shard.get_latest_engine();
    for check in &mut checks {
        check.debit = A::compute_debit(engine.executor(), &check.candidate.external);
        check.candidate.changes_keys = A::changes_keys(&check.candidate.external);
        check.refusal = match check.sender {
            // Anyone can name any sender. After a temporary refusal, a gateway would resend the
            // external, and hold that sender's own ones behind it.
            Some(sender) if !sender.is_authorized => Some(BAD_SIGNATURE),
            _ if A::exceeds_max_fee(engine.executor(), &check.candidate.external) => {
                Some(FEE_TOO_HIGH)
            }
            Some(sender) if sender.balance < check.debit.fee => check.refusal.or(Some(UNFUNDED)),
            _ => check.refusal,
        };
    }
    for step in CHECK_STEPS {
        let signature_count = checks
            .iter()
            .filter(|check| step.includes_check(check))
            .count();
        if signature_count > 0 {
            let job = move || {
                step.check_signatures::<A>(&mut checks);
                (checks, signature_count as u64 * SIGNATURE_WORK)
            };
            let priority = step.choose_priority(context.runtime.now_ms());
            // These jobs are not metered: slow checks limit the externals by themselves, and a lower
            // grant would limit the inbound messages too.
            checks = context.runtime.compute_work(priority, job, drop).await;
        }
    }
    CheckedBatch {
        state_block,
        checks,
    }
}

/// One pass over the candidates of a batch that have `batching`.
#[derive(Clone, Copy)]
struct CheckStep {
    batching: Batching,
    /// The signatures that get one verdict.
    signature_count: usize,
    /// The step that takes them if any is invalid.
    next_batching: Batching,
}

/// A signature is in at most three checks: a shared batch, a small batch, and alone.
const CHECK_STEPS: [CheckStep; 3] = [
    CheckStep::new(Batching::Shared, usize::MAX, Batching::Small),
    CheckStep::new(Batching::Small, SMALL_BATCH_COUNT, Batching::Single),
    CheckStep::new(Batching::Single, 1, Batching::Single),
];

impl CheckStep {
    const fn new(batching: Batching, signature_count: usize, next_batching: Batching) -> Self {
        Self {
            batching,
            signature_count,
            next_batching,
        }
    }

    fn includes_check<X>(self, check: &Check<X>) -> bool {
        check.candidate.batching == self.batching && check.needs_signature()
    }

    /// From a tick's first flush, the next block waits for the checks, so they precede exports and the
    /// standby. Isolating forgeries is slow, and must not delay a build.
    fn choose_priority(self, now_ms: u64) -> Priority {
        match self.batching == Batching::Shared && now_ms % TICK_MS >= FLUSH_OFFSETS_MS[0] {
            true => Priority::Critical,
            false => Priority::Background,
        }
    }

    fn check_signatures<A: Application>(self, checks: &mut [Check<ExternalOf<A>>]) {
        let mut selected: Vec<_> = checks
            .iter_mut()
            .filter(|check| self.includes_check(check))
            .collect();
        for batch in selected.chunks_mut(self.signature_count) {
            let is_valid = A::verify_signatures_at_admission(
                batch.iter().map(|check| &check.candidate.external),
            );
            let verdict = (is_valid || batch.len() == 1).then_some(is_valid);
            for check in batch {
                (check.is_signature_valid, check.candidate.batching) =
                    (verdict, self.next_batching);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rubicon_ledger::PaymentsApplication;
    use rubicon_shard::{mempool::SubmissionId, window::Size};

    use super::*;
    use crate::test_payments::{create_payment, sign_content, summarize_payment};

    #[test]
    fn only_shared_checks_after_the_first_flush_are_critical() {
        use Priority::{Background, Critical};
        let list_priorities = |now_ms| CHECK_STEPS.map(|step| step.choose_priority(now_ms));
        assert_eq!(
            list_priorities(2 * TICK_MS - 1),
            [Critical, Background, Background]
        );
        assert_eq!(list_priorities(2 * TICK_MS), [Background; 3]);
    }

    #[test]
    fn isolates_exactly_the_forged_signatures() {
        let is_forged = |index: u64| index % 67 == 5 || (128..160).contains(&index);
        for batching in [Batching::Shared, Batching::Small, Batching::Single] {
            let create_check = |index| {
                let signer = if is_forged(index) { 2 } else { 1 };
                let payment = sign_content(signer, &create_payment(1, index).to_content());
                let (summary, submission) = (
                    summarize_payment(&payment),
                    SubmissionId { session: 0, index },
                );
                let candidate = Candidate {
                    batching,
                    ..Candidate::new(payment, summary, Size::default(), submission)
                };
                let sender = Some(SenderStatus {
                    next_sequence: 0,
                    balance: 0,
                    is_authorized: true,
                });
                Check {
                    sender,
                    ..Check::new(candidate, None)
                }
            };
            let mut checks: Vec<_> = (0..200).map(create_check).collect();
            for step in CHECK_STEPS {
                step.check_signatures::<PaymentsApplication>(&mut checks);
            }
            for (index, check) in (0..).zip(&checks) {
                assert_eq!(
                    check.is_signature_valid,
                    Some(!is_forged(index)),
                    "payment {index} under {batching:?}"
                );
            }
        }
    }
}

//! The checks of a batch that run outside the actor: the senders' final state, then signatures.

use std::sync::Arc;

use futures::future::BoxFuture;
use rubicon_engine::{Application, Debit, Executor, ExternalOf, SenderStatus, ShardState};
use rubicon_replica::ShardHandle;
use rubicon_runtime::Priority;
use rubicon_shard::{
    mempool::{Batching, Candidate},
    window::SIGNATURE_WORK,
};
use rubicon_types::Address;

use crate::{
    context::AdmissionContext,
    follower::spawn_with_result,
    outcome_window::BlockSummary,
    refusal::{FEE_TOO_HIGH, Refusal, UNFUNDED},
};

/// A candidate, and what is known about it so far.
pub(crate) struct Check<X> {
    pub candidate: Candidate<X>,
    pub debit: Debit,
    /// The answer, unless final blocks decide the external.
    pub refusal: Option<Refusal>,
    /// The sender in the final state; `None` if it does not exist.
    pub sender: Option<SenderStatus>,
    /// The other counters of the sender whose waiting externals it overtakes.
    pub overtaken_counters: Vec<Address>,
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
            overtaken_counters: Vec::new(),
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
    /// The final block whose state was read. `None` if the replica has no usable state.
    pub state_block: Option<BlockSummary>,
    pub checks: Vec<Check<X>>,
}

/// Passes the locked state to `read_accounts`, which returns whether it found all of them. Returns the
/// height and time of the final block, unless a damaged address may have hidden an account.
pub(crate) async fn read_final_state<A: Application>(
    shard: &ShardHandle<A>,
    read_accounts: impl FnOnce(&ShardState<A::Executor>) -> bool,
) -> Option<BlockSummary> {
    let state = shard.lock_state().await?;
    if !read_accounts(&state) {
        state.check_damage().ok()?;
    }
    let header = state.final_header();
    Some(BlockSummary {
        height: header.height,
        chain_time_ms: header.chain_time_ms,
        ..BlockSummary::default()
    })
}

/// The account on which the external of `check` runs, whatever its counter.
pub(crate) fn get_sender<A: Application>(check: &Check<ExternalOf<A>>) -> Address {
    A::Executor::get_sender(&check.candidate.external)
}

/// Starts `checks`, whose signatures are verified at `priority`.
pub(crate) fn spawn_batch<A: Application>(
    context: &Arc<AdmissionContext<A>>,
    checks: Vec<Check<ExternalOf<A>>>,
    priority: Priority,
) -> BoxFuture<'static, CheckedBatch<ExternalOf<A>>> {
    let batch = check_batch(context.clone(), checks, priority);
    spawn_with_result(&context.runtime, "admission_check", batch)
}

/// A sender that cannot pay the fee is refused here, which spares the signature check.
async fn check_batch<A: Application>(
    context: Arc<AdmissionContext<A>>,
    mut checks: Vec<Check<ExternalOf<A>>>,
    priority: Priority,
) -> CheckedBatch<ExternalOf<A>> {
    let senders = Vec::from_iter(checks.iter().map(get_sender::<A>));
    let engine = context.shard.get_latest_engine();
    let read_senders = |state: &ShardState<A::Executor>| {
        let chain_time_ms = state.final_header().chain_time_ms;
        let accounts = state.get_final_accounts(&senders);
        for (check, account) in checks.iter_mut().zip(accounts.iter().map(Option::as_ref)) {
            let Candidate {
                external,
                summary,
                changes_keys,
                ..
            } = &mut check.candidate;
            check.sender = A::read_sender(engine.executor(), account, external, chain_time_ms);
            if let Some(account) = account.filter(|_| A::changes_keys(external)) {
                check.overtaken_counters = A::list_affected_counters(account, external);
                // The mempool itself orders the externals of one counter.
                *changes_keys = check.overtaken_counters.contains(&summary.sender);
                (check.overtaken_counters).retain(|counter| *counter != summary.sender);
            }
        }
        accounts.iter().all(Option::is_some)
    };
    let state_block = read_final_state(&context.shard, read_senders).await;
    for check in &mut checks {
        check.debit = A::compute_debit(engine.executor(), &check.candidate.external);
        check.refusal = match check.sender {
            // Anyone can name any sender. After a temporary refusal, a gateway would resend the
            // external, and hold that sender's own ones behind it.
            Some(SenderStatus {
                denial: Some(denial),
                ..
            }) => Some(denial.into()),
            _ if A::exceeds_max_fee(engine.executor(), &check.candidate.external) => {
                Some(FEE_TOO_HIGH)
            }
            Some(sender) if sender.balance < check.debit.fee => check.refusal.or(Some(UNFUNDED)),
            _ => check.refusal,
        };
    }
    let signature_count = checks
        .iter()
        .filter(|check| check.needs_signature())
        .count();
    if signature_count > 0 {
        let job = move || {
            check_signatures::<A>(&mut checks);
            (checks, signature_count as u64 * SIGNATURE_WORK)
        };
        // This job is not metered: slow checks limit the externals by themselves, and a lower
        // grant would limit the inbound messages too (`journal/measurements/hot-shard.md`).
        checks = (context.runtime).compute_work(priority, job, drop).await;
    }
    CheckedBatch {
        state_block,
        checks,
    }
}

/// Only [`Application::verify_signatures_at_admission`] gives verdicts. It sees a signature at most three
/// times: in the shared batch, with the others that pass the screening, and alone.
fn check_signatures<A: Application>(checks: &mut [Check<ExternalOf<A>>]) {
    verify_together::<A>(select_checks(checks, Batching::Shared), Batching::Screened);
    let mut screened = select_checks(checks, Batching::Screened);
    let externals = Vec::from_iter(screened.iter().map(|check| &check.candidate.external));
    for index in A::find_forgeries(&externals) {
        screened[index].candidate.batching = Batching::Single;
    }
    verify_together::<A>(select_checks(checks, Batching::Screened), Batching::Single);
    for check in select_checks(checks, Batching::Single) {
        verify_together::<A>(vec![check], Batching::Single);
    }
}

fn select_checks<X>(checks: &mut [Check<X>], batching: Batching) -> Vec<&mut Check<X>> {
    (checks.iter_mut())
        .filter(|check| check.candidate.batching == batching && check.needs_signature())
        .collect()
}

/// If several `checks` fail together, they get `next_batching` instead of a verdict.
fn verify_together<A: Application>(
    checks: Vec<&mut Check<ExternalOf<A>>>,
    next_batching: Batching,
) {
    let externals = checks.iter().map(|check| &check.candidate.external);
    let is_valid = checks.is_empty() || A::verify_signatures_at_admission(externals);
    let verdict = (is_valid || checks.len() == 1).then_some(is_valid);
    for check in checks {
        (check.is_signature_valid, check.candidate.batching) = (verdict, next_batching);
    }
}

#[cfg(test)]
mod tests {
    use rubicon_ledger::PaymentsApplication;
    use rubicon_shard::{mempool::SubmissionId, window::Size};

    use super::*;
    use crate::test_payments::{create_payment, sign_content, summarize_payment};

    #[test]
    fn isolates_exactly_the_forged_signatures() {
        let is_forged = |index: u64| index % 67 == 5 || (128..160).contains(&index);
        for batching in [Batching::Shared, Batching::Screened, Batching::Single] {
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
                    denial: None,
                    shared_balance: None,
                });
                Check {
                    sender,
                    ..Check::new(candidate, None)
                }
            };
            let mut checks: Vec<_> = (0..200).map(create_check).collect();
            check_signatures::<PaymentsApplication>(&mut checks);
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

//! The checks of a batch that run outside the actor: the senders' final state, then signatures.

use rubicon_api::proto::Reason;
use rubicon_ledger::{PaymentsApplication, PaymentsState, SignedPayment, verify_payments};
use rubicon_replica::ShardHandle;
use rubicon_runtime::{Priority, Runtime};
use rubicon_types::TICK_MS;

use crate::{
    session::{ConnectionId, Ticket},
    window::BlockSummary,
};

/// The size of the batches into which a failed batch is split, before single checks.
const SMALL_BATCH_PAYMENTS: usize = 16;

pub(crate) const OVERLOADED: Refusal = Refusal::new(Reason::Overloaded, 2 * TICK_MS);
pub(crate) const UNFUNDED: Refusal = Refusal::new(Reason::InsufficientFunds, 2 * TICK_MS);

/// A non-final refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Refusal {
    pub reason: Reason,
    pub retry_after_ms: u32,
}

impl Refusal {
    pub const fn new(reason: Reason, retry_after_ms: u64) -> Self {
        Self {
            reason,
            retry_after_ms: retry_after_ms as u32,
        }
    }
}

/// How a connection's signatures are checked. A batch gives one verdict, so forged signatures are
/// kept out of other connections' batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Batching {
    Shared,
    Small,
    Single,
}

impl Batching {
    /// The cheapest choice for a connection with this share of bad signatures.
    pub fn select(bad_share: f32) -> Self {
        match bad_share {
            ..0.0004 => Self::Shared,
            ..0.025 => Self::Small,
            _ => Self::Single,
        }
    }

    /// The approximate CPU time per payment, in units of one signature in a shared batch.
    pub fn get_cost(self) -> usize {
        match self {
            Self::Shared => 1,
            Self::Small => 3,
            Self::Single => 4,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SignatureState {
    Unchecked(Batching),
    Valid,
    Invalid,
}

/// A well-formed payment of this shard on its way to the pool.
pub(crate) struct Candidate {
    pub payment: SignedPayment,
    pub ticket: Ticket,
    /// The connection whose share it uses. Before it is queued, 0 means that of its session.
    pub connection: ConnectionId,
    pub work: u64,
    /// When the actor received it, on the monotonic clock.
    pub arrived_us: u64,
    /// The answer, unless final blocks decide the payment.
    pub refusal: Option<Refusal>,
    /// The sender's next sequence number in the final state; `None` if it does not exist.
    pub next_sequence: Option<u64>,
    /// The sender's balance in that state.
    pub balance: u64,
    /// The payment skips no sequence number below this one, even if it allows gaps.
    pub min_next_sequence: u64,
    pub signature: SignatureState,
}

impl Candidate {
    pub fn new(payment: SignedPayment, ticket: Ticket, work: u64) -> Self {
        Self {
            payment,
            ticket,
            work,
            connection: 0,
            arrived_us: 0,
            refusal: None,
            next_sequence: None,
            balance: 0,
            min_next_sequence: 0,
            signature: SignatureState::Unchecked(Batching::Shared),
        }
    }

    /// Whether it may enter the pool or get an earlier copy's result, which a forged copy must not.
    fn needs_signature(&self) -> bool {
        matches!(self.signature, SignatureState::Unchecked(_))
            && self
                .next_sequence
                .is_some_and(|next| self.refusal.is_none() || self.payment.sequence() < next)
    }
}

/// Candidates with `next_sequence`, `balance` and `signature` filled in.
pub(crate) struct CheckedBatch {
    /// The final block whose state was read. `None` if the replica has no state.
    pub state_block: Option<BlockSummary>,
    pub candidates: Vec<Candidate>,
}

/// Passes the locked state to `read_accounts`, and returns the height and time of its final block.
pub(crate) async fn read_final_state(
    shard: &ShardHandle<PaymentsApplication>,
    read_accounts: impl FnOnce(&PaymentsState),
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

/// A sender with less than `min_fee` is refused here, which spares the signature check.
pub(crate) async fn check_batch(
    runtime: Runtime,
    shard: ShardHandle<PaymentsApplication>,
    min_fee: u64,
    mut candidates: Vec<Candidate>,
) -> CheckedBatch {
    let read_senders = |state: &PaymentsState| {
        for candidate in &mut candidates {
            let account = state.get_final_account(&candidate.payment.sender());
            candidate.next_sequence = account.map(|account| account.next_sequence);
            candidate.balance = account.map_or(0, |account| account.balance);
            if account.is_some() && candidate.balance < min_fee {
                candidate.refusal.get_or_insert(UNFUNDED);
            }
        }
    };
    let state_block = read_final_state(&shard, read_senders).await;
    if candidates.iter().any(Candidate::needs_signature) {
        let work = move || {
            check_signatures(&mut candidates);
            candidates
        };
        candidates = runtime.compute(Priority::Background, work).await;
    }
    CheckedBatch {
        state_block,
        candidates,
    }
}

/// A signature is in at most three checks: a shared batch, a small batch, and alone.
fn check_signatures(candidates: &mut [Candidate]) {
    let steps = [
        (
            Batching::Shared,
            usize::MAX,
            SignatureState::Unchecked(Batching::Small),
        ),
        (
            Batching::Small,
            SMALL_BATCH_PAYMENTS,
            SignatureState::Unchecked(Batching::Single),
        ),
        (Batching::Single, 1, SignatureState::Invalid),
    ];
    for (batching, batch_size, on_failure) in steps {
        let mut selected: Vec<&mut Candidate> = candidates
            .iter_mut()
            .filter(|candidate| {
                candidate.signature == SignatureState::Unchecked(batching)
                    && candidate.needs_signature()
            })
            .collect();
        for batch in selected.chunks_mut(batch_size) {
            let state = match verify_payments(batch.iter().map(|candidate| &candidate.payment)) {
                true => SignatureState::Valid,
                false if batch.len() == 1 => SignatureState::Invalid,
                false => on_failure,
            };
            batch
                .iter_mut()
                .for_each(|candidate| candidate.signature = state);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_payments::{create_candidate, create_payment, sign_content};

    #[test]
    fn isolates_exactly_the_forged_signatures() {
        let is_forged = |index: u64| index % 67 == 5 || (128..160).contains(&index);
        for batching in [Batching::Shared, Batching::Small, Batching::Single] {
            let create = |index| {
                let signer = if is_forged(index) { 2 } else { 1 };
                let payment = sign_content(signer, &create_payment(1, index).to_content());
                let signature = SignatureState::Unchecked(batching);
                Candidate {
                    next_sequence: Some(0),
                    signature,
                    ..create_candidate(payment, 0, index)
                }
            };
            let mut candidates: Vec<Candidate> = (0..200).map(create).collect();
            check_signatures(&mut candidates);
            for (index, candidate) in (0..).zip(&candidates) {
                let expected = if is_forged(index) {
                    SignatureState::Invalid
                } else {
                    SignatureState::Valid
                };
                assert_eq!(
                    candidate.signature, expected,
                    "payment {index} under {batching:?}"
                );
            }
        }
    }
}

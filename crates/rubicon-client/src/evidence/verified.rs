//! Derives what a sender's shard decided about a payment from verified leaves and accounts.

use rubicon_ledger::{Outcome, SignedPayment, Verdict, decide_payment, is_expired_unused};
use rubicon_types::{Address, OutcomeLeaf};

use super::{ClaimedBlock, ProvedAccount};
use crate::proto::{PaymentResult, PaymentStatus, Reason};

/// The verified content of an [`Evidence`](super::Evidence). The default decides nothing.
#[derive(Debug, Default)]
pub struct VerifiedEvidence {
    /// The leaves that used a sequence number, by sender, number and id. Those of protocol
    /// version 1 have only an id, and come first.
    leaves: Vec<(OutcomeLeaf, ClaimedBlock)>,
    /// By address.
    accounts: Vec<ProvedAccount>,
    /// The chain's `max_payment_lifetime_ms`, if retired keys have signed one of the leaves.
    max_lifetime_ms: Option<u64>,
}

impl VerifiedEvidence {
    pub(super) fn new(
        mut leaves: Vec<(OutcomeLeaf, ClaimedBlock)>,
        mut accounts: Vec<ProvedAccount>,
        max_lifetime_ms: Option<u64>,
    ) -> Self {
        leaves.retain(|(leaf, _)| {
            Outcome::try_from(leaf.outcome).is_ok_and(Outcome::consumes_sequence)
        });
        leaves.sort_unstable_by(|(left, _), (right, _)| {
            (&left.sender, left.next_sequence, &left.id).cmp(&(
                &right.sender,
                right.next_sequence,
                &right.id,
            ))
        });
        accounts.sort_by_key(|proved| proved.address);
        Self {
            leaves,
            accounts,
            max_lifetime_ms,
        }
    }

    /// Returns `DEBITED`, `FAILED`, `SUPERSEDED` or `EXPIRED`, without an id, if the evidence shows it.
    pub fn decide_payment(&self, payment: &SignedPayment) -> Option<PaymentResult> {
        let key = (&payment.sequence_owner(), payment.sequence());
        let decide_by_id = || {
            let key = (Address::default(), 0, payment.id());
            self.decide_by_leaf(payment, |leaf| {
                (leaf.sender, leaf.next_sequence, &leaf.id) < key
            })
        };
        self.decide_by_leaf(payment, |leaf| (&leaf.sender, leaf.next_sequence) <= key)
            .or_else(decide_by_id)
            .or_else(|| self.decide_by_account(payment))
    }

    /// Applies the first leaf for which `is_before` is false.
    fn decide_by_leaf(
        &self,
        payment: &SignedPayment,
        is_before: impl Fn(&OutcomeLeaf) -> bool,
    ) -> Option<PaymentResult> {
        let (leaf, block) =
            (self.leaves).get(self.leaves.partition_point(|(leaf, _)| is_before(leaf)))?;
        let describe_execution = |status, reason: Reason| PaymentResult {
            reason: reason.into(),
            fee: leaf.fee,
            logical_time: leaf.lt,
            ..create_result(status, block)
        };
        let lifetime_ms = payment.expires_at_ms().saturating_sub(block.chain_time_ms);
        // Retired keys must not decide a payment that was signed after their epoch.
        if self
            .max_lifetime_ms
            .is_some_and(|max_ms| lifetime_ms > max_ms)
        {
            return None;
        }
        Some(match decide_payment(leaf, payment, block.chain_time_ms)? {
            Verdict::Executed => describe_execution(PaymentStatus::Debited, Reason::None),
            Verdict::Failed => {
                describe_execution(PaymentStatus::Failed, Reason::from_failure(leaf.outcome))
            }
            Verdict::Superseded => PaymentResult {
                superseding_id: leaf.id.0.to_vec().into(),
                ..create_result(PaymentStatus::Superseded, block)
            },
            Verdict::Expired => create_result(PaymentStatus::Expired, block),
        })
    }

    fn decide_by_account(&self, payment: &SignedPayment) -> Option<PaymentResult> {
        let sender = payment.sender();
        let first_index = self
            .accounts
            .partition_point(|proved| proved.address < sender);
        let mut states = self.accounts[first_index..]
            .iter()
            .take_while(|proved| proved.address == sender);
        let proved = states.find(|proved| {
            let next_sequence = proved
                .account
                .as_ref()
                .map_or(0, |account| account.get_next_sequence(payment));
            is_expired_unused(payment, proved.block.chain_time_ms, next_sequence)
        })?;
        Some(create_result(PaymentStatus::Expired, &proved.block))
    }
}

fn create_result(status: PaymentStatus, block: &ClaimedBlock) -> PaymentResult {
    PaymentResult {
        status: status.into(),
        shard: block.shard.into(),
        height: block.height,
        master_height: block.master_height,
        ..PaymentResult::default()
    }
}

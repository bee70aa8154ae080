//! What each sender's final balance still covers, beside its externals in the mempool.
//!
//! A failed external pays its fee only up to the balance. So every accepted external reserves its fee,
//! and its whole debit if the rest of the balance covers that, and one whose fee is not covered is refused.

use rubicon_engine::{Debit, SharedBalance};
use rubicon_types::Address;

/// No credit is expected to make a debit above this amount affordable. An account that held half of
/// the largest possible supply could pay for every block anyway.
const MAX_PLAUSIBLE_DEBIT: u64 = u64::MAX / 2;
/// The unsecured externals that one sender may have pending. Each delays its successors by a block.
const MAX_UNSECURED_COUNT: u8 = 4;

/// An external's cost and its sender's final balance.
#[derive(Clone, Copy, Debug)]
pub struct Funding {
    /// The cost.
    pub debit: Debit,
    /// The balance.
    pub balance: u64,
    /// Whether `balance` is from the last block whose externals have left the mempool. Otherwise the
    /// externals of the blocks in between would count twice, or not at all.
    pub is_current: bool,
    /// The sender's account and its final balance, if other counters spend that too.
    pub shared: Option<(Address, SharedBalance)>,
}

/// How much of an external its sender can pay, from most to least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coverage {
    /// The whole debit.
    Full,
    /// Only the fee, so it fails.
    FeeOnly,
    /// Only the fee, unless a credit arrives first. It could then spend the fees of its successors.
    Unsecured,
    /// Not even the fee; or the sender has too many unsecured externals.
    None,
}

/// One external's part of its sender's [`Funds`].
#[derive(Clone, Copy)]
pub(super) struct Reservation {
    pub coverage: Coverage,
    amount: u64,
}

/// One sender's balance and reservations.
#[derive(Clone, Copy, Default)]
pub(super) struct Funds {
    balance: Option<u64>,
    reserved_amount: u64,
    unsecured_count: u8,
}

impl Funds {
    pub fn has_unsecured(&self) -> bool {
        self.unsecured_count > 0
    }

    pub fn get_coverage(&self, funding: &Funding) -> Coverage {
        let available = self
            .select_balance(funding)
            .saturating_sub(self.reserved_amount);
        match funding.debit {
            Debit { total, .. } if total <= available => Coverage::Full,
            Debit { fee, .. } if fee.max(1) > available => Coverage::None,
            Debit { fee: 0, .. }
            | Debit {
                total: MAX_PLAUSIBLE_DEBIT..,
                ..
            } => Coverage::FeeOnly,
            _ if self.unsecured_count < MAX_UNSECURED_COUNT => Coverage::Unsecured,
            _ => Coverage::None,
        }
    }

    /// Reserves what an external is expected to take.
    pub fn reserve_debit(&mut self, funding: &Funding) -> Reservation {
        let coverage = self.get_coverage(funding);
        let amount = match coverage {
            Coverage::Full => funding.debit.total,
            Coverage::FeeOnly | Coverage::Unsecured => funding.debit.fee,
            Coverage::None => 0,
        };
        self.balance = Some(self.select_balance(funding));
        self.reserved_amount += amount;
        self.unsecured_count += u8::from(coverage == Coverage::Unsecured);
        Reservation { coverage, amount }
    }

    /// Ends the reservation of an external that will not reach a block.
    pub fn cancel_reservation(&mut self, reservation: Reservation) {
        self.reserved_amount -= reservation.amount;
        self.unsecured_count -= u8::from(reservation.coverage == Coverage::Unsecured);
    }

    /// Ends the reservation of an external that is in a final block.
    pub fn settle_reservation(&mut self, reservation: Reservation) {
        self.cancel_reservation(reservation);
        self.balance = (self.balance).map(|balance| balance.saturating_sub(reservation.amount));
    }

    fn select_balance(&self, funding: &Funding) -> u64 {
        self.balance
            .filter(|_| !funding.is_current)
            .unwrap_or(funding.balance)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_funding(amount: u64, balance: u64, is_current: bool) -> Funding {
        Funding {
            debit: Debit {
                fee: 10,
                total: amount + 10,
            },
            balance,
            is_current,
            shared: None,
        }
    }

    #[test]
    fn pending_amounts_and_fees_reduce_what_later_externals_may_use() {
        let mut funds = Funds::default();
        let coverages = [65, 65, 5, 0].map(|amount| {
            funds
                .reserve_debit(&create_funding(amount, 100, true))
                .coverage
        });
        assert_eq!(
            coverages,
            [
                Coverage::Full,
                Coverage::Unsecured,
                Coverage::Full,
                Coverage::None
            ]
        );
        assert_eq!(
            funds.get_coverage(&create_funding(0, 110, true)),
            Coverage::Full
        );
    }

    #[test]
    fn only_debits_that_a_credit_could_fund_count_as_unsecured() {
        let mut funds = Funds::default();
        let mut reserve_amount = |amount| {
            funds
                .reserve_debit(&create_funding(amount, 100, true))
                .coverage
        };
        assert!((0..MAX_UNSECURED_COUNT).all(|_| reserve_amount(100) == Coverage::Unsecured));
        assert_eq!(
            [100, 1 << 63].map(reserve_amount),
            [Coverage::None, Coverage::FeeOnly]
        );
    }

    #[test]
    fn balance_from_another_block_counts_each_external_once() {
        let mut funds = Funds::default();
        let reservation = funds.reserve_debit(&create_funding(50, 100, true));
        assert_eq!(
            funds.get_coverage(&create_funding(30, 40, false)),
            Coverage::Full
        );
        funds.settle_reservation(reservation);
        assert_eq!(
            funds.get_coverage(&create_funding(31, 100, false)),
            Coverage::Unsecured
        );
    }

    #[test]
    fn empty_account_is_refused_on_a_chain_without_fees() {
        let funding = Funding {
            debit: Debit { fee: 0, total: 1 },
            ..create_funding(0, 0, true)
        };
        assert_eq!(Funds::default().get_coverage(&funding), Coverage::None);
    }
}

//! What each sender's final balance still covers, beside its payments in the pool.
//!
//! A failed payment pays its fee only up to the balance. So every pooled payment reserves its fee, and
//! its amounts if the rest of the balance covers them, and one whose fee is not covered is refused.

use rubicon_ledger::SignedPayment;

/// A payment's cost and its sender's final balance.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Funding {
    pub fee: u64,
    /// The fee and the amounts.
    pub total_cost: u64,
    pub balance: u64,
    /// Whether `balance` is from the last block whose payments have left the pool. Otherwise the
    /// payments of the blocks in between would count twice, or not at all.
    pub is_current: bool,
}

impl Funding {
    /// A `fee` of `None` has overflowed.
    pub fn new(payment: &SignedPayment, fee: Option<u64>, balance: u64, is_current: bool) -> Self {
        let fee = fee.unwrap_or(u64::MAX);
        let amounts = payment.recipients().map(|recipient| recipient.amount);
        Self {
            fee,
            total_cost: amounts.fold(fee, u64::saturating_add),
            balance,
            is_current,
        }
    }
}

/// How much of a payment its sender can pay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Coverage {
    Full,
    /// The payment fails and pays its fee, unless a credit arrives first.
    FeeOnly,
    None,
}

/// One sender's balance and reservations.
#[derive(Clone, Copy, Default)]
pub(crate) struct Funds {
    balance: Option<u64>,
    reserved_amount: u64,
}

impl Funds {
    pub fn get_coverage(&self, funding: &Funding) -> Coverage {
        let available = self
            .select_balance(funding)
            .saturating_sub(self.reserved_amount);
        if funding.total_cost <= available {
            Coverage::Full
        } else if funding.fee.max(1) <= available {
            Coverage::FeeOnly
        } else {
            Coverage::None
        }
    }

    /// Reserves what a payment will take, and returns that amount.
    pub fn reserve_payment(&mut self, funding: &Funding) -> u64 {
        let amount = match self.get_coverage(funding) {
            Coverage::Full => funding.total_cost,
            Coverage::FeeOnly => funding.fee,
            Coverage::None => 0,
        };
        self.balance = Some(self.select_balance(funding));
        self.reserved_amount += amount;
        amount
    }

    /// Ends the reservation of a payment that will not reach a block.
    pub fn cancel_payment(&mut self, amount: u64) {
        self.reserved_amount -= amount;
    }

    /// Ends the reservation of a payment that is in a final block.
    pub fn release_payment(&mut self, amount: u64) {
        self.cancel_payment(amount);
        self.balance = self.balance.map(|balance| balance.saturating_sub(amount));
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
            fee: 10,
            total_cost: amount + 10,
            balance,
            is_current,
        }
    }

    #[test]
    fn pending_amounts_and_fees_reduce_what_later_payments_may_use() {
        let mut funds = Funds::default();
        let coverages = [65, 65, 5, 0].map(|amount| {
            let funding = create_funding(amount, 100, true);
            let coverage = funds.get_coverage(&funding);
            funds.reserve_payment(&funding);
            coverage
        });
        assert_eq!(
            coverages,
            [
                Coverage::Full,
                Coverage::FeeOnly,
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
    fn balance_from_another_block_counts_each_payment_once() {
        let mut funds = Funds::default();
        let reserved_amount = funds.reserve_payment(&create_funding(50, 100, true));
        assert_eq!(
            funds.get_coverage(&create_funding(30, 40, false)),
            Coverage::Full
        );
        funds.release_payment(reserved_amount);
        assert_eq!(
            funds.get_coverage(&create_funding(31, 100, false)),
            Coverage::FeeOnly
        );
    }

    #[test]
    fn empty_account_is_refused_on_a_chain_without_fees() {
        let funding = Funding {
            fee: 0,
            ..create_funding(1, 0, true)
        };
        assert_eq!(Funds::default().get_coverage(&funding), Coverage::None);
    }
}

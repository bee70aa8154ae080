//! What a message does to money, as double-entry postings. The executor, admission, statements and
//! exports all derive their amounts from these.

use rubicon_types::{Address, ShardId};

use crate::{Outcome, Recipient, SignedPayment, fee_pool::is_fee_pool};

/// A currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Asset {
    /// The chain's currency, in which fees are paid.
    Native,
}

/// One of the balances that a [`Posting`] can name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum BalanceKind {
    /// The account's [`balance`](crate::Account::balance). Only a message that runs on the account changes it.
    Posted,
    /// The messages to the account that are emitted and not yet executed.
    InFlight,
    /// The uncollected fees of the account's shard.
    Fees,
    /// What the account has burned, less what it has minted.
    Supply,
}

/// The change of one balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    /// The account.
    pub account: Address,
    /// The currency.
    pub asset: Asset,
    /// The balance of that account.
    pub kind: BalanceKind,
    /// The amount added to it.
    pub delta: i128,
}

/// A message with the results that its block records.
#[derive(Clone, Copy, Debug)]
pub enum ExecutedMessage<'a> {
    /// A payment, on its sender.
    Payment {
        /// The payment.
        payment: &'a SignedPayment,
        /// Its outcome.
        outcome: Outcome,
        /// The fee that it was charged.
        fee: u64,
    },
    /// A credit, forward or bounce, on its destination.
    Transfer {
        /// The shard of `account`.
        shard: ShardId,
        /// The destination.
        account: Address,
        /// The amount that arrived.
        amount: u64,
        /// The forward or bounce that it caused.
        emitted: Option<Recipient>,
    },
}

/// Two postings that cancel, so that no rule can create or lose money.
pub(crate) struct Movement {
    from: (Address, BalanceKind),
    to: (Address, BalanceKind),
    asset: Asset,
    amount: u64,
}

impl Movement {
    /// Moves `amount` between two balances of `account`.
    #[inline(always)]
    pub fn new(account: Address, from: BalanceKind, to: BalanceKind, amount: u64) -> Self {
        Self {
            from: (account, from),
            to: (account, to),
            asset: Asset::Native,
            amount,
        }
    }

    /// Moves money from a balance of `account` into a message to `recipient`.
    #[inline(always)]
    pub fn new_credit(account: Address, from: BalanceKind, recipient: Recipient) -> Self {
        Self {
            to: (recipient.address, BalanceKind::InFlight),
            ..Self::new(account, from, from, recipient.amount)
        }
    }
}

impl ExecutedMessage<'_> {
    /// The postings, in pairs that cancel: the source, then the destination. A fee comes last.
    pub fn list_postings(&self) -> Vec<Posting> {
        let mut postings = Vec::new();
        self.visit_postings(|posting| postings.push(posting));
        postings
    }

    /// What the postings add to the balance of the account on which the message ran.
    #[inline(always)]
    pub fn compute_balance_change(&self) -> i128 {
        let mut change = 0;
        self.visit_postings(|posting| {
            if (posting.asset, posting.kind) == (Asset::Native, BalanceKind::Posted) {
                change += posting.delta;
            }
        });
        change
    }

    #[inline(always)]
    fn visit_postings(&self, mut visit: impl FnMut(Posting)) {
        let mut visit_movement = |movement: Movement| {
            let (asset, amount) = (movement.asset, i128::from(movement.amount));
            let create_posting = |(account, kind), delta| Posting {
                account,
                asset,
                kind,
                delta,
            };
            visit(create_posting(movement.from, -amount));
            visit(create_posting(movement.to, amount));
        };
        match *self {
            Self::Payment {
                payment,
                outcome,
                fee,
            } => {
                let sender = payment.sender();
                if outcome == Outcome::Executed {
                    (payment.encoded_action()).visit_movements(sender, &mut visit_movement);
                }
                if fee > 0 {
                    visit_movement(Movement::new(
                        sender,
                        BalanceKind::Posted,
                        BalanceKind::Fees,
                        fee,
                    ));
                }
            }
            Self::Transfer {
                shard,
                account,
                amount,
                emitted,
            } => {
                let kind = match is_fee_pool(&account, shard) {
                    true => BalanceKind::Fees,
                    false => BalanceKind::Posted,
                };
                visit_movement(Movement::new(account, BalanceKind::InFlight, kind, amount));
                if let Some(recipient) = emitted {
                    visit_movement(Movement::new_credit(account, kind, recipient));
                }
            }
        }
    }
}

impl SignedPayment {
    /// The message whose postings are what the action asks for: the payment executed without a fee.
    #[inline(always)]
    pub fn to_request(&self) -> ExecutedMessage<'_> {
        ExecutedMessage::Payment {
            payment: self,
            outcome: Outcome::Executed,
            fee: 0,
        }
    }

    /// What the action takes from the sender's balance, or `None` if that exceeds 64 bits.
    #[inline(always)]
    pub fn sum_debits(&self) -> Option<u64> {
        u64::try_from(-self.to_request().compute_balance_change()).ok()
    }

    /// Whether the action creates or destroys money.
    #[inline]
    pub fn changes_supply(&self) -> bool {
        let mut changes_supply = false;
        (self.to_request())
            .visit_postings(|posting| changes_supply |= posting.kind == BalanceKind::Supply);
        changes_supply
    }
}

//! A serial implementation of the payment rules, written from their specification.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use rubicon_types::{
    Action, Address, FULL_SHARE_BASIS_POINTS, Genesis, Hash, MAX_FORWARD_HOPS, Outcome,
    SignedPayment, Transfer, TransferKind, state_tree,
};

use crate::state_root::compute_state_root;

const CLOSED_FLAG: u8 = 1;
const FORWARDING_FLAG: u8 = 2;

#[derive(Clone, Copy, Default)]
pub(crate) struct Account {
    pub balance: u64,
    pub next_sequence: u64,
    /// The index in order of creation.
    index: usize,
}

/// How an account treats credits. Few accounts have a rule, so rules are in a separate map.
#[derive(Clone, Copy, Default)]
struct CreditRule {
    is_closed: bool,
    target: Address,
    share_basis_points: u16,
}

/// One shard's accounts.
pub(crate) struct Ledger {
    accounts: HashMap<Address, Account>,
    rules: HashMap<Address, CreditRule>,
    fee: u64,
    max_payment_lifetime_ms: u64,
    /// The fees collected since the caller last reset this field.
    pub fees: u64,
    /// The destinations and payloads that the latest message emitted.
    pub emitted: Vec<(Address, Transfer)>,
}

impl Ledger {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            accounts: HashMap::default(),
            rules: HashMap::default(),
            fee: genesis.config.fee,
            max_payment_lifetime_ms: genesis.config.max_payment_lifetime_ms,
            fees: 0,
            emitted: Vec::new(),
        }
    }

    /// Returns false, and changes nothing, if the account exists.
    pub fn create_account(&mut self, address: Address, balance: u64) -> bool {
        let index = self.accounts.len();
        let Entry::Vacant(entry) = self.accounts.entry(address) else {
            return false;
        };
        entry.insert(Account {
            balance,
            next_sequence: 0,
            index,
        });
        true
    }

    /// Returns an empty account for an unknown address.
    pub fn get_account(&self, address: &Address) -> Account {
        self.accounts.get(address).copied().unwrap_or_default()
    }

    pub fn count_accounts(&self) -> u64 {
        self.accounts.len() as u64
    }

    pub fn sum_balances(&self) -> u128 {
        self.accounts
            .values()
            .map(|account| u128::from(account.balance))
            .sum()
    }

    /// Makes ascending address order the order of creation.
    pub fn sort_accounts(&mut self) {
        let mut accounts: Vec<_> = self
            .accounts
            .iter_mut()
            .map(|(address, account)| (*address, account))
            .collect();
        accounts.sort_unstable_by_key(|(address, _)| *address);
        for (index, (_, account)) in accounts.into_iter().enumerate() {
            account.index = index;
        }
    }

    /// Returns the state root, assuming that no account has an execution digest.
    pub fn compute_state_root(&self) -> Hash {
        let mut leaves = vec![[0; state_tree::LEAF_BYTES]; self.accounts.len()];
        let mut encoding = Vec::new();
        for (address, account) in &self.accounts {
            let rule = self.rules.get(address).copied().unwrap_or_default();
            encoding.clear();
            encoding.push(if rule.is_closed { CLOSED_FLAG } else { 0 });
            encoding.extend(account.balance.to_le_bytes());
            encoding.extend(account.next_sequence.to_le_bytes());
            if rule.share_basis_points > 0 {
                encoding[0] |= FORWARDING_FLAG;
                encoding.extend(rule.target.0);
                encoding.extend(rule.share_basis_points.to_le_bytes());
            }
            leaves[account.index] = state_tree::encode_leaf(address, &encoding);
        }
        compute_state_root(leaves)
    }

    pub fn apply_payment(&mut self, payment: &SignedPayment, chain_time_ms: u64) -> Outcome {
        self.emitted.clear();
        if payment.expires_at_ms() < chain_time_ms {
            return Outcome::Expired;
        }
        if payment.expires_at_ms() - chain_time_ms > self.max_payment_lifetime_ms {
            return Outcome::LifetimeTooLong;
        }
        let Some(account) = self.accounts.get_mut(&payment.sender()) else {
            return Outcome::UnknownSender;
        };
        if payment.sequence() < account.next_sequence {
            return Outcome::StaleSequence;
        }
        if payment.sequence() > account.next_sequence && !payment.allow_gaps() {
            return Outcome::SequenceGap;
        }
        account.next_sequence = payment.sequence() + 1;
        let fee = u128::from(self.fee) * payment.recipients().len().max(1) as u128;
        let amounts: u128 = payment
            .recipients()
            .map(|transfer| u128::from(transfer.amount))
            .sum();
        if amounts + fee > u128::from(account.balance) {
            return Outcome::InsufficientFunds;
        }
        account.balance -= (amounts + fee) as u64;
        self.fees = self.fees.saturating_add(fee as u64);
        self.apply_action(payment);
        Outcome::Executed
    }

    fn apply_action(&mut self, payment: &SignedPayment) {
        let (sender, payment_id) = (payment.sender(), *payment.id());
        self.emitted.extend(payment.recipients().map(|recipient| {
            let (kind, amount) = (TransferKind::Credit, recipient.amount);
            (
                recipient.address,
                Transfer {
                    kind,
                    hops: 0,
                    payment_id,
                    sender,
                    amount,
                },
            )
        }));
        if !self.emitted.is_empty() {
            return;
        }
        let rule = self.rules.entry(sender).or_default();
        match payment.action() {
            Action::Close => rule.is_closed = true,
            Action::SetForwarding {
                target,
                share_basis_points,
            } => {
                *rule = CreditRule {
                    target,
                    share_basis_points,
                    ..*rule
                };
            }
            Action::Transfers(_) => unreachable!("a valid payment has at least one recipient"),
        }
    }

    pub fn apply_transfer(&mut self, receiver: Address, transfer: &Transfer) -> Outcome {
        self.emitted.clear();
        let rule = match transfer.kind {
            TransferKind::Credit => self.rules.get(&receiver).copied().unwrap_or_default(),
            TransferKind::Bounce => CreditRule::default(),
        };
        let outgoing = Transfer {
            sender: receiver,
            ..*transfer
        };
        if rule.is_closed {
            self.emitted.push((
                transfer.sender,
                Transfer {
                    kind: TransferKind::Bounce,
                    ..outgoing
                },
            ));
            return Outcome::Bounced;
        }
        let mut share = 0;
        if rule.share_basis_points > 0 && transfer.hops < MAX_FORWARD_HOPS {
            let scaled_share = u128::from(transfer.amount) * u128::from(rule.share_basis_points);
            share = (scaled_share / u128::from(FULL_SHARE_BASIS_POINTS)) as u64;
        }
        let index = self.accounts.len();
        let account = self.accounts.entry(receiver).or_insert(Account {
            index,
            ..Account::default()
        });
        // Only a message that was never emitted can overflow, and that is reported separately.
        account.balance = account.balance.saturating_add(transfer.amount - share);
        if share == 0 {
            return Outcome::Credited;
        }
        self.emitted.push((
            rule.target,
            Transfer {
                hops: transfer.hops + 1,
                amount: share,
                ..outgoing
            },
        ));
        Outcome::Forwarded
    }
}

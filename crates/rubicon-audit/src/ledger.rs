//! A serial implementation of the payment rules, written from their specification.

use std::{collections::hash_map::Entry, sync::LazyLock};

use curve25519_dalek::constants::EIGHT_TORSION;
use foldhash::HashMap;
use rubicon_ledger::{
    Action, FULL_SHARE_BASIS_POINTS, MAX_FORWARD_HOPS, Outcome, SignedPayment, Transfer,
    TransferKind,
};
use rubicon_types::{Address, Charge, Genesis, Hash, merkle, state_tree, v1};

use crate::state_root::compute_state_root;

const CLOSED_FLAG: u8 = 1;
const FORWARDING_FLAG: u8 = 2;
const ADDRESS_BUCKET_COUNT: usize = 4096;

/// Whether the y coordinate of `address`, modulo 2^255 - 19, is that of a point of small order.
fn has_small_order(address: &Address) -> bool {
    static ENCODINGS: LazyLock<[[u8; 32]; 8]> =
        LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));
    let mut coordinate = address.0;
    coordinate[31] &= 0x7f;
    if coordinate[0] >= 0xed && coordinate[1..31] == [0xff; 30] && coordinate[31] == 0x7f {
        coordinate[0] -= 0xed;
        coordinate[1..].fill(0);
    }
    ENCODINGS.contains(&coordinate)
}

fn is_invalid(payment: &SignedPayment) -> bool {
    let has_unsafe_target = || matches!(payment.action(), Action::SetForwarding { target, share_basis_points } if share_basis_points > 0 && has_small_order(&target));
    (payment.allow_gaps() && payment.sequence() >= 1 << 63)
        || payment
            .recipients()
            .any(|recipient| has_small_order(&recipient.address))
        || (payment.recipients().len() == 0 && has_unsafe_target())
}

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
    free_account_count: u64,
    min_opening_amount: u64,
    /// Whether the current block follows the rules of protocol version 1.
    is_version_1: bool,
    /// The smallest credit that opens an account in the current block.
    opening_amount: u128,
    /// What the latest message was charged.
    pub charge: Charge,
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
            free_account_count: genesis.config.free_account_count,
            min_opening_amount: genesis.config.min_opening_amount,
            is_version_1: false,
            opening_amount: 0,
            charge: Charge::default(),
            fees: 0,
            emitted: Vec::new(),
        }
    }

    /// Selects the rules of the next block, which is in `epoch`.
    pub fn start_block(&mut self, epoch: u32) {
        self.is_version_1 = epoch == v1::EPOCH;
        self.opening_amount = 0;
        if !self.is_version_1 && self.count_accounts() >= self.free_account_count {
            let doubling_count = (self.count_accounts() - self.free_account_count)
                / (self.free_account_count / 8).max(1);
            self.opening_amount =
                u128::from(self.min_opening_amount) * 2u128.pow(doubling_count.min(64) as u32);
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

    pub fn compute_addresses_root(&self) -> Hash {
        let mut addresses: Vec<_> = self
            .accounts
            .iter()
            .map(|(address, account)| (account.index, address.0))
            .collect();
        addresses.sort_unstable_by_key(|(index, _)| *index);
        let mut buckets = vec![Hash::ZERO; ADDRESS_BUCKET_COUNT];
        for (_, address) in addresses {
            let index =
                (usize::from(address[8]) + 256 * usize::from(address[9])) % ADDRESS_BUCKET_COUNT;
            buckets[index] = Hash::of([buckets[index].0, address].as_flattened());
        }
        merkle::Tree::new(buckets).root()
    }

    pub fn apply_payment(&mut self, payment: &SignedPayment, chain_time_ms: u64) -> Outcome {
        self.emitted.clear();
        self.charge = Charge::default();
        if !self.is_version_1 && is_invalid(payment) {
            return Outcome::Invalid;
        }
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
        self.charge.sequence_count = payment.sequence() - account.next_sequence + 1;
        account.next_sequence = payment.sequence() + 1;
        let fee = u128::from(self.fee) * payment.recipients().len().max(1) as u128;
        let amounts: u128 = payment
            .recipients()
            .map(|transfer| u128::from(transfer.amount))
            .sum();
        let is_funded = amounts + fee <= u128::from(account.balance);
        if is_funded || !self.is_version_1 {
            self.charge.fee = fee.min(account.balance.into()) as u64;
        }
        account.balance -= self.charge.fee;
        self.fees = self.fees.saturating_add(self.charge.fee);
        if !is_funded {
            return Outcome::InsufficientFunds;
        }
        account.balance -= amounts as u64;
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
        self.charge = Charge::default();
        let rule = match transfer.kind {
            TransferKind::Credit => self.rules.get(&receiver).copied().unwrap_or_default(),
            TransferKind::Bounce => CreditRule::default(),
        };
        let outgoing = Transfer {
            sender: receiver,
            ..*transfer
        };
        let is_unsafe = !self.is_version_1 && has_small_order(&receiver);
        let is_too_small = u128::from(transfer.amount) < self.opening_amount
            && !self.accounts.contains_key(&receiver);
        if transfer.kind == TransferKind::Credit && (rule.is_closed || is_unsafe || is_too_small) {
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

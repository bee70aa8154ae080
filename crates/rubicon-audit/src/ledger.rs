//! A serial implementation of the payment rules, written from their specification.

#![deny(
    clippy::wildcard_enum_match_arm,
    clippy::match_wildcard_for_single_variants
)]

use std::{collections::hash_map::Entry, sync::LazyLock};

use curve25519_dalek::{constants::EIGHT_TORSION, edwards::CompressedEdwardsY};
use foldhash::HashMap;
use rubicon_ledger::{
    Action, ActionKind, FULL_SHARE_BASIS_POINTS, Issuance, KeySet, MAX_FORWARD_HOPS, Outcome,
    SignedPayment, Transfer, TransferKind, get_fee_pool,
};
use rubicon_types::{Address, Charge, Genesis, Hash, MoneyConfig, Revision, Revisions, ShardId};

use crate::state_root::{StateEntry, compute_state_root};

const CLOSED_TAG: u8 = 1;
const FORWARDING_TAG: u8 = 2;
const ISSUANCE_TAG: u8 = 4;
const KEYS_TAG: u8 = 5;
const KEY_COUNTER_TAG: u8 = 6;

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
    let has_unsafe_target = || match payment.action() {
        Action::SetForwarding {
            target,
            share_basis_points,
        } => share_basis_points > 0 && has_small_order(&target),
        Action::SetKeys(key_set) => key_set.keys.iter().any(has_small_order),
        Action::Transfers(_) | Action::Close | Action::Mint(_) | Action::Burn(_) => false,
    };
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
    key_sets: HashMap<Address, KeySet>,
    /// By account: its next key sequence number, and its `next_sequence` when it used the last one.
    key_changes: HashMap<Address, [u64; 2]>,
    /// The account of each address that names a key sequence.
    key_sequence_owners: HashMap<Address, Address>,
    /// The totals of the issuer and the fee pool, if they are not zeros.
    issuances: HashMap<Address, Issuance>,
    money: MoneyConfig,
    fee_pool: Address,
    /// What the fee pool would pay out, without the fees of the current block.
    pub uncollected_fees: u64,
    fee: u64,
    /// Each earlier fee, and the time of the revision that replaced it.
    old_fees: Vec<(u64, u64)>,
    max_payment_lifetime_ms: u64,
    free_account_count: u64,
    min_opening_amount: u64,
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
    pub fn new(genesis: &Genesis, shard: ShardId) -> Self {
        Self {
            accounts: HashMap::default(),
            rules: HashMap::default(),
            key_sets: HashMap::default(),
            key_changes: HashMap::default(),
            key_sequence_owners: HashMap::default(),
            issuances: HashMap::default(),
            money: genesis.config.money.clone(),
            fee_pool: get_fee_pool(shard),
            uncollected_fees: 0,
            fee: genesis.config.fee,
            old_fees: Vec::new(),
            max_payment_lifetime_ms: genesis.config.max_payment_lifetime_ms,
            free_account_count: genesis.config.free_account_count,
            min_opening_amount: genesis.config.min_opening_amount,
            opening_amount: 0,
            charge: Charge::default(),
            fees: 0,
            emitted: Vec::new(),
        }
    }

    /// Applies those of `revisions` up to `master_height` that are new.
    pub fn apply_revisions(&mut self, revisions: &Revisions, master_height: u64) {
        while let Some(revision) = (revisions.get_revision(self.old_fees.len() as u32 + 1))
            .filter(|revision| revision.master_height <= master_height)
        {
            self.apply_revision(revision);
        }
    }

    fn apply_revision(&mut self, revision: &Revision) {
        self.old_fees.push((self.fee, revision.time_ms));
        (self.fee, self.money) = (revision.fee, revision.money.clone());
        if let Some(rule) = revision.opening_rule {
            (self.free_account_count, self.min_opening_amount) = rule;
        }
    }

    /// Computes the opening amount of the next block.
    pub fn start_block(&mut self) {
        self.opening_amount = 0;
        if self.count_accounts() >= self.free_account_count {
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

    /// The next number of the counter that `owner` names.
    pub fn get_next_sequence(&self, owner: &Address) -> u64 {
        match self.key_sequence_owners.get(owner) {
            Some(account) => self.key_changes[account][0],
            None => self.get_account(owner).next_sequence,
        }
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

    /// The sums of what all accounts have minted, and of what they have burned.
    pub fn sum_issuances(&self) -> Issuance {
        Issuance {
            minted: self.issuances.values().map(|totals| totals.minted).sum(),
            burned: self.issuances.values().map(|totals| totals.burned).sum(),
        }
    }

    fn add_issuance(&mut self, address: Address, minted: u64, burned: u64) {
        if minted > 0 || burned > 0 {
            let totals = self.issuances.entry(address).or_default();
            totals.minted += u128::from(minted);
            totals.burned += u128::from(burned);
        }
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
        let mut entries = vec![StateEntry::default(); self.accounts.len()];
        for (address, account) in &self.accounts {
            entries[account.index] = StateEntry {
                address: *address,
                balance: account.balance,
                next_sequence: account.next_sequence,
                extension_bytes: self.encode_extensions(address),
            };
        }
        compute_state_root(&entries)
    }

    fn encode_extensions(&self, address: &Address) -> Vec<u8> {
        let mut bytes = Vec::new();
        let mut add_entry = |tag: u8, fields: &[&[u8]]| {
            let value = fields.concat();
            bytes.push(tag);
            bytes.extend(0u64.to_le_bytes());
            bytes.extend((value.len() as u16).to_le_bytes());
            bytes.extend(value);
        };
        let rule = self.rules.get(address).copied().unwrap_or_default();
        if rule.is_closed {
            add_entry(CLOSED_TAG, &[]);
        }
        if rule.share_basis_points > 0 {
            add_entry(
                FORWARDING_TAG,
                &[&rule.target.0, &rule.share_basis_points.to_le_bytes()],
            );
        }
        if let Some(totals) = self.issuances.get(address) {
            add_entry(
                ISSUANCE_TAG,
                &[&totals.minted.to_le_bytes(), &totals.burned.to_le_bytes()],
            );
        }
        if let Some(KeySet { threshold, keys }) = self.key_sets.get(address) {
            let key_bytes = Vec::from_iter(keys.iter().flat_map(|key| key.0));
            add_entry(
                KEYS_TAG,
                &[
                    &[*threshold],
                    &(keys.len() as u32).to_le_bytes(),
                    &key_bytes,
                ],
            );
        }
        if let Some(counters) = self.key_changes.get(address) {
            add_entry(
                KEY_COUNTER_TAG,
                &[counters.map(u64::to_le_bytes).as_flattened()],
            );
        }
        bytes
    }

    fn is_authorized(&self, payment: &SignedPayment) -> bool {
        let signers = payment.signers();
        let Some(KeySet { threshold, keys }) = self.key_sets.get(&payment.sender()) else {
            return signers == [payment.sender().0];
        };
        let count = keys.iter().filter(|key| signers.contains(&key.0)).count();
        count == signers.len() && count >= usize::from(*threshold)
    }

    /// The supply, if `address` is the issuer.
    fn get_supply(&self, address: Address) -> Option<u128> {
        let issuer = self
            .money
            .issuer
            .filter(|issuer| issuer.address == address)?;
        let totals = self.issuances.get(&address).copied().unwrap_or_default();
        Some((u128::from(issuer.genesis_supply) + totals.minted).saturating_sub(totals.burned))
    }

    /// The fee of `payment`, and the amount that it debits, or `None` if it fails at any balance.
    fn compute_cost(&self, payment: &SignedPayment) -> (u128, Option<u128>) {
        let fee = u128::from(self.fee) * payment.recipients().len().max(1) as u128;
        let amounts: u128 = payment
            .recipients()
            .map(|transfer| u128::from(transfer.amount))
            .sum();
        match payment.action_kind() {
            ActionKind::Transfers
            | ActionKind::Close
            | ActionKind::SetForwarding
            | ActionKind::SetKeys => (fee, Some(amounts)),
            ActionKind::Mint | ActionKind::Burn => {
                match (self.get_supply(payment.sender()), payment.action()) {
                    (None, _) => (fee, None),
                    (Some(_), Action::Burn(amount)) => (0, Some(amount.into())),
                    (Some(supply), _) => (0, (supply + amounts < 1 << 64).then_some(0)),
                }
            }
        }
    }

    pub fn apply_payment(&mut self, payment: &SignedPayment, chain_time_ms: u64) -> Outcome {
        self.emitted.clear();
        self.charge = Charge::default();
        if is_invalid(payment) {
            return Outcome::Invalid;
        }
        if payment.expires_at_ms() < chain_time_ms {
            return Outcome::Expired;
        }
        if payment.expires_at_ms() - chain_time_ms > self.max_payment_lifetime_ms {
            return Outcome::LifetimeTooLong;
        }
        let (is_authorized, (mut fee, debit)) =
            (self.is_authorized(payment), self.compute_cost(payment));
        let Some(account) = self.accounts.get_mut(&payment.sender()) else {
            return Outcome::UnknownSender;
        };
        let is_key_change = payment.action_kind() == ActionKind::SetKeys;
        let may_use_counter =
            !payment.uses_key_sequence() || is_key_change || account.next_sequence == u64::MAX;
        if !is_authorized || !may_use_counter {
            return Outcome::Unauthorized;
        }
        let key_changes = (payment.uses_key_sequence()).then(|| {
            self.key_changes
                .get(&payment.sender())
                .copied()
                .unwrap_or_default()
        });
        let next_sequence = key_changes.map_or(account.next_sequence, |[next, _]| next);
        if payment.sequence() < next_sequence {
            return Outcome::StaleSequence;
        }
        if payment.sequence() > next_sequence && !payment.allow_gaps() {
            return Outcome::SequenceGap;
        }
        let earliest_sending_ms =
            (payment.expires_at_ms()).saturating_sub(self.max_payment_lifetime_ms);
        let was_far_lower = |&(old_fee, replaced_at_ms): &(u64, u64)| {
            earliest_sending_ms < replaced_at_ms
                && u128::from(old_fee.max(1)) * 10 < self.fee.into()
        };
        let is_fee_too_high = match payment.max_fee() {
            Some(max_fee) => fee > max_fee.into(),
            None => fee > 0 && self.old_fees.iter().any(was_far_lower),
        };
        if is_fee_too_high {
            return Outcome::FeeTooHigh;
        }
        self.charge.sequence_count = payment.sequence() - next_sequence + 1;
        if let Some([_, payment_sequence]) = key_changes {
            if is_key_change && account.next_sequence != payment_sequence {
                fee = fee.min(account.balance.into());
            }
            let payment_sequence = u64::from(is_key_change) * account.next_sequence;
            let counters = [payment.sequence() + 1, payment_sequence];
            self.key_changes.insert(payment.sender(), counters);
            (self.key_sequence_owners).insert(payment.sequence_owner(), payment.sender());
        } else {
            account.next_sequence = payment.sequence() + 1;
        }
        let debit = debit.filter(|debit| debit + fee <= u128::from(account.balance));
        self.charge.fee = fee.min(account.balance.into()) as u64;
        account.balance -= self.charge.fee;
        self.fees = self.fees.saturating_add(self.charge.fee);
        let Some(debit) = debit else {
            return Outcome::InsufficientFunds;
        };
        account.balance -= debit as u64;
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
        if payment.is_transfer() {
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
            Action::SetKeys(key_set) => _ = self.key_sets.insert(sender, key_set),
            Action::Mint(recipient) => self.add_issuance(sender, recipient.amount, 0),
            Action::Burn(amount) => self.add_issuance(sender, 0, amount),
            Action::Transfers(_) => {}
        }
    }

    /// Returns `None` if the fee pool bounces `transfer`.
    fn apply_pool_transfer(&mut self, transfer: &Transfer) -> Option<Outcome> {
        if transfer.kind == TransferKind::Bounce {
            self.uncollected_fees = self.uncollected_fees.saturating_add(transfer.amount);
            self.add_issuance(self.fee_pool, 0, transfer.amount);
            return Some(Outcome::Credited);
        }
        let fee_account = self.money.fee_account.filter(|_| transfer.hops == 0)?;
        let fees = std::mem::take(&mut self.uncollected_fees);
        self.create_account(self.fee_pool, 0);
        self.add_issuance(self.fee_pool, fees, 0);
        let payout = Transfer {
            amount: transfer.amount.saturating_add(fees),
            sender: self.fee_pool,
            hops: 1,
            ..*transfer
        };
        self.emitted.push((fee_account, payout));
        Some(Outcome::Forwarded)
    }

    pub fn apply_transfer(&mut self, receiver: Address, transfer: &Transfer) -> Outcome {
        self.emitted.clear();
        self.charge = Charge::default();
        let is_fee_pool = receiver == self.fee_pool;
        if is_fee_pool && let Some(outcome) = self.apply_pool_transfer(transfer) {
            return outcome;
        }
        let rule = match transfer.kind {
            TransferKind::Credit => self.rules.get(&receiver).copied().unwrap_or_default(),
            TransferKind::Bounce => CreditRule::default(),
        };
        let outgoing = Transfer {
            sender: receiver,
            ..*transfer
        };
        let is_unsafe = has_small_order(&receiver);
        let is_too_small = u128::from(transfer.amount) < self.opening_amount
            && !self.accounts.contains_key(&receiver);
        let is_no_key = !self.accounts.contains_key(&receiver)
            && CompressedEdwardsY(receiver.0).decompress().is_none();
        if transfer.kind == TransferKind::Credit
            && (is_fee_pool || rule.is_closed || is_unsafe || is_too_small || is_no_key)
        {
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
        let total = account.balance.saturating_add(transfer.amount);
        share = share.min(total.saturating_sub(self.fee));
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

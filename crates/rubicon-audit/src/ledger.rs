//! A serial implementation of the payment rules, written from their specification.

#![deny(
    clippy::wildcard_enum_match_arm,
    clippy::match_wildcard_for_single_variants
)]

use std::sync::LazyLock;

use curve25519_dalek::{constants::EIGHT_TORSION, edwards::CompressedEdwardsY};
use foldhash::HashMap;
use rubicon_ledger::{
    Action, ActionKind, FULL_SHARE_BASIS_POINTS, Issuance, KeySet, MAX_FORWARD_HOPS, Outcome,
    SignedPayment, Transfer, TransferKind, get_fee_pool,
};
use rubicon_types::{Address, Charge, Genesis, Hash, MoneyConfig, Revision, Revisions, ShardId};

use crate::account_table::{Account, AccountTable};
use crate::delegation::{Clock, Delegate, Delegations, encode_keys, find_delegate, is_signed_by};
use crate::state_root::compute_state_root;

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
        Action::Authorize(terms) => {
            let mut keys = terms.capture_keys.iter().flat_map(|set| &set.keys);
            has_small_order(&terms.payee) || keys.any(has_small_order)
        }
        Action::Grant(terms) => {
            has_small_order(&terms.key) || terms.payee.iter().any(has_small_order)
        }
        Action::Transfers(_)
        | Action::Close
        | Action::Mint(_)
        | Action::Burn(_)
        | Action::Capture { .. }
        | Action::Void { .. }
        | Action::Refund { .. }
        | Action::Revoke { .. }
        | Action::GrantedTransfers { .. }
        | Action::Freeze
        | Action::Unfreeze
        | Action::Seize(_) => false,
    };
    (payment.allow_gaps() && payment.sequence() >= 1 << 63)
        || payment
            .recipients()
            .any(|recipient| has_small_order(&recipient.address))
        || (payment.recipients().len() == 0 && has_unsafe_target())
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
    accounts: AccountTable,
    rules: HashMap<Address, CreditRule>,
    key_sets: HashMap<Address, KeySet>,
    /// By account: its next key sequence number, and its `next_sequence` when it used the last one.
    key_changes: HashMap<Address, [u64; 2]>,
    delegations: HashMap<Address, Delegations>,
    /// The next number of each named counter that has been used, by its address.
    named_sequences: HashMap<Address, u64>,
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
            accounts: AccountTable::default(),
            rules: HashMap::default(),
            key_sets: HashMap::default(),
            key_changes: HashMap::default(),
            delegations: HashMap::default(),
            named_sequences: HashMap::default(),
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
        let is_new = !self.accounts.contains(&address);
        if is_new {
            self.accounts.get_or_create(address).balance = balance;
        }
        is_new
    }

    /// Returns an empty account for an unknown address.
    pub fn get_account(&self, address: &Address) -> Account {
        self.accounts.get(address).unwrap_or_default()
    }

    /// The next number of the counter that `owner` names.
    pub fn get_next_sequence(&self, owner: &Address) -> u64 {
        (self.named_sequences.get(owner).copied())
            .unwrap_or_else(|| self.get_account(owner).next_sequence)
    }

    pub fn count_accounts(&self) -> u64 {
        self.accounts.len() as u64
    }

    pub fn sum_balances(&self) -> u128 {
        self.accounts
            .iter_accounts()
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

    /// Makes ascending address order the order of creation. It holds every address meanwhile.
    pub fn sort_accounts(&mut self) {
        let unsorted = std::mem::take(&mut self.accounts);
        let chunks = unsorted.iter_chunks();
        let mut accounts = Vec::from_iter(
            chunks.flat_map(|(addresses, values)| addresses.into_iter().zip(values)),
        );
        accounts.sort_unstable_by_key(|(address, _)| *address);
        for (address, account) in accounts {
            *self.accounts.get_or_create(address) = *account;
        }
    }

    /// Returns the state root, assuming that no account has an execution digest.
    pub fn compute_state_root(&self) -> Hash {
        let addresses = (self.rules.keys().chain(self.issuances.keys()))
            .chain(self.key_sets.keys().chain(self.key_changes.keys()))
            .chain(self.delegations.keys());
        let extensions = addresses.filter_map(|address| {
            Some((
                self.accounts.find_index(address)?,
                self.encode_extensions(address),
            ))
        });
        compute_state_root(&self.accounts, &extensions.collect())
    }

    fn encode_extensions(&self, address: &Address) -> Vec<u8> {
        let mut bytes = Vec::new();
        let mut add_entry = |tag: u8, id: u64, fields: &[&[u8]]| {
            let value = fields.concat();
            bytes.push(tag);
            bytes.extend(id.to_le_bytes());
            bytes.extend((value.len() as u16).to_le_bytes());
            bytes.extend(value);
        };
        let rule = self.rules.get(address).copied().unwrap_or_default();
        if rule.is_closed {
            add_entry(CLOSED_TAG, 0, &[]);
        }
        if rule.share_basis_points > 0 {
            add_entry(
                FORWARDING_TAG,
                0,
                &[&rule.target.0, &rule.share_basis_points.to_le_bytes()],
            );
        }
        if let Some(totals) = self.issuances.get(address) {
            add_entry(
                ISSUANCE_TAG,
                0,
                &[&totals.minted.to_le_bytes(), &totals.burned.to_le_bytes()],
            );
        }
        if let Some(KeySet { threshold, keys }) = self.key_sets.get(address) {
            add_entry(KEYS_TAG, 0, &[&encode_keys(*threshold, keys)]);
        }
        if let Some(counters) = self.key_changes.get(address) {
            add_entry(
                KEY_COUNTER_TAG,
                0,
                &[counters.map(u64::to_le_bytes).as_flattened()],
            );
        }
        self.get_delegations(address).encode_extensions(add_entry);
        bytes
    }

    fn is_authorized(&self, payment: &SignedPayment) -> bool {
        match self.key_sets.get(&payment.sender()) {
            Some(set) => is_signed_by(payment, set.threshold, &set.keys),
            None => is_signed_by(payment, 1, &[payment.sender()]),
        }
    }

    fn get_delegations(&self, address: &Address) -> &Delegations {
        self.delegations.get(address).unwrap_or(Delegations::NONE)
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
            | ActionKind::SetKeys
            | ActionKind::Refund
            | ActionKind::Grant
            | ActionKind::Revoke
            | ActionKind::GrantedTransfers => (fee, Some(amounts)),
            ActionKind::Authorize => (2 * fee, Some(0)),
            ActionKind::Capture
            | ActionKind::Void
            | ActionKind::Freeze
            | ActionKind::Unfreeze
            | ActionKind::Seize => (0, Some(amounts)),
            ActionKind::Mint | ActionKind::Burn => {
                match (self.get_supply(payment.sender()), payment.action()) {
                    (None, _) => (fee, None),
                    (Some(_), Action::Burn(amount)) => (0, Some(amount.into())),
                    (Some(supply), _) => (0, (supply + amounts < 1 << 64).then_some(0)),
                }
            }
        }
    }

    /// The next number of the counter of `payment`, or the outcome that skips it.
    fn check_payment(
        &self,
        payment: &SignedPayment,
        action: Option<&Action>,
        time_ms: u64,
    ) -> Result<u64, Outcome> {
        if is_invalid(payment) {
            return Err(Outcome::Invalid);
        }
        if payment.expires_at_ms() < time_ms {
            return Err(Outcome::Expired);
        }
        if payment.expires_at_ms() - time_ms > self.max_payment_lifetime_ms {
            return Err(Outcome::LifetimeTooLong);
        }
        let (sender, kind) = (payment.sender(), payment.action_kind());
        let (account, delegations) = (self.get_account(&sender), self.get_delegations(&sender));
        let delegate = action.and_then(find_delegate);
        let next_sequence = match delegate {
            Some(delegate) => {
                let controllers = self.money.controllers.as_ref();
                delegations.authorize_delegate(delegate, payment, controllers, time_ms)
            }
            None if !self.is_authorized(payment) => None,
            None if !payment.uses_key_sequence() => Some(account.next_sequence),
            None => (kind == ActionKind::SetKeys || account.next_sequence == u64::MAX)
                .then(|| self.key_changes.get(&sender).map_or(0, |[next, _]| *next)),
        };
        let opens_account = kind == ActionKind::Freeze && next_sequence == Some(payment.sequence());
        if !opens_account && !self.accounts.contains(&sender) {
            return Err(Outcome::UnknownSender);
        }
        let next_sequence = next_sequence.ok_or(Outcome::Unauthorized)?;
        if delegations.is_frozen()
            && delegate != Some(Delegate::Controllers)
            && kind != ActionKind::Void
            && !self.revokes_grant(&sender, action, time_ms)
        {
            return Err(Outcome::Frozen);
        }
        if payment.sequence() < next_sequence {
            return Err(Outcome::StaleSequence);
        }
        if payment.sequence() > next_sequence && !payment.allow_gaps() {
            return Err(Outcome::SequenceGap);
        }
        Ok(next_sequence)
    }

    fn revokes_grant(&self, sender: &Address, action: Option<&Action>, time_ms: u64) -> bool {
        matches!(action, Some(Action::Revoke { key }) if self.get_delegations(sender).has_active_grant(key, time_ms))
    }

    fn is_fee_too_high(&self, payment: &SignedPayment, fee: u128) -> bool {
        let earliest_sending_ms =
            (payment.expires_at_ms()).saturating_sub(self.max_payment_lifetime_ms);
        let was_far_lower = |&(old_fee, replaced_at_ms): &(u64, u64)| {
            earliest_sending_ms < replaced_at_ms
                && u128::from(old_fee.max(1)) * 10 < self.fee.into()
        };
        match payment.max_fee() {
            Some(max_fee) => fee > max_fee.into(),
            None => fee > 0 && self.old_fees.iter().any(was_far_lower),
        }
    }

    pub fn apply_payment(&mut self, payment: &SignedPayment, time_ms: u64) -> Outcome {
        self.emitted.clear();
        self.charge = Charge::default();
        let action = (!payment.is_transfer()).then(|| payment.action());
        let next_sequence = match self.check_payment(payment, action.as_ref(), time_ms) {
            Ok(next_sequence) => next_sequence,
            Err(outcome) => return outcome,
        };
        let (mut fee, debit) = self.compute_cost(payment);
        if self.is_fee_too_high(payment, fee) {
            return Outcome::FeeTooHigh;
        }
        let (sender, delegate) = (payment.sender(), action.as_ref().and_then(find_delegate));
        if delegate == Some(Delegate::Controllers) {
            self.create_account(sender, 0);
        }
        let (account, delegations) = (self.get_account(&sender), self.get_delegations(&sender));
        let funds = match delegate {
            Some(Delegate::Payee(_) | Delegate::Controllers) => account.balance.into(),
            _ if delegations.is_frozen() => 0,
            _ => u128::from(account.balance).saturating_sub(delegations.sum_holds(time_ms)),
        };
        let (limit, limit_outcome) =
            (delegate.and_then(|delegate| delegations.find_limit(delegate, time_ms))).map_or(
                (u128::MAX, Outcome::InsufficientFunds),
                |(limit, outcome)| (limit.into(), outcome),
            );
        let is_key_change = payment.action_kind() == ActionKind::SetKeys;
        let follows_payment =
            || account.next_sequence != self.key_changes.get(&sender).map_or(0, |[_, last]| *last);
        if (is_key_change && payment.uses_key_sequence() && follows_payment())
            || self.revokes_grant(&sender, action.as_ref(), time_ms)
        {
            fee = fee.min(funds);
        }
        let held_amount = match &action {
            Some(Action::Authorize(terms)) => terms.amount.into(),
            _ => 0,
        };
        let result = match debit {
            Some(debit) if debit + fee > limit => Err(limit_outcome),
            Some(debit) if debit + fee + held_amount <= funds => (action
                .map_or(Ok(()), |action| self.apply_action(payment, action, time_ms)))
            .map(|()| debit as u64),
            _ => Err(Outcome::InsufficientFunds),
        };
        self.charge = Charge {
            sequence_count: payment.sequence() - next_sequence + 1,
            fee: fee.min(funds).min(limit) as u64,
        };
        self.charge_payment(
            payment,
            delegate,
            self.charge.fee + result.unwrap_or(0),
            time_ms,
        );
        let create_credit = |amount| Transfer {
            kind: TransferKind::Credit,
            hops: 0,
            payment_id: *payment.id(),
            sender,
            amount,
        };
        let credits = payment.recipients().filter(|_| result.is_ok());
        (self.emitted).extend(credits.map(|credit| (credit.address, create_credit(credit.amount))));
        result.err().unwrap_or(Outcome::Executed)
    }

    /// Takes `amount`, and uses the sequence number of `payment`.
    fn charge_payment(
        &mut self,
        payment: &SignedPayment,
        delegate: Option<Delegate>,
        amount: u64,
        time_ms: u64,
    ) {
        let (sender, next_sequence) = (payment.sender(), payment.sequence() + 1);
        let account = self.accounts.get_or_create(sender);
        account.balance -= amount;
        self.fees = self.fees.saturating_add(self.charge.fee);
        if let Some(delegate) = delegate {
            let delegations = self.delegations.entry(sender).or_default();
            delegations.charge_delegate(delegate, next_sequence, amount, time_ms);
            if delegations.is_empty() {
                self.delegations.remove(&sender);
            }
        } else if payment.uses_key_sequence() {
            let is_key_change = payment.action_kind() == ActionKind::SetKeys;
            let payment_sequence = u64::from(is_key_change) * account.next_sequence;
            (self.key_changes).insert(sender, [next_sequence, payment_sequence]);
        } else {
            account.next_sequence = next_sequence;
            return;
        }
        (self.named_sequences).insert(payment.sequence_owner(), next_sequence);
    }

    fn apply_action(
        &mut self,
        payment: &SignedPayment,
        action: Action,
        time_ms: u64,
    ) -> Result<(), Outcome> {
        let (sender, id) = (payment.sender(), *payment.id());
        let clock = Clock {
            time_ms,
            lifetime_ms: self.max_payment_lifetime_ms,
        };
        let delegations = self.delegations.entry(sender).or_default();
        match action {
            Action::Close => self.rules.entry(sender).or_default().is_closed = true,
            Action::SetForwarding {
                target,
                share_basis_points,
            } => {
                let rule = self.rules.entry(sender).or_default();
                (rule.target, rule.share_basis_points) = (target, share_basis_points);
            }
            Action::SetKeys(key_set) => {
                if payment.uses_key_sequence() {
                    delegations.revoke_grants(None, time_ms);
                }
                self.key_sets.insert(sender, key_set);
            }
            Action::Mint(recipient) => self.add_issuance(sender, recipient.amount, 0),
            Action::Burn(amount) => self.add_issuance(sender, 0, amount),
            Action::Authorize(terms) => delegations.add_hold(id, terms, clock)?,
            Action::Grant(terms) => delegations.add_grant(id, terms, clock)?,
            Action::Revoke { key } if !delegations.has_active_grant(&key, time_ms) => {
                return Err(Outcome::NoActiveGrant);
            }
            Action::Revoke { key } => delegations.revoke_grants(Some(key), time_ms),
            Action::Freeze => delegations.set_freeze(Some(payment), time_ms),
            Action::Unfreeze => delegations.set_freeze(None, time_ms),
            Action::Transfers(_)
            | Action::Capture { .. }
            | Action::Void { .. }
            | Action::Refund { .. }
            | Action::GrantedTransfers { .. }
            | Action::Seize(_) => {}
        }
        Ok(())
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

    pub fn apply_transfer(
        &mut self,
        receiver: Address,
        transfer: &Transfer,
        time_ms: u64,
    ) -> Outcome {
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
        let is_too_small =
            u128::from(transfer.amount) < self.opening_amount && !self.accounts.contains(&receiver);
        let is_no_key = !self.accounts.contains(&receiver)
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
        let mut reserve = u128::from(self.fee);
        if rule.share_basis_points > 0
            && transfer.hops < MAX_FORWARD_HOPS
            && !self.get_delegations(&receiver).is_frozen()
        {
            reserve += self.get_delegations(&receiver).sum_holds(time_ms);
            let scaled_share = u128::from(transfer.amount) * u128::from(rule.share_basis_points);
            share = (scaled_share / u128::from(FULL_SHARE_BASIS_POINTS)) as u64;
        }
        let account = self.accounts.get_or_create(receiver);
        let total = account.balance.saturating_add(transfer.amount);
        share = share.min(u128::from(total).saturating_sub(reserve) as u64);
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

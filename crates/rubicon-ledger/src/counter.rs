//! An account's counters: the sequences from which its payments take their numbers.
//!
//! A counter decides who may sign, what they may spend, and which numbers are used. A *delegated*
//! payment runs on the account that it affects, but under a named counter. So neither the account's own
//! payments nor those of another counter can delay it or take its number. `docs/internals/actions.md` has the
//! rules that a new counter must meet.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Address, Hash};

use crate::{
    Account, Action, ActionKind, Controllers, Outcome, SignedPayment, control::ControlCounter,
};

/// One of an account's counters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Counter {
    /// [`Account::next_sequence`], for the account's own payments.
    Payments,
    /// [`Account::next_key_sequence`], for changes of keys, which a leaked key's payments must not delay.
    Keys,
    /// For the capture or void of the hold with this id. Its only number is 0.
    Hold(Hash),
    /// For the payments under the grant with this id.
    Grant(Hash),
    /// [`Account::next_control_sequence`], for the controllers' orders.
    Control,
}

/// Why the signers of a payment may not run it now. It then changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Denial {
    /// They are not enough of the keys of its counter, or that is unknown.
    WrongSigners,
    /// The grant has ended, or the hold or grant does not cover a recipient or the amount.
    OutOfScope,
    /// The account is frozen.
    Frozen,
}

impl From<Denial> for Outcome {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::WrongSigners | Denial::OutOfScope => Self::Unauthorized,
            Denial::Frozen => Self::Frozen,
        }
    }
}

impl Counter {
    /// The address that names this counter of `account` in outcome leaves, queues and results. That of a
    /// named counter is in the account's shard, and nobody knows a secret key for it.
    #[inline]
    pub fn derive_address(self, account: Address) -> Address {
        match self {
            Self::Payments => account,
            Self::Keys | Self::Hold(_) | Self::Grant(_) | Self::Control => self.hash_name(&account),
        }
    }

    #[inline(never)]
    fn hash_name(self, account: &Address) -> Address {
        let (name, length) = self.encode_name(account);
        move_to_shard(Hash::of(&name[..length]), account)
    }

    /// What the address of a named counter hashes, padded, and its length.
    #[inline(always)]
    fn encode_name(self, account: &Address) -> ([u8; 80], usize) {
        #[inline(always)]
        fn join_parts(label: &[u8], id: &[u8], account: &Address) -> ([u8; 80], usize) {
            let (mut name, mut length) = ([0; 80], 0);
            for part in [label, id, &account.0] {
                name[length..][..part.len()].copy_from_slice(part);
                length += part.len();
            }
            (name, length)
        }
        match self {
            Self::Payments => unreachable!("the counter of payments has the account's address"),
            Self::Keys => join_parts(b"rubicon/key-sequence", &[], account),
            Self::Hold(id) => join_parts(b"rubicon/hold", &id.0, account),
            Self::Grant(id) => join_parts(b"rubicon/grant", &id.0, account),
            Self::Control => join_parts(b"rubicon/control", &[], account),
        }
    }

    /// Whether its payments may set `allow_gaps`.
    #[inline]
    pub fn can_skip_sequences(self) -> bool {
        match self {
            Self::Payments | Self::Grant(_) => true,
            Self::Keys | Self::Hold(_) | Self::Control => false,
        }
    }
}

fn move_to_shard(Hash(mut bytes): Hash, account: &Address) -> Address {
    bytes[..4].copy_from_slice(&account.0[..4]);
    Address(bytes)
}

/// The [`sequence_owner`](SignedPayment::sequence_owner) of each of `payments`, hashed together.
#[cfg(feature = "executor")]
pub(crate) fn derive_counter_addresses(payments: &[SignedPayment]) -> Vec<Address> {
    let mut addresses = Vec::with_capacity(payments.len());
    let mut names = Vec::new();
    // The names of one chunk stay in the first-level cache.
    for payments in payments.chunks(256) {
        names.clear();
        for payment in payments {
            let sender = payment.sender();
            if payment.has_named_counter() {
                names.push((addresses.len(), payment.counter().encode_name(&sender)));
            }
            addresses.push(sender);
        }
        let messages = Vec::from_iter(names.iter().map(|(_, (name, length))| &name[..*length]));
        for ((index, _), hash) in names.iter().zip(Hash::of_many(&[], &messages)) {
            addresses[*index] = move_to_shard(hash, &addresses[*index]);
        }
    }
    addresses
}

/// What an account's last payment under [`Counter::Keys`] left.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct KeyCounter {
    /// See [`Account::next_key_sequence`].
    pub next_sequence: u64,
    /// The account's `next_sequence` at that time, or 0 if it was no key change.
    pub payment_sequence: u64,
}

impl Account {
    /// The sequence number of the account's next payment with `uses_key_sequence`.
    pub fn next_key_sequence(&self) -> u64 {
        self.get_key_counter().next_sequence
    }

    /// Whether no ordinary sequence number is left, which a jump in protocol version 1 could cause.
    /// Only such an account may use its key sequence for other actions than a key change.
    #[inline]
    pub fn has_exhausted_sequences(&self) -> bool {
        self.next_sequence == u64::MAX
    }

    /// [`get_counter_sequence`](Self::get_counter_sequence) for the counter of `payment`.
    #[inline]
    pub fn get_next_sequence(&self, payment: &SignedPayment) -> u64 {
        match payment.has_named_counter() {
            false => self.next_sequence,
            true => self.get_counter_sequence(payment.counter()),
        }
    }

    /// The lowest number of `counter` that is certainly unused; a proof of expiry relies on that. For a
    /// hold or grant that is not stored, it is 2^64 - 1, which no payment has.
    #[inline(never)]
    pub fn get_counter_sequence(&self, counter: Counter) -> u64 {
        match counter {
            Counter::Payments => self.next_sequence,
            Counter::Keys => self.next_key_sequence(),
            Counter::Hold(id) => self.find_hold(&id).map_or(u64::MAX, |_| 0),
            Counter::Grant(id) => {
                (self.find_grant(&id, 0)).map_or(u64::MAX, |grant| grant.usage.next_sequence)
            }
            Counter::Control => self.next_control_sequence(),
        }
    }

    /// Whether the signers of `payment` may run its action on this account at `chain_time_ms`.
    #[inline]
    pub fn check_permission(
        &self,
        payment: &SignedPayment,
        controllers: &Option<Controllers>,
        chain_time_ms: u64,
    ) -> Result<(), Denial> {
        match self.is_plain_payment(payment) && !payment.has_signer_list() {
            true => Ok(()),
            false => self.check_counter_permission(payment, controllers, chain_time_ms),
        }
    }

    #[inline(never)]
    fn check_counter_permission(
        &self,
        payment: &SignedPayment,
        controllers: &Option<Controllers>,
        chain_time_ms: u64,
    ) -> Result<(), Denial> {
        let (counter, signers) = (payment.counter(), payment.signers());
        let (is_signed, is_in_scope) = match counter {
            Counter::Payments => (self.is_signed_by_own_keys(payment), true),
            // A leaked key could otherwise delay its replacement with payments.
            Counter::Keys => {
                let is_allowed = payment.changes_keys() || self.has_exhausted_sequences();
                (is_allowed && self.is_signed_by_own_keys(payment), true)
            }
            Counter::Hold(id) => {
                self.find_capturable_hold(&id, signers)
                    .map_or((false, false), |hold| {
                        let is_in_scope = (payment.recipients()).all(|credit| {
                            credit.address == hold.payee && credit.amount <= hold.amount
                        });
                        (true, is_in_scope)
                    })
            }
            Counter::Grant(id) => {
                (self.find_grant(&id, chain_time_ms)).map_or((false, false), |grant| {
                    let is_payee = |address| grant.scope.payee.is_none_or(|payee| payee == address);
                    let is_in_scope = payment.recipients().all(|credit| is_payee(credit.address));
                    (
                        signers == [grant.scope.key.0],
                        grant.is_active && is_in_scope,
                    )
                })
            }
            Counter::Control => {
                let keys = controllers.as_ref();
                (keys.is_some_and(|keys| keys.accepts_signers(signers)), true)
            }
        };
        // Neither a void nor a revocation moves money, and each can run only once.
        let ignores_freeze = || {
            counter == Counter::Control
                || payment.action_kind() == ActionKind::Void
                || self.revokes_active_grant(payment, chain_time_ms)
        };
        match (is_signed, is_in_scope) {
            (false, _) => Err(Denial::WrongSigners),
            (true, false) => Err(Denial::OutOfScope),
            (true, true) if self.is_frozen() && !ignores_freeze() => Err(Denial::Frozen),
            (true, true) => Ok(()),
        }
    }

    /// The most that `payment`, which is permitted, can take at `chain_time_ms`, its fee included.
    #[inline]
    pub fn compute_spendable(&self, payment: &SignedPayment, chain_time_ms: u64) -> u64 {
        match self.is_plain_payment(payment) {
            true => self.balance,
            false => self.compute_counter_spendable(payment.counter(), chain_time_ms),
        }
    }

    #[inline(never)]
    fn compute_counter_spendable(&self, counter: Counter, chain_time_ms: u64) -> u64 {
        match counter {
            Counter::Payments | Counter::Keys if self.is_frozen() => 0,
            Counter::Payments | Counter::Keys => self.compute_available(chain_time_ms),
            Counter::Hold(id) => (self.find_hold(&id))
                .filter(|hold| chain_time_ms <= hold.expires_at_ms)
                .map_or(0, |hold| hold.amount.min(self.balance)),
            Counter::Grant(id) => (self.find_grant(&id, chain_time_ms))
                .map_or(0, |grant| grant.compute_allowance())
                .min(self.compute_available(chain_time_ms)),
            // A seizure outranks the holds.
            Counter::Control => self.balance,
        }
    }

    /// The outcome of `payment` if its `debit`, which is `None` above 64 bits, exceeds what it can spend.
    #[cold]
    pub fn explain_shortfall(
        &self,
        payment: &SignedPayment,
        debit: Option<u64>,
        chain_time_ms: u64,
    ) -> Outcome {
        let outcome = match payment.counter() {
            Counter::Payments | Counter::Keys => None,
            Counter::Hold(id) => (self.find_hold(&id))
                .filter(|hold| hold.expires_at_ms < chain_time_ms)
                .map(|_| Outcome::HoldExpired),
            Counter::Grant(id) => (self.find_grant(&id, chain_time_ms))
                .filter(|grant| debit.is_none_or(|debit| debit > grant.compute_allowance()))
                .map(|_| Outcome::LimitExceeded),
            Counter::Control => (!self.is_frozen()).then_some(Outcome::NotFrozen),
        };
        outcome.unwrap_or(Outcome::InsufficientFunds)
    }

    /// Whether `payment` executes even if it cannot spend its whole fee.
    #[inline]
    pub fn can_underpay_fee(&self, payment: &SignedPayment, chain_time_ms: u64) -> bool {
        // A leaked key could otherwise prevent its replacement by emptying the account. Each such key
        // change follows another payment, so an empty account cannot send them without limit.
        let replaces_leaked_key = || {
            payment.uses_key_sequence()
                && payment.changes_keys()
                && self.next_sequence > self.get_key_counter().payment_sequence
        };
        !self.is_plain_payment(payment)
            && (replaces_leaked_key() || self.revokes_active_grant(payment, chain_time_ms))
    }

    /// Takes `amount` for `payment`, and marks its sequence number and all lower ones of its counter as used.
    #[cfg_attr(not(feature = "executor"), expect(dead_code))]
    #[inline]
    pub(crate) fn charge_payment(
        &mut self,
        payment: &SignedPayment,
        amount: u64,
        chain_time_ms: u64,
    ) {
        self.balance -= amount;
        let next_sequence = payment.sequence() + 1;
        match payment.counter() {
            Counter::Payments => self.next_sequence = next_sequence,
            Counter::Keys => self.extensions.set(Some(KeyCounter {
                next_sequence,
                // Like an ordinary payment, any other action lets the next key change underpay its fee.
                payment_sequence: u64::from(payment.changes_keys()) * self.next_sequence,
            })),
            Counter::Hold(id) => self.remove_hold(&id),
            Counter::Grant(id) => self.charge_grant(&id, next_sequence, amount, chain_time_ms),
            Counter::Control => self.extensions.set(Some(ControlCounter(next_sequence))),
        }
    }

    /// The counters whose waiting payments `payment` may deprive of their permission or their funds.
    pub fn list_affected_counters(&self, payment: &SignedPayment) -> Vec<Counter> {
        let list_grants = |key: Option<Address>| {
            (self.list_grants(0))
                .filter(move |grant| key.is_none_or(|key| key == grant.scope.key))
                .map(|grant| Counter::Grant(grant.scope.id))
        };
        let own_counters = [Counter::Payments, Counter::Keys].into_iter();
        match payment.action() {
            Action::SetKeys(_) if !payment.uses_key_sequence() => vec![Counter::Payments],
            Action::SetKeys(_) => own_counters.chain(list_grants(None)).collect(),
            Action::Freeze => {
                let holds = self.list_holds(0).map(|hold| Counter::Hold(hold.id));
                own_counters.chain(list_grants(None)).chain(holds).collect()
            }
            // From the first grant on, the account's own payments share their funds with other counters.
            Action::Grant(_) if !self.has_grants() => vec![payment.counter()],
            Action::Grant(terms) => list_grants(Some(terms.key)).collect(),
            Action::Revoke { key } => list_grants(Some(key)).collect(),
            Action::Transfers(_)
            | Action::Close
            | Action::SetForwarding { .. }
            | Action::Mint(_)
            | Action::Burn(_)
            | Action::Authorize(_)
            | Action::Capture { .. }
            | Action::Void { .. }
            | Action::Refund { .. }
            | Action::GrantedTransfers { .. }
            | Action::Unfreeze
            | Action::Seize(_) => Vec::new(),
        }
    }

    /// Whether `payment` is under [`Counter::Payments`] of an account without extensions.
    #[inline(always)]
    fn is_plain_payment(&self, payment: &SignedPayment) -> bool {
        self.extensions.is_empty() && !payment.has_named_counter()
    }

    /// A grantee could otherwise prevent its revocation by emptying the account.
    #[inline(never)]
    fn revokes_active_grant(&self, payment: &SignedPayment, chain_time_ms: u64) -> bool {
        payment.action_kind() == ActionKind::Revoke
            && matches!(payment.action(), Action::Revoke { key }
                if self.find_active_grant(&key, chain_time_ms).is_some())
    }

    fn is_signed_by_own_keys(&self, payment: &SignedPayment) -> bool {
        match self.key_set() {
            None => payment.signers() == [payment.sender().0],
            Some(key_set) => key_set.accepts_signers(payment.signers()),
        }
    }

    fn get_key_counter(&self) -> KeyCounter {
        self.extensions.get().unwrap_or_default()
    }
}

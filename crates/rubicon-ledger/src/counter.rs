//! An account's counters: the sequences from which its payments take their numbers.
//!
//! A counter decides who may sign, what they may be charged, and which numbers are used. A *delegated*
//! payment runs on the account that it affects, but under a named counter. So neither the account's own
//! payments nor those of another counter can delay it or take its number. `docs/actions.md` has the
//! rules that a new counter must meet.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Address, Hash};

use crate::{Account, SignedPayment};

/// One of an account's counters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Counter {
    /// [`Account::next_sequence`], for the account's own payments.
    Payments,
    /// [`Account::next_key_sequence`], for changes of keys, which a leaked key's payments must not delay.
    Keys,
}

impl Counter {
    /// The address that names this counter of `account` in outcome leaves, queues and results. That of a
    /// named counter is in the account's shard, and nobody knows a secret key for it.
    #[inline]
    pub fn derive_address(self, account: Address) -> Address {
        match self {
            Self::Payments => account,
            Self::Keys => hash_name(b"rubicon/key-sequence", &account),
        }
    }
}

#[cold]
fn hash_name(name: &[u8], account: &Address) -> Address {
    let mut bytes = Hash::of(&[name, &account.0].concat()).0;
    bytes[..4].copy_from_slice(&account.0[..4]);
    Address(bytes)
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

    /// The lowest number of the counter of `payment` that is certainly unused. It never falls, because
    /// a proof of expiry relies on it.
    #[inline]
    pub fn get_next_sequence(&self, payment: &SignedPayment) -> u64 {
        match payment.counter() {
            Counter::Payments => self.next_sequence,
            Counter::Keys => self.next_key_sequence(),
        }
    }

    /// Whether the signers of `payment` may run its action on this account, under its counter.
    #[inline]
    pub fn authorizes_payment(&self, payment: &SignedPayment) -> bool {
        match payment.counter() {
            Counter::Payments => self.is_signed_by_own_keys(payment),
            // A leaked key could otherwise delay its replacement with payments.
            Counter::Keys => {
                (payment.changes_keys() || self.has_exhausted_sequences())
                    && self.is_signed_by_own_keys(payment)
            }
        }
    }

    /// Whether `payment` executes even if the balance is below its fee.
    #[inline]
    pub fn can_underpay_fee(&self, payment: &SignedPayment) -> bool {
        match payment.counter() {
            Counter::Payments => false,
            // A leaked key could otherwise prevent its replacement by emptying the account. Each such key
            // change follows another payment, so an empty account cannot send them without limit.
            Counter::Keys => {
                payment.changes_keys()
                    && self.next_sequence > self.get_key_counter().payment_sequence
            }
        }
    }

    /// Marks the sequence number of `payment`, and all lower ones of its counter, as used.
    #[cfg(feature = "executor")]
    #[inline]
    pub(crate) fn consume_sequence(&mut self, payment: &SignedPayment) {
        let next_sequence = payment.sequence() + 1;
        match payment.counter() {
            Counter::Payments => self.next_sequence = next_sequence,
            Counter::Keys => self.extensions.set(Some(KeyCounter {
                next_sequence,
                // Like an ordinary payment, any other action lets the next key change underpay its fee.
                payment_sequence: u64::from(payment.changes_keys()) * self.next_sequence,
            })),
        }
    }

    #[inline]
    fn is_signed_by_own_keys(&self, payment: &SignedPayment) -> bool {
        match self.key_set() {
            None => !payment.has_signer_list() || payment.signers() == [payment.sender().0],
            Some(key_set) => key_set.accepts_signers(payment.signers()),
        }
    }

    fn get_key_counter(&self) -> KeyCounter {
        self.extensions.get().unwrap_or_default()
    }
}

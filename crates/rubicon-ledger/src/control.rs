//! The controllers of a chain, and what their orders store. `docs/integration/controls.md` has the rules.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Address, ControllerKeys, Hash};

use crate::{Account, MAX_KEYS, MAX_REFERENCE_BYTES, keys::accepts_signers};

/// A copy of the chain's [`ControllerKeys`] without an allocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Controllers {
    threshold: u8,
    key_count: u8,
    keys: [Address; MAX_KEYS],
}

impl From<&ControllerKeys> for Controllers {
    fn from(controllers: &ControllerKeys) -> Self {
        Self {
            threshold: controllers.threshold,
            key_count: controllers.keys.len().min(MAX_KEYS) as u8,
            keys: std::array::from_fn(|index| {
                controllers.keys.get(index).copied().unwrap_or_default()
            }),
        }
    }
}

impl Controllers {
    /// Whether `signers`, which are distinct, are all controllers, and enough of them.
    pub fn accepts_signers(&self, signers: &[[u8; 32]]) -> bool {
        accepts_signers(self.threshold, &self.keys[..self.key_count.into()], signers)
    }
}

/// The latest order that froze an account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Freeze {
    /// The id of the order.
    pub id: Hash,
    /// The chain time of its execution.
    pub frozen_at_ms: u64,
    /// Its reference.
    pub reference: Vec<u8>,
}

impl Freeze {
    /// The length of the longest encoding.
    pub(crate) const MAX_BYTES: usize = 32 + 8 + 4 + MAX_REFERENCE_BYTES;
}

/// The next number of [`Counter::Control`](crate::Counter::Control).
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ControlCounter(pub u64);

impl Account {
    /// The order that keeps the account frozen, if there is one.
    #[inline]
    pub fn freeze(&self) -> Option<Freeze> {
        self.extensions.get()
    }

    /// Whether the account's debits and its forwarding are stopped.
    #[inline]
    pub fn is_frozen(&self) -> bool {
        self.freeze().is_some()
    }

    /// The sequence number of the controllers' next order for this account.
    pub fn next_control_sequence(&self) -> u64 {
        (self.extensions.get::<ControlCounter>()).map_or(0, |counter| counter.0)
    }
}

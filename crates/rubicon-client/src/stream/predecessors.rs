//! The unanswered payments of one shard that their senders' later payments must not overtake.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use rubicon_types::Address;

/// Identifies one submission. Only those with equal `scope` and `sender` wait for each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct OrderKey {
    pub scope: u64,
    pub sender: Address,
    pub sequence: u64,
    pub queue_id: u64,
    pub serial: u64,
}

/// Shared by a client's streams, so that a copy on one cannot overtake a payment on another.
#[derive(Clone, Debug, Default)]
pub struct Predecessors(Arc<Mutex<BTreeSet<OrderKey>>>);

impl Predecessors {
    /// The highest sequence number of the sender of `key` below its own.
    pub(super) fn find_sequence(&self, key: OrderKey) -> Option<u64> {
        let end = OrderKey {
            queue_id: 0,
            serial: 0,
            ..key
        };
        let start = OrderKey { sequence: 0, ..end };
        Some(self.lock_keys().range(start..end).next_back()?.sequence)
    }

    pub(super) fn lock_keys(&self) -> MutexGuard<'_, BTreeSet<OrderKey>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

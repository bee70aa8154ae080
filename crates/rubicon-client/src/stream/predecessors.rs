//! The unanswered payments of one shard that their senders' later payments must not overtake.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use bytes::Bytes;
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

#[derive(Debug, Default)]
pub(super) struct OrderIndex {
    /// The chained submissions.
    pub keys: BTreeSet<OrderKey>,
    /// By payment, the submissions whose bounds apply to copies in any scope, with the caller's bound.
    originals: BTreeMap<Bytes, BTreeMap<OrderKey, u64>>,
}

impl OrderIndex {
    /// The highest sequence number of the sender of `key` below its own.
    pub fn find_sequence(&self, key: OrderKey) -> Option<u64> {
        let end = OrderKey {
            queue_id: 0,
            serial: 0,
            ..key
        };
        let start = OrderKey { sequence: 0, ..end };
        Some(self.keys.range(start..end).next_back()?.sequence)
    }

    /// The highest `min_next_sequence` with which any original of `payment` would be sent now.
    pub fn find_shared_bound(&self, payment: &Bytes) -> u64 {
        let compute_bound = |(key, bound): (&OrderKey, &u64)| {
            (self.find_sequence(*key).map_or(0, |sequence| sequence + 1)).max(*bound)
        };
        let originals = self.originals.get(payment).into_iter().flatten();
        originals.map(compute_bound).max().unwrap_or(0)
    }

    /// Ignores a payment's further submissions, so that a flood of copies does not slow each lookup.
    pub fn insert_original(&mut self, key: OrderKey, payment: &Bytes, min_next_sequence: u64) {
        const MAX_ORIGINAL_COUNT: usize = 8;
        let originals = self.originals.entry(payment.clone()).or_default();
        if originals.len() < MAX_ORIGINAL_COUNT {
            originals.insert(key, min_next_sequence);
        }
    }

    pub fn remove_submission(&mut self, key: OrderKey, payment: &Bytes) {
        self.keys.remove(&key);
        if let Some(originals) = self.originals.get_mut(payment) {
            originals.remove(&key);
            if originals.is_empty() {
                self.originals.remove(payment);
            }
        }
    }

    pub fn remove_queue(&mut self, queue_id: u64) {
        self.keys.retain(|key| key.queue_id != queue_id);
        self.originals.retain(|_, originals| {
            originals.retain(|key, _| key.queue_id != queue_id);
            !originals.is_empty()
        });
    }
}

/// Shared by a client's streams, so that a copy on one cannot overtake a payment on another.
#[derive(Clone, Debug, Default)]
pub struct Predecessors(Arc<Mutex<OrderIndex>>);

impl Predecessors {
    pub(super) fn lock_index(&self) -> MutexGuard<'_, OrderIndex> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

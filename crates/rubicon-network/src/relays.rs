//! What a process remembers about multicasts: its relays' latencies, and the messages it has seen.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use rubicon_types::{MonotonicUs, NodeId};

/// Envelopes whose timestamp differs from the local clock by more than this are dropped.
pub(crate) const MAX_CLOCK_DIFFERENCE_US: u64 = 30_000_000;
pub(crate) const MAX_REMEMBERED_PER_ORIGIN: usize = 256;
/// Relays within this much of a group's median latency share the load.
const LATENCY_TOLERANCE_US: u64 = 20_000;
/// Longer latencies do not extend the wait for an acknowledgement.
const MAX_ACK_LATENCY_US: u64 = 500_000;
/// A relay that was not chosen for this long is measured again.
const SAMPLE_LIFETIME_US: u64 = 30_000_000;

#[derive(Default)]
pub(crate) struct MulticastState {
    last_timestamp_us: Mutex<u64>,
    latencies: Mutex<BTreeMap<NodeId, Latency>>,
    /// The newest delivered timestamps of each origin.
    delivered: Mutex<BTreeMap<NodeId, BTreeSet<u64>>>,
}

/// The time until a relay's acknowledgement.
#[derive(Clone, Copy)]
struct Latency {
    average_us: u64,
    /// The least of all samples, which is about the round trip. It does not expire.
    min_us: u64,
    expires_at_us: MonotonicUs,
}

/// The latencies of one group's members.
pub(crate) struct GroupLatencies {
    averages_us: BTreeMap<NodeId, u64>,
    /// Of the measured members; 0 if there is none.
    median_us: u64,
    /// The least latency that any member has had; 0 if there is none.
    min_us: u64,
}

impl GroupLatencies {
    /// How long an acknowledgement may take: the round trip, plus twice the usual delay beyond it.
    pub(crate) fn get_allowance_us(&self) -> u64 {
        let [min_us, median_us] =
            [self.min_us, self.median_us].map(|us| us.min(MAX_ACK_LATENCY_US));
        min_us + 2 * median_us.saturating_sub(min_us)
    }

    /// Whether `relay` is measurably slower than most of its group.
    pub(crate) fn is_slow(&self, relay: NodeId) -> bool {
        (self.averages_us.get(&relay))
            .is_some_and(|average_us| *average_us > self.median_us + LATENCY_TOLERANCE_US)
    }
}

impl MulticastState {
    /// Returns a timestamp that is above the previous one.
    pub(crate) fn take_timestamp(&self, now_us: u64) -> u64 {
        let mut last_us = self.last_timestamp_us.lock();
        // After a large backward step of the clock, follow it rather than stay in the future.
        *last_us = match *last_us > now_us + MAX_CLOCK_DIFFERENCE_US {
            true => now_us,
            false => now_us.max(*last_us + 1),
        };
        *last_us
    }

    /// Whether [`Self::record_delivery`] would return `false`.
    pub(crate) fn is_delivered(&self, origin: NodeId, timestamp_us: u64) -> bool {
        self.delivered
            .lock()
            .get(&origin)
            .is_some_and(|timestamps| {
                timestamps.contains(&timestamp_us)
                    || (timestamps.len() == MAX_REMEMBERED_PER_ORIGIN
                        && timestamps.first() > Some(&timestamp_us))
            })
    }

    /// Records a message. Returns `false` if it was, or may have been, delivered before.
    pub(crate) fn record_delivery(&self, origin: NodeId, timestamp_us: u64) -> bool {
        let mut delivered = self.delivered.lock();
        let timestamps = delivered.entry(origin).or_default();
        let is_new = timestamps.insert(timestamp_us);
        if timestamps.len() > MAX_REMEMBERED_PER_ORIGIN {
            return timestamps.pop_first() != Some(timestamp_us);
        }
        is_new
    }

    /// Records that `relay` acknowledged after `latency_us`, or had not by then.
    pub(crate) fn record_latency(
        &self,
        relay: NodeId,
        latency_us: u64,
        is_acknowledged: bool,
        now_us: MonotonicUs,
    ) {
        let mut latencies = self.latencies.lock();
        let min_us = (latencies
            .get(&relay)
            .map_or(u64::MAX, |latency| latency.min_us))
        .min(if is_acknowledged {
            latency_us
        } else {
            u64::MAX
        });
        let previous = latencies
            .get(&relay)
            .filter(|latency| now_us < latency.expires_at_us);
        let average_us = previous.map_or(latency_us, |previous| {
            previous.average_us.midpoint(latency_us)
        });
        let expires_at_us = now_us + SAMPLE_LIFETIME_US;
        latencies.insert(
            relay,
            Latency {
                average_us,
                min_us,
                expires_at_us,
            },
        );
    }

    /// Makes `relay` count as unmeasured.
    pub(crate) fn expire_latency(&self, relay: NodeId) {
        if let Some(latency) = self.latencies.lock().get_mut(&relay) {
            latency.expires_at_us = MonotonicUs::ZERO;
        }
    }

    pub(crate) fn get_latencies(&self, group: &[NodeId], now_us: MonotonicUs) -> GroupLatencies {
        let latencies = self.latencies.lock();
        let get_average = |relay: &NodeId| {
            let latency = latencies
                .get(relay)
                .filter(|latency| now_us < latency.expires_at_us)?;
            Some((*relay, latency.average_us))
        };
        let averages_us: BTreeMap<_, _> = group.iter().filter_map(get_average).collect();
        let mut sorted_us: Vec<_> = averages_us.values().copied().collect();
        sorted_us.sort_unstable();
        let median_us = sorted_us
            .get(sorted_us.len().saturating_sub(1) / 2)
            .copied()
            .unwrap_or(0);
        let minimums_us = (group.iter()).filter_map(|relay| Some(latencies.get(relay)?.min_us));
        GroupLatencies {
            min_us: minimums_us.filter(|us| *us < u64::MAX).min().unwrap_or(0),
            averages_us,
            median_us,
        }
    }
}

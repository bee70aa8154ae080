//! The captured states that peers are downloading, and the bounds on their memory.

use std::{collections::BTreeMap, sync::Arc};

use rubicon_engine::{Executor, ShardState, StateSnapshot};
use rubicon_types::{MonotonicMs, NodeId, ShardId};

/// A capture is freed once its peer has requested nothing for this long.
pub(crate) const IDLE_TIMEOUT_MS: u64 = 30_000;
/// A capture keeps the old value of each account that changes. This bounds the sum over all shards and peers.
const MAX_RETAINED_BYTES: usize = 192 << 20;

/// A shard's final state, for a later write or download.
pub(crate) struct Capture<E: Executor> {
    pub snapshot: StateSnapshot<E>,
    pub master_height: u64,
}

impl<E: Executor> Capture<E> {
    /// Master block `master_height` lists the final block of `state`.
    pub fn new(state: &ShardState<E>, master_height: u64) -> Self {
        Self {
            snapshot: state.capture_snapshot(),
            master_height,
        }
    }

    pub fn get_height(&self) -> u64 {
        self.snapshot.header().height
    }
}

/// One shard's capture for each peer, with the time of the peer's last request. Peers at one height share it.
pub(crate) type Captures<E> = BTreeMap<NodeId, (Arc<Capture<E>>, MonotonicMs)>;

/// What one peer holds of one shard.
#[derive(Clone, Copy)]
pub(crate) struct CaptureUsage {
    pub shard: ShardId,
    pub peer: NodeId,
    pub height: u64,
    pub retained_bytes: usize,
    pub used_at_ms: MonotonicMs,
}

/// Returns the captures to free. Each is the least recently used one of the peer that holds the most,
/// so a peer cannot displace the download of one that holds less. The last one stays at any size.
pub(crate) fn select_evictions(mut usages: Vec<CaptureUsage>) -> Vec<(ShardId, NodeId)> {
    let mut evictions = Vec::new();
    loop {
        let (mut peer_bytes, mut capture_bytes) = (BTreeMap::<_, usize>::new(), BTreeMap::new());
        for usage in &usages {
            *peer_bytes.entry(usage.peer).or_default() += usage.retained_bytes;
            capture_bytes.insert((usage.shard, usage.height), usage.retained_bytes);
        }
        if capture_bytes.len() <= 1 || capture_bytes.values().sum::<usize>() <= MAX_RETAINED_BYTES {
            return evictions;
        }
        usages.sort_by_key(|usage| (peer_bytes[&usage.peer], std::cmp::Reverse(usage.used_at_ms)));
        evictions.extend(usages.pop().map(|usage| (usage.shard, usage.peer)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each row has a shard, a peer, the retained MiB and the time of the last use.
    fn list_evictions(rows: &[(u8, u16, usize, u64)]) -> Vec<(ShardId, NodeId)> {
        let create_usage =
            |&(shard, peer, retained_mib, used_at_ms): &(u8, u16, usize, u64)| CaptureUsage {
                shard: ShardId(shard),
                peer: NodeId(peer),
                height: 1,
                retained_bytes: retained_mib << 20,
                used_at_ms: MonotonicMs::from_origin(used_at_ms),
            };
        select_evictions(rows.iter().map(create_usage).collect())
    }

    #[test]
    fn peer_with_many_captures_does_not_displace_a_larger_single_one() {
        let rows = [(0, 1, 90, 0), (1, 2, 40, 7), (2, 2, 40, 5), (3, 2, 40, 6)];
        assert_eq!(list_evictions(&rows), [(ShardId(2), NodeId(2))]);
    }

    #[test]
    fn shared_capture_counts_once_and_the_last_one_stays() {
        assert_eq!(
            list_evictions(&[(0, 1, 100, 0), (0, 2, 100, 0), (1, 3, 90, 0)]),
            []
        );
        assert_eq!(list_evictions(&[(0, 1, 300, 0)]), []);
    }
}

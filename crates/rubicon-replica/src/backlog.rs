//! Decides when a verifier process is too far behind to verify new blocks.
//!
//! A block that becomes final before the local vote costs its verification and then its commit
//! record. A process that went on trying would starve its own catch-up, so it only applies records
//! until nearly all of its shards are current.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use rubicon_types::{ShardId, ShardSet};
use tokio::sync::watch;

/// A process starts to catch up when more than one in this many of its shards are behind.
const START_DIVISOR: usize = 3;
/// It goes on while more than one in this many are.
const END_DIVISOR: usize = 16;

#[derive(Default)]
pub(crate) struct Backlog {
    shards: Mutex<Shards>,
    is_catching_up: watch::Sender<bool>,
}

#[derive(Default)]
struct Shards {
    /// The shards in whose committees the process is. It only copies any others.
    assigned: ShardSet,
    behind: BTreeSet<ShardId>,
}

impl Backlog {
    pub fn set_assigned_shards(&self, assigned: ShardSet) {
        self.update_shards(|shards| shards.assigned = assigned);
    }

    /// Records that `shard` has fallen behind, or no longer is.
    pub fn record_change(&self, shard: ShardId, is_behind: bool) {
        self.update_shards(|shards| {
            match is_behind {
                true => shards.behind.insert(shard),
                false => shards.behind.remove(&shard),
            };
        });
    }

    fn update_shards(&self, update: impl FnOnce(&mut Shards)) {
        let mut shards = self.shards.lock();
        update(&mut shards);
        let behind_count = (shards.behind.iter())
            .filter(|shard| shards.assigned.contains(**shard))
            .count();
        self.is_catching_up.send_if_modified(|is_catching_up| {
            let divisor = match is_catching_up {
                true => END_DIVISOR,
                false => START_DIVISOR,
            };
            let new_value = behind_count * divisor > shards.assigned.len();
            metrics::gauge!("rubicon_catching_up").set(u8::from(new_value));
            std::mem::replace(is_catching_up, new_value) != new_value
        });
    }

    pub fn is_catching_up(&self) -> bool {
        *self.is_catching_up.borrow()
    }

    pub fn watch_catch_up(&self) -> watch::Receiver<bool> {
        self.is_catching_up.subscribe()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn catch_up_starts_at_22_of_64_shards_and_ends_at_4() {
        let backlog = Backlog::default();
        backlog.set_assigned_shards(ShardSet::all(64));
        for behind_count in 1..=64 {
            backlog.record_change(ShardId(behind_count - 1), true);
            assert_eq!(backlog.is_catching_up(), behind_count >= 22);
        }
        for behind_count in (0..64).rev() {
            backlog.record_change(ShardId(behind_count), false);
            assert_eq!(backlog.is_catching_up(), behind_count > 4);
        }
    }
}

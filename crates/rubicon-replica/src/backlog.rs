//! Decides when a verifier process is too far behind to verify new blocks.
//!
//! A block that becomes final before the local vote costs its verification and then its commit
//! record. A process that went on trying would starve its own catch-up, so it only applies records
//! until nearly all of its shards are current.

use parking_lot::Mutex;
use tokio::sync::watch;

/// A process starts to catch up when more than one in this many of its shards are behind.
const START_DIVISOR: usize = 3;
/// It goes on while more than one in this many are.
const END_DIVISOR: usize = 16;

pub(crate) struct Backlog {
    shard_count: usize,
    behind_count: Mutex<usize>,
    is_catching_up: watch::Sender<bool>,
}

impl Backlog {
    pub fn new(shard_count: usize) -> Self {
        Self {
            shard_count,
            behind_count: Mutex::new(0),
            is_catching_up: watch::Sender::new(false),
        }
    }

    /// Records that one shard has fallen behind, or no longer is.
    pub fn record_change(&self, is_behind: bool) {
        let mut behind_count = self.behind_count.lock();
        match is_behind {
            true => *behind_count += 1,
            false => *behind_count -= 1,
        }
        self.is_catching_up.send_if_modified(|is_catching_up| {
            let divisor = match is_catching_up {
                true => END_DIVISOR,
                false => START_DIVISOR,
            };
            let new_value = *behind_count * divisor > self.shard_count;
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
        let backlog = Backlog::new(64);
        for behind_count in 1..=64 {
            backlog.record_change(true);
            assert_eq!(backlog.is_catching_up(), behind_count >= 22);
        }
        for behind_count in (0..64).rev() {
            backlog.record_change(false);
            assert_eq!(backlog.is_catching_up(), behind_count > 4);
        }
    }
}

//! The message of [`Channel::Storage`](rubicon_network::Channel::Storage).

use borsh::{BorshDeserialize, BorshSerialize};

use super::repair::FloorHeights;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct StorageReport {
    pub is_full: bool,
    /// False while the sender catches up or lowers its floor, when it may have more than it reports.
    pub is_current: bool,
    /// The master height up to which the sender has every unarchived block; 0 if a shard lacks one.
    pub covered_height: u64,
    /// Whether the sender needs its peers' reports for a repair.
    pub has_gap: bool,
    /// The sender keeps every block of a shard above its master height. It omits a shard that has a
    /// gap, and every shard if it has given blocks up.
    pub floor_heights: FloorHeights,
}

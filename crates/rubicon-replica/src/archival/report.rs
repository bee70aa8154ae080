//! The messages of [`Channel::Storage`](rubicon_network::Channel::Storage).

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
    /// The sender keeps every block above this master height. `None` if it has a gap or has given some up.
    pub floor_height: Option<u64>,
}

/// Precedes a [`StorageReport`], and replaces its `floor_height` by one for each shard.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(super) enum ReportExtension {
    /// It omits a shard that has a gap. No `StorageReport` starts with this tag, so release 0.5.0 ignores it.
    FloorHeights(FloorHeights) = 2,
}

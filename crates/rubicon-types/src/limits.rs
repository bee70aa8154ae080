//! Block limits, fixed at genesis.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Limits on one shard block. A work unit is about one microsecond of one core.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    /// The total declared work of a block's externals.
    pub max_external_work: u64,
    /// The total encoded size of a block's externals.
    pub max_external_bytes: u64,
    /// The number of open ranges in the processing position.
    pub max_open_ranges: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_external_work: 600_000,
            max_external_bytes: 24 << 20,
            max_open_ranges: 4096,
        }
    }
}

//! The file format of a root of trust that is newer than the genesis.

use serde::{Deserialize, Serialize};

use crate::{ApprovedEpochStart, Hash};

/// The epochs of a chain up to one that its holder trusts. Its JSON form is the checkpoint file.
///
/// A quorum of replaced validators can sign other epochs than the real ones. A verifier that has a
/// checkpoint refuses those, and every block that is past the end of its epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    /// 1.
    pub format_version: u32,
    /// The hash of the genesis.
    pub chain_id: Hash,
    /// The number of the last epoch.
    pub epoch: u32,
    /// The id of that epoch. It commits to all earlier ones, so comparing it compares two checkpoints.
    pub epoch_id: Hash,
    /// The start of each epoch after the first, oldest first.
    pub epoch_starts: Vec<ApprovedEpochStart>,
    /// If not empty, the `StateProof` of a final master block. It tells the holder's branch from
    /// another one of the same epoch.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    pub state_proof: Vec<u8>,
}

impl Checkpoint {
    /// The version of the file format.
    pub const FORMAT_VERSION: u32 = 1;
}

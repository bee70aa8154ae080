//! The messages between validators and witnesses.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::ProvenBlock;
use rubicon_types::ApprovedEpochStart;

/// What a witness knows. The request is the validator's epoch. Only `lacks_chain` is taken on trust.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct WitnessReport {
    /// The starts of the epochs after the requester's.
    pub epoch_starts: Vec<ApprovedEpochStart>,
    /// The newest final master block.
    pub block: Option<ProvenBlock>,
    /// Whether the witness started without a block, and has not seen a running chain since.
    pub lacks_chain: bool,
}

/// A validator's view of the request, which is a witness's newest [`ProvenBlock`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Comparison {
    pub is_synced: bool,
    /// A block of the validator's chain that conflicts with it.
    pub conflicting: Option<ProvenBlock>,
}

//! The messages between validators and witnesses.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::{ProvenBlock, TIMING};
use rubicon_network::Channel;
use rubicon_types::{ApprovedEpochStart, NodeId, decode, encode};

use crate::node::Node;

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

/// Asks for the starts after `epoch`. Returns `None` if the request fails or the response is malformed.
pub(super) async fn fetch_report(
    node: &Node,
    witness: NodeId,
    epoch: u32,
) -> Option<WitnessReport> {
    let payload = encode(&epoch).into();
    let timeout = Duration::from_millis(TIMING.dial_timeout_ms);
    let response = (node.network).request(witness, Channel::WitnessReport, payload, timeout);
    decode(&response.await.ok()?).ok()
}

/// A validator's view of the request, which is a witness's newest [`ProvenBlock`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Comparison {
    pub is_synced: bool,
    /// A block of the validator's chain that conflicts with it, or the head of a validator that has halted.
    pub conflicting: Option<ProvenBlock>,
}

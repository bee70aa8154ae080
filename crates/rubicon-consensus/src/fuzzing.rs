//! Access to the message formats for the targets in `fuzz/`.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::ProvenBlock;
use rubicon_types::{decode, encode};

use crate::message::{
    ConsensusMessage, EpochRequest, LeaderMessage, PeerRequest, ProviderRequest,
    RecoveryQueryResponse, StoredBlockReport, TickMessage, Update,
};
use crate::witness::{Comparison, WitnessReport};

/// Decodes `bytes` as a file of summaries, and returns its block at `height`.
pub fn prove_ancestor(bytes: &[u8], height: u64) -> Option<ProvenBlock> {
    crate::ancestry::prove_from_file(bytes, height)
}

/// Decodes `bytes` as each kind of message, and returns the encodings of those that succeed.
pub fn reencode_messages(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    fn reencode_value<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<Vec<u8>> {
        decode::<T>(bytes).ok().map(|value| encode(&value))
    }

    let encodings = [
        reencode_value::<ConsensusMessage>(bytes),
        reencode_value::<(u32, PeerRequest)>(bytes),
        reencode_value::<RecoveryQueryResponse>(bytes),
        reencode_value::<rubicon_master::Readiness>(bytes),
        reencode_value::<ProviderRequest>(bytes),
        reencode_value::<EpochRequest>(bytes),
        reencode_value::<Update>(bytes),
        reencode_value::<LeaderMessage>(bytes),
        reencode_value::<TickMessage>(bytes),
        reencode_value::<StoredBlockReport>(bytes),
        reencode_value::<rubicon_master::SupportReport>(bytes),
        reencode_value::<WitnessReport>(bytes),
        reencode_value::<Comparison>(bytes),
    ];
    encodings.into_iter().flatten()
}

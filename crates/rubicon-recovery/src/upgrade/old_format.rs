//! The master blocks of protocol versions 1 to 4, with the parts that the live verifier reads.

use borsh::BorshDeserialize;
use rubicon_legacy::{
    master::{self, FinalBlock, State},
    view::convert,
};
use rubicon_master::{BlockSummary, FinalityProof, FinalityVerifier, create_reconfiguration_start};
use rubicon_types::{ApprovedEpochStart, Epoch, EpochConfig, Hash, Header, ShardId};

/// An old master block with its finality proof. It is not verified.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct OldMasterBlock {
    pub stored: FinalBlock,
    pub summary: BlockSummary,
    pub headers: Vec<Header>,
}

impl OldMasterBlock {
    pub fn new(stored: FinalBlock) -> Option<Self> {
        let headers = stored.block.headers.iter().map(|entry| &entry.header);
        Some(Self {
            summary: convert(&stored.block.summarize()).ok()?,
            headers: convert(&Vec::from_iter(headers)).ok()?,
            stored,
        })
    }

    pub fn hash(&self) -> Hash {
        self.summary.hash()
    }

    pub fn get_proof(&self) -> FinalityProof {
        FinalityProof(self.stored.proof.clone())
    }

    pub fn is_final(&self, finality: &FinalityVerifier) -> bool {
        (finality.verify_proof(&self.summary, &self.get_proof())).is_ok()
    }

    pub fn iter_shard_headers(&self, shard: ShardId) -> impl Iterator<Item = &Header> {
        (self.headers.iter()).filter(move |header| header.shard == shard)
    }

    /// The start of the next epoch, if this is the last block of `epoch`.
    pub fn to_epoch_start(&self, epoch: &Epoch) -> Option<ApprovedEpochStart> {
        let block = &self.stored.block;
        create_reconfiguration_start(
            epoch,
            convert(&block.epoch_end.as_ref()?.config).ok()?,
            self.summary.clone(),
            block.hash_signatures(),
            &self.get_proof(),
        )
    }
}

/// Decodes any record of the master chain but a checkpoint. Votes, certificates and epoch starts
/// have the same encoding in every protocol version.
pub(super) fn decode_master_record<T: BorshDeserialize>(payload: &[u8]) -> Option<T> {
    master::decode_record(payload).ok()
}

/// Returns a block, and the state after it if the block commits to that.
pub(super) fn decode_checkpoint(
    payload: &[u8],
    genesis_config: &EpochConfig,
) -> Option<(FinalBlock, State)> {
    master::decode_checkpoint(payload, &convert(genesis_config).ok()?).ok()
}

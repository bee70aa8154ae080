//! Master blocks, and proofs that one contains a shard header.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{EpochConfig, Hash, Header, ShardId, SignedConfigChange, merkle};

use crate::{CertifiedHeader, EpochEnd, Readiness, ScheduleUpdate, TickVoteBundle};

/// Lists newly certified shard blocks. Finalizing it makes them final.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MasterBlock {
    /// Selects the validator set.
    pub epoch: u32,
    /// The parent's height plus one. Height 0 is the genesis, whose hash is the chain id.
    pub height: u64,
    /// The parent block's hash.
    pub parent_hash: Hash,
    /// The leader's clock. Strictly above the parent's.
    pub time_ms: u64,
    /// The finalized headers, in ascending (shard, height) order.
    pub headers: Vec<CertifiedHeader>,
    /// Standbys' offers, in strictly ascending shard order.
    pub readiness: Vec<Readiness>,
    /// [`MasterState::hash`](crate::MasterState::hash) after this block.
    pub state_hash: Hash,
    /// The votes of the headers' signers.
    pub tick_votes: TickVoteBundle,
    /// The change that this block makes the chain's next revision.
    pub config_change: Option<Arc<SignedConfigChange>>,
    /// The reports that set the next leaders.
    pub schedule_update: Option<Arc<ScheduleUpdate>>,
    /// Present if this is the last block of its epoch.
    pub epoch_end: Option<Arc<EpochEnd>>,
}

/// The fixed-size preimage of a master block's hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockSummary {
    /// [`MasterBlock::epoch`].
    pub epoch: u32,
    /// [`MasterBlock::height`].
    pub height: u64,
    /// [`MasterBlock::parent_hash`].
    pub parent_hash: Hash,
    /// [`MasterBlock::time_ms`].
    pub time_ms: u64,
    /// The number of headers.
    pub header_count: u32,
    /// The Merkle root of the headers' hashes.
    pub headers_root: Hash,
    /// The hash of the headers' signers and times, the readiness statements, the tick votes and
    /// any configuration change, schedule update or epoch end.
    pub evidence_hash: Hash,
    /// [`MasterBlock::state_hash`].
    pub state_hash: Hash,
}

impl BlockSummary {
    /// The master block's hash.
    pub fn hash(&self) -> Hash {
        Hash::of_value("rubicon/master-block", self)
    }
}

/// Proves that the master block with hash `summary.hash()` contains a header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderProof {
    /// The master block.
    pub summary: BlockSummary,
    /// The header's index in [`MasterBlock::headers`].
    pub index: u32,
    /// The Merkle path to [`BlockSummary::headers_root`].
    pub siblings: Vec<Hash>,
}

impl HeaderProof {
    /// Whether `header` is in the summarized block. The caller checks that this block is final.
    #[must_use]
    pub fn verify(&self, header: &Header) -> bool {
        merkle::verify_proof(
            &self.summary.headers_root,
            self.summary.header_count.into(),
            self.index.into(),
            header.hash(),
            &self.siblings,
        )
    }
}

impl MasterBlock {
    /// The block's identity. It commits to every field.
    pub fn hash(&self) -> Hash {
        self.summarize().hash()
    }

    /// Computes the preimage of [`hash`](Self::hash).
    pub fn summarize(&self) -> BlockSummary {
        self.summarize_with_tree(&self.build_header_tree())
    }

    /// Proves the header at `index` of [`headers`](Self::headers), if there is one.
    pub fn prove_header(&self, index: usize) -> Option<HeaderProof> {
        self.headers.get(index)?;
        let tree = self.build_header_tree();
        Some(HeaderProof {
            summary: self.summarize_with_tree(&tree),
            index: index as u32,
            siblings: tree.prove_leaf(index),
        })
    }

    /// The headers of `shard` in this block, in ascending height order.
    pub fn get_shard_headers(&self, shard: ShardId) -> &[CertifiedHeader] {
        let start = self
            .headers
            .partition_point(|entry| entry.header.shard < shard);
        let count = self.headers[start..].partition_point(|entry| entry.header.shard == shard);
        &self.headers[start..start + count]
    }

    fn build_header_tree(&self) -> merkle::Tree {
        merkle::Tree::new(
            self.headers
                .iter()
                .map(|entry| entry.header.hash())
                .collect(),
        )
    }

    fn hash_evidence(&self) -> Hash {
        let hash = self.hash_signatures();
        (self.epoch_end.as_ref()).map_or(hash, |end| hash_epoch_end(hash, &end.config))
    }

    /// Hashes all evidence but the configuration of `epoch_end`.
    pub(crate) fn hash_signatures(&self) -> Hash {
        let signers: Vec<_> = self
            .headers
            .iter()
            .map(|entry| (&entry.signers, entry.certified_at_ms))
            .collect();
        let evidence = (
            signers,
            &self.readiness,
            &self.tick_votes,
            &self.config_change,
            &self.schedule_update,
        );
        let hash = Hash::of_value("rubicon/master-evidence", &evidence);
        (self.epoch_end.as_ref()).map_or(hash, |end| {
            Hash::of_value("rubicon/sync-statements", &(hash, &end.statements))
        })
    }

    fn summarize_with_tree(&self, tree: &merkle::Tree) -> BlockSummary {
        BlockSummary {
            epoch: self.epoch,
            height: self.height,
            parent_hash: self.parent_hash,
            time_ms: self.time_ms,
            header_count: self.headers.len() as u32,
            headers_root: tree.root(),
            evidence_hash: self.hash_evidence(),
            state_hash: self.state_hash,
        }
    }
}

/// The `evidence_hash` of a block that ends its epoch for one with `config`.
pub(crate) fn hash_epoch_end(signatures_hash: Hash, config: &EpochConfig) -> Hash {
    Hash::of_value("rubicon/epoch-end", &(signatures_hash, config))
}

/// Consensus's evidence that a master block is final.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalityProof(pub Vec<u8>);

/// A master block with the evidence of its finality.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalMasterBlock {
    /// The block.
    pub block: MasterBlock,
    /// The evidence.
    pub proof: FinalityProof,
}

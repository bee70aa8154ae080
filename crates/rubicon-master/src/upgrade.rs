//! The master blocks that `rubicon upgrade` builds. `journal/decisions/epochs/version-boundary.md` describes them.

use std::{collections::BTreeMap, sync::Arc};

use rubicon_types::{BaseConfig, Hash, Header, JoinedProcesses, Revisions, ShardAssignment};

use crate::{
    CertifiedHeader, Exclusions, Failover, FinalMasterBlock, FinalityProof, Handover, LiveClock,
    MAX_HEADERS_PER_SHARD, MasterBlock, MasterState, Outages, ShardEntry, SignerSet,
    TransitionError,
};

/// What an upgrade keeps of the master chain of an earlier protocol version.
#[derive(Clone, Debug)]
pub struct OldChainEnd {
    /// The height of its last block.
    pub height: u64,
    /// The hash of that block; the chain id at height 0.
    pub block_hash: Hash,
    /// The time of that block.
    pub time_ms: u64,
    /// The height and `time_ms` of the first block after each outage, ascending.
    pub resumptions: Vec<(u64, u64)>,
    /// Every revision.
    pub revisions: Revisions,
    /// The processes that joined after the genesis.
    pub joined: JoinedProcesses,
}

impl OldChainEnd {
    /// Builds the blocks that list `shard_headers`, in the epoch with `config`. Returns them with
    /// the state after the last. Each shard's list must begin with its conversion header.
    pub fn build_upgrade_blocks(
        &self,
        config: &Arc<BaseConfig>,
        shard_headers: &[Vec<Header>],
    ) -> Result<(Vec<FinalMasterBlock>, MasterState), TransitionError> {
        let mut state = self.create_parent_state(config, shard_headers);
        let max_count = shard_headers.iter().map(Vec::len).max().unwrap_or(0);
        let mut blocks = Vec::new();
        for first_index in (0..max_count).step_by(MAX_HEADERS_PER_SHARD) {
            let headers = (shard_headers.iter())
                .flat_map(|headers| headers.iter().skip(first_index).take(MAX_HEADERS_PER_SHARD));
            let time_ms = headers.clone().map(|header| header.chain_time_ms).max();
            let headers = headers.map(list_without_votes).collect();
            let block;
            (block, state) =
                state.build_block(config, time_ms.unwrap_or(0), headers, Vec::new())?;
            blocks.push(block);
        }
        let summaries = Vec::from_iter(blocks.iter().map(MasterBlock::summarize));
        let prove_block = |(index, block)| FinalMasterBlock {
            block,
            proof: FinalityProof::from_epoch_start(summaries[index + 1..].to_vec()),
        };
        let blocks = blocks.into_iter().enumerate().map(prove_block).collect();
        Ok((blocks, state))
    }

    /// No block commits to this state, and the first one replaces each of its headers.
    fn create_parent_state(
        &self,
        config: &Arc<BaseConfig>,
        shard_headers: &[Vec<Header>],
    ) -> MasterState {
        let create_entry = |(headers, assignment): (&Vec<Header>, &ShardAssignment)| ShardEntry {
            header: Header {
                height: headers[0].height - 1,
                chain_time_ms: headers[0].chain_time_ms - 1,
                ..headers[0].clone()
            },
            header_hash: headers[0].parent_hash,
            finalized_at: self.height,
            owner: assignment.collators[0],
            term: 0,
            failover: Failover::default(),
        };
        MasterState {
            height: self.height,
            block_hash: self.block_hash,
            time_ms: self.time_ms,
            clock: LiveClock::default(),
            shards: (shard_headers.iter().zip(&config.shards))
                .map(create_entry)
                .collect(),
            congested_forwarders: BTreeMap::new(),
            exclusions: Exclusions::default(),
            outages: Outages::from_iter(self.resumptions.iter().copied()),
            config: Arc::clone(config),
            revisions: self.revisions.clone(),
            handover: Arc::new(Handover {
                joined: self.joined.clone(),
                ..Handover::default()
            }),
        }
    }
}

/// The approvals of the epoch start take the place of a committee's votes.
fn list_without_votes(header: &Header) -> CertifiedHeader {
    CertifiedHeader {
        header: header.clone(),
        signers: SignerSet::default(),
        certified_at_ms: header.chain_time_ms,
    }
}

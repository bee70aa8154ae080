//! The master state and its transition function.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{
    Address, BaseConfig, EpochConfig, Genesis, Hash, Header, Revisions, ShardId, ShardSet, TICK_MS,
};

use crate::{
    CertifiedHeader, Exclusions, Failover, Handover, LiveClock, MasterBlock, Outages, Readiness,
    congestion,
    outages::{MIN_OUTAGE_MS, set_branch_tag},
    ownership::{OUTAGE_GAP_MS, OwnershipContext, ReadinessEffect},
};

/// The maximum number of one shard's headers in a master block.
pub const MAX_HEADERS_PER_SHARD: usize = 8;

/// What the master chain knows about one shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardEntry {
    /// The last final header.
    pub header: Header,
    /// The hash of `header`.
    pub header_hash: Hash,
    /// The master height that finalized `header`.
    pub finalized_at: u64,
    /// The owner's index into [`BaseConfig::collators`].
    pub owner: u16,
    /// The number of ownership changes so far.
    pub term: u64,
    /// The ownership timers.
    pub failover: Failover,
}

/// The result of applying the master blocks up to `height`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MasterState {
    /// The last block's height.
    pub height: u64,
    /// The last block's hash; the chain id at height 0.
    pub block_hash: Hash,
    /// The last block's time; 0 at height 0.
    pub time_ms: u64,
    /// The live time.
    pub clock: LiveClock,
    /// The shards, indexed by [`ShardId`].
    pub shards: Vec<ShardEntry>,
    /// The accounts that forward into a congested destination, each with its target.
    pub congested_forwarders: BTreeMap<Address, Address>,
    /// The chain's latest interruptions.
    pub outages: Outages,
    /// The configuration of the last block's epoch, or of the next one if that block ended its epoch.
    pub config: Arc<BaseConfig>,
    /// The later changes of `fee`, `limits` and `money` in that configuration.
    pub revisions: Revisions,
    /// The members that join and leave.
    pub handover: Arc<Handover>,
    /// The validators of `config` that do not lead.
    pub exclusions: Exclusions,
}

/// A master block does not follow from a state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransitionError {
    /// The block's own fields are wrong.
    #[error("master block {height} is invalid: {reason}")]
    InvalidBlock {
        /// The block's height.
        height: u64,
        /// The failed check, with its values.
        reason: String,
    },
    /// A header does not extend its shard.
    #[error("header of shard {shard} at height {height} is invalid: {reason}")]
    InvalidHeader {
        /// The header's shard.
        shard: ShardId,
        /// The header's height.
        height: u64,
        /// The failed check, with its values.
        reason: String,
    },
}

impl MasterState {
    /// The configuration in force: that of the epoch, with the values of the last revision.
    pub fn get_revised_config(&self) -> EpochConfig {
        self.revisions.revise_config(&self.config, self.height)
    }

    /// The state at height 0 of a validated `genesis`.
    pub fn genesis(genesis: &Genesis) -> Self {
        let create_entry = |shard: ShardId| {
            let header = genesis.get_header(shard);
            ShardEntry {
                header_hash: header.hash(),
                header,
                finalized_at: 0,
                owner: genesis.config.shards[shard.index()].collators[0],
                term: 0,
                failover: Failover::default(),
            }
        };
        Self {
            height: 0,
            block_hash: genesis.compute_chain_id(),
            time_ms: 0,
            clock: LiveClock::default(),
            shards: ShardSet::all(genesis.shard_count())
                .iter()
                .map(create_entry)
                .collect(),
            congested_forwarders: BTreeMap::new(),
            outages: Outages::default(),
            config: Arc::new((&genesis.config).into()),
            revisions: Revisions::default(),
            handover: Arc::default(),
            exclusions: Exclusions::default(),
        }
    }

    /// Commits to every field but `block_hash`, which itself commits to this hash. To verify a
    /// state from a peer, use [`is_result_of`](Self::is_result_of).
    pub fn hash(&self) -> Hash {
        let hash = self.hash_fields();
        (self.outages.0.last()).map_or(hash, |resumption| set_branch_tag(hash, resumption.time_ms))
    }

    fn hash_fields(&self) -> Hash {
        let Self {
            height,
            block_hash: _,
            time_ms,
            clock,
            shards,
            congested_forwarders,
            outages,
            config,
            revisions,
            handover,
            exclusions,
        } = self;
        let fields = (height, time_ms, clock, shards, congested_forwarders);
        Hash::of_value(
            "rubicon/master-state",
            &(fields, outages, config, revisions, handover, exclusions),
        )
    }

    /// The validators that do not lead in `epoch`. An earlier epoch's exclusions do not carry over.
    pub fn get_exclusions(&self, epoch: u32) -> Exclusions {
        match epoch == self.config.epoch {
            true => self.exclusions.clone(),
            false => Exclusions::default(),
        }
    }

    /// Whether this is the state after `block`.
    pub fn is_result_of(&self, block: &MasterBlock) -> bool {
        self.hash() == block.state_hash && self.block_hash == block.hash()
    }

    /// Whether `shard` has a final block at `height`.
    pub fn has_final_height(&self, shard: ShardId, height: u64) -> bool {
        (self.shards.get(shard.index())).is_some_and(|entry| entry.header.height >= height)
    }

    /// Whether over a third of the shards, besides any one, lack a final block from the two ticks before
    /// `time_ms`. The cause is then more likely the verifiers than an owner.
    pub fn has_many_late_shards(&self, time_ms: u64) -> bool {
        let is_late =
            |entry: &&ShardEntry| time_ms.saturating_sub(entry.header.chain_time_ms) > 2 * TICK_MS;
        let late_count = self.shards.iter().filter(is_late).count();
        3 * late_count.saturating_sub(1) > self.shards.len()
    }

    /// The oldest master height whose slices some shard may still read.
    pub fn retain_from_master_height(&self) -> u64 {
        let heights = self
            .shards
            .iter()
            .map(|entry| entry.header.retain_from_master_height);
        heights.min().unwrap_or(0)
    }

    /// Returns the state after `block`, whose epoch has `config`. It verifies no signature and reads
    /// no clock: a voter also checks the signatures with
    /// [`Committees`](crate::Committees) and [`verify_change`](Self::verify_change), and `time_ms`.
    pub fn apply(
        &self,
        config: &Arc<BaseConfig>,
        block: &MasterBlock,
    ) -> Result<Self, TransitionError> {
        let mut next = self.compute_transition(config, block)?;
        let state_hash = next.hash();
        if state_hash != block.state_hash {
            return Err(TransitionError::InvalidBlock {
                height: block.height,
                reason: format!("state_hash is {}; expected {state_hash}", block.state_hash),
            });
        }
        next.block_hash = block.hash();
        Ok(next)
    }

    /// Builds the next block and the state after it. Its time is `now_ms`, or just above the parent's.
    pub fn build_block(
        &self,
        config: &Arc<BaseConfig>,
        now_ms: u64,
        headers: Vec<CertifiedHeader>,
        readiness: Vec<Readiness>,
    ) -> Result<(MasterBlock, Self), TransitionError> {
        let content = MasterBlock {
            headers,
            readiness,
            ..MasterBlock::default()
        };
        self.complete_block(config, now_ms, content)
    }

    /// Like [`build_block`](Self::build_block), with the headers and all evidence of `content`.
    pub fn complete_block(
        &self,
        config: &Arc<BaseConfig>,
        now_ms: u64,
        content: MasterBlock,
    ) -> Result<(MasterBlock, Self), TransitionError> {
        let mut block = MasterBlock {
            epoch: config.epoch,
            height: self.height + 1,
            parent_hash: self.block_hash,
            time_ms: now_ms.max(self.time_ms.saturating_add(1)),
            ..content
        };
        let mut next = self.compute_transition(config, &block)?;
        block.state_hash = next.hash();
        next.block_hash = block.hash();
        Ok((block, next))
    }

    /// What a [`Readiness`] with these values, for the current term, would do with any
    /// certificate that it [needs](ReadinessEffect::needs_certificate).
    pub fn evaluate_readiness(
        &self,
        collator: u16,
        shard: ShardId,
        height: u64,
        complete_master_height: u64,
    ) -> Option<ReadinessEffect> {
        (self.shards.get(shard.index())?).evaluate_readiness(
            &self.get_ownership_context(shard),
            collator,
            height,
            complete_master_height,
        )
    }

    /// Whether `shard` has had no final block for so long that the verifiers may vote against an owner
    /// that answers their probes.
    pub fn is_owner_overdue(&self, shard: ShardId) -> bool {
        self.shards[shard.index()].is_overdue(&self.clock)
    }

    pub(crate) fn get_ownership_context(&self, shard: ShardId) -> OwnershipContext<'_> {
        OwnershipContext {
            collators: &self.config.shards[shard.index()].collators,
            clock: &self.clock,
            time_ms: self.time_ms,
        }
    }

    fn compute_transition(
        &self,
        config: &Arc<BaseConfig>,
        block: &MasterBlock,
    ) -> Result<Self, TransitionError> {
        let create_error = |reason| TransitionError::InvalidBlock {
            height: block.height,
            reason,
        };
        self.check_block(config, block).map_err(create_error)?;
        let gap_ms = block.time_ms - self.time_ms;
        let mut next = Self {
            height: block.height,
            time_ms: block.time_ms,
            config: Arc::clone(config),
            exclusions: self.get_exclusions(config.epoch),
            ..self.clone()
        };
        if let Some(update) = &block.schedule_update {
            let exclusions = (next.exclusions).apply_update(config.validators.len(), update);
            next.exclusions = exclusions.map_err(create_error)?;
        }
        next.clock.advance(block.height, gap_ms);
        if let Some(signed) = &block.config_change {
            let handover = self.prepare_handover(config, &signed.change);
            next.handover = Arc::new(handover.map_err(|error| create_error(error.0))?);
            next.revisions
                .record_change(block.height, next.time_ms, &signed.change);
        } else if config.epoch != self.config.epoch {
            // A recovery cancels the prepared epoch, whose number it has taken.
            Arc::make_mut(&mut next.handover).pending = None;
        }
        // One plan can be applied twice. Only the times of the epoch's first blocks tell those runs apart.
        if gap_ms >= MIN_OUTAGE_MS || config.epoch != self.config.epoch {
            next.outages.record_resumption(block.height, block.time_ms);
        }
        let is_overloaded = self.has_many_late_shards(block.time_ms);
        for (shard, entry) in (0..).map(ShardId).zip(&mut next.shards) {
            let context = OwnershipContext {
                collators: &config.shards[shard.index()].collators,
                clock: &next.clock,
                time_ms: block.time_ms,
            };
            for CertifiedHeader { header, .. } in block.get_shard_headers(shard) {
                check_extension(&entry.header, &entry.header_hash, header, self.height).map_err(
                    |reason| TransitionError::InvalidHeader {
                        shard,
                        height: header.height,
                        reason,
                    },
                )?;
                entry.header = header.clone();
                entry.header_hash = header.hash();
                entry.finalized_at = block.height;
                entry.record_progress(&context);
            }
            if gap_ms >= OUTAGE_GAP_MS {
                entry.record_outage(next.clock.now_ms());
            }
            if is_overloaded {
                entry.record_overload(&context);
            }
            let readiness = block.readiness.iter().find(|readiness| {
                readiness.shard == shard && readiness.complete_master_height <= self.height
            });
            entry.update_owner(&context, readiness);
        }
        if let Some(end) = &block.epoch_end {
            next.activate_epoch(end);
            next.exclusions = Exclusions::default();
        }
        next.congested_forwarders = congestion::find_congested_forwarders(&next, block);
        Ok(next)
    }

    fn check_block(&self, config: &BaseConfig, block: &MasterBlock) -> Result<(), String> {
        let MasterBlock {
            epoch,
            height,
            parent_hash,
            time_ms,
            headers,
            readiness,
            ..
        } = block;
        if *epoch < self.config.epoch
            || (*epoch, *height, *parent_hash) != (config.epoch, self.height + 1, self.block_hash)
        {
            return Err(format!(
                "epoch {epoch} and parent {parent_hash} do not follow block {} at height {} in epoch {}",
                self.block_hash, self.height, config.epoch
            ));
        }
        if *time_ms <= self.time_ms {
            return Err(format!(
                "time_ms {time_ms} is not above the parent's {}",
                self.time_ms
            ));
        }
        if let Some(end) = &block.epoch_end {
            if block.config_change.is_some() {
                return Err("it has both a configuration change and an epoch end".into());
            }
            self.check_epoch_end(config, end)?;
        }
        if let Some(entry) = headers.iter().find(|entry| entry.header.epoch != *epoch) {
            return Err(format!(
                "a header of shard {} has epoch {}; expected {epoch}",
                entry.header.shard, entry.header.epoch
            ));
        }
        let header_shards = headers.iter().map(|entry| entry.header.shard);
        let readiness_shards = readiness.iter().map(|readiness| readiness.shard);
        if !header_shards.clone().is_sorted()
            || !readiness_shards
                .clone()
                .is_sorted_by(|left, right| left < right)
        {
            return Err("headers or readiness statements are not in ascending shard order".into());
        }
        if let Some(shard) = header_shards
            .chain(readiness_shards)
            .find(|shard| shard.index() >= self.shards.len())
        {
            return Err(format!(
                "shard {shard} is not below the shard count {}",
                self.shards.len()
            ));
        }
        let mut runs = headers.chunk_by(|left, right| left.header.shard == right.header.shard);
        match runs.find(|run| run.len() > MAX_HEADERS_PER_SHARD) {
            Some(run) => Err(format!(
                "shard {} has {} headers; the limit is {MAX_HEADERS_PER_SHARD}",
                run[0].header.shard,
                run.len()
            )),
            None => Ok(()),
        }
    }
}

/// Checks that `header` may follow `parent` in the child of the master block at `master_height`.
pub(crate) fn check_extension(
    parent: &Header,
    parent_hash: &Hash,
    header: &Header,
    master_height: u64,
) -> Result<(), String> {
    if (header.height, header.parent_hash) != (parent.height + 1, *parent_hash) {
        return Err(format!(
            "height and parent {} do not follow the tip {parent_hash} at height {}",
            header.parent_hash, parent.height
        ));
    }
    if header.chain_time_ms <= parent.chain_time_ms {
        return Err(format!(
            "chain_time_ms {} is not above the parent's {}",
            header.chain_time_ms, parent.chain_time_ms
        ));
    }
    if !(parent.master_ref..=master_height).contains(&header.master_ref) {
        return Err(format!(
            "master_ref {} is outside {}..={master_height}",
            header.master_ref, parent.master_ref
        ));
    }
    Ok(())
}

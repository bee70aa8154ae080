//! Tick votes, headers and readiness statements that wait for a master block.

use std::{collections::BTreeMap, sync::Arc};

use rubicon_types::{BaseConfig, Genesis, Header, ShardId, SignedConfigChange, compute_quorum};

use crate::{
    Bitmap, BlockKey, BlockSet, CertifiedHeader, MasterBlock, MasterState, Readiness, SignerSet,
    SupportReport, SyncStatement, TickVote, TickVoteBundle,
    pending_shard::{PendingHeader, PendingShard},
    statement_pool::StatementPool,
    tick_vote_pool::TickVotePool,
};

/// A master block must fit into a message of 8 MiB, with up to 2 MiB of failover votes and its other evidence.
const MAX_HEADERS_AND_VOTES_BYTES: usize = 5 << 20;

/// The blocks that a leader proposes without waiting for their tick votes
/// (`journal/decisions/consensus/optimistic-proposal.md`).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OptimisticBlocks {
    /// When the leader stored each block, on the chain clock. Each committee must have every validator.
    pub stored_at_ms: BTreeMap<BlockKey, u64>,
    /// Exactly a quorum of validators, each of which has the inputs of every one of the blocks.
    pub receivers: SignerSet,
}

/// Decides when the leader proposes, and what.
///
/// It holds only verified votes and statements: check whether one is needed, verify it with
/// [`Committees`](crate::Committees), then insert it. Call [`prune`](Self::prune) with each final
/// state. A `parent` argument is the state after the proposal's parent, which need not be final.
#[derive(Clone, Debug)]
pub struct Mempool {
    pub(crate) shards: Vec<PendingShard>,
    tick_votes: TickVotePool,
    optimistic_blocks: OptimisticBlocks,
    config_change: Option<Arc<SignedConfigChange>>,
    pub(crate) statements: StatementPool,
}

fn get_committee(config: &BaseConfig, shard: ShardId) -> &[u16] {
    &config.shards[shard.index()].committee
}

impl Mempool {
    /// Creates an empty pool.
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            shards: vec![PendingShard::default(); genesis.shard_count().into()],
            tick_votes: TickVotePool::default(),
            optimistic_blocks: OptimisticBlocks::default(),
            config_change: None,
            statements: StatementPool::default(),
        }
    }

    /// Whether `vote` differs from the held ones, and so is worth verifying.
    pub fn needs_tick_vote(&self, vote: &TickVote) -> bool {
        !self.tick_votes.contains(vote)
    }

    /// Adds a verified tick vote. `stored_times_ms` says when each of its blocks was stored; a time
    /// that is missing or in the future counts as `now_ms`.
    pub fn insert_tick_vote(
        &mut self,
        config: &BaseConfig,
        vote: TickVote,
        stored_times_ms: impl IntoIterator<Item = u64>,
        now_ms: u64,
    ) {
        let times_ms = (stored_times_ms.into_iter().chain(std::iter::repeat(now_ms)))
            .map(|time_ms| time_ms.min(now_ms));
        for block in self.tick_votes.insert_vote(vote, times_ms) {
            self.update_support(config, &block, now_ms);
        }
    }

    /// Adds a header from collator index `collator`, if it serves the header's shard. Returns the
    /// block if the header is held now.
    pub fn insert_header(
        &mut self,
        config: &BaseConfig,
        collator: u16,
        header: Header,
        now_ms: u64,
    ) -> Option<BlockKey> {
        let assignment = config.shards.get(header.shard.index())?;
        if header.epoch != config.epoch || !assignment.collators.contains(&collator) {
            return None;
        }
        let (shard, hash) = (header.shard, header.hash());
        let headers = self.shards[shard.index()].headers.entry(collator);
        headers.or_default().insert(header, hash, None);
        self.update_support(config, &(shard, hash), now_ms);
        Some((shard, hash))
    }

    /// Replaces the optimistic blocks. Like any other, each is proposed only with its owner's header.
    pub fn set_optimistic_blocks(
        &mut self,
        config: &BaseConfig,
        blocks: OptimisticBlocks,
        now_ms: u64,
    ) {
        let list_keys =
            |blocks: &OptimisticBlocks| BlockSet::from_iter(blocks.stored_at_ms.keys().copied());
        let changed_blocks = &list_keys(&self.optimistic_blocks) ^ &list_keys(&blocks);
        self.optimistic_blocks = blocks;
        for block in &changed_blocks {
            self.update_support(config, block, now_ms);
        }
    }

    /// Whether the held votes of a quorum list `block`, whose shard must exist.
    pub fn has_quorum(&self, config: &BaseConfig, block: &BlockKey) -> bool {
        self.count_supporters(block) >= compute_quorum(get_committee(config, block.0).len())
    }

    fn update_support(&mut self, config: &BaseConfig, block: &BlockKey, now_ms: u64) {
        let is_supported = self.has_quorum(config, block)
            || self.optimistic_blocks.stored_at_ms.contains_key(block);
        self.shards[block.0.index()].update_support(&block.1, is_supported, now_ms);
    }

    /// Whether the header of `block` from collator index `collator` is held.
    pub fn has_header(&self, collator: u16, (shard, hash): &BlockKey) -> bool {
        let headers =
            (self.shards.get(shard.index())).and_then(|shard| shard.headers.get(&collator));
        headers.is_some_and(|headers| headers.find(hash).is_some())
    }

    /// The number of validators whose held votes list `block`.
    pub fn count_supporters(&self, block: &BlockKey) -> usize {
        self.tick_votes.count_supporters(block)
    }

    /// What the held votes say about `block`, whose shard must exist.
    pub fn create_report(&self, config: &BaseConfig, block: &BlockKey) -> SupportReport {
        let members = get_committee(config, block.0);
        let indexes = (self.tick_votes.list_supporters(block))
            .filter_map(|validator| members.binary_search(&validator).ok());
        SupportReport {
            shard: block.0,
            block_hash: block.1,
            supporters: SignerSet::new(members.len(), indexes),
            certified_at_ms: (self.tick_votes)
                .find_quorum_time_ms(block, compute_quorum(members.len())),
        }
    }

    /// For each validator whose held votes list any header of `block`, the indexes of those headers.
    pub fn list_voted_headers(&self, block: &MasterBlock) -> BTreeMap<u16, Bitmap> {
        let mut indexes = BTreeMap::<_, Vec<_>>::new();
        for (index, entry) in block.headers.iter().enumerate() {
            for validator in self.tick_votes.list_supporters(&entry.compute_key()) {
                indexes.entry(validator).or_default().push(index);
            }
        }
        (indexes.into_iter())
            .map(|(validator, indexes)| (validator, Bitmap::new(block.headers.len(), indexes)))
            .collect()
    }

    /// The validators whose tick votes lack most of their blocks in `block`. Empty for a block of
    /// stragglers, so that a late validator counts once per tick.
    pub fn list_late_voters(&self, config: &BaseConfig, block: &MasterBlock) -> Vec<u16> {
        if 2 * block.headers.len() <= config.shards.len() {
            return Vec::new();
        }
        let voted_headers = self.list_voted_headers(block);
        let is_late = |validator: &u16| {
            let is_member = |entry: &&CertifiedHeader| {
                (get_committee(config, entry.header.shard).binary_search(validator)).is_ok()
            };
            let voted_count = (voted_headers.get(validator)).map_or(0, |set| set.iter().count());
            2 * voted_count < block.headers.iter().filter(is_member).count()
        };
        (0..config.validators.len() as u16)
            .filter(is_late)
            .collect()
    }

    /// Whether `readiness` is newer than its collator's held statement, and so is worth verifying.
    /// A certificate counts as new at most once per final block.
    pub fn needs_readiness(&self, readiness: &Readiness) -> bool {
        let get_rank = |entry: &Readiness| match entry.certificate {
            Some(_) => (entry.term, entry.height, true, 0),
            None => (
                entry.term,
                entry.height,
                false,
                entry.complete_master_height,
            ),
        };
        (self.shards.get(readiness.shard.index())).is_some_and(|shard| {
            let held = shard.readiness.get(&readiness.collator);
            held.is_none_or(|held| get_rank(held) < get_rank(readiness))
        })
    }

    /// Adds a verified statement, unless a newer one from its collator is held.
    pub fn insert_readiness(&mut self, readiness: Readiness) {
        if self.needs_readiness(&readiness) {
            let shard = &mut self.shards[readiness.shard.index()];
            shard.readiness.insert(readiness.collator, readiness);
        }
    }

    /// Holds a verified change in place of any other.
    pub fn insert_config_change(&mut self, signed: Arc<SignedConfigChange>) {
        self.config_change = Some(signed);
    }

    /// Whether `statement` is newer than its process's held one, and so is worth verifying.
    pub fn needs_sync_statement(&self, statement: &SyncStatement) -> bool {
        self.statements.needs_statement(statement)
    }

    /// Adds a verified statement that [the state accepts](MasterState::accepts_statement).
    pub fn insert_sync_statement(&mut self, statement: SyncStatement) {
        self.statements.insert_statement(statement);
    }

    /// Drops what `final_state` has made obsolete.
    pub fn prune(&mut self, final_state: &MasterState) {
        self.statements.prune(final_state);
        (self.config_change)
            .take_if(|signed| signed.change.revision <= final_state.revisions.count());
        for (shard, entry) in self.shards.iter_mut().zip(&final_state.shards) {
            shard.prune(final_state, entry);
        }
    }

    /// Builds the child of `parent`, and the state after it. `parent` must not have ended the epoch.
    pub fn build_block(
        &self,
        config: &Arc<BaseConfig>,
        parent: &MasterState,
        now_ms: u64,
    ) -> (MasterBlock, MasterState) {
        let content = self.select_content(config, parent, now_ms);
        (parent.complete_block(config, now_ms, content))
            .expect("select_chain applies the transition's checks")
    }

    /// The headers and the evidence of that block, for [`MasterState::complete_block`].
    pub fn select_content(
        &self,
        config: &Arc<BaseConfig>,
        parent: &MasterState,
        now_ms: u64,
    ) -> MasterBlock {
        let (headers, bundle) = self.select_headers(config, parent);
        let readiness = (self.shards.iter())
            .filter_map(|shard| Some(shard.select_readiness(parent)?.0.clone()))
            .collect();
        let config_change = (self.config_change.clone())
            .filter(|signed| parent.prepare_handover(config, &signed.change).is_ok());
        let epoch_end = (self.statements.create_epoch_end(config, parent))
            .filter(|_| config_change.is_none() && self.is_epoch_end_due(parent, &headers, now_ms));
        MasterBlock {
            headers,
            readiness,
            tick_votes: bundle,
            config_change,
            epoch_end,
            ..MasterBlock::default()
        }
    }

    /// Each shard's longest chain with its votes. While that exceeds [`MAX_HEADERS_AND_VOTES_BYTES`], the
    /// later half of the blocks waits for the next master block.
    fn select_headers(
        &self,
        config: &BaseConfig,
        parent: &MasterState,
    ) -> (Vec<CertifiedHeader>, TickVoteBundle) {
        let shards = self.shards.iter().zip(&parent.shards);
        let mut blocks = Vec::from_iter(
            shards.flat_map(|(shard, entry)| shard.select_chain(entry, parent.height)),
        );
        loop {
            let content = self.certify_blocks(config, &blocks);
            let byte_count = borsh::object_length(&content).unwrap_or(usize::MAX);
            if byte_count <= MAX_HEADERS_AND_VOTES_BYTES || blocks.len() <= 1 {
                return content;
            }
            blocks.sort_by_key(|pending| pending.header.chain_time_ms);
            blocks.truncate(blocks.len() / 2);
            blocks.sort_by_key(|pending| (pending.header.shard, pending.header.height));
        }
    }

    fn certify_blocks(
        &self,
        config: &BaseConfig,
        blocks: &[&PendingHeader],
    ) -> (Vec<CertifiedHeader>, TickVoteBundle) {
        let get_key = |pending: &&PendingHeader| (pending.header.shard, pending.hash);
        let voted_keys = (blocks.iter().map(get_key)).filter(|key| self.has_quorum(config, key));
        let mut bundle = self.tick_votes.create_bundle(config, &voted_keys.collect());
        let certify_header = |(index, pending): (u16, &&PendingHeader)| {
            let (key, members) = (
                get_key(pending),
                get_committee(config, pending.header.shard),
            );
            let quorum_time_ms =
                (self.tick_votes).find_quorum_time_ms(&key, compute_quorum(members.len()));
            let (signers, certified_at_ms) = match quorum_time_ms {
                Some(time_ms) => (bundle.list_signers(&key, members), time_ms),
                None => {
                    bundle.optimistic_indexes.insert(index);
                    let optimistic = &self.optimistic_blocks;
                    (optimistic.receivers.clone(), optimistic.stored_at_ms[&key])
                }
            };
            CertifiedHeader {
                header: pending.header.clone(),
                signers,
                certified_at_ms,
            }
        };
        let headers = (0..).zip(blocks).map(certify_header).collect();
        (headers, bundle)
    }
}

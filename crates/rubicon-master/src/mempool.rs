//! Tick votes, headers, certificates and readiness statements that wait for a master block.

use std::{collections::BTreeMap, sync::Arc};

use rubicon_types::{
    BaseConfig, Genesis, Hash, Header, MAX_UNFINALIZED_BLOCKS, ShardId, ShardSet,
    SignedConfigChange, TICK_MS, compute_quorum,
};

use crate::{
    BlockHashes, Certificate, CertifiedHeader, MAX_HEADERS_PER_SHARD, MasterBlock, MasterState,
    Readiness, ReadinessEffect, STALE_MASTER_REF_MS, ShardEntry, SignerSet, SyncStatement, TIMING,
    TickVote, TickVoteBundle,
    state::check_extension,
    statement_pool::StatementPool,
    tick_vote_pool::{MAX_RECENT_BLOCKS, TickVotePool},
};

/// The limit on one shard's pending certificates. Those at the lowest heights are kept.
const MAX_PENDING_PER_SHARD: usize = 32;

/// Decides when the leader proposes and what, and which proposals a validator refuses.
///
/// It holds only verified items: check [`needs_certificate`](Self::needs_certificate), verify with
/// [`Committees`](crate::Committees), then insert. Call [`prune`](Self::prune) with each final
/// state. A `parent` argument is the state after the proposal's parent, which need not be final.
#[derive(Clone, Debug)]
pub struct Mempool {
    shards: Vec<PendingShard>,
    tick_votes: TickVotePool,
    config_change: Option<Arc<SignedConfigChange>>,
    statements: StatementPool,
}

#[derive(Clone, Debug)]
struct PendingShard {
    final_height: u64,
    final_hash: Hash,
    /// Keyed by (height, header hash).
    certificates: BTreeMap<(u64, Hash), PendingCertificate>,
    /// Each collator's [`MAX_RECENT_BLOCKS`] latest headers with their hashes, newest first.
    headers: BTreeMap<u16, Vec<(Hash, Header)>>,
    /// Those of `headers` that the tick votes of a quorum list. Their signers are not filled in.
    supported: BTreeMap<Hash, PendingCertificate>,
    /// Each collator's latest statement. An obsolete one stays, so that its replay is not verified.
    readiness: BTreeMap<u16, Readiness>,
}

#[derive(Clone, Debug)]
struct PendingCertificate {
    certified: CertifiedHeader,
    received_at_ms: u64,
}

impl Mempool {
    /// Creates an empty pool.
    pub fn new(genesis: &Genesis) -> Self {
        let create_shard = |shard| PendingShard {
            final_height: 0,
            final_hash: genesis.get_header(shard).hash(),
            certificates: BTreeMap::new(),
            headers: BTreeMap::new(),
            supported: BTreeMap::new(),
            readiness: BTreeMap::new(),
        };
        let shards = ShardSet::all(genesis.shard_count());
        Self {
            shards: shards.iter().map(create_shard).collect(),
            tick_votes: TickVotePool::default(),
            config_change: None,
            statements: StatementPool::default(),
        }
    }

    /// Whether a certificate for `header` is new and would be kept, and so is worth verifying.
    pub fn needs_certificate(&self, header: &Header) -> bool {
        self.shards.get(header.shard.index()).is_some_and(|shard| {
            let can_keep = |key| {
                !shard.certificates.contains_key(&key)
                    && shard.certificates.range(..key).count() < MAX_PENDING_PER_SHARD
            };
            can_become_final(header, shard.final_height, shard.final_hash)
                && header.height - shard.final_height <= MAX_PENDING_PER_SHARD as u64
                && can_keep((header.height, header.hash()))
        })
    }

    /// Whether exactly this certificate is held, so that a voter need not verify it again.
    pub fn contains(&self, certified: &CertifiedHeader) -> bool {
        let header = &certified.header;
        self.shards
            .get(header.shard.index())
            .and_then(|shard| shard.certificates.get(&(header.height, header.hash())))
            .is_some_and(|pending| pending.certified.certificate == certified.certificate)
    }

    /// Adds a verified certificate, if it is valid outside a master block. Returns whether it was needed.
    pub fn insert_certificate(&mut self, certified: CertifiedHeader, now_ms: u64) -> bool {
        if !certified.certificate.is_standalone() || !self.needs_certificate(&certified.header) {
            return false;
        }
        let certificates = &mut self.shards[certified.header.shard.index()].certificates;
        let key = (certified.header.height, certified.header.hash());
        certificates.insert(
            key,
            PendingCertificate {
                certified,
                received_at_ms: now_ms,
            },
        );
        if certificates.len() > MAX_PENDING_PER_SHARD {
            certificates.pop_last();
        }
        true
    }

    /// Adds a verified tick vote that was signed at `voted_at_ms`.
    pub fn insert_tick_vote(
        &mut self,
        config: &BaseConfig,
        vote: TickVote,
        voted_at_ms: u64,
        now_ms: u64,
    ) {
        let changed_shards = self.tick_votes.insert_vote(vote, voted_at_ms.min(now_ms));
        for (id, shard) in (0..).map(ShardId).zip(&mut self.shards) {
            if changed_shards.contains(id) {
                shard.update_support(config, &self.tick_votes, now_ms);
            }
        }
    }

    /// Adds a header from collator index `collator`, if it serves the header's shard.
    pub fn insert_header(
        &mut self,
        config: &BaseConfig,
        collator: u16,
        header: Header,
        now_ms: u64,
    ) {
        let assignment = config.shards.get(header.shard.index());
        if header.epoch == config.epoch
            && assignment.is_some_and(|assignment| assignment.collators.contains(&collator))
        {
            let shard = &mut self.shards[header.shard.index()];
            let (headers, hash) = (shard.headers.entry(collator).or_default(), header.hash());
            headers.retain(|(held_hash, _)| *held_hash != hash);
            headers.insert(0, (hash, header));
            headers.truncate(MAX_RECENT_BLOCKS);
            shard.update_support(config, &self.tick_votes, now_ms);
        }
    }

    /// The shards whose hash in `blocks` the tick votes of `validator` list.
    pub fn list_voted_shards(&self, validator: u16, blocks: &BlockHashes) -> ShardSet {
        self.tick_votes.list_voted_shards(validator, blocks)
    }

    /// The validators whose tick votes lack most of their blocks in `block`. Empty for a block of
    /// stragglers, so that a late validator counts once per tick.
    pub fn list_late_voters(&self, config: &BaseConfig, block: &MasterBlock) -> Vec<u16> {
        let blocks: BlockHashes = (block.headers.iter())
            .map(|entry| (entry.header.shard, entry.header.hash()))
            .collect();
        let is_late = |&validator: &u16| {
            let is_member =
                |shard: &&ShardId| config.shards[shard.index()].committee.contains(&validator);
            2 * blocks.len() > config.shards.len()
                && 2 * self.list_voted_shards(validator, &blocks).len()
                    < blocks.keys().filter(is_member).count()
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
            (shard.final_height, shard.final_hash) = (entry.header.height, entry.header_hash);
            let is_live =
                |header: &Header| can_become_final(header, entry.header.height, entry.header_hash);
            (shard.certificates).retain(|_, pending| is_live(&pending.certified.header));
            (shard.supported).retain(|_, pending| is_live(&pending.certified.header));
            // Its standby must be able to repeat a current certificate with newer inbound data.
            shard.readiness.retain(|_, held| {
                held.certificate.is_none()
                    || (held.term, held.height) != (entry.term, entry.header.height)
                    || !(final_state.clock)
                        .is_older_than(held.complete_master_height, STALE_MASTER_REF_MS)
            });
            for headers in shard.headers.values_mut() {
                headers.retain(|(_, header)| is_live(header));
            }
        }
    }

    /// The time at which to propose the child of `parent`; at or before `now_ms` means now.
    /// Ask again after each insertion and when that time comes. `parent_time_ms` is the parent's time,
    /// or its arrival if that was earlier: a leader must not delay its successor by dating a block ahead.
    pub fn get_proposal_time_ms(
        &self,
        parent: &MasterState,
        parent_time_ms: u64,
        round_trip_ms: u64,
        now_ms: u64,
    ) -> u64 {
        let mut tick_ms = now_ms - now_ms % TICK_MS;
        // The wait for a tick's first block can outlast that tick.
        if !has_block_of_tick(parent, parent_time_ms, tick_ms.saturating_sub(TICK_MS)) {
            tick_ms = tick_ms.saturating_sub(TICK_MS);
        }
        let (mut has_headers, mut arrivals_ms) = (false, Vec::new());
        let (mut awaited_count, mut backlogged_count, mut overdue_count) = (0, 0, 0);
        for (shard, entry) in self.shards.iter().zip(&parent.shards) {
            let pending_tip = shard.select_chain(entry, parent.height, true).pop();
            has_headers |= pending_tip.is_some();
            let tip = pending_tip.map_or(&entry.header, |pending| &pending.certified.header);
            overdue_count += usize::from(pending_tip.is_some() && tip.chain_time_ms < tick_ms);
            if tip.chain_time_ms >= tick_ms {
                arrivals_ms.push(pending_tip.map_or(0, |pending| pending.received_at_ms));
            } else if tip.chain_time_ms >= tick_ms.saturating_sub(2 * TICK_MS) {
                // A shard that has missed two ticks has stopped, and is in neither count.
                match tip.progress.backlog_count {
                    0 => awaited_count += 1,
                    _ => backlogged_count += 1,
                }
            }
        }
        // A shard with a backlog builds a full block or a longest slot, which must not delay the
        // others. It is awaited only until three quarters of the shards are in.
        if 4 * backlogged_count > arrivals_ms.len() + awaited_count + backlogged_count {
            awaited_count += std::mem::take(&mut backlogged_count);
        }
        let scheduled_ms = match (
            has_headers,
            !has_block_of_tick(parent, parent_time_ms, tick_ms),
        ) {
            // Many blocks of an earlier tick must not also wait for this tick's.
            _ if 4 * overdue_count > self.shards.len() => tick_ms,
            (true, true) if awaited_count == 0 => tick_ms,
            (true, false) if awaited_count + backlogged_count == 0 => tick_ms,
            (_, true) => compute_deadline_ms(tick_ms, round_trip_ms, awaited_count, arrivals_ms),
            (true, false) => parent_time_ms + TIMING.follow_up_interval_ms,
            (false, false) => tick_ms + TICK_MS + TIMING.proposal_deadline_ms,
        };
        let failover_ms = self
            .find_failover_time_ms(parent)
            .max(parent.time_ms + TIMING.follow_up_interval_ms);
        scheduled_ms
            .min(failover_ms)
            .min(parent_time_ms + TIMING.max_block_gap_ms)
            .max(parent_time_ms + TIMING.min_block_interval_ms)
    }

    /// Builds the child of `parent`, and the state after it. `parent` must not have ended the epoch.
    pub fn build_block(
        &self,
        config: &Arc<BaseConfig>,
        parent: &MasterState,
        now_ms: u64,
    ) -> (MasterBlock, MasterState) {
        let (mut headers, mut readiness) = (Vec::new(), Vec::new());
        let (chains, bundle) = self.select_chains(config, parent);
        for (shard, chain) in self.shards.iter().zip(chains) {
            // The block size guard allows this many certificates per shard, a statement's included.
            if chain.len() < MAX_UNFINALIZED_BLOCKS {
                let selection = shard.select_readiness(parent);
                readiness.extend(selection.map(|(statement, _)| statement.clone()));
            }
            headers.extend(chain.into_iter().map(|pending| pending.certified.clone()));
        }
        for certified in &mut headers {
            if let Certificate::TickVotes { signers } = &mut certified.certificate {
                let shard = certified.header.shard;
                *signers = bundle.list_signers(shard, &config.shards[shard.index()].committee);
            }
        }
        let config_change = (self.config_change.clone())
            .filter(|signed| parent.prepare_handover(config, &signed.change).is_ok());
        let epoch_end = (self.statements.create_epoch_end(config, parent))
            .filter(|_| config_change.is_none() && self.is_epoch_end_due(parent, &headers, now_ms));
        let content = MasterBlock {
            headers,
            readiness,
            tick_votes: bundle,
            config_change,
            epoch_end,
            ..MasterBlock::default()
        };
        (parent.complete_block(config, now_ms, content))
            .expect("select_chain applies the transition's checks")
    }

    /// Each shard's chain for the child of `parent`, and the tick votes that those need. A block whose
    /// votes do not fit into that bundle is left for the next master block.
    fn select_chains(
        &self,
        config: &BaseConfig,
        parent: &MasterState,
    ) -> (Vec<Vec<&PendingCertificate>>, TickVoteBundle) {
        let mut excluded_shards = ShardSet::default();
        loop {
            let select_chain = |(shard, entry): (_, &ShardEntry)| {
                let allows_tick_votes = !excluded_shards.contains(entry.header.shard);
                PendingShard::select_chain(shard, entry, parent.height, allows_tick_votes)
            };
            let chains = Vec::from_iter(self.shards.iter().zip(&parent.shards).map(select_chain));
            let blocks: BlockHashes = (chains.iter().flatten())
                .map(|pending| &pending.certified)
                .filter(|certified| !certified.certificate.is_standalone())
                .map(|certified| (certified.header.shard, certified.header.hash()))
                .collect();
            match self.tick_votes.create_bundle(config, &blocks) {
                Ok(bundle) => return (chains, bundle),
                Err(shards) => {
                    // If several blocks have all failed, the first is tried alone.
                    let kept_count = usize::from(shards.len() == blocks.len() && blocks.len() > 1);
                    (shards.iter().skip(kept_count))
                        .for_each(|shard| excluded_shards.insert(shard));
                }
            }
        }
    }

    /// Shard blocks that are not final when their epoch ends must be built again. So the end waits for
    /// a block whose `headers` complete the tick, early enough to be final before the next one.
    fn is_epoch_end_due(
        &self,
        parent: &MasterState,
        headers: &[CertifiedHeader],
        now_ms: u64,
    ) -> bool {
        let tick_ms = now_ms - now_ms % TICK_MS;
        let elapsed_ms = (self.statements.sufficient_since_ms)
            .map_or(0, |since_ms| now_ms.saturating_sub(since_ms));
        let is_awaited = |entry: &ShardEntry| {
            let last = (headers.iter()).rfind(|last| last.header.shard == entry.header.shard);
            let tip = last.map_or(&entry.header, |last| &last.header);
            (tick_ms.saturating_sub(2 * TICK_MS)..tick_ms).contains(&tip.chain_time_ms)
        };
        elapsed_ms >= TIMING.epoch_end_timeout_ms
            || (elapsed_ms >= TIMING.epoch_end_delay_ms
                && now_ms <= tick_ms + TIMING.max_epoch_end_offset_ms
                && !parent.shards.iter().any(is_awaited))
    }

    /// Each shard that a held certificate extends in `parent`, with the earliest arrival of one.
    pub fn list_certified_shards<'a>(
        &'a self,
        parent: &'a MasterState,
    ) -> impl Iterator<Item = (ShardId, u64)> {
        let shards = (0..)
            .map(ShardId)
            .zip(self.shards.iter().zip(&parent.shards));
        shards.filter_map(|(shard, (pending, entry))| {
            let children = pending.list_children(&entry.header, entry.header_hash, parent.height);
            let arrivals_ms = children
                .filter(|(_, child)| child.certified.certificate.is_standalone())
                .map(|(_, child)| child.received_at_ms);
            Some((shard, arrivals_ms.min()?))
        })
    }

    /// The shards that `block` omits although a certificate that extends them has been held since
    /// `held_since_ms`.
    pub fn list_omitted_shards(
        &self,
        parent: &MasterState,
        block: &MasterBlock,
        held_since_ms: u64,
    ) -> ShardSet {
        self.list_certified_shards(parent)
            .filter(|&(shard, received_at_ms)| {
                received_at_ms <= held_since_ms && block.get_shard_headers(shard).is_empty()
            })
            .map(|(shard, _)| shard)
            .collect()
    }

    /// Every pending certificate, for forwarding to a new leader.
    pub fn list_certificates(&self) -> impl Iterator<Item = &CertifiedHeader> {
        let pending = self
            .shards
            .iter()
            .flat_map(|shard| shard.certificates.values());
        pending.map(|pending| &pending.certified)
    }

    /// The wall-clock time at which the first ownership timeout expires.
    fn find_failover_time_ms(&self, parent: &MasterState) -> u64 {
        let get_deadline = |(shard, entry): (&PendingShard, &ShardEntry)| {
            let context = parent.get_ownership_context(entry.header.shard);
            match shard.select_readiness(parent) {
                Some((_, ReadinessEffect::SilentOwner)) => {
                    entry.compute_silence_deadline_ms(&context)
                }
                _ => entry.compute_expiry_ms(&context),
            }
        };
        let deadline_ms = self
            .shards
            .iter()
            .zip(&parent.shards)
            .map(get_deadline)
            .min();
        parent.time_ms
            + deadline_ms
                .unwrap_or(0)
                .saturating_sub(parent.clock.now_ms())
    }
}

/// False at or below `final_height`, and for the child of an abandoned block. Such children could
/// otherwise fill [`MAX_PENDING_PER_SHARD`], and keep out the one certificate that extends the shard.
fn can_become_final(header: &Header, final_height: u64, final_hash: Hash) -> bool {
    header.height > final_height + 1
        || (header.height, header.parent_hash) == (final_height + 1, final_hash)
}

/// Whether the chain has a block for the tick at `tick_ms`, or a later one. A block that only has the
/// stragglers of an earlier tick does not count, or each late tick would split the next.
fn has_block_of_tick(state: &MasterState, time_ms: u64, tick_ms: u64) -> bool {
    time_ms >= tick_ms + TIMING.proposal_deadline_ms
        || (time_ms >= tick_ms
            && (state.shards.iter()).any(|entry| entry.header.chain_time_ms >= tick_ms))
}

/// The time of a tick's first block while `awaited_count` shards stay out. A fixed deadline splits
/// a loaded cluster's tick over three blocks (`journal/rated-load.md`), and on a fast cluster makes
/// every shard wait for a slow one (`journal/isolation.md`). The wait grows with `round_trip_ms`, because a
/// straggler's own master block comes a round of votes later (`journal/early-master-ref.md`).
fn compute_deadline_ms(
    tick_ms: u64,
    round_trip_ms: u64,
    awaited_count: usize,
    mut arrivals_ms: Vec<u64>,
) -> u64 {
    let Some(majority_index) = ((arrivals_ms.len() + awaited_count) * 3 / 4).checked_sub(1) else {
        return tick_ms + TIMING.proposal_deadline_ms;
    };
    let latest_ms = tick_ms + TIMING.max_proposal_deadline_ms;
    arrivals_ms.sort_unstable();
    arrivals_ms
        .get(majority_index)
        .map_or(latest_ms, |majority_ms| {
            let timeout_ms = (2 * (majority_ms - arrivals_ms[0]))
                .clamp(
                    TIMING.min_straggler_timeout_ms,
                    TIMING.max_straggler_timeout_ms,
                )
                .max(round_trip_ms / 3);
            (majority_ms + timeout_ms).clamp(tick_ms, latest_ms)
        })
}

impl PendingShard {
    /// The statement that the child of `parent` includes, with its effect.
    fn select_readiness(&self, parent: &MasterState) -> Option<(&Readiness, ReadinessEffect)> {
        self.readiness.values().find_map(|statement| {
            let context = parent.get_ownership_context(statement.shard);
            let effect = parent.shards[statement.shard.index()].find_effect(&context, statement)?;
            (statement.complete_master_height <= parent.height).then_some((statement, effect))
        })
    }

    fn update_support(&mut self, config: &BaseConfig, votes: &TickVotePool, now_ms: u64) {
        let mut previous = std::mem::take(&mut self.supported);
        for &(hash, ref header) in self.headers.values().flatten() {
            let quorum = compute_quorum(config.shards[header.shard.index()].committee.len());
            if votes.count_supporters(header.shard, hash) < quorum
                || self.supported.contains_key(&hash)
            {
                continue;
            }
            let create_certificate = || {
                let certified = CertifiedHeader {
                    header: header.clone(),
                    certificate: Certificate::TickVotes {
                        signers: SignerSet::default(),
                    },
                    certified_at_ms: votes.find_quorum_time_ms(header.shard, hash, quorum)?,
                };
                Some(PendingCertificate {
                    certified,
                    received_at_ms: now_ms,
                })
            };
            let pending = previous.remove(&hash).or_else(create_certificate);
            self.supported
                .extend(pending.map(|pending| (hash, pending)));
        }
    }

    /// The longest chain of certificates that extends `entry`. If `allows_tick_votes`, one of them may
    /// consist of tick votes.
    fn select_chain(
        &self,
        entry: &ShardEntry,
        master_height: u64,
        allows_tick_votes: bool,
    ) -> Vec<&PendingCertificate> {
        let tip = (&entry.header, entry.header_hash);
        let mut chain = self.find_longest_reversed_chain(tip, master_height, allows_tick_votes);
        chain.reverse();
        chain.truncate(MAX_HEADERS_PER_SHARD);
        chain
    }

    /// The certificates form a tree, so this visits each at most once more per supported block.
    fn find_longest_reversed_chain(
        &self,
        (tip, tip_hash): (&Header, Hash),
        master_height: u64,
        allows_tick_votes: bool,
    ) -> Vec<&PendingCertificate> {
        let is_standalone =
            |child: &PendingCertificate| child.certified.certificate.is_standalone();
        self.list_children(tip, tip_hash, master_height)
            .filter(|(_, child)| allows_tick_votes || is_standalone(child))
            .map(|(hash, child)| {
                let tip = (&child.certified.header, hash);
                let allows_tick_votes = allows_tick_votes && is_standalone(child);
                let mut chain =
                    self.find_longest_reversed_chain(tip, master_height, allows_tick_votes);
                chain.push(child);
                chain
            })
            // Tick votes are the cheaper to verify, and the newest of them fit into one bundle.
            .max_by_key(|chain| {
                let time_ms = chain[0].certified.header.chain_time_ms;
                (chain.len(), time_ms, !is_standalone(chain[0]))
            })
            .unwrap_or_default()
    }

    fn list_children<'a>(
        &'a self,
        tip: &Header,
        tip_hash: Hash,
        master_height: u64,
    ) -> impl Iterator<Item = (Hash, &'a PendingCertificate)> {
        let height = tip.height + 1;
        self.certificates
            .range((height, Hash::ZERO)..=(height, Hash([u8::MAX; 32])))
            .map(|(&(_, hash), child)| (hash, child))
            .chain(
                self.supported
                    .iter()
                    .map(|(hash, child)| (*hash, child))
                    .filter(move |(_, child)| child.certified.header.height == height),
            )
            .filter(move |(_, child)| {
                check_extension(tip, &tip_hash, &child.certified.header, master_height).is_ok()
            })
    }
}

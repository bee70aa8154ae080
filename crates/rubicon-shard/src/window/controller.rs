//! An owner's limits on its next block.

use std::collections::VecDeque;

use rubicon_types::{Limits, MAX_UNFINALIZED_BLOCKS, TICK_MS};

use super::{
    allocator::SHARDS_PER_INBOUND_SHARE,
    grant::Grant,
    size::{SIGNATURE_WORK, Size},
};

/// A window is at least this part of `max_block_work`. Less work costs about as much as an empty block.
const MIN_WINDOW_DIVISOR: u64 = 500;
/// How much a block's externals, and its inbound messages, may exceed those of a block that left a
/// backlog. A backlog is spent at once, before a lower grant could arrive.
const EXTERNAL_GROWTH_FACTOR: f64 = 2.0;
const INBOUND_GROWTH_FACTOR: f64 = 1.125;
/// After an outage of several shards, their clients' backlogs arrive and are spent during this many blocks.
const RESUME_BLOCK_COUNT: u64 = 16;
/// A grant near a block's size shows, for this long, that the verifiers lack cores and not bandwidth.
const GRANT_BOUND_MEMORY_MS: u64 = 20 * TICK_MS;
/// A certificate this soon after the tick then shows that they have their cores again.
const RECOVERED_LATENCY_MS: u64 = TICK_MS / 3;
/// A block's size may add this much to the vote time that no size avoids.
const VOTE_TIME_MARGIN_MS: u64 = TICK_MS / 2;
/// With that margin, a block must still be certified well before its attempt times out.
const MAX_FIXED_VOTE_TIME_MS: u64 = 2 * TICK_MS;
/// The number of earlier blocks with whose vote times that of a smaller one is compared.
const COMPARED_BLOCK_COUNT: usize = 6;

/// After a term that ended with a timeout, the next one starts with this part of that block's work.
const SLOW_START_DIVISOR: u64 = 16;
/// Its externals then grow only with the certified blocks, during this many.
const SLOW_START_BLOCK_COUNT: u64 = 100;
const LATE_GROWTH_FACTOR: f64 = 1.125;
/// A third above the work of a payment with one transfer.
const ESTIMATED_EXTERNAL_WORK: u64 = 4 * SIGNATURE_WORK;

/// What kept further externals out of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BindingLimit {
    /// Nothing: no external was waiting.
    None,
    /// `max_external_work` or `max_block_work`.
    BlockWork,
    /// `max_external_bytes`, or the number of batches.
    BlockBytes,
    /// The grant of a quorum of the verifiers.
    QuorumGrant,
    /// The grant of the owner's process.
    OwnerGrant,
    /// The growth since the previous block, which left a backlog.
    Growth,
    /// The decay after late or missing votes.
    Decay,
    /// The speed of the owner's own signature checks.
    OwnerChecks,
    /// The rate of the owner's own link.
    OwnerLink,
}

impl BindingLimit {
    /// The name in logs and metrics.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::BlockWork => "block_work",
            Self::BlockBytes => "block_bytes",
            Self::QuorumGrant => "quorum_grant",
            Self::OwnerGrant => "owner_grant",
            Self::Growth => "growth",
            Self::Decay => "decay",
            Self::OwnerChecks => "owner_checks",
            Self::OwnerLink => "owner_link",
        }
    }
}

/// What the inbound messages of one block took.
#[derive(Clone, Copy, Debug, Default)]
pub struct InboundUsage {
    /// The block's tick.
    pub chain_time_ms: u64,
    /// Their work.
    pub work: u64,
    /// The part of `work` that opened accounts, and that their budget did not count.
    pub opening_work: u64,
    /// Whether they used up their budget.
    pub is_saturated: bool,
    /// Whether more messages remain than the block executed.
    pub is_congested: bool,
}

impl InboundUsage {
    fn get_work_at(self, chain_time_ms: u64) -> u64 {
        if self.chain_time_ms == chain_time_ms {
            self.work
        } else {
            0
        }
    }
}

/// A finished block that has no certificate yet.
struct PendingBlock {
    chain_time_ms: u64,
    /// The higher of its external and its inbound work.
    work: u64,
}

/// The window of one ownership term. Times are on the chain clock.
///
/// It follows the grants. They do not cover the network or the disks, so it also decays while votes
/// are late or missing.
pub struct Window {
    block_limit: Size,
    min_work: u64,
    min_inbound_work: u64,
    owner_grant: Grant,
    quorum_grant: Grant,
    uplink_work: u64,
    shard_count: u64,
    /// The number of shards that may start to spend a backlog at the same time as this one.
    contender_count: u64,
    /// The remaining blocks of [`RESUME_BLOCK_COUNT`].
    resume_block_count: u64,
    /// The external work of the last block, if it left a backlog.
    saturated_external_work: Option<u64>,
    inbound_usage: InboundUsage,
    decayed_work: u64,
    /// Whether `decayed_work` also limits inbound messages, which takes a timeout. Their debits are final,
    /// so delaying them saves no work and only makes the sources refuse payments.
    is_inbound_decayed: bool,
    /// The external work of the last block that the owner's own checks did not cut short.
    proven_external_work: u64,
    /// See [`GRANT_BOUND_MEMORY_MS`].
    grant_bound_until_ms: u64,
    pending: VecDeque<PendingBlock>,
    last_certified_at_ms: u64,
    last_latency_ms: u64,
    /// See [`Self::set_failed_term_count`].
    failed_term_count: u32,
    /// The work of the first block that has timed out since the last certificate.
    timed_out_work: Option<u64>,
    /// The limit on a block's externals during a slow start, and its remaining blocks.
    slow_start: Option<(u64, u64)>,
    /// The work and the vote time of the last few certified blocks.
    recent_votes: VecDeque<(u64, u64)>,
    /// The vote time that blocks of any size have, as with slow disks or distant verifiers; or 0.
    fixed_vote_time_ms: u64,
}

impl Window {
    /// Creates the window of a term that starts while `stalled_shard_count` shards have missed blocks.
    pub fn new(limits: &Limits, shard_count: u8, stalled_shard_count: usize) -> Self {
        Self {
            block_limit: Size {
                bytes: limits.max_external_bytes,
                declared_work: limits.max_external_work,
                ..Size::MAX
            },
            min_work: limits.max_block_work.div_ceil(MIN_WINDOW_DIVISOR),
            min_inbound_work: limits.get_min_inbound_work(),
            owner_grant: Grant::MAX,
            quorum_grant: Grant::MAX,
            uplink_work: u64::MAX,
            shard_count: shard_count.into(),
            contender_count: stalled_shard_count.max(1) as u64,
            resume_block_count: u64::from(stalled_shard_count > 1) * RESUME_BLOCK_COUNT,
            saturated_external_work: Some(0),
            inbound_usage: InboundUsage::default(),
            decayed_work: u64::MAX,
            is_inbound_decayed: false,
            proven_external_work: 0,
            grant_bound_until_ms: 0,
            pending: VecDeque::new(),
            last_certified_at_ms: 0,
            last_latency_ms: 0,
            failed_term_count: 0,
            timed_out_work: None,
            slow_start: None,
            recent_votes: VecDeque::new(),
            fixed_vote_time_ms: 0,
        }
    }

    /// Replaces the block limits, and keeps what the window has measured.
    pub fn set_limits(&mut self, limits: &Limits) {
        Self {
            block_limit: self.block_limit,
            min_work: self.min_work,
            min_inbound_work: self.min_inbound_work,
            ..
        } = Self::new(limits, 0, 0);
    }

    /// Sets the current grants of the owner's process and of the quorum.
    pub fn set_grants(&mut self, owner_grant: Grant, quorum_grant: Grant) {
        (self.owner_grant, self.quorum_grant) = (owner_grant, quorum_grant);
    }

    /// Sets the current [limit](super::UplinkMeter::get_limit) of the owner's link.
    pub fn set_uplink_limit(&mut self, work: u64) {
        self.uplink_work = work;
    }

    /// Records how many earlier terms of this owner ended without a block at the current height. Each
    /// quarters the first block's inbound budget: a term is too short for the decay to find a size that fits.
    pub fn set_failed_term_count(&mut self, count: u32) {
        self.failed_term_count = count;
    }

    /// The work of the block whose certificate has timed out or is overdue, unless it is too small to be the cause.
    pub fn get_timed_out_work(&self, now_ms: u64) -> Option<u64> {
        let overdue =
            (self.pending.front()).filter(|block| block.chain_time_ms + 2 * TICK_MS < now_ms);
        (self.timed_out_work.or(overdue.map(|block| block.work)))
            .filter(|work| *work > self.min_work)
    }

    /// Starts far below the `timed_out_work` of this owner's previous term. One block that is far too
    /// large for the link ends a term, and a block without a backlog lifts the decay.
    /// It still has room for the `external_count` of the shard's last block, which another owner has sent.
    pub fn begin_slow_start(&mut self, timed_out_work: u64, external_count: u32) {
        let carried_work = u64::from(external_count) * ESTIMATED_EXTERNAL_WORK;
        let work = carried_work.max(timed_out_work / SLOW_START_DIVISOR);
        self.slow_start = Some((work, SLOW_START_BLOCK_COUNT));
    }

    /// The limit on the externals of a block.
    pub fn get_limit(&self) -> Size {
        Size {
            total_work: self.find_external_limit().0,
            ..self.block_limit
        }
    }

    /// The limit that leaves the least room for externals like `sample`, in `free_space`.
    pub fn find_binding_limit(&self, free_space: Size, sample: Size) -> BindingLimit {
        let compute_room = |free: u64, sum: u64| free.saturating_mul(sample.count) / sum.max(1);
        let rooms = [
            (
                compute_room(free_space.declared_work, sample.declared_work),
                BindingLimit::BlockWork,
            ),
            (
                compute_room(free_space.bytes, sample.bytes).min(free_space.count),
                BindingLimit::BlockBytes,
            ),
            (
                compute_room(free_space.total_work, sample.total_work),
                self.find_external_limit().1,
            ),
        ];
        rooms[0].min(rooms[1]).min(rooms[2]).1
    }

    fn find_external_limit(&self) -> (u64, BindingLimit) {
        let granted = (
            u64::from(self.quorum_grant.external_work),
            BindingLimit::QuorumGrant,
        )
            .min((
                self.owner_grant.external_work.into(),
                BindingLimit::OwnerGrant,
            ));
        let resumed_work = (self.resume_block_count > 0).then_some(self.proven_external_work);
        let grown_work = grow_work(
            self.saturated_external_work.or(resumed_work),
            EXTERNAL_GROWTH_FACTOR,
        );
        let (work, limit) = granted
            .min((
                grown_work.max(granted.0 / self.contender_count),
                BindingLimit::Growth,
            ))
            .min((self.decayed_work, BindingLimit::Decay))
            .min((
                self.slow_start.map_or(u64::MAX, |(work, _)| work),
                BindingLimit::Decay,
            ));
        (work.max(self.min_work), limit).min((self.uplink_work.max(1), BindingLimit::OwnerLink))
    }

    /// The work budget for the inbound messages of the next block.
    /// They are expected to open as many accounts as those of the last block.
    pub fn get_inbound_budget(&self) -> u64 {
        let work = self.compute_inbound_work();
        (work - self.inbound_usage.opening_work.min(work / 2)).max(self.min_inbound_work)
    }

    fn compute_inbound_work(&self) -> u64 {
        let granted_work = u64::from(
            self.quorum_grant
                .inbound_work
                .min(self.owner_grant.inbound_work),
        );
        let granted_work = granted_work >> (2 * self.failed_term_count.min(16));
        // The first blocks are late whatever their size, and their credits arrive together.
        if self.resume_block_count > 0 {
            return granted_work;
        }
        let InboundUsage {
            work,
            is_saturated,
            is_congested,
            ..
        } = self.inbound_usage;
        // A shorter backlog must be executed at once, or it grows until the sources refuse payments.
        grow_work(
            (is_saturated && is_congested).then_some(work),
            INBOUND_GROWTH_FACTOR,
        )
        .clamp(granted_work / SHARDS_PER_INBOUND_SHARE as u64, granted_work)
        .min(if self.is_inbound_decayed {
            self.decayed_work
        } else {
            u64::MAX
        })
    }

    /// Records what the inbound messages of the newest block took, before or after it was finished.
    pub fn record_inbound_usage(&mut self, usage: InboundUsage) {
        self.inbound_usage = usage;
        if let Some(block) = self.pending.back_mut() {
            block.work = block.work.max(usage.get_work_at(block.chain_time_ms));
        }
    }

    /// Records that the block at `chain_time_ms` has externals of `size`, and was bound by `limit`.
    pub fn finish_block(&mut self, chain_time_ms: u64, size: Size, limit: BindingLimit) {
        self.proven_external_work = match limit {
            BindingLimit::OwnerChecks => self.proven_external_work.max(size.total_work),
            _ => size.total_work,
        };
        self.resume_block_count = self.resume_block_count.saturating_sub(1);
        self.saturated_external_work =
            (limit != BindingLimit::None).then_some(self.proven_external_work);
        if u64::from(self.quorum_grant.external_work) / 2 <= size.total_work {
            self.grant_bound_until_ms = chain_time_ms + GRANT_BOUND_MEMORY_MS;
        }
        if self.resume_block_count == 0 {
            self.contender_count = self.shard_count;
        }
        if self.pending.len() > MAX_UNFINALIZED_BLOCKS {
            self.pending.pop_front();
        }
        let work = size
            .total_work
            .max(self.inbound_usage.get_work_at(chain_time_ms));
        self.pending.push_back(PendingBlock {
            chain_time_ms,
            work,
        });
    }

    /// Records that a quorum has voted for the block at `chain_time_ms`.
    pub fn record_certificate(&mut self, now_ms: u64, chain_time_ms: u64) {
        self.pending
            .retain(|block| block.chain_time_ms >= chain_time_ms);
        let Some(block) = (self.pending).pop_front_if(|block| block.chain_time_ms == chain_time_ms)
        else {
            return;
        };
        (self.failed_term_count, self.timed_out_work) = (0, None);
        let latency_ms = now_ms.saturating_sub(chain_time_ms);
        // One late block is not a trend, and neither are the blocks that catch up after it.
        let is_falling_behind =
            latency_ms >= self.last_latency_ms && self.last_latency_ms > TICK_MS;
        // A block is sealed once its parent is certified.
        let vote_time_ms = now_ms.saturating_sub(chain_time_ms.max(self.last_certified_at_ms));
        self.update_fixed_vote_time(block.work, vote_time_ms);
        let is_size_harmless = self.fixed_vote_time_ms > 0
            && vote_time_ms <= self.fixed_vote_time_ms + VOTE_TIME_MARGIN_MS;
        // A late certificate shows no room for twice the work, unless blocks of any size are late.
        let growth_factor = match latency_ms <= TICK_MS || is_size_harmless {
            true => EXTERNAL_GROWTH_FACTOR,
            false => LATE_GROWTH_FACTOR,
        };
        self.slow_start = self.slow_start.and_then(|(work, block_count)| {
            let grown_work = grow_work(Some(block.work), growth_factor);
            Some((work.max(grown_work), block_count.checked_sub(1)?))
        });
        if is_size_harmless
            || (latency_ms <= RECOVERED_LATENCY_MS && chain_time_ms < self.grant_bound_until_ms)
        {
            self.decayed_work = u64::MAX;
        } else if is_falling_behind || block.work >= self.decayed_work.max(self.min_work) {
            // The work that was certified per tick, corrected by half of the distance to a latency of one tick.
            let interval_ms = now_ms
                .saturating_sub(self.last_certified_at_ms)
                .max(TICK_MS);
            let corrected_ms = (3 * TICK_MS).saturating_sub(latency_ms) / 2;
            self.decayed_work =
                (block.work.saturating_mul(corrected_ms) / interval_ms).max(block.work / 2);
        } else if latency_ms <= TICK_MS
            && self.saturated_external_work.is_none()
            && !self.inbound_usage.is_saturated
        {
            self.decayed_work = u64::MAX;
        }
        self.is_inbound_decayed &= self.decayed_work < u64::MAX;
        (self.last_certified_at_ms, self.last_latency_ms) = (now_ms, latency_ms);
    }

    /// If a far smaller block is certified no sooner, a further decay would only refuse payments.
    fn update_fixed_vote_time(&mut self, work: u64, vote_time_ms: u64) {
        let is_faster = |time_ms: u64| time_ms < self.fixed_vote_time_ms / 2;
        if vote_time_ms <= RECOVERED_LATENCY_MS
            || (self.recent_votes.iter()).all(|(_, time_ms)| is_faster(*time_ms))
        {
            self.fixed_vote_time_ms = 0;
        }
        let is_no_faster = |&(larger_work, time_ms): &(u64, u64)| {
            work <= (larger_work / 3).max(2 * self.min_work)
                && vote_time_ms >= time_ms.max(TICK_MS) * 3 / 4
                && time_ms >= TICK_MS * 3 / 4
        };
        if self.decayed_work < u64::MAX && self.recent_votes.iter().any(is_no_faster) {
            self.fixed_vote_time_ms =
                vote_time_ms.clamp(self.fixed_vote_time_ms, MAX_FIXED_VOTE_TIME_MS);
        }
        self.recent_votes.push_front((work, vote_time_ms));
        self.recent_votes.truncate(COMPARED_BLOCK_COUNT);
    }

    /// Records that the blocks without a certificate were abandoned. If `is_master_live`, the
    /// validators were running, so the oldest block may have been too large for them.
    pub fn abandon_blocks(&mut self, is_master_live: bool) {
        if let Some(block) = self.pending.front().filter(|_| is_master_live) {
            (self.decayed_work, self.resume_block_count) = (block.work / 2, 0);
            self.is_inbound_decayed = true;
            self.timed_out_work.get_or_insert(block.work);
        }
        self.saturated_external_work = Some(0);
        self.pending.clear();
    }
}

fn grow_work(saturated_work: Option<u64>, factor: f64) -> u64 {
    saturated_work.map_or(u64::MAX, |work| (work as f64 * factor) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRANTED_WORK: u64 = 6_400_000;

    /// A window of one of 64 shards, and the chain time of its last block.
    struct Owner(Window, u64);

    impl Owner {
        fn new(stalled_shard_count: usize) -> Self {
            let mut window = Window::new(&Limits::default(), 64, stalled_shard_count);
            window.set_grants(
                Grant::MAX,
                Grant::from_bits(GRANTED_WORK << 32 | GRANTED_WORK),
            );
            Self(window, 0)
        }

        /// Finishes a block with as much of `offered_work` as fits.
        fn build_block(&mut self, offered_work: u64) -> (u64, BindingLimit) {
            let (total_work, limit) =
                (offered_work, BindingLimit::None).min(self.0.find_external_limit());
            self.1 += TICK_MS;
            self.0.finish_block(
                self.1,
                Size {
                    total_work,
                    ..Size::default()
                },
                limit,
            );
            (total_work, limit)
        }

        fn run_block(&mut self, offered_work: u64, latency_ms: u64) -> (u64, BindingLimit) {
            let block = self.build_block(offered_work);
            self.0.record_certificate(self.1 + latency_ms, self.1);
            block
        }
    }

    #[test]
    fn step_from_idle_gets_the_whole_grant_except_just_after_a_common_outage() {
        let whole_grant = (GRANTED_WORK, BindingLimit::QuorumGrant);
        for (stalled_shard_count, idle_block_count, expected) in [
            (1, 1, whole_grant),
            (
                64,
                RESUME_BLOCK_COUNT - 1,
                (GRANTED_WORK / 64, BindingLimit::Growth),
            ),
            (64, RESUME_BLOCK_COUNT, whole_grant),
        ] {
            let mut owner = Owner::new(stalled_shard_count);
            for _ in 0..idle_block_count {
                owner.run_block(0, 50);
            }
            assert_eq!(owner.run_block(u64::MAX, 50), expected);
        }
    }

    #[test]
    fn idle_blocks_after_a_common_outage_end_the_decay_and_keep_the_share() {
        for stalled_shard_count in [2, 64] {
            let mut owner = Owner::new(stalled_shard_count);
            for latency_ms in [1_100, 1_400, 50] {
                owner.run_block(0, latency_ms);
            }
            let expected_work = GRANTED_WORK / stalled_shard_count as u64;
            assert_eq!(
                owner.run_block(u64::MAX, 50),
                (expected_work, BindingLimit::Growth)
            );
        }
    }

    #[test]
    fn late_blocks_after_a_common_outage_keep_the_inbound_grant_unless_one_times_out() {
        let mut owner = Owner::new(64);
        for latency_ms in [1_100, 1_400] {
            owner.run_block(20_000, latency_ms);
        }
        assert_eq!(owner.0.find_external_limit().1, BindingLimit::Decay);
        assert_eq!(owner.0.get_inbound_budget(), GRANTED_WORK);
        owner.build_block(20_000);
        owner.0.abandon_blocks(true);
        assert_eq!(owner.0.get_inbound_budget(), owner.0.min_inbound_work);
    }

    #[test]
    fn shards_that_restart_together_start_at_an_equal_share_and_double() {
        let mut owner = Owner::new(64);
        for expected in [100_000, 200_000, 400_000] {
            assert_eq!(
                owner.run_block(u64::MAX, 50),
                (expected, BindingLimit::Growth)
            );
        }
        assert_eq!(Owner::new(1).build_block(u64::MAX).0, GRANTED_WORK);
    }

    #[test]
    fn late_block_and_those_that_catch_up_keep_the_window() {
        let mut owner = Owner::new(1);
        for latency_ms in [50, 1_700, 1_200, 700] {
            owner.run_block(100_000, latency_ms);
            assert_eq!(owner.0.get_limit().total_work, GRANTED_WORK);
        }
    }

    #[test]
    fn decay_ends_at_the_first_quick_certificate_after_a_shortage_of_cores() {
        let mut owner = Owner::new(1);
        for latency_ms in [50, 1_000, 1_500, 2_000] {
            owner.run_block(u64::MAX, latency_ms);
        }
        assert_eq!(
            owner.run_block(u64::MAX, 200),
            (GRANTED_WORK / 4, BindingLimit::Decay)
        );
        assert_eq!(
            owner.run_block(u64::MAX, 200),
            (GRANTED_WORK / 2, BindingLimit::Growth)
        );
    }

    #[test]
    fn block_that_the_owners_checks_cut_short_does_not_restart_the_growth() {
        let mut owner = Owner::new(1);
        owner.run_block(1_000_000, 50);
        (owner.0).finish_block(2 * TICK_MS, Size::default(), BindingLimit::OwnerChecks);
        assert_eq!(owner.0.get_limit().total_work, 2_000_000);
    }

    #[test]
    fn late_empty_blocks_leave_no_decay_behind() {
        let mut owner = Owner::new(1);
        for latency_ms in [700, 800, 50] {
            owner.run_block(0, latency_ms);
        }
        assert_eq!(owner.0.get_limit().total_work, GRANTED_WORK);
    }

    #[test]
    fn window_converges_on_a_bottleneck_that_no_grant_covers_and_recovers() {
        const LINK_WORK_PER_MS: u64 = 1_000;
        let (mut owner, mut busy_until_ms) = (Owner::new(1), 0);
        for index in 0..40 {
            busy_until_ms = owner.1.max(busy_until_ms);
            let (work, limit) = owner.build_block(2 * LINK_WORK_PER_MS * TICK_MS);
            busy_until_ms += work / LINK_WORK_PER_MS;
            owner
                .0
                .record_certificate(busy_until_ms.max(owner.1) + 100, owner.1);
            if index >= 20 {
                assert_eq!(limit, BindingLimit::Decay);
                assert!(
                    (work / LINK_WORK_PER_MS).abs_diff(TICK_MS) < 30,
                    "block {index} has work {work}"
                );
            }
        }
        owner.run_block(1_000, 50);
        assert_eq!(owner.0.get_limit().total_work, GRANTED_WORK);
    }

    #[test]
    fn window_ignores_a_vote_time_that_no_size_avoids() {
        const LINK_WORK_PER_MS: u64 = 1_000;
        for (offered_work, expected_limit) in [
            (200_000, BindingLimit::None),
            (u64::MAX, BindingLimit::Decay),
        ] {
            let (mut owner, mut certified_at_ms, mut blocks) = (Owner::new(1), 0, Vec::new());
            for _ in 0..60 {
                owner.1 = owner
                    .1
                    .max((certified_at_ms / TICK_MS).saturating_sub(1) * TICK_MS);
                let (work, limit) = owner.build_block(offered_work);
                certified_at_ms = owner.1.max(certified_at_ms) + 700 + work / LINK_WORK_PER_MS;
                owner.0.record_certificate(certified_at_ms, owner.1);
                blocks.push((work, limit));
            }
            let (work, limits): (Vec<_>, Vec<_>) = blocks[20..].iter().copied().unzip();
            assert!(limits.contains(&expected_limit), "{blocks:?}");
            assert!(work.iter().sum::<u64>() / 40 >= 200_000, "{blocks:?}");
            assert!(work.iter().all(|work| *work <= 1_600_000), "{blocks:?}");
        }
    }

    #[test]
    fn inbound_budget_grows_slowly_only_while_the_shard_is_congested() {
        for (is_congested, expected) in [(false, GRANTED_WORK), (true, 1_800_000)] {
            let mut owner = Owner::new(1);
            owner.0.record_inbound_usage(InboundUsage {
                chain_time_ms: 0,
                work: 1_600_000,
                opening_work: 0,
                is_saturated: true,
                is_congested,
            });
            assert_eq!(owner.0.get_inbound_budget(), expected);
        }
    }

    #[test]
    fn credits_that_open_accounts_stay_within_the_inbound_grant() {
        let (mut owner, mut work) = (Owner::new(1), 0);
        for _ in 0..6 {
            let credit_count = owner.0.get_inbound_budget() / 29;
            work = credit_count * (29 + 11);
            owner.0.record_inbound_usage(InboundUsage {
                work,
                opening_work: credit_count * 11,
                is_saturated: true,
                ..InboundUsage::default()
            });
        }
        assert!(work.abs_diff(GRANTED_WORK) < GRANTED_WORK / 100, "{work}");
    }

    #[test]
    fn failed_terms_shrink_the_inbound_budget_until_a_block_is_certified() {
        let mut owner = Owner::new(1);
        owner.0.set_failed_term_count(2);
        assert_eq!(owner.0.get_inbound_budget(), GRANTED_WORK / 16);
        owner.run_block(0, 50);
        assert_eq!(owner.0.get_inbound_budget(), GRANTED_WORK);
    }

    #[test]
    fn retries_halve_the_inbound_budget_only_while_the_master_chain_runs() {
        for (is_master_live, expected) in [(true, GRANTED_WORK / 4), (false, GRANTED_WORK)] {
            let mut owner = Owner::new(1);
            for _ in 0..2 {
                let work = owner.0.get_inbound_budget();
                owner.build_block(0);
                owner.0.record_inbound_usage(InboundUsage {
                    chain_time_ms: owner.1,
                    work,
                    opening_work: 0,
                    is_saturated: true,
                    is_congested: true,
                });
                owner.0.abandon_blocks(is_master_live);
            }
            assert_eq!(owner.0.get_inbound_budget(), expected);
        }
    }
}

//! The part of the window that follows the verifiers' storage times. No grant covers their links and disks.

use std::collections::VecDeque;

use rubicon_types::{MAX_UNFINALIZED_BLOCKS, TICK_MS};

use super::growth::{EXTERNAL_GROWTH_FACTOR, grow_work};
use crate::window::SIGNATURE_WORK;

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

/// A finished block that has no certificate yet.
struct PendingBlock {
    chain_time_ms: u64,
    /// The higher of its external and its inbound work.
    work: u64,
}

pub(super) struct Decay {
    decayed_work: u64,
    /// Whether `decayed_work` also limits inbound messages, which takes a timeout. Their debits are final,
    /// so delaying them saves no work and only makes the sources refuse payments.
    is_inbound_decayed: bool,
    /// See [`GRANT_BOUND_MEMORY_MS`].
    grant_bound_until_ms: u64,
    pending: VecDeque<PendingBlock>,
    last_certified_at_ms: u64,
    last_latency_ms: u64,
    /// The work of the first block that has timed out since the last certificate.
    timed_out_work: Option<u64>,
    /// The number of timeouts since then, whether or not the master chain was live.
    timeout_count: u32,
    /// The limit on a block's externals during a slow start, and its remaining blocks.
    slow_start: Option<(u64, u64)>,
    /// The work and the vote time of the last few certified blocks.
    recent_votes: VecDeque<(u64, u64)>,
    /// The vote time that blocks of any size have, as with slow disks or distant verifiers; or 0.
    fixed_vote_time_ms: u64,
}

impl Default for Decay {
    fn default() -> Self {
        Self {
            decayed_work: u64::MAX,
            is_inbound_decayed: false,
            grant_bound_until_ms: 0,
            pending: VecDeque::new(),
            last_certified_at_ms: 0,
            last_latency_ms: 0,
            timed_out_work: None,
            timeout_count: 0,
            slow_start: None,
            recent_votes: VecDeque::new(),
            fixed_vote_time_ms: 0,
        }
    }
}

impl Decay {
    pub fn get_external_limit(&self) -> u64 {
        (self.slow_start).map_or(self.decayed_work, |(work, _)| work.min(self.decayed_work))
    }

    pub fn get_inbound_limit(&self) -> u64 {
        match self.is_inbound_decayed {
            true => self.decayed_work,
            false => u64::MAX,
        }
    }

    /// The work of the block whose certificate has timed out or is overdue.
    pub fn get_timed_out_work(&self, now_ms: u64) -> Option<u64> {
        let overdue =
            (self.pending.front()).filter(|block| block.chain_time_ms + 2 * TICK_MS < now_ms);
        self.timed_out_work.or(overdue.map(|block| block.work))
    }

    /// See [`Window::begin_slow_start`](super::Window::begin_slow_start).
    pub fn begin_slow_start(&mut self, timed_out_work: u64, external_count: u32) {
        let carried_work = u64::from(external_count) * ESTIMATED_EXTERNAL_WORK;
        let work = carried_work.max(timed_out_work / SLOW_START_DIVISOR);
        self.slow_start = Some((work, SLOW_START_BLOCK_COUNT));
    }

    /// Adds the finished block at `chain_time_ms`.
    pub fn add_block(&mut self, chain_time_ms: u64, work: u64, is_near_grant: bool) {
        if is_near_grant {
            self.grant_bound_until_ms = chain_time_ms + GRANT_BOUND_MEMORY_MS;
        }
        if self.pending.len() > MAX_UNFINALIZED_BLOCKS {
            self.pending.pop_front();
        }
        self.pending.push_back(PendingBlock {
            chain_time_ms,
            work,
        });
    }

    /// Raises the work of the newest block to `work`, if that block is at `chain_time_ms`.
    pub fn raise_work(&mut self, chain_time_ms: u64, work: u64) {
        if let Some(block) =
            (self.pending.back_mut()).filter(|block| block.chain_time_ms == chain_time_ms)
        {
            block.work = block.work.max(work);
        }
    }

    /// Records that a quorum had stored the block at `chain_time_ms` by `stored_at_ms`. Returns whether
    /// that block was pending. No window is below `min_work`.
    pub fn record_certificate(
        &mut self,
        stored_at_ms: u64,
        chain_time_ms: u64,
        min_work: u64,
        has_backlog: bool,
    ) -> bool {
        self.pending
            .retain(|block| block.chain_time_ms >= chain_time_ms);
        let Some(block) = (self.pending).pop_front_if(|block| block.chain_time_ms == chain_time_ms)
        else {
            return false;
        };
        (self.timed_out_work, self.timeout_count) = (None, 0);
        let latency_ms = stored_at_ms.saturating_sub(chain_time_ms);
        // One late block is not a trend, and neither are the blocks that catch up after it.
        let is_falling_behind =
            latency_ms >= self.last_latency_ms && self.last_latency_ms > TICK_MS;
        // A block is sealed once its parent is certified.
        let vote_time_ms =
            stored_at_ms.saturating_sub(chain_time_ms.max(self.last_certified_at_ms));
        self.update_fixed_vote_time(block.work, vote_time_ms, min_work);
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
        } else if is_falling_behind || block.work >= self.decayed_work.max(min_work) {
            // The work that was certified per tick, corrected by half of the distance to a latency of one tick.
            let interval_ms = stored_at_ms
                .saturating_sub(self.last_certified_at_ms)
                .max(TICK_MS);
            let corrected_ms = (3 * TICK_MS).saturating_sub(latency_ms) / 2;
            self.decayed_work =
                (block.work.saturating_mul(corrected_ms) / interval_ms).max(block.work / 2);
        } else if latency_ms <= TICK_MS && !has_backlog {
            self.decayed_work = u64::MAX;
        }
        self.is_inbound_decayed &= self.decayed_work < u64::MAX;
        (self.last_certified_at_ms, self.last_latency_ms) = (stored_at_ms, latency_ms);
        true
    }

    /// If a far smaller block is certified no sooner, a further decay would only refuse payments.
    fn update_fixed_vote_time(&mut self, work: u64, vote_time_ms: u64, min_work: u64) {
        let is_faster = |time_ms: u64| time_ms < self.fixed_vote_time_ms / 2;
        if vote_time_ms <= RECOVERED_LATENCY_MS
            || (self.recent_votes.iter()).all(|(_, time_ms)| is_faster(*time_ms))
        {
            self.fixed_vote_time_ms = 0;
        }
        let is_no_faster = |&(larger_work, time_ms): &(u64, u64)| {
            work <= (larger_work / 3).max(2 * min_work)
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

    /// Starts slowly if the oldest pending block is not the first to time out, and is larger than the last certified
    /// ones. A verifier that both the shard and the master chain need may be behind a slow link,
    /// which each further attempt would fill with the whole backlog.
    pub fn record_timeout(&mut self) {
        self.timeout_count += 1;
        if self.timeout_count > 1
            && let Some(oldest) = self.pending.front()
            && let Some(certified_work) = self.recent_votes.iter().map(|&(work, _)| work).max()
            && oldest.work > certified_work
        {
            let work = certified_work.max(oldest.work / SLOW_START_DIVISOR);
            self.slow_start = Some((work, SLOW_START_BLOCK_COUNT));
        }
    }

    /// Forgets the pending blocks. If `is_master_live`, it halves the oldest one's work, and returns true.
    pub fn abandon_blocks(&mut self, is_master_live: bool) -> bool {
        let oldest = self.pending.drain(..).next().filter(|_| is_master_live);
        if let Some(block) = &oldest {
            (self.decayed_work, self.is_inbound_decayed) = (block.work / 2, true);
            self.timed_out_work.get_or_insert(block.work);
        }
        oldest.is_some()
    }
}

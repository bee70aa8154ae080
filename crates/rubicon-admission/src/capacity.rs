//! How much work a tick may admit, and when queued payments are flushed to the verifiers.

use rubicon_replica::FLUSH_OFFSETS_MS;
use rubicon_types::{Limits, TICK_MS};

use crate::check::Candidate;

/// The time from tick to certificate above which the committee counts as overloaded. The cadence
/// itself holds up to [`TICK_MS`].
const SLOW_CERTIFICATION_MS: u64 = 450;
/// The budget grows only while certificates are faster than this.
const FAST_CERTIFICATION_MS: u64 = 350;
/// The budget always covers this many single transfers. They cost less than an empty block does,
/// so a slower committee has another cause.
const MIN_BUDGET_PAYMENTS: u64 = 256;

/// Nor does it fall below this part of the block's inbound messages, which admission here cannot slow.
const INBOUND_FLOOR_DIVISOR: u64 = 4;

/// A flush's reserve for short queues is this part of the last tick's admitted work. The four
/// flushes of a tick get half of it at most, so admission still dies down in a lasting pause.
const RESERVE_DIVISOR: u64 = 8;

/// This part of a block stays free until the last flush, for clients that arrive after a flood.
const LATE_SPACE_DIVISOR: u64 = 8;

const MIN_LEAD_US: u64 = 3_000;
const MAX_LEAD_US: u64 = 40_000;
/// How long a payment whose sequence number leaves a gap waits for a slower predecessor.
const MAX_GAP_WAIT_US: u64 = 60_000;

/// What payments count against a block's two limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Size {
    pub work: u64,
    pub bytes: u64,
}

impl Size {
    pub fn of(candidate: &Candidate) -> Self {
        // A recheck has no work, and cannot enter a block.
        let bytes = if candidate.work > 0 {
            candidate.payment.as_bytes().len()
        } else {
            0
        };
        Self {
            work: candidate.work,
            bytes: bytes as u64,
        }
    }

    pub fn fits_in(self, other: Self) -> bool {
        self.work <= other.work && self.bytes <= other.bytes
    }

    pub fn saturating_add(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    pub fn saturating_sub(self, other: Self) -> Self {
        self.combine(other, u64::saturating_sub)
    }

    fn combine(self, other: Self, operation: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            work: operation(self.work, other.work),
            bytes: operation(self.bytes, other.bytes),
        }
    }
}

/// What one batch may take from the queue.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Allowance {
    /// The last payment may exceed this.
    pub work: u64,
    /// No payment may exceed this, except the first one of an empty block.
    pub space: Size,
    pub is_block_empty: bool,
}

/// Keeps a tick's payments within one block. The replica's pool is first in, first out, so any excess
/// would delay every client, whatever its share.
pub(crate) struct BlockSpace {
    limit: Size,
    admitted: Size,
    /// What the last tick with any payments admitted.
    previous: Size,
    is_last_flush: bool,
}

impl BlockSpace {
    pub fn new(limits: &Limits) -> Self {
        Self {
            limit: Size {
                work: limits.max_external_work,
                bytes: limits.max_external_bytes,
            },
            admitted: Size::default(),
            previous: Size::default(),
            is_last_flush: false,
        }
    }

    pub fn start_phase(&mut self, phase: Phase) {
        self.is_last_flush = phase == Phase::LastFlush;
        if phase == Phase::Tick && self.admitted.work > 0 {
            self.previous = std::mem::take(&mut self.admitted);
        }
    }

    pub fn record_admission(&mut self, size: Size) {
        self.admitted = self.admitted.saturating_add(size);
    }

    /// Limits `work` to the free space. The replica's `pool_work` exceeds the admitted work when blocks
    /// are late; its bytes are estimated from the recent payments.
    pub fn get_allowance(&self, work: u64, pool_work: u64, checking: Size) -> Allowance {
        let recent = self.admitted.saturating_add(self.previous);
        let late_work = pool_work.saturating_sub(self.admitted.work);
        let late = Size {
            work: late_work,
            bytes: late_work.saturating_mul(recent.bytes) / recent.work.max(1),
        };
        let used = self.admitted.saturating_add(late).saturating_add(checking);
        let space = self
            .limit
            .combine(used, |limit, used| match self.is_last_flush {
                true => limit.saturating_sub(used),
                false => (limit - limit / LATE_SPACE_DIVISOR).saturating_sub(used),
            });
        Allowance {
            work,
            space,
            is_block_empty: used.work == 0,
        }
    }
}

/// The declared work that one tick may admit, adapted to the committee's speed.
pub(crate) struct WorkBudget {
    transfer_work: u64,
    max_work: u64,
    budget: u64,
    /// What the replicas can execute in the next block.
    block_limit: u64,
    admitted_work: u64,
    /// The work admitted in the previous tick, which the last certificate covers.
    block_work: u64,
    certification_ms: u64,
    was_slow: bool,
}

impl WorkBudget {
    /// Starts at one shard's part of `max_work`. After an outage all shards start at once, each
    /// with a backlog, and they share the verifiers (`journal/cluster-rehearsal.md`).
    pub fn new(max_work: u64, transfer_work: u64, shard_count: u8) -> Self {
        Self {
            transfer_work,
            max_work,
            budget: max_work.div_ceil(shard_count.into()),
            block_limit: max_work,
            admitted_work: 0,
            block_work: 0,
            certification_ms: 0,
            was_slow: false,
        }
    }

    pub fn budget(&self) -> u64 {
        self.budget.min(self.block_limit)
    }

    pub fn set_block_limit(&mut self, max_pool_work: Option<u64>) {
        self.block_limit = max_pool_work.unwrap_or(self.max_work);
    }

    /// What is left of this tick's budget. `pool_work` exceeds the admitted work when blocks are late.
    pub fn get_available_work(&self, pool_work: u64) -> u64 {
        self.budget()
            .saturating_sub(self.admitted_work.max(pool_work))
    }

    /// What short queues may take at one flush while the budget is used up or the verifiers have
    /// asked for a pause, as a count of single transfers and as work.
    pub fn get_reserve(&self) -> (usize, u64) {
        let work = self.block_work.min(self.budget()) / RESERVE_DIVISOR;
        ((work / self.transfer_work) as usize, work)
    }

    pub fn record_admission(&mut self, work: u64) {
        self.admitted_work += work;
    }

    /// Records, just before a tick, how long the last block took to certify, or has taken so far.
    pub fn record_certification(&mut self, certification_ms: u64) {
        self.certification_ms = certification_ms;
    }

    /// Adapts the budget and renews it. The last final block executed `internal_count` inbound messages.
    pub fn start_tick(&mut self, internal_count: u32) {
        let certification_ms = self.certification_ms;
        let is_slow = certification_ms > SLOW_CERTIFICATION_MS;
        if is_slow && self.was_slow {
            // A stall admits nothing, and so says nothing about the capacity.
            if self.block_work > 0 {
                let percent = (SLOW_CERTIFICATION_MS * 100 / certification_ms).clamp(70, 90);
                self.budget = self.budget.min(self.block_work.max(self.budget / 4)) * percent / 100;
            }
        } else if certification_ms < FAST_CERTIFICATION_MS {
            // Far from the limit, as after a stall, the budget doubles; near it, it grows by 5%.
            let percent = (FAST_CERTIFICATION_MS * 100 / certification_ms.max(1)).clamp(105, 200);
            self.budget = self.budget.saturating_mul(percent) / 100;
        }
        let min_payments =
            MIN_BUDGET_PAYMENTS.max(u64::from(internal_count) / INBOUND_FLOOR_DIVISOR);
        self.budget = self
            .budget
            .max(min_payments * self.transfer_work)
            .min(self.max_work);
        self.was_slow = is_slow;
        self.block_work = std::mem::take(&mut self.admitted_work);
    }
}

/// A point of the flush schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// A new interval starts.
    Tick,
    Flush,
    /// The flush that must reach the replica just before the tick.
    LastFlush,
}

/// Flush times aligned to the tick. Whatever misses the last flush waits a whole interval, so its
/// lead follows the measured duration of a flush.
pub(crate) struct FlushSchedule {
    lead_us: u64,
}

impl FlushSchedule {
    pub fn new() -> Self {
        Self {
            lead_us: 2 * MIN_LEAD_US,
        }
    }

    /// The first point after `now_ms`.
    pub fn find_next(&self, now_ms: u64) -> (u64, Phase) {
        let offset_ms = now_ms % TICK_MS;
        let last_offset_ms = TICK_MS - self.lead_us.div_ceil(1000);
        let regular_offset_ms = (FLUSH_OFFSETS_MS.into_iter())
            .find(|flush_ms| *flush_ms > offset_ms)
            .unwrap_or(TICK_MS);
        let (next_offset_ms, phase) = match offset_ms {
            _ if offset_ms >= last_offset_ms => (TICK_MS, Phase::Tick),
            _ if regular_offset_ms >= last_offset_ms => (last_offset_ms, Phase::LastFlush),
            _ => (regular_offset_ms, Phase::Flush),
        };
        (now_ms - offset_ms + next_offset_ms, phase)
    }

    /// The current wait for a gap to be filled. It falls to zero at the last flush, so it adds no latency.
    pub fn get_gap_wait_us(&self, now_ms: u64) -> u64 {
        let remaining_us =
            ((TICK_MS - now_ms % TICK_MS) * 1000).saturating_sub(self.lead_us + 1_000);
        MAX_GAP_WAIT_US.min(remaining_us / 2)
    }

    /// Records the time from a last flush's scheduled start to the release of its payments.
    pub fn record_flush(&mut self, duration_us: u64) {
        let needed_us = (duration_us + duration_us / 4 + 1_000).clamp(MIN_LEAD_US, MAX_LEAD_US);
        // A miss costs a whole flush an interval, so the lead rises at once and falls slowly.
        self.lead_us = needed_us.max(self.lead_us - self.lead_us / 32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers unlimited load to a committee that certifies `work_per_ms`. Returns the last certification time.
    fn run_ticks(budget: &mut WorkBudget, tick_count: usize, work_per_ms: u64) -> u64 {
        let mut certification_ms = 0;
        for _ in 0..tick_count {
            budget.record_admission(budget.get_available_work(0));
            certification_ms = budget.block_work / work_per_ms;
            budget.record_certification(certification_ms);
            budget.start_tick(0);
        }
        certification_ms
    }

    #[test]
    fn budget_converges_below_the_tick_and_recovers() {
        let mut budget = WorkBudget::new(600_000, 20, 1);
        run_ticks(&mut budget, 20, 100);
        for _ in 0..50 {
            let certification_ms = run_ticks(&mut budget, 1, 100);
            assert!(
                (300..TICK_MS).contains(&certification_ms),
                "{certification_ms} ms"
            );
        }
        run_ticks(&mut budget, 6, 100_000);
        assert_eq!(budget.budget(), 600_000);
    }

    #[test]
    fn new_term_starts_at_its_share_and_doubles_while_certificates_are_fast() {
        let mut budget = WorkBudget::new(640_000, 20, 64);
        assert_eq!(budget.budget(), 10_000);
        run_ticks(&mut budget, 6, 100_000);
        assert_eq!(budget.budget(), 640_000);
    }

    #[test]
    fn inbound_load_does_not_starve_the_shards_own_senders() {
        let mut budget = WorkBudget::new(600_000, 20, 1);
        for _ in 0..20 {
            budget.record_admission(6_000);
            budget.record_certification(500);
            budget.start_tick(24_000);
        }
        assert_eq!(budget.budget(), 6_000 * 20);
    }

    #[test]
    fn one_slow_certificate_keeps_the_budget() {
        let mut budget = WorkBudget::new(600_000, 20, 1);
        budget.record_certification(2_000);
        budget.start_tick(0);
        assert_eq!(budget.get_available_work(100_000), 500_000);
    }

    #[test]
    fn block_keeps_an_eighth_for_the_last_flush_and_counts_late_bytes() {
        let limits = Limits {
            max_external_work: 800,
            max_external_bytes: 8_000,
            ..Limits::default()
        };
        let mut space = BlockSpace::new(&limits);
        space.record_admission(Size {
            work: 100,
            bytes: 7_000,
        });
        let free_bytes = [
            (Phase::Flush, 100),
            (Phase::LastFlush, 100),
            (Phase::Tick, 50),
        ]
        .map(|(phase, pool_work)| {
            space.start_phase(phase);
            space
                .get_allowance(1, pool_work, Size::default())
                .space
                .bytes
        });
        assert_eq!(free_bytes, [0, 1_000, 3_500]);
    }

    #[test]
    fn schedule_flushes_four_times_and_last_before_the_tick() {
        let mut schedule = FlushSchedule::new();
        schedule.record_flush(8_000);
        let points = std::iter::successors(Some(schedule.find_next(1_200)), |(at_ms, _)| {
            Some(schedule.find_next(*at_ms))
        });
        let expected = [
            (1_400, Phase::Flush),
            (1_580, Phase::Flush),
            (1_720, Phase::Flush),
            (1_789, Phase::LastFlush),
            (1_800, Phase::Tick),
        ];
        assert_eq!(points.take(5).collect::<Vec<_>>(), expected);
    }
}

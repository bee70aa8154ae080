//! When queued externals are checked, so that they are ready for the owner's flushes.

use rubicon_types::{ShardId, TICK_MS};

use crate::window::{FLUSH_COUNT, compute_paced_fraction, list_flush_offsets_ms};

/// The limit on how long before a flush its checks start.
const MAX_LEAD_MS: u64 = 40;
/// How long an external whose sequence number leaves a gap waits for a slower predecessor.
const MAX_GAP_WAIT_MS: u64 = 60;

/// The *steps* of a tick: its start, and one point ahead of each flush. At a step, everything that is
/// queued becomes due, and more of the window may be spent. Whatever misses the last flush waits a
/// whole tick, so the lead follows the measured duration of the checks.
pub(super) struct FlushSchedule {
    flush_offsets_ms: [u64; FLUSH_COUNT],
    /// The start of the current tick, on the chain clock.
    tick_ms: u64,
    /// The number of flush steps that have passed in this tick.
    step_count: usize,
    lead_us: u64,
    /// The scheduled time of a last step whose checks have not finished.
    last_step_ms: Option<u64>,
}

/// The kind of a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    Tick,
    Flush,
}

impl FlushSchedule {
    pub fn new(now_ms: u64, shard: ShardId) -> Self {
        Self {
            flush_offsets_ms: list_flush_offsets_ms(shard),
            tick_ms: now_ms - now_ms % TICK_MS,
            step_count: 0,
            lead_us: MAX_LEAD_MS * 1000 / 4,
            last_step_ms: None,
        }
    }

    /// The offset of the flush with `index`. The last one is at the next tick.
    fn get_flush_offset_ms(&self, index: usize) -> u64 {
        self.flush_offsets_ms.get(index).copied().unwrap_or(TICK_MS)
    }

    pub fn get_next_step_ms(&self) -> u64 {
        match self.is_last_step() {
            true => self.tick_ms + TICK_MS,
            false => {
                self.tick_ms + self.get_flush_offset_ms(self.step_count)
                    - self.lead_us.div_ceil(1000)
            }
        }
    }

    /// Passes the next step if it is due at `now_ms`.
    pub fn poll_step(&mut self, now_ms: u64) -> Option<Step> {
        let (tick_ms, step_ms) = (now_ms - now_ms % TICK_MS, self.get_next_step_ms());
        if tick_ms > self.tick_ms || tick_ms + TICK_MS < self.tick_ms {
            (self.tick_ms, self.step_count) = (tick_ms, 0);
            return Some(Step::Tick);
        }
        (now_ms >= step_ms).then(|| {
            // Under a backlog, some check is always outstanding.
            self.record_checks_finished(now_ms);
            self.step_count += 1;
            self.last_step_ms = self.is_last_step().then_some(step_ms);
            Step::Flush
        })
    }

    pub fn is_last_step(&self) -> bool {
        self.step_count > FLUSH_COUNT
    }

    /// Whether the next flush is the one at the tick.
    pub fn is_last_interval(&self) -> bool {
        self.step_count >= FLUSH_COUNT
    }

    /// The part of the window that may be spent by now, and the part that no external may cross.
    pub fn get_fractions(&self) -> (f64, f64) {
        let compute_fraction = |step_count: usize| {
            compute_paced_fraction(
                step_count
                    .checked_sub(1)
                    .map_or(0, |index| self.get_flush_offset_ms(index)),
            )
        };
        (
            compute_fraction(self.step_count),
            compute_fraction(self.step_count.max(FLUSH_COUNT)),
        )
    }

    /// The current wait for a gap to be filled. It is zero from the last step, so it adds no latency.
    pub fn get_gap_wait_ms(&self, now_ms: u64) -> u64 {
        let remaining_ms = (TICK_MS - now_ms % TICK_MS).saturating_sub(self.lead_us / 1000);
        if self.is_last_step() {
            0
        } else {
            MAX_GAP_WAIT_MS.min(remaining_ms / 2)
        }
    }

    /// Records that no check is outstanding at `now_ms`.
    pub fn record_checks_finished(&mut self, now_ms: u64) {
        if let Some(step_ms) = self.last_step_ms.take() {
            // Timers and the clock each round to a millisecond.
            let needed_ms = ((now_ms.saturating_sub(step_ms) + 3) * 5 / 4).min(MAX_LEAD_MS);
            // A miss costs a whole tick, so the lead rises at once and falls slowly.
            self.lead_us = (needed_ms * 1000).max(self.lead_us - self.lead_us / 32);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_lead_the_flushes_by_the_duration_of_the_last_checks() {
        let mut schedule = FlushSchedule::new(0, ShardId(0));
        let steps = [(); 9].map(|()| {
            let step_ms = schedule.get_next_step_ms();
            assert_eq!(schedule.poll_step(step_ms - 1), None);
            schedule.poll_step(step_ms).unwrap();
            schedule.record_checks_finished(step_ms + 13);
            step_ms
        });
        let list_steps = |tick_ms, lead_ms| {
            [224, 422, 535, TICK_MS].map(|offset_ms| tick_ms + offset_ms - lead_ms)
        };
        assert_eq!(
            steps[..],
            [&list_steps(0, 10)[..], &[TICK_MS], &list_steps(TICK_MS, 20)].concat()
        );
    }
}

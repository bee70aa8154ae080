//! The steps of the recent ticks, and which of them made a tick slow. This module has no I/O.

use std::collections::BTreeMap;

use rubicon_types::TICK_MS;
use serde::{Deserialize, Serialize};

/// The step at which a process learns that a tick's blocks are final.
pub const FINAL_STEP: &str = "final";

const MAX_TICK_COUNT: usize = 100;
/// A sample may appear this much before its tick, because the owner's clock can be ahead.
const MAX_CLOCK_LEAD_MS: u64 = 50;
/// A tick is judged once it is this old, so that its late steps count.
const JUDGED_AGE_MS: u64 = 12_000;
/// A tick is slow if it becomes final this much later than the median one.
const SLOW_MARGIN_MS: u64 = 150;

/// When a process finished the steps of one tick.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TickSteps {
    /// The tick, on the chain clock.
    pub tick_ms: u64,
    /// The time from the tick to the end of each step: the mean over the tick's blocks.
    pub steps_ms: BTreeMap<String, u64>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct SlowTick {
    pub tick_ms: u64,
    pub final_ms: u64,
    /// The step that lost the most time against the median tick, and how much.
    pub step: String,
    pub step_excess_ms: i64,
}

#[derive(Clone, Copy, Default)]
struct Delays {
    sum_ms: u64,
    count: u64,
}

pub(super) struct TickLog {
    ticks: BTreeMap<u64, BTreeMap<String, Delays>>,
    /// The ticks before this have been judged.
    judged_until_ms: u64,
}

impl TickLog {
    pub const fn new() -> Self {
        Self {
            ticks: BTreeMap::new(),
            judged_until_ms: 0,
        }
    }

    /// Records that `step` has just ended for one block, `delay_ms` after that block's tick.
    pub fn record_step(&mut self, step: &str, now_ms: u64, delay_ms: u64) {
        let tick_ms = (now_ms.saturating_sub(delay_ms) + MAX_CLOCK_LEAD_MS) / TICK_MS * TICK_MS;
        let steps = self.ticks.entry(tick_ms).or_default();
        let delays = steps.entry(step.into()).or_default();
        delays.sum_ms += delay_ms;
        delays.count += 1;
        if self.ticks.len() > MAX_TICK_COUNT {
            // After a backward step of the clock, the ticks in the future go first.
            match self.ticks.last_entry() {
                Some(last) if *last.key() > now_ms + TICK_MS => drop(last.remove()),
                _ => drop(self.ticks.pop_first()),
            }
        }
    }

    pub fn list_ticks(&self, from_ms: u64) -> Vec<TickSteps> {
        let summarize = |(tick_ms, steps): (&u64, &BTreeMap<String, Delays>)| TickSteps {
            tick_ms: *tick_ms,
            steps_ms: (steps.iter())
                .map(|(step, delays)| (step.clone(), delays.sum_ms / delays.count))
                .collect(),
        };
        self.ticks.range(from_ms..).map(summarize).collect()
    }

    /// Returns the slow ticks among those that are old enough and have not been judged.
    pub fn take_slow_ticks(&mut self, now_ms: u64) -> Vec<SlowTick> {
        let until_ms = now_ms.saturating_sub(JUDGED_AGE_MS);
        let from_ms = std::mem::replace(&mut self.judged_until_ms, until_ms);
        let ticks = self.list_ticks(0);
        let medians_ms = list_medians(&ticks);
        (ticks.iter())
            .filter(|tick| (from_ms..until_ms).contains(&tick.tick_ms))
            .filter_map(|tick| judge_tick(tick, &medians_ms))
            .collect()
    }
}

/// Returns the median time of each step that most ticks have, in their order, up to [`FINAL_STEP`].
fn list_medians(ticks: &[TickSteps]) -> Vec<(u64, &str)> {
    let mut delays_ms = BTreeMap::<_, Vec<_>>::new();
    for (step, delay_ms) in ticks.iter().flat_map(|tick| &tick.steps_ms) {
        delays_ms.entry(step.as_str()).or_default().push(*delay_ms);
    }
    delays_ms.retain(|_, delays_ms| 2 * delays_ms.len() > ticks.len());
    let mut medians_ms = Vec::from_iter(delays_ms.into_iter().map(|(step, mut delays_ms)| {
        delays_ms.sort_unstable();
        (delays_ms[delays_ms.len() / 2], step)
    }));
    medians_ms.sort_by_key(|(median_ms, step)| (*median_ms, *step != FINAL_STEP));
    let final_index = medians_ms.iter().position(|(_, step)| *step == FINAL_STEP);
    medians_ms.truncate(final_index.map_or(0, |index| index + 1));
    medians_ms
}

fn judge_tick(tick: &TickSteps, medians_ms: &[(u64, &str)]) -> Option<SlowTick> {
    let final_ms = *tick.steps_ms.get(FINAL_STEP)?;
    if final_ms <= medians_ms.last()?.0 + SLOW_MARGIN_MS {
        return None;
    }
    let mut previous_excess_ms = 0;
    let losses_ms = medians_ms.iter().filter_map(|(median_ms, step)| {
        // A step that ended after finality did not delay it.
        let delay_ms = (tick.steps_ms.get(*step)).filter(|delay_ms| **delay_ms <= final_ms)?;
        let excess_ms = *delay_ms as i64 - *median_ms as i64;
        let previous_ms = std::mem::replace(&mut previous_excess_ms, excess_ms);
        Some((excess_ms - previous_ms, *step))
    });
    let (step_excess_ms, step) = losses_ms.max()?;
    Some(SlowTick {
        tick_ms: tick.tick_ms,
        final_ms,
        step: step.into(),
        step_excess_ms,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEPS: [&str; 3] = ["voted", "notarized", FINAL_STEP];

    fn record_tick(log: &mut TickLog, index: u64, delays_ms: [u64; 3]) {
        for (step, delay_ms) in STEPS.into_iter().zip(delays_ms) {
            log.record_step(step, index * TICK_MS + delay_ms, delay_ms);
        }
    }

    #[test]
    fn step_that_ends_ticks_later_is_filed_under_its_own_tick() {
        let mut log = TickLog::new();
        record_tick(&mut log, 1, [10, 700, 2_000]);
        record_tick(&mut log, 1, [30, 900, 2_000]);
        let steps_ms = (STEPS.map(String::from).into_iter().zip([20, 800, 2_000])).collect();
        let tick_ms = TICK_MS;
        assert_eq!(log.list_ticks(0), [TickSteps { tick_ms, steps_ms }]);
        (2..500).for_each(|index| record_tick(&mut log, index, [1, 2, 3]));
        assert_eq!(log.list_ticks(0).len(), MAX_TICK_COUNT);
        assert_eq!(log.list_ticks(499 * TICK_MS).len(), 1);
    }

    #[test]
    fn slow_tick_names_the_step_that_lost_the_most_time_once() {
        let mut log = TickLog::new();
        for index in 0..40 {
            let delays_ms = match index {
                3 => [350, 600, 800],
                5 => [60, 900, 1_100],
                7 => [2_000, 300, 900],
                9 => [150, 400, 600],
                _ => [50, 300, 500],
            };
            record_tick(&mut log, index, delays_ms);
        }
        let slow_ticks = log.take_slow_ticks(40 * TICK_MS);
        let causes = (slow_ticks.iter()).map(|tick| (tick.step.as_str(), tick.step_excess_ms));
        assert_eq!(
            Vec::from_iter(causes),
            [("voted", 300), ("notarized", 590), (FINAL_STEP, 400)]
        );
        assert_eq!(log.take_slow_ticks(50 * TICK_MS), []);
    }
}

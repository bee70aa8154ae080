//! One sample per final block, and the cadence, finality gaps and resume times that follow from them.

use serde::{Deserialize, Serialize};

use crate::faults::{Action, Fault, Role, list_shards};

/// A pause between a shard's final blocks is reported if it is longer than this: two ticks.
const MIN_REPORTED_GAP_MS: i64 = 1200;
const MAX_REPORTED_GAPS: usize = 1000;

/// What the report needs of a final block. Times are milliseconds from the first phase's start.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BlockSample {
    pub shard: u8,
    pub master_height: u64,
    pub tick_ms: i64,
    pub certified_ms: i64,
    /// When the generator first knew that `master_height` was final.
    pub final_ms: i64,
    /// The latest scheduled time among the payments that the block executed.
    pub newest_scheduled_ms: Option<i64>,
    /// Every inbound message of a lower master height has been read.
    pub read_master_height: u64,
    /// The shards to which the block sends messages, as a bit set.
    pub destinations: u64,
    pub external_count: u32,
    pub internal_count: u32,
    pub open_range_count: u32,
    pub backlog_count: u64,
    pub signer_count: u32,
}

/// An interval in which a shard finalized no block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalityGap {
    /// The shard.
    pub shard: u8,
    /// When the block before the gap became final, from the first phase's start.
    pub start_ms: i64,
    /// The time until the next block became final.
    pub duration_ms: i64,
}

/// How long the chain took to recover from a fault. `None` means that it never did.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultReport {
    /// The fault's start, from the first phase's start.
    pub at_s: f64,
    /// How late the fault hit. Resume times count from the actual start and end.
    pub injection_delay_ms: i64,
    /// The fault's duration.
    pub duration_s: f64,
    /// The processes that it hit.
    pub role: Role,
    /// What it did.
    pub action: Action,
    /// The time until every affected shard had a final block with a payment scheduled after the
    /// fault's start; for a diff fault, one that had read all the withheld messages.
    pub resume_after_start_ms: Option<i64>,
    /// The same moment, counted from the fault's end; at least 0.
    pub resume_after_end_ms: Option<i64>,
    /// The affected shard that resumed last.
    pub slowest_shard: Option<u8>,
}

/// The final blocks of a run: for each shard, its samples in height order.
pub(super) struct BlockHistory {
    shards: Vec<Vec<BlockSample>>,
    /// For each shard, the scheduled time of its last good payment.
    last_scheduled_ms: Vec<Option<i64>>,
}

impl BlockHistory {
    /// `samples` must list each shard's blocks in height order.
    pub fn new(
        samples: impl Iterator<Item = BlockSample>,
        last_scheduled_ms: Vec<Option<i64>>,
    ) -> Self {
        let mut shards = vec![Vec::new(); last_scheduled_ms.len()];
        for sample in samples {
            if let Some(blocks) = shards.get_mut(usize::from(sample.shard)) {
                blocks.push(sample);
            }
        }
        Self {
            shards,
            last_scheduled_ms,
        }
    }

    pub fn list_blocks(&self) -> impl Iterator<Item = &BlockSample> {
        self.shards.iter().flatten()
    }

    /// Iterates over each block that has a sampled parent, as `(parent, block)`.
    pub fn list_pairs(&self) -> impl Iterator<Item = (&BlockSample, &BlockSample)> {
        (self.shards.iter()).flat_map(|blocks| blocks.iter().zip(blocks.iter().skip(1)))
    }

    /// Iterates over the blocks that read other blocks' messages, with the time from each source
    /// block's finality to theirs. Time spent in an open range is not included.
    pub fn list_credit_delays(&self) -> impl Iterator<Item = (&BlockSample, i64)> {
        self.list_blocks().flat_map(move |source| {
            let destinations =
                (0..self.shards.len()).filter(|shard| source.destinations >> shard & 1 == 1);
            destinations.filter_map(move |shard| {
                let reader = self.find_reader(shard, source.master_height)?;
                Some((reader, reader.final_ms - source.final_ms))
            })
        })
    }

    /// Lists the longest finality gaps of the run, in time order.
    pub fn list_gaps(&self) -> Vec<FinalityGap> {
        let mut gaps: Vec<_> = (self.list_pairs())
            .filter(|(_, block)| block.final_ms >= 0)
            .map(|(parent, block)| FinalityGap {
                shard: block.shard,
                start_ms: parent.final_ms,
                duration_ms: block.final_ms - parent.final_ms,
            })
            .filter(|gap| gap.duration_ms > MIN_REPORTED_GAP_MS)
            .collect();
        gaps.sort_by_key(|gap| -gap.duration_ms);
        gaps.truncate(MAX_REPORTED_GAPS);
        gaps.sort_by_key(|gap| (gap.start_ms, gap.shard));
        gaps
    }

    /// `actual_start_ms` is when the fault hit, if that is known.
    pub fn measure_fault(&self, fault: &Fault, actual_start_ms: Option<i64>) -> FaultReport {
        let scheduled_ms = (fault.at_s * 1e3) as i64;
        let start_ms = actual_start_ms.unwrap_or(scheduled_ms);
        let end_ms = start_ms + (fault.duration_s * 1e3) as i64;
        let resume_times: Vec<(u8, Option<i64>)> = (fault
            .list_affected_shards(self.shards.len() as u8)
            .into_iter())
        .map(|shard| match fault.action.is_diff_fault() {
            true => (
                shard,
                self.find_diff_resume_ms(fault, shard, start_ms, end_ms),
            ),
            false => (shard, self.find_resume_ms(shard, start_ms)),
        })
        .collect();
        let slowest =
            (resume_times.into_iter()).max_by_key(|(_, resume_ms)| resume_ms.unwrap_or(i64::MAX));
        let resume_ms = slowest.and_then(|(_, resume_ms)| resume_ms);
        FaultReport {
            at_s: fault.at_s,
            injection_delay_ms: start_ms - scheduled_ms,
            duration_s: fault.duration_s,
            role: fault.role,
            action: fault.action,
            resume_after_start_ms: resume_ms.map(|resume_ms| resume_ms - start_ms),
            resume_after_end_ms: resume_ms.map(|resume_ms| (resume_ms - end_ms).max(0)),
            slowest_shard: slowest.map(|(shard, _)| shard),
        }
    }

    /// On a shard to which nothing was sent after `start_ms`, any later block counts.
    fn find_resume_ms(&self, shard: u8, start_ms: i64) -> Option<i64> {
        let has_load = self.last_scheduled_ms[usize::from(shard)] > Some(start_ms);
        let is_resumed = |block: &&BlockSample| match has_load {
            true => block.newest_scheduled_ms > Some(start_ms),
            false => block.tick_ms > start_ms,
        };
        let block = self.shards[usize::from(shard)].iter().find(is_resumed)?;
        Some(block.final_ms)
    }

    fn find_diff_resume_ms(
        &self,
        fault: &Fault,
        shard: u8,
        start_ms: i64,
        end_ms: i64,
    ) -> Option<i64> {
        let last_withheld_height = (list_shards(fault.from_shard, self.shards.len() as u8)
            .into_iter())
        .flat_map(|source| &self.shards[usize::from(source)])
        .filter(|block| {
            (start_ms..end_ms).contains(&block.final_ms) && block.destinations >> shard & 1 == 1
        })
        .map(|block| block.master_height)
        .max();
        match last_withheld_height {
            Some(master_height) => Some(self.find_reader(shard.into(), master_height)?.final_ms),
            None => self.find_resume_ms(shard, start_ms),
        }
    }

    /// Finds the first block of `shard` that has read every message of `master_height`.
    fn find_reader(&self, shard: usize, master_height: u64) -> Option<&BlockSample> {
        let blocks = &self.shards[shard];
        blocks.get(blocks.partition_point(|block| block.read_master_height <= master_height))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::faults::Selection;

    /// Two shards that finalize 100 ms after each tick. Shard 1 misses ticks 3 to 6, and shard 0
    /// reads nothing new at ticks 11 to 15.
    fn create_history() -> BlockHistory {
        let samples = (0..2).flat_map(|shard| (1..20).map(move |tick| (shard, tick)));
        let samples = samples.filter(|(shard, tick)| *shard == 0 || !(3..=6).contains(tick));
        let samples = samples.map(|(shard, tick): (u8, i64)| BlockSample {
            shard,
            master_height: tick as u64,
            tick_ms: tick * 600,
            final_ms: tick * 600 + 100,
            newest_scheduled_ms: Some(tick * 600 - 5),
            read_master_height: if shard == 0 && (11..=15).contains(&tick) {
                10
            } else {
                tick as u64
            },
            destinations: 0b11,
            ..BlockSample::default()
        });
        BlockHistory::new(samples, vec![Some(20_000); 2])
    }

    fn measure(
        action: Action,
        shard: Selection,
        at_s: f64,
        duration_s: f64,
    ) -> (Option<i64>, Option<i64>) {
        let fault = Fault {
            site: None,
            at_s,
            duration_s,
            role: Role::Collator,
            action,
            shard: Some(shard),
            count: None,
            from_shard: None,
        };
        let report = create_history().measure_fault(&fault, None);
        (report.resume_after_start_ms, report.resume_after_end_ms)
    }

    #[test]
    fn resume_time_is_that_of_the_slowest_affected_shard() {
        assert_eq!(
            measure(Action::Kill, Selection::Number(0), 1.25, 1.0),
            (Some(650), Some(0))
        );
        assert_eq!(
            measure(Action::Kill, Selection::All, 1.25, 1.0),
            (Some(3050), Some(2050))
        );
        assert_eq!(
            measure(Action::Kill, Selection::All, 15.0, 1.0),
            (None, None)
        );
    }

    #[test]
    fn diff_fault_resumes_when_the_withheld_messages_are_read() {
        assert_eq!(
            measure(Action::DelayDiffs, Selection::Number(0), 6.0, 3.0),
            (Some(3700), Some(700))
        );
    }

    #[test]
    fn only_long_pauses_are_gaps() {
        let expected = FinalityGap {
            shard: 1,
            start_ms: 1300,
            duration_ms: 3000,
        };
        assert_eq!(create_history().list_gaps(), [expected]);
    }
}

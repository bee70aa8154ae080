//! What each scrubber checks, and how fast. This module has no I/O.

use std::time::Duration;

use rubicon_types::{MonotonicUs, TICK_MS};

/// A shorter delay is deferred, so that small blocks cause few timers.
const MIN_DELAY_US: u64 = 16_000;
/// A pass that the storage has slowed down may make up for this much.
const MAX_CREDIT_US: u64 = 1_000_000;

/// What one scrubber checks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scope {
    /// The master heights that a validator still holds.
    Held,
    /// The lower ones.
    Pruned,
    /// Those that neither this copy nor the replicas have.
    Missing,
    /// The opening state and the newest snapshot of each shard.
    Snapshots,
}

impl Scope {
    /// The value of the metrics' label.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Held => "held",
            Self::Pruned => "pruned",
            Self::Missing => "missing",
            Self::Snapshots => "snapshots",
        }
    }

    /// The read rate, and the least number of master blocks per tick. The second binds for a busy
    /// chain, so that a pass outruns the archive's growth at any load.
    fn get_rates(self) -> (u64, u64) {
        match self {
            Self::Held => (64 << 20, 4),
            Self::Pruned => (8 << 20, 2),
            Self::Missing => (256 << 20, 4),
            Self::Snapshots => (64 << 20, 0),
        }
    }

    /// The pause after a pass that read `byte_count` bytes for `height_count` master blocks. It
    /// bounds the average read rate, unless a block could then be pruned before its first check.
    pub fn compute_pause(self, byte_count: u64, height_count: u64) -> Duration {
        Duration::from_secs(match self {
            Self::Held => (byte_count >> 20)
                .min(height_count * TICK_MS / 1000 / 4)
                .max(10),
            // The next pass of `Missing` starts earlier if another block is missing.
            Self::Pruned | Self::Missing => (byte_count >> 16).clamp(60, 24 * 3600),
            Self::Snapshots => (byte_count >> 20).clamp(10, 24 * 3600),
        })
    }
}

/// Paces one pass. The time that its reads take counts toward the delays.
pub(super) struct Pacer {
    scope: Scope,
    due_at_us: MonotonicUs,
    pub byte_count: u64,
}

impl Pacer {
    pub fn new(scope: Scope, now_us: MonotonicUs) -> Self {
        Self {
            scope,
            due_at_us: now_us,
            byte_count: 0,
        }
    }

    /// Counts the `byte_count` of one snapshot, or of one master block with its shard blocks.
    /// Returns how long to sleep.
    pub fn record_read(&mut self, now_us: MonotonicUs, byte_count: u64) -> Option<Duration> {
        let (bytes_per_s, blocks_per_tick) = self.scope.get_rates();
        let max_cost_us = (TICK_MS * 1000).checked_div(blocks_per_tick);
        let cost_us = (byte_count * 1_000_000 / bytes_per_s).min(max_cost_us.unwrap_or(u64::MAX));
        self.byte_count += byte_count;
        self.due_at_us = self.due_at_us.max(now_us.subtract_duration(MAX_CREDIT_US)) + cost_us;
        let delay_us = self.due_at_us.saturating_sub(now_us);
        (delay_us >= MIN_DELAY_US).then(|| Duration::from_micros(delay_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds that `scope` needs for 600 s of a chain that grows by `bytes_per_s`, if reading
    /// one master block's data takes `read_us`.
    fn measure_pass_s(scope: Scope, bytes_per_s: u64, read_us: u64) -> u64 {
        let mut now_us = MonotonicUs::ZERO;
        let mut pacer = Pacer::new(scope, now_us);
        for _ in 0..600_000 / TICK_MS {
            now_us += read_us;
            let delay = pacer.record_read(now_us, bytes_per_s * TICK_MS / 1000);
            now_us += delay.unwrap_or_default().as_micros() as u64;
        }
        (now_us.since_origin() + 500_000) / 1_000_000
    }

    #[test]
    fn pass_outruns_a_busy_chain_although_its_reads_take_time() {
        let durations_s =
            [Scope::Held, Scope::Pruned].map(|scope| measure_pass_s(scope, 170_000_000, 100_000));
        assert_eq!(durations_s, [150, 300]);
    }

    #[test]
    fn pass_over_a_quiet_chain_keeps_its_byte_rate() {
        assert_eq!(measure_pass_s(Scope::Pruned, 1 << 20, 0), 75);
    }
}

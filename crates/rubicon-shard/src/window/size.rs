//! What externals count against a block's limits and its window.

use std::{
    iter::Sum,
    ops::{Add, AddAssign, Sub, SubAssign},
};

use rubicon_engine::{Application, Executor, ExternalOf};
use rubicon_types::{Limits, ShardId, TICK_MS};

/// The flushes of a tick, besides the one that seals the block.
pub const FLUSH_COUNT: usize = 3;
/// The last of those comes at least this long before the tick.
const MIN_FLUSH_SLACK_MS: u64 = 20;
/// The work of checking one external's signature in a large batch.
pub const SIGNATURE_WORK: u64 = 25;
/// The part of its window that an owner may spend at the start of a tick.
const INITIAL_FRACTION: f64 = 1.0 / 3.0;

/// How long after a tick the owner of `shard` flushes. The intervals shrink, so that little work remains
/// for after the tick. The shards' flushes are staggered, so that a verifier's work arrives evenly
/// (`journal/decisions/signatures/job-order.md`).
pub fn list_flush_offsets_ms(shard: ShardId) -> [u64; FLUSH_COUNT] {
    let get_earlier_slack_ms = |slack_ms: u64| slack_ms * 7 / 4 + 65;
    let range_ms = get_earlier_slack_ms(MIN_FLUSH_SLACK_MS) - MIN_FLUSH_SLACK_MS;
    // The reversed bits spread any number of consecutive shards evenly. Shard 0 gets medium times.
    let phase = shard.0.reverse_bits().wrapping_add(144);
    let last_ms = MIN_FLUSH_SLACK_MS + range_ms * u64::from(phase) / 256;
    let middle_ms = get_earlier_slack_ms(last_ms);
    [get_earlier_slack_ms(middle_ms), middle_ms, last_ms].map(|slack_ms| TICK_MS - slack_ms)
}

/// The part of its window that an owner may have spent `offset_ms` into a tick. Pacing leaves space
/// for clients that arrive after a flood, and gives a lower grant the time to arrive.
pub fn compute_paced_fraction(offset_ms: u64) -> f64 {
    1.0 - (1.0 - INITIAL_FRACTION) * TICK_MS.saturating_sub(offset_ms) as f64 / TICK_MS as f64
}

/// The size of some externals, or a limit on it. Arithmetic saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Size {
    /// The number of externals.
    pub count: u64,
    /// Their encoded size.
    pub bytes: u64,
    /// The work of executing them, which counts against `max_external_work`.
    pub declared_work: u64,
    /// `declared_work` plus the work of their signatures and of the messages that they may emit. It
    /// counts against the window.
    pub total_work: u64,
}

impl Size {
    /// No limit.
    pub const MAX: Self = Self {
        count: u64::MAX,
        bytes: u64::MAX,
        declared_work: u64::MAX,
        total_work: u64::MAX,
    };

    /// Measures `external`.
    #[inline]
    pub fn measure_external<A: Application>(
        executor: &A::Executor,
        limits: &Limits,
        external: &ExternalOf<A>,
    ) -> Self {
        let cost = executor.declare_external(external);
        let overhead_work =
            u64::from(cost.max_emitted).saturating_mul(limits.message_overhead_work);
        Self {
            count: 1,
            bytes: external.as_ref().len() as u64,
            declared_work: cost.work,
            total_work: A::estimate_total_work(executor, external)
                .saturating_add(overhead_work)
                .saturating_add(SIGNATURE_WORK),
        }
    }

    /// The part of `total_work` that runs in later blocks, as inbound messages.
    pub fn get_emitted_work(self) -> u64 {
        (self.total_work.saturating_sub(self.declared_work))
            .saturating_sub(self.count * SIGNATURE_WORK)
    }

    /// Whether no field exceeds that of `limit`.
    #[inline]
    pub fn fits_in(self, limit: Self) -> bool {
        self - limit == Self::default()
    }

    /// Whether any field of this remaining space is zero.
    #[inline]
    pub fn is_exhausted(self) -> bool {
        self.get_min_field() == 0
    }

    /// How many externals of the average size of `sample` fit in this limit.
    pub fn count_fitting(self, sample: Self) -> u64 {
        let divide = |limit: u64, sum: u64| limit / (sum / sample.count.max(1)).max(1);
        self.combine_fields(sample, divide).get_min_field()
    }

    /// The lower of each field.
    pub fn min(self, other: Self) -> Self {
        self.combine_fields(other, u64::min)
    }

    /// Multiplies each field by `fraction`, rounding up.
    pub fn scale_by(self, fraction: f64) -> Self {
        self.combine_fields(self, |field, _| (field as f64 * fraction).ceil() as u64)
    }

    #[inline]
    fn get_min_field(self) -> u64 {
        (self.count.min(self.bytes)).min(self.declared_work.min(self.total_work))
    }

    #[inline]
    fn combine_fields(self, other: Self, operation: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            count: operation(self.count, other.count),
            bytes: operation(self.bytes, other.bytes),
            declared_work: operation(self.declared_work, other.declared_work),
            total_work: operation(self.total_work, other.total_work),
        }
    }
}

impl Add for Size {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        self.combine_fields(other, u64::saturating_add)
    }
}

impl Sub for Size {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        self.combine_fields(other, u64::saturating_sub)
    }
}

impl AddAssign for Size {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for Size {
    #[inline]
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for Size {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        sizes.fold(Self::default(), Add::add)
    }
}

//! Readings of a process's monotonic clock, which measures timeouts.
//!
//! Chain time is a plain `u64`, as in blocks and the API, and can step. A monotonic time has a type
//! of its own, so neither can be compared with, subtracted from or passed for the other.

use std::ops::{Add, AddAssign, Sub};

use borsh::{BorshDeserialize, BorshSerialize};

/// A monotonic time, in units of which `UNITS_PER_S` make a second. A duration in the same unit is a `u64`.
///
/// ```
/// let start_ms = rubicon_types::MonotonicMs::from_origin(100);
/// assert_eq!(start_ms + 50 - start_ms, 50);
/// ```
///
/// ```compile_fail
/// let chain_time_ms: u64 = 600;
/// assert!(rubicon_types::MonotonicMs::ZERO < chain_time_ms);
/// ```
///
/// ```compile_fail
/// let chain_time_ms: u64 = 600;
/// let _age_ms = rubicon_types::MonotonicMs::MAX - chain_time_ms;
/// ```
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Monotonic<const UNITS_PER_S: u64>(u64);

/// A monotonic time in milliseconds.
pub type MonotonicMs = Monotonic<1_000>;

/// A monotonic time in microseconds.
pub type MonotonicUs = Monotonic<1_000_000>;

impl<const UNITS_PER_S: u64> Monotonic<UNITS_PER_S> {
    /// The clock's arbitrary origin, which no reading precedes.
    pub const ZERO: Self = Self(0);
    /// A time that the clock never reaches.
    pub const MAX: Self = Self(u64::MAX);

    /// The time that is `duration` after the origin.
    pub const fn from_origin(duration: u64) -> Self {
        Self(duration)
    }

    /// The duration since the origin.
    pub const fn since_origin(self) -> u64 {
        self.0
    }

    /// The time that is `duration` earlier, but not before the origin.
    pub const fn subtract_duration(self, duration: u64) -> Self {
        Self(self.0.saturating_sub(duration))
    }

    /// The duration since `earlier`, or 0 if that is later.
    pub const fn saturating_sub(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl MonotonicMs {
    /// The same time in microseconds.
    pub const fn to_us(self) -> MonotonicUs {
        Monotonic(self.0.saturating_mul(1000))
    }
}

impl MonotonicUs {
    /// The same time, rounded down to milliseconds.
    pub const fn to_ms(self) -> MonotonicMs {
        Monotonic(self.0 / 1000)
    }
}

impl<const UNITS_PER_S: u64> Add<u64> for Monotonic<UNITS_PER_S> {
    type Output = Self;

    fn add(self, duration: u64) -> Self {
        Self(self.0.saturating_add(duration))
    }
}

impl<const UNITS_PER_S: u64> AddAssign<u64> for Monotonic<UNITS_PER_S> {
    fn add_assign(&mut self, duration: u64) {
        *self = *self + duration;
    }
}

impl<const UNITS_PER_S: u64> Sub for Monotonic<UNITS_PER_S> {
    type Output = u64;

    fn sub(self, earlier: Self) -> u64 {
        self.0 - earlier.0
    }
}

//! The clocks of a process.
//!
//! The *chain clock* ([`Runtime::now_ms`]) is the boot clock plus an offset, so a step of the wall
//! clock does not move it. It starts at the wall clock, and only [`Runtime::adjust_clock`] changes
//! the offset.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rubicon_types::{MonotonicMs, MonotonicUs};

use crate::{Backend, Runtime, production};

impl Runtime {
    /// Returns the chain clock in milliseconds since the Unix epoch.
    pub fn now_ms(&self) -> u64 {
        self.now_us() / 1000
    }

    /// Returns the chain clock in microseconds since the Unix epoch.
    pub fn now_us(&self) -> u64 {
        let offset_us = self.clock_offset_us.load(Ordering::Relaxed);
        self.read_boot_clock_us().saturating_add_signed(offset_us)
    }

    /// Adds `step_us` to the chain clock.
    pub fn adjust_clock(&self, step_us: i64) {
        self.clock_offset_us.fetch_add(step_us, Ordering::Relaxed);
    }

    /// Returns the host's wall clock in microseconds since the Unix epoch. It can step at any time.
    pub fn read_wall_clock_us(&self) -> u64 {
        let time_us = match &self.backend {
            Backend::Tokio(_) => production::read_wall_clock_us(),
            Backend::Simulated(backend) => backend.read_wall_clock_us(),
        };
        time_us.saturating_add_signed(self.wall_clock_offset_us.load(Ordering::Relaxed))
    }

    /// Whether the kernel reports that a time daemon has synchronized the wall clock. It never does
    /// on a host without one. A reading of the wall clock after this call is as accurate.
    pub fn is_wall_clock_synchronized(&self) -> bool {
        match &self.backend {
            Backend::Tokio(_) => production::is_wall_clock_synchronized(),
            Backend::Simulated(backend) => backend.is_clock_synchronized.load(Ordering::Relaxed),
        }
    }

    /// Fault hook: adds `offset_ms` to each later reading of the wall clock.
    pub fn set_wall_clock_offset_ms(&self, offset_ms: i64) {
        (self.wall_clock_offset_us).store(offset_ms.saturating_mul(1000), Ordering::Relaxed);
    }

    /// Returns the microseconds since the host booted, including the time that it was suspended.
    pub fn read_boot_clock_us(&self) -> u64 {
        match &self.backend {
            Backend::Tokio(_) => production::read_boot_clock_us(),
            Backend::Simulated(backend) => backend.read_monotonic_clock_us(),
        }
    }

    /// Identifies the host's current boot, if the operating system can. Readings of the boot clock
    /// are comparable between processes only if their boot ids are equal.
    pub fn read_boot_id(&self) -> Option<u128> {
        match &self.backend {
            Backend::Tokio(_) => production::read_boot_id(),
            Backend::Simulated(backend) => Some(backend.read_boot_id()),
        }
    }

    /// Returns a monotonic clock in microseconds.
    pub fn monotonic_us(&self) -> MonotonicUs {
        let elapsed_us = match &self.backend {
            Backend::Tokio(_) => production::read_monotonic_clock_us(),
            Backend::Simulated(backend) => backend.read_monotonic_clock_us(),
        };
        MonotonicUs::ZERO + elapsed_us
    }

    /// Returns [`Self::monotonic_us`] in milliseconds.
    pub fn monotonic_ms(&self) -> MonotonicMs {
        self.monotonic_us().to_ms()
    }

    /// Returns a future that completes once [`Self::now_ms`] is at least `deadline_ms`.
    pub fn sleep_until_ms(&self, deadline_ms: u64) -> BoxFuture<'static, ()> {
        // Bounds the time for which an adjustment of the chain clock goes unnoticed.
        const MAX_SLEEP_US: u64 = 1_000_000;
        let runtime = self.clone();
        let deadline_us = deadline_ms.saturating_mul(1000);
        async move {
            while let remaining_us @ 1.. = deadline_us.saturating_sub(runtime.now_us()) {
                let duration = Duration::from_micros(remaining_us.min(MAX_SLEEP_US));
                runtime.sleep(duration).await;
            }
        }
        .boxed()
    }
}

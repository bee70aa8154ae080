//! A process's CPU time and memory.

use std::fs;

use serde::{Deserialize, Serialize};

/// Resources used by a process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessUsage {
    /// User and system CPU time.
    pub cpu_s: f64,
    /// The largest resident set so far.
    pub peak_rss_bytes: u64,
}

impl ProcessUsage {
    /// Reads the usage of process `pid` from `/proc`. Values that are not available are zero.
    pub fn read(pid: u32) -> Self {
        Self {
            cpu_s: read_cpu_ticks(pid).unwrap_or(0) as f64
                / rustix::param::clock_ticks_per_second() as f64,
            peak_rss_bytes: read_peak_rss_kib(pid).unwrap_or(0) * 1024,
        }
    }

    /// The usage of two incarnations of one process.
    pub(crate) fn combine(self, other: Self) -> Self {
        Self {
            cpu_s: self.cpu_s + other.cpu_s,
            peak_rss_bytes: self.peak_rss_bytes.max(other.peak_rss_bytes),
        }
    }
}

fn read_cpu_ticks(pid: u32) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // Field 2, the command name, may contain spaces. utime and stime are fields 14 and 15.
    let fields = stat.rsplit_once(')')?.1.split_whitespace();
    fields
        .skip(11)
        .take(2)
        .map(|field| field.parse::<u64>().ok())
        .sum()
}

fn read_peak_rss_kib(pid: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status
        .split_once("VmHWM:")?
        .1
        .split_whitespace()
        .next()?
        .parse()
        .ok()
}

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
            peak_rss_bytes: read_status_bytes(pid, "VmHWM:").unwrap_or(0),
        }
    }

    /// The usage of two incarnations of one process.
    pub fn combine(self, other: Self) -> Self {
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

/// Reads the resident memory of process `pid` from `/proc`.
pub fn read_resident_bytes(pid: u32) -> Option<u64> {
    read_status_bytes(pid, "VmRSS:")
}

fn read_status_bytes(pid: u32, label: &str) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let value_kib = status.split_once(label)?.1.split_whitespace().next()?;
    Some(value_kib.parse::<u64>().ok()? * 1024)
}

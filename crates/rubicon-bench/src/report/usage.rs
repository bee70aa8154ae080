//! CPU, memory and disk use by role, sampled once per second.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The role under which the bench process reports itself. It is not a server.
pub(crate) const GENERATOR_ROLE: &str = "generator";

/// Whether `role` counts as a server. The roles that keep the history are reported apart.
pub(crate) fn is_server_role(role: &str) -> bool {
    ![GENERATOR_ROLE, "archiver", "indexer"].contains(&role)
}

/// The use of all processes of one role at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct UsageSample {
    /// CPU time since the first phase's start, restarts included.
    pub cpu_s: f64,
    pub disk_bytes: u64,
    /// The largest peak of any one process.
    pub peak_rss_bytes: u64,
}

impl UsageSample {
    pub fn add(&mut self, other: &Self) {
        self.cpu_s += other.cpu_s;
        self.disk_bytes += other.disk_bytes;
        self.peak_rss_bytes = self.peak_rss_bytes.max(other.peak_rss_bytes);
    }
}

/// The samples of one role. Sample `i` was taken `i` seconds after the first phase's start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RoleUsage {
    pub process_count: u32,
    pub samples: Vec<UsageSample>,
}

pub(crate) type UsageByRole = BTreeMap<String, RoleUsage>;

/// What all processes of one role used over the whole run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoleReport {
    /// The number of processes.
    pub processes: u32,
    /// Their CPU time from the first phase's start.
    pub cpu_s: f64,
    /// The largest resident set of any one of them.
    pub peak_rss_bytes: u64,
    /// The peak of their total disk use.
    pub peak_disk_bytes: u64,
    /// `cpu_s` per settled payment, in microseconds.
    pub cpu_us_per_payment: f64,
    /// The growth of their disk use from the first phase's start, per settled payment.
    pub disk_bytes_per_payment: f64,
}

impl RoleUsage {
    /// Adds the samples of other processes of the same role.
    pub fn merge(&mut self, other: &Self) {
        self.process_count += other.process_count;
        let length = self.samples.len().max(other.samples.len());
        self.samples.resize(length, self.get_sample(length));
        for (index, sample) in self.samples.iter_mut().enumerate() {
            sample.add(&other.get_sample(index));
        }
    }

    /// Returns the sample of second `index`, or the last one.
    pub fn get_sample(&self, index: usize) -> UsageSample {
        (self.samples.get(index).or(self.samples.last()))
            .copied()
            .unwrap_or_default()
    }

    /// Returns the CPU time between two moments, interpolating between samples.
    pub fn measure_cpu_s(&self, start_s: f64, end_s: f64) -> f64 {
        let interpolate = |time_s: f64| {
            let [before, after] =
                [0, 1].map(|offset| self.get_sample(time_s as usize + offset).cpu_s);
            before + (after - before) * time_s.fract()
        };
        interpolate(end_s) - interpolate(start_s)
    }

    pub fn summarize(&self, settled_count: u64) -> RoleReport {
        let (first, last) = (self.get_sample(0), self.get_sample(usize::MAX));
        let divide_by_payments =
            |total: f64| super::round_figure(total / settled_count.max(1) as f64);
        let find_peak = |get_value: fn(&UsageSample) -> u64| {
            self.samples.iter().map(get_value).max().unwrap_or(0)
        };
        RoleReport {
            processes: self.process_count,
            cpu_s: super::round_figure(last.cpu_s),
            cpu_us_per_payment: divide_by_payments(last.cpu_s * 1e6),
            disk_bytes_per_payment: divide_by_payments(
                last.disk_bytes.saturating_sub(first.disk_bytes) as f64,
            ),
            peak_rss_bytes: find_peak(|sample| sample.peak_rss_bytes),
            peak_disk_bytes: find_peak(|sample| sample.disk_bytes),
        }
    }
}

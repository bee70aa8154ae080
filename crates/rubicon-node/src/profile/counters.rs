//! The resources that a process and its machine have used.

use std::{collections::BTreeMap, fs, path::Path};

use serde::{Deserialize, Serialize};

use crate::ProcessUsage;

/// Totals since the start of the process or the machine. Those that `/proc` lacks are zero.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ProfileCounters {
    /// The CPU time of the process.
    pub cpu_s: f64,
    /// The part of it on the async threads, which send, receive and run the state machines.
    pub async_cpu_s: f64,
    /// The part of it on the threads that read and write files.
    pub disk_cpu_s: f64,
    /// The time for which the process's threads were ready, and waited for a core.
    pub run_queue_s: f64,
    /// The time for which the machine's cores ran anything, this process included.
    pub machine_busy_s: f64,
    /// The time for which they were idle, or waited for a disk.
    pub machine_idle_s: f64,
    /// The time for which the machine's hypervisor withheld them.
    pub machine_steal_s: f64,
    /// The number of syncs of the log.
    pub sync_count: f64,
    /// Their duration.
    pub sync_s: f64,
    /// The bytes sent to peers, by the name of their site.
    pub sent_bytes: BTreeMap<String, u64>,
}

impl ProfileCounters {
    /// Reads the CPU times.
    pub(super) fn read() -> Self {
        let mut counters = Self::default();
        for thread in fs::read_dir("/proc/self/task")
            .into_iter()
            .flatten()
            .flatten()
        {
            counters.add_thread(&thread.path());
        }
        counters.cpu_s = ProcessUsage::read(std::process::id()).cpu_s;
        let statistics = fs::read_to_string("/proc/stat").unwrap_or_default();
        let ticks_per_s = rustix::param::clock_ticks_per_second() as f64;
        let times_s = parse_numbers(statistics.lines().next().unwrap_or_default(), ticks_per_s);
        if let [user, nice, system, idle, iowait, irq, softirq, steal, ..] = times_s[..] {
            counters.machine_busy_s = user + nice + system + irq + softirq;
            (counters.machine_idle_s, counters.machine_steal_s) = (idle + iowait, steal);
        }
        counters
    }

    fn add_thread(&mut self, directory: &Path) {
        let read_file = |name| fs::read_to_string(directory.join(name)).unwrap_or_default();
        let [running_s, queued_s, ..] = parse_numbers(&read_file("schedstat"), 1e9)[..] else {
            return;
        };
        self.run_queue_s += queued_s;
        match read_file("comm").trim_end() {
            "store-writer" | "blocking" => self.disk_cpu_s += running_s,
            name if name.starts_with("tokio") => self.async_cpu_s += running_s,
            _ => {}
        }
    }

    /// Adds what has been used between `earlier` and `later`. A time that has decreased, because a
    /// thread has ended, adds nothing.
    pub fn add_difference(&mut self, earlier: &Self, later: &Self) {
        let add = |sum: &mut f64, get_value: fn(&Self) -> f64| {
            *sum += (get_value(later) - get_value(earlier)).max(0.0);
        };
        add(&mut self.cpu_s, |counters| counters.cpu_s);
        add(&mut self.async_cpu_s, |counters| counters.async_cpu_s);
        add(&mut self.disk_cpu_s, |counters| counters.disk_cpu_s);
        add(&mut self.run_queue_s, |counters| counters.run_queue_s);
        add(&mut self.machine_busy_s, |counters| counters.machine_busy_s);
        add(&mut self.machine_idle_s, |counters| counters.machine_idle_s);
        add(&mut self.machine_steal_s, |counters| {
            counters.machine_steal_s
        });
        add(&mut self.sync_count, |counters| counters.sync_count);
        add(&mut self.sync_s, |counters| counters.sync_s);
        for (site, byte_count) in &later.sent_bytes {
            let earlier_count = earlier.sent_bytes.get(site).unwrap_or(&0);
            *self.sent_bytes.entry(site.clone()).or_default() +=
                byte_count.saturating_sub(*earlier_count);
        }
    }
}

/// Returns the numbers in `text`, each divided by `divisor`.
fn parse_numbers(text: &str, divisor: f64) -> Vec<f64> {
    (text.split_whitespace())
        .filter_map(|field| Some(field.parse::<f64>().ok()? / divisor))
        .collect()
}

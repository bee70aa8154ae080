//! Where the time of a phase went, from the servers' own profiles.

mod limits;
mod profile;
mod table;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rubicon_deploy::{FINAL_STEP, ProfileCounters};
use serde::Serialize;

pub use self::limits::LatencyLimits;
use self::profile::PhaseUsage;
pub(crate) use self::profile::ServerProfile;
pub(super) use self::table::TimeTable;
use super::round_figure;
use crate::Workload;
use crate::timeline::PhaseSpan;

/// The step at which a verifier, or an owner, has done its own part of a tick.
const OWN_WORK_STEPS: [&str; 2] = ["block_voted", "header_sent"];
const MAX_LISTED_PROCESSES: usize = 3;

/// Where the time of one phase went.
#[derive(Clone, Debug, Serialize)]
pub struct TimeReport {
    /// The limits at the middle of the phase; `None` without a quorum.
    pub limits: Option<LatencyLimits>,
    /// The collators and the verifiers.
    pub roles: BTreeMap<String, RoleTime>,
    /// The bytes that those sent, by the sender's and then the recipient's site.
    pub site_bytes: BTreeMap<String, BTreeMap<String, u64>>,
}

/// The processes of one role in one phase.
#[derive(Clone, Debug, Serialize)]
pub struct RoleTime {
    /// The time from the tick to the end of each step.
    pub steps_ms: BTreeMap<String, StepTime>,
    /// The share of the time to finality that follows a process's own work, for half of them.
    pub waiting_share: Option<f64>,
    /// The median of each figure over the processes.
    pub median: ProcessLoad,
    /// The maximum of each figure.
    pub max: ProcessLoad,
    /// The processes that most often finished their own work last.
    pub last: Vec<LastProcess>,
}

/// When a step had ended on half, 90% and all of the processes that did it. Each is a median over ticks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct StepTime {
    /// On half of them.
    pub half: u64,
    /// On 90% of them.
    pub p90: u64,
    /// On the last one.
    pub last: u64,
}

/// What one process and its machine used, as means over a phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ProcessLoad {
    /// Signatures and execution.
    pub compute_cores: f64,
    /// Sending, receiving and the state machines.
    pub async_cores: f64,
    /// Reading and writing files.
    pub disk_cores: f64,
    /// The threads that were ready and waited for a core.
    pub run_queue_threads: f64,
    /// The machine's busy cores outside the process: the kernel's network work and other processes.
    pub other_cores: f64,
    /// The machine's cores that its hypervisor withheld.
    pub steal_cores: f64,
    /// The machine's idle cores.
    pub idle_cores: f64,
    /// The mean duration of a sync.
    pub sync_ms: f64,
    /// What it sent to its peers.
    pub sent_mb_per_s: f64,
}

/// A process that was often the last of its role.
#[derive(Clone, Debug, Serialize)]
pub struct LastProcess {
    /// Its name in the topology.
    pub name: String,
    /// Its site.
    pub site: String,
    /// The number of ticks in which it was last.
    pub tick_count: usize,
    /// Its load.
    pub load: Option<ProcessLoad>,
}

impl ProcessLoad {
    fn new(usage: &PhaseUsage) -> Self {
        let counters: &ProfileCounters = &usage.counters;
        let compute_rate = |total: f64| round_figure(total.max(0.0) / usage.duration_s);
        Self {
            compute_cores: compute_rate(
                counters.cpu_s - counters.async_cpu_s - counters.disk_cpu_s,
            ),
            async_cores: compute_rate(counters.async_cpu_s),
            disk_cores: compute_rate(counters.disk_cpu_s),
            run_queue_threads: compute_rate(counters.run_queue_s),
            other_cores: compute_rate(counters.machine_busy_s - counters.cpu_s),
            steal_cores: compute_rate(counters.machine_steal_s),
            idle_cores: compute_rate(counters.machine_idle_s),
            sync_ms: round_figure(1e3 * counters.sync_s / counters.sync_count.max(1.0)),
            sent_mb_per_s: compute_rate(counters.sent_bytes.values().sum::<u64>() as f64 / 1e6),
        }
    }

    /// The percentile of each figure of `loads` on its own.
    fn find_percentile(loads: &[Self], percent: usize) -> Self {
        let select = |get_value: fn(&Self) -> f64| {
            let mut values = Vec::from_iter(loads.iter().map(get_value));
            values.sort_by(f64::total_cmp);
            get_percentile(&values, percent)
        };
        Self {
            compute_cores: select(|load| load.compute_cores),
            async_cores: select(|load| load.async_cores),
            disk_cores: select(|load| load.disk_cores),
            run_queue_threads: select(|load| load.run_queue_threads),
            other_cores: select(|load| load.other_cores),
            steal_cores: select(|load| load.steal_cores),
            idle_cores: select(|load| load.idle_cores),
            sync_ms: select(|load| load.sync_ms),
            sent_mb_per_s: select(|load| load.sent_mb_per_s),
        }
    }
}

/// Returns the default if `sorted_values` is empty.
fn get_percentile<T: Copy + Default>(sorted_values: &[T], percent: usize) -> T {
    let index = (sorted_values.len() * percent)
        .div_ceil(100)
        .saturating_sub(1);
    sorted_values.get(index).copied().unwrap_or_default()
}

impl TimeReport {
    /// Summarizes phase `index`, which lasts for `span`.
    pub(super) fn new(
        workload: &Workload,
        profiles: &[ServerProfile],
        index: usize,
        span: &PhaseSpan,
    ) -> Self {
        let mut roles = BTreeMap::<_, Vec<_>>::new();
        let mut site_bytes = BTreeMap::<_, BTreeMap<_, u64>>::new();
        for profile in profiles {
            roles.entry(&profile.role).or_default().push(profile);
            let usages = profile.get_usage(index).into_iter();
            for (site, byte_count) in usages.flat_map(|usage| &usage.counters.sent_bytes) {
                let row = site_bytes.entry(profile.site.clone()).or_default();
                *row.entry(site.clone()).or_default() += byte_count;
            }
        }
        Self {
            limits: LatencyLimits::compute(workload, span.start_s.midpoint(span.end_s)),
            roles: (roles.into_iter())
                .map(|(role, profiles)| (role.clone(), summarize_role(&profiles, index, span)))
                .collect(),
            site_bytes,
        }
    }
}

/// For each tick, the time that each process took, with its index, in ascending order.
type TickDelays = BTreeMap<u64, Vec<(u64, usize)>>;

fn summarize_role(profiles: &[&ServerProfile], phase_index: usize, span: &PhaseSpan) -> RoleTime {
    let ticks_ms = (span.start_s * 1e3) as u64..(span.end_s * 1e3) as u64;
    let mut steps = BTreeMap::<&str, TickDelays>::new();
    for (index, profile) in profiles.iter().enumerate() {
        for (step, delays_ms) in &profile.steps_ms {
            for (tick_ms, delay_ms) in delays_ms.range(ticks_ms.clone()) {
                let ticks = steps.entry(step).or_default();
                ticks.entry(*tick_ms).or_default().push((*delay_ms, index));
            }
        }
    }
    (steps.values_mut().flat_map(BTreeMap::values_mut)).for_each(|delays| delays.sort_unstable());
    let steps_ms: BTreeMap<_, _> = (steps.iter())
        .map(|(step, ticks)| (step.to_string(), summarize_step(ticks)))
        .collect();
    let own_step = OWN_WORK_STEPS
        .into_iter()
        .find(|step| steps.contains_key(step));
    let get_load = |profile: &ServerProfile| profile.get_usage(phase_index).map(ProcessLoad::new);
    let loads = Vec::from_iter(profiles.iter().filter_map(|profile| get_load(profile)));
    let mut last_counts = BTreeMap::<_, usize>::new();
    for delays in own_step.iter().flat_map(|step| steps[step].values()) {
        *last_counts
            .entry(get_percentile(delays, 100).1)
            .or_default() += 1;
    }
    let mut last = Vec::from_iter(
        last_counts
            .into_iter()
            .map(|(index, tick_count)| LastProcess {
                name: profiles[index].name.clone(),
                site: profiles[index].site.clone(),
                tick_count,
                load: get_load(profiles[index]),
            }),
    );
    last.sort_by_key(|process| Reverse(process.tick_count));
    last.truncate(MAX_LISTED_PROCESSES);
    RoleTime {
        waiting_share: (own_step.zip(steps_ms.get(FINAL_STEP))).map(|(step, final_time)| {
            let waiting_ms = final_time.half.saturating_sub(steps_ms[step].half);
            round_figure(waiting_ms as f64 / final_time.half.max(1) as f64)
        }),
        steps_ms,
        median: ProcessLoad::find_percentile(&loads, 50),
        max: ProcessLoad::find_percentile(&loads, 100),
        last,
    }
}

fn summarize_step(ticks: &TickDelays) -> StepTime {
    let [half, p90, last] = [50, 90, 100].map(|percent| {
        let mut delays_ms =
            Vec::from_iter((ticks.values()).map(|delays| get_percentile(delays, percent).0));
        delays_ms.sort_unstable();
        get_percentile(&delays_ms, 50)
    });
    StepTime { half, p90, last }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::Timeline;
    use crate::workload::tests::{UNIFORM, parse_class};

    /// Verifier `index` votes after `10 * index` ms, and sends `index` MB/s to the site `east`.
    fn create_profile(index: u64) -> ServerProfile {
        let list_ticks = |delay_ms| {
            // One slow tick, and those after the phase, must not count.
            [
                (0, delay_ms),
                (600, delay_ms),
                (1_200, 9_000),
                (10_200, 9_000),
                (10_800, 9_000),
            ]
            .into()
        };
        ServerProfile {
            name: format!("verifier-{index}"),
            role: "verifier".into(),
            site: ["west", "east"][index as usize % 2].into(),
            steps_ms: [("block_voted", 10 * index), (FINAL_STEP, 400)]
                .map(|(step, delay_ms)| (step.to_owned(), list_ticks(delay_ms)))
                .into(),
            phases: vec![PhaseUsage {
                duration_s: 10.0,
                counters: ProfileCounters {
                    cpu_s: 15.0,
                    async_cpu_s: 4.0,
                    disk_cpu_s: 1.0,
                    sent_bytes: [("east".into(), index * 10_000_000)].into(),
                    ..ProfileCounters::default()
                },
            }],
        }
    }

    #[test]
    fn phase_has_the_median_tick_the_last_process_and_the_bytes_between_sites() {
        let workload = parse_class(UNIFORM).unwrap();
        let profiles = Vec::from_iter((1..=20).map(create_profile));
        let report = TimeReport::new(&workload, &profiles, 0, &Timeline::new(&workload).phases[0]);
        let verifiers = &report.roles["verifier"];
        let (half, p90, last) = (100, 180, 200);
        assert_eq!(
            verifiers.steps_ms["block_voted"],
            StepTime { half, p90, last }
        );
        assert_eq!(verifiers.waiting_share, Some(0.75));
        assert_eq!(verifiers.median.compute_cores, 1.0);
        assert_eq!(
            (verifiers.median.sent_mb_per_s, verifiers.max.sent_mb_per_s),
            (10.0, 20.0)
        );
        assert_eq!(
            (
                verifiers.last[0].name.as_str(),
                verifiers.last[0].tick_count
            ),
            ("verifier-20", 3)
        );
        assert_eq!(report.site_bytes["west"]["east"], 1_100_000_000);
    }
}

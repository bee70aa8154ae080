//! The report of a run. Every run yields a [`PartialReport`] per generator machine, one if the load
//! is not split, and [`Report::merge`] derives every figure from those.

mod blocks;
mod histogram;
mod html;
mod partial;
mod statistics;
mod text;
mod time;
mod usage;

use std::collections::BTreeMap;

use anyhow::Result;
use rubicon_audit::AuditReport;
use serde::Serialize;

pub(crate) use blocks::BlockSample;
pub use blocks::{FaultReport, FinalityGap};
pub use histogram::Percentiles;
pub(crate) use partial::PARTIAL_FORMAT_VERSION;
pub use partial::PartialReport;
pub(crate) use statistics::LoadStatistics;
pub use statistics::PaymentCounts;
pub(crate) use time::ServerProfile;
pub use time::{LastProcess, LatencyLimits, ProcessLoad, RoleTime, StepTime, TimeReport};
pub use usage::RoleReport;
pub(crate) use usage::{GENERATOR_ROLE, UsageByRole, UsageSample};

use crate::faults::Fault;
use crate::timeline::Timeline;
use blocks::BlockHistory;
use histogram::Histogram;

/// The result of a run. `docs/reference/benchmarking.md` gives the method.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The workload's name.
    pub name: String,
    /// The first phase's start.
    pub start_unix_ms: u64,
    /// The time from the command's start until the load could begin.
    pub setup_s: f64,
    /// One entry per phase.
    pub phases: Vec<PhaseReport>,
    /// One entry per fault, in the file's order.
    pub faults: Vec<FaultReport>,
    /// The most open ranges that any one shard had.
    pub peak_open_ranges: u32,
    /// The audit's verdict.
    pub audit: AuditReport,
    /// Why the run is incomplete; empty if it is complete.
    pub errors: Vec<String>,
    /// Resource use by role, the generator included.
    pub roles: BTreeMap<String, RoleReport>,
    /// The longest intervals in which a shard finalized nothing.
    pub finality_gaps: Vec<FinalityGap>,
    /// One entry per second.
    pub seconds: Vec<SecondReport>,
}

/// The figures of one phase.
#[derive(Clone, Debug, Serialize)]
pub struct PhaseReport {
    /// The phase's name.
    pub name: String,
    /// The phase's length.
    pub duration_s: f64,
    /// Good payments that became settled during the phase.
    pub settled_per_s: f64,
    /// Messages in the blocks that became final during the phase.
    pub messages_per_s: f64,
    /// The CPU time of every process but the generator.
    pub server_cpu_s: f64,
    /// `server_cpu_s` per settled payment.
    pub server_cpu_us_per_payment: Option<f64>,
    /// The generator's CPU time per settled payment: signing, verifying results, and the audit.
    pub generator_cpu_us_per_payment: Option<f64>,
    /// CPU time by role, the generator included.
    pub cpu_s_by_role: BTreeMap<String, f64>,
    /// How long after its scheduled time a submission was handed to the SDK.
    pub generator_lag_p99_ms: f64,
    /// Between the certificates of a shard's consecutive final blocks, over all shards.
    pub block_interval_ms: BlockInterval,
    /// From a block's tick to its certificate.
    pub tick_to_certificate_ms: Percentiles,
    /// From a block's tick until the generator knew that it was final.
    pub tick_to_final_ms: Percentiles,
    /// From a block's finality to that of the block that read its messages.
    pub debit_to_credit_ms: Percentiles,
    /// The mean number of signers of a block's certificate.
    pub signers_per_block: f64,
    /// The good payments of all classes together.
    pub total: ClassReport,
    /// The good payments of each class.
    pub classes: BTreeMap<String, ClassReport>,
    /// Where the time went.
    pub time: TimeReport,
}

/// The cadence of a phase; zero if no block became final in it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct BlockInterval {
    /// The mean interval.
    pub mean: f64,
    /// The longest interval.
    pub max: i64,
}

/// The good payments that were scheduled in one phase.
#[derive(Clone, Debug, Serialize)]
pub struct ClassReport {
    /// What happened to them.
    #[serde(flatten)]
    pub counts: PaymentCounts,
    /// From the scheduled time to settlement. A payment that never settled is infinite.
    pub latency_ms: Percentiles,
    /// The same over the settled payments only.
    pub settled_latency_ms: Percentiles,
}

/// One second of the run.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SecondReport {
    /// The good payments scheduled.
    pub good: u64,
    /// The good payments that became settled.
    pub settled: u64,
    /// The good payments scheduled that were refused, expired or failed.
    pub unsuccessful: u64,
    /// The latency of the payments that were scheduled in this second and settled.
    pub latency_ms: Percentiles,
    /// The longest time from tick to certificate.
    pub max_tick_to_certificate_ms: i64,
    /// The longest time from tick to finality.
    pub max_tick_to_final_ms: i64,
    /// The most open ranges of any one shard.
    pub open_ranges: u32,
    /// The largest backlog of inbound messages that any one shard's header counted.
    pub backlog: u64,
    /// The CPU time of all servers.
    pub server_cpu_s: f64,
    /// The disk use of all servers.
    pub disk_bytes: u64,
    /// The largest resident set that any one server has had so far.
    pub peak_rss_bytes: u64,
}

impl Report {
    /// Combines the parts of one run, which must cover each shard once. `external_faults` were
    /// injected from outside the bench; their resume times follow those of the workload's.
    pub fn merge(parts: Vec<PartialReport>, external_faults: &[Fault]) -> Result<Self> {
        let run = PartialReport::combine(parts)?;
        for fault in external_faults {
            fault.validate(&run.workload)?;
        }
        let last_scheduled_ms =
            (0..run.workload.shards).map(|shard| run.load.last_scheduled_ms.get(&shard).copied());
        let history = BlockHistory::new(run.blocks.iter().copied(), last_scheduled_ms.collect());
        let timeline = Timeline::new(&run.workload);
        let faults = run.workload.faults.iter().chain(external_faults);
        let measure_fault = |(index, fault)| {
            let start_unix_ms = run.fault_start_times_unix_ms.get(&index);
            history.measure_fault(
                fault,
                start_unix_ms.map(|time_ms| time_ms.saturating_sub(run.start_unix_ms) as i64),
            )
        };
        let settled_count = run
            .load
            .seconds
            .iter()
            .map(|second| second.settled_count)
            .sum();
        let range_counts = history.list_blocks().map(|block| block.open_range_count);
        let peak_open_ranges = range_counts.max().unwrap_or(0);
        let min_open_ranges = run.workload.min_open_ranges;
        let range_error = (peak_open_ranges < min_open_ranges).then(|| {
            format!("peak_open_ranges is {peak_open_ranges}; min_open_ranges is {min_open_ranges}")
        });
        Ok(Self {
            name: run.workload.name.clone(),
            start_unix_ms: run.start_unix_ms,
            setup_s: round_figure(run.setup_s),
            phases: (0..timeline.phases.len())
                .map(|index| summarize_phase(&run, &timeline, &history, index))
                .collect(),
            faults: faults.enumerate().map(measure_fault).collect(),
            peak_open_ranges,
            audit: rubicon_audit::merge_summaries(&run.genesis, &run.audit),
            roles: (run.usage.iter())
                .map(|(role, usage)| (role.clone(), usage.summarize(settled_count)))
                .collect(),
            finality_gaps: history.list_gaps(),
            seconds: summarize_seconds(&run, &history),
            errors: run.errors.into_iter().chain(range_error).collect(),
        })
    }

    /// Returns whether the run is complete and its audit clean.
    pub fn is_successful(&self) -> bool {
        self.errors.is_empty() && self.audit.violations.is_empty()
    }
}

fn round_figure(value: f64) -> f64 {
    (value * 100.0).round() / 100.0 + 0.0
}

fn compute_mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    round_figure(sum / f64::max(count, 1.0))
}

fn summarize_delays(delays_ms: impl Iterator<Item = i64>) -> Percentiles {
    let histogram: Histogram = delays_ms.map(|delay_ms| delay_ms.max(0) as u64).collect();
    histogram.summarize()
}

fn summarize_class(counts: &PaymentCounts, latency_ms: &Histogram) -> ClassReport {
    ClassReport {
        counts: counts.clone(),
        latency_ms: latency_ms.summarize_with_missing(counts.good),
        settled_latency_ms: latency_ms.summarize(),
    }
}

fn measure_server_cpu_s(usage: &UsageByRole, start_s: f64, end_s: f64) -> f64 {
    let servers = usage.iter().filter(|(role, _)| usage::is_server_role(role));
    round_figure(
        servers
            .map(|(_, usage)| usage.measure_cpu_s(start_s, end_s))
            .sum(),
    )
}

fn summarize_phase(
    run: &PartialReport,
    timeline: &Timeline,
    history: &BlockHistory,
    index: usize,
) -> PhaseReport {
    let (phase, span, load) = (
        &run.workload.phases[index],
        &timeline.phases[index],
        &run.load.phases[index],
    );
    let is_in_phase =
        |block: &BlockSample| timeline.find_phase(block.final_ms as f64 / 1e3) == Some(index);
    let list_blocks = || history.list_blocks().filter(|block| is_in_phase(block));
    let intervals_ms: Vec<i64> = (history.list_pairs())
        .filter(|(_, block)| is_in_phase(block))
        .map(|(parent, block)| block.certified_ms - parent.certified_ms)
        .collect();
    let message_count: f64 = list_blocks()
        .map(|block| f64::from(block.external_count + block.internal_count))
        .sum();
    let credit_delays = history
        .list_credit_delays()
        .filter(|(block, _)| is_in_phase(block));
    let server_cpu_s = measure_server_cpu_s(&run.usage, span.start_s, span.end_s);
    let divide_cpu_time = |cpu_s: f64| {
        (load.settled_count > 0).then(|| round_figure(cpu_s * 1e6 / load.settled_count as f64))
    };
    let (mut total_counts, mut total_latency_ms) = (PaymentCounts::default(), Histogram::default());
    for class in &load.classes {
        total_counts.merge(&class.counts);
        total_latency_ms.merge(&class.latency_ms);
    }
    PhaseReport {
        name: phase.name.clone(),
        duration_s: phase.duration_s,
        settled_per_s: round_figure(load.settled_count as f64 / phase.duration_s),
        messages_per_s: round_figure(message_count / phase.duration_s),
        server_cpu_s,
        server_cpu_us_per_payment: divide_cpu_time(server_cpu_s),
        generator_cpu_us_per_payment: (run.usage.get(GENERATOR_ROLE))
            .and_then(|usage| divide_cpu_time(usage.measure_cpu_s(span.start_s, span.end_s))),
        cpu_s_by_role: (run.usage.iter())
            .map(|(role, usage)| {
                (
                    role.clone(),
                    round_figure(usage.measure_cpu_s(span.start_s, span.end_s)),
                )
            })
            .collect(),
        generator_lag_p99_ms: round_figure(
            load.generator_lag_us.summarize().p99.unwrap_or(0) as f64 / 1e3,
        ),
        block_interval_ms: BlockInterval {
            mean: compute_mean(intervals_ms.iter().map(|interval_ms| *interval_ms as f64)),
            max: intervals_ms.iter().copied().max().unwrap_or(0),
        },
        tick_to_certificate_ms: summarize_delays(
            list_blocks().map(|block| block.certified_ms - block.tick_ms),
        ),
        tick_to_final_ms: summarize_delays(
            list_blocks().map(|block| block.final_ms - block.tick_ms),
        ),
        debit_to_credit_ms: summarize_delays(credit_delays.map(|(_, delay_ms)| delay_ms)),
        signers_per_block: compute_mean(list_blocks().map(|block| block.signer_count.into())),
        time: TimeReport::new(&run.workload, &run.profiles, index, span),
        total: summarize_class(&total_counts, &total_latency_ms),
        classes: (run.workload.classes.iter().zip(&load.classes))
            .map(|(class, load)| {
                (
                    class.name.clone(),
                    summarize_class(&load.counts, &load.latency_ms),
                )
            })
            .collect(),
    }
}

fn summarize_seconds(run: &PartialReport, history: &BlockHistory) -> Vec<SecondReport> {
    let mut seconds = Vec::new();
    for (index, load) in run.load.seconds.iter().enumerate() {
        let mut servers = UsageSample::default();
        for (_, usage) in run
            .usage
            .iter()
            .filter(|(role, _)| usage::is_server_role(role))
        {
            servers.add(&usage.get_sample(index));
        }
        seconds.push(SecondReport {
            good: load.good_count,
            settled: load.settled_count,
            unsuccessful: load.unsuccessful_count,
            latency_ms: load.latency_ms.summarize(),
            server_cpu_s: measure_server_cpu_s(&run.usage, index as f64, index as f64 + 1.0),
            disk_bytes: servers.disk_bytes,
            peak_rss_bytes: servers.peak_rss_bytes,
            ..SecondReport::default()
        });
    }
    for block in history.list_blocks().filter(|block| block.tick_ms >= 0) {
        if let Some(second) = seconds.get_mut(block.tick_ms as usize / 1000) {
            second.max_tick_to_certificate_ms = second
                .max_tick_to_certificate_ms
                .max(block.certified_ms - block.tick_ms);
            second.max_tick_to_final_ms = second
                .max_tick_to_final_ms
                .max(block.final_ms - block.tick_ms);
            second.open_ranges = second.open_ranges.max(block.open_range_count);
            second.backlog = second.backlog.max(block.backlog_count);
        }
    }
    seconds
}

//! Floods a local chain that it starts, and measures the servers' memory and an ordinary client's latency.
//!
//! `cargo run --release -p rubicon-bench --example floods`; see `docs/reference/benchmarking.md`. The flood and the
//! ordinary client have the same address. A run fails as soon as a process exceeds 2 GiB.

mod chain;
mod flood;
#[path = "../common/load.rs"]
mod load;
mod ordinary;
mod reads;

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use rubicon_deploy::{LocalCluster, LocalOptions, RoleKind, Supervisor};
use rubicon_types::ShardSet;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{runtime::Builder, time::sleep};

use crate::{chain::Chain, flood::Flood, load::Load};

const MAX_RESIDENT_MIB: u64 = 2048;
/// The flood starts this long before the ordinary client, so that it holds every limit first.
const FLOOD_LEAD: Duration = Duration::from_secs(3);
/// A payment of the load that has not settled this long after the ordinary client's last counts as infinite.
const LOAD_DRAIN_DURATION: Duration = Duration::from_secs(1);

#[derive(Parser)]
struct Arguments {
    /// The floods to run, each against a new chain. The default is all.
    floods: Vec<Flood>,
    /// How long the ordinary client pays.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=120))]
    duration_s: u64,
    /// How long a refused or disconnected worker of the flood waits before it starts again.
    #[arg(long, default_value_t = 500)]
    restart_delay_ms: u64,
    /// The time from the chain's start to the flood's. An owner treats the payments of its first second
    /// as resent, and holds their successors for them.
    #[arg(long, default_value_t = 2000)]
    start_delay_ms: u64,
    /// The chain's shard count.
    #[arg(long, default_value_t = 2)]
    shards: u8,
    /// The chain's validator count.
    #[arg(long, default_value_t = 4)]
    validators: u16,
    /// A further load on all shards, straight to the collators. Its p99 is reported too.
    #[arg(long, value_parser = clap::value_parser!(u64).range(100..=100_000))]
    payments_per_s: Option<u64>,
    /// The servers' binary.
    #[arg(long, default_value = "target/release/rubicon")]
    executable: PathBuf,
}

/// The highest peak resident memory of each role, in MiB.
fn measure_peak_memory(supervisor: &Supervisor) -> BTreeMap<RoleKind, u64> {
    let mut peaks = BTreeMap::new();
    for (id, node) in supervisor.deployment().topology.iter() {
        let peak: &mut u64 = peaks.entry(node.role.into()).or_default();
        *peak = (supervisor.get_usage(id).peak_rss_bytes >> 20).max(*peak);
    }
    peaks
}

/// Returns only if a process has exited or exceeded the memory cap.
async fn watch_processes(supervisor: &Supervisor) -> Result<String> {
    loop {
        supervisor.check_processes()?;
        for (role, peak_mib) in measure_peak_memory(supervisor) {
            ensure!(
                peak_mib <= MAX_RESIDENT_MIB,
                "a {role} reached {peak_mib} MiB"
            );
        }
        sleep(Duration::from_millis(100)).await;
    }
}

fn run_flood(flood: Flood, arguments: &Arguments) -> Result<()> {
    let payment_count = (arguments.duration_s * ordinary::PAYMENTS_PER_S) as usize;
    let (spec, keys) = chain::create_spec(flood, arguments, payment_count);
    let mut options = LocalOptions::default();
    options.supervisor.executable = Some(arguments.executable.canonicalize()?);
    let directory = tempfile::tempdir()?;
    let cluster = LocalCluster::create(&spec, directory.path(), options)?;
    let supervisor = &cluster.supervisor;
    supervisor.start_all()?;
    supervisor.wait_until_ready(Duration::from_secs(60))?;
    std::thread::sleep(Duration::from_millis(arguments.start_delay_ms));

    // Separate runtimes keep the flood's tasks from delaying the ordinary client's.
    let create_runtime = || {
        Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
    };
    let (flood_runtime, client_runtime, load_runtime) =
        (create_runtime()?, create_runtime()?, create_runtime()?);
    let chain = Arc::new(Chain::new(supervisor.deployment(), keys));
    if flood.reads_history() {
        flood_runtime.block_on(reads::create_history(&chain))?;
    }
    let shards = Vec::from_iter(ShardSet::all(arguments.shards).iter());
    let start_load =
        |rate| load_runtime.block_on(Load::start(supervisor.deployment(), &shards, rate));
    let load = arguments.payments_per_s.map(start_load).transpose()?;
    let restart_delay = Duration::from_millis(arguments.restart_delay_ms);
    let tally = flood_runtime.block_on(async { flood.start(&chain, restart_delay) });
    let measure_latency = async {
        sleep(FLOOD_LEAD).await;
        let first_index = load.as_ref().map_or(0, Load::get_sent_count);
        let latency = ordinary::measure_latency(&chain, payment_count).await?;
        let Some((load, rate)) = load.zip(arguments.payments_per_s) else {
            return Ok(latency);
        };
        sleep(LOAD_DRAIN_DURATION).await;
        let end_index = first_index + (rate * arguments.duration_s) as usize;
        let p99_ms = load.compute_p99_ms(first_index..end_index.min(load.get_sent_count()))?;
        Ok(format!("{latency}; the load's p99 is {p99_ms:.0} ms"))
    };
    let latency = client_runtime.block_on(async {
        tokio::select! {
            latency = measure_latency => latency,
            failure = watch_processes(supervisor) => failure,
        }
    });
    println!("{flood:?}");
    println!("  ordinary client: {}", latency?);
    println!("  peak MiB: {:?}", measure_peak_memory(supervisor));
    println!("  flood: {:?}", tally.lock());
    match flood {
        Flood::EveryMethod => flood::check_method_coverage(&tally),
        _ => Ok(()),
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )?;
    let floods = match arguments.floods.is_empty() {
        true => Flood::value_variants(),
        false => &arguments.floods,
    };
    floods
        .iter()
        .try_for_each(|flood| run_flood(*flood, &arguments))
}

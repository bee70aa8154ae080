//! Starts a local chain in which one validator or collator floods its peers, and measures the other shards.
//!
//! `cargo run --release -p rubicon-bench --example peer_floods`; see `docs/internals/network.md`.

#[path = "../common/load.rs"]
mod load;
mod peer;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use rubicon_client::get_unix_time_ms;
use rubicon_deploy::{ChainSpec, LocalCluster, LocalOptions, Supervisor};
use rubicon_simulation::{Flood, TestPeer};
use rubicon_types::{NodeId, ShardId, TICK_MS};
use tokio::{
    runtime::{Builder, Runtime},
    time::sleep,
};

use crate::load::{ACCOUNT_COUNT, Load, SEED};

const SHARD_COUNT: u8 = 16;
const VALIDATOR_COUNT: u16 = 7;
const MAX_P99_RATIO: f64 = 1.1;
const MAX_BLOCK_INTERVAL_MS: u64 = 2 * TICK_MS;
/// Bounds the rate of the smallest messages to what one thread can queue.
const MIN_MESSAGE_BYTES: usize = 100;
const WARMUP: Duration = Duration::from_secs(5);
/// The time between floods, in which the last payments settle and the mutes end.
const COOLDOWN: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Key {
    Validator,
    Collator,
}

#[derive(Parser)]
struct Arguments {
    /// The floods to run, in this order. The default is all.
    floods: Vec<Flood>,
    /// Whose key the test peer has. Each gets a new chain.
    #[arg(long, value_delimiter = ',', default_value = "validator,collator")]
    keys: Vec<Key>,
    /// The duration of each flood.
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u64).range(1..=120))]
    duration_s: u64,
    /// What the test peer offers to all recipients together.
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u64).range(1..=1000))]
    megabytes_per_s: u64,
    /// The ordinary load.
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u64).range(100..=100_000))]
    payments_per_s: u64,
    /// Keep each chain's data and logs in a subdirectory of this.
    #[arg(long)]
    data_directory: Option<PathBuf>,
    /// The servers' binary.
    #[arg(long, default_value = "target/release/rubicon")]
    executable: PathBuf,
}

/// A chain under load, with the test peer in this process.
struct Trial<'a> {
    arguments: &'a Arguments,
    supervisor: &'a Supervisor,
    honest_nodes: Vec<NodeId>,
    /// The shards that the test peer is not the preferred owner of.
    shards: Vec<ShardId>,
    peer: TestPeer,
    flood_runtime: &'a Runtime,
    load: Load,
}

struct Measurement {
    p99_ms: f64,
    block_interval_ms: u64,
    core_count: f64,
    peak_mib: u64,
}

impl Trial<'_> {
    async fn measure_flood(&self, flood: Option<Flood>) -> Result<Measurement> {
        let list_usages = || {
            self.honest_nodes
                .iter()
                .map(|id| self.supervisor.get_usage(*id))
        };
        let sum_cpu_s = || list_usages().map(|usage| usage.cpu_s).sum::<f64>();
        let (first_index, first_cpu_s) = (self.load.get_sent_count(), sum_cpu_s());
        let (peer, bytes_per_s) = (
            self.peer.clone(),
            self.arguments.megabytes_per_s * 1_000_000,
        );
        let task = flood.map(|flood| {
            self.flood_runtime
                .spawn(async move { peer.send_flood(flood, bytes_per_s, MIN_MESSAGE_BYTES).await })
        });
        let block_interval_ms = self.measure_block_interval_ms().await;
        task.iter().for_each(|task| task.abort());
        let (indexes, cpu_s) = (
            first_index..self.load.get_sent_count(),
            sum_cpu_s() - first_cpu_s,
        );
        sleep(COOLDOWN).await;
        self.supervisor.check_processes()?;
        Ok(Measurement {
            p99_ms: self.load.compute_p99_ms(indexes)?,
            block_interval_ms: block_interval_ms?,
            core_count: cpu_s / self.arguments.duration_s as f64,
            peak_mib: list_usages()
                .map(|usage| usage.peak_rss_bytes >> 20)
                .max()
                .unwrap_or(0),
        })
    }

    /// Returns the largest difference in chain time between a shard's successive final blocks.
    async fn measure_block_interval_ms(&self) -> Result<u64> {
        let end_ms = get_unix_time_ms() + self.arguments.duration_s * 1000;
        let (mut previous, mut max_interval_ms) =
            (self.load.client.get_summary().await?.shards.clone(), 0);
        while get_unix_time_ms() < end_ms {
            sleep(Duration::from_millis(100)).await;
            let summary = self.load.client.get_summary().await?;
            for shard in &self.shards {
                let (old, new) = (&mut previous[shard.index()], &summary.shards[shard.index()]);
                if new.height > old.height {
                    // Each block in between accounts for at least a tick.
                    let skipped_ms = (new.height - old.height - 1) * TICK_MS;
                    max_interval_ms =
                        max_interval_ms.max(new.chain_time_ms - old.chain_time_ms - skipped_ms);
                    old.clone_from(new);
                }
            }
        }
        Ok(max_interval_ms)
    }
}

/// Prints one row for each flood with `key`, and returns the number that missed a target.
fn run_floods(key: Key, arguments: &Arguments) -> Result<usize> {
    let mut spec = ChainSpec::for_test_chain(SEED, SHARD_COUNT, VALIDATOR_COUNT);
    (
        spec.test_account_count,
        spec.indexer_count,
        spec.archiver_count,
    ) = (ACCOUNT_COUNT, 0, 0);
    let mut options = LocalOptions {
        disk_budget_mib: 512.try_into().ok(),
        ..LocalOptions::default()
    };
    options.supervisor.executable = Some(
        arguments
            .executable
            .canonicalize()
            .with_context(|| format!("executable {}", arguments.executable.display()))?,
    );
    let directory = match &arguments.data_directory {
        Some(path) => (tempfile::Builder::new().disable_cleanup(true)).tempdir_in(path)?,
        None => tempfile::tempdir()?,
    };
    let cluster = LocalCluster::create(&spec, directory.path(), options)?;
    let (supervisor, deployment) = (&cluster.supervisor, cluster.supervisor.deployment());
    let (peer_id, first_shard) = match key {
        Key::Validator => (deployment.topology.find_consensus_node(0), 0),
        Key::Collator => (deployment.topology.find_collator(0), 1),
    };
    let peer_id = peer_id.context("the topology lacks the test peer")?;
    let mut honest_nodes = supervisor.list_nodes();
    honest_nodes.retain(|id| *id != peer_id);
    (honest_nodes.iter()).try_for_each(|id| supervisor.start_node(*id))?;

    // Separate runtimes keep the flood from delaying the test peer's honest part, or the clients.
    let create_runtime = || {
        Builder::new_multi_thread()
            .worker_threads(3)
            .enable_all()
            .build()
    };
    let (peer_runtime, flood_runtime, client_runtime) =
        (create_runtime()?, create_runtime()?, create_runtime()?);
    let peer = peer_runtime.block_on(peer::start_peer(deployment, peer_id))?;
    supervisor.wait_until_ready(Duration::from_secs(60))?;
    let shards: Vec<_> = (first_shard..SHARD_COUNT).map(ShardId).collect();
    let load =
        client_runtime.block_on(Load::start(deployment, &shards, arguments.payments_per_s))?;
    let trial = Trial {
        arguments,
        supervisor,
        honest_nodes,
        shards,
        peer,
        flood_runtime: &flood_runtime,
        load,
    };
    std::thread::sleep(WARMUP);

    let mut floods = Flood::list_for_role(deployment.topology.nodes[peer_id.index()].role);
    if !arguments.floods.is_empty() {
        let requested = arguments.floods.iter().copied();
        floods = requested.filter(|flood| floods.contains(flood)).collect();
    }
    let (mut baseline_ms, mut miss_count) = (None, 0);
    for flood in [None].into_iter().chain(floods.into_iter().map(Some)) {
        let Measurement {
            p99_ms,
            block_interval_ms,
            core_count,
            peak_mib,
        } = client_runtime.block_on(trial.measure_flood(flood))?;
        let ratio = p99_ms / *baseline_ms.get_or_insert(p99_ms);
        let is_met = ratio <= MAX_P99_RATIO && block_interval_ms <= MAX_BLOCK_INTERVAL_MS;
        miss_count += usize::from(!is_met);
        println!(
            "| {:9} | {:19} | {p99_ms:7.0} | {ratio:5.2} | {block_interval_ms:12} | {core_count:5.1} | {peak_mib:8} | {:6} |",
            format!("{key:?}"),
            flood.map_or("None".into(), |flood| format!("{flood:?}")),
            if is_met { "met" } else { "missed" },
        );
    }
    Ok(miss_count)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    println!(
        "| Key       | Flood               | p99, ms | Ratio | Interval, ms | Cores | Peak MiB | Target |"
    );
    println!("|---|---|---|---|---|---|---|---|");
    let results = arguments
        .keys
        .iter()
        .map(|key| run_floods(*key, &arguments));
    let miss_count = results.sum::<Result<usize>>()?;
    ensure!(
        miss_count == 0,
        "{miss_count} rows exceed {MAX_P99_RATIO} times the p99 without a flood, or a block interval of {MAX_BLOCK_INTERVAL_MS} ms"
    );
    Ok(())
}

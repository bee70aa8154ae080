//! Measures build time, restart time and memory of real processes while shard 0 has a backlog.
//!
//! `cargo run --release -p rubicon-bench --example deep_backlog -- range 3000000`; see
//! `docs/reference/benchmarking.md`. The backlog comes from signed payments, which a fault hook makes the
//! collators admit despite back-pressure.

mod probe;
mod traffic;

use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use rubicon_client::Client;
use rubicon_deploy::{
    AdminClient, ChainSpec, FaultSettings, LocalCluster, LocalOptions, SupervisorOptions,
};
use rubicon_types::{Limits, TICK_MS};

use crate::probe::Probe;
use crate::traffic::{Shape, Traffic, sleep_until_offset};

const SEED: u64 = 31;
const ACCOUNT_COUNT: u64 = 200_000;
/// A block executes 658 messages of one account, or 9,700 of many, so a backlog outlasts the run.
const EXECUTION_ROUNDS: u32 = 1_000;
/// The time for a transient to pass.
const SETTLE_DURATION: Duration = Duration::from_secs(4);
const MEASURED_TICKS: u64 = 7;
const HEIGHT_METRIC: &str = "rubicon_shard_height{shard=\"0\"}";

#[derive(Parser)]
struct Arguments {
    /// Where the backlog waits.
    shape: Shape,
    /// The number of messages to queue.
    message_count: u64,
    /// The rate at which the queue is filled, and so the size of its segments.
    #[arg(long, default_value_t = 60_000)]
    messages_per_tick: u64,
    /// The number of shards; a power of two.
    #[arg(long, default_value_t = 8)]
    shards: u8,
    /// The number of validators. With `unread`, each needs 2 to 4 cores, as do two collators.
    #[arg(long, default_value_t = 4)]
    validators: u16,
    /// Replaces the default, for a machine that cannot build full blocks in time.
    #[arg(long, default_value_t = Limits::default().max_block_work)]
    max_block_work: u64,
    /// The servers' binary.
    #[arg(long, default_value = "target/release/rubicon")]
    executable: PathBuf,
}

/// Prints the memory, and per block of shard 0 the mean build time and the process's CPU time. Only
/// the latter includes execution ahead of the tick.
fn measure_running(name: &str, probe: &Probe<'_>) -> Result<()> {
    let read_totals = || -> Result<_> {
        Ok((
            probe.read_metric("rubicon_block_build_seconds_sum")?,
            probe.read_metric(HEIGHT_METRIC)?,
            probe.supervisor.get_usage(probe.node).cpu_s,
        ))
    };
    sleep_until_offset(TICK_MS / 2);
    let start = read_totals()?;
    sleep(Duration::from_millis(MEASURED_TICKS * TICK_MS));
    let end = read_totals()?;
    println!(
        "{name} running: build {:.1} ms, CPU {:.0} ms, {} MiB",
        1e3 * (end.0 - start.0) / (end.1 - start.1),
        1e3 * (end.2 - start.2) / (end.1 - start.1),
        probe.read_resident_mib()?,
    );
    Ok(())
}

fn measure_restart(name: &str, probe: &Probe<'_>, activity_metric: &str) -> Result<()> {
    let [ready_ms, active_ms] = probe
        .time_restart(activity_metric)?
        .map(|time| time.as_millis());
    sleep(SETTLE_DURATION);
    println!(
        "{name} restarted: ready {ready_ms} ms, active {active_ms} ms, {} MiB; header backlog {}",
        probe.read_resident_mib()?,
        probe.read_metric("rubicon_queue_depth{shard=\"0\"}")?,
    );
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let spec = ChainSpec {
        gateway_count: 0,
        indexer_count: 0,
        archiver_count: 0,
        execution_rounds: EXECUTION_ROUNDS,
        test_account_count: ACCOUNT_COUNT,
        limits: Limits {
            max_block_work: arguments.max_block_work,
            ..Limits::default()
        },
        ..ChainSpec::for_test_chain(SEED, arguments.shards, arguments.validators)
    };
    let options = LocalOptions {
        enable_fault_hooks: true,
        supervisor: SupervisorOptions {
            executable: Some(
                arguments
                    .executable
                    .canonicalize()
                    .context("cannot find --executable")?,
            ),
            ..SupervisorOptions::default()
        },
        ..LocalOptions::default()
    };
    let directory = tempfile::tempdir()?;
    let cluster = LocalCluster::create(&spec, directory.path(), options)?;
    let supervisor = &cluster.supervisor;
    supervisor.start_all()?;
    supervisor.wait_until_ready(Duration::from_secs(60))?;

    let topology = &supervisor.deployment().topology;
    let urls: Vec<_> = topology
        .nodes
        .iter()
        .filter_map(|node| node.api_url.as_ref())
        .collect();
    let admin_client = AdminClient::new(Duration::from_secs(10));
    let set_ignores_back_pressure = |ignores_back_pressure| {
        let settings = FaultSettings {
            ignores_back_pressure,
            ..FaultSettings::default()
        };
        (topology.nodes.iter())
            .try_for_each(|node| admin_client.set_faults(&node.admin_address, &settings))
    };
    let runtime = tokio::runtime::Runtime::new()?;
    runtime.block_on(async {
        let chain_id = supervisor.deployment().genesis.compute_chain_id();
        let client = Client::connect_direct(&urls, &chain_id).await?;
        let mut traffic = Traffic::connect(&client, arguments.shape, SEED, ACCOUNT_COUNT)?;
        set_ignores_back_pressure(true)?;
        let queued_count = traffic
            .fill_queue(arguments.message_count, arguments.messages_per_tick)
            .await?;
        println!("{queued_count} messages queued");
        set_ignores_back_pressure(false)?;
        tokio::spawn(traffic.send_steadily());
        anyhow::Ok(())
    })?;
    sleep(SETTLE_DURATION);

    let create_probe = |node: Option<_>| {
        node.map(|node| Probe { supervisor, node })
            .context("the topology lacks a process")
    };
    let collator = create_probe(topology.find_collator(0))?;
    let verifier = create_probe(topology.find_consensus_node(arguments.validators - 1))?;
    measure_running("collator", &collator)?;
    measure_running("verifier", &verifier)?;
    measure_restart(
        "verifier",
        &verifier,
        "rubicon_shard_voted_height{shard=\"0\"}",
    )?;
    measure_restart(
        "collator",
        &collator,
        "rubicon_attempts_total{outcome=\"produced\"",
    )
}

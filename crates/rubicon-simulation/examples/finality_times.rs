//! Measures the time to finality on simulated sites, while healthy and around the loss of each site.

use std::time::Duration;

use clap::{Parser, ValueEnum};
use rubicon_runtime::SimulatedCpu;
use rubicon_simulation::{ChainParameters, Cluster, Fault, FinalityTimes, Traffic, run_scenario};
use rubicon_types::ShardId;

const FAILURE_MS: u64 = 13_000;
const RETURN_MS: u64 = 25_000;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Layout {
    /// One site. Its fault is the silent loss of the leader.
    Single,
    Continent,
    World,
}

/// Prints one row for each phase of each run. The times are simulated, so a seed repeats them.
#[derive(Parser)]
struct Arguments {
    #[arg(value_enum)]
    layout: Layout,
    /// The sites that are lost, one in each run. Without any, there is one healthy run.
    #[arg(long, value_delimiter = ',')]
    lost_sites: Vec<usize>,
    #[arg(long, default_value_t = 20)]
    validators: u16,
    #[arg(long, default_value_t = 10)]
    shards: u8,
    /// The number of validators whose messages leave 100 ms late.
    #[arg(long, default_value_t = 0)]
    slow_validators: usize,
    #[arg(long, default_value_t = 20)]
    payments_per_s: u64,
    /// The speed of each process's one core. A payment is about 80 units of work.
    #[arg(long, default_value_t = SimulatedCpu::default().work_per_ms)]
    work_per_ms: u64,
    /// The length of the phase `steady`, or with a lost site of `site_down`.
    #[arg(long, default_value_t = 240)]
    duration_s: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() {
    let arguments = &Arguments::parse();
    let mut lost_sites = Vec::from_iter(arguments.lost_sites.iter().copied().map(Some));
    lost_sites.extend(lost_sites.is_empty().then_some(None));
    println!("lost site, phase: tick to final p50 / p99, payment p99, longest gap (ms)");
    std::thread::scope(|scope| {
        let start_run = |lost_site| scope.spawn(move || measure_run(arguments, lost_site));
        for run in Vec::from_iter(lost_sites.into_iter().map(start_run)) {
            print!("{}", run.join().unwrap_or_default());
        }
    });
}

fn measure_run(arguments: &Arguments, lost_site: Option<usize>) -> String {
    let parameters = ChainParameters {
        shard_count: arguments.shards,
        validator_count: arguments.validators,
        committee_size: arguments.validators,
        site_round_trips_ms: match arguments.layout {
            Layout::Single => Vec::new(),
            Layout::Continent => ChainParameters::create_continent_sites(),
            Layout::World => ChainParameters::create_world_sites(),
        },
        cpu: SimulatedCpu {
            core_count: 1,
            work_per_ms: arguments.work_per_ms,
            nominal_work_per_ms: arguments.work_per_ms,
        },
        ..ChainParameters::default()
    };
    let mut rows = String::new();
    run_scenario(arguments.seed, parameters, async |cluster| {
        cluster.wait_for_blocks(2, 30_000).await;
        cluster.set_traffic(Traffic {
            payments_per_s: arguments.payments_per_s,
            ..Traffic::default()
        });
        for id in &cluster.chain.list_verifiers(ShardId(0))[..arguments.slow_validators] {
            let node = cluster.get_node(*id).expect("every node has started");
            node.network.set_send_delay(Duration::from_millis(100));
        }
        cluster.sleep_ms(15_000).await;
        rows = measure_phases(cluster, lost_site, arguments.duration_s * 1_000).await;
        let event_count = cluster.get_event_count("master view nullified");
        rows += &format!(
            "     {} nullified views\n",
            event_count / u64::from(arguments.validators)
        );
    });
    rows
}

async fn measure_phases(cluster: &Cluster, lost_site: Option<usize>, duration_ms: u64) -> String {
    let mut times = FinalityTimes::default();
    cluster.record_finality(&mut times, &[], 2_000).await;
    let mut start_ms = cluster.runtime.now_ms();
    let phases = if let Some(site) = lost_site {
        let is_single = cluster.chain.parameters.site_round_trips_ms.is_empty();
        let lost_nodes = match is_single {
            true => Vec::from_iter(cluster.find_leader()),
            false => cluster.chain.list_site_nodes(site),
        };
        let fault_ms = FAILURE_MS + duration_ms;
        futures::join!(
            cluster.inject_fault(&lost_nodes, Fault::Pause, fault_ms),
            cluster.record_finality(&mut times, &lost_nodes, fault_ms)
        );
        (cluster.record_finality(&mut times, &[], RETURN_MS + 10_000)).await;
        vec![
            ("site_failure", FAILURE_MS),
            ("site_down", duration_ms),
            ("site_return", RETURN_MS),
        ]
    } else {
        (cluster.record_finality(&mut times, &[], duration_ms + 10_000)).await;
        vec![("steady", duration_ms)]
    };
    let format_row = |(name, duration_ms): (&str, u64)| {
        let period_ms = start_ms..start_ms + duration_ms;
        start_ms = period_ms.end;
        let finality = times.list_finality_times(&period_ms);
        format!(
            "{:>4} {name:<12} {:>5} / {:>5} {:>6} {:>6}\n",
            lost_site.map_or("none".into(), |site| site.to_string()),
            finality.get_percentile_ms(50),
            finality.get_percentile_ms(99),
            (times.list_payment_latencies(&period_ms)).get_percentile_ms(99),
            times.list_gaps(&period_ms).get_percentile_ms(100),
        )
    };
    phases.into_iter().map(format_row).collect()
}

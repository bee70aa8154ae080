//! Runs many seeds of the random scenario in parallel.

use std::num::NonZeroUsize;
use std::panic::catch_unwind;
use std::process::ExitCode;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use clap::Parser;
use rubicon_simulation::{EventCounts, Report, run_seed};

const SLOW_SEED_DURATION: Duration = Duration::from_secs(60);

/// Runs seeded simulations of a whole cluster under faults. Set SIMULATION_LOG=info to print logs.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of threads. The default is one per core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Runs each seed twice, and fails if the runs differ.
    #[arg(long)]
    check_determinism: bool,
    /// Prints how often each log event, fault and client result occurred.
    #[arg(long)]
    print_events: bool,
}

thread_local! {
    static CURRENT_SEED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let _stderr_lock = std::io::stderr().lock();
        eprint!("seed {} failed:", CURRENT_SEED.get());
        default_hook(panic);
    }));
    let thread_count = arguments
        .threads
        .or_else(|| std::thread::available_parallelism().ok());
    let seeds = arguments.seed..arguments.seed.saturating_add(arguments.count);
    let shared_seeds = parking_lot::Mutex::new(seeds);
    let run_worker = || {
        let seeds = std::iter::from_fn(|| shared_seeds.lock().next());
        seeds
            .map(|seed| (seed, check_seed(seed, arguments.check_determinism)))
            .collect::<Vec<_>>()
    };
    let mut results: Vec<_> = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..thread_count.map_or(1, usize::from))
            .map(|_| scope.spawn(run_worker))
            .collect();
        workers
            .into_iter()
            .flat_map(|worker| worker.join().expect("check_seed catches panics"))
            .collect()
    });
    results.sort_by_key(|(seed, _)| *seed);
    let reports: Vec<_> = results
        .iter()
        .filter_map(|(_, report)| report.as_ref())
        .collect();
    print_summary(&reports, arguments.print_events);
    let failed_seeds: Vec<_> = results
        .iter()
        .filter(|(_, report)| report.is_none())
        .map(|(seed, _)| seed)
        .collect();
    if failed_seeds.is_empty() {
        return ExitCode::SUCCESS;
    }
    println!("{} seeds failed: {failed_seeds:?}", failed_seeds.len());
    ExitCode::FAILURE
}

/// Returns `None` if the seed fails. The panic hook has then printed the reason.
fn check_seed(seed: u64, checks_determinism: bool) -> Option<Report> {
    CURRENT_SEED.set(seed);
    // A task that never yields stops simulated time, so only the real clock can reveal it.
    let (_completion_sender, completion) = mpsc::channel::<()>();
    std::thread::spawn(move || {
        if completion.recv_timeout(SLOW_SEED_DURATION) == Err(RecvTimeoutError::Timeout) {
            eprintln!("seed {seed} is still running after {SLOW_SEED_DURATION:?}");
        }
    });
    let result = catch_unwind(|| {
        let report = run_seed(seed);
        if checks_determinism {
            assert_eq!(report.digest, run_seed(seed).digest, "the two runs differ");
        }
        report
    });
    result.ok()
}

fn print_summary(reports: &[&Report], prints_events: bool) {
    if prints_events {
        let mut totals = EventCounts::new();
        for (name, count) in reports.iter().flat_map(|report| &report.events) {
            *totals.entry(name.clone()).or_default() += count;
        }
        totals
            .iter()
            .for_each(|(name, count)| println!("{count:>10} {name}"));
    }
    let sum_field =
        |get_field: fn(&Report) -> u64| reports.iter().map(|report| get_field(report)).sum::<u64>();
    println!(
        "{} seeds passed: {} simulated seconds, {} blocks, {} messages",
        reports.len(),
        sum_field(|report| report.duration_ms) / 1000,
        sum_field(|report| report.block_count),
        sum_field(|report| report.message_count),
    );
}

//! `rubicon bench`: runs a workload, audits it and reports.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use rubicon_bench::{PartialReport, Report, RunOptions, Workload, run_workload};
use tokio::signal::unix::{SignalKind, signal};

/// A tick's results arrive together, and verifying them counts as latency. Idle workers cost wake-ups.
const MAX_WORKER_THREADS: usize = 16;
/// How long blocking work, such as generating a genesis, may delay the exit after a signal.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// The arguments of `rubicon bench`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The workload file; see docs/reference/benchmarking.md.
    workload: PathBuf,
    #[command(flatten)]
    output: OutputArguments,
    /// Scale all phases' rates so that the highest is this many submissions per second.
    #[arg(long, value_name = "PER_SECOND")]
    rate: Option<f64>,
    /// Multiply the phases' durations and the faults' start times by this.
    #[arg(long, value_name = "FACTOR")]
    duration_scale: Option<f64>,
    /// Use this many accounts instead of the workload's.
    #[arg(long, value_name = "N", conflicts_with = "api", value_parser = clap::value_parser!(u32).range(1..))]
    accounts: Option<u32>,
    #[command(flatten)]
    options: RunOptions,
}

/// Where a report goes.
#[derive(clap::Args)]
pub struct OutputArguments {
    /// Write the JSON report to this file.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write a page with the summary and plots to this file.
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

/// Runs the command.
pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        output, options, ..
    } = &arguments;
    let mut workload = Workload::read_file(&arguments.workload)?;
    workload.accounts = arguments.accounts.unwrap_or(workload.accounts);
    if let Some(rate) = arguments.rate {
        workload.set_peak_rate(rate).context("invalid --rate")?;
    }
    if let Some(factor) = arguments.duration_scale {
        workload
            .scale_durations(factor)
            .context("invalid --duration-scale")?;
    }
    let is_split = options.part.is_some();
    ensure!(
        !is_split || (output.report.is_some() && output.html.is_none()),
        "--part needs --report, and --html belongs to bench-merge"
    );
    // An unwritable path should fail now, not after the run, and no older report may remain.
    for path in output.report.iter().chain(&output.html) {
        write_file(path, "")?;
    }

    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(
            std::thread::available_parallelism()?
                .get()
                .min(MAX_WORKER_THREADS),
        )
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(run_until_signal(workload, options));
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    match (outcome?, &output.report) {
        (part, Some(path)) if is_split => write_partial_report(&part, path),
        (part, _) => output.publish_report(&Report::merge(vec![part], &[])?),
    }
}

async fn run_until_signal(workload: Workload, options: &RunOptions) -> Result<PartialReport> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::select! {
        outcome = run_workload(workload, options) => outcome,
        _ = terminate.recv() => bail!("stopped by SIGTERM"),
        _ = interrupt.recv() => bail!("stopped by SIGINT"),
    }
}

fn write_partial_report(part: &PartialReport, path: &Path) -> Result<()> {
    write_file(path, &serde_json::to_string(part)?)?;
    ensure!(
        part.get_errors().is_empty(),
        "this part is incomplete: {}",
        part.get_errors().join("; ")
    );
    println!(
        "wrote {}; `rubicon bench-merge` gives the figures and the audit's verdict",
        path.display()
    );
    Ok(())
}

impl OutputArguments {
    /// Writes and prints `report`. Exits with status 1 if the run failed, so that the summary's
    /// last line stays the last line of the output.
    pub fn publish_report(&self, report: &Report) -> Result<()> {
        if let Some(path) = &self.report {
            write_file(path, &(serde_json::to_string_pretty(report)? + "\n"))?;
        }
        if let Some(path) = &self.html {
            write_file(path, &report.render_html()?)?;
        }
        println!("{report}");
        if !report.is_successful() {
            std::process::exit(1);
        }
        Ok(())
    }
}

fn write_file(path: &Path, contents: &str) -> Result<()> {
    (path.parent().map_or(Ok(()), std::fs::create_dir_all))
        .and_then(|()| std::fs::write(path, contents))
        .with_context(|| format!("cannot write {}", path.display()))
}

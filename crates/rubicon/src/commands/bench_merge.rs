//! `rubicon bench-merge`: combines the partial reports of a run that was split over machines.

use std::path::PathBuf;

use anyhow::Result;
use rubicon_bench::{PartialReport, Report, read_faults_file};

use super::bench::OutputArguments;

/// The arguments of `rubicon bench-merge`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The reports of `rubicon bench --part`, one per part.
    #[arg(required = true, value_name = "PARTIAL_REPORT")]
    parts: Vec<PathBuf>,
    /// A file of `[[fault]]` tables that were injected from outside, to report their resume times.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
}

/// Runs the command.
pub fn run(arguments: Arguments) -> Result<()> {
    let parts = arguments
        .parts
        .iter()
        .map(|path| PartialReport::read_file(path));
    let faults = arguments
        .faults
        .as_deref()
        .map(read_faults_file)
        .transpose()?;
    let report = Report::merge(parts.collect::<Result<_>>()?, &faults.unwrap_or_default())?;
    arguments.output.publish_report(&report)
}

//! `rubicon audit`: checks a benchmark's record against the chain's promises.

use std::path::PathBuf;

use anstream::println;
use rubicon_audit::{AuditConfig, audit_record};

/// The arguments of `rubicon audit`.
#[derive(clap::Args)]
pub struct Arguments {
    /// A directory written by `rubicon bench --record`.
    #[arg(value_name = "RECORD_DIR")]
    record_directory: PathBuf,
    /// Verify the signature of one in N payments.
    #[arg(long, value_name = "N", default_value_t = 1)]
    signature_check_interval: u64,
    /// Remember each answered payment until this long after its expiry.
    #[arg(long, value_name = "MS", default_value_t = AuditConfig::default().answer_retention_ms)]
    answer_retention_ms: u64,
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
}

/// Prints the report, and fails if it has violations.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = AuditConfig {
        signature_check_interval: arguments.signature_check_interval,
        answer_retention_ms: arguments.answer_retention_ms,
        ..AuditConfig::default()
    };
    let report = audit_record(&arguments.record_directory, config)?;
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        for violation in &report.violations {
            println!("{violation}");
        }
        println!(
            "{} blocks, {} messages ({} more in flight), {} answers ({} too late to check), {} violations",
            report.blocks,
            report.messages,
            report.messages_in_flight,
            report.answers,
            report.unverified_answers,
            report.violation_count
        );
    }
    anyhow::ensure!(
        report.violation_count == 0,
        "the audit found {} violations",
        report.violation_count
    );
    Ok(())
}

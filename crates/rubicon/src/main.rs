//! The `rubicon` command line.

mod commands;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Rubicon Pay: a sharded payment chain.
#[derive(Parser)]
#[command(name = "rubicon", version)]
enum Command {
    /// Check a benchmark's record against the chain's promises.
    Audit(commands::audit::Arguments),
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Audit(arguments) => commands::audit::run(arguments),
    }
}

fn main() -> ExitCode {
    let command = Command::parse();
    // A node holds connections to hundreds of peers, more than the usual soft limit of 1,024.
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        eprintln!("warning: cannot raise the open-file limit: {error}");
    }
    match run_command(command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

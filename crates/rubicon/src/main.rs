//! The `rubicon` command line.

use clap::Parser;

/// Rubicon Pay: a sharded payment chain.
#[derive(Parser)]
#[command(name = "rubicon", version)]
enum Command {}

fn main() {
    Command::parse();
}

//! `rubicon node-key`: creates a process's key, so that its secret never leaves its operator.

use std::path::PathBuf;

use crate::output::print_line;

/// The arguments of `rubicon node-key`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The key file to create.
    #[arg(long, value_name = "KEY_FILE")]
    output: PathBuf,
}

/// Writes the key and prints the JSON that `rubicon genesis --public-keys` reads.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let public_keys = rubicon_deploy::create_node_key(&arguments.output)?;
    print_line(&serde_json::to_string_pretty(&public_keys)?)
}

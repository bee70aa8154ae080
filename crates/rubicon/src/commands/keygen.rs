//! `rubicon keygen`: creates an account key.

use std::path::PathBuf;

use rubicon_client::write_key_file;
use rubicon_types::SecretKey;

use crate::output::OutputArguments;

/// The arguments of `rubicon keygen`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The file to create, readable only by you. An existing file is never overwritten
    #[arg(long, value_name = "KEY_FILE")]
    output: PathBuf,
    #[command(flatten)]
    format: OutputArguments,
}

/// Writes a new key and prints its address.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let key = SecretKey::generate();
    write_key_file(&arguments.output, &key)?;
    let report = serde_json::json!({ "address": key.address() });
    arguments
        .format
        .print_value(&report, |_| key.address().to_string())
}

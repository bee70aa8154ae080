//! `rubicon address`: prints a key file's address.

use std::path::PathBuf;

use rubicon_client::read_key_file;

use crate::output::print_line;

/// The arguments of `rubicon address`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The account's key file
    key_file: PathBuf,
}

/// Prints the address.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    print_line(&read_key_file(&arguments.key_file)?.address().to_string())
}

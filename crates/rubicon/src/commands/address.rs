//! `rubicon address`: prints a key file's address.

use std::path::PathBuf;

use anstream::println;
use rubicon_client::read_key_file;

/// The arguments of `rubicon address`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The account's key file
    key_file: PathBuf,
}

/// Prints the address.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    println!("{}", read_key_file(&arguments.key_file)?.address());
    Ok(())
}

//! `rubicon add-archiver`: adds the first or second copy of the archive to a deployment.

use std::path::PathBuf;

use anstream::println;
use rubicon_deploy::Deployment;

/// The arguments of `rubicon add-archiver`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The deployment directory on the archiver's host.
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// That host's name in the host list.
    #[arg(long, value_name = "HOST")]
    name: String,
}

/// Writes the archiver's key and configuration, and the new topology.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let entry = Deployment::open(&arguments.directory)?.add_archiver(&arguments.name)?;
    println!(
        "Added {} with the peer address {}. Copy {} to every other host, and restart their processes one at a time.",
        entry.name,
        entry.peer_address,
        arguments.directory.join("topology.json").display()
    );
    Ok(())
}

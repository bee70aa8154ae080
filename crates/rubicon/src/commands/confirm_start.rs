//! `rubicon confirm-start`: lets one host's validators start without evidence from their peers.

use std::path::PathBuf;

use anstream::println;
use anyhow::Result;
use rubicon_deploy::Deployment;

/// The arguments of `rubicon confirm-start`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `rubicon genesis` wrote.
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// This host's name in the host list.
    #[arg(long, value_name = "HOST")]
    name: String,
}

/// Confirms the current start of the host's running validators, and the next start of the others.
pub fn run(arguments: Arguments) -> Result<()> {
    let deployment = Deployment::open(&arguments.directory)?;
    let nodes = deployment.list_host_nodes(&arguments.name)?;
    let validator_count = rubicon_deploy::confirm_start(&deployment, &nodes)?;
    println!("validators confirmed for one start: {validator_count}");
    Ok(())
}

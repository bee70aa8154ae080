//! `rubicon confirm-start` and `rubicon confirm-clock`: what only a host's operator can know.

use std::path::PathBuf;

use anstream::println;
use anyhow::Result;
use rubicon_deploy::Deployment;
use rubicon_types::NodeId;

/// The arguments of both commands.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `rubicon genesis` wrote.
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// This host's name in the host list.
    #[arg(long, value_name = "HOST")]
    name: String,
}

impl Arguments {
    /// Applies `confirm` to the host's validators, and returns their number.
    fn confirm_host(&self, confirm: fn(&Deployment, &[NodeId]) -> Result<usize>) -> Result<usize> {
        let deployment = Deployment::open(&self.directory)?;
        confirm(&deployment, &deployment.list_host_nodes(&self.name)?)
    }
}

/// Confirms the current start of the host's running validators, and the next start of the others.
pub fn confirm_start(arguments: Arguments) -> Result<()> {
    let validator_count = arguments.confirm_host(rubicon_deploy::confirm_start)?;
    println!("validators confirmed for one start: {validator_count}");
    anstream::eprintln!(
        "note: this states that no newer data has ever existed. Keep the archivers, indexers and \
         collators running: the validators still wait if one of them shows a later final block"
    );
    Ok(())
}

/// Confirms the wall clock for the same starts as [`confirm_start`].
pub fn confirm_clock(arguments: Arguments) -> Result<()> {
    let validator_count = arguments.confirm_host(rubicon_deploy::confirm_clock)?;
    println!("validators whose clock is confirmed for one start: {validator_count}");
    Ok(())
}

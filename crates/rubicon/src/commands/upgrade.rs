//! `rubicon upgrade`. `docs/upgrade.md` is the runbook.

use std::path::PathBuf;

use anstream::println;
use anyhow::{Context, Result, ensure};
use rubicon_deploy::Deployment;
use rubicon_recovery::{Plan, read_validator_keys, upgrade_local_chain};
use rubicon_runtime::{Runtime, RuntimeConfig};
use rubicon_types::{PROTOCOL_VERSION, StartReason};

use super::recover::{describe_plan, print_approval_count};

const NO_UPGRADE: &str = "nothing to upgrade: the chain is in the latest protocol version, or has not yet made a block in its epoch";

#[derive(clap::Args)]
pub struct Arguments {
    /// A devnet's, a deployment's or a host's directory.
    #[arg(long, global = true, default_value = ".")]
    deployment: PathBuf,
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write a plan: the start of an epoch with the latest protocol version.
    Propose {
        /// The plan directory to write.
        #[arg(long)]
        plan: PathBuf,
    },
    /// Check that a plan keeps every block that this machine's validators may have finalized, and sign it.
    Approve {
        /// The plan directory.
        #[arg(long)]
        plan: PathBuf,
        /// A validator's key file. Defaults to every validator key in the deployment directory.
        #[arg(long = "key", value_name = "KEY_FILE")]
        key_files: Vec<PathBuf>,
    },
    /// Install an approved plan in the data directories on this machine.
    Apply {
        /// The plan directory.
        #[arg(long)]
        plan: PathBuf,
    },
    /// Propose, approve and apply, where one directory holds the keys of a quorum.
    Resume,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let deployment = Deployment::open(&arguments.deployment)?;
    rubicon_runtime::run(RuntimeConfig::default(), async |runtime| {
        run_step(&runtime, &deployment, arguments.step).await
    })?
}

async fn run_step(runtime: &Runtime, deployment: &Deployment, step: Step) -> Result<()> {
    let open_plan = |path: PathBuf| Plan::open(deployment, &path, StartReason::Migration);
    let print_completion = || {
        println!(
            "this machine is ready for protocol version {PROTOCOL_VERSION}; start its processes"
        )
    };
    match step {
        Step::Propose { plan } => {
            let plan = Plan::create_upgrade(deployment, &plan)
                .await?
                .context(NO_UPGRADE)?;
            println!(
                "wrote {}: {}",
                plan.directory.display(),
                describe_plan(&plan)
            );
        }
        Step::Approve { plan, key_files } => {
            let (plan, keys) = (
                open_plan(plan)?,
                read_validator_keys(deployment, &key_files)?,
            );
            plan.approve_upgrade(runtime, &keys).await?;
            println!("approved {}", describe_plan(&plan));
            print_approval_count(&plan);
        }
        Step::Apply { plan } => {
            open_plan(plan)?.apply_upgrade(runtime).await?;
            print_completion();
        }
        Step::Resume => {
            ensure!(upgrade_local_chain(runtime, deployment).await?, NO_UPGRADE);
            print_completion();
        }
    }
    Ok(())
}

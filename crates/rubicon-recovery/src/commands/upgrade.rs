//! `rubicon upgrade`. `docs/upgrade.md` is the runbook.

use std::path::PathBuf;

use anstream::println;
use anyhow::{Context, Result, ensure};
use rubicon_deploy::Deployment;
use rubicon_runtime::Runtime;
use rubicon_types::{RECONFIGURABLE_VERSION, StartReason};

use super::epoch_plan::{ApprovalArguments, StepArguments, print_approval, print_proposal};
use crate::{Plan, Recoverable, upgrade_local_chain};

const NO_UPGRADE: &str = "nothing to upgrade: the chain is not in protocol version 2, or has not yet made a block in its epoch. From version 3 on, use `rubicon reconfigure --protocol-version`";

// A doc comment would replace the help text of the subcommand that holds this.
#[allow(missing_docs)]
#[derive(clap::Args)]
pub struct UpgradeCommand {
    #[command(flatten)]
    arguments: StepArguments<Step>,
}

#[derive(clap::Subcommand)]
pub enum Step {
    /// Write a plan: the start of an epoch with protocol version 3.
    Propose {
        /// The plan directory to write.
        #[arg(long)]
        plan: PathBuf,
    },
    /// Check that a plan keeps every block that this machine's validators may have finalized, and sign it.
    Approve(ApprovalArguments),
    /// Install an approved plan in the data directories on this machine.
    Apply {
        /// The plan directory.
        #[arg(long)]
        plan: PathBuf,
    },
    /// Propose, approve and apply, where one directory holds the keys of a quorum.
    Resume,
}

impl UpgradeCommand {
    /// Runs the selected step on a chain of `application`, and prints its result.
    pub fn run(self, application: &impl Recoverable) -> Result<()> {
        (self.arguments).run(async |runtime, deployment, step| {
            run_step(application, runtime, deployment, step).await
        })
    }
}

async fn run_step(
    application: &impl Recoverable,
    runtime: &Runtime,
    deployment: &Deployment,
    step: Step,
) -> Result<()> {
    let print_completion = || {
        println!(
            "this machine is ready for protocol version {RECONFIGURABLE_VERSION}; start its processes"
        )
    };
    match step {
        Step::Propose { plan } => {
            let plan = Plan::create_upgrade(application, deployment, &plan)
                .await?
                .context(NO_UPGRADE)?;
            print_proposal(&plan);
        }
        Step::Approve(approval) => {
            let (plan, keys) = approval.open_plan(deployment, StartReason::Migration)?;
            plan.approve_upgrade(application, runtime, &keys).await?;
            print_approval(&plan, "");
        }
        Step::Apply { plan } => {
            Plan::open(deployment, &plan, StartReason::Migration)?
                .apply_upgrade(application, runtime)
                .await?;
            print_completion();
        }
        Step::Resume => {
            ensure!(
                upgrade_local_chain(application, runtime, deployment).await?,
                NO_UPGRADE
            );
            print_completion();
        }
    }
    Ok(())
}

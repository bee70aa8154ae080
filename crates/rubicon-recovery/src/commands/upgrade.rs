//! `rubicon upgrade`. `docs/operations/upgrade.md` is the runbook.

use std::path::PathBuf;

use anstream::println;
use anyhow::{Result, ensure};
use rubicon_deploy::Deployment;
use rubicon_runtime::Runtime;
use rubicon_types::{PROTOCOL_VERSION, StartReason};

use super::epoch_plan::{ApprovalArguments, describe_plan, print_proposal, run_on_deployment};
use crate::{Plan, Upgradable, abandon_upgrade, upgrade_local_chain};

// A doc comment would replace the help text of the subcommand that holds this.
#[allow(missing_docs)]
#[derive(clap::Args)]
pub struct UpgradeCommand {
    /// A devnet's, a deployment's or a host's directory.
    #[arg(long, global = true, default_value = ".")]
    deployment: PathBuf,
    /// [default: resume]
    #[command(subcommand)]
    step: Option<Step>,
}

#[derive(clap::Subcommand)]
pub enum Step {
    /// Do every step, where one directory holds the keys of a quorum. This is the default.
    Resume,
    /// Write a plan: the old state, and the start of an epoch with the converted one.
    Propose {
        /// The plan directory to write.
        #[arg(long)]
        plan: PathBuf,
        /// A copy of another process's data directory, if this machine lacks a shard. Repeats.
        #[arg(long = "source", value_name = "DIR")]
        sources: Vec<PathBuf>,
    },
    /// Check a plan, and lock this machine's validators against the earlier release.
    Approve(ApprovalArguments),
    /// Sign the epoch start of a plan that a quorum has approved. This cannot be undone.
    Commit(ApprovalArguments),
    /// Install a plan to which a quorum has committed. This machine's validators commit first.
    Apply {
        /// The plan directory.
        #[arg(long)]
        plan: PathBuf,
        /// A copy of another process's old data directory, with blocks that the archive lacks. Repeats.
        #[arg(long = "source", value_name = "DIR")]
        sources: Vec<PathBuf>,
    },
    /// Withdraw this machine's approvals, so that the earlier release runs again.
    Abandon {
        /// Also remove them from this plan directory.
        #[arg(long)]
        plan: Option<PathBuf>,
    },
}

impl UpgradeCommand {
    /// Runs the selected step on a chain of `application`, and prints its result.
    pub fn run(self, application: &impl Upgradable) -> Result<()> {
        run_on_deployment(&self.deployment, async |runtime, deployment| {
            let step = self.step.unwrap_or(Step::Resume);
            run_step(application, runtime, deployment, step).await
        })
    }
}

async fn run_step(
    application: &impl Upgradable,
    runtime: &Runtime,
    deployment: &Deployment,
    step: Step,
) -> Result<()> {
    match step {
        Step::Resume => {
            upgrade_local_chain(application, runtime, deployment).await?;
            print_completion();
        }
        Step::Propose { plan, sources } => {
            let plan =
                Plan::create_upgrade(application, runtime, deployment, &sources, &plan).await?;
            print_proposal(&plan);
            print_state_roots(&plan);
        }
        Step::Approve(approval) => {
            let (plan, keys) = approval.open_plan(deployment, StartReason::Upgrade)?;
            plan.approve_upgrade(application, &keys).await?;
            println!("approved {}", describe_plan(&plan));
            print_state_roots(&plan);
            let (count, quorum) = (plan.count_pending_approvals(), plan.quorum());
            println!("the plan has {count} approvals and needs {quorum}");
        }
        Step::Commit(approval) => {
            let (plan, keys) = approval.open_plan(deployment, StartReason::Upgrade)?;
            ensure!(
                plan.commit_upgrade(&keys)? > 0,
                "no validator on this machine has approved the plan; run `rubicon upgrade approve`"
            );
            println!("committed to {}", describe_plan(&plan));
            let (count, quorum) = (plan.read_approvals().len(), plan.quorum());
            println!("the plan has {count} commitments and needs {quorum}");
        }
        Step::Apply { plan, sources } => {
            let plan = Plan::open(deployment, &plan, StartReason::Upgrade)?;
            if plan.read_approvals().len() < plan.quorum() {
                let keys = plan.read_keys(&[]).unwrap_or_default();
                plan.commit_upgrade(&keys)?;
            }
            let (count, quorum) = (plan.read_approvals().len(), plan.quorum());
            ensure!(
                count >= quorum,
                "the plan has {count} commitments; it needs {quorum}, so run `rubicon upgrade commit` on the machines that have approved it"
            );
            plan.apply_upgrade(application, runtime, &sources).await?;
            print_completion();
        }
        Step::Abandon { plan } => {
            abandon_upgrade(deployment, plan.as_deref())?;
            println!("this machine has no approval of an upgrade, and can run the earlier release");
        }
    }
    Ok(())
}

fn print_state_roots(plan: &Plan) {
    let state_roots = (plan.start.upgrade.iter()).flat_map(|upgrade| &upgrade.state_roots);
    for (shard, roots) in state_roots.enumerate() {
        println!("  shard {shard}: state root {} -> {}", roots.old, roots.new);
    }
}

fn print_completion() {
    println!("this machine is ready for protocol version {PROTOCOL_VERSION}; start its processes");
}

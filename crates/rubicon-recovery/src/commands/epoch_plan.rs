//! What `rubicon recover` and `rubicon upgrade` share: both propose, approve and apply a plan.

use std::path::{Path, PathBuf};

use anstream::println;
use anyhow::Result;
use rubicon_deploy::Deployment;
use rubicon_runtime::{Runtime, RuntimeConfig};
use rubicon_types::{SecretKey, StartReason};

use crate::Plan;

#[derive(clap::Args)]
pub struct StepArguments<Step: clap::Subcommand> {
    /// A devnet's, a deployment's or a host's directory.
    #[arg(long, global = true, default_value = ".")]
    deployment: PathBuf,
    #[command(subcommand)]
    step: Step,
}

impl<Step: clap::Subcommand + Send> StepArguments<Step> {
    /// Opens the deployment, and calls `run_step` in a runtime.
    pub fn run(
        self,
        run_step: impl AsyncFnOnce(&Runtime, &Deployment, Step) -> Result<()>,
    ) -> Result<()> {
        run_on_deployment(&self.deployment, async |runtime, deployment| {
            run_step(runtime, deployment, self.step).await
        })
    }
}

/// Opens the deployment at `path`, and calls `run` in a runtime.
pub fn run_on_deployment(
    path: &Path,
    run: impl AsyncFnOnce(&Runtime, &Deployment) -> Result<()>,
) -> Result<()> {
    let deployment = Deployment::open(path)?;
    rubicon_runtime::run(RuntimeConfig::default(), async |runtime| {
        run(&runtime, &deployment).await
    })?
}

#[derive(clap::Args)]
pub struct ApprovalArguments {
    /// The plan directory.
    #[arg(long)]
    plan: PathBuf,
    /// A validator's key file. Defaults to every validator key in the deployment directory.
    #[arg(long = "key", value_name = "KEY_FILE")]
    key_files: Vec<PathBuf>,
}

impl ApprovalArguments {
    /// Reads the plan, and the keys that are to sign it.
    pub fn open_plan(
        &self,
        deployment: &Deployment,
        reason: StartReason,
    ) -> Result<(Plan, Vec<SecretKey>)> {
        let plan = Plan::open(deployment, &self.plan, reason)?;
        plan.read_keys(&self.key_files).map(|keys| (plan, keys))
    }
}

pub fn print_proposal(plan: &Plan) {
    println!(
        "wrote {}: {}",
        plan.directory.display(),
        describe_plan(plan)
    );
}

/// `consequence` completes the sentence that names the plan.
pub fn print_approval(plan: &Plan, consequence: &str) {
    println!("approved {}{consequence}", describe_plan(plan));
    println!(
        "the plan has {} approvals and needs {}",
        plan.read_approvals().len(),
        plan.quorum()
    );
}

pub fn describe_plan(
    Plan {
        start, previous, ..
    }: &Plan,
) -> String {
    let warning = match start.parent_height < previous.parent_height {
        true => format!(
            " (this undoes the start of epoch {}, with any change of members)",
            previous.number()
        ),
        false => String::new(),
    };
    format!(
        "epoch {} with id {}, after master block {}{warning}",
        start.config.epoch,
        start.hash(),
        start.parent_height
    )
}

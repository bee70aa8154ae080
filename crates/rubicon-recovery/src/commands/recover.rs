//! `rubicon recover`. `docs/operations/recovery.md` is the runbook.

use std::path::{Path, PathBuf};

use anstream::println;
use anyhow::{Context, Result};
use rubicon_deploy::Deployment;
use rubicon_runtime::Runtime;
use rubicon_types::{Hash, SecretKey, StartReason, is_old_version};

use super::epoch_plan::{ApprovalArguments, StepArguments, print_approval, print_proposal};
use crate::{BlockReport, Choice, Plan, Recoverable, Report, SourceOptions, Sources, Survey};

// A doc comment would replace the help text of the subcommand that holds this.
#[allow(missing_docs)]
#[derive(clap::Args)]
pub struct RecoverCommand {
    #[command(flatten)]
    arguments: StepArguments<Step>,
}

#[derive(clap::Subcommand)]
pub enum Step {
    /// Show the final blocks that have survived, and what a recovery would drop. Changes nothing.
    Inspect {
        #[command(flatten)]
        sources: SourceArguments,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Write a plan: the newest restorable final state, and the start of a new epoch.
    Propose {
        #[command(flatten)]
        proposal: ProposalArguments,
        /// The plan directory to write.
        #[arg(long)]
        plan: PathBuf,
    },
    /// Check a plan against this machine's data, and sign it. Needs no running chain.
    Approve {
        #[command(flatten)]
        review: ReviewArguments,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
    /// Install an approved plan in the data directories on this machine.
    Apply {
        /// The plan directory.
        #[arg(long)]
        plan: PathBuf,
    },
    /// Propose, approve and apply, where one directory holds the keys of a quorum.
    Resume(ProposalArguments),
}

#[derive(clap::Args)]
pub struct SourceArguments {
    /// A further data directory, such as a copy from another machine. Repeats.
    #[arg(long = "disk", value_name = "DIRECTORY")]
    data_directories: Vec<PathBuf>,
    /// A copy of the archive directory, to read in place of the configured archive.
    #[arg(long, value_name = "DIRECTORY")]
    archive: Option<PathBuf>,
    /// Do not read the archive.
    #[arg(long, conflicts_with = "archive")]
    no_archive: bool,
    /// Do not read the indexers' databases. Payments that only they hold are dropped unreported.
    #[arg(long)]
    no_indexer: bool,
    /// Read what is intact in a damaged archive. Final blocks in the rest may be dropped unreported.
    #[arg(long, conflicts_with = "no_archive")]
    skip_damaged_objects: bool,
}

impl SourceArguments {
    fn to_options(&self) -> SourceOptions {
        SourceOptions {
            data_directories: self.data_directories.clone(),
            archive_directory: self.archive.clone(),
            skips_archive: self.no_archive,
            is_indexer_archive_optional: false,
            skips_indexers: self.no_indexer,
            skips_damaged_objects: self.skip_damaged_objects,
        }
    }
}

#[derive(clap::Args)]
pub struct ReviewArguments {
    #[command(flatten)]
    sources: SourceArguments,
    /// Accept that final blocks, and the payments in them, are undone.
    #[arg(long)]
    drop_final_blocks: bool,
}

#[derive(clap::Args)]
pub struct ProposalArguments {
    #[command(flatten)]
    review: ReviewArguments,
    /// After a fork, the branch to continue, as `inspect` names it.
    #[arg(long, value_name = "HASH")]
    branch: Option<Hash>,
}

impl RecoverCommand {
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
    match step {
        Step::Inspect { sources, json } => {
            let sources = Sources::open(application, deployment, &sources.to_options()).await?;
            let report = Survey::run(&sources).await?.report;
            match json {
                true => println!("{}", serde_json::to_string(&report)?),
                false => print_report(runtime, &report),
            }
            Ok(())
        }
        Step::Propose { proposal, plan } => {
            propose_plan(application, runtime, deployment, &proposal, Some(&plan))
                .await
                .map(drop)
        }
        Step::Approve { review, approval } => {
            let (plan, keys) = approval.open_plan(deployment, StartReason::Recovery)?;
            approve_plan(application, &plan, &review, &keys).await
        }
        Step::Apply { plan } => {
            apply_plan(
                application,
                runtime,
                &Plan::open(deployment, &plan, StartReason::Recovery)?,
            )
            .await
        }
        Step::Resume(proposal) => {
            let plan = propose_plan(application, runtime, deployment, &proposal, None).await?;
            approve_plan(application, &plan, &proposal.review, &plan.read_keys(&[])?).await?;
            plan.list_approved_starts()?;
            (apply_plan(application, runtime, &plan).await).with_context(|| {
                format!(
                    "the plan is approved; finish it with `rubicon recover apply --plan {}`, because another `resume` starts a further epoch",
                    plan.directory.display()
                )
            })
        }
    }
}

async fn propose_plan(
    application: &impl Recoverable,
    runtime: &Runtime,
    deployment: &Deployment,
    ProposalArguments { review, branch }: &ProposalArguments,
    directory: Option<&Path>,
) -> Result<Plan> {
    let sources = Sources::open(application, deployment, &review.sources.to_options()).await?;
    let survey = Survey::run(&sources).await?;
    print_report(runtime, &survey.report);
    let choice = Choice {
        branch: *branch,
        drops_final_blocks: review.drop_final_blocks,
        reuses_nonce: directory.is_none(),
    };
    let default_directory = deployment
        .directory
        .join(format!("recovery-{}", survey.report.epoch + 1));
    let plan = Plan::create(
        runtime,
        deployment,
        &survey,
        choice,
        directory.unwrap_or(&default_directory),
    )
    .await?;
    println!();
    print_proposal(&plan);
    print_refused_expiries(&plan);
    Ok(plan)
}

fn print_refused_expiries(plan: &Plan) {
    let ranges = Vec::from_iter(plan.start.recovery.iter_refused_expiries());
    if let (Some(first), Some(last)) = (ranges.first(), ranges.last()) {
        println!(
            "the start cannot list every dropped payment, so the chain refuses the others, and may refuse new payments that expire in {} ranges from {} to {}",
            ranges.len(),
            format_time(*first.start()),
            format_time(*last.end())
        );
    }
}

async fn approve_plan(
    application: &impl Recoverable,
    plan: &Plan,
    review: &ReviewArguments,
    keys: &[SecretKey],
) -> Result<()> {
    let options = review.sources.to_options();
    let (loss, unconfirmed_count) = plan
        .approve(application, keys, &options, review.drop_final_blocks)
        .await?;
    print_approval(plan, &format!(", which drops {loss}"));
    print_refused_expiries(plan);
    if unconfirmed_count > 0 {
        println!(
            "UNCONFIRMED: no source on this machine shows {unconfirmed_count} lines of dropped_payments.jsonl"
        );
    }
    Ok(())
}

async fn apply_plan(application: &impl Recoverable, runtime: &Runtime, plan: &Plan) -> Result<()> {
    if is_old_version(plan.start.config.protocol_version) {
        plan.apply_old_recovery().await?;
        println!(
            "the plan is of an earlier release; run `rubicon upgrade`, which continues from it"
        );
        return Ok(());
    }
    let names = plan.apply(application, runtime).await?;
    for name in names.replaced {
        println!("replaced the data of {name}");
    }
    for name in names.extended {
        println!("added the missing shards to {name}");
    }
    println!(
        "this machine is ready for epoch {}; start its processes",
        plan.start.config.epoch
    );
    Ok(())
}

fn format_time(time_ms: u64) -> String {
    let time = jiff::Timestamp::from_millisecond(time_ms as i64).unwrap_or(jiff::Timestamp::MAX);
    format!("{time:.0}")
}

fn describe_block(block: &BlockReport) -> String {
    format!(
        "master block {} of {}",
        block.height,
        format_time(block.time_ms)
    )
}

fn print_report(runtime: &Runtime, report: &Report) {
    println!("the chain is in epoch {}", report.epoch);
    for source in &report.sources {
        let content = source
            .tip
            .as_ref()
            .map_or("no final block".into(), describe_block);
        let halt = if source.has_fork_evidence {
            ", halted on a fork"
        } else {
            ""
        };
        println!("  {}: {content}{halt}", source.name);
    }
    if report.is_forked {
        println!("\nthe chain has FORKED: these branches hold conflicting final blocks");
    }
    for branch in &report.branches {
        let holders = report
            .sources
            .iter()
            .filter(|source| source.branches == [branch.tip.hash]);
        println!("\nbranch {}", branch.tip.hash);
        println!("  ends at:     {}", describe_block(&branch.tip));
        if report.branches.len() > 1 {
            holders.for_each(|source| println!("  held by:     {}", source.name));
        }
        for reason in &branch.missing_data {
            println!("  missing:     {reason}");
        }
        match &branch.restorable {
            Some(block) => println!(
                "  restores to: {}\n  that drops:  {}",
                describe_block(block),
                branch.loss
            ),
            None => println!("  restores to: nothing"),
        }
    }
    if let Some(time_ms) = report.known_until_ms {
        println!(
            "\nUNKNOWN: no source covers {} to {} (now). If the chain ran in that time, a recovery undoes those payments and cannot list them",
            format_time(time_ms),
            format_time(runtime.read_wall_clock_us() / 1000)
        );
    }
}

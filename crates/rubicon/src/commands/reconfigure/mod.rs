//! `rubicon reconfigure`. `docs/operations/reconfiguration.md` is the runbook.

mod change_file;
pub mod difference;
pub mod member_list;
mod members;
mod redraw;
mod submission;

use std::path::PathBuf;

use anstream::println;
use anyhow::{Context, Result, ensure};
use rubicon_client::{Client, read_key_file};
use rubicon_deploy::{Deployment, files};
use rubicon_recovery::read_validator_keys;
use rubicon_types::{ConfigChange, Genesis, Hash, Issuer, MemberSet, SecretKey};

use self::{
    change_file::{
        ChangeFile, combine_changes, print_change, read_change, validate_change, write_change,
    },
    difference::list_fields,
    member_list::format_members,
    members::MemberArguments,
    redraw::{SeedShare, apply_redraw},
    submission::{WaitArguments, submit_change},
};
use crate::{
    client_arguments::{ApiArguments, ChainArguments},
    member_sites::MemberSites,
    money_arguments::MoneyArguments,
};

/// The arguments of `rubicon reconfigure`.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    /// A devnet's or deployment's directory that holds the keys of a quorum of validators
    #[arg(long, value_name = "DIR", default_value = ".")]
    deployment: PathBuf,
    #[command(flatten)]
    api: ApiArguments,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(flatten)]
    values: ValueArguments,
    #[command(subcommand)]
    step: Option<Step>,
}

#[derive(clap::Args, Default, PartialEq)]
struct ValueArguments {
    /// The new fee per transfer
    #[arg(long, value_name = "N")]
    fee: Option<u64>,
    /// A new block limit, named as in genesis.json. Repeats
    #[arg(long = "limit", value_name = "NAME=N", value_parser = parse_limit)]
    limits: Vec<(String, u64)>,
    /// The number of accounts in a shard up to which a credit of any amount opens one
    #[arg(long, value_name = "N")]
    free_account_count: Option<u64>,
    /// The smallest credit that opens an account beyond that number; 0 for no minimum
    #[arg(long, value_name = "N")]
    min_opening_amount: Option<u64>,
    #[command(flatten)]
    money: MoneyArguments,
    /// Remove the controllers. Frozen accounts stay frozen until new ones are named
    #[arg(long, conflicts_with = "controllers")]
    remove_controllers: bool,
    #[command(flatten)]
    members: MemberArguments,
    /// Replace up to a third of each committee, from a seed to which every validator contributes
    #[arg(long, conflicts_with = "committees")]
    redraw_committees: bool,
    /// The output of `rubicon reconfigure seed`, for each validator whose key is not in the directory
    #[arg(long = "seed-share", value_name = "FILE", num_args = 1.., requires = "redraw_committees")]
    seed_share_files: Vec<PathBuf>,
    /// Cancel the approved change of members that is not in force yet
    #[arg(long)]
    cancel_pending: bool,
}

#[derive(clap::Subcommand)]
enum Step {
    /// List the validators and collators in force, with their indexes, keys and shards.
    Members {
        #[command(flatten)]
        api: ApiArguments,
    },
    /// Write an unsigned change of the running chain's configuration to a file.
    Propose {
        /// The file to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        api: ApiArguments,
        #[command(flatten)]
        values: Box<ValueArguments>,
    },
    /// Print one validator's share of the seed for a redraw of the committees. Needs no network.
    Seed {
        /// The validator's key file
        #[arg(long, value_name = "KEY_FILE")]
        key: PathBuf,
        /// The id of the current epoch, which `rubicon status` prints
        #[arg(long, value_name = "HEX")]
        epoch_id: Hash,
        /// Each validator's site, in their order, if they are in several. `rubicon reconfigure members` lists them
        #[arg(long, value_name = "SITE,...", value_delimiter = ',')]
        sites: Vec<String>,
    },
    /// Print a change's difference and approvals. Needs no network.
    Show {
        /// The change
        file: PathBuf,
    },
    /// Add one validator's approval to a change's file. Needs no network.
    Sign {
        /// The change
        file: PathBuf,
        /// The validator's key file
        #[arg(long, value_name = "KEY_FILE")]
        key: PathBuf,
        #[command(flatten)]
        chain: ChainArguments,
    },
    /// Merge the approvals in several copies of one change. Needs no network.
    Combine {
        /// The signed copies
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Submit a change that a quorum has approved, and wait until it is in force.
    Submit {
        /// The change
        file: PathBuf,
        #[command(flatten)]
        api: ApiArguments,
        #[command(flatten)]
        wait: WaitArguments,
    },
}

/// Runs one step or, without one, proposes, signs and submits.
pub fn run(arguments: Arguments) -> Result<()> {
    if let Some(step) = arguments.step {
        return run_step(step);
    }
    let deployment = Deployment::open(&arguments.deployment)?;
    let mut keys = read_validator_keys(&deployment, &[])?;
    arguments.api.run_command(async |client| {
        let client = client.pin_chain(&deployment.genesis.compute_chain_id())?;
        let members = MemberSet::from(&*client.get_state().await?.config);
        keys.retain(|key| members.validators.contains(&key.public_key()));
        let sites = deployment.topology.list_member_sites(&deployment.genesis);
        let sites = Some(MemberSites::from_iter(sites));
        let mut contents = propose_change(&client, &arguments.values, &keys, sites).await?;
        keys.iter()
            .try_for_each(|key| contents.sign_with_key(key))?;
        print_change(&contents)?;
        submit_change(&client, &contents.to_signed(), &arguments.wait).await
    })
}

fn run_step(step: Step) -> Result<()> {
    match step {
        Step::Members { api } => api.run_command(async |client| {
            let state = client.get_state().await?;
            let sites = MemberSites::from_chain(&client, &state)?;
            println!("{}", format_members(client.genesis(), &state, &sites));
            Ok(())
        }),
        Step::Propose {
            values,
            output,
            api,
        } => api.run_command(async |client| {
            write_change(&output, &propose_change(&client, &values, &[], None).await?)
        }),
        Step::Seed {
            key,
            epoch_id,
            sites,
        } => {
            let share = SeedShare::new(&read_key_file(&key)?, &epoch_id, &sites);
            println!("{}", serde_json::to_string_pretty(&share)?);
            Ok(())
        }
        Step::Show { file } => print_change(&read_change(&file)?),
        Step::Sign { file, key, chain } => {
            let mut contents = read_change(&file)?;
            chain.check_chain(&contents.derive_chain_id())?;
            contents.sign_with_key(&read_key_file(&key)?)?;
            write_change(&file, &contents)
        }
        Step::Combine { files, output } => write_change(&output, &combine_changes(&files)?),
        Step::Submit { file, api, wait } => {
            let contents = read_change(&file)?;
            print_change(&contents)?;
            api.run_command(async |client| {
                submit_change(&client, &contents.to_signed(), &wait).await
            })
        }
    }
}

fn parse_limit(text: &str) -> Result<(String, u64)> {
    let (name, value) = text.split_once('=').context("expected NAME=N")?;
    Ok((name.into(), value.parse()?))
}

/// `keys` are the validator keys that can contribute to a redraw. `genesis_sites` are the sites of the
/// genesis's members from a trusted topology; otherwise the server reports them.
async fn propose_change(
    client: &Client,
    values: &ValueArguments,
    keys: &[SecretKey],
    genesis_sites: Option<MemberSites>,
) -> Result<ChangeFile> {
    ensure!(
        *values != ValueArguments::default(),
        "give a value to change, such as --fee, --limit or --add"
    );
    let state = client.get_state().await?;
    if let Some(pending) = &state.handover.pending {
        ensure!(
            values.cancel_pending,
            "epoch {} is approved and waits for its members to sync, and any other change cancels it; wait, or give --cancel-pending",
            pending.epoch
        );
        println!("this change cancels the pending epoch {}", pending.epoch);
    } else {
        ensure!(
            !values.cancel_pending,
            "no change of members is pending, and epoch {} is in force; see `rubicon reconfigure members`",
            state.config.epoch
        );
    }
    let mut change = client.create_config_change().await?;
    ensure!(
        (change.previous.epoch, change.revision)
            == (state.config.epoch, state.revisions.count() + 1),
        "the chain's configuration has just changed; run the command again"
    );
    apply_values(&mut change, values, client.genesis())?;
    values.members.apply_flags(&mut change, client.chain_id())?;
    let mut sites = genesis_sites.map_or_else(|| MemberSites::from_chain(client, &state), Ok)?;
    sites.add_processes(state.handover.joined.iter().map(|(_, process)| process));
    sites.add_processes(&change.processes);
    let mut seed_shares = Vec::<SeedShare>::new();
    if values.redraw_committees {
        seed_shares = (values
            .seed_share_files
            .iter()
            .map(|path| files::read_json(path)))
        .collect::<Result<_>>()?;
        let sites = sites.list_validator_sites(&MemberSet::from(&change.previous).validators);
        for (share, path) in seed_shares.iter().zip(&values.seed_share_files) {
            ensure!(
                share.validator_sites == sites,
                "{} was made with --sites {:?}; expected {:?}",
                path.display(),
                share.validator_sites.join(","),
                sites.join(",")
            );
        }
        seed_shares.extend(
            keys.iter()
                .map(|key| SeedShare::new(key, &change.epoch_id, &sites)),
        );
        apply_redraw(&mut change, &seed_shares)?;
    }
    if change.create_epoch_config(&change.previous) != change.previous {
        change.next.epoch += 1;
        // The chain accepts a version that it does not know yet, but a proposer should support it.
        change.next.validate()?;
    }
    validate_change(&change)?;
    state.check_change(&change)?;
    values.members.check_standby_sites(&change, &sites)?;
    if change.next.epoch != change.previous.epoch {
        for line in sites.describe_critical_sites(&(&change.next).into()) {
            println!("after this change, {line}");
        }
    }
    let starts = client.verifier().finality().list_epoch_starts().into_iter();
    Ok(ChangeFile {
        change,
        approvals: Default::default(),
        epoch_starts: starts.map(|approved| approved.start).collect(),
        seed_shares,
    })
}

fn apply_values(
    change: &mut ConfigChange,
    values: &ValueArguments,
    genesis: &Genesis,
) -> Result<()> {
    let mut limits = list_fields(&change.next.limits)?;
    limits.extend((values.limits.iter()).map(|(name, value)| (name.clone(), (*value).into())));
    change.next.limits = serde_json::from_value(limits.into()).context("invalid --limit")?;
    let is_explicit = |name: &str| values.limits.iter().any(|(other, _)| other == name);
    if is_explicit("max_block_work") {
        change.next.limits.fit_work_shares(is_explicit);
    }
    values.money.check_addresses()?;
    change.next.fee = values.fee.unwrap_or(change.next.fee);
    let next = &mut change.next;
    next.free_account_count = values.free_account_count.unwrap_or(next.free_account_count);
    next.min_opening_amount = values.min_opening_amount.unwrap_or(next.min_opening_amount);
    let money = &mut next.money;
    if let Some((address, genesis_supply)) = values.money.issuer.zip(genesis.sum_supply()) {
        money.issuer = Some(Issuer {
            address,
            genesis_supply,
        });
    }
    money.currency = values.money.get_currency().or(money.currency.take());
    let kept_controllers = money
        .controllers
        .take()
        .filter(|_| !values.remove_controllers);
    money.controllers = values.money.get_controllers()?.or(kept_controllers);
    money.fee_account = values.money.fee_account.or(money.fee_account);
    Ok(())
}

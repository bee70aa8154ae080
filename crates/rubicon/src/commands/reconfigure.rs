//! `rubicon reconfigure`. `docs/reconfiguration.md` is the runbook.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anstream::println;
use anyhow::{Context, Result, ensure};
use rubicon_client::Client;
use rubicon_deploy::{Deployment, files};
use rubicon_ledger::check_recipient;
use rubicon_recovery::read_validator_keys;
use rubicon_types::{
    Approval, ConfigChange, EpochConfig, EpochStart, Hash, Issuer, SignedConfigChange,
};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tokio::time::timeout;

use crate::{
    client_arguments::{ApiArguments, ChainArguments},
    money_arguments::MoneyArguments,
};

/// For the inclusion in a master block, and again for the adoption by every shard.
const STEP_TIMEOUT: Duration = Duration::from_secs(60);

/// The arguments of `rubicon reconfigure`.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    /// A devnet's or deployment's directory that holds the keys of a quorum of validators
    #[arg(long, value_name = "DIR", default_value = ".")]
    deployment: PathBuf,
    #[command(flatten)]
    values: ValueArguments,
    #[command(flatten)]
    api: ApiArguments,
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
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write an unsigned change of the running chain's configuration to a file.
    Propose {
        #[command(flatten)]
        values: ValueArguments,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        api: ApiArguments,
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
    },
}

/// A change and its approvals, with what an offline signer needs to derive its chain id.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ChangeFile {
    change: ConfigChange,
    approvals: Vec<Approval>,
    /// The starts of the epochs after the genesis's, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    epoch_starts: Vec<EpochStart>,
}

impl ChangeFile {
    /// Follows the hashes from the change's epoch back to the genesis.
    fn derive_chain_id(&self) -> Hash {
        (self.epoch_starts.iter().rev()).fold(self.change.epoch_id, |id, start| {
            match start.hash() == id {
                true => start.previous_id,
                false => id,
            }
        })
    }

    fn to_signed(&self) -> SignedConfigChange {
        SignedConfigChange {
            change: self.change.clone(),
            approvals: self.approvals.clone(),
        }
    }
}

/// Runs one step or, without one, proposes, signs and submits.
pub fn run(arguments: Arguments) -> Result<()> {
    if let Some(step) = arguments.step {
        return run_step(step);
    }
    let deployment = Deployment::open(&arguments.deployment)?;
    let keys = read_validator_keys(&deployment, &[])?;
    arguments.api.run_command(async |client| {
        let client = client.pin_chain(&deployment.genesis.compute_chain_id())?;
        let mut signed = propose_change(&client, &arguments.values).await?;
        keys.iter().try_for_each(|key| signed.sign_with_key(key))?;
        submit_change(&client, &signed).await
    })
}

fn run_step(step: Step) -> Result<()> {
    match step {
        Step::Propose {
            values,
            output,
            api,
        } => api.run_command(async |client| {
            let change = propose_change(&client, &values).await?.change;
            let starts = client.verifier().finality().list_epoch_starts().into_iter();
            let contents = ChangeFile {
                change,
                approvals: Vec::new(),
                epoch_starts: starts.map(|approved| approved.start).collect(),
            };
            write_change(&output, &contents)
        }),
        Step::Show { file } => print_change(&read_change(&file)?.to_signed()),
        Step::Sign { file, key, chain } => {
            let mut contents = read_change(&file)?;
            chain.check_chain(&contents.derive_chain_id())?;
            let mut signed = contents.to_signed();
            signed.sign_with_key(&rubicon_client::read_key_file(&key)?)?;
            contents.approvals = signed.approvals;
            write_change(&file, &contents)
        }
        Step::Combine { files, output } => write_change(&output, &combine_changes(&files)?),
        Step::Submit { file, api } => {
            let signed = read_change(&file)?.to_signed();
            api.run_command(async |client| submit_change(&client, &signed).await)
        }
    }
}

fn parse_limit(text: &str) -> Result<(String, u64)> {
    let (name, value) = text.split_once('=').context("expected NAME=N")?;
    Ok((name.into(), value.parse()?))
}

fn list_fields(value: &impl Serialize) -> Result<Map<String, Value>> {
    Ok(serde_json::from_value(serde_json::to_value(value)?)?)
}

/// Every value that a change can replace, by name.
fn list_values(config: &EpochConfig) -> Result<Map<String, Value>> {
    let mut values = Map::from_iter([
        ("fee".into(), config.fee.into()),
        (
            "free_account_count".into(),
            config.free_account_count.into(),
        ),
        (
            "min_opening_amount".into(),
            config.min_opening_amount.into(),
        ),
    ]);
    values.extend(list_fields(&config.limits)?);
    values.extend(list_fields(&config.money)?);
    Ok(values)
}

async fn propose_change(client: &Client, values: &ValueArguments) -> Result<SignedConfigChange> {
    ensure!(
        *values != ValueArguments::default(),
        "give a value to change, such as --fee or --limit; this version cannot change members, keys, committees or the protocol version"
    );
    let mut change = client.create_config_change().await?;
    let mut limits = list_fields(&change.next.limits)?;
    limits.extend((values.limits.iter()).map(|(name, value)| (name.clone(), (*value).into())));
    change.next.limits = serde_json::from_value(limits.into()).context("invalid --limit")?;
    change.next.fee = values.fee.unwrap_or(change.next.fee);
    let next = &mut change.next;
    next.free_account_count = values.free_account_count.unwrap_or(next.free_account_count);
    next.min_opening_amount = values.min_opening_amount.unwrap_or(next.min_opening_amount);
    let money = &mut next.money;
    if let Some((address, genesis_supply)) = values.money.issuer.zip(client.genesis().sum_supply())
    {
        money.issuer = Some(Issuer {
            address,
            genesis_supply,
        });
    }
    money.currency = values.money.get_currency().or(money.currency.take());
    money.fee_account = values.money.fee_account.or(money.fee_account);
    validate_change(&change)?;
    Ok(change.into())
}

fn validate_change(change: &ConfigChange) -> Result<()> {
    let money = &change.next.money;
    let issuer = money.issuer.map(|issuer| issuer.address);
    (issuer.iter().chain(&money.fee_account)).try_for_each(check_recipient)?;
    // The chain itself checks this only from protocol version 3 on.
    change
        .next
        .limits
        .check_payment_fits(change.next.execution_rounds)?;
    Ok(change.validate()?)
}

fn combine_changes(paths: &[PathBuf]) -> Result<ChangeFile> {
    let mut contents = read_change(&paths[0])?;
    let mut combined = contents.to_signed();
    for path in &paths[1..] {
        let signed = read_change(path)?;
        ensure!(
            signed.change == combined.change,
            "{} and {} hold different changes",
            paths[0].display(),
            path.display()
        );
        for approval in signed.approvals {
            combined.add_approval(approval);
        }
    }
    contents.approvals = combined.approvals;
    Ok(contents)
}

async fn submit_change(client: &Client, signed: &SignedConfigChange) -> Result<()> {
    print_change(signed)?;
    let revision = signed.change.revision;
    let master_height = timeout(STEP_TIMEOUT, client.commit_config_change(signed))
        .await
        .with_context(|| {
            format!(
                "revision {revision} is not final after {STEP_TIMEOUT:?}; it may still become so"
            )
        })??;
    println!("master block {master_height} includes revision {revision}");
    timeout(STEP_TIMEOUT, client.wait_for_revision(master_height))
        .await
        .with_context(|| {
            format!(
                "a shard has not adopted revision {revision} after {STEP_TIMEOUT:?}; it will once \
                 it makes blocks. See `rubicon status`"
            )
        })?;
    println!("revision {revision} is in force in every shard");
    Ok(())
}

fn read_change(path: &Path) -> Result<ChangeFile> {
    let contents: ChangeFile = files::read_json(path)?;
    validate_change(&contents.change)
        .and_then(|()| Ok(contents.to_signed().verify_signatures()?))
        .with_context(|| format!("the change in {} is invalid", path.display()))?;
    Ok(contents)
}

fn write_change(path: &Path, contents: &ChangeFile) -> Result<()> {
    files::write_json(path, contents)?;
    print_change(&contents.to_signed())?;
    println!("wrote {}", path.display());
    Ok(())
}

/// Prints a validated change, in which only what [`list_values`] returns can differ.
fn print_change(signed: &SignedConfigChange) -> Result<()> {
    let change = &signed.change;
    let (previous, next) = (&change.previous, &change.next);
    println!(
        "revision {} in epoch {} with id {}",
        change.revision, previous.epoch, change.epoch_id
    );
    let next_values = list_values(next)?;
    for (name, value) in list_values(previous)? {
        if value != next_values[&name] {
            println!("  {name}: {value} -> {}", next_values[&name]);
        }
    }
    if previous == next {
        println!("  no value changes");
    }
    let validators = Vec::from_iter(signed.approvals.iter().map(|approval| approval.validator));
    println!(
        "approved by validators {validators:?}; a quorum is {}",
        signed.quorum()
    );
    Ok(())
}

//! `rubicon devnet`: runs a local chain with funded accounts.

use std::{
    path::{Path, PathBuf},
    thread,
    time::Instant,
};

use anstream::{eprintln, println};
use anyhow::{Context, Result, bail, ensure};
use rubicon_client::{Client, proto::PaymentStatus};
use rubicon_deploy::{ChainSpec, Deployment, LocalCluster, LocalOptions, SupervisorEvent};
use rubicon_ledger::PaymentsApplication;
use rubicon_runtime::RuntimeConfig;
use rubicon_types::{
    ControllerKeys, Currency, Genesis, PROTOCOL_VERSION, SecretKey, derive_account_key,
    format_amount,
};

use super::host::register_stop_signals;

const DEFAULT_SHARD_COUNT: u8 = 4;
const DEFAULT_VALIDATOR_COUNT: u16 = 4;
const DEFAULT_API_PORT: u16 = 7700;

/// The accounts with a key file, and their balance.
const KEY_FILE_COUNT: u64 = 16;
const KEY_FILE_BALANCE: u64 = 1_000_000_000_000;
/// Derives the key of the issuer, which is also the fee account.
const ISSUER_KEY_INDEX: u64 = u64::MAX;
const CONTROLLER_KEY_INDEX: u64 = u64::MAX - 1;

/// The accounts that `rubicon bench --api` can use.
const TEST_ACCOUNT_COUNT: u64 = 10_000;

const DEMO_PAYMENT_COUNT: usize = 5;

/// The arguments of `rubicon devnet`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The number of shards of a new chain, 1 to 64 [default: 4].
    #[arg(long, value_name = "N")]
    shards: Option<u8>,
    /// The number of validators of a new chain [default: 4].
    #[arg(long, value_name = "N")]
    validators: Option<u16>,
    /// The chain's directory. An existing chain is resumed.
    #[arg(long, value_name = "DIR", default_value = "rubicon-data")]
    data_dir: PathBuf,
    /// The port of the client API on 127.0.0.1. 0 picks a free one.
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_API_PORT)]
    api_port: u16,
    /// Create the chain without an indexer.
    #[arg(long)]
    no_indexer: bool,
    /// Create a chain that serves reads of accounts only with a token that this key has signed.
    #[arg(long, value_name = "ADDRESS", conflicts_with = "demo")]
    read_token_key: Option<rubicon_types::Address>,
    /// Make a few payments once the chain is ready.
    #[arg(long)]
    demo: bool,
}

/// Runs the chain until SIGINT or SIGTERM.
pub fn run(arguments: Arguments) -> Result<()> {
    let should_stop = register_stop_signals()?;
    let cluster = open_cluster(&arguments)?;
    let supervisor = &cluster.supervisor;
    let deployment = supervisor.deployment();
    let keys = deployment.create_account_keys(KEY_FILE_COUNT)?;
    let mut role_lines = String::new();
    for (name, index, ability) in [
        ("issuer", ISSUER_KEY_INDEX, "can also mint"),
        ("controller", CONTROLLER_KEY_INDEX, "can freeze accounts"),
    ] {
        let path = deployment.create_role_key(name, index)?;
        role_lines.extend(path.map(|path| format!("       {} {ability}\n", path.display())));
    }
    let url = deployment
        .get_gateway_url()
        .context("the topology has no gateway")?;
    upgrade_chain(deployment)?;
    rubicon_deploy::confirm_local_start(deployment)?;
    supervisor.start_all()?;
    println!(
        "starting {} shards and {} validators as {} processes in {}",
        deployment.genesis.shards.len(),
        deployment.genesis.config.validators.len(),
        deployment.topology.nodes.len(),
        arguments.data_dir.display()
    );
    let mut has_been_ready = false;
    supervisor.supervise(&should_stop, |event| {
        match event {
            SupervisorEvent::Failed(failure) if has_been_ready => eprintln!("{failure}"),
            SupervisorEvent::Failed(failure) => {
                bail!("{} failed to start: {}", failure.name, failure.reason)
            }
            SupervisorEvent::Left(name) => println!("{name} has left the chain"),
            SupervisorEvent::Ready => {
                has_been_ready = true;
                print_usage(
                    deployment,
                    url,
                    &keys,
                    &role_lines,
                    arguments.api_port == DEFAULT_API_PORT,
                );
                if arguments.demo {
                    start_demo(url.to_owned(), keys.clone());
                }
            }
        }
        Ok(())
    })?;
    supervisor.stop_all()
}

/// Converts the chain of an earlier release, with the devnet's validator keys.
fn upgrade_chain(deployment: &Deployment) -> Result<()> {
    if !rubicon_recovery::needs_upgrade(deployment)? {
        return Ok(());
    }
    // A copied directory approves only if it is confirmed. If that is unsafe, the upgrade decides.
    let confirmation = rubicon_deploy::confirm_local_start(deployment);
    rubicon_runtime::run(RuntimeConfig::default(), async |runtime| {
        rubicon_recovery::upgrade_local_chain(&PaymentsApplication, &runtime, deployment).await
    })?
    .map_err(|error| match confirmation {
        Ok(()) => error,
        Err(cause) => error.context(cause),
    })?;
    println!("upgraded the chain to protocol version {PROTOCOL_VERSION}");
    Ok(())
}

fn open_cluster(arguments: &Arguments) -> Result<LocalCluster> {
    let directory = &arguments.data_dir;
    let options = LocalOptions {
        api_port: Some(arguments.api_port).filter(|&port| port != 0),
        ..LocalOptions::default()
    };
    if Deployment::exists(directory) {
        let deployment = Deployment::open(directory)?;
        check_resumed_chain(arguments, directory, &deployment.genesis)?;
        ensure!(
            (arguments.read_token_key)
                .is_none_or(|key| deployment.topology.read_token_keys.contains(&key)),
            "--read-token-key is not in read_token_keys of the topology.json in {}; add it there",
            directory.display()
        );
        return LocalCluster::resume(directory, options);
    }
    // A random seed gives each devnet its own chain id, so two on one machine reject each other.
    let seed = u64::from(rand::random::<u32>());
    let fund_account = |index| (derive_account_key(seed, index).address(), KEY_FILE_BALANCE);
    let mut spec = ChainSpec {
        name: "devnet".into(),
        indexer_count: u16::from(!arguments.no_indexer),
        read_token_keys: Vec::from_iter(arguments.read_token_key),
        test_account_count: TEST_ACCOUNT_COUNT,
        opening_balances: (0..KEY_FILE_COUNT).map(fund_account).collect(),
        ..ChainSpec::for_test_chain(
            seed,
            arguments.shards.unwrap_or(DEFAULT_SHARD_COUNT),
            arguments.validators.unwrap_or(DEFAULT_VALIDATOR_COUNT),
        )
    };
    let issuer = derive_account_key(seed, ISSUER_KEY_INDEX).address();
    spec.opening_balances.push(fund_account(ISSUER_KEY_INDEX));
    spec.set_issuer(issuer);
    spec.money.fee_account = Some(issuer);
    spec.money.controllers = Some(ControllerKeys {
        threshold: 1,
        keys: vec![derive_account_key(seed, CONTROLLER_KEY_INDEX).address()],
    });
    spec.money.currency = Some(Currency {
        code: "USD".into(),
        decimals: 2,
    });
    LocalCluster::create(&spec, directory, options)
}

fn check_resumed_chain(arguments: &Arguments, directory: &Path, genesis: &Genesis) -> Result<()> {
    let (shard_count, validator_count) = (genesis.shard_count(), genesis.config.validators.len());
    ensure!(
        arguments.shards.is_none_or(|count| count == shard_count)
            && arguments
                .validators
                .is_none_or(|count| usize::from(count) == validator_count),
        "{} holds a chain with {shard_count} shards and {validator_count} validators; \
         omit --shards and --validators to resume it, or use another --data-dir",
        directory.display()
    );
    Ok(())
}

fn print_usage(
    deployment: &Deployment,
    url: &str,
    keys: &[SecretKey],
    role_lines: &str,
    is_default_url: bool,
) {
    let api_flag = if is_default_url {
        String::new()
    } else {
        format!(" --api {url}")
    };
    let key_path = deployment.get_account_key_path(0);
    let program = std::env::args().next().unwrap_or_else(|| "rubicon".into());
    let recipient = keys[1].address();
    println!(
        "ready\n\n\
         API:   {url}\n\
         Keys:  {key_path} to {last_index}.key, each funded with {balance} at genesis\n\
         {role_lines}\
         Logs:  {logs}\n\n\
         In another terminal:\n  \
         {program} pay --from {key_path} --to {recipient} --amount 100{api_flag}\n  \
         {program} balance {recipient}{api_flag}\n\n\
         Press Ctrl-C to stop.",
        key_path = key_path.display(),
        last_index = KEY_FILE_COUNT - 1,
        balance = format_amount(
            KEY_FILE_BALANCE,
            deployment.genesis.config.money.currency.as_ref()
        ),
        logs = deployment.directory.join("nodes/*/log").display(),
    );
}

fn start_demo(url: String, keys: Vec<SecretKey>) {
    let run_demo =
        move || tokio::runtime::Runtime::new()?.block_on(make_demo_payments(&url, &keys));
    thread::spawn(move || {
        if let Err(error) = run_demo() {
            eprintln!("the demo failed: {error:#}");
        }
    });
}

/// Pays along the list of accounts, starting at the last, so that the first ones keep their balances.
async fn make_demo_payments(url: &str, keys: &[SecretKey]) -> Result<()> {
    let client = Client::connect(url).await?;
    let currency = client.fetch_config().await?.money.currency;
    println!("\nDemo payments:");
    for (pair, amount) in keys
        .windows(2)
        .rev()
        .take(DEMO_PAYMENT_COUNT)
        .zip((100..).step_by(100))
    {
        let (recipient, sender) = (pair[0].address(), &pair[1]);
        let started_at = Instant::now();
        let sent = client.pay(sender, recipient, amount).await?;
        let status = sent.result.status();
        ensure!(
            status == PaymentStatus::Settled,
            "payment {} is {status:?}",
            sent.payment.id()
        );
        println!(
            "  {} from shard {} to {recipient} on shard {}: settled in {} ms",
            format_amount(amount, currency.as_ref()),
            sender.address().shard(client.shard_count()),
            recipient.shard(client.shard_count()),
            started_at.elapsed().as_millis()
        );
    }
    Ok(())
}

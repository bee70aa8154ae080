//! `rubicon genesis`: creates a deployment's files from a host list.

use std::path::PathBuf;

use anstream::println;
use anyhow::{Context, Result, ensure};
use rubicon_bench::{Workload, estimate_shard_weights};
use rubicon_deploy::{
    ChainSpec, CommitteeRisk, Deployment, HostList, KeySource, OutputOptions, create_deployment,
    read_limits_file,
};
use rubicon_types::{EpochConfig, VoteScheme};

use crate::{
    member_sites::MemberSites,
    money_arguments::MoneyArguments,
    spreadsheet::{BALANCES, MissingUnit, read_sheet},
};

/// The arguments of `rubicon genesis`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The host list: a TOML file of `[[host]]` tables.
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// The directory to write.
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Create the test chain that this benchmark workload describes.
    #[arg(long, value_name = "FILE", conflicts_with_all = [
        "name", "shards", "validators", "committee_size", "verifiers_per_validator",
        "execution_rounds", "public_keys", "seed", "accounts",
    ], group = "test")]
    workload: Option<PathBuf>,
    /// The chain's label.
    #[arg(long, default_value = "rubicon")]
    name: String,
    /// The number of shards, 1 to 64.
    #[arg(long, value_name = "N", required_unless_present = "workload")]
    shards: Option<u8>,
    /// The number of validators.
    #[arg(long, value_name = "N", required_unless_present = "workload")]
    validators: Option<u16>,
    /// Validators per shard [default: all].
    #[arg(long, value_name = "N")]
    committee_size: Option<u16>,
    /// The processes over which each validator spreads its shards.
    #[arg(long, value_name = "N", default_value_t = 1)]
    verifiers_per_validator: u16,
    /// Serve reads of accounts only with a token that this key has signed. It can repeat.
    #[arg(long, value_name = "ADDRESS")]
    read_token_key: Vec<rubicon_types::Address>,
    /// The number of gateways.
    #[arg(long, value_name = "N", default_value_t = 1)]
    gateways: u16,
    /// The number of indexers.
    #[arg(long, value_name = "N", default_value_t = 1)]
    indexers: u16,
    /// Split the shards into this many groups. Indexer I has group I modulo N.
    #[arg(long, value_name = "N", default_value_t = 1)]
    indexer_shard_groups: u8,
    /// The number of archivers. Several hosts get enough for two copies of the archive. With none, pruned blocks are lost [default: 1; with --workload, 0].
    #[arg(long, value_name = "N")]
    archivers: Option<u16>,
    /// Split the shards into this many groups. Archiver I has group I modulo N.
    #[arg(long, value_name = "N", default_value_t = 1)]
    archiver_shard_groups: u8,
    /// Each shard's relative load, for spreading shards over hosts [default: equal; with --workload, estimated].
    #[arg(long, value_name = "W,W,...", value_delimiter = ',')]
    shard_weights: Vec<u64>,
    /// The signatures of failover votes [default: ed25519 for committees of up to 32, else bls].
    #[arg(long, value_name = "ed25519|bls", value_parser = parse_vote_scheme)]
    vote_scheme: Option<VoteScheme>,
    /// The fee per transfer.
    #[arg(long, value_name = "AMOUNT", default_value_t = 1)]
    fee: u64,
    #[command(flatten)]
    money: MoneyArguments,
    /// The accounts in a shard up to which a transfer of any amount opens another.
    #[arg(long, value_name = "N", default_value_t = EpochConfig::DEFAULT_FREE_ACCOUNT_COUNT)]
    free_account_count: u64,
    /// The smallest transfer that then opens an account. It doubles as the shard grows; 0 removes the limit.
    #[arg(long, value_name = "AMOUNT", default_value_t = EpochConfig::DEFAULT_MIN_OPENING_AMOUNT)]
    min_opening_amount: u64,
    /// Chained hash calls per message, standing in for a contract VM.
    #[arg(long, value_name = "N", default_value_t = 0)]
    execution_rounds: u32,
    /// A TOML file with the block limits that differ from the defaults.
    #[arg(long, value_name = "FILE")]
    limits: Option<PathBuf>,
    /// The opening balances: a CSV file with the columns address and balance.
    #[arg(long, value_name = "FILE")]
    balances: Option<PathBuf>,
    /// A directory with each process's NAME.json from `rubicon node-key` [default: generate the keys].
    #[arg(long, value_name = "DIR", conflicts_with = "test_chain")]
    public_keys: Option<PathBuf>,
    /// Selects the committees, and a test chain's keys and accounts [default: random; 0 for a test chain].
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Derive every key from --seed. Anyone can then sign as any process or test account.
    #[arg(long, group = "test")]
    test_chain: bool,
    /// The number of funded test accounts.
    #[arg(long, value_name = "N", default_value_t = 0, requires = "test_chain")]
    accounts: u64,
    /// Let the admin ports inject faults.
    #[arg(long, requires = "test")]
    enable_fault_hooks: bool,
    /// Write only the files that this host needs.
    #[arg(long, value_name = "HOST")]
    only_host: Option<String>,
    /// The genesis.json of an earlier run with these arguments. Saves building other hosts' shards.
    #[arg(long, value_name = "FILE")]
    expected_genesis: Option<PathBuf>,
    /// Write no opening states. Each host then builds its own, with --only-host and --expected-genesis.
    #[arg(long, conflicts_with_all = ["only_host", "expected_genesis"])]
    skip_states: bool,
}

/// Writes the deployment and prints its summary.
pub fn run(arguments: Arguments) -> Result<()> {
    let spec = create_spec(&arguments)?;
    let options = OutputOptions {
        only_host: arguments.only_host,
        expected_genesis_file: arguments.expected_genesis,
        skips_states: arguments.skip_states,
        enable_fault_hooks: arguments.enable_fault_hooks,
    };
    let hosts = HostList::load(&arguments.hosts)?;
    let deployment = create_deployment(&spec, &hosts, &options, &arguments.output)?;
    print_summary(&deployment);
    print_risks(&spec);
    if options.skips_states {
        println!(
            "\nCopy {} to each host, and repeat this command there with\n  --only-host NAME --expected-genesis FILE\nin place of --skip-states.",
            arguments.output.join("genesis.json").display()
        );
        return Ok(());
    }
    if options.only_host.is_some() || hosts.hosts.len() == 1 {
        let name = options.only_host.as_ref().unwrap_or(&hosts.hosts[0].name);
        println!(
            "\nRun on the host:\n  rubicon host {} --name {name}",
            arguments.output.display()
        );
        return Ok(());
    }
    println!("\nCopy each directory to its host only, and run there:");
    for host in &hosts.hosts {
        let directory = deployment.write_host_directory(&host.name)?;
        println!(
            "  rubicon host {} --name {}",
            directory.display(),
            host.name
        );
    }
    Ok(())
}

/// Describes the chain by the flags that `--workload` replaces.
fn describe_chain(arguments: &Arguments) -> Result<ChainSpec> {
    let counts = arguments.shards.zip(arguments.validators);
    let (shard_count, validator_count) =
        counts.context("--shards and --validators are required")?;
    let keys = match &arguments.public_keys {
        Some(directory) => KeySource::PublicKeyDirectory(directory.clone()),
        None if arguments.test_chain => KeySource::Seed,
        None => KeySource::Random,
    };
    let seed = match arguments.seed {
        Some(seed) => seed,
        None if arguments.test_chain => 0,
        None => {
            let is_repeated = arguments.only_host.is_some() || arguments.expected_genesis.is_some();
            ensure!(
                !is_repeated || arguments.committee_size.is_none(),
                "each run would draw other committees; pass the same random --seed to all of them"
            );
            rand::random()
        }
    };
    Ok(ChainSpec {
        name: arguments.name.clone(),
        committee_size: arguments.committee_size,
        verifiers_per_validator: arguments.verifiers_per_validator,
        execution_rounds: arguments.execution_rounds,
        keys,
        test_account_count: arguments.accounts,
        ..ChainSpec::for_test_chain(seed, shard_count, validator_count)
    })
}

fn describe_workload_chain(workload: &Workload, arguments: &Arguments) -> Result<ChainSpec> {
    let mut spec = workload.to_chain_spec()?;
    // The estimate uses floating point, so it is printed for hosts whose results could differ.
    if spec.verifiers_per_validator > 1 && arguments.shard_weights.is_empty() {
        spec.shard_weights = estimate_shard_weights(workload)?;
        let weights: Vec<_> = spec.shard_weights.iter().map(u64::to_string).collect();
        println!("estimated --shard-weights {}", weights.join(","));
    }
    Ok(spec)
}

fn create_spec(arguments: &Arguments) -> Result<ChainSpec> {
    let chain = match &arguments.workload {
        Some(path) => describe_workload_chain(&Workload::read_file(path)?, arguments)?,
        None => describe_chain(arguments)?,
    };
    let mut spec = ChainSpec {
        read_token_keys: arguments.read_token_key.clone(),
        gateway_count: arguments.gateways,
        indexer_count: arguments.indexers,
        indexer_group_count: arguments.indexer_shard_groups,
        archiver_count: arguments
            .archivers
            .unwrap_or(arguments.workload.is_none().into()),
        archiver_group_count: arguments.archiver_shard_groups,
        vote_scheme: arguments.vote_scheme,
        fee: arguments.fee,
        free_account_count: arguments.free_account_count,
        min_opening_amount: arguments.min_opening_amount,
        ..chain
    };
    if !arguments.shard_weights.is_empty() {
        spec.shard_weights = arguments.shard_weights.clone();
    }
    if let Some(path) = &arguments.limits {
        spec.limits = read_limits_file(path)?;
    }
    spec.money.fee_account = arguments.money.fee_account.or(arguments.money.issuer);
    spec.money.currency = arguments.money.get_currency();
    spec.money.controllers = arguments.money.get_controllers()?;
    spec.money.validate()?;
    if let Some(path) = &arguments.balances {
        let sheet = read_sheet(path, &BALANCES, &|| Ok(spec.money.currency.clone()))?;
        sheet.print_ignored_columns(path);
        match sheet.ambiguity {
            // Like every other amount of a genesis, a balance is in smallest units by default.
            Some(error) if !error.is::<MissingUnit>() => {
                return Err(error.context(path.display().to_string()));
            }
            _ => {}
        }
        spec.opening_balances = sheet
            .rows
            .iter()
            .map(|row| (row.recipient, row.amount))
            .collect();
    }
    arguments.money.check_addresses()?;
    if let Some(address) = arguments.money.issuer {
        spec.set_issuer(address);
    }
    Ok(spec)
}

fn parse_vote_scheme(text: &str) -> serde_json::Result<VoteScheme> {
    serde_json::from_value(text.into())
}

fn print_summary(deployment: &Deployment) {
    let genesis = &deployment.genesis;
    let account_count: u64 = genesis.shards.iter().map(|shard| shard.account_count).sum();
    let supply: u64 = genesis.shards.iter().map(|shard| shard.supply).sum();
    println!("chain id   {}", genesis.compute_chain_id());
    println!("shards     {}", genesis.shards.len());
    println!("validators {}", genesis.config.validators.len());
    println!("processes  {}", deployment.topology.nodes.len());
    println!("accounts   {account_count}, holding {supply}");
    if let Some(url) = deployment.get_gateway_url() {
        println!("gateway    {url}");
    }
    let sites = MemberSites::from_iter(deployment.topology.list_member_sites(genesis));
    if sites.has_labels() {
        println!(
            "sites      {}",
            deployment.topology.get_site_names().join(", ")
        );
    }
    for line in sites.describe_critical_sites(&(&genesis.config).into()) {
        println!("           {line}");
    }
}

fn print_risks(spec: &ChainSpec) {
    let tolerated_count = (spec.validator_count - 1) / 3;
    let mut faulty_counts = [20, 10, 5]
        .map(|divisor| spec.validator_count / divisor)
        .to_vec();
    faulty_counts.retain(|&count| count > 0 && count < tolerated_count);
    faulty_counts.push(tolerated_count);
    faulty_counts.dedup();
    println!(
        "\nWith committees of {}, the probability that some shard is affected is at most:",
        spec.get_committee_size()
    );
    println!("  faulty validators   captured (if Byzantine)   halted (if down)");
    for faulty_count in faulty_counts {
        let CommitteeRisk {
            capture_probability,
            halt_probability,
        } = CommitteeRisk::compute(spec, faulty_count);
        println!("  {faulty_count:>17}   {capture_probability:>23.1e}   {halt_probability:>16.1e}");
    }
}

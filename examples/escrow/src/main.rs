//! The escrow chain's node, and a demonstration that runs a local cluster of it.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use clap::Parser;
use escrow::{Account, Action, EscrowApplication, sign_action, wait_for_balance};
use rubicon_client::{Client, SecretKey};
use rubicon_deploy::{ChainSpec, LocalCluster, LocalOptions};
use rubicon_node::{NodeBuilder, NodeSetup, RoleKind};
use rubicon_recovery::{RecoverCommand, UpgradeCommand};

#[derive(Parser)]
enum Command {
    /// Create a chain in a new directory, and open and release an escrow on it.
    Demo { directory: PathBuf },
    /// Run a collator.
    Collator(NodeArguments),
    /// Run a verifier.
    Verifier(NodeArguments),
    /// Run an archiver.
    Archiver(NodeArguments),
    /// Resume a stopped or forked chain in a new epoch.
    Recover(RecoverCommand),
    /// Move a stopped chain to the latest protocol version.
    Upgrade(UpgradeCommand),
}

#[derive(clap::Args)]
struct NodeArguments {
    /// The process's config.toml.
    #[arg(long)]
    config: PathBuf,
}

fn main() -> Result<()> {
    let (role, arguments) = match Command::parse() {
        Command::Demo { directory } => return run_demo(&directory),
        Command::Recover(command) => return command.run(&EscrowApplication),
        Command::Upgrade(command) => return command.run(&EscrowApplication),
        Command::Collator(arguments) => (RoleKind::Collator, arguments),
        Command::Verifier(arguments) => (RoleKind::Verifier, arguments),
        Command::Archiver(arguments) => (RoleKind::Archiver, arguments),
    };
    NodeBuilder::new(NodeSetup::load(&arguments.config, role)?)
        .with_application(EscrowApplication)
        .launch()
}

#[tokio::main]
async fn run_demo(directory: &Path) -> Result<()> {
    let (payer, payee) = (SecretKey::generate(), SecretKey::generate().address());
    let account = Account {
        balance: 1_000,
        ..Account::default()
    };
    let (seed, shard_count, validator_count) = (1, 2, 4);
    let spec = ChainSpec::for_test_chain(seed, shard_count, validator_count)
        .with_accounts::<EscrowApplication>([(payer.address(), account)])?;

    // The supervisor runs this executable as `escrow ROLE --config FILE`, once per process.
    let cluster = LocalCluster::create(&spec, directory, LocalOptions::default())?;
    cluster.supervisor.start_all()?;
    cluster
        .supervisor
        .wait_until_ready(Duration::from_secs(60))?;
    let deployment = cluster.supervisor.deployment();
    let chain_id = deployment.genesis.compute_chain_id();
    let client = Client::connect_direct(&deployment.list_api_urls(), &chain_id).await?;

    let actions = [
        Action::Open {
            payee,
            amount: 250,
            deadline_ms: u64::MAX,
        },
        Action::Release { escrow_id: 0 },
    ];
    for (sequence, action) in (0..).zip(actions) {
        let message = sign_action(&client, &payer, sequence, action);
        let proved = client.submit_external(&message).await?;
        println!(
            "{action:?} has outcome {} at height {}",
            proved.leaf.outcome, proved.block.height
        );
    }
    wait_for_balance(&client, &payee, 250).await?;
    println!("{payee} has 250");
    cluster.supervisor.stop_all()
}

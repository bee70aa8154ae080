//! Runs the escrow chain as separate processes, with real sockets and disks.

use std::{
    process::Command,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use escrow::{
    Account, Action, Escrow, EscrowApplication, MAX_ESCROWS, Outcome, sign_action, wait_for_balance,
};
use rubicon_archive::{Archive, ArchiveConfig, ArchiveReader};
use rubicon_client::{Client, ClientError, Code, EncodedExternal, ProvedOutcome};
use rubicon_deploy::{ChainSpec, LocalCluster, LocalOptions, Supervisor};
use rubicon_types::{Address, Hash, Role, SecretKey, ShardId, derive_account_key};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(120);
const SHARD_COUNT: u8 = 2;
/// Their 22 MB exceed what a replica downloads for as many accounts of the payments application.
const FULL_ACCOUNT_COUNT: usize = 6_000;

fn find_key(shard: u8) -> SecretKey {
    let mut keys = (0..).map(|index| derive_account_key(1, index));
    keys.find(|key| key.address().shard(SHARD_COUNT) == ShardId(shard))
        .unwrap()
}

/// Accounts of the largest size, in shard 1.
fn list_full_accounts() -> impl Iterator<Item = (Address, Account)> {
    let escrow = Escrow {
        payee: Address::default(),
        amount: 1,
        deadline_ms: 0,
    };
    let mut account = Account::default();
    (0..MAX_ESCROWS as u64).for_each(|id| account.extensions.set_by_id(id, Some(escrow)));
    (0u64..)
        .map(|index| Address(Hash::of_value("full-account", &index).0))
        .filter(|address| address.shard(SHARD_COUNT) == ShardId(1))
        .take(FULL_ACCOUNT_COUNT)
        .map(move |address| (address, account.clone()))
}

fn start_cluster(
    accounts: impl IntoIterator<Item = (Address, Account)>,
) -> Result<(TempDir, LocalCluster)> {
    let spec = ChainSpec::for_test_chain(1, SHARD_COUNT, 2)
        .with_accounts::<EscrowApplication>(accounts)?;
    let (directory, mut options) = (tempfile::tempdir()?, LocalOptions::default());
    options.supervisor.executable = Some(env!("CARGO_BIN_EXE_escrow").into());
    let cluster = LocalCluster::create(&spec, directory.path(), options)?;
    cluster.supervisor.start_all()?;
    cluster.supervisor.wait_until_ready(TIMEOUT)?;
    Ok((directory, cluster))
}

/// Repeats the submission, because a failover on a busy machine can outlast one call.
async fn submit_message(
    client: &Client,
    message: &EncodedExternal,
) -> Result<ProvedOutcome, ClientError> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match client.submit_external(message).await {
            Err(error) if error.is_retryable() && Instant::now() < deadline => {}
            result => return result,
        }
    }
}

/// Leaves the collators no source of state but the verifiers' snapshots.
fn wipe_collators(supervisor: &Supervisor) -> Result<()> {
    let deployment = supervisor.deployment();
    let collators = [0, 1].map(|index| deployment.topology.find_collator(index).unwrap());
    supervisor.kill_nodes(&collators)?;
    std::fs::remove_dir_all(deployment.directory.join("genesis_state"))?;
    (collators.into_iter()).try_for_each(|node| supervisor.wipe_data(node))?;
    supervisor.start_all()?;
    supervisor.wait_until_ready(TIMEOUT)
}

/// Reads the sender of `proved`, after its block, from the archive alone.
async fn read_archived_sender(
    supervisor: &Supervisor,
    proved: &ProvedOutcome,
) -> Result<Option<Account>> {
    let deployment = supervisor.deployment();
    supervisor.stop_nodes(&deployment.topology.list_archivers())?;
    let config = ArchiveConfig::Directory(deployment.directory.join("archive"));
    let archive = Archive::open(&config, deployment.genesis.compute_chain_id())?;
    let reader = ArchiveReader::new(
        EscrowApplication,
        archive,
        Arc::new(deployment.genesis.clone()),
    );
    let master_block = reader
        .read_master_block(proved.block.master_height)
        .await?
        .unwrap();
    let mut headers = master_block.headers.iter();
    let header = headers.find(|header| {
        (header.shard.0, header.height) == (proved.block.shard, proved.block.height)
    });
    let state = reader.restore_state(header.unwrap()).await?.unwrap();
    Ok(state.get_final_account(&proved.leaf.sender))
}

#[tokio::test(flavor = "multi_thread")]
async fn escrow_is_released_once_across_shards_after_the_collators_lose_their_disks() -> Result<()>
{
    let (payer, payee) = (find_key(0), find_key(1).address());
    let account = Account {
        balance: 1_000,
        ..Account::default()
    };
    let accounts = list_full_accounts().chain([(payer.address(), account)]);
    let (_directory, cluster) = start_cluster(accounts)?;
    let supervisor = &cluster.supervisor;
    let chain_id = supervisor.deployment().genesis.compute_chain_id();
    let client =
        Client::connect_direct(&supervisor.deployment().list_api_urls(), &chain_id).await?;
    let sign = |sequence, action| sign_action(&client, &payer, sequence, action);
    let open = |amount, deadline_ms| Action::Open {
        payee,
        amount,
        deadline_ms,
    };

    let opened = submit_message(&client, &sign(0, open(250, u64::MAX))).await?;
    assert_eq!(
        (opened.leaf.outcome, opened.leaf.fee),
        (Outcome::Executed as u8, 1)
    );
    let locked = client
        .get_account_state::<Account>(&payer.address())
        .await?
        .account
        .unwrap();
    let escrow: Escrow = locked.extensions.get_by_id(0).unwrap();
    assert_eq!((locked.balance, escrow.amount), (749, 250));
    let error = submit_message(&client, &sign(0, open(1, 0)))
        .await
        .unwrap_err();
    assert_eq!(error.code, Code::AlreadyExists, "{error}");

    let mut forged = sign(1, Action::Release { escrow_id: 0 });
    forged.bytes = [&forged.bytes[..forged.bytes.len() - 64], &[1; 64]]
        .concat()
        .into();
    let error = submit_message(&client, &forged).await.unwrap_err();
    assert!(error.message.contains("bad_signature"), "{error}");

    wipe_collators(supervisor)?;
    let steps = [
        (Action::Reclaim { escrow_id: 0 }, Outcome::Failed),
        (Action::Release { escrow_id: 0 }, Outcome::Executed),
        (Action::Release { escrow_id: 0 }, Outcome::Failed),
        (open(100, 0), Outcome::Executed),
        (Action::Reclaim { escrow_id: 4 }, Outcome::Executed),
    ];
    for (sequence, (action, expected)) in (1..).zip(steps) {
        let proved = submit_message(&client, &sign(sequence, action)).await?;
        assert_eq!(proved.leaf.outcome, expected as u8, "{action:?}");
    }
    wait_for_balance(&client, &payee, 250).await?;
    wait_for_balance(&client, &payer.address(), 744).await?;
    let (address, expected) = list_full_accounts().last().unwrap();
    assert_eq!(
        client.get_account_state(&address).await?.account,
        Some(expected)
    );
    assert_eq!(
        read_archived_sender(supervisor, &opened).await?,
        Some(locked)
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_keeps_an_open_escrow_after_every_validator_has_lost_its_disk() -> Result<()> {
    let (payer, payee) = (find_key(0), find_key(1).address());
    let account = Account {
        balance: 1_000,
        ..Account::default()
    };
    let (directory, cluster) = start_cluster([(payer.address(), account)])?;
    let (supervisor, deployment) = (&cluster.supervisor, cluster.supervisor.deployment());
    let chain_id = deployment.genesis.compute_chain_id();
    let client = Client::connect_direct(&deployment.list_api_urls(), &chain_id).await?;
    let open = Action::Open {
        payee,
        amount: 250,
        deadline_ms: u64::MAX,
    };
    submit_message(&client, &sign_action(&client, &payer, 0, open)).await?;

    supervisor.stop_all()?;
    for (node, entry) in deployment.topology.iter() {
        if matches!(entry.role, Role::Verifier { .. }) {
            supervisor.wipe_data(node)?;
        }
    }
    let output = Command::new(env!("CARGO_BIN_EXE_escrow"))
        .args(["recover", "resume", "--deployment"])
        .arg(directory.path())
        .output()?;
    assert!(output.status.success(), "{output:?}");
    supervisor.start_all()?;
    supervisor.wait_until_ready(TIMEOUT)?;

    let release = sign_action(&client, &payer, 1, Action::Release { escrow_id: 0 });
    let proved = submit_message(&client, &release).await?;
    assert_eq!(proved.leaf.outcome, Outcome::Executed as u8);
    wait_for_balance(&client, &payee, 250).await?;
    wait_for_balance(&client, &payer.address(), 748).await
}

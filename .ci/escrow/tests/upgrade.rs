//! Upgrades an escrow chain of release 0.6.0.
//!
//! `escrow demo` of that release wrote the fixture, with the keys below and a further escrow of 100 that
//! stays open. The fixture has no archive, so the upgrade has to decode every old block.

use std::{process::Command, sync::Arc, time::Duration};

use anyhow::Result;
use escrow::{Action, EscrowApplication, Outcome, sign_action, wait_for_balance};
use rubicon_archive::{Archive, ArchiveConfig, ArchiveReader};
use rubicon_client::Client;
use rubicon_deploy::{LocalCluster, LocalOptions, confirm_local_start};
use rubicon_recovery::Upgradable;
use rubicon_types::derive_account_key;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_escrow");
const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/chain-0.6.0.tar.xz");

#[tokio::test(flavor = "multi_thread")]
async fn escrow_of_release_0_6_0_is_released_after_the_upgrade() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let run_program = |program: &str, arguments: &[&str]| {
        let mut command = Command::new(program);
        let output = command.args(arguments).current_dir(&directory).output();
        assert!(output.as_ref().unwrap().status.success(), "{output:?}");
    };
    run_program("tar", &["-xf", FIXTURE]);
    let mut options = LocalOptions::default();
    options.supervisor.executable = Some(EXECUTABLE.into());
    let cluster = LocalCluster::resume(directory.path(), options)?;
    let (supervisor, deployment) = (&cluster.supervisor, cluster.supervisor.deployment());
    tokio::task::block_in_place(|| confirm_local_start(deployment))?;
    run_program(EXECUTABLE, &["upgrade"]);

    let genesis = Arc::new(deployment.genesis.clone());
    let chain_id = genesis.compute_chain_id();
    let config = ArchiveConfig::Directory(directory.path().join("archive"));
    let reader = ArchiveReader::new(
        EscrowApplication,
        Archive::open(&config, chain_id)?,
        genesis,
    );
    let legacy = EscrowApplication.create_legacy(&deployment.genesis);
    let mut external_count = 0;
    let starts = reader.read_epoch_starts().await?;
    reader.verifier().add_epoch_starts(&starts)?;
    for height in 1..=starts[0].start.parent_height {
        for header in &reader.read_master_block(height).await?.unwrap().headers {
            let block = reader.read_old_block(&legacy, header).await?;
            external_count += block.unwrap().externals.len();
        }
    }
    assert_eq!(external_count, 3);

    supervisor.start_all()?;
    supervisor.wait_until_ready(Duration::from_secs(120))?;
    let client = Client::connect_direct(&deployment.list_api_urls(), &chain_id).await?;
    let [payer, payee] = [0, 1].map(|index| derive_account_key(1, index));
    let message = sign_action(&client, &payer, 3, Action::Release { escrow_id: 2 });
    let proved = client.submit_external(&message).await?;
    assert_eq!(proved.leaf.outcome, Outcome::Executed as u8);
    wait_for_balance(&client, &payee.address(), 350).await?;
    supervisor.stop_all()
}

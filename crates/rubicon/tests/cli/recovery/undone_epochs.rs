//! Recoveries from an archive that has an epoch's start, but not its parent block.

use std::{fs, process::Command};

use rubicon_deploy::{ChainSpec, RoleKind};
use rubicon_types::ShardId;

use super::{
    chain::{Chain, wait_until},
    loss::archive_payment,
};
use crate::common::parse_json;

/// Returns a stopped chain whose archive has the start of epoch 2, but only older blocks than its parent.
fn create_archive_without_a_parent(
    seed: u64,
    validator_count: u16,
    start_epoch: impl FnOnce(&Chain),
) -> Chain {
    let chain = Chain::start(ChainSpec::for_test_chain(seed, 2, validator_count));
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    archive_payment(&chain, 1);
    chain.supervisor().stop_all().unwrap();
    let run_script = |script| {
        let status = Command::new("sh")
            .args(["-c", script])
            .current_dir(chain.get_path(""))
            .status();
        assert!(status.unwrap().success());
    };
    run_script("cp -a archive backup");
    chain.start_all();
    chain.verify_receipt(&chain.fetch_receipt(&chain.settle_payment(payer, payee, 20)));
    start_epoch(&chain);
    chain.settle_payment(payer, payee, 300);
    let chain_id = chain.deployment().genesis.compute_chain_id();
    let [source, destination] =
        ["archive", "backup"].map(|name| chain.get_path(format!("{name}/{chain_id}/epoch-2")));
    wait_until("the start is archived", || source.join("start").exists());
    fs::write(chain.get_path("old.json"), chain.run_client("checkpoint")).unwrap();
    chain.supervisor().stop_all().unwrap();
    chain.wipe_disks(
        &[
            chain.list_all_replicas(),
            chain.list_nodes(RoleKind::Indexer),
        ]
        .concat(),
    );
    assert!(can_restore_backup(&chain));
    fs::create_dir(&destination).unwrap();
    fs::copy(source.join("start"), destination.join("start")).unwrap();
    chain
}

fn can_restore_backup(chain: &Chain) -> bool {
    let report = chain.run_command("recover inspect --archive backup");
    assert!(report.contains("restores to:"), "{report}");
    !report.contains("restores to: nothing")
}

#[test]
fn archive_restores_although_an_epoch_start_is_ahead_of_its_blocks() {
    let chain = create_archive_without_a_parent(24, 1, |chain| {
        chain.run_client("reconfigure --deployment . --collators 0=1,0");
    });
    let is_restorable = can_restore_backup(&chain);
    assert!(
        is_restorable,
        "an epoch start ahead of the archived blocks prevents any recovery"
    );
    resume_from_backup(&chain);
}

#[test]
fn recovery_goes_below_the_parent_of_an_earlier_recovery() {
    resume_from_backup(&create_archive_without_a_parent(28, 1, |chain| {
        chain.supervisor().stop_all().unwrap();
        chain.run_command("recover resume");
        chain.start_all();
    }));
}

#[test]
fn recovery_below_a_change_of_members_restores_the_earlier_ones() {
    resume_from_backup(&create_archive_without_a_parent(29, 5, |chain| {
        chain.run_client("reconfigure --deployment . --remove-validator 0");
    }));
}

/// A reader that knows the undone epoch follows the new one, and refuses the dropped receipt.
fn resume_from_backup(chain: &Chain) {
    fs::remove_dir_all(chain.get_path("archive")).unwrap();
    fs::rename(chain.get_path("backup"), chain.get_path("archive")).unwrap();
    chain.assert_refusal("recover resume", "--drop-final-blocks");
    let output = chain.run_command("recover resume --drop-final-blocks");
    assert!(output.contains("undoes the start of epoch 2"), "{output}");
    chain.start_all();
    chain.assert_credits(chain.find_account(ShardId(1)), &[1]);
    archive_payment(chain, 4000);
    chain.assert_credits(chain.find_account(ShardId(1)), &[1, 4000]);
    let checkpoint = chain.run_client("checkpoint --checkpoint old.json");
    assert_eq!(parse_json(&checkpoint)["epoch"], 3);
    fs::write(chain.get_path("new.json"), checkpoint).unwrap();
    chain.assert_refusal(
        "verify receipt.json --genesis genesis.json --checkpoint new.json",
        "was dropped",
    );
    chain.supervisor().stop_all().unwrap();
    chain.run_command("export --parquet rows.parquet --config nodes/archiver-0/config.toml");
    chain.wipe_disks(&chain.list_all_replicas());
    assert!(
        chain
            .run_command("recover resume")
            .contains("ready for epoch 4")
    );
}

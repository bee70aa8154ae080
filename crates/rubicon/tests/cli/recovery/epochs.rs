//! Recoveries of a chain that has started another epoch since its backup.

use std::{fs, path::Path, process::Command};

use rubicon_deploy::{AdminClient, ChainSpec, RoleKind};
use rubicon_types::ShardId;

use super::{
    chain::{Chain, wait_until},
    find_source,
    known_issues::{is_successful, start_chain},
    list_dropped_amounts,
    loss::archive_payment,
};
use crate::common::{TIMEOUT, parse_json};

/// Stops `chain`, and runs a shell script with the directories `$CHAIN` and `$BACKUP`.
fn run_script(chain: &Chain, backup_directory: &Path, script: &str) {
    chain.supervisor().stop_all().unwrap();
    let mut command = Command::new("sh");
    command
        .args(["-c", script])
        .env("BACKUP", backup_directory)
        .env("CHAIN", chain.get_path(""));
    assert!(command.status().unwrap().success());
}

/// Runs `commands_before_backup`, and then `recovery_command` twice from one backup. `receipt.json` is
/// that of a payment between the two, and `second.json` is the checkpoint after them.
fn recover_twice(commands_before_backup: &[&str], recovery_command: &str) -> Chain {
    let (chain, payer, payee) = start_chain(22);
    chain.supervisor().stop_all().unwrap();
    for command in commands_before_backup {
        chain.run_command(command);
    }
    let backup = tempfile::tempdir().unwrap();
    run_script(&chain, backup.path(), r#"cp -a "$CHAIN"/* "$BACKUP""#);
    chain.run_command(recovery_command);
    chain.start_all();
    let receipt = chain.fetch_receipt(&chain.settle_payment(payer, payee, 5000));

    run_script(
        &chain,
        backup.path(),
        r#"rm -r "${CHAIN:?}"/* && cp -a "$BACKUP"/* "$CHAIN""#,
    );
    chain.run_command(recovery_command);
    chain.start_all();
    chain.assert_credits(payee, &[1]);
    chain.verify_receipt(&receipt);
    fs::write(
        chain.get_path("second.json"),
        chain.run_client("checkpoint"),
    )
    .unwrap();
    chain
}

#[test]
fn second_recovery_from_one_backup_invalidates_dropped_receipts() {
    recover_twice(&[], "recover resume").assert_refusal(
        "verify receipt.json --genesis genesis.json --checkpoint second.json",
        "epoch 2",
    );
}

#[test]
fn applying_one_plan_twice_invalidates_dropped_receipts() {
    let chain = recover_twice(
        &["recover propose --plan plan", "recover approve --plan plan"],
        "recover apply --plan plan",
    );
    let is_accepted = is_successful(
        &chain,
        "verify receipt.json --genesis genesis.json --checkpoint second.json",
    );
    drop(chain);
    assert!(
        !is_accepted,
        "a dropped payment's receipt verifies after a plan was applied twice"
    );
}

#[test]
fn plan_that_is_applied_again_leaves_a_wiped_validator_incomplete() {
    let (chain, ..) = start_chain(37);
    chain.supervisor().stop_all().unwrap();
    chain.run_command("recover resume");
    let marker_path = chain.get_path("nodes/verifier-0-0/data/incomplete");
    chain.run_command("recover apply --plan recovery-2");
    assert!(!marker_path.exists());
    chain.wipe_disks(&chain.list_nodes(RoleKind::Verifier));
    chain.run_command("recover apply --plan recovery-2");
    assert!(marker_path.exists());
}

#[test]
fn validator_that_entered_the_epoch_by_itself_is_incomplete_after_a_wipe() {
    let (chain, payer, payee) = start_chain(40);
    chain.supervisor().stop_all().unwrap();
    chain.run_command("recover resume");
    chain.start_all();
    chain.settle_payment(payer, payee, 2);
    chain.supervisor().stop_all().unwrap();
    // A process that learned the epoch from its peers has no record of a store.
    for entry in fs::read_dir(chain.get_path("approvals")).unwrap() {
        let path = entry.unwrap().path();
        if path.to_string_lossy().ends_with("-verifier-0-0.json") {
            fs::remove_file(path).unwrap();
        }
    }
    chain.run_command("recover apply --plan recovery-2");
    chain.wipe_disks(&chain.list_nodes(RoleKind::Verifier));
    chain.run_command("recover apply --plan recovery-2");
    let marker_path = chain.get_path("nodes/verifier-0-0/data/incomplete");
    assert!(marker_path.exists());
}

#[test]
fn shard_resumes_if_its_replicas_entered_the_epoch_before_the_plan_was_applied() {
    let chain = Chain::start(ChainSpec {
        verifiers_per_validator: 2,
        ..ChainSpec::for_test_chain(39, 2, 1)
    });
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    archive_payment(&chain, 1);
    chain.supervisor().stop_all().unwrap();
    let sources = chain.inspect_sources();
    let parent_height = sources["branches"][0]["tip"]["height"].as_u64().unwrap();
    chain.run_command("recover resume");
    // Like a process that missed the plan, these have no state of the new epoch.
    let late_nodes = chain.list_replicas(ShardId(0));
    chain.wipe_disks(&late_nodes);
    chain.supervisor().start_all().unwrap();
    wait_until("the replicas have logged a block of epoch 2", || {
        late_nodes.iter().all(|node| {
            let address = &chain.deployment().topology.nodes[node.index()].admin_address;
            (AdminClient::new(TIMEOUT).get_status(address))
                .is_ok_and(|status| status.master_height > parent_height + 2)
        })
    });
    chain.supervisor().stop_all().unwrap();
    chain.run_command("recover apply --plan recovery-2");
    chain.start_all();
    chain.settle_payment(payer, payee, 20);
    chain.assert_credits(payee, &[1, 20]);
}

#[test]
fn surviving_indexer_follows_a_second_recovery_from_one_backup() {
    let (chain, payer, payee) = start_chain(38);
    let backup = tempfile::tempdir().unwrap();
    run_script(&chain, backup.path(), r#"cp -a "$CHAIN"/* "$BACKUP""#);
    chain.run_command("recover resume");
    chain.start_all();
    chain.settle_payment(payer, payee, 700);
    chain.assert_credits(payee, &[1, 700]);

    let indexer_path = "nodes/indexer-0/data";
    let script = format!(
        r#"rm -r "$BACKUP"/{indexer_path} && mv "$CHAIN"/{indexer_path} "$BACKUP"/{indexer_path} &&
        rm -r "${{CHAIN:?}}"/* && cp -a "$BACKUP"/* "$CHAIN""#
    );
    run_script(&chain, backup.path(), &script);
    chain.run_command("recover resume --no-indexer");
    chain.start_all();
    chain.settle_payment(payer, payee, 5);
    chain.assert_credits(payee, &[1, 5]);
    let path = chain.get_path(indexer_path).join("dropped/epoch-2.jsonl");
    let line = parse_json(&fs::read_to_string(path).unwrap());
    assert_eq!(line["transfers"][0]["amount"], "700");
}

#[test]
fn recovery_follows_an_applied_start_that_no_disk_or_archive_holds() {
    let chain = Chain::start(ChainSpec::for_test_chain(11, 2, 1));
    archive_payment(&chain, 1);
    chain.supervisor().stop_all().unwrap();
    chain.wipe_disks(&chain.list_nodes(RoleKind::Indexer));
    for epoch in [2, 3] {
        chain.wipe_disks(&chain.list_all_replicas());
        let output = chain.run_command("recover resume");
        assert!(
            output.contains(&format!("ready for epoch {epoch}")),
            "{output}"
        );
    }
    chain.start_all();
    archive_payment(&chain, 20);
    chain.assert_credits(chain.find_account(ShardId(1)), &[1, 20]);
}

#[test]
fn fork_beyond_the_end_of_its_epoch_is_listed() {
    check_fork_beyond_its_epoch(false);
}

#[test]
fn archived_fork_beyond_the_end_of_its_epoch_is_listed() {
    check_fork_beyond_its_epoch(true);
}

fn check_fork_beyond_its_epoch(is_only_archived: bool) {
    let chain = Chain::start(ChainSpec::for_test_chain(12, 2, 5));
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    let replicas = chain.list_all_replicas();
    let archivers = chain.list_nodes(RoleKind::Archiver);
    if is_only_archived {
        archive_payment(&chain, 1);
        chain.kill_nodes(&archivers);
    }
    chain.back_up_disks(&replicas);
    let directory = chain.deployment().directory.display();
    chain.run_client(&format!(
        "reconfigure --deployment {directory} --remove-validator 4"
    ));
    let get_status = || parse_json(&chain.run_client("status --json"));
    wait_until("epoch 2 starts", || get_status()["epoch"] == 2);
    let end_height = get_status()["master_height"].as_u64();
    chain.settle_payment(payer, payee, 1);
    chain.supervisor().stop_all().unwrap();
    let validator = chain.list_nodes(RoleKind::Verifier)[0];
    (chain
        .supervisor()
        .copy_data(validator, &chain.get_path("original")))
    .unwrap();

    chain.restore_disks(&replicas);
    for name in ["members.json", "checkpoint.json"] {
        fs::remove_file(chain.get_path(name)).ok();
    }
    rubicon_deploy::confirm_start(chain.deployment(), &replicas).unwrap();
    let forked = [replicas, chain.list_nodes(RoleKind::Gateway)].concat();
    chain.start_nodes(&forked);
    wait_until("the fork passes the end of epoch 1", || {
        forked.iter().all(|&node| chain.is_ready(node))
            && get_status()["master_height"].as_u64() > end_height
    });
    if is_only_archived {
        chain.start_nodes(&archivers);
        chain.wipe_disks(&chain.list_nodes(RoleKind::Indexer));
        archive_payment(&chain, 500);
    } else {
        chain.settle_payment(payer, payee, 500);
    }
    chain.supervisor().stop_all().unwrap();
    if is_only_archived {
        chain.wipe_disks(&chain.list_all_replicas());
    }

    let report = parse_json(&chain.run_command("recover inspect --json --disk original"));
    let branch = find_source(&report, "original")["branches"][0]
        .as_str()
        .unwrap();
    chain.run_command(&format!(
        "recover propose --plan plan --disk original --branch {branch} --drop-final-blocks"
    ));
    assert_eq!(list_dropped_amounts(&chain, "plan"), [500]);
}

#[test]
fn new_proposal_never_repeats_the_id_of_an_approved_plan() {
    let (chain, ..) = start_chain(26);
    chain.supervisor().stop_all().unwrap();
    chain.run_command("recover propose --plan first");
    chain.run_command("recover approve --plan first");
    chain.run_command("recover propose --plan second");
    chain.assert_refusal("recover approve --plan second", "approved another start");
    chain.assert_refusal("recover resume", "approved another start");

    // A proposal into the approved plan's directory keeps that plan whole.
    chain.run_command("recover propose --plan first");
    let mut entries = fs::read_dir(chain.get_path("first")).unwrap();
    let retired = entries.find_map(|entry| {
        let name = entry.unwrap().file_name().into_string().unwrap();
        name.starts_with("retired-").then_some(name)
    });
    chain.run_command(&format!("recover apply --plan first/{}", retired.unwrap()));
}

#[test]
fn damaged_members_file_stops_a_recovery() {
    let (chain, ..) = start_chain(27);
    chain.supervisor().stop_all().unwrap();
    chain.run_command("recover propose --plan plan");
    fs::write(chain.get_path("members.json"), r#"{"lembership": 2}"#).unwrap();
    for step in ["propose --plan other", "approve --plan plan", "resume"] {
        chain.assert_refusal(&format!("recover {step}"), "members.json is damaged");
    }
}

#[test]
fn wiped_replica_begins_with_the_epochs_that_its_host_has_saved() {
    let (chain, payer, payee) = start_chain(33);
    chain.run_client("reconfigure --deployment . --collators 0=1,0");
    chain.supervisor().stop_all().unwrap();
    let path = chain.get_path("checkpoint.json");
    fs::remove_file(&path).ok();
    let replicas = chain.list_all_replicas();
    chain.start_nodes(&replicas);
    wait_until("a replica saves the checkpoint", || path.exists());
    chain.supervisor().stop_all().unwrap();

    let collator = &chain.list_nodes(RoleKind::Collator)[..1];
    chain.wipe_disks(collator);
    chain.start_nodes(collator);
    let address = &chain.deployment().topology.nodes[collator[0].index()].admin_address;
    wait_until("the collator knows epoch 2 without a peer", || {
        let response = ureq::get(format!("http://{address}/metrics")).call();
        let text = response.and_then(|mut response| response.body_mut().read_to_string());
        text.is_ok_and(|text| text.contains("\nrubicon_master_epoch 2\n"))
    });
    chain.start_all();
    chain.settle_payment(payer, payee, 20);
}

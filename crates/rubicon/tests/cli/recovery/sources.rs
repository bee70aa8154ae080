//! A recovery uses whatever each source holds, despite damage and gaps in the others.

use std::{fs, path::Path};

use rubicon_deploy::{ChainSpec, RoleKind};
use rubicon_master::{FinalityVerifier, ForkEvidence, MasterBlock, ProvenBlock};
use rubicon_types::ShardId;

use super::{
    chain::{Chain, wait_until},
    find_source,
    known_issues::start_chain,
    list_dropped_amounts,
    loss::{archive_payment, list_files},
    read_dropped_lines,
};
use crate::common::parse_json;

fn flip_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn payment_that_only_a_running_indexer_holds_needs_consent_and_is_listed() {
    let chain = Chain::start(ChainSpec::for_test_chain(8, 2, 1));
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    archive_payment(&chain, 1);
    chain.kill_nodes(&chain.list_nodes(RoleKind::Archiver));
    chain.settle_payment(payer, payee, 777);
    chain.assert_credits(payee, &[1, 777]);
    chain.wipe_disks(&chain.list_all_replicas());

    chain.assert_refusal("recover resume", "with 1 payments");
    chain.run_command("recover propose --no-indexer --plan incomplete");
    chain.assert_refusal(
        "recover approve --plan incomplete --drop-final-blocks",
        "omits the dropped",
    );
    chain.run_command("recover resume --drop-final-blocks");
    // An index holds no master block in full, so each dropped one has a line that says so.
    let (blocks, payments): (Vec<_>, Vec<_>) =
        (read_dropped_lines(&chain, "recovery-2").into_iter()).partition(|line| {
            line.get("lost_payment_count")
                .is_some_and(|count| count.is_null())
        });
    assert_eq!(payments.len(), 1);
    assert_eq!(payments[0]["transfers"][0]["amount"], "777");
    let heights = Vec::from_iter(
        blocks
            .iter()
            .map(|line| line["block"]["master_height"].as_u64()),
    );
    assert!(heights.is_sorted_by(|left, right| left.map(|height| height + 1) == *right));
    assert!(heights.contains(&payments[0]["block"]["master_height"].as_u64()));
}

#[test]
fn damaged_archive_object_costs_only_what_no_other_source_holds() {
    let chain = Chain::start(ChainSpec::for_test_chain(9, 2, 1));
    let [early_paths, middle_paths, _] = [1, 20, 300].map(|amount| archive_payment(&chain, amount));
    chain.supervisor().stop_all().unwrap();
    let paths = middle_paths
        .iter()
        .filter(|path| !early_paths.contains(path));
    let (damaged_path, replicas) = (paths.min().unwrap(), chain.list_all_replicas());
    let first_height: u64 = damaged_path.file_name().unwrap().to_str().unwrap()[..12]
        .parse()
        .unwrap();
    chain.wipe_disks(&chain.list_nodes(RoleKind::Indexer));
    chain.back_up_disks(&replicas);
    chain.wipe_disks(&replicas);
    flip_bit(damaged_path);
    let inspect =
        || parse_json(&chain.run_command("recover inspect --json --skip-damaged-objects"));
    assert_eq!(
        inspect()["branches"][0]["restorable"]["height"],
        first_height - 1
    );

    chain.restore_disks(&replicas);
    chain.run_command("recover resume --skip-damaged-objects");
    flip_bit(damaged_path);
    chain.start_all();
    archive_payment(&chain, 4_000);
    chain.assert_credits(chain.find_account(ShardId(1)), &[1, 20, 300, 4_000]);

    chain.supervisor().stop_all().unwrap();
    let chain_id = chain.deployment().genesis.compute_chain_id();
    flip_bit(&chain.get_path(format!("archive/{chain_id}/epoch-2/start")));
    chain.assert_refusal("recover resume", "pass --skip-damaged-objects");
    let output = chain.run_command("recover resume --skip-damaged-objects");
    assert!(output.contains("ready for epoch 3"), "{output}");
}

#[test]
fn approver_compares_blocks_that_are_older_than_those_of_the_plan() {
    let chain = Chain::start(ChainSpec::for_test_chain(10, 2, 1));
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    let (replicas, indexers) = (
        chain.list_all_replicas(),
        chain.list_nodes(RoleKind::Indexer),
    );
    let validator = chain.list_nodes(RoleKind::Verifier)[0];
    chain.settle_payment(payer, payee, 1);
    (chain
        .supervisor()
        .copy_data(validator, &chain.get_path("common")))
    .unwrap();
    chain.back_up_disks(&replicas);
    chain.settle_payment(payer, payee, 500);
    chain.supervisor().stop_all().unwrap();
    (chain
        .supervisor()
        .copy_data(validator, &chain.get_path("abandoned")))
    .unwrap();
    let get_height = || {
        let report = chain.inspect_sources();
        find_source(&report, "verifier-0-0/data")["tip"]["height"]
            .as_u64()
            .unwrap()
    };
    let abandoned_height = get_height();

    chain.restore_disks(&replicas);
    chain.wipe_disks(&indexers);
    fs::remove_dir_all(chain.get_path("archive")).unwrap();
    rubicon_deploy::confirm_start(chain.deployment(), &replicas).unwrap();
    chain.start_all();
    // The archive reduces these idle blocks, so the plan's consecutive blocks begin above them.
    wait_until("the kept branch is longer", || {
        get_height() > abandoned_height + 10
    });
    archive_payment(&chain, 20);
    chain.supervisor().stop_all().unwrap();
    chain.wipe_disks(&[replicas, indexers].concat());

    let report = chain.inspect_sources();
    let branch = report["branches"][0]["tip"]["hash"].as_str().unwrap();
    chain.run_command("recover propose --plan incomplete");
    let approve = "recover approve --no-archive --plan incomplete --disk";
    chain.assert_refusal(&format!("{approve} abandoned"), "with 1 payments");
    chain.assert_refusal(
        &format!("{approve} abandoned --drop-final-blocks"),
        "omits the abandoned master block",
    );
    chain.run_command(&format!("{approve} common"));
    // Without the summaries, as in a plan of release 0.5.0, neither directory counts as kept.
    fs::remove_file(chain.get_path("incomplete/final_state/ancestors")).unwrap();
    chain.assert_refusal(&format!("{approve} abandoned"), "--drop-final-blocks");
    chain.assert_refusal(&format!("{approve} common"), "cannot be compared");

    fs::remove_dir_all(chain.get_path("approvals")).unwrap();
    let options = "--plan complete --disk abandoned --drop-final-blocks";
    chain.run_command(&format!("recover propose --branch {branch} {options}"));
    chain.run_command(&format!("recover approve --no-archive {options}"));
    assert_eq!(list_dropped_amounts(&chain, "complete"), [500]);
}

#[test]
fn dropped_payments_are_listed_without_an_opening_state() {
    let chain = Chain::start(ChainSpec {
        committee_size: Some(1),
        ..ChainSpec::for_test_chain(3, 4, 4)
    });
    let [payee, payer] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    archive_payment(&chain, 1);
    chain.kill_nodes(&chain.list_nodes(RoleKind::Archiver));
    // The first credit is lost with shard 0, so the second debit is dropped.
    for amount in [20, 300] {
        chain.settle_payment(payer, payee, amount);
    }
    chain.supervisor().stop_all().unwrap();
    chain.wipe_disks(&chain.list_replicas(ShardId(0)));
    chain.wipe_disks(&chain.list_nodes(RoleKind::Indexer));
    fs::remove_dir_all(chain.get_path("genesis_state")).unwrap();
    chain.run_command("recover resume --drop-final-blocks");
    assert_eq!(list_dropped_amounts(&chain, "recovery-2"), [300]);
}

#[test]
fn sources_include_a_directory_without_its_key_and_the_archive_of_the_archiver() {
    let chain = Chain::start(ChainSpec::for_test_chain(13, 2, 1));
    archive_payment(&chain, 1);
    chain.supervisor().stop_all().unwrap();
    let expected = chain.inspect_sources();
    fs::remove_file(chain.get_path("nodes/verifier-0-0/key")).unwrap();
    assert_eq!(chain.inspect_sources(), expected);

    let path = chain.get_path("nodes/indexer-0/config.toml");
    let config = fs::read_to_string(&path).unwrap();
    assert!(config.contains("/archive\""), "{config}");
    fs::write(path, config.replace("/archive\"", "/other\"")).unwrap();
    assert_eq!(chain.inspect_sources(), expected);
}

#[test]
fn chain_without_an_archiver_is_restored_from_the_archive_of_its_indexer() {
    let chain = Chain::start(ChainSpec {
        archiver_count: 0,
        ..ChainSpec::for_test_chain(14, 2, 1)
    });
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    let id = chain.settle_payment(payer, payee, 1);
    let height = chain.fetch_status(&id)["master_height"].as_u64().unwrap();
    wait_until("the debit is archived", || {
        find_source(&chain.inspect_sources(), "archive")["tip"]["height"].as_u64() >= Some(height)
    });
    chain.supervisor().stop_all().unwrap();
    chain.wipe_disks(&chain.list_all_replicas());
    chain.run_command("recover resume --no-indexer");
    chain.start_all();
    chain.settle_payment(payer, payee, 20);
    chain.assert_credits(payee, &[1, 20]);
}

/// Returns a chain with wiped disks and an approved plan. Only the disks' backups have its first payment.
fn approve_plan_without_history(validator_count: u16, streams: &[&str]) -> Chain {
    let chain = Chain::start(ChainSpec::for_test_chain(15, 2, validator_count));
    archive_payment(&chain, 1);
    chain.supervisor().stop_all().unwrap();
    // The archiver takes snapshots after a recovery, so a state needs none of the earlier blocks.
    chain.run_command("recover resume");
    chain.start_all();
    archive_payment(&chain, 20);
    let archive = chain.get_path(format!(
        "archive/{}",
        chain.deployment().genesis.compute_chain_id()
    ));
    wait_until("the snapshots are archived", || {
        archive.join("epoch-2/shard-1/snapshots").exists()
    });
    archive_payment(&chain, 300);
    chain.supervisor().stop_all().unwrap();
    for stream in streams {
        fs::remove_dir_all(archive.join("epoch-1").join(stream)).unwrap();
    }
    let replicas = chain.list_all_replicas();
    chain.back_up_disks(&replicas);
    chain.wipe_disks(&[&replicas[..], &chain.list_nodes(RoleKind::Indexer)].concat());
    chain.run_command("recover propose --plan plan");
    chain.run_command("recover approve --plan plan");
    chain
}

#[test]
fn applying_a_plan_keeps_the_local_history_that_it_lacks() {
    let chain = approve_plan_without_history(1, &["shard-0/blocks"]);
    chain.restore_disks(&chain.list_all_replicas());
    chain.run_command("recover apply --plan plan");
    chain.start_all();
    chain.assert_credits(chain.find_account(ShardId(1)), &[1, 20, 300]);
}

#[test]
fn process_that_misses_a_plan_keeps_its_unarchived_blocks() {
    let chain = approve_plan_without_history(1, &["shard-0/blocks"]);
    chain.run_command("recover apply --plan plan");
    chain.restore_disks(&chain.list_nodes(RoleKind::Collator));
    let replicas = chain.list_all_replicas();
    rubicon_deploy::confirm_start(chain.deployment(), &replicas).unwrap();
    chain.start_nodes(&replicas);
    wait_until("the collators have joined the new epoch", || {
        replicas.iter().all(|&node| chain.is_ready(node))
    });
    chain.start_all();
    let payee = chain.find_account(ShardId(1)).address;
    let mut entries = Vec::new();
    wait_until("the statement has the last credit", || {
        let page: serde_json::Value =
            serde_json::from_str(&chain.run_client(&format!("statement {payee} --json")))
                .unwrap_or_default();
        entries = page["entries"].as_array().cloned().unwrap_or_default();
        entries.last().is_some_and(|entry| entry["amount"] == "300")
    });
    drop(chain);
    assert_eq!(
        entries.len(),
        3,
        "history that the absent processes held is lost"
    );
}

#[test]
fn validator_that_misses_a_plan_passes_on_its_master_blocks() {
    let chain = approve_plan_without_history(4, &["master", "shard-0/blocks"]);
    chain.run_command("recover apply --plan plan");
    chain.restore_disks(&chain.list_nodes(RoleKind::Verifier)[..1]);
    chain.start_all();
    chain.assert_credits(chain.find_account(ShardId(1)), &[1, 20, 300]);
}

#[test]
fn proposal_keeps_the_plan_that_is_its_only_source() {
    let (chain, _, payee) = start_chain(30);
    chain.supervisor().stop_all().unwrap();
    chain.run_command("recover propose --plan plan");
    chain.wipe_disks(&chain.list_all_replicas());
    let options = "--plan plan --no-archive --no-indexer";
    chain.run_command(&format!(
        "recover propose {options} --disk plan/final_state"
    ));
    chain.run_command(&format!("recover approve {options}"));
    chain.run_command("recover apply --plan plan");
    chain.start_all();
    chain.assert_credits(payee, &[1]);
}

#[test]
fn plan_counts_the_archive_only_up_to_its_first_damaged_block() {
    let chain = Chain::start(ChainSpec::for_test_chain(31, 2, 1));
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    let id = chain.settle_payment(payer, payee, 1);
    let debit_height = chain.fetch_status(&id)["master_height"].as_u64().unwrap();
    archive_payment(&chain, 20);
    chain.supervisor().stop_all().unwrap();
    let propose_height = || {
        chain.run_command("recover propose --plan plan");
        let path = chain.get_path("plan/final_state/archived_height.json");
        parse_json(&fs::read_to_string(path).unwrap())
            .as_u64()
            .unwrap()
    };
    assert!(propose_height() > debit_height);
    let paths = list_files(&chain, "epoch-1/shard-0/blocks/000000000");
    fs::write(paths.iter().min().unwrap(), "damaged").unwrap();
    fs::remove_dir_all(paths[0].parent().unwrap().with_file_name("unique")).ok();
    assert_eq!(propose_height(), debit_height - 1);
}

#[test]
fn fork_that_only_an_indexer_has_seen_is_reported() {
    let (chain, ..) = start_chain(35);
    chain.supervisor().stop_all().unwrap();
    let deployment = chain.deployment();
    let keys = rubicon_recovery::read_validator_keys(deployment, &[]).unwrap();
    let verifier = FinalityVerifier::new(&deployment.genesis);
    let [known, conflicting] = [1, 2].map(|time_ms| {
        let block = MasterBlock {
            epoch: 1,
            height: 1,
            time_ms,
            ..MasterBlock::default()
        };
        ProvenBlock::new(
            block.summarize(),
            verifier.sign_proof(&keys, 1, block.hash()),
        )
    });
    let evidence = ForkEvidence { known, conflicting }.encode_with_starts(&verifier);
    fs::write(
        chain.get_path("nodes/indexer-0/data/fork_evidence"),
        evidence,
    )
    .unwrap();
    let report = chain.inspect_sources();
    assert_eq!(
        find_source(&report, "indexer-0/data")["has_fork_evidence"],
        true
    );
    chain.assert_refusal("recover resume", "the chain has forked");
}

#[test]
fn export_refuses_an_archive_that_lacks_an_applied_recovery() {
    const EXPORT: &str = "export --parquet rows.parquet --config nodes/archiver-0/config.toml";
    let (chain, payer, payee) = super::known_issues::start_chain(41);
    let replicas = chain.list_all_replicas();
    chain.back_up_disks(&replicas);
    chain.settle_payment(payer, payee, 5000);
    wait_until("both payments are archived", || {
        super::known_issues::is_successful(&chain, EXPORT)
            && chain.run_command(EXPORT).contains("wrote 4 rows")
    });
    chain.supervisor().stop_all().unwrap();
    chain.restore_disks(&replicas);
    chain.run_command("recover resume --no-archive --no-indexer");
    chain.assert_refusal(EXPORT, "lacks the start of epoch 2");
    chain.start_all();
    wait_until("the dropped payment is hidden", || {
        super::known_issues::is_successful(&chain, EXPORT)
            && chain.run_command(EXPORT).contains("wrote 2 rows")
    });
}

//! A recovery neither overlooks final blocks nor understates what it drops.

use std::{fs, path::PathBuf};

use rubicon_deploy::{ChainSpec, RoleKind};
use rubicon_types::{EpochStart, Hash, ShardId};

use super::{
    chain::{Chain, wait_until},
    find_source,
    known_issues::{is_successful, start_chain},
};
use crate::common::parse_json;

pub fn list_files(chain: &Chain, archive_directory: &str) -> Vec<PathBuf> {
    let chain_id = chain.deployment().genesis.compute_chain_id();
    let directory = chain.get_path(format!("archive/{chain_id}/{archive_directory}"));
    let entries = fs::read_dir(directory).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// Settles a payment, and returns the archive's master objects once they hold it.
pub fn archive_payment(chain: &Chain, amount: u64) -> Vec<PathBuf> {
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    chain.settle_payment(payer, payee, amount);
    let get_height = |name| find_source(&chain.inspect_sources(), name)["tip"]["height"].as_u64();
    let height = get_height("verifier-0-0/data");
    wait_until("the payment is archived", || {
        get_height("archive") >= height
    });
    list_files(chain, "epoch-1/master/000000000")
}

#[test]
fn archived_blocks_beyond_the_marker_are_kept_or_reported() {
    let chain = Chain::start(ChainSpec::for_test_chain(5, 2, 4));
    let payee = chain.find_account(ShardId(1));
    let archive_payment = |amount| archive_payment(&chain, amount);
    let early_paths = archive_payment(1);
    let marker_path = list_files(&chain, "progress").into_iter().min().unwrap();
    let old_marker = fs::read(&marker_path).unwrap();
    let mut middle_paths = archive_payment(20);
    middle_paths.retain(|path| !early_paths.contains(path));
    archive_payment(300);
    chain.supervisor().stop_all().unwrap();
    for role in [RoleKind::Collator, RoleKind::Verifier, RoleKind::Indexer] {
        chain.wipe_disks(&chain.list_nodes(role));
    }
    fs::write(marker_path, old_marker).unwrap();

    let objects = Vec::from_iter(middle_paths.iter().map(|path| fs::read(path).unwrap()));
    middle_paths.iter().try_for_each(fs::remove_file).unwrap();
    chain.assert_refusal(
        "recover resume",
        "with 1 payments, and an unknown number of payments in",
    );
    for (path, bytes) in middle_paths.iter().zip(objects) {
        fs::write(path, bytes).unwrap();
    }

    chain.run_command("recover resume");
    chain.start_all();
    chain.assert_credits(payee, &[1, 20, 300]);
}

#[test]
fn devnet_start_is_confirmed_after_a_recovery_drops_archived_blocks() {
    let chain = Chain::start(ChainSpec::for_test_chain(7, 2, 1));
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    let [early_paths, all_paths] = [1, 20].map(|amount| {
        chain.settle_payment(payer, payee, amount);
        let get_status = || parse_json(&chain.run_client("status --json"));
        let height = get_status()["master_height"].as_u64();
        wait_until("the payment is archived", || {
            get_status()["archivers"][0]["master_height"].as_u64() >= height
        });
        list_files(&chain, "epoch-1/shard-0/blocks/000000000")
    });
    chain.supervisor().stop_all().unwrap();
    for role in [RoleKind::Collator, RoleKind::Verifier] {
        chain.wipe_disks(&chain.list_nodes(role));
    }
    (all_paths.iter().filter(|path| !early_paths.contains(path)))
        .try_for_each(fs::remove_file)
        .unwrap();
    assert!(rubicon_deploy::confirm_local_start(chain.deployment()).is_err());
    chain.run_command("recover resume --drop-final-blocks");
    rubicon_deploy::confirm_local_start(chain.deployment()).unwrap();
    chain.start_all();
    chain.assert_credits(payee, &[1]);
}

#[test]
fn lost_idle_blocks_cost_no_payment_without_an_archive() {
    let chain = Chain::start(ChainSpec {
        committee_size: Some(1),
        ..ChainSpec::for_test_chain(6, 4, 4)
    });
    let [payer, payee] = [2, 3].map(|shard| chain.find_account(ShardId(shard)));
    chain.settle_payment(payer, payee, 100);
    chain.supervisor().stop_all().unwrap();
    chain.wipe_disks(&chain.list_replicas(ShardId(0)));
    chain.run_command("recover resume --no-archive");
    chain.start_all();
    chain.settle_payment(chain.find_account(ShardId(0)), payee, 20);
    chain.assert_credits(payee, &[100, 20]);
}

/// Proposes to continue `branch` of a fork, and checks that an approver notices each edit of the plan's lists.
pub fn check_edited_lists(chain: &Chain, branch: &str) {
    chain.run_command(&format!(
        "recover propose --branch {branch} --drop-final-blocks --plan edited"
    ));
    let approve = "recover approve --plan edited --drop-final-blocks";
    let [plan_path, list_path] =
        ["plan.json", "dropped_payments.jsonl"].map(|name| chain.get_path("edited").join(name));
    let [plan, list] = [&plan_path, &list_path].map(|path| fs::read_to_string(path).unwrap());

    let mut edited_plan = parse_json(&plan);
    let hashes = edited_plan["start"]["dropped_blocks"].as_array_mut();
    let hash = hashes.unwrap().pop().unwrap();
    fs::write(&plan_path, edited_plan.to_string()).unwrap();
    let expected = format!(
        "omits the abandoned master block {}",
        hash.as_str().unwrap()
    );
    chain.assert_refusal(approve, &expected);
    let mut edited_plan = parse_json(&plan);
    let mut start: EpochStart = serde_json::from_value(edited_plan["start"].take()).unwrap();
    let mut write_start = |start: &EpochStart| {
        edited_plan["start"] = serde_json::to_value(start).unwrap();
        fs::write(&plan_path, edited_plan.to_string()).unwrap();
    };
    let mut misdated = start.clone();
    misdated.recovery.ancestor_times = start
        .recovery
        .ancestor_times
        .iter()
        .copied()
        .map(|(height, time_ms)| (height, time_ms + 1))
        .collect();
    write_start(&misdated);
    chain.assert_refusal(approve, "which the kept branch does not show");
    type Removal = fn(&mut rubicon_types::RecoveryTerms);
    let removals: [(Removal, &str); 4] = [
        (|terms| terms.nonce = None, "lacks its"),
        (|terms| terms.payments_hash = None, "lacks its"),
        (|terms| terms.ancestor_times.clear(), "lacks its"),
        (|terms| terms.resumptions.clear(), "resumptions"),
    ];
    for (remove_term, expected) in removals {
        let mut incomplete = start.clone();
        remove_term(&mut incomplete.recovery);
        write_start(&incomplete);
        chain.assert_refusal(approve, expected);
    }
    write_start(&start);

    let (first_line, other_lines) = list.split_once('\n').unwrap();
    let mut false_line = parse_json(first_line);
    false_line["transfers"][0]["amount"] = "77".into();
    for edited_list in [
        other_lines.to_owned(),
        format!("{false_line}\n{other_lines}"),
    ] {
        fs::write(&list_path, edited_list).unwrap();
        chain.assert_refusal(approve, &format!("omits the dropped {first_line}"));
    }
    fs::write(&list_path, format!("{list}{false_line}\n")).unwrap();
    chain.assert_refusal(approve, "has changed since the plan was proposed");
    // A dishonest proposer names the edited list.
    let hash = (list.lines().chain([&*false_line.to_string()])).fold(Hash::ZERO, |hash, line| {
        Hash::of_value("rubicon/dropped-payments", &(hash, line))
    });
    start.recovery.payments_hash = Some(u128::from_be_bytes(*hash.0.first_chunk().unwrap()));
    write_start(&start);
    let output = chain.run_command(approve);
    assert!(
        output.contains("UNCONFIRMED: no source on this machine shows 1 lines"),
        "{output}"
    );
    // A key approves only one plan.
    let abandon_plan = || fs::remove_dir_all(chain.get_path("approvals")).unwrap();
    abandon_plan();
    fs::write(&plan_path, plan).unwrap();
    fs::write(&list_path, list.replace('\n', "\r\n")).unwrap();
    assert!(!chain.run_command(approve).contains("UNCONFIRMED"));
    abandon_plan();
}

#[test]
fn list_of_dropped_payments_cannot_change_after_the_approval() {
    let (chain, payer, payee) = start_chain(23);
    chain.supervisor().stop_all().unwrap();
    chain.run_command("recover propose --plan plan");
    chain.run_command("recover approve --plan plan");
    let false_line = serde_json::json!({
        "sender": payer.address.to_string(),
        "transfers": [{"to": payee.address.to_string(), "amount": "77"}],
    });
    fs::write(
        chain.get_path("plan/dropped_payments.jsonl"),
        format!("{false_line}\n"),
    )
    .unwrap();
    let is_accepted = is_successful(&chain, "recover apply --plan plan");
    drop(chain);
    assert!(
        !is_accepted,
        "a plan whose dropped_payments.jsonl changed after its approval is applied"
    );
}

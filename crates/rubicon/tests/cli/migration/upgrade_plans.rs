//! The steps of `rubicon upgrade`, with one key per operator and on outdated or incomplete logs.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use rubicon_consensus::ClockRecord;
use rubicon_deploy::{Deployment, LocalCluster};
use rubicon_master::{Proposal, VoteSubject};
use rubicon_recovery::Plan;
use rubicon_runtime::RuntimeConfig;
use rubicon_store::{Disk, FileDisk, OldDisk, RecordKey, Store, StoreConfig};
use rubicon_types::{Hash, StartReason, encode};

use super::Fixture;
use crate::common::{Devnet, TIMEOUT, create_command, create_local_options, run_command};

/// Every earlier release refuses a data directory with this file.
const LOCK_FILE: &str = "log.upgrade.newer-release.required";

fn open_deployment(fixture: &Fixture) -> Deployment {
    Deployment::open(&fixture.directory().join("chain")).unwrap()
}

fn get_data_directory(deployment: &Deployment, validator: u16) -> PathBuf {
    (deployment.directory).join(format!("nodes/verifier-{validator}-0/data"))
}

/// The content of each file directly in `directory`.
fn hash_files(directory: &Path) -> BTreeMap<PathBuf, Hash> {
    let paths = (fs::read_dir(directory).unwrap()).map(|entry| entry.unwrap().path());
    (paths.filter(|path| path.is_file()))
        .map(|path| (path.clone(), Hash::of(&fs::read(path).unwrap())))
        .collect()
}

/// Returns the error of the command, if it fails.
fn try_command(deployment: &Deployment, arguments: &str) -> Option<String> {
    let output = (create_command(&deployment.directory, arguments).output()).unwrap();
    (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
}

#[track_caller]
fn assert_error(error: Option<String>, expected: &str) {
    let error = error.expect(expected);
    assert!(error.contains(expected), "{error}");
}

/// Runs a step as an operator whose machine has only `validator`, and returns its error.
fn run_operator_step(deployment: &Deployment, validator: u16, step: &str) -> Option<String> {
    let own_node = deployment.topology.find_consensus_node(validator);
    let others = (deployment.topology.iter()).filter(|(node, _)| Some(*node) != own_node);
    let paths = Vec::from_iter(others.map(|(node, _)| deployment.get_config_path(node)));
    let [records, own_records] = ["approvals".to_owned(), format!("approvals-{validator}")]
        .map(|name| deployment.directory.join(name));
    fs::create_dir_all(&own_records).unwrap();
    let mut moves = vec![(own_records, records)];
    moves.extend((paths.iter()).map(|path| (path.clone(), path.with_extension("remote"))));
    (moves.iter()).for_each(|(from, to)| fs::rename(from, to).unwrap());
    let error = try_command(deployment, &format!("upgrade {step}"));
    (moves.iter()).for_each(|(to, from)| fs::rename(from, to).unwrap());
    error
}

/// Validator 0 alone has the finalization of the last block, and takes no part.
fn check_upgrade_by_operators(release: &str) {
    let fixture = Fixture::unpack(release);
    let directory = fixture.directory().join("chain");
    let cluster = LocalCluster::resume(&directory, create_local_options()).unwrap();
    let (supervisor, deployment) = (&cluster.supervisor, cluster.supervisor.deployment());
    let run_step = |validator, step| run_operator_step(deployment, validator, step);
    assert_eq!(run_step(3, "propose --plan outdated"), None);
    assert_error(run_step(1, "approve --plan outdated"), "that may be final");
    assert_eq!(run_step(1, "propose --plan plan"), None);
    if fixture.epoch > 0 {
        let error = run_step(1, "approve --plan plan");
        assert_error(error, "is empty, restored or damaged");
    }
    rubicon_deploy::confirm_local_start(deployment).unwrap();
    for validator in 1..4 {
        assert_error(run_step(validator, "commit --plan plan"), "it needs 3");
        assert_eq!(run_step(validator, "approve --plan plan"), None);
    }
    assert_eq!(run_step(1, "commit --plan plan"), None);
    assert_error(run_step(1, "abandon"), "there is no way back");
    assert_error(run_step(2, "apply --plan plan"), "has 2 commitments");
    for validator in [3, 1, 2, 1] {
        assert_eq!(run_step(validator, "apply --plan plan"), None);
    }

    let absent_directory = get_data_directory(deployment, 0);
    let expected_files = hash_files(&absent_directory);
    let error = try_command(
        deployment,
        "verifier --config nodes/verifier-0-0/config.toml",
    );
    assert_error(error, "run `rubicon upgrade`");
    assert_eq!(hash_files(&absent_directory), expected_files);
    assert_error(
        try_command(deployment, "upgrade"),
        "run `rubicon upgrade apply`",
    );

    // The machine of the other processes applies the plan, and validator 0 syncs from its peers.
    let config_path = directory.join("nodes/verifier-0-0/config.toml");
    fs::rename(&config_path, directory.join("remote.toml")).unwrap();
    run_command(&directory, "upgrade apply --plan plan");
    fs::rename(directory.join("remote.toml"), &config_path).unwrap();
    fs::remove_dir_all(absent_directory).unwrap();
    rubicon_deploy::confirm_clock(deployment, &supervisor.list_nodes()).unwrap();
    supervisor.start_all().unwrap();
    supervisor.wait_until_ready(TIMEOUT).unwrap();
    fixture.check_accounts();
    fixture.check_blocks();
    let stopped_node = deployment.topology.find_consensus_node(1).unwrap();
    supervisor.kill_nodes(&[stopped_node]).unwrap();
    fixture.check_new_payment("1006007");
}

#[test]
fn upgrade_of_0_3_0_keeps_a_final_block_that_its_approvers_hold_only_as_notarized() {
    check_upgrade_by_operators("0.3.0");
}

#[test]
fn upgrade_of_0_4_0_keeps_a_final_block_that_its_approvers_hold_only_as_notarized() {
    check_upgrade_by_operators("0.4.0");
}

#[test]
fn resume_replaces_an_outdated_plan() {
    let fixture = Fixture::unpack("0.4.0");
    let deployment = open_deployment(&fixture);
    assert_eq!(
        run_operator_step(&deployment, 3, "propose --plan upgrade-5"),
        None
    );
    let error = try_command(&deployment, "upgrade resume");
    assert_error(error, "is empty, restored or damaged");
    rubicon_deploy::confirm_local_start(&deployment).unwrap();
    let output = run_command(&deployment.directory, "upgrade");
    assert!(output.contains("ready for protocol version 5"), "{output}");
    assert_error(try_command(&deployment, "upgrade"), "nothing to upgrade");
    let _devnet = Devnet::start(fixture.directory(), "");
    fixture.check_accounts();
}

#[test]
fn abandoning_restores_the_directories_and_voids_the_approvals() {
    let fixture = Fixture::unpack("0.4.0");
    let deployment = open_deployment(&fixture);
    rubicon_deploy::confirm_local_start(&deployment).unwrap();
    let directories = [0, 1, 2, 3].map(|validator| get_data_directory(&deployment, validator));
    let hash_directories = || directories.each_ref().map(|path| hash_files(path));
    let expected = hash_directories();
    run_command(&deployment.directory, "upgrade propose --plan plan");
    assert_eq!(hash_directories(), expected);
    run_command(&deployment.directory, "upgrade approve --plan plan");
    assert!(directories.iter().all(|path| path.join(LOCK_FILE).exists()));

    // The plan keeps its approvals, as a copy on another machine would.
    run_command(&deployment.directory, "upgrade abandon");
    assert_eq!(hash_directories(), expected);
    let error = try_command(&deployment, "upgrade commit --plan plan");
    assert_error(error, "no validator on this machine has approved");
    let error = try_command(&deployment, "upgrade apply --plan plan");
    assert_error(error, "has 0 commitments");
    // A pending approval is no signature of the epoch start, under any name.
    for validator in 0..4 {
        let [pending, committed] = ["pending-", ""].map(|prefix| {
            let name = format!("plan/approvals/{prefix}epoch-2-validator-{validator}.json");
            deployment.directory.join(name)
        });
        fs::copy(pending, committed).unwrap();
    }
    let error = try_command(&deployment, "upgrade apply --plan plan");
    assert_error(error, "has 0 commitments");
    assert_eq!(hash_directories(), expected);
}

#[test]
fn plan_with_another_state_root_is_not_approved() {
    let fixture = Fixture::unpack("0.4.0");
    let deployment = open_deployment(&fixture);
    rubicon_deploy::confirm_local_start(&deployment).unwrap();
    run_command(&deployment.directory, "upgrade propose --plan plan");
    let path = deployment.directory.join("plan/plan.json");
    let plan: serde_json::Value = rubicon_deploy::files::read_json(&path).unwrap();
    for pointer in ["state_roots/1/old", "state_roots/1/new", "base_hash"] {
        let mut altered = plan.clone();
        *(altered.pointer_mut(&format!("/start/upgrade/{pointer}"))).unwrap() =
            Hash::ZERO.to_string().into();
        fs::write(&path, altered.to_string()).unwrap();
        let error = try_command(&deployment, "upgrade approve --plan plan");
        assert_error(error, "it was altered");
    }
    assert!(!get_data_directory(&deployment, 0).join(LOCK_FILE).exists());
}

/// Appends a record to the old log in `directory`. Only the file names differ from today's framing.
fn append_old_record(directory: &Path, chain_id: Hash, key: RecordKey, payload: Vec<u8>) {
    let rename_files = |from: &str, to: &str| {
        for path in hash_files(directory).into_keys() {
            let name = path.file_name().unwrap().to_str().unwrap();
            fs::rename(&path, directory.join(name.replace(from, to))).unwrap();
        }
    };
    rename_files(".v1.", ".v5.");
    let disk = Arc::new(FileDisk::open(directory).unwrap());
    rubicon_runtime::run(RuntimeConfig::default(), async |runtime| {
        let (store, _) = Store::open(runtime, disk, chain_id, StoreConfig::default()).unwrap();
        store.append(key, payload.into());
        store.close().await.unwrap();
    })
    .unwrap();
    fs::remove_file(directory.join(LOCK_FILE)).unwrap();
    rename_files(".v5.", ".v1.");
}

#[test]
fn finalize_vote_without_its_notarization_prevents_the_approval() {
    let fixture = Fixture::unpack("0.4.0");
    let deployment = open_deployment(&fixture);
    let chain_id = deployment.genesis.compute_chain_id();
    let (view, format_version) = (1_000, 1u8);
    let vote = VoteSubject::Finalize(Proposal {
        view,
        parent_view: view - 1,
        block_hash: Hash::ZERO,
    });
    // The key of a vote in the master chain.
    let key = RecordKey {
        kind: 4,
        shard: 255,
        height: view,
        hash: chain_id,
    };
    let directory = get_data_directory(&deployment, 0);
    append_old_record(&directory, chain_id, key, encode(&(format_version, vote)));
    rubicon_deploy::confirm_local_start(&deployment).unwrap();
    let error = try_command(&deployment, "upgrade resume");
    assert_error(error, "has a vote to finalize view 1000");
}

#[test]
fn chain_that_has_never_started_is_upgraded_from_its_opening_state() {
    let fixture = Fixture::unpack("0.4.0");
    let deployment = open_deployment(&fixture);
    let nodes = Vec::from_iter(deployment.topology.iter().map(|(node, _)| node));
    let data_directories = (nodes.iter())
        .map(|node| deployment.get_config_path(*node).with_file_name("data"))
        .chain([deployment.directory.join("archive")]);
    (data_directories.filter(|path| path.exists()))
        .for_each(|path| fs::remove_dir_all(path).unwrap());
    rubicon_deploy::confirm_start(&deployment, &nodes).unwrap();
    run_command(&deployment.directory, "upgrade");
    // This process starts from the genesis, and must not apply block 1 to that state.
    fs::remove_dir_all(deployment.directory.join("nodes/collator-0/data")).unwrap();
    let _devnet = Devnet::start(fixture.directory(), "");
    fixture.check_new_payment("1000007");
}

#[test]
fn upgrade_that_is_killed_at_each_step_loses_nothing() {
    let fixture = Fixture::unpack("0.4.0");
    let deployment = open_deployment(&fixture);
    rubicon_deploy::confirm_local_start(&deployment).unwrap();
    let archive = format!("archive/{}", deployment.genesis.compute_chain_id());
    // Each step shows by a name with this prefix in this directory.
    let steps = [
        ("upgrade-5", "old_state"),
        ("upgrade-5", "plan.json"),
        ("nodes/verifier-0-0/data", LOCK_FILE),
        ("approvals", "pending-epoch-2-validator-2"),
        ("approvals", "epoch-2-validator-0"),
        ("upgrade-5/approvals", "epoch-2-validator-2"),
        (&archive, "epoch-2"),
        (&format!("{archive}/progress"), "rubicon-upgrade"),
        ("approvals", "applied_starts"),
        ("nodes/collator-0/data", "retired-"),
        ("nodes/collator-1/data", "log.v5"),
        ("nodes/verifier-1-0/data", "snapshot.v5"),
    ];
    let mut kill_count = 0;
    for (directory, prefix) in steps {
        let has_begun = || {
            let names =
                rubicon_deploy::files::list_directory(&deployment.directory.join(directory));
            (names.unwrap().iter()).any(|name| name.to_str().unwrap().starts_with(prefix))
        };
        if has_begun() {
            continue;
        }
        let mut process = (create_command(&deployment.directory, "upgrade").spawn()).unwrap();
        while process.try_wait().unwrap().is_none() && !has_begun() {
            std::thread::yield_now();
        }
        process.kill().unwrap();
        kill_count += usize::from(process.wait().unwrap().code().is_none());
        assert!(has_begun(), "the upgrade ended before {directory}/{prefix}");
    }
    assert!(kill_count > 0);
    let _devnet = Devnet::start(fixture.directory(), "");
    fixture.check_resends();
    fixture.check_accounts();
    fixture.check_blocks();
    fixture.check_new_payment("1006007");
}

/// Validator 3 lacks the last block. If a restored quorum were in its state, they would sign its plan.
#[test]
fn plan_is_not_applied_over_a_later_final_block() {
    let fixture = Fixture::unpack("0.4.0");
    let deployment = open_deployment(&fixture);
    assert_eq!(
        run_operator_step(&deployment, 3, "propose --plan plan"),
        None
    );
    let directory = deployment.directory.join("plan");
    let plan = Plan::open(&deployment, &directory, StartReason::Upgrade).unwrap();
    for (validator, key) in (0..).zip(plan.read_keys(&[]).unwrap()) {
        let path = directory.join(format!("approvals/epoch-2-validator-{validator}.json"));
        rubicon_deploy::files::write_json(&path, &plan.start.approve(validator, &key)).unwrap();
    }
    let expected = hash_files(&get_data_directory(&deployment, 0));
    let error = try_command(&deployment, "upgrade apply --plan plan");
    assert_error(error, "which the plan would drop");
    assert_eq!(hash_files(&get_data_directory(&deployment, 0)), expected);
}

#[test]
fn new_stores_keep_the_clock_and_its_confirmation() {
    let fixture = Fixture::unpack("0.6.0");
    let deployment = open_deployment(&fixture);
    let directory = get_data_directory(&deployment, 0);
    let read_record = |disk: Arc<dyn Disk>| {
        let chain_id = deployment.genesis.compute_chain_id();
        let (store, records) = Store::open_read_only(disk, chain_id).unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(ClockRecord::read_last(&store, &records))
    };
    let open_disk = || Arc::new(FileDisk::open_read_only(&directory).unwrap());
    let expected = read_record(Arc::new(OldDisk(open_disk()))).unwrap();
    run_command(&deployment.directory, "upgrade");
    assert_eq!(read_record(open_disk()), Some(expected));
    assert!(directory.join("confirm_clock").exists());
}

#[test]
fn validator_of_0_3_0_that_may_have_lost_a_vote_does_not_approve() {
    for (finalize_floor, is_refused) in [(0u64, false), (1_000, true)] {
        let fixture = Fixture::unpack("0.3.0");
        let deployment = open_deployment(&fixture);
        let directory = get_data_directory(&deployment, 1);
        let old_files = hash_files(&directory);
        // A voting status: the unconfirmed view, and the floors for notarize, finalize and nullify votes.
        let key = RecordKey {
            kind: 5,
            shard: 255,
            height: 0,
            hash: Hash::ZERO,
        };
        let payload = encode(&(1u8, None::<u64>, 0u64, finalize_floor, 0u64));
        append_old_record(
            &directory,
            deployment.genesis.compute_chain_id(),
            key,
            payload,
        );
        // That release wrote no markers.
        let mut added_paths = hash_files(&directory);
        added_paths.retain(|path, _| !old_files.contains_key(path));
        added_paths
            .keys()
            .for_each(|path| fs::remove_file(path).unwrap());
        run_command(&deployment.directory, "upgrade propose --plan plan");
        let error = run_operator_step(&deployment, 1, "approve --plan plan");
        match is_refused {
            true => assert_error(error, "is empty, restored or damaged"),
            false => assert_eq!(error, None),
        }
    }
}

#[test]
fn apply_reports_missing_history_until_a_source_has_it() {
    let fixture = Fixture::unpack("0.6.0");
    let directory = fixture.directory().join("chain");
    for step in ["propose", "approve", "commit"] {
        run_command(&directory, &format!("upgrade {step} --plan plan"));
    }
    // The plan has no block that the archive had.
    fs::remove_dir_all(directory.join("archive")).unwrap();
    for name in rubicon_deploy::files::list_directory(&directory.join("nodes")).unwrap() {
        let path = directory.join("nodes").join(&name).join("data");
        if path.exists() {
            fs::rename(path, fixture.directory().join(name)).unwrap();
        }
    }
    for (flags, is_reported) in [("", true), ("", true), ("--source ../verifier-0-0", false)] {
        let arguments = format!("upgrade apply --plan plan {flags}");
        let output = create_command(&directory, &arguments).output().unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{error}");
        assert_eq!(error.contains("MISSING HISTORY"), is_reported, "{error}");
    }
}

/// Expected failures for `docs/known-issues.md`.
mod known_issues {
    use super::*;

    /// rehearsal-1: nothing tells the start of a rehearsal from that of the real upgrade.
    #[test]
    #[should_panic(expected = "it conflicts with the approved start")]
    fn start_of_a_rehearsed_upgrade_yields_to_the_real_one() {
        let upgrade_copy = |lost_nodes: &[&str]| {
            let fixture = Fixture::unpack("0.4.0");
            let deployment = open_deployment(&fixture);
            let nodes = Vec::from_iter(deployment.topology.iter().map(|(node, _)| node));
            for name in lost_nodes {
                fs::remove_dir_all(deployment.directory.join(format!("nodes/{name}/data")))
                    .unwrap();
            }
            rubicon_deploy::confirm_start(&deployment, &nodes).unwrap();
            run_command(&deployment.directory, "upgrade");
            let starts = rubicon_recovery::read_applied_starts(&deployment.directory);
            (deployment.genesis, starts.unwrap())
        };
        // Only validator 3 is left, and it lacks the last block.
        let (genesis, rehearsed_starts) = upgrade_copy(&[
            "verifier-0-0",
            "verifier-1-0",
            "verifier-2-0",
            "collator-0",
            "collator-1",
        ]);
        let finality = rubicon_master::FinalityVerifier::new(&genesis);
        finality.add_epoch_starts(&rehearsed_starts).unwrap();
        (finality.add_epoch_starts(&upgrade_copy(&[]).1)).unwrap();
    }
}

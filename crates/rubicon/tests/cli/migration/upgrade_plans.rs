//! `rubicon upgrade` on logs and plans that are outdated or incomplete.

use std::{collections::BTreeMap, fs, sync::Arc};

use rubicon_deploy::{Deployment, LocalCluster, files};
use rubicon_master::{Finality, FinalityVerifier, MasterBlock, Proposal, VoteSubject};
use rubicon_runtime::RuntimeConfig;
use rubicon_store::{FileDisk, RecordKey, Store, StoreConfig};
use rubicon_types::{ApprovedEpochStart, EpochConfig, EpochStart, Hash, StartReason, encode};

use super::Fixture;
use crate::common::{TIMEOUT, create_command, create_local_options, run_command};

fn open_deployment(fixture: &Fixture) -> Deployment {
    Deployment::open(&fixture.directory().join("chain")).unwrap()
}

fn assert_refusal(deployment: &Deployment, expected: &str) {
    let output = create_command(&deployment.directory, "upgrade resume")
        .output()
        .unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && error.contains(expected),
        "{error}"
    );
}

#[test]
fn resume_replaces_an_unapproved_plan_after_the_chain_has_run() {
    let fixture = Fixture::unpack("0.4.0");
    let deployment = open_deployment(&fixture);
    assert_refusal(&deployment, "is empty, restored or damaged");
    let cluster = LocalCluster::resume(&deployment.directory, create_local_options()).unwrap();
    rubicon_deploy::confirm_local_start(&deployment).unwrap();
    cluster.supervisor.start_all().unwrap();
    cluster.supervisor.wait_until_ready(TIMEOUT).unwrap();
    fixture.check_accounts();
    fixture.check_new_payment("1006007");
    cluster.supervisor.stop_all().unwrap();
    let output = run_command(&deployment.directory, "upgrade resume");
    assert!(output.contains("ready for protocol version"), "{output}");
}

#[test]
fn finalize_vote_without_its_notarization_prevents_the_approval() {
    let fixture = Fixture::unpack("0.4.0");
    let deployment = open_deployment(&fixture);
    let chain_id = deployment.genesis.compute_chain_id();
    let disk = FileDisk::open(deployment.directory.join("nodes/verifier-0-0/data")).unwrap();
    let (view, format_version) = (1_000, 1u8);
    let vote = VoteSubject::Finalize(Proposal {
        view,
        parent_view: view - 1,
        block_hash: Hash::ZERO,
    });
    rubicon_runtime::run(RuntimeConfig::default(), async |runtime| {
        let (store, _) =
            Store::open(runtime, Arc::new(disk), chain_id, StoreConfig::default()).unwrap();
        let _pruner = store.register_pruner("test");
        // The key of a vote in the master chain.
        let key = RecordKey {
            kind: 4,
            shard: 255,
            height: view,
            hash: chain_id,
        };
        store.append(key, encode(&(format_version, vote)).into());
        store.close().await.unwrap();
    })
    .unwrap();
    rubicon_deploy::confirm_local_start(&deployment).unwrap();
    assert_refusal(&deployment, "has a vote to finalize view 1000");
}

#[test]
fn apply_does_not_validate_a_log_that_missed_a_recovery() {
    let fixture = Fixture::unpack("0.4.0");
    let deployment = open_deployment(&fixture);
    let keys = rubicon_recovery::read_validator_keys(&deployment, &[]).unwrap();
    let verifier = FinalityVerifier::new(&deployment.genesis);
    let approve_start = |reason, protocol_version, parent: &MasterBlock| {
        let previous = verifier.latest_epoch();
        let start = EpochStart {
            previous_id: previous.id,
            reason,
            config: Arc::new(EpochConfig {
                protocol_version,
                ..previous.config.create_successor()
            }),
            parent_height: parent.height,
            parent_hash: parent.hash(),
            dropped_blocks: Vec::new(),
        };
        let approvals = Vec::from_iter(
            (0..)
                .zip(&keys)
                .map(|(index, key)| start.approve(index, key)),
        );
        ApprovedEpochStart::new(start, approvals)
    };
    let [first, second] = [1, 2].map(|epoch| MasterBlock {
        epoch,
        height: epoch.into(),
        ..MasterBlock::default()
    });
    let earlier_starts = [approve_start(StartReason::Recovery, 2, &first)];
    verifier.add_epoch_starts(&earlier_starts).unwrap();
    let upgrade = approve_start(StartReason::Migration, 3, &second);
    let plan = deployment.directory.join("plan");
    let content = serde_json::json!({"format_version": 1, "start": upgrade.start, "earlier_starts": earlier_starts});
    files::write_json(&plan.join("plan.json"), &content).unwrap();
    for approval in upgrade.approvals {
        let name = format!("approvals/epoch-3-validator-{}.json", approval.validator);
        files::write_json(&plan.join(name), &approval).unwrap();
    }
    let finality = Finality::decode(&verifier.sign_proof(&keys, 1, second.hash())).unwrap();
    fs::write(
        plan.join("last_blocks"),
        encode(&(finality.finalization, vec![second])),
    )
    .unwrap();

    let hash_files = || {
        let entries = fs::read_dir(deployment.directory.join("nodes/collator-0/data")).unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        BTreeMap::from_iter(paths.map(|path| (path.clone(), Hash::of(&fs::read(path).unwrap()))))
    };
    // This creates the lock files.
    run_command(&deployment.directory, "upgrade propose --plan unused");
    let expected = hash_files();
    run_command(&deployment.directory, "upgrade apply --plan plan");
    assert_eq!(hash_files(), expected);
}

//! Stored and signed values of the current protocol version, which a simulated chain once made.
//! They must decode, encode to the same bytes, and verify. `docs/internals/testing.md` says how to replace them.

use std::{fs, path::PathBuf, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rubicon_admission::PaymentQuery;
use rubicon_archive::fuzzing::{decode_master_object, encode_master_object};
use rubicon_client::{Verifier, evidence::Evidence};
use rubicon_engine::Application;
use rubicon_ledger::{
    Payments, PaymentsApplication, PaymentsEngine, PaymentsState, decode_payments, encode_payments,
    verify_trace,
};
use rubicon_master::{
    Committees, FinalMasterBlock, FinalityVerifier, LatenessReport, MasterBlock, MasterState,
    StateProof, SyncStatement,
};
use rubicon_simulation::{ChainParameters, Cluster, Fault, MemberChange, Traffic, run_scenario};
use rubicon_types::{
    ApprovedEpochStart, EpochStart, Genesis, ShardId, StartReason, decode, encode,
};

use crate::{SOURCE, create_hot_traffic, epochs::change_epoch, warm_up};

const HEX_LINE_BYTES: usize = 48;

type BlockFilter = fn(&MasterBlock) -> bool;

/// The name of each stored master block, and what it must contain.
const MASTER_BLOCKS: [(&str, BlockFilter); 4] = [
    ("readiness", |block| !block.readiness.is_empty()),
    ("config_change", |block| block.config_change.is_some()),
    ("schedule_update", |block| block.schedule_update.is_some()),
    ("epoch_end", |block| block.epoch_end.is_some()),
];

#[test]
fn stored_and_signed_values_match_their_golden_bytes() {
    if std::env::var_os("UPDATE_GOLDEN").is_some() {
        let parameters = ChainParameters {
            limits: ChainParameters::create_tiny_limits(),
            ..ChainParameters::default()
        };
        run_scenario(1, parameters, async |cluster| {
            let genesis = serde_json::to_vec(&cluster.chain.genesis).unwrap();
            write_sample("genesis", &genesis);
            write_shard_samples(cluster).await;
            write_master_samples(cluster).await;
        });
    }
    let genesis = Arc::new(Genesis::from_json(&read_sample("genesis")).unwrap());
    check_shard_samples(&genesis);
    check_master_samples(&genesis);
}

fn get_path(name: &str) -> PathBuf {
    PathBuf::from(format!(
        "{}/tests/golden/{name}.hex",
        env!("CARGO_MANIFEST_DIR")
    ))
}

fn write_sample(name: &str, bytes: &[u8]) {
    let lines = (bytes.chunks(HEX_LINE_BYTES)).map(|chunk| hex::encode(chunk) + "\n");
    fs::write(get_path(name), String::from_iter(lines)).unwrap();
}

fn read_sample(name: &str) -> Bytes {
    let text = fs::read_to_string(get_path(name)).unwrap();
    hex::decode(text.replace('\n', "")).unwrap().into()
}

#[track_caller]
fn assert_sample(name: &str, bytes: &[u8]) {
    assert!(read_sample(name) == bytes, "the bytes of {name} differ");
}

#[track_caller]
fn decode_sample<T: BorshSerialize + BorshDeserialize>(name: &str) -> T {
    let value = decode(&read_sample(name)).unwrap_or_else(|error| panic!("{name}: {error}"));
    assert_sample(name, &encode(&value));
    value
}

fn encode_snapshot(state: &PaymentsState) -> Vec<u8> {
    let mut bytes = Vec::new();
    state.capture_snapshot().write_to(&mut bytes).unwrap();
    bytes
}

/// Each slice in its plain and its compact encoding.
fn encode_slices(block: &rubicon_ledger::PaymentsBlock) -> Vec<u8> {
    let slices = block.diff.iter().map(|(shard, slice)| {
        let compact = PaymentsApplication::compress_slice(block, slice);
        (shard, slice.as_bytes().to_vec(), compact.unwrap().to_vec())
    });
    encode(&Vec::<(ShardId, _, _)>::from_iter(slices))
}

fn encode_batch(block: &rubicon_ledger::PaymentsBlock) -> Bytes {
    let sender_indexes = Vec::from_iter((0..block.externals.len() as u32).map(Some));
    PaymentsApplication::compress_batch(&block.externals, &sender_indexes)
}

/// Stores a block with payments, credits and open ranges, and the state before it.
async fn write_shard_samples(cluster: &Cluster) {
    let traffic = Traffic {
        irregular_percent: 30,
        ..create_hot_traffic(cluster, &[SOURCE], 1)
    };
    warm_up(cluster, traffic).await;
    cluster.wait_for_blocks(8, 10_000).await;
    let node = cluster.get_node(cluster.get_owner(SOURCE)).unwrap();
    let admissions = node.admissions.list_admissions();
    let admission = (admissions.iter()).find(|admission| admission.shard().shard() == SOURCE);
    let (admission, replica) = admission.map(|found| (found, found.shard())).unwrap();
    let read_state = |state: &PaymentsState, _| {
        write_sample("snapshot", &encode_snapshot(state));
        state.final_header().height
    };
    let mut traced = None;
    for _ in 0..10 {
        let parent_height = replica.read_state(read_state).await.unwrap();
        cluster.wait_for_blocks(1, 10_000).await;
        let child = traced.insert(replica.trace_block(parent_height + 1).await.unwrap());
        if !child.0.block.externals.is_empty() {
            break;
        }
    }
    cluster.set_traffic(Traffic::default());
    cluster.wait_for_blocks(3, 10_000).await;
    let (entry, trace) = traced.unwrap();
    let block = &entry.block;
    assert!(block.header.internal_count > 0 && !block.position.open_ranges.is_empty());
    write_sample("payments", &encode_payments(&block.externals));
    write_sample("batch", &encode_batch(block));
    write_sample("record", &block.record);
    write_sample("slices", &encode_slices(block));
    write_sample("trace", &trace);
    let query = PaymentQuery::Id(*block.externals[0].id());
    write_sample(
        "evidence",
        &admission.prove_status(&query).await.unwrap().evidence,
    );
}

fn check_shard_samples(genesis: &Arc<Genesis>) {
    let (chain_id, config) = (genesis.compute_chain_id(), &genesis.config);
    let mut state = PaymentsState::from_snapshot(&read_sample("snapshot")).unwrap();
    assert_sample("snapshot", &encode_snapshot(&state));
    let payments = decode_payments(&chain_id, read_sample("payments")).unwrap();
    assert_sample("payments", &encode_payments(&payments));
    assert!(PaymentsApplication::verify_signatures(payments.iter()));
    let engine = PaymentsEngine::new(Payments::new(config), SOURCE, config);
    engine
        .apply_record(&mut state, &read_sample("record"))
        .unwrap();
    let block = (engine.decode_block(read_sample("record"), payments)).unwrap();
    assert_sample("batch", &encode_batch(&block));
    assert_sample("slices", &encode_slices(&block));
    let (header, shard_count) = (&block.header, genesis.shard_count());
    verify_trace(read_sample("trace"), header, &chain_id, shard_count).unwrap();
    let evidence: Evidence = decode_sample("evidence");
    let verified = Verifier::new(genesis.clone()).verify_evidence(&evidence);
    assert!((verified.unwrap().decide_payment(&block.externals[0])).is_some());
}

/// Stores the blocks of a failover, of an exclusion and of a change of members, and a recovery after them.
async fn write_master_samples(cluster: &Cluster) {
    let owner = cluster.get_owner(SOURCE);
    cluster.kill_node(owner);
    cluster.wait_for_blocks(4, 20_000).await;
    cluster.start_node(owner);
    let absent = &cluster.chain.list_verifiers(SOURCE)[3..];
    cluster.inject_fault(absent, Fault::Pause, 8_000).await;
    change_epoch(cluster, &[MemberChange::ReplaceCollator(1)]).await;
    let verifiers = cluster.chain.list_verifiers(SOURCE);
    let node = cluster.get_node(verifiers[0]).unwrap();
    let (genesis, finality) = (&cluster.chain.genesis, node.master.finality());
    let epoch = genesis.first_epoch();
    let mut state = MasterState::genesis(genesis);
    let mut missing = Vec::from(MASTER_BLOCKS);
    while !missing.is_empty() {
        let block = node.master.get_block(state.height + 1).unwrap();
        for (name, _) in missing.extract_if(.., |(_, has_content)| has_content(&block.block)) {
            write_sample(name, &encode(&(&state, &block)));
        }
        state = state.apply(&epoch.config, &block.block).unwrap();
    }
    let (state, proof) = node.master.prove_state();
    write_sample("state_proof", &encode(&proof.unwrap()));
    let heights = state.height - 2..=state.height;
    let blocks = Vec::from_iter(heights.map(|height| node.master.get_block(height).unwrap()));
    write_sample("master_object", &encode_master_object(&blocks, &state)[0]);
    let recovery = EpochStart {
        previous_id: finality.latest_epoch().id,
        reason: StartReason::Recovery,
        config: state.config.create_successor().into(),
        parent_height: state.height,
        parent_hash: state.block_hash,
        dropped_blocks: Vec::new(),
        recovery: Default::default(),
        upgrade: None,
    };
    let approve = |(index, node)| recovery.approve(index, &cluster.chain.get_signing_key(node));
    let approvals = (0..).zip(verifiers).map(approve).collect();
    let mut starts = finality.list_epoch_starts();
    starts.push(ApprovedEpochStart::new(recovery, approvals));
    write_sample("epoch_starts", &encode(&starts));
}

fn check_master_samples(genesis: &Arc<Genesis>) {
    let (epoch, finality) = (genesis.first_epoch(), FinalityVerifier::new(genesis));
    let committees = Committees::new(&epoch);
    let starts: Vec<ApprovedEpochStart> = decode_sample("epoch_starts");
    finality.add_epoch_starts(&starts).unwrap();
    for (name, has_content) in MASTER_BLOCKS {
        let (parent, final_block): (MasterState, FinalMasterBlock) = decode_sample(name);
        let block = &final_block.block;
        assert!(has_content(block), "{name}");
        finality.verify_block(&final_block).unwrap();
        parent.apply(&epoch.config, block).unwrap();
        committees.verify_bundle(block).unwrap();
        for readiness in &block.readiness {
            committees.verify_readiness(readiness).unwrap();
        }
        if let Some(change) = &block.config_change {
            parent.verify_change(genesis, &epoch, change).unwrap();
        }
        if let Some(update) = &block.schedule_update {
            assert!(LatenessReport::verify_batch(
                &epoch,
                update.window,
                &update.reports
            ));
        }
        if let Some(end) = &block.epoch_end {
            assert!(SyncStatement::verify_batch(&epoch.id, &end.statements));
        }
    }
    let proof: StateProof = decode_sample("state_proof");
    let state = proof.verify_state(&finality).unwrap();
    let archived = decode_master_object(&read_sample("master_object"));
    assert_eq!(archived[0].summary.hash(), state.block_hash);
    for block in archived {
        finality.verify_proof(&block.summary, &block.proof).unwrap();
    }
}

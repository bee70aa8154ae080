//! Reading and writing the final chain of a stopped process.

use std::sync::Arc;

use rubicon_master::{FinalMasterBlock, ForkEvidence, MasterBlock, MasterState, QuorumCertificate};
use rubicon_store::{Location, RecordKey, Store};

use crate::{
    message::Checkpoint,
    record::{RecordKind, encode_checkpoint, encode_record, read_checkpoint, read_record},
};

/// Reads every intact checkpoint in a log, without verifying it: a block and the state after it.
pub async fn read_stored_checkpoints(
    store: &Store,
    records: &[(RecordKey, Location)],
) -> Vec<(Arc<FinalMasterBlock>, Arc<MasterState>)> {
    let mut checkpoints = Vec::new();
    for (_, location) in RecordKind::Checkpoint.select_records(records) {
        let checkpoint = read_checkpoint(store, location).await;
        checkpoints.extend(checkpoint.map(|Checkpoint { block, state }| (block, state)));
    }
    checkpoints
}

/// The height and location of each final master block in a log.
pub fn list_stored_blocks(
    records: &[(RecordKey, Location)],
) -> impl Iterator<Item = (u64, Location)> {
    RecordKind::FinalBlock.select_records(records)
}

/// Reads one of [`list_stored_blocks`] if it is intact, without verifying it.
pub async fn read_stored_block(store: &Store, location: Location) -> Option<Arc<FinalMasterBlock>> {
    read_record(store, location).await
}

/// Reads the evidence with which the owner of a log has halted, without verifying it.
pub async fn read_fork_evidence(
    store: &Store,
    records: &[(RecordKey, Location)],
) -> Option<ForkEvidence> {
    let mut evidence = None;
    for (_, location) in RecordKind::ForkEvidence.select_records(records) {
        evidence = read_record(store, location).await.or(evidence);
    }
    evidence
}

/// Reads the consensus certificates and the notarized blocks in a log, without verifying them.
pub async fn read_stored_notarizations(
    store: &Store,
    records: &[(RecordKey, Location)],
) -> (Vec<QuorumCertificate>, Vec<MasterBlock>) {
    let (mut certificates, mut blocks) = (Vec::new(), Vec::new());
    for (_, location) in RecordKind::Certificate.select_records(records) {
        certificates.extend(read_record::<QuorumCertificate>(store, location).await);
    }
    for (_, location) in RecordKind::Proposal.select_records(records) {
        blocks.extend(read_record::<MasterBlock>(store, location).await);
    }
    (certificates, blocks)
}

/// Appends a verified final block to a log.
pub fn append_final_block(store: &Store, block: &FinalMasterBlock) {
    store.append(
        RecordKind::FinalBlock.create_key(block.block.height),
        encode_record(block),
    );
}

/// Appends a verified final block and the state after it, from which a process can start.
pub fn append_checkpoint(store: &Store, block: Arc<FinalMasterBlock>, state: Arc<MasterState>) {
    let key = RecordKind::Checkpoint.create_key(state.height);
    store.append(key, encode_checkpoint(&Checkpoint { block, state }));
}

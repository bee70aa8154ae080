//! Headers, master blocks, state proofs, epoch starts, revisions, fork evidence, files of
//! summaries and genesis files.

#![no_main]

use std::sync::LazyLock;

use rubicon_fuzz::{GENESIS, decode_canonical, read_corpus_file};
use rubicon_master::{
    Committees, FinalMasterBlock, FinalityVerifier, ForkEvidence, MasterState, StateProof,
    SyncStatement,
};
use rubicon_types::{ApprovedEpochStart, Genesis, Header, Revision, SignedConfigChange, decode};

static VERIFIER: LazyLock<FinalityVerifier> = LazyLock::new(|| FinalityVerifier::new(&GENESIS));
/// The parent state of the block that ends the seeds' first epoch.
static PENDING_STATE: LazyLock<MasterState> =
    LazyLock::new(|| decode(&read_corpus_file("pending_state")).unwrap());

fn check_input(bytes: &[u8]) {
    let epoch = VERIFIER.latest_epoch();
    decode_canonical::<Header>(bytes);
    if let Some(entry) = decode_canonical::<FinalMasterBlock>(bytes) {
        let _ = VERIFIER.verify_block(&entry);
        // A leader's proposal is applied before any signature in it is checked.
        let _ = MasterState::genesis(&GENESIS).apply(&epoch.config, &entry.block);
        let _ = PENDING_STATE.apply(&epoch.config, &entry.block);
        let _ = Committees::new(epoch).verify_bundle(&entry.block);
    }
    if let Some(proof) = decode_canonical::<StateProof>(bytes) {
        let _ = proof.verify_state(&VERIFIER);
    }
    if let Some(approved) = decode_canonical::<ApprovedEpochStart>(bytes) {
        let _ = (approved.start.validate(epoch), approved.verify(epoch));
        let _ = FinalityVerifier::new(&GENESIS).add_epoch_starts(&[approved]);
    }
    if let Some(statement) = decode_canonical::<SyncStatement>(bytes) {
        PENDING_STATE.accepts_statement(&statement);
    }
    decode_canonical::<Revision>(bytes);
    if let Some(signed) = decode_canonical::<SignedConfigChange>(bytes) {
        let _ = (signed.change.validate(), signed.verify_signatures());
        let state = MasterState::genesis(&GENESIS);
        let _ = state.verify_change(&GENESIS, epoch, &signed);
        let _ = state.check_change(&signed.change);
    }
    if let Some(block) = rubicon_consensus::fuzzing::prove_ancestor(bytes, 1) {
        assert_eq!(block.summary.height, 1);
    }
    if let Ok(evidence) = ForkEvidence::decode(bytes) {
        assert!(!evidence.verify(&VERIFIER), "the seeds' chain has no fork");
    }
    if let Ok(genesis) = Genesis::from_json(bytes) {
        MasterState::genesis(&genesis);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_input(bytes));

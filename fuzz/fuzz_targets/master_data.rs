//! Headers, master blocks, state proofs, epoch starts, revisions, fork evidence, files of
//! summaries and genesis files.

#![no_main]

use std::sync::LazyLock;

use rubicon_fuzz::{GENESIS, decode_canonical};
use rubicon_master::{
    Committees, FinalMasterBlock, FinalityVerifier, ForkEvidence, MasterState, StateProof,
};
use rubicon_types::{ApprovedEpochStart, Genesis, Header, Revision, Revisions, SignedConfigChange};

static VERIFIER: LazyLock<FinalityVerifier> = LazyLock::new(|| FinalityVerifier::new(&GENESIS));

fn check_input(bytes: &[u8]) {
    let epoch = VERIFIER.latest_epoch();
    decode_canonical::<Header>(bytes);
    if let Some(entry) = decode_canonical::<FinalMasterBlock>(bytes) {
        let _ = VERIFIER.verify_block(&entry);
        // A leader's proposal is applied before any signature in it is checked.
        let _ = MasterState::genesis(&GENESIS).apply(&epoch.config, &entry.block);
        Committees::new(epoch).retain_valid(entry.block.headers);
    }
    if let Some(proof) = decode_canonical::<StateProof>(bytes) {
        let _ = proof.verify_state(&VERIFIER);
    }
    if let Some(approved) = decode_canonical::<ApprovedEpochStart>(bytes) {
        let _ = (approved.start.validate(epoch), approved.verify(epoch));
    }
    decode_canonical::<Revision>(bytes);
    if let Some(signed) = decode_canonical::<SignedConfigChange>(bytes) {
        let _ = (signed.change.validate(), signed.verify_signatures());
        let _ = signed.verify(&GENESIS, epoch, &Revisions::default());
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

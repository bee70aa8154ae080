//! The evidence that clients verify, and proof files of both versions.

#![no_main]

use std::sync::LazyLock;

use rubicon_client::{
    Proof, Verifier,
    evidence::{Evidence, SettlementEvidence},
};
use rubicon_fuzz::{CHAIN_ID, GENESIS, V1_GENESIS, decode_canonical};
use rubicon_ledger::SignedPayment;
use rubicon_types::{Address, CreditSet, ShardId, SourceBlock};

static VERIFIER: LazyLock<Verifier> = LazyLock::new(|| Verifier::new(GENESIS.clone()));
static V1_VERIFIER: LazyLock<Verifier> = LazyLock::new(|| Verifier::new(V1_GENESIS.clone()));

fn check_input(bytes: &[u8]) {
    if let Some(evidence) = decode_canonical::<Evidence>(bytes)
        && let Ok(verified) = VERIFIER.verify_evidence(&evidence)
        && let Ok(payment) = SignedPayment::decode(&CHAIN_ID, evidence.payment.into())
    {
        verified.decide_payment(&payment);
    }
    if let Some(evidence) = decode_canonical::<SettlementEvidence>(bytes) {
        let credits = CreditSet {
            source: SourceBlock {
                master_height: evidence.block.header.master_ref,
                shard: ShardId(0),
                height: evidence.block.header.height.wrapping_sub(1),
            },
            recipients: vec![Address::default()],
            lts: 0..u64::MAX,
        };
        let _ = evidence.proof.verify(&credits);
        let _ = VERIFIER.verify_settlement(ShardId(0), &credits, &evidence);
    }
    if let Ok(proof) = serde_json::from_slice::<Proof>(bytes) {
        let _ = (
            VERIFIER.verify_proof(&proof),
            V1_VERIFIER.verify_proof(&proof),
        );
    }
    VERIFIER.check_fork().expect("the seeds' chain has no fork");
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_input(bytes));

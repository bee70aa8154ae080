//! Stored receipts and balance proofs of each format version.

use std::{process::Command, sync::Arc};

use rubicon_client::{Claim, Proof, Verifier};
use rubicon_types::Genesis;

fn read_v1_fixture(name: &str) -> Vec<u8> {
    let archive = "../rubicon/tests/fixtures/chain-0.3.0.tar.gz";
    let output = Command::new("tar").args(["-xzOf", archive, name]).output();
    output.unwrap().stdout
}

/// Returns the verified claim of `file`, and requires that no byte of its evidence can be altered.
fn verify_file(genesis: &[u8], file: &[u8]) -> Claim {
    let genesis = Arc::new(Genesis::from_json(genesis).unwrap());
    let (verifier, proof): (_, Proof) = (
        Verifier::new(genesis),
        serde_json::from_slice(file).unwrap(),
    );
    let claim = verifier.verify_proof(&proof).unwrap();
    for offset in 0..proof.evidence.len() {
        let mut altered = proof.clone();
        altered.evidence[offset] ^= 1 << (offset % 8);
        assert!(verifier.verify_proof(&altered).is_err(), "offset {offset}");
    }
    claim
}

#[test]
fn version_1_receipts_verify_with_an_unproved_credit() {
    let genesis = read_v1_fixture("chain/genesis.json");
    let verify_v1 = |name| verify_file(&genesis, &read_v1_fixture(&format!("proofs/{name}.json")));
    for (name, expected) in [
        ("settled", ("debited", true)),
        ("bounced", ("debited", true)),
        ("failed", ("failed", false)),
    ] {
        let Claim::Receipt {
            status,
            is_credit_unproved,
            ..
        } = verify_v1(name)
        else {
            panic!("expected a receipt");
        };
        assert_eq!((status.as_str(), is_credit_unproved), expected);
    }
    assert!(matches!(
        verify_v1("balance"),
        Claim::Balance {
            is_absent: false,
            ..
        }
    ));
}

#[test]
fn version_2_proofs_verify() {
    let verify_v2 = |file: &[u8]| verify_file(include_bytes!("proofs_v2/genesis.json"), file);
    assert!(matches!(
        verify_v2(include_bytes!("proofs_v2/bounced.json")),
        Claim::Receipt { status, bounced_transfers, .. } if status == "bounced" && bounced_transfers == [0]
    ));
    let claim = verify_v2(include_bytes!("proofs_v2/balance.json"));
    assert!(matches!(
        claim,
        Claim::Balance {
            is_absent: false,
            ..
        }
    ));
    let claim = verify_v2(include_bytes!("proofs_v2/absent.json"));
    assert!(matches!(
        claim,
        Claim::Balance {
            is_absent: true,
            ..
        }
    ));
}

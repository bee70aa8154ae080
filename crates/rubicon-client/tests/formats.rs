//! The published signing vectors and the key file format.

use std::{fs, os::unix::fs::PermissionsExt};

use rubicon_client::{json::PaymentJson, read_key_file, write_key_file};
use rubicon_ledger::AccountSigner;
use rubicon_types::{Hash, SecretKey};
use serde::Deserialize;

#[derive(Deserialize)]
struct Vector {
    seed: Hash,
    #[serde(default)]
    other_seeds: Vec<Hash>,
    content: String,
    payment: PaymentJson,
}

#[test]
fn signing_matches_the_published_vectors() {
    let vectors: Vec<Vector> =
        serde_json::from_str(include_str!("../../../docs/signing-vectors.json")).unwrap();
    assert_eq!(vectors.len(), 22);
    for Vector {
        seed,
        other_seeds,
        content,
        payment: expected,
    } in vectors
    {
        let fields = expected.to_payment().unwrap().to_content();
        let seeds = [seed].into_iter().chain(other_seeds);
        let keys = seeds.map(|seed| SecretKey::from_seed(&seed.0)).collect();
        let payment = AccountSigner::new(fields.sender, keys)
            .sign_content(&expected.chain_id, &fields)
            .unwrap();
        assert_eq!(PaymentJson::new(&expected.chain_id, &payment), expected);
        assert_eq!(
            hex::encode(payment.as_bytes()),
            content + &hex::encode(payment.signatures().concat())
        );
    }
}

#[test]
fn key_file_is_private_stable_and_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let (path, key) = (
        directory.path().join("a.key"),
        SecretKey::from_seed(&[1; 32]),
    );
    write_key_file(&path, &key).unwrap();
    assert!(write_key_file(&path, &SecretKey::from_seed(&[2; 32])).is_err());
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(read_key_file(&path).unwrap().address(), key.address());

    let contents = fs::read_to_string(&path).unwrap();
    let expected = serde_json::json!({ "format_version": 1, "address": key.address(), "seed": "01".repeat(32) });
    assert_eq!(contents.parse::<serde_json::Value>().unwrap(), expected);
    fs::write(&path, contents.replace("0101\"", "0102\"")).unwrap();
    assert!(
        read_key_file(&path)
            .unwrap_err()
            .to_string()
            .contains("seed does not match")
    );
}

/// Reads and writes `payment` as JavaScript does, with every number as a double.
fn round_numbers(payment: &PaymentJson) -> PaymentJson {
    let mut text = serde_json::to_string(payment).unwrap();
    for number in [payment.sequence, payment.expires_at_ms] {
        text = text.replace(&format!(":{number},"), &format!(":{},", number as f64));
    }
    serde_json::from_str(&text).unwrap()
}

#[test]
fn large_integers_have_an_exact_json_form() {
    let vectors: Vec<Vector> =
        serde_json::from_str(include_str!("../../../docs/signing-vectors.json")).unwrap();
    let mut content = vectors[0].payment.to_payment().unwrap().to_content();
    (content.sequence, content.expires_at_ms) = (1_799_424_661_800_123_457, u64::MAX - 1);
    let payment = content
        .sign(&Hash::ZERO, &SecretKey::from_seed(&[1; 32]))
        .unwrap();
    let json = PaymentJson::new(&Hash::ZERO, &payment);
    let rounded = round_numbers(&json);
    assert_eq!(rounded.sequence, 1_799_424_661_800_123_400);
    assert_eq!(rounded.to_payment().unwrap(), payment);

    let mut value = serde_json::to_value(&json).unwrap();
    assert_eq!(value["sequence"], content.sequence);
    value["sequence"] = value
        .as_object_mut()
        .unwrap()
        .remove("sequence_decimal")
        .unwrap();
    assert_eq!(value["sequence"], "1799424661800123457");
    assert_eq!(
        PaymentJson::deserialize(value)
            .unwrap()
            .to_payment()
            .unwrap(),
        payment
    );
    assert!(
        PaymentJson {
            sequence: 5,
            ..json
        }
        .to_payment()
        .is_err()
    );
}

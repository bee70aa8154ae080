//! The signature library agrees with an independent ZIP-215 implementation, alone and in batches.

use rubicon_types::{Hash, PublicKey, SecretKey, Signature, SignatureCheck, verify_signatures};

const NAMESPACE: &[u8] = b"test";

fn verify_with_zebra(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    let framed = [&[NAMESPACE.len() as u8], NAMESPACE, message].concat();
    ed25519_zebra::VerificationKey::try_from(key.0)
        .and_then(|key| key.verify(&ed25519_zebra::Signature::from_bytes(&signature.0), &framed))
        .is_ok()
}

/// Returns the verdict, after checking that all three ways to verify give it.
fn verify_all_ways(public_key: PublicKey, message: &[u8], signature: Signature) -> bool {
    let expected = verify_with_zebra(&public_key, message, &signature);
    let other_key = SecretKey::from_seed(&[9; 32]);
    let valid = SignatureCheck {
        public_key: other_key.public_key(),
        message,
        signature: other_key.sign(NAMESPACE, message),
    };
    assert_eq!(public_key.verify(NAMESPACE, message, &signature), expected);
    let check = SignatureCheck {
        public_key,
        message,
        signature,
    };
    // Shorter batches are verified one signature at a time.
    let batch = [valid; 15].into_iter().chain([check]);
    assert_eq!(verify_signatures(NAMESPACE, batch), expected);
    expected
}

#[test]
fn valid_signatures_pass_and_every_flipped_bit_fails() {
    for bit in 0..768usize {
        let message = Hash::of(&bit.to_le_bytes()).0;
        let key = SecretKey::from_seed(&message);
        let (mut public_key, mut signature) = (key.public_key(), key.sign(NAMESPACE, &message));
        assert!(verify_all_ways(public_key, &message, signature));
        let byte = public_key
            .0
            .iter_mut()
            .chain(&mut signature.0)
            .nth(bit / 8)
            .unwrap();
        *byte ^= 1 << (bit % 8);
        assert!(
            !verify_all_ways(public_key, &message, signature),
            "bit {bit}"
        );
    }
}

#[test]
fn small_order_and_non_canonical_points_follow_zip_215() {
    let points = [
        "0100000000000000000000000000000000000000000000000000000000000000",
        "0100000000000000000000000000000000000000000000000000000000000080",
        "0000000000000000000000000000000000000000000000000000000000000000",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    ]
    .map(|text| text.parse::<Hash>().unwrap().0);
    for key in points {
        for nonce in points {
            let mut signature = Signature([0; 64]);
            signature.0[..32].copy_from_slice(&nonce);
            assert!(verify_all_ways(PublicKey(key), b"message", signature));
        }
    }
}

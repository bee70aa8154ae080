//! BLS12-381 with signatures in G1 and keys in G2, under the proof-of-possession ciphersuite.

use blst::{BLST_ERROR::BLST_SUCCESS, MultiPoint, blst_scalar};
use rubicon_types::{Hash, ValidatorKeys};

pub(crate) use blst::min_sig::{PublicKey, SecretKey, Signature};

const SIGNATURE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_DOMAIN: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// Batch weights derive from the batch itself, so they must resist an offline search.
const WEIGHT_BITS: usize = 128;

pub(crate) fn derive_secret_key(seed: &[u8; 32]) -> SecretKey {
    let material = Hash::of_value("rubicon/bls-key", seed);
    SecretKey::key_gen(&material.0, &[]).expect("the key material has 32 bytes")
}

pub(crate) fn prove_possession(key: &SecretKey) -> Signature {
    key.sign(&key.sk_to_pk().compress(), POSSESSION_DOMAIN, &[])
}

/// Whether every BLS key is a valid group element with a valid proof of possession.
pub(crate) fn verify_possession(validators: &[ValidatorKeys]) -> bool {
    let checks: Option<Vec<_>> = validators
        .iter()
        .map(|keys| {
            Some(Check {
                key: PublicKey::key_validate(&keys.bls_key).ok()?,
                message: &keys.bls_key,
                signature: Signature::uncompress(&keys.bls_proof).ok()?,
            })
        })
        .collect();
    checks.is_some_and(|checks| verify_in_domain(POSSESSION_DOMAIN, &checks))
}

pub(crate) fn sign(key: &SecretKey, message: &[u8]) -> Signature {
    key.sign(message, SIGNATURE_DOMAIN, &[])
}

/// Sums a non-empty list of keys.
pub(crate) fn sum_keys(keys: &[PublicKey]) -> PublicKey {
    keys.add().to_public_key()
}

/// Subtracts `keys` from `total`.
pub(crate) fn subtract_keys(total: &PublicKey, keys: &[PublicKey]) -> PublicKey {
    if keys.is_empty() {
        return *total;
    }
    let mut difference = blst::min_sig::AggregatePublicKey::from_public_key(total);
    difference.sub_aggregate(&keys.add());
    difference.to_public_key()
}

/// Sums a non-empty list of signatures.
pub(crate) fn sum_signatures(signatures: &[Signature]) -> Signature {
    signatures.add().to_signature()
}

/// One signature to verify. `key` is trusted to be in the group; `signature` is not.
pub(crate) struct Check<'a> {
    pub key: PublicKey,
    pub message: &'a [u8],
    pub signature: Signature,
}

/// Whether every signature is valid, at the cost of one Miller loop each and one final exponentiation.
pub(crate) fn verify_batch(checks: &[Check<'_>]) -> bool {
    verify_in_domain(SIGNATURE_DOMAIN, checks)
}

fn verify_in_domain(domain: &[u8], checks: &[Check<'_>]) -> bool {
    let result = match checks {
        [] => return true,
        [check] => check
            .signature
            .verify(true, check.message, domain, &[], &check.key, false),
        _ => Signature::verify_multiple_aggregate_signatures(
            &checks.iter().map(|check| check.message).collect::<Vec<_>>(),
            domain,
            &checks.iter().map(|check| &check.key).collect::<Vec<_>>(),
            false,
            &checks
                .iter()
                .map(|check| &check.signature)
                .collect::<Vec<_>>(),
            true,
            &derive_weights(checks),
            WEIGHT_BITS,
        ),
    };
    result == BLST_SUCCESS
}

/// Fiat-Shamir weights: they depend on every input, so errors in two signatures cannot cancel.
fn derive_weights(checks: &[Check<'_>]) -> Vec<blst_scalar> {
    let transcript: Vec<_> = checks
        .iter()
        .map(|check| {
            (
                check.key.compress(),
                check.message,
                check.signature.compress(),
            )
        })
        .collect();
    let seed = Hash::of_value("rubicon/bls-batch", &transcript);
    (0..checks.len() as u64)
        .map(|index| {
            let mut bytes = Hash::of_value("rubicon/bls-weight", &(seed, index)).0;
            bytes[WEIGHT_BITS / 8..].fill(0);
            blst_scalar { b: bytes }
        })
        .collect()
}

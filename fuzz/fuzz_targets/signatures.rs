//! Every kernel gives the verdicts and hashes of the independent libraries, whatever its hints are.
//!
//! The input is a list of records. Each makes a valid signature, and may then alter it.

#![no_main]

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use rubicon_crypto::{BatchItem, Hint, Kernel};
use rubicon_types::{Hash, PublicKey, Signature, SignatureCheck, verify_signatures_with_library};
use sha2::{Digest, Sha512};

const MAX_RECORDS: usize = 48;
/// A kernel ignores the hints of a shorter batch.
const MIN_HINTED_LENGTH: usize = 64;

/// Returns an encoded point and its secret scalar. The last two kinds need not be on the curve.
fn create_point(kind: u8, seed: u8, raw: &[u8; 32]) -> ([u8; 32], Scalar) {
    let secret = match kind & 3 {
        0 => Scalar::from_bytes_mod_order(Hash::of(&[seed]).0),
        _ => Scalar::ZERO,
    };
    let torsion = EIGHT_TORSION[usize::from(kind >> 2 & 7)];
    let mut bytes = match kind & 3 {
        0 | 1 => (EdwardsPoint::mul_base(&secret) + torsion).compress().0,
        // A value of y next to p.
        2 => std::array::from_fn(|index| if index == 0 { seed } else { 0xff }),
        _ => *raw,
    };
    bytes[31] ^= kind & 0x80;
    (bytes, secret)
}

fn read_record<'a>(input: &mut &'a [u8]) -> Option<SignatureCheck<'a>> {
    let [
        key_kind,
        key_seed,
        nonce_kind,
        nonce_seed,
        alteration,
        length,
    ] = *input.split_off(..6)?.first_chunk()?;
    let message = input.split_off(..usize::from(length))?;
    let raw = message.first_chunk().unwrap_or(&[0xff; 32]);
    let (key, secret) = create_point(key_kind, key_seed, raw);
    let (commitment, nonce) = create_point(nonce_kind, nonce_seed, raw);
    let digest = Sha512::digest([&commitment, &key, &[0][..], message].concat());
    let response = nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret;
    let response = match alteration {
        1 => (response + Scalar::ONE).to_bytes(),
        2 => (response - Scalar::ONE).to_bytes(),
        3 => *raw,
        _ => response.to_bytes(),
    };
    Some(SignatureCheck {
        public_key: PublicKey(key),
        message,
        signature: Signature([commitment, response].as_flattened().try_into().unwrap()),
    })
}

/// Returns the true hints of `items`, of which the input replaces up to two.
fn create_hints(kernel: &Kernel, items: &[BatchItem<'_>], input: &[u8]) -> Vec<Hint> {
    let mut hints = kernel.compute_hints(items);
    for [index, hint @ ..] in input.as_chunks::<33>().0.iter().take(2) {
        if let Some(replaced) = hints.get_mut(usize::from(*index)) {
            *replaced = *hint;
        }
    }
    hints
}

fn check_input(mut input: &[u8]) {
    let whole_input = input;
    let checks: Vec<_> = std::iter::from_fn(|| read_record(&mut input))
        .take(MAX_RECORDS)
        .collect();
    let all_items = Vec::from_iter(checks.iter().map(BatchItem::from));
    let (valid, invalid): (Vec<usize>, _) =
        (0..checks.len()).partition(|&index| verify_signatures_with_library(b"", [checks[index]]));
    let mut valid = Vec::from_iter(valid.into_iter().map(|index| all_items[index]));
    if whole_input.len() % 2 == 1 {
        // Longer batches have wider windows, and repeated points share their buckets.
        let length = (MIN_HINTED_LENGTH << (whole_input.len() / 2 % 6)) + valid.len();
        valid = valid.into_iter().cycle().take(length).collect();
    }
    let messages: Vec<_> = checks.iter().map(|check| check.message).collect();
    let hashes: Vec<_> = messages.iter().map(|message| Hash::of(message).0).collect();
    let kernels = Kernel::list_supported();
    assert!(
        !kernels.is_empty(),
        "this target needs a processor with AVX2"
    );
    for kernel in kernels {
        assert_eq!(kernel.hash_messages(&[], &messages), hashes);
        // Errors that cancel in a group give a wrong result with a probability of up to 2^-11.
        assert!(
            (0..6).any(|_| kernel.find_forgeries(&[0], &all_items) == invalid),
            "{} does not find the forgeries {invalid:?}",
            kernel.name()
        );
        assert!(
            kernel.verify_batch(&[0], &valid, &create_hints(&kernel, &valid, whole_input)),
            "{} rejected {valid:?}",
            kernel.name()
        );
        // One at a time, so that none hides another.
        for (position, &index) in invalid.iter().enumerate().take(3) {
            let mut items = valid.clone();
            items.insert(valid.len() * position / 2, all_items[index]);
            assert!(
                !kernel.verify_batch(&[0], &items, &create_hints(&kernel, &items, whole_input)),
                "{} accepted {:?}",
                kernel.name(),
                checks[index]
            );
        }
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_input(bytes));

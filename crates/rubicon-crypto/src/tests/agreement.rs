//! Every verdict equals that of an independent ZIP-215 implementation.

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY, traits::Identity,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use sha2::{Digest, Sha512};

use super::{list_emulated_kernels, list_kernels};
use crate::{BatchItem, root_cache::RootCache};

pub(super) const PREFIX: &[u8] = b"prefix";
const MESSAGE: &[u8] = b"message";

fn create_item(public_key: [u8; 32], commitment: [u8; 32], s: Scalar) -> BatchItem<'static> {
    let signature = [commitment, s.to_bytes()].concat().try_into().unwrap();
    BatchItem {
        public_key,
        signature,
        message: MESSAGE,
    }
}

pub(super) fn draw_scalar(rng: &mut StdRng) -> Scalar {
    Scalar::from_bytes_mod_order(rng.random())
}

/// Signs with `torsion` added to the public key and to the commitment.
pub(super) fn sign_message(
    secret: Scalar,
    nonce: Scalar,
    torsion: [EdwardsPoint; 2],
) -> BatchItem<'static> {
    let public_key = (EdwardsPoint::mul_base(&secret) + torsion[0]).compress().0;
    let commitment = (EdwardsPoint::mul_base(&nonce) + torsion[1]).compress().0;
    let digest = Sha512::digest([&commitment, &public_key, PREFIX, MESSAGE].concat());
    let challenge = Scalar::from_bytes_mod_order_wide(&digest.into());
    create_item(public_key, commitment, nonce + challenge * secret)
}

pub(super) fn draw_item(rng: &mut StdRng) -> BatchItem<'static> {
    let torsion = [EdwardsPoint::identity(); 2];
    sign_message(draw_scalar(rng), draw_scalar(rng), torsion)
}

/// Asserts that both implementations give `expected`.
#[track_caller]
pub(super) fn assert_verdict(items: &[BatchItem<'_>], expected: bool) {
    let verify_item = |item: &BatchItem<'_>| {
        let signature = ed25519_zebra::Signature::from_bytes(&item.signature);
        ed25519_zebra::VerificationKey::try_from(item.public_key)
            .and_then(|key| key.verify(&signature, &[PREFIX, item.message].concat()))
            .is_ok()
    };
    let forgeries = Vec::from_iter((0..items.len()).filter(|&index| !verify_item(&items[index])));
    assert_eq!(forgeries.is_empty(), expected, "reference");
    // The first use of a cache fills it, and the small one then has mostly other keys' roots.
    for kernel in list_kernels() {
        let [small, large] = [3, 4096].map(RootCache::new);
        // Errors that cancel in a group give a wrong result with a probability of up to 2^-11.
        let is_exact = |_| kernel.find_forgeries(PREFIX, items) == forgeries;
        assert!((0..4).any(is_exact), "{} on {forgeries:?}", kernel.name());
        let hints = kernel.compute_hints(items);
        let caches = [None, Some(&small), Some(&small), Some(&large), Some(&large)];
        for (index, cache) in caches.into_iter().enumerate() {
            let hints = &hints[..hints.len() * (index % 3) / 2];
            let verdict = (kernel.verify_batch)(PREFIX, items, hints, cache);
            assert_eq!(
                verdict,
                expected,
                "{} on {} items",
                kernel.name(),
                items.len()
            );
        }
    }
}

#[test]
fn cached_roots_are_found_again_and_wrong_ones_are_replaced() {
    let mut rng = StdRng::seed_from_u64(7);
    let items = [(); 16].map(|()| draw_item(&mut rng));
    for kernel in list_kernels() {
        let cache = RootCache::new(1 << 16);
        let read_roots = || items.map(|item| cache.guess_root(&item.public_key));
        assert!((kernel.verify_batch)(PREFIX, &items, &[], Some(&cache)));
        let expected = read_roots();
        cache.store_root(&items[3].public_key, &[0xff; 32]);
        assert!((kernel.verify_batch)(PREFIX, &items, &[], Some(&cache)));
        assert_eq!(read_roots(), expected);
        assert!(expected.iter().all(Option::is_some));
    }
}

#[test]
fn filling_the_cache_stores_the_same_roots_and_passes_over_invalid_keys() {
    let mut rng = StdRng::seed_from_u64(8);
    let items = [(); 43].map(|()| draw_item(&mut rng));
    // About half of these are not on the curve.
    let arbitrary_keys = (0..16).map(|byte| [byte; 32]);
    let keys = Vec::from_iter(arbitrary_keys.chain(items.iter().map(|item| item.public_key)));
    for kernel in list_kernels() {
        let [filled, used] = [1 << 18; 2].map(RootCache::new);
        (kernel.cache_roots)(&keys, &filled);
        assert!((kernel.verify_batch)(PREFIX, &items, &[], Some(&used)));
        for BatchItem { public_key, .. } in &items {
            assert_eq!(filled.guess_root(public_key), used.guess_root(public_key));
            assert_ne!(filled.guess_root(public_key), None);
        }
    }
}

#[test]
fn one_forgery_fails_a_batch_of_any_size() {
    let mut rng = StdRng::seed_from_u64(1);
    for length in (0..48).chain([100, 150, 350, 700, 2048]) {
        let mut items: Vec<_> = (0..length).map(|_| draw_item(&mut rng)).collect();
        assert_verdict(&items, true);
        for index in [0, length / 2, length.max(1) - 1].into_iter().take(length) {
            items[index].message = b"forged";
            assert_verdict(&items, false);
            items[index].message = MESSAGE;
        }
    }
}

#[test]
fn emulated_kernels_tell_a_valid_batch_from_a_forged_one() {
    let mut rng = StdRng::seed_from_u64(6);
    let items = [(); 70].map(|()| draw_item(&mut rng));
    for kernel in list_emulated_kernels() {
        let hints = kernel.compute_hints(&items);
        assert!(kernel.verify_batch(PREFIX, &items, &hints));
        assert!(!kernel.verify_batch(b"other", &items, &hints));
        assert_eq!(kernel.find_forgeries(b"other", &items[..2]), [0, 1]);
    }
}

#[test]
fn messages_of_unequal_lengths_pass() {
    let key = ed25519_zebra::SigningKey::from([1; 32]);
    let bytes: Vec<u8> = (0..=255).cycle().take(401).collect();
    let create_item = |index| {
        let message = &bytes[..index * 97 % bytes.len()];
        BatchItem {
            public_key: ed25519_zebra::VerificationKeyBytes::from(&key).into(),
            signature: key.sign(&[PREFIX, message].concat()).to_bytes(),
            message,
        }
    };
    assert_verdict(&(0..bytes.len()).map(create_item).collect::<Vec<_>>(), true);
}

/// With the prefix, these inputs end before, in and after the last 16 bytes of a block.
#[test]
fn messages_of_equal_lengths_pass_whether_or_not_a_block_is_only_padding() {
    let key = ed25519_zebra::SigningKey::from([1; 32]);
    let bytes: Vec<u8> = (0..=255).collect();
    let lengths = [41, 42, 45, 57, 58, 59, 45, 170, 186, 41];
    let create_item = |index: usize| {
        let message = &bytes[index % 8..][..lengths[index / 8]];
        BatchItem {
            public_key: ed25519_zebra::VerificationKeyBytes::from(&key).into(),
            signature: key.sign(&[PREFIX, message].concat()).to_bytes(),
            message,
        }
    };
    assert_verdict(
        &Vec::from_iter((0..8 * lengths.len()).map(create_item)),
        true,
    );
}

/// Larger batches select wider windows.
#[test]
fn one_forgery_fails_a_large_batch() {
    let mut rng = StdRng::seed_from_u64(9);
    let items = Vec::from_iter((0..12_003).map(|_| draw_item(&mut rng)));
    for (kernel, length) in list_kernels()
        .iter()
        .flat_map(|kernel| [(kernel, 4001), (kernel, 12_003)])
    {
        let mut items = items[..length].to_vec();
        let hints = kernel.compute_hints(&items);
        assert!(kernel.verify_batch(PREFIX, &items, &hints));
        for index in length - 4..length {
            let message = std::mem::replace(&mut items[index].message, b"forged");
            assert!(!kernel.verify_batch(PREFIX, &items, &hints));
            items[index].message = message;
        }
    }
}

#[test]
fn forgeries_are_found_at_any_share() {
    let mut rng = StdRng::seed_from_u64(10);
    for share in [0.02, 0.2, 1.0] {
        let mut items = Vec::from_iter((0..333).map(|_| draw_item(&mut rng)));
        for item in &mut items {
            if rng.random_bool(share) {
                item.signature[rng.random_range(0..64)] ^= 1 << rng.random_range(0..8);
            }
        }
        assert_verdict(&items, false);
    }
}

#[test]
fn every_flipped_bit_fails() {
    let mut rng = StdRng::seed_from_u64(2);
    for bit in 0..768 {
        let mut items = [(); 3].map(|()| draw_item(&mut rng));
        let item = &mut items[bit % 3];
        let mut bytes = item.public_key.iter_mut().chain(&mut item.signature);
        *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        assert_verdict(&items, false);
    }
}

#[test]
fn errors_of_one_signer_do_not_cancel() {
    let mut rng = StdRng::seed_from_u64(3);
    let (secret, torsion) = (draw_scalar(&mut rng), [EdwardsPoint::identity(); 2]);
    let mut items = [(); 5].map(|()| sign_message(secret, draw_scalar(&mut rng), torsion));
    assert_verdict(&items, true);
    for (item, error) in items.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
        let s = Scalar::from_bytes_mod_order(*item.signature.last_chunk().unwrap());
        item.signature[32..].copy_from_slice((s + error).as_bytes());
    }
    assert_verdict(&items, false);
}

#[test]
fn errors_of_two_signers_do_not_cancel() {
    let mut rng = StdRng::seed_from_u64(11);
    let mut items = [(); 5].map(|()| draw_item(&mut rng));
    for (index, error) in [(0, Scalar::ONE), (4, -Scalar::ONE)] {
        let s = Scalar::from_bytes_mod_order(*items[index].signature.last_chunk().unwrap());
        items[index].signature[32..].copy_from_slice((s + error).as_bytes());
    }
    assert_verdict(&items, false);
}

#[test]
fn unreduced_scalar_fails() {
    let mut item = draw_item(&mut StdRng::seed_from_u64(4));
    // Adds the group order: its predecessor, and a carry of one.
    let mut carry = 1;
    for (byte, addend) in (item.signature[32..].iter_mut()).zip((-Scalar::ONE).to_bytes()) {
        let sum = u16::from(*byte) + u16::from(addend) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
    assert_verdict(&[item], false);
}

#[test]
fn points_of_mixed_order_pass() {
    let mut rng = StdRng::seed_from_u64(5);
    for index in 0..64 {
        let torsion = [EIGHT_TORSION[index / 8], EIGHT_TORSION[index % 8]];
        let item = sign_message(draw_scalar(&mut rng), draw_scalar(&mut rng), torsion);
        assert_verdict(&[item, draw_item(&mut rng)], true);
    }
}

/// With s = 0, a signature is valid exactly if both points decode and have small order.
#[test]
fn small_order_and_non_canonical_encodings_follow_zip_215() {
    let mut encodings = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
    for low_byte in 0xec..=0xff {
        let mut near_modulus = [0xff; 32];
        (near_modulus[0], near_modulus[31]) = (low_byte, 0x7f);
        encodings.push(near_modulus);
    }
    for mut encoding in encodings.clone() {
        encoding[31] ^= 0x80;
        encodings.push(encoding);
    }
    let has_small_order = |bytes: [u8; 32]| {
        (CompressedEdwardsY(bytes).decompress()).is_some_and(|point| point.is_small_order())
    };
    for &public_key in &encodings {
        for &commitment in &encodings {
            let expected = has_small_order(public_key) && has_small_order(commitment);
            assert_verdict(
                &[create_item(public_key, commitment, Scalar::ZERO)],
                expected,
            );
        }
    }
}

//! True hints and cache entries spare square roots. False ones cost only their own, and change no verdict.

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION, traits::Identity};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    Emulated,
    agreement::{PREFIX, assert_verdict, draw_item, draw_scalar, sign_message},
    list_kernels,
};
use crate::{
    BatchItem, Hint,
    decompression::{decompress_by_guesses, decompress_by_hints},
    field::{FloatField, IfmaField},
    root_cache::RootCache,
    storage::StoredAddend,
};

/// Returns the indexes of the points `R` that need a square root, after comparing both limb sizes.
fn list_unhinted_points(items: &[BatchItem<'_>], hints: &[Hint]) -> Vec<usize> {
    let encodings = Vec::from_iter(items.iter().map(BatchItem::get_commitment));
    let mut addends = vec![StoredAddend::default(); items.len()];
    let mut results = [
        decompress_by_hints::<IfmaField<Emulated<8>>>(&encodings, hints, &mut addends),
        decompress_by_hints::<FloatField<Emulated<4>>>(&encodings, hints, &mut addends),
    ];
    results.iter_mut().for_each(|indexes| indexes.sort());
    assert_eq!(results[0], results[1]);
    results[0].clone()
}

#[test]
fn true_hints_spare_all_roots_and_a_false_one_costs_those_of_its_group() {
    let mut rng = StdRng::seed_from_u64(1);
    // Two chunks, an incomplete vector and an incomplete group.
    let items = Vec::from_iter((0..2102).map(|_| draw_item(&mut rng)));
    for kernel in list_kernels() {
        let mut hints = kernel.compute_hints(&items);
        assert_eq!(list_unhinted_points(&items, &hints), [2100, 2101]);
        (hints[3], hints[300], hints[524]) = (rng.random(), [0; 32], [0xff; 32]);
        let expected = Vec::from_iter((12..16).chain(1200..1204).chain(2096..2102));
        assert_eq!(list_unhinted_points(&items, &hints), expected);
    }
}

#[test]
fn hints_of_any_value_and_number_change_no_verdict() {
    let mut rng = StdRng::seed_from_u64(2);
    let valid = Vec::from_iter((0..130).map(|_| draw_item(&mut rng)));
    // Item 7 gets the negated point, which has the same y, and item 9 one that is not on the curve.
    let [mut negated, mut off_curve] = [valid.clone(), valid.clone()];
    negated[7].signature[31] ^= 0x80;
    off_curve[9].signature[..32].copy_from_slice(&Scalar::from(2u8).to_bytes());
    for kernel in list_kernels() {
        let true_hints = kernel.compute_hints(&valid);
        let hint_lists = [
            true_hints[1..].to_vec(),
            true_hints.repeat(2),
            true_hints,
            kernel.compute_hints(&off_curve),
            vec![[0; 32]; 32],
            vec![[0xff; 32]; 33],
            (0..32).map(|_| rng.random()).collect(),
        ];
        for hints in &hint_lists {
            for (items, expected) in [(&valid, true), (&negated, false), (&off_curve, false)] {
                assert_eq!(kernel.verify_batch(PREFIX, items, hints), expected);
            }
        }
    }
}

/// Clients choose `R`, so they can make a denominator of their group zero. Opposite points do not
/// cancel, because a hint has the same root for both.
#[test]
fn repeated_opposite_and_small_order_points_need_no_roots() {
    let mut rng = StdRng::seed_from_u64(3);
    let mut items = Vec::from_iter((0..128).map(|_| draw_item(&mut rng)));
    let (secret, nonce) = (draw_scalar(&mut rng), draw_scalar(&mut rng));
    let identity = EdwardsPoint::identity();
    for (index, item) in items[..64].iter_mut().enumerate() {
        // The first 16 groups have x = 0 in every subset of their members.
        if (index / 4) >> (index % 4) & 1 == 1 {
            *item = sign_message(secret, Scalar::ZERO, [identity; 2]);
        }
    }
    for member in 0..4 {
        items[64 + member] = sign_message(secret, [nonce, -nonce][member % 2], [identity; 2]);
        items[68 + member] = sign_message(secret, Scalar::ZERO, [identity, EIGHT_TORSION[member]]);
    }
    assert_verdict(&items, true);
    for kernel in list_kernels() {
        assert_eq!(
            list_unhinted_points(&items, &kernel.compute_hints(&items)),
            []
        );
    }
}

#[test]
fn cached_roots_are_used_unless_they_are_false() {
    let mut rng = StdRng::seed_from_u64(4);
    let keys = [(); 19].map(|()| draw_item(&mut rng).public_key);
    for kernel in list_kernels() {
        let cache = RootCache::new(1 << 16);
        (kernel.cache_roots)(&keys[1..], &cache);
        cache.store_root(&keys[18], &cache.guess_root(&keys[17]).unwrap());
        let roots = keys.map(|key| cache.guess_root(&key));
        let mut addends = [StoredAddend::default(); 19];
        let misses =
            decompress_by_guesses::<IfmaField<Emulated<8>>>(&keys.each_ref(), &roots, &mut addends);
        assert_eq!(misses, [0, 18]);
    }
}

//! Field products of each kernel, against big integers, at the limbs where a rounding changes.

use num_bigint::BigUint;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::emulated::Emulated;
use crate::{
    field::{Field, FloatField, IfmaField},
    simd::{Arithmetic, Vector},
};

/// Above every limb of a reduced value.
const MAX_LIMB: u64 = (1 << 51) + (19 << 13);

fn join_limbs(limbs: [u64; 5]) -> BigUint {
    (0..5)
        .map(|index| BigUint::from(limbs[index]) << (51 * index))
        .sum()
}

/// All lanes of `vector` must be equal.
fn read_lane<V: Vector>(vector: V) -> u64 {
    let mut value = 0;
    V::store_rows([vector; 4], |_, row| {
        value = u64::from_le_bytes(row.as_chunks().0[0])
    });
    value
}

fn check_products<F: Field<Vector: Vector>>() {
    let (mut rng, modulus) = (StdRng::seed_from_u64(1), (BigUint::from(1u8) << 255) - 19u8);
    // Odd multiples of powers of two make products that lie halfway between multiples of 2^51.
    let mut draw_limb = || match rng.random_range(0..6) {
        0 => rng.random_range(0..3),
        1 => MAX_LIMB - rng.random_range(0..3),
        2 => (1 << 51) - rng.random_range(0..3),
        3 => (rng.random_range(0..1 << 26) | 1) << 25,
        4 => (1 << rng.random_range(1..51)) + rng.random_range(0..3) - 1,
        _ => rng.random_range(0..=MAX_LIMB),
    };
    let extremes = [[[0; 5]; 2], [[MAX_LIMB; 5]; 2]];
    let drawn = (0..20_000).map(|_| [(); 2].map(|()| [(); 5].map(|()| draw_limb())));
    for [left, right] in extremes.into_iter().chain(drawn) {
        let results = F::Vector::call_outlined(
            #[inline(always)]
            || {
                let (left, right) = (F::from_constant(left), F::from_constant(right));
                [left.multiply(&right), left.square()]
            },
        );
        for (result, factor) in results.iter().zip([right, left]) {
            assert_eq!(
                join_limbs(result.to_limbs().map(read_lane)) % &modulus,
                join_limbs(left) * join_limbs(factor) % &modulus,
                "{left:?} times {factor:?}"
            );
        }
    }
}

#[test]
fn products_and_squares_equal_those_of_big_integers() {
    check_products::<FloatField<Emulated<4>>>();
    check_products::<IfmaField<Emulated<8>>>();
    #[cfg(target_arch = "x86_64")]
    {
        use crate::simd::{Avx2, Avx512};
        Avx2::is_supported().then(check_products::<FloatField<Avx2>>);
        Avx512::is_supported().then(check_products::<IfmaField<Avx512>>);
    }
}

//! Sums of multiples equal those of the library, also for scalars that random weights never give.

use curve25519_dalek::{
    EdwardsPoint, Scalar as LibraryScalar, constants::EIGHT_TORSION, traits::VartimeMultiscalarMul,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{agreement::draw_scalar, emulated::Emulated};
use crate::{
    decompression::decompress_by_roots,
    field::{Field, FloatField, IfmaField},
    multiscalar::{Multipliers, ShortWindows, sum_multiples},
    scalar::Scalar,
    simd::{Arithmetic, Vector},
    storage::{StoredAddend, load_addend},
};

fn convert_scalar(scalar: &LibraryScalar) -> Scalar {
    let words = scalar.as_bytes().as_chunks().0;
    Scalar(std::array::from_fn(|index| {
        u64::from_le_bytes(words[index])
    }))
}

/// Checks `term_count` full and as many short terms. `draw_words` gives each scalar plus its biases.
fn check_sum<F: Field<Vector: Vector>>(
    term_count: usize,
    mut draw_words: impl FnMut(&mut StdRng) -> (LibraryScalar, u64),
) {
    let mut rng = StdRng::seed_from_u64(1);
    let create_multipliers = |full_scalars: &[LibraryScalar], short_words: &[u64]| {
        let scalars = Vec::from_iter(full_scalars.iter().map(convert_scalar));
        Multipliers::new(ShortWindows::new(2 * term_count), &scalars, short_words)
    };
    let bias =
        create_multipliers(&vec![LibraryScalar::ZERO; term_count + 1], &[]).get_first_words();
    let bias_word = LibraryScalar::from(bias[0]);
    let bias = bias
        .map(u64::to_le_bytes)
        .as_flattened()
        .try_into()
        .unwrap();
    let (mut full_scalars, short_words): (Vec<_>, Vec<_>) = (0..term_count)
        .map(|_| draw_words(&mut rng))
        .map(|(full, short)| (full - LibraryScalar::from_bytes_mod_order(bias), short))
        .unzip();
    // Few distinct points, so that buckets add equal and opposite ones.
    let distinct_points =
        EIGHT_TORSION.map(|torsion| EdwardsPoint::mul_base(&draw_scalar(&mut rng)) + torsion);
    let indexes = Vec::from_iter((0..2 * term_count).map(|_| rng.random_range(0..8usize)));
    let short_scalars = (short_words.iter()).map(|&word| LibraryScalar::from(word) - bias_word);
    let mut factors = [LibraryScalar::ZERO; 8];
    for (scalar, &index) in (full_scalars.iter().copied().chain(short_scalars)).zip(&indexes) {
        factors[index] += scalar;
    }
    let expected = EdwardsPoint::vartime_multiscalar_mul(factors, distinct_points);
    let expected = (expected + distinct_points[0]).compress().0;
    let distinct = distinct_points.map(|point| point.compress().0);
    let mut encodings = Vec::from_iter(indexes.iter().map(|&index| &distinct[index]));
    // This term is subtracted, so the sum is the opposite of `remainder`.
    encodings.insert(term_count, &expected);
    full_scalars.push(-LibraryScalar::ONE);
    let multipliers = create_multipliers(&full_scalars, &short_words);
    let mut points = vec![StoredAddend::IDENTITY; encodings.len() + 1];
    let all_indexes = Vec::from_iter(0..encodings.len());
    assert_eq!(
        decompress_by_roots::<F>(&encodings, &all_indexes, None, &mut points),
        []
    );
    let mut remainder = [StoredAddend::IDENTITY];
    decompress_by_roots::<F>(&[&distinct[0]], &[0], None, &mut remainder);
    let lanes = F::Vector::call_outlined(
        #[inline(always)]
        || {
            let sum = sum_multiples::<F>(&multipliers, &points);
            let addend = load_addend(|_| &remainder[0]);
            let total = sum.add_affine(&addend, 0);
            [sum.find_small_order_lanes(), total.find_small_order_lanes()]
        },
    );
    assert_eq!(lanes, [0, F::Vector::ALL_LANES], "{term_count} terms");
}

fn check_sums<F: Field<Vector: Vector>>(term_counts: &[usize]) {
    let top_bit = LibraryScalar::from(1u128 << 126) * LibraryScalar::from(1u128 << 126);
    // The lowest and highest digits of all windows, and the extra ones of the top window.
    let extremes = [
        (LibraryScalar::ZERO, 0),
        (top_bit - LibraryScalar::ONE, u64::MAX),
        (top_bit, 1),
        (-LibraryScalar::ONE, 1 << 63),
    ];
    for &term_count in term_counts {
        check_sum::<F>(term_count, |rng| (draw_scalar(rng), rng.random()));
        check_sum::<F>(term_count, |rng| extremes[rng.random_range(0..4)]);
    }
}

#[test]
fn sums_equal_the_library_with_every_window_width() {
    check_sums::<IfmaField<Emulated<8>>>(&[1, 30]);
    check_sums::<FloatField<Emulated<4>>>(&[1, 30]);
    #[cfg(target_arch = "x86_64")]
    {
        use crate::simd::{Avx2, Avx512};
        let term_counts = Vec::from_iter((0..18).map(|exponent| 1 << exponent));
        Avx2::is_supported().then(|| check_sums::<FloatField<Avx2>>(&term_counts));
        Avx512::is_supported().then(|| check_sums::<IfmaField<Avx512>>(&term_counts));
    }
}

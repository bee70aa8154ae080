//! Decides whether 32 bytes encode a point of the curve, without computing the point.
//!
//! A y coordinate has an x if `(y² - 1) / (d y² + 1)` is a square. A Jacobi symbol shows that several
//! times faster than the square root does (`journal/decisions/payments/opening-accounts.md`).

use std::hint::select_unpredictable;

use rand::RngExt;

/// Little-endian limbs of a number that need not be reduced.
type Limbs = [u64; 4];

/// 2^255 - 19.
const MODULUS: Limbs = [u64::MAX - 18, u64::MAX, u64::MAX, u64::MAX >> 1];
const ONE: Limbs = [1, 0, 0, 0];
/// 2^256 modulo [`MODULUS`].
const CARRY_VALUE: u64 = 38;
/// With fewer encodings, the fixed cost of a batch exceeds that of single tests.
const MIN_BATCH_LENGTH: usize = 192;

/// Whether `encoding` decompresses under ZIP-215, which accepts any sign bit and an unreduced y.
pub fn is_curve_point(encoding: &[u8; 32]) -> bool {
    compute_jacobi_symbol(compute_radicand(encoding)) >= 0
}

/// True shows that [`is_curve_point`] holds for all of `encodings`, at about a fifth of its cost. False shows
/// nothing: it is also the result for a short list, and for one with y = 1 or y = -1.
///
/// It tests the products of 64 secret random subsets. If a value is no square, each product is one with a
/// probability of 1/2, so a wrong result has 2^-64.
pub fn are_curve_points<'a>(encodings: impl ExactSizeIterator<Item = &'a [u8; 32]>) -> bool {
    if encodings.len() < MIN_BATCH_LENGTH {
        return false;
    }
    // Each byte of a value's random word names one bucket, and so its membership in eight subsets.
    let (mut tables, mut random) = (vec![[ONE; 256]; 8], rand::rng());
    for encoding in encodings {
        let value = compute_radicand(encoding);
        for (buckets, byte) in tables.iter_mut().zip(random.random::<u64>().to_le_bytes()) {
            let bucket = &mut buckets[usize::from(byte)];
            *bucket = multiply_add(bucket, &value, [0; 4]);
        }
    }
    tables.iter_mut().all(|buckets| {
        (0..u8::BITS).rev().all(|bit| {
            let (lower, upper) = buckets[..2 << bit].split_at_mut(1 << bit);
            let mut product = ONE;
            for (lower, upper) in lower.iter_mut().zip(upper) {
                product = multiply_add(&product, upper, [0; 4]);
                *lower = multiply_add(lower, upper, [0; 4]);
            }
            // A factor of zero would hide the others.
            compute_jacobi_symbol(product) == 1
        })
    })
}

/// Returns x² times a square that is not zero.
#[inline(always)]
fn compute_radicand(encoding: &[u8; 32]) -> Limbs {
    let mut y: Limbs =
        std::array::from_fn(|index| u64::from_le_bytes(encoding.as_chunks().0[index]));
    y[3] &= u64::MAX >> 1;
    let negate = |value: u64| [MODULUS[0] - value, MODULUS[1], MODULUS[2], MODULUS[3]];
    let numerator = multiply_add(&y, &y, negate(1));
    // With d = -121665 / 121666, this is d y² + 1 times 121666², which is never zero.
    let denominator = multiply_add(&numerator, &negate(121_665 * 121_666), [121_666, 0, 0, 0]);
    multiply_add(&numerator, &denominator, [0; 4])
}

/// `left * right + addend`, modulo [`MODULUS`].
#[inline(always)]
fn multiply_add(left: &Limbs, right: &Limbs, addend: Limbs) -> Limbs {
    let mut wide = [0; 8];
    wide[..4].copy_from_slice(&addend);
    for row in 0..4 {
        let mut carry = 0;
        for column in 0..4 {
            let limb = &mut wide[row + column];
            (*limb, carry) = left[row].carrying_mul_add(right[column], carry, *limb);
        }
        wide[row + 4] = carry;
    }
    let (mut result, mut carry) = ([0; 4], 0);
    for index in 0..4 {
        (result[index], carry) = wide[index + 4].carrying_mul_add(CARRY_VALUE, carry, wide[index]);
    }
    let (mut summand, mut has_carry) = (carry * CARRY_VALUE, false);
    for limb in &mut result {
        (*limb, has_carry) = limb.carrying_add(std::mem::take(&mut summand), has_carry);
    }
    // After a further carry, the result is below 38².
    result[0] += u64::from(has_carry) * CARRY_VALUE;
    result
}

/// 0 for a multiple of [`MODULUS`], 1 for another square modulo it, and otherwise -1.
fn compute_jacobi_symbol(value: Limbs) -> i8 {
    let mut symbol = JacobiSymbol {
        a: value,
        b: MODULUS,
        sign: 0,
    };
    symbol.reduce::<4>();
    symbol.reduce::<3>();
    symbol.reduce::<2>();
    symbol.reduce::<1>();
    // If `b`, the greatest common divisor, is not 1, then `value` is a multiple of the modulus.
    i8::from(symbol.b == ONE) * (1 - (symbol.sign & 2) as i8)
}

/// The symbol (a / b) for an odd `b`, negated if bit 1 of `sign` is set. Limbs are little-endian.
struct JacobiSymbol {
    a: [u64; 4],
    b: [u64; 4],
    sign: u64,
}

impl JacobiSymbol {
    /// Runs the binary algorithm on `N` limbs, until both numbers have fewer or `a` is zero.
    #[inline(always)]
    fn reduce<const N: usize>(&mut self) {
        let Self { a, b, sign } = self;
        while a[N - 1] | b[N - 1] != 0 {
            if a[0] == 0 {
                if *a == [0; 4] {
                    return;
                }
                // 2^64 is a square.
                *a = [a[1], a[2], a[3], 0];
                continue;
            }
            // (2 / b) is -1 if b is 3 or 5 modulo 8.
            let shift = a[0].trailing_zeros();
            *sign ^= (b[0] ^ (b[0] >> 1)) & (u64::from(shift) << 1);
            for index in 0..N {
                let high = if index + 1 < N { a[index + 1] } else { 0 };
                a[index] = ((u128::from(high) << 64 | u128::from(a[index])) >> (shift & 63)) as u64;
            }
            // An exchange changes the sign if both numbers are 3 modulo 4.
            let ((forward, is_smaller), (backward, _)) = (subtract::<N>(a, b), subtract::<N>(b, a));
            *sign ^= select_unpredictable(is_smaller, a[0] & b[0], 0);
            for index in 0..N {
                b[index] = select_unpredictable(is_smaller, a[index], b[index]);
                a[index] = select_unpredictable(is_smaller, backward[index], forward[index]);
            }
        }
    }
}

/// The wrapping difference of the first `N` limbs, and whether it is negative.
#[inline(always)]
fn subtract<const N: usize>(left: &[u64; 4], right: &[u64; 4]) -> ([u64; N], bool) {
    let (mut difference, mut borrow) = ([0; N], false);
    for index in 0..N {
        (difference[index], borrow) = left[index].borrowing_sub(right[index], borrow);
    }
    (difference, borrow)
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{constants::EIGHT_TORSION, edwards::CompressedEdwardsY};
    use num_bigint::BigUint;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn verdicts_match_the_library() {
        let mut random = StdRng::seed_from_u64(1);
        let mut encodings = Vec::from_iter(EIGHT_TORSION.map(|point| point.compress().0));
        // The smallest values, and the largest, which include all that are not reduced.
        for (first_byte, other_byte) in (0..=u8::MAX).flat_map(|byte| [(byte, 0), (byte, u8::MAX)])
        {
            let mut encoding = [other_byte; 32];
            encoding[0] = first_byte;
            encodings.push(encoding);
        }
        encodings.extend((0..50_000).map(|_| random.random::<[u8; 32]>()));
        for mut encoding in encodings {
            for sign_bit in [0, 0x80] {
                encoding[31] ^= sign_bit;
                let expected = CompressedEdwardsY(encoding).decompress().is_some();
                assert_eq!(is_curve_point(&encoding), expected, "{encoding:?}");
            }
        }
    }

    #[test]
    fn batch_passes_only_if_all_are_points() {
        let mut random = StdRng::seed_from_u64(3);
        let (mut points, others): (Vec<_>, Vec<_>) =
            ((0..600).map(|_| random.random::<[u8; 32]>())).partition(is_curve_point);
        assert!(are_curve_points(points.iter()));
        // Two values that are no squares have a square product.
        for (index, other) in others.iter().enumerate().take(points.len()) {
            let mut encodings = points.clone();
            (encodings[index], encodings[index / 2]) = (*other, *other);
            assert!(!are_curve_points(encodings.iter()), "index {index}");
        }
        let identity = EIGHT_TORSION[0].compress().0;
        points.extend([others[0]; 1].into_iter().chain([identity; 20]));
        assert!(!are_curve_points(points.iter()));
    }

    /// A random value almost never has a zero limb, or the low limbs of the modulus.
    #[test]
    fn values_with_special_limbs_match_eulers_criterion() {
        let to_integer =
            |limbs: [u64; 4]| BigUint::from_bytes_le(limbs.map(u64::to_le_bytes).as_flattened());
        let (modulus, mut random) = (to_integer(MODULUS), StdRng::seed_from_u64(2));
        for selection in 0..7usize.pow(4) {
            let value = std::array::from_fn(|index| {
                let limbs = [0, 1, 2, 1 << 63, u64::MAX, MODULUS[index], random.random()];
                limbs[selection / 7usize.pow(index as u32) % 7]
            });
            let power = to_integer(value).modpow(&(&modulus >> 1), &modulus);
            let expected = i8::try_from(power).unwrap_or(-1);
            assert_eq!(compute_jacobi_symbol(value), expected, "{value:x?}");
            for other in [value, [u64::MAX; 4]] {
                let expected = to_integer(value) * to_integer(other) + to_integer(other);
                let result = to_integer(multiply_add(&value, &other, other));
                assert_eq!(result % &modulus, expected % &modulus, "{value:x?}");
            }
        }
    }
}

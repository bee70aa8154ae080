//! Decides whether 32 bytes encode a point of the curve, without computing the point.
//!
//! A y coordinate has an x if `(y² - 1) / (d y² + 1)` is a square. A Jacobi symbol shows that several
//! times faster than the square root does (`journal/opening-accounts.md`).

use std::hint::select_unpredictable;

use crypto_bigint::{Limb, U256};

/// 2^255 - 19.
const MODULUS: [u64; 4] = [u64::MAX - 18, u64::MAX, u64::MAX, u64::MAX >> 1];
/// Products are reduced modulo 2^256 minus this value, which is twice the modulus.
const DOUBLE_MODULUS_OFFSET: Limb = Limb::from_u8(38);

/// Whether `encoding` decompresses under ZIP-215, which accepts any sign bit and an unreduced y.
pub fn is_curve_point(encoding: &[u8; 32]) -> bool {
    let multiply = |left: &U256, right: &U256| left.mul_mod_special(right, DOUBLE_MODULUS_OFFSET);
    let subtract = |left: &U256, right: &U256| left.sub_mod_special(right, DOUBLE_MODULUS_OFFSET);
    let mut y_bytes = *encoding;
    y_bytes[31] &= 0x7f;
    let y = U256::from_le_slice(&y_bytes);
    let y_squared = multiply(&y, &y);
    // With d = -121665 / 121666, this is the denominator times 121666², which is never zero.
    let denominator = subtract(
        &U256::from_u64(121_666 * 121_666),
        &multiply(&y_squared, &U256::from_u64(121_665 * 121_666)),
    );
    let product = multiply(&subtract(&y_squared, &U256::ONE), &denominator).to_le_bytes();
    let (limbs, _) = product.as_chunks();
    is_square(std::array::from_fn(|index| {
        u64::from_le_bytes(limbs[index])
    }))
}

/// Whether `value` is a square or zero modulo [`MODULUS`].
fn is_square(value: [u64; 4]) -> bool {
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
    symbol.b != [1, 0, 0, 0] || symbol.sign & 2 == 0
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
            assert_eq!(is_square(value), power <= BigUint::from(1u8), "{value:x?}");
        }
    }
}

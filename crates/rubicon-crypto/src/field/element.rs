//! Field elements that are always reduced.

use super::{Field, Words};
use crate::simd::{Arithmetic, MAX_LANE_COUNT, Row, Vector};

/// One reduced integer per lane.
///
/// `tests/bounds.rs` proves that each operation maps reduced values to reduced values without an
/// overflow. So any formula over this type is safe, at the cost of a reduction per addition.
#[derive(Clone, Copy)]
pub(crate) struct Element<F>(F);

impl<F: Field> Element<F> {
    /// `digits` must be below 2^51.
    #[inline(always)]
    pub fn from_constant(digits: [u64; 5]) -> Self {
        Self(F::from_constant(digits))
    }

    #[inline(always)]
    pub fn from_integer(value: u8) -> Self {
        Self(F::from_integer(value.into()))
    }

    /// Reads the low 255 bits of `words`.
    #[inline(always)]
    pub fn from_words(words: [F::Vector; 4]) -> Self {
        let mut digits = [words[0].keep_low_bits(51); 5];
        unroll!(index in [1, 2, 3] {
            let low_bits = 13 * index as u32;
            let high = words[index].keep_low_bits(51 - low_bits).shift_left(low_bits);
            digits[index] = words[index - 1].shift_right(64 - low_bits).add(high);
        });
        digits[4] = words[3].shift_right(12).keep_low_bits(51);
        Self(F::from_limbs(digits))
    }

    #[cfg(test)]
    pub fn from_bounds(bounds: F) -> Self {
        Self(bounds)
    }

    #[inline(always)]
    pub fn as_factor(&self) -> &F {
        &self.0
    }

    #[inline(always)]
    pub fn add(&self, other: &Self) -> Self {
        Self(self.0.add(&other.0).reduce())
    }

    #[inline(always)]
    pub fn subtract(&self, other: &Self) -> Self {
        Self(self.0.subtract(&other.0).reduce())
    }

    #[inline(always)]
    pub fn double(&self) -> Self {
        self.add(self)
    }

    #[inline(always)]
    pub fn multiply(&self, other: &Self) -> Self {
        Self(self.0.multiply(&other.0).reduce())
    }

    #[inline(always)]
    pub fn square(&self) -> Self {
        Self(self.0.square().reduce())
    }

    /// Takes from `other` the lanes whose bit is set in `lanes`.
    #[inline(always)]
    pub fn replace_lanes(&self, lanes: u8, other: &Self) -> Self {
        Self(self.0.replace_lanes(lanes, &other.0))
    }

    /// Returns one set bit for each lane in which both have the same residue.
    #[inline(always)]
    pub fn find_equal_lanes(&self, other: &Self) -> u8 {
        self.0.subtract(&other.0).find_zero_lanes()
    }

    /// Raises each of at most [`CHAIN_COUNT`] values to the power (p - 5) / 8 = 2^252 - 3.
    #[inline(always)]
    pub fn raise_to_root_exponent(powers: &mut [Self]) {
        /// Each step squares that many times, and multiplies by the value before the step with that index.
        /// The exponents are 2^n - 1 for n = 2, 4, 5, 10, 20, 25, 50, 100, 200 and 250, then the result.
        const STEPS: [(usize, usize); 11] = [
            (1, 0),
            (2, 1),
            (1, 0),
            (5, 3),
            (10, 4),
            (5, 3),
            (25, 6),
            (50, 7),
            (100, 8),
            (50, 7),
            (2, 0),
        ];
        let mut history = [[Self::from_integer(0); CHAIN_COUNT]; STEPS.len()];
        for (step, (square_count, factor_step)) in STEPS.into_iter().enumerate() {
            history[step][..powers.len()].copy_from_slice(powers);
            F::Vector::call_outlined(
                #[inline(always)]
                || {
                    for _ in 0..square_count {
                        for power in &mut *powers {
                            *power = power.square();
                        }
                    }
                    for (power, factor) in powers.iter_mut().zip(&history[factor_step]) {
                        *power = power.multiply(factor);
                    }
                },
            );
        }
    }

    /// Inverts `values` with one exponentiation. A zero becomes one, and affects no other value.
    #[inline(never)]
    pub fn invert_all(values: &mut [Self]) {
        F::Vector::call_outlined(
            #[inline(always)]
            || {
                let one = Self::from_integer(1);
                let (mut product, mut prefix_products) = (one, Vec::with_capacity(values.len()));
                for value in &mut *values {
                    *value = value.replace_lanes(value.0.find_zero_lanes(), &one);
                    prefix_products.push(product);
                    product = product.multiply(value);
                }
                // p - 2 = 8 (p - 5) / 8 + 3.
                let mut power = [product];
                Self::raise_to_root_exponent(&mut power);
                let root = power[0].square().square().multiply(&product);
                let mut inverse = root.square().multiply(&product);
                for (value, prefix_product) in values.iter_mut().zip(&prefix_products).rev() {
                    (*value, inverse) = (inverse.multiply(prefix_product), inverse.multiply(value));
                }
            },
        )
    }
}

/// The vectors that are exponentiated together, which hides the latency of a squaring.
pub(crate) const CHAIN_COUNT: usize = 4;

impl<F: Field<Vector: Vector>> Element<F> {
    /// Returns the canonical encoding of each lane.
    #[inline(always)]
    pub fn encode_lanes(&self) -> [Row; MAX_LANE_COUNT] {
        let digits: Words<F> = self.0.to_canonical_digits();
        let mut words = [F::Vector::splat(0); 4];
        unroll!(index in [0, 1, 2, 3] {
            let used_bits = 13 * index as u32;
            words[index] = digits[index].shift_right(used_bits).or(digits[index + 1].shift_left(51 - used_bits));
        });
        let mut rows = [Row::default(); MAX_LANE_COUNT];
        F::Vector::store_rows(
            words,
            #[inline(always)]
            |lane, row| rows[lane] = row,
        );
        rows
    }
}

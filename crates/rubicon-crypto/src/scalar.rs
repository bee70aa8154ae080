//! Integers modulo the group order L = 2^252 + c, as little-endian words.

const GROUP_ORDER: [u64; 4] = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60];
/// 2^256, 2^320 and so on up to 2^512, modulo L.
const WORD_WEIGHTS: [[u64; 4]; 5] = [
    [
        0xd6ec31748d98951d,
        0xc6ef5bf4737dcf70,
        0xfffffffffffffffe,
        0x0fffffffffffffff,
    ],
    [
        0x5812631a5cf5d3ed,
        0x93b8c838d39a5e06,
        0xb2106215d086329a,
        0x0ffffffffffffffe,
    ],
    [
        0x39822129a02a6271,
        0xb64a7f435e4fdd95,
        0x7ed9ce5a30a2c131,
        0x02106215d086329a,
    ],
    [
        0x79daf520a00acb65,
        0xe24babbe38d1d7a9,
        0xb399411b7c309a3d,
        0x0ed9ce5a30a2c131,
    ],
    [
        0xa40611e3449c0f01,
        0xd00e1ba768859347,
        0xceec73d217f5be65,
        0x0399411b7c309a3d,
    ],
];

/// A representative from 0 to 2L.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Scalar(pub [u64; 4]);

/// Adds `words * factor` to `sum`, modulo its size.
#[inline(always)]
pub(crate) fn add_multiple(sum: &mut [u64], words: &[u64], factor: u64) {
    let mut carry = 0;
    for (index, word) in sum.iter_mut().enumerate() {
        let other = words.get(index).copied().unwrap_or(0);
        (*word, carry) = other.carrying_mul_add(factor, *word, carry);
    }
}

/// Returns `words * factor`. `N` must be at least 2 more than the length of `words`.
#[inline(always)]
fn multiply_words<const N: usize>(words: &[u64], factor: u128) -> [u64; N] {
    let mut product = [0; N];
    add_multiple(&mut product[..=words.len()], words, factor as u64);
    add_multiple(
        &mut product[1..=words.len() + 1],
        words,
        (factor >> 64) as u64,
    );
    product
}

#[inline(always)]
fn subtract_words(mut left: [u64; 4], right: [u64; 4]) -> [u64; 4] {
    let mut borrow = false;
    for (word, other) in left.iter_mut().zip(right) {
        (*word, borrow) = word.borrowing_sub(other, borrow);
    }
    left
}

#[inline(always)]
fn decode_words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

impl Scalar {
    /// Returns `None` unless the value is below L.
    #[inline(always)]
    pub fn decode_canonical(bytes: &[u8; 32]) -> Option<Self> {
        let words = decode_words(bytes);
        (words.iter().rev().lt(GROUP_ORDER.iter().rev())).then_some(Self(words))
    }

    /// Returns the little-endian integer `digest` times `factor`.
    #[inline(always)]
    pub fn multiply_digest(digest: &[u8; 64], factor: u64) -> Self {
        let mut product = [0; 9];
        add_multiple(&mut product, &decode_words::<8>(digest), factor);
        Self::reduce_words(product)
    }

    /// `N` is 4 to 9.
    #[inline(always)]
    fn reduce_words<const N: usize>(words: [u64; N]) -> Self {
        let (low_words, high_words) = words.split_at(4);
        let mut sum = [0; 5];
        sum[..4].copy_from_slice(low_words);
        // Each of at most five multiples is below 2^316.
        for (word, word_weight) in high_words.iter().zip(&WORD_WEIGHTS) {
            add_multiple(&mut sum, word_weight, *word);
        }
        // 2^252 is -c modulo L, and `quotient * c` is below 2^193.
        let quotient = u128::from(sum[4]) << 4 | u128::from(sum[3] >> 60);
        let mut remainder = [sum[0], sum[1], sum[2], sum[3] & ((1 << 60) - 1)];
        add_multiple(&mut remainder, &GROUP_ORDER, 1);
        Self(subtract_words(
            remainder,
            multiply_words(&GROUP_ORDER[..2], quotient),
        ))
    }

    #[inline(always)]
    pub fn add(mut self, other: Self) -> Self {
        add_multiple(&mut self.0, &other.0, 1);
        Self::reduce_words(self.0)
    }

    /// Returns the words of the sum's residue, which is below L.
    #[inline(always)]
    pub fn add_canonically(mut self, other: Self) -> [u64; 4] {
        add_multiple(&mut self.0, &other.0, 1);
        let mut multiple = [0; 4];
        add_multiple(&mut multiple, &GROUP_ORDER, self.0[3] >> 60);
        let mut words = subtract_words(self.0, multiple);
        // The quotient was at most one too large.
        if words[3] >> 63 == 1 {
            add_multiple(&mut words, &GROUP_ORDER, 1);
        }
        words
    }

    #[inline(always)]
    pub fn negate(self) -> Self {
        let mut twice_order = [0; 4];
        add_multiple(&mut twice_order, &GROUP_ORDER, 2);
        Self(subtract_words(twice_order, self.0))
    }
}

/// A sum of up to 2^64 products, reduced only at the end.
#[derive(Clone, Copy, Default)]
pub(crate) struct ProductSum([u64; 6]);

impl ProductSum {
    #[inline(always)]
    pub fn add_product(&mut self, scalar: Scalar, factor: u64) {
        add_multiple(&mut self.0, &scalar.0, factor);
    }

    pub fn to_scalar(self) -> Scalar {
        Scalar::reduce_words(self.0)
    }
}

#[cfg(test)]
mod tests {
    use num_bigint::BigUint;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    fn to_integer(words: [u64; 4]) -> BigUint {
        BigUint::from_bytes_le(words.map(u64::to_le_bytes).as_flattened())
    }

    /// Draws words that mostly cause the longest chains of carries.
    fn draw_words<const N: usize>(rng: &mut StdRng) -> [u64; N] {
        let choice_count = rng.random_range(1..=4);
        std::array::from_fn(|_| [u64::MAX, 0, 1, rng.random()][rng.random_range(0..choice_count)])
    }

    #[test]
    fn arithmetic_matches_big_integers() {
        let (mut rng, order) = (StdRng::seed_from_u64(1), to_integer(GROUP_ORDER));
        let (mut sum, mut expected_sum) = (ProductSum::default(), BigUint::ZERO);
        for _ in 0..20_000 {
            let digest = draw_words::<8>(&mut rng).map(u64::to_le_bytes);
            let ([factor], digest) = (draw_words(&mut rng), digest.as_flattened());
            let product = Scalar::multiply_digest(digest.try_into().unwrap(), factor);
            let expected = BigUint::from_bytes_le(digest) * factor % &order;
            sum.add_product(product, factor);
            expected_sum += &expected * factor;
            for other in [sum.to_scalar(), product.negate(), Scalar::default()] {
                let expected = (&expected + to_integer(other.0)) % &order;
                assert_eq!(to_integer(product.add_canonically(other)), expected);
            }
            for (actual, expected) in [
                (sum.to_scalar().add(product), &expected_sum + &expected),
                (product.negate(), &order - &expected),
                (product, expected),
            ] {
                assert!(to_integer(actual.0) <= &order * 2u8);
                assert_eq!(to_integer(actual.0) % &order, expected % &order);
            }
        }
    }
}

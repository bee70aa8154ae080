//! A seeded ranking of accounts that takes no memory: a Feistel permutation with cycle walking.

use rand::RngExt;

use super::create_random;

const ROUND_COUNT: usize = 4;

/// A pseudo-random bijection between ranks and positions, both in `0..length`.
#[derive(Clone, Debug)]
pub(crate) struct Ranking {
    length: u32,
    half_bits: u32,
    round_keys: [u64; ROUND_COUNT],
}

impl Ranking {
    /// Creates the ranking named `set`. `length` must be positive.
    pub fn new(seed: u64, set: &str, length: u32) -> Self {
        Self {
            length,
            half_bits: (u32::BITS - length.leading_zeros()).div_ceil(2),
            round_keys: create_random(seed, &format!("ranking {set}"), 0).random(),
        }
    }

    /// Returns the position that has the zero-based `rank`.
    pub fn get_position(&self, rank: u32) -> u32 {
        self.permute(rank, self.round_keys)
    }

    /// Returns the zero-based rank of `position`.
    pub fn get_rank(&self, position: u32) -> u32 {
        let mut round_keys = self.round_keys;
        round_keys.reverse();
        self.permute(position, round_keys)
    }

    fn permute(&self, mut value: u32, round_keys: [u64; ROUND_COUNT]) -> u32 {
        let mask = (1 << self.half_bits) - 1;
        loop {
            let (mut left, mut right) = (value >> self.half_bits, value & mask);
            for key in round_keys {
                (left, right) = (right, left ^ (mix_bits(key ^ u64::from(right)) & mask));
            }
            value = (right << self.half_bits) | left;
            if value < self.length {
                return value;
            }
        }
    }
}

fn mix_bits(value: u64) -> u32 {
    let product = value.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((product ^ (product >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rank_and_position_are_inverse_permutations() {
        for length in [1, 2, 3, 64, 1000] {
            let ranking = Ranking::new(5, "payers", length);
            for rank in 0..length {
                let position = ranking.get_position(rank);
                assert!(position < length);
                assert_eq!(ranking.get_rank(position), rank);
            }
        }
    }

    #[test]
    fn different_sets_rank_different_accounts_first() {
        let find_first = |set| Ranking::new(5, set, u32::MAX).get_position(0);
        assert_ne!(find_first("payers"), find_first("payees"));
    }
}

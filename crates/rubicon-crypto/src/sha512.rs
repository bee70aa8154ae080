//! SHA-512 (FIPS 180-4) of one message per lane.

use crate::{
    BatchItem,
    simd::{MAX_LANE_COUNT, Vector},
};

const BLOCK_BYTES: usize = 128;
#[rustfmt::skip]
const INITIAL_STATE: [u64; 8] = [
    0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
    0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
];
#[rustfmt::skip]
const ROUND_CONSTANTS: [u64; 80] = [
    0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc,
    0x3956c25bf348b538, 0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118,
    0xd807aa98a3030242, 0x12835b0145706fbe, 0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2,
    0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235, 0xc19bf174cf692694,
    0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
    0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5,
    0x983e5152ee66dfab, 0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4,
    0xc6e00bf33da88fc2, 0xd5a79147930aa725, 0x06ca6351e003826f, 0x142929670a0e6e70,
    0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed, 0x53380d139d95b3df,
    0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
    0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30,
    0xd192e819d6ef5218, 0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8,
    0x19a4c116b8d2d0c8, 0x1e376c085141ab53, 0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8,
    0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373, 0x682e6ff3d6b2b8a3,
    0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
    0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b,
    0xca273eceea26619c, 0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178,
    0x06f067aa72176fba, 0x0a637dc5a2c898a6, 0x113f9804bef90dae, 0x1b710b35131c471b,
    0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc, 0x431d67c49c100d4c,
    0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
];

/// Computes `SHA-512(R || A || prefix || message)`, for one vector of items at a time.
pub(crate) struct ChallengeHasher<'a> {
    prefix: &'a [u8],
    lanes: [PaddedInput; MAX_LANE_COUNT],
    /// An input length whose last block has only padding, and that block's round inputs.
    padding: (usize, [u64; 80]),
}

#[derive(Default)]
struct PaddedInput {
    bytes: Vec<u8>,
    /// The length before the padding.
    length: usize,
}

impl PaddedInput {
    /// The prefix and the padding are kept from the last input of the same length.
    #[inline(always)]
    fn write_item(&mut self, prefix: &[u8], item: &BatchItem<'_>) {
        let message_offset = 64 + prefix.len();
        if self.length != message_offset + item.message.len() {
            self.length = message_offset + item.message.len();
            let bit_count = (8 * self.length as u128).to_be_bytes();
            let padded_length = (self.length + 1 + bit_count.len()).next_multiple_of(BLOCK_BYTES);
            self.bytes.clear();
            self.bytes.resize(padded_length - bit_count.len(), 0);
            self.bytes.extend_from_slice(&bit_count);
            self.bytes[64..message_offset].copy_from_slice(prefix);
            self.bytes[self.length] = 0x80;
        }
        self.bytes[..32].copy_from_slice(&item.signature[..32]);
        self.bytes[32..64].copy_from_slice(&item.public_key);
        self.bytes[message_offset..self.length].copy_from_slice(item.message);
    }

    #[inline(always)]
    fn as_blocks(&self) -> &[[u8; BLOCK_BYTES]] {
        self.bytes.as_chunks().0
    }
}

impl<'a> ChallengeHasher<'a> {
    pub fn new(prefix: &'a [u8]) -> Self {
        Self {
            prefix,
            lanes: Default::default(),
            padding: (0, [0; 80]),
        }
    }

    /// Returns the digests of `items`, which must not be empty or exceed the lanes.
    #[inline(never)]
    pub fn hash_items<V: Vector>(&mut self, items: &[BatchItem<'_>]) -> [[u8; 64]; MAX_LANE_COUNT] {
        V::call_outlined(
            #[inline(always)]
            || {
                for (lane, input) in self.lanes[..V::LANE_COUNT].iter_mut().enumerate() {
                    input.write_item(self.prefix, &items[lane.min(items.len() - 1)]);
                }
                self.hash_lanes::<V>()
            },
        )
    }

    /// A lane whose input has ended hashes zeros, and its later states are ignored.
    #[inline(always)]
    fn hash_lanes<V: Vector>(&mut self) -> [[u8; 64]; MAX_LANE_COUNT] {
        let (lanes, mut digests) = (&self.lanes[..V::LANE_COUNT], [[0; 64]; MAX_LANE_COUNT]);
        let mut state = [V::splat(0); 8];
        unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] { state[index] = V::splat(INITIAL_STATE[index]) });
        let length = lanes[0].length;
        let are_lengths_equal = lanes.iter().all(|lane| lane.length == length);
        let block_count = (lanes.iter()).fold(0, |count, lane| lane.as_blocks().len().max(count));
        for block_index in 0..block_count {
            if are_lengths_equal && block_index * BLOCK_BYTES >= length {
                // That is half of the blocks of a payment.
                if self.padding.0 != length {
                    self.padding = (length, expand_block(&lanes[0].as_blocks()[block_index]));
                }
                compress_constant_block(&mut state, &self.padding.1);
            } else {
                let mut schedule = [V::splat(0); 16];
                for (row, words) in schedule.as_chunks_mut().0.iter_mut().enumerate() {
                    *words = swap_bytes(V::load_rows(
                        #[inline(always)]
                        |lane| {
                            let block = lanes[lane].as_blocks().get(block_index);
                            &block.unwrap_or(&[0; BLOCK_BYTES]).as_chunks().0[row]
                        },
                    ));
                }
                compress_block(&mut state, schedule);
            }
            if are_lengths_equal && block_index + 1 < block_count {
                continue;
            }
            for (row, words) in state.as_chunks().0.iter().enumerate() {
                V::store_rows(
                    swap_bytes(*words),
                    #[inline(always)]
                    |lane, bytes| {
                        if block_index < lanes[lane].as_blocks().len() {
                            digests[lane].as_chunks_mut().0[row] = bytes;
                        }
                    },
                );
            }
        }
        digests
    }
}

/// Returns the message schedule of `block` plus the round constants.
fn expand_block(block: &[u8; BLOCK_BYTES]) -> [u64; 80] {
    let mut schedule = [0; 80];
    for (word, bytes) in schedule.iter_mut().zip(block.as_chunks().0) {
        *word = u64::from_be_bytes(*bytes);
    }
    for index in 16..80 {
        let (early, late) = (schedule[index - 15], schedule[index - 2]);
        let sigma_0 = early.rotate_right(1) ^ early.rotate_right(8) ^ early >> 7;
        let sigma_1 = late.rotate_right(19) ^ late.rotate_right(61) ^ late >> 6;
        let terms = [sigma_0, sigma_1, schedule[index - 7]];
        schedule[index] = (terms.into_iter()).fold(schedule[index - 16], u64::wrapping_add);
    }
    std::array::from_fn(|index| schedule[index].wrapping_add(ROUND_CONSTANTS[index]))
}

#[inline(always)]
fn compress_constant_block<V: Vector>(state: &mut [V; 8], round_inputs: &[u64; 80]) {
    let mut variables = *state;
    for inputs in round_inputs.as_chunks::<8>().0 {
        unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] { variables = run_round(variables, V::splat(inputs[index])) });
    }
    unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] { state[index] = state[index].add(variables[index]) });
}

#[inline(always)]
fn swap_bytes<V: Vector>(mut words: [V; 4]) -> [V; 4] {
    for word in &mut words {
        let swapped = word.rotate_right(32);
        let odd_bytes = swapped
            .rotate_halves_right(8)
            .and(V::splat(0xff00_ff00_ff00_ff00));
        *word = (swapped
            .rotate_halves_right(24)
            .and(V::splat(0x00ff_00ff_00ff_00ff)))
        .or(odd_bytes);
    }
    words
}

#[inline(always)]
fn compress_block<V: Vector>(state: &mut [V; 8], mut schedule: [V; 16]) {
    let mut variables = *state;
    for (pass, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15] {
            if pass > 0 {
                let (early, late) = (schedule[(index + 1) % 16], schedule[(index + 14) % 16]);
                let sigma_0 = early.rotate_right(1).xor(early.rotate_right(8)).xor(early.shift_right(7));
                let sigma_1 = late.rotate_right(19).xor(late.rotate_right(61)).xor(late.shift_right(6));
                schedule[index] = schedule[index].add(sigma_0).add(schedule[(index + 9) % 16]).add(sigma_1);
            }
            variables = run_round(variables, schedule[index].add(V::splat(constants[index])));
        });
    }
    for (word, variable) in state.iter_mut().zip(&variables) {
        *word = word.add(*variable);
    }
}

#[inline(always)]
fn run_round<V: Vector>([a, b, c, d, e, f, g, h]: [V; 8], input: V) -> [V; 8] {
    let sum_0 = a
        .rotate_right(28)
        .xor(a.rotate_right(34))
        .xor(a.rotate_right(39));
    let sum_1 = e
        .rotate_right(14)
        .xor(e.rotate_right(18))
        .xor(e.rotate_right(41));
    let choice = f.xor(g).and(e).xor(g);
    let majority = a.xor(b).and(c).xor(a.and(b));
    let shared = h.add(input).add(choice).add(sum_1);
    [
        shared.add(sum_0).add(majority),
        a,
        b,
        c,
        d.add(shared),
        e,
        f,
        g,
    ]
}

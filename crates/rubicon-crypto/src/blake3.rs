//! BLAKE3 of one message per 32-bit half of a lane.
//!
//! The library hashes many inputs at once only if they consist of whole blocks.

use crate::simd::{MAX_LANE_COUNT, Vector};

const BLOCK_BYTES: usize = blake3::BLOCK_LEN;
const MAX_MESSAGE_COUNT: usize = 2 * MAX_LANE_COUNT;
const IV: [u32; 8] = [
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
];
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const CHUNK_START: u32 = 1;
const CHUNK_END_AND_ROOT: u32 = 2 | 8;

/// Returns `BLAKE3(prefix || message)` for each message.
pub(crate) fn hash_messages<V: Vector>(prefix: &[u8], messages: &[&[u8]]) -> Vec<[u8; 32]> {
    let (mut digests, mut buffer) = (vec![[0; 32]; messages.len()], Vec::new());
    let (width, mut buffered_lengths) = (2 * V::LANE_COUNT, None);
    for (messages, digests) in messages.chunks(width).zip(digests.chunks_mut(width)) {
        let mut lengths = [0; MAX_MESSAGE_COUNT];
        for (length, message) in lengths.iter_mut().zip(messages) {
            *length = prefix.len() + message.len();
        }
        let stride = lengths
            .into_iter()
            .fold(1, usize::max)
            .next_multiple_of(BLOCK_BYTES);
        if stride > blake3::CHUNK_LEN || messages.len() == 1 {
            for (digest, message) in digests.iter_mut().zip(messages) {
                *digest = blake3::Hasher::new()
                    .update(prefix)
                    .update(message)
                    .finalize()
                    .into();
            }
            continue;
        }
        // With the same lengths, the prefixes and the padding are still there.
        if buffered_lengths.replace(lengths) != Some(lengths) {
            buffer.clear();
            buffer.resize(width * stride, 0);
            for padded in buffer.chunks_exact_mut(stride) {
                padded[..prefix.len()].copy_from_slice(prefix);
            }
        }
        for (padded, message) in buffer.chunks_exact_mut(stride).zip(messages) {
            padded[prefix.len()..][..message.len()].copy_from_slice(message);
        }
        V::call_outlined(
            #[inline(always)]
            || hash_chunks::<V>(buffer.as_chunks().0, &lengths, digests),
        );
    }
    digests
}

/// `blocks` has equally many blocks for each half lane. The states after a message's end are ignored.
#[inline(always)]
fn hash_chunks<V: Vector>(
    blocks: &[[u8; BLOCK_BYTES]],
    lengths: &[usize; MAX_MESSAGE_COUNT],
    digests: &mut [[u8; 32]],
) {
    let block_count = blocks.len() / (2 * V::LANE_COUNT);
    let lengths = lengths.map(|length| length as u32);
    let last_blocks = lengths.map(|length| length.saturating_sub(1) / BLOCK_BYTES as u32);
    let mut initial = [V::splat(0); 8];
    for (vector, word) in initial.iter_mut().zip(IV) {
        *vector = V::splat(u64::from(word) << 32 | u64::from(word));
    }
    let mut chaining = initial;
    for block in 0..block_count as u32 {
        let (mut block_lengths, mut flags) = ([0; MAX_MESSAGE_COUNT], [0; MAX_MESSAGE_COUNT]);
        for index in 0..MAX_MESSAGE_COUNT {
            let length = lengths[index].saturating_sub(block * BLOCK_BYTES as u32);
            block_lengths[index] = length.min(BLOCK_BYTES as u32);
            flags[index] = u32::from(block == 0) * CHUNK_START
                + u32::from(block == last_blocks[index]) * CHUNK_END_AND_ROOT;
        }
        let mut message = [V::splat(0); 16];
        for (row, words) in message.as_chunks_mut().0.iter_mut().enumerate() {
            *words = load_words(|index| {
                &blocks[index * block_count + block as usize].as_chunks().0[row]
            });
        }
        let mut state = [V::splat(0); 16];
        state[..8].copy_from_slice(&chaining);
        state[8..12].copy_from_slice(&initial[..4]);
        (state[14], state[15]) = (join_halves(&block_lengths), join_halves(&flags));
        chaining = compress_block(state, message);
        if last_blocks[..digests.len()].contains(&block) {
            store_words(
                &chaining,
                #[inline(always)]
                |index, digest| {
                    if index < digests.len() && block == last_blocks[index] {
                        digests[index] = digest;
                    }
                },
            );
        }
    }
}

/// Loads one word per message.
#[inline(always)]
fn join_halves<V: Vector>(words: &[u32; MAX_MESSAGE_COUNT]) -> V {
    let (low, high) = words[..2 * V::LANE_COUNT].split_at(V::LANE_COUNT);
    V::widen_lanes(low).or(V::widen_lanes(high).shift_left(32))
}

/// Transposes each 2 x 2 matrix of halves.
#[inline(always)]
fn transpose_halves<V: Vector>(first: V, second: V) -> (V, V) {
    let high_mask = V::splat(u64::MAX << 32);
    (
        first.keep_low_bits(32).or(second.shift_left(32)),
        first.shift_right(32).or(second.and(high_mask)),
    )
}

/// Loads eight words per message. The first `LANE_COUNT` messages use the low halves.
#[inline(always)]
fn load_words<'a, V: Vector>(get_row: impl Fn(usize) -> &'a [u8; 32]) -> [V; 8] {
    let low = V::load_rows(&get_row);
    let high = V::load_rows(|lane| get_row(V::LANE_COUNT + lane));
    let mut words = [V::splat(0); 8];
    unroll!(index in [0, 1, 2, 3] { (words[2 * index], words[2 * index + 1]) = transpose_halves(low[index], high[index]) });
    words
}

/// The inverse of [`load_words`].
#[inline(always)]
fn store_words<V: Vector>(words: &[V; 8], mut set_row: impl FnMut(usize, [u8; 32])) {
    let [mut low, mut high] = [[V::splat(0); 4]; 2];
    unroll!(index in [0, 1, 2, 3] { (low[index], high[index]) = transpose_halves(words[2 * index], words[2 * index + 1]) });
    V::store_rows(low, &mut set_row);
    V::store_rows(high, |lane, row| set_row(V::LANE_COUNT + lane, row));
}

#[inline(always)]
fn compress_block<V: Vector>(mut state: [V; 16], mut message: [V; 16]) -> [V; 8] {
    unroll!(_round in [0, 1, 2, 3, 4, 5, 6] {
        // Mixes the columns, then the diagonals.
        unroll!(slope in [0, 1] { unroll!(column in [0, 1, 2, 3] {
            let indices = [column, 4 + (column + slope) % 4, 8 + (column + 2 * slope) % 4, 12 + (column + 3 * slope) % 4];
            mix_words(&mut state, indices, message[8 * slope + 2 * column], [16, 12]);
            mix_words(&mut state, indices, message[8 * slope + 2 * column + 1], [8, 7]);
        });});
        let previous = message;
        for (word, index) in message.iter_mut().zip(&PERMUTATION) {
            *word = previous[*index];
        }
    });
    let mut output = [V::splat(0); 8];
    unroll!(index in [0, 1, 2, 3, 4, 5, 6, 7] { output[index] = state[index].xor(state[index + 8]) });
    output
}

/// Half of the function G.
#[inline(always)]
fn mix_words<V: Vector>(
    state: &mut [V; 16],
    [a, b, c, d]: [usize; 4],
    input: V,
    rotations: [u32; 2],
) {
    state[a] = state[a].add_halves(input).add_halves(state[b]);
    state[d] = state[d].xor(state[a]).rotate_halves_right(rotations[0]);
    state[c] = state[c].add_halves(state[d]);
    state[b] = state[b].xor(state[c]).rotate_halves_right(rotations[1]);
}

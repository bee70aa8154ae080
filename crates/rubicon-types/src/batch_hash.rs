//! BLAKE3 of many inputs at once, one per SIMD lane.
//!
//! `hash_many` is outside the library's stable API, so tests compare it with `blake3::hash`.

use blake3::{
    CHUNK_LEN, IncrementCounter,
    hazmat::{self, HasherExt},
    platform::Platform,
};

use crate::Hash;

const BLAKE3_IV: [u32; 8] = [
    0x6A09_E667,
    0xBB67_AE85,
    0x3C6E_F372,
    0xA54F_F53A,
    0x510E_527F,
    0x9B05_688C,
    0x1F83_D9AB,
    0x5BE0_CD19,
];
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
/// From this size, one input fills the lanes by itself.
const LARGE_INPUT_BYTES: usize = 32 * CHUNK_LEN;

/// Hashes each of `inputs` as chunk number `chunk_index` of its message.
#[inline]
fn hash_chunks<const N: usize>(
    inputs: &[&[u8; N]],
    chunk_index: usize,
    end_flags: u8,
    outputs: &mut [[u8; 32]],
) {
    const { assert!(N > 0 && N.is_multiple_of(64) && N <= CHUNK_LEN) };
    Platform::detect().hash_many(
        inputs,
        &BLAKE3_IV,
        chunk_index as u64,
        IncrementCounter::No,
        0,
        CHUNK_START,
        end_flags,
        outputs[..inputs.len()].as_flattened_mut(),
    );
}

/// Writes `BLAKE3(block)` for each of `blocks` to the start of `outputs`. `N` must be a multiple
/// of 64, at most 1,024.
#[inline]
pub fn hash_blocks_into<const N: usize>(blocks: &[&[u8; N]], outputs: &mut [[u8; 32]]) {
    hash_chunks(blocks, 0, CHUNK_END | ROOT, outputs);
}

/// Computes `BLAKE3(input)` for each of `inputs`. It is fastest with many inputs of a few KiB.
pub(crate) fn hash_inputs(inputs: &[&[u8]]) -> Vec<Hash> {
    let is_batched = |input: &[u8]| (CHUNK_LEN + 1..LARGE_INPUT_BYTES).contains(&input.len());
    let mut chunk_hashes = vec![Vec::new(); inputs.len()];
    let mut outputs = vec![[0; 32]; inputs.len()];
    for chunk_index in 0.. {
        let (chunks, lists): (Vec<&[u8; CHUNK_LEN]>, Vec<_>) =
            (inputs.iter().zip(&mut chunk_hashes))
                .filter(|(input, _)| is_batched(input))
                .filter_map(|(input, list)| Some((input.as_chunks().0.get(chunk_index)?, list)))
                .unzip();
        if chunks.is_empty() {
            break;
        }
        hash_chunks(&chunks, chunk_index, CHUNK_END, &mut outputs);
        (lists.into_iter().zip(&outputs)).for_each(|(list, output)| list.push(*output));
    }
    let finish = |(input, chunk_hashes): (&&[u8], _)| match is_batched(input) {
        true => finish_input(input, chunk_hashes),
        false => Hash::of(input),
    };
    inputs.iter().zip(chunk_hashes).map(finish).collect()
}

/// The hash of `input`, which is longer than one chunk, from those of its whole chunks.
fn finish_input(input: &[u8], mut chunk_hashes: Vec<[u8; 32]>) -> Hash {
    let offset = chunk_hashes.len() * CHUNK_LEN;
    if offset < input.len() {
        let mut hasher = blake3::Hasher::new();
        hasher.set_input_offset(offset as u64);
        chunk_hashes.push(hasher.update(&input[offset..]).finalize_non_root());
    }
    let [left, right] = hash_subtrees(&chunk_hashes);
    Hash(hazmat::merge_subtrees_root(&left, &right, hazmat::Mode::Hash).into())
}

/// The two children of BLAKE3's tree over `chunk_hashes`, of which there must be at least two.
fn hash_subtrees(chunk_hashes: &[[u8; 32]]) -> [[u8; 32]; 2] {
    let (left, right) = chunk_hashes.split_at(chunk_hashes.len().next_power_of_two() / 2);
    [left, right].map(|hashes| match hashes {
        [hash] => *hash,
        _ => {
            let [left, right] = hash_subtrees(hashes);
            hazmat::merge_subtrees_non_root(&left, &right, hazmat::Mode::Hash)
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batched_hashes_equal_the_librarys_around_every_chunk_boundary() {
        let mut bytes = vec![0; 36 * CHUNK_LEN];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let list_inputs = |chunk_count: usize| {
            [0, 1, 64, CHUNK_LEN - 1]
                .map(|extra| &bytes[chunk_count..][..chunk_count * CHUNK_LEN + extra])
        };
        let inputs = Vec::from_iter((0..34).flat_map(list_inputs));
        let expected = Vec::from_iter(inputs.iter().map(|input| Hash::of(input)));
        assert_eq!(hash_inputs(&inputs), expected);
    }
}

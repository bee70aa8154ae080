//! BLAKE3 of many inputs at once, one per SIMD lane.
//!
//! `hash_many` is outside the library's stable API, so tests compare it with `blake3::hash`.

use blake3::{CHUNK_LEN, IncrementCounter, hazmat::HasherExt, platform::Platform};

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
const PARENT: u8 = 4;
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
    let mut hashes = vec![Hash::ZERO; inputs.len()];
    // For each batched input: its index, and the range of its current level in `nodes`.
    let (mut trees, mut nodes) = (Vec::with_capacity(inputs.len()), Vec::new());
    for (index, input) in inputs.iter().enumerate() {
        if !(CHUNK_LEN + 1..LARGE_INPUT_BYTES).contains(&input.len()) {
            hashes[index] = Hash::of(input);
            continue;
        }
        let (start, (chunks, tail)) = (nodes.len(), input.as_chunks::<CHUNK_LEN>());
        nodes.resize(start + chunks.len(), [0; 32]);
        if !tail.is_empty() {
            let mut hasher = blake3::Hasher::new();
            hasher.set_input_offset(size_of_val(chunks) as u64);
            nodes.push(hasher.update(tail).finalize_non_root());
        }
        trees.push((index, start..nodes.len()));
    }

    let (mut chunks, mut targets) = (Vec::new(), Vec::new());
    let mut outputs = vec![[0; 32]; nodes.len()];
    for chunk_index in 0..LARGE_INPUT_BYTES / CHUNK_LEN {
        for (index, range) in &trees {
            if let Some(chunk) = inputs[*index].as_chunks::<CHUNK_LEN>().0.get(chunk_index) {
                chunks.push(chunk);
                targets.push(range.start + chunk_index);
            }
        }
        hash_chunks(&chunks, chunk_index, CHUNK_END, &mut outputs);
        (targets.drain(..).zip(&outputs)).for_each(|(target, output)| nodes[target] = *output);
        chunks.clear();
    }

    // BLAKE3's tree pairs each level from the left, and moves an odd last node up unchanged.
    while trees.iter().any(|(_, range)| range.len() > 2) {
        let levels = trees.iter().map(|(_, range)| &nodes[range.clone()]);
        hash_parents(levels.filter(|level| level.len() > 2), 0, &mut outputs);
        let mut parents = outputs.iter();
        for (_, range) in trees.iter_mut().filter(|(_, range)| range.len() > 2) {
            let (level, pair_count) = (&mut nodes[range.clone()], range.len() / 2);
            level[pair_count] = level[level.len() - 1];
            (level[..pair_count].iter_mut().zip(&mut parents))
                .for_each(|(node, parent)| *node = *parent);
            range.end -= pair_count;
        }
    }
    let levels = trees.iter().map(|(_, range)| &nodes[range.clone()]);
    hash_parents(levels, ROOT, &mut outputs);
    (trees.iter().zip(outputs)).for_each(|((index, _), root)| hashes[*index] = Hash(root));
    hashes
}

/// Writes the parent of each pair of nodes in each of `levels` to `outputs`.
fn hash_parents<'a>(
    levels: impl Iterator<Item = &'a [[u8; 32]]>,
    flags: u8,
    outputs: &mut [[u8; 32]],
) {
    let pairs = Vec::from_iter(levels.flat_map(|level| level.as_flattened().as_chunks::<64>().0));
    let outputs = outputs[..pairs.len()].as_flattened_mut();
    let (counter, flags) = (IncrementCounter::No, PARENT | flags);
    Platform::detect().hash_many(&pairs, &BLAKE3_IV, 0, counter, flags, 0, 0, outputs);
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

//! Compares Merkle layouts by the time to rehash the paths of one block's changed accounts.
//!
//! `cargo run --release -p rubicon-engine --example tree_layouts`

use std::{hint::black_box, time::Instant};

use rubicon_types::{Hash, merkle::hash_blocks};

const LEAF_BYTES: usize = 64;
const BATCH_LENGTH: usize = 64;

/// Hashes the `N`-byte blocks of `input` at `indexes` into the same indexes of `output`.
fn hash_level<const N: usize>(
    input: &[u8],
    output: &mut [u8],
    indexes: &[usize],
    is_batched: bool,
) {
    let (blocks, nodes) = (input.as_chunks::<N>().0, output.as_chunks_mut::<32>().0);
    for batch in indexes.chunks(BATCH_LENGTH) {
        let inputs: Vec<[u8; N]> = batch.iter().map(|&index| blocks[index]).collect();
        let hashes = match is_batched {
            true => hash_blocks(&inputs),
            false => inputs.iter().map(|input| Hash::of(input)).collect(),
        };
        batch
            .iter()
            .zip(hashes)
            .for_each(|(&index, hash)| nodes[index] = hash.0);
    }
}

/// Bottom nodes hash `BOTTOM` bytes of leaves, and the others `PARENT` bytes of children.
fn measure_layout<const BOTTOM: usize, const PARENT: usize>(
    account_count: usize,
    changed_count: u64,
    is_batched: bool,
) {
    let mut levels = vec![vec![
        1u8;
        (account_count * LEAF_BYTES).next_multiple_of(BOTTOM)
    ]];
    let mut node_count = levels[0].len() / BOTTOM;
    while node_count > 1 {
        levels.push(vec![1; (node_count * 32).next_multiple_of(PARENT)]);
        node_count = (node_count * 32).div_ceil(PARENT);
    }
    levels.push(vec![1; 32]);
    let mut eviction_buffer = vec![0u8; 96 << 20];
    let time_update = |round: u64| {
        let draw_index = |index: u64| {
            let random = u32::from_le_bytes(
                *Hash::of_value("index", &(round, index))
                    .0
                    .first_chunk()
                    .expect("32 bytes"),
            );
            random as usize % account_count * LEAF_BYTES / BOTTOM
        };
        let mut indexes: Vec<usize> = (0..changed_count).map(draw_index).collect();
        indexes.sort_unstable();
        black_box(&mut eviction_buffer)
            .iter_mut()
            .step_by(64)
            .for_each(|byte| *byte = byte.wrapping_add(1));
        let start = Instant::now();
        for level in 1..levels.len() {
            indexes.dedup();
            let (below, above) = levels.split_at_mut(level);
            let hash = if level == 1 {
                hash_level::<BOTTOM>
            } else {
                hash_level::<PARENT>
            };
            hash(&below[level - 1], &mut above[0], &indexes, is_batched);
            indexes.iter_mut().for_each(|index| *index /= PARENT / 32);
        }
        start.elapsed()
    };
    let mut times: Vec<_> = (0..21).map(time_update).collect();
    times.sort_unstable();
    println!(
        "{} leaves per node, arity {:2}, batched {is_batched:5}: {:4} ns per change, {:2} bytes per account, proof {} bytes",
        BOTTOM / LEAF_BYTES,
        PARENT / 32,
        times[times.len() / 2].as_nanos() / u128::from(changed_count),
        levels[1..].iter().map(Vec::len).sum::<usize>() / account_count,
        BOTTOM - LEAF_BYTES + (levels.len() - 2) * (PARENT - 32),
    );
}

fn main() {
    for (account_count, changed_count) in [(78_000, 4_800), (780_000, 4_800), (1_000_000, 120_000)]
    {
        println!("{changed_count} changes in {account_count} accounts:");
        measure_layout::<64, 64>(account_count, changed_count, false);
        measure_layout::<64, 64>(account_count, changed_count, true);
        measure_layout::<64, 128>(account_count, changed_count, true);
        measure_layout::<128, 128>(account_count, changed_count, true);
        measure_layout::<256, 256>(account_count, changed_count, true);
        measure_layout::<128, 512>(account_count, changed_count, true);
    }
}

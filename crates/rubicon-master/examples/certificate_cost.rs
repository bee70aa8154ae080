//! Prints the one-core cost of certifying blocks with tick votes.
//!
//! `cargo run --release -p rubicon-master --example certificate_cost`

use std::{hint::black_box, time::Instant};

use rubicon_master::{BlockKey, Committees, MasterState, Mempool, VoteSigner};
use rubicon_types::{Hash, VoteScheme, encode};

#[allow(dead_code)]
#[path = "../tests/master/fixture.rs"]
mod fixture;

const SHARD_COUNT: u8 = 64;

/// The fastest of nine runs.
fn measure_ms<T>(mut operation: impl FnMut() -> T) -> f64 {
    let measure_once = |_| {
        let started_at = Instant::now();
        black_box(operation());
        started_at.elapsed().as_secs_f64() * 1e3
    };
    (0..9).map(measure_once).fold(f64::INFINITY, f64::min)
}

/// Prints the cost of certifying `tick_count` ticks in one master block. Each block misses 1% of the
/// validators, and the owners of `split_count` shards give each validator a different block.
fn print_tick_costs(
    validator_count: u16,
    shards_per_process: usize,
    split_count: u8,
    tick_count: usize,
) {
    let genesis = fixture::create_genesis(SHARD_COUNT.into(), validator_count, VoteScheme::Ed25519);
    let (epoch, state) = (genesis.first_epoch(), MasterState::genesis(&genesis));
    let (committees, mut mempool) = (Committees::new(&epoch), Mempool::new(&genesis));
    let mut hashes = Vec::new();
    for (owner, entry) in (0..).zip(&state.shards) {
        let mut header = entry.header.clone();
        for tick in 1..=tick_count as u64 {
            header = fixture::create_child(&header, tick, 0);
            hashes.extend(mempool.insert_header(&epoch.config, owner, header.clone(), 0));
        }
    }
    let mut votes = Vec::new();
    for validator in 0..validator_count {
        let signer = VoteSigner::new(&epoch, &fixture::create_validator_key(validator));
        let select_block = |&(shard, hash): &BlockKey| {
            let random = Hash::of_value("example", &(validator, hash));
            (random.0[0] >= 3).then_some((shard, if shard.0 < split_count { random } else { hash }))
        };
        let lists = hashes
            .chunks(shards_per_process * tick_count)
            .map(|chunk| chunk.iter().filter_map(select_block).collect());
        votes.extend(lists.map(|blocks| signer.sign_tick_vote(validator, blocks)));
    }
    votes.retain(|vote| !vote.blocks.is_empty());
    let build_block = || {
        let mut mempool = mempool.clone();
        for batch in votes.chunks(8) {
            assert!(committees.verify_tick_votes(batch));
            for vote in batch {
                mempool.insert_tick_vote(&epoch.config, vote.clone(), [], 0);
            }
        }
        mempool.build_block(&epoch.config, &state, 1).0
    };
    let block = build_block();
    println!(
        "| {validator_count} | {shards_per_process} | {split_count} | {tick_count} | {} | {} | {:.1} | {:.1} | {} |",
        votes.len(),
        block.headers.len(),
        measure_ms(build_block),
        measure_ms(|| committees
            .verify_bundle(&block)
            .expect("the bundle is valid")),
        encode(&block.tick_votes).len()
    );
}

fn main() {
    println!(
        "| Committee | Shards per process | Split shards | Ticks | Tick votes | Certified | Leader (ms) | Voter (ms) | Bytes |"
    );
    println!("|---|---|---|---|---|---|---|---|---|");
    for (validator_count, shards_per_process, split_count, tick_count) in [
        (4, 64, 0, 1),
        (150, 64, 0, 1),
        (150, 64, 0, 2),
        (150, 64, 0, 4),
        (150, 64, 1, 1),
        (150, 64, 16, 1),
        (23, 2, 0, 1),
        (23, 1, 0, 1),
    ] {
        print_tick_costs(validator_count, shards_per_process, split_count, tick_count);
    }
}

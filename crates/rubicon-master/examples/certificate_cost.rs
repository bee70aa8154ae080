//! Prints the one-core cost of each step of certification, by scheme and committee size.
//!
//! `cargo run --release -p rubicon-master --example certificate_cost`

use std::{hint::black_box, time::Instant};

use rubicon_master::{
    CertifiedHeader, Committees, MasterState, Mempool, Vote, VoteCollector, VoteSigner,
};
use rubicon_types::{Hash, Header, ShardId, VoteScheme, encode};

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

fn collect_votes(
    committees: &Committees,
    header: &Header,
    votes: &[(u16, Vote)],
) -> CertifiedHeader {
    let mut collector = VoteCollector::new(committees, header);
    let certificate = votes
        .iter()
        .find_map(|(validator, vote)| collector.add(*validator, vote.clone()));
    CertifiedHeader {
        header: header.clone(),
        certificate: certificate.expect("all votes are valid"),
        certified_at_ms: 0,
    }
}

fn print_costs(scheme: VoteScheme, validator_count: u16) {
    let genesis = fixture::create_genesis(SHARD_COUNT.into(), validator_count, scheme);
    let committees = Committees::new(&genesis.first_epoch());
    let signers: Vec<_> = (0..validator_count)
        .map(|index| {
            VoteSigner::new(
                &genesis.first_epoch(),
                &fixture::create_validator_key(index),
            )
        })
        .collect();
    let sign_votes = |header: &Header| -> Vec<_> {
        let validators =
            (0..validator_count).map(|index| (index + u16::from(header.shard.0)) % validator_count);
        validators
            .map(|validator| (validator, signers[usize::from(validator)].sign(header)))
            .collect()
    };
    let headers: Vec<_> = (0..SHARD_COUNT)
        .map(|shard| fixture::create_child(&genesis.get_header(ShardId(shard)), 1, 0))
        .collect();
    let certified: Vec<_> = headers
        .iter()
        .map(|header| collect_votes(&committees, header, &sign_votes(header)))
        .collect();
    let votes = sign_votes(&headers[0]);
    println!(
        "| {scheme:?} | {validator_count} | {:.3} | {:.2} | {:.1} | {:.1} | {} |",
        measure_ms(|| signers[0].sign(&headers[0])),
        measure_ms(|| collect_votes(&committees, &headers[0], &votes)),
        measure_ms(|| committees
            .verify_certificates(&certified)
            .expect("the batch is valid")),
        measure_ms(|| certified
            .iter()
            .all(|entry| committees.verify_certificates([entry]).is_ok())),
        certified
            .iter()
            .map(|entry| encode(&entry.certificate).len())
            .sum::<usize>()
    );
}

/// Prints the cost of certifying one tick with tick votes. Each block misses 1% of the
/// validators, and the owners of `split_count` shards give each validator a different block.
fn print_tick_costs(validator_count: u16, shards_per_process: usize, split_count: u8) {
    let genesis = fixture::create_genesis(SHARD_COUNT.into(), validator_count, VoteScheme::Ed25519);
    let (epoch, state) = (genesis.first_epoch(), MasterState::genesis(&genesis));
    let (committees, mut mempool) = (Committees::new(&epoch), Mempool::new(&genesis));
    let mut hashes = Vec::new();
    for (owner, entry) in (0..).zip(&state.shards) {
        let header = fixture::create_child(&entry.header, 1, 0);
        hashes.push((header.shard, header.hash()));
        mempool.insert_header(&epoch.config, owner, header, 0);
    }
    let mut votes = Vec::new();
    for validator in 0..validator_count {
        let signer = VoteSigner::new(&epoch, &fixture::create_validator_key(validator));
        let select_block = |&(shard, hash): &(ShardId, Hash)| {
            let random = Hash::of_value("example", &(validator, shard));
            (random.0[0] >= 3).then_some((shard, if shard.0 < split_count { random } else { hash }))
        };
        let lists = hashes
            .chunks(shards_per_process)
            .map(|chunk| chunk.iter().filter_map(select_block).collect());
        votes.extend(lists.map(|blocks| signer.sign_tick_vote(validator, blocks)));
    }
    votes.retain(|vote| !vote.blocks.is_empty());
    let build_block = || {
        let mut mempool = mempool.clone();
        for batch in votes.chunks(8) {
            assert!(committees.verify_tick_votes(batch));
            for vote in batch {
                mempool.insert_tick_vote(&epoch.config, vote.clone(), 0, 0);
            }
        }
        mempool.build_block(&epoch.config, &state, 1).0
    };
    let block = build_block();
    println!(
        "| {validator_count} | {shards_per_process} | {split_count} | {} | {} | {:.1} | {:.1} | {} |",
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
        "| Scheme | Committee | Sign (ms) | Collect (ms) | Verify 64, batched (ms) | Verify 64, singly (ms) | Bytes of 64 |"
    );
    println!("|---|---|---|---|---|---|---|");
    for validator_count in [4, 23, 32, 64, 150] {
        print_costs(VoteScheme::Ed25519, validator_count);
        print_costs(VoteScheme::Bls, validator_count);
    }
    println!(
        "\n| Committee | Shards per process | Split shards | Tick votes | Certified | Leader (ms) | Voter (ms) | Bytes |"
    );
    println!("|---|---|---|---|---|---|---|---|");
    for (validator_count, shards_per_process, split_count) in [
        (4, 64, 0),
        (150, 64, 0),
        (150, 64, 1),
        (150, 64, 16),
        (23, 2, 0),
        (23, 1, 0),
    ] {
        print_tick_costs(validator_count, shards_per_process, split_count);
    }
}

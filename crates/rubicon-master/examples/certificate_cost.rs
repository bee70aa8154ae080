//! Prints the one-core cost of each step of certification, by scheme and committee size.
//!
//! `cargo run --release -p rubicon-master --example certificate_cost`

use std::{hint::black_box, time::Instant};

use rubicon_master::{CertifiedHeader, Committees, Vote, VoteCollector, VoteSigner};
use rubicon_types::{Header, ShardId, VoteScheme, encode};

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
        .map(|shard| genesis.get_header(ShardId(shard)))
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

fn main() {
    println!(
        "| Scheme | Committee | Sign (ms) | Collect (ms) | Verify 64, batched (ms) | Verify 64, singly (ms) | Bytes of 64 |"
    );
    println!("|---|---|---|---|---|---|---|");
    for validator_count in [4, 23, 32, 64, 150] {
        print_costs(VoteScheme::Ed25519, validator_count);
        print_costs(VoteScheme::Bls, validator_count);
    }
}

use std::collections::{BTreeMap, BTreeSet};

use rubicon_ledger::verify_payments;
use rubicon_types::{Address, ShardSet};

use super::*;
use crate::workload::tests::{UNIFORM, parse_class};

const START_UNIX_MS: u64 = 1_800_000_000_000;

/// Generates the whole load of a class, shard after shard: about 20,000 submissions.
fn generate_load(class_fields: &str) -> Vec<Submission> {
    let workload = parse_class(class_fields).unwrap();
    let population = Arc::new(Population::load(&workload, 1, ShardSet::all(4)).unwrap());
    generate_shard_loads(&workload, |_| population.clone())
}

fn generate_shard_loads(
    workload: &Workload,
    get_population: impl Fn(ShardId) -> Arc<Population>,
) -> Vec<Submission> {
    let config = EpochConfig::new(workload.shards);
    let mut submissions = Vec::new();
    for shard in (0..workload.shards).map(ShardId) {
        let mut generator =
            ShardGenerator::new(workload, get_population(shard), Hash::ZERO, &config, shard)
                .unwrap();
        while let Some(submission) = generator.take_due(START_UNIX_MS, u64::MAX) {
            assert_eq!(submission.payment.sender().shard(workload.shards), shard);
            submissions.push(submission);
        }
    }
    assert_count(submissions.len(), 20_000.0);
    submissions
}

fn assert_count(count: usize, expected: f64) {
    assert!(
        (count as f64 - expected).abs() < 4.0 * expected.sqrt(),
        "{count} is far from {expected}"
    );
}

fn get_receiver(submission: &Submission) -> Address {
    submission.payment.recipients().next().unwrap().address
}

/// Counts each address, the most frequent first.
fn count_addresses(addresses: impl Iterator<Item = Address>) -> Vec<(Address, usize)> {
    let mut counts = BTreeMap::new();
    addresses.for_each(|address| *counts.entry(address).or_insert(0) += 1);
    let mut counts: Vec<_> = counts.into_iter().collect();
    counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
    counts
}

#[test]
fn same_seed_gives_the_same_load() {
    assert_eq!(generate_load(UNIFORM), generate_load(UNIFORM));
}

#[test]
fn parts_that_hold_only_their_own_shard_generate_the_same_load() {
    for fields in [
        "sender = { dist = 'zipf', exponent = 1, set = 'a' }\nreceiver = { dist = 'uniform' }",
        "sender = { dist = 'hot', n = 40, set = 'a' }\nreceiver = { dist = 'one_shard', shard = 2 }",
    ] {
        let workload = parse_class(fields).unwrap();
        let load_part = |shard| {
            let population = Population::load(&workload, 1, [shard].into_iter().collect()).unwrap();
            assert!(shard == ShardId(3) || population.ordinary[3].is_empty());
            Arc::new(population)
        };
        assert_eq!(
            generate_shard_loads(&workload, load_part),
            generate_load(fields)
        );
    }
}

#[test]
fn ordinary_receivers_are_all_accounts_but_the_hot_ones() {
    let load = generate_load(
        "sender = { dist = 'hot', n = 1500, set = 'm' }\nreceiver = { dist = 'uniform' }",
    );
    let receivers: BTreeSet<_> = load.iter().map(get_receiver).collect();
    assert_eq!(receivers.len(), 500);
    assert!(
        load.iter()
            .all(|item| !receivers.contains(&item.payment.sender()))
    );
}

#[test]
fn zipf_senders_and_receivers_share_a_ranking_and_follow_its_weights() {
    let zipf = "{ dist = 'zipf', exponent = 1, set = 'both' }";
    let load = generate_load(&format!("sender = {zipf}\nreceiver = {zipf}"));
    let senders = count_addresses(load.iter().map(|submission| submission.payment.sender()));
    let receivers = count_addresses(load.iter().map(get_receiver));
    let weight_sum: f64 = (1..=2000).map(|rank| 1.0 / f64::from(rank)).sum();
    for rank in 0..3 {
        assert_eq!(senders[rank].0, receivers[rank].0);
        let expected = 20_000.0 / weight_sum / (rank + 1) as f64;
        assert_count(senders[rank].1, expected);
        assert_count(receivers[rank].1, expected);
    }
}

#[test]
fn hot_accounts_are_in_their_shard_and_never_ordinary() {
    let load = generate_load(
        "sender = { dist = 'uniform' }\nreceiver = { dist = 'hot', n = 3, set = 'm', shard = 2 }",
    );
    let hot: BTreeSet<_> = load.iter().map(get_receiver).collect();
    assert_eq!(hot.len(), 3);
    assert!(hot.iter().all(|address| address.shard(4) == ShardId(2)));
    assert!(
        load.iter()
            .all(|submission| !hot.contains(&submission.payment.sender()))
    );
}

#[test]
fn shard_and_fresh_distributions_draw_what_they_name() {
    let load = generate_load(
        "sender = { dist = 'hot', n = 9, set = 'm' }\nreceiver = { dist = 'same_shard' }",
    );
    assert!(
        load.iter()
            .all(|item| get_receiver(item).shard(4) == item.payment.sender().shard(4))
    );
    let load =
        generate_load("sender = { dist = 'one_shard', shard = 1 }\nreceiver = { dist = 'fresh' }");
    assert!(
        load.iter()
            .all(|item| item.payment.sender().shard(4) == ShardId(1))
    );
    assert_eq!(
        count_addresses(load.iter().map(get_receiver)).len(),
        load.len()
    );
}

#[test]
fn fresh_senders_are_distinct_and_sign_validly() {
    let load = generate_load("sender = { dist = 'fresh' }\nreceiver = { dist = 'uniform' }");
    let senders: BTreeSet<_> = load.iter().map(|item| item.payment.sender()).collect();
    assert_eq!(senders.len(), load.len());
    assert!(verify_payments(load.iter().map(|item| &item.payment)));
}

#[test]
fn each_kind_has_its_share_and_its_defect() {
    let shares = "duplicates = 0.1\nbad_signatures = 0.02\ninsufficient_funds = 0.2";
    let load = generate_load(&format!(
        "{UNIFORM}{shares}\nttl_s = 2\nrecipients = [2, 4]"
    ));
    let select = |kind| {
        load.iter()
            .filter(move |submission| submission.tag.kind == kind)
    };
    assert_count(select(SubmissionKind::Duplicate).count(), 2000.0);
    assert_count(select(SubmissionKind::BadSignature).count(), 400.0);
    assert_count(select(SubmissionKind::InsufficientFunds).count(), 4000.0);
    assert!(select(SubmissionKind::BadSignature).all(|item| !verify_payments([&item.payment])));
    assert!(verify_payments(
        select(SubmissionKind::Good).map(|item| &item.payment)
    ));

    let mut scheduled_times_us = BTreeMap::new();
    for Submission { tag, payment } in select(SubmissionKind::Good) {
        assert!((2..=4).contains(&payment.recipients().len()));
        assert_eq!(
            payment.expires_at_ms(),
            START_UNIX_MS + tag.scheduled_us / 1000 + 2000
        );
        scheduled_times_us.insert(payment.id(), tag.scheduled_us);
    }
    let ages_us: BTreeSet<u64> = select(SubmissionKind::Duplicate)
        .map(|item| item.tag.scheduled_us - scheduled_times_us[item.payment.id()])
        .collect();
    assert!((1000..2000).contains(ages_us.first().unwrap()));
    assert!((3_000_000..4_100_000).contains(ages_us.last().unwrap()));
}

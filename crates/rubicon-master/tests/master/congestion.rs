use std::sync::Arc;

use proptest::prelude::*;
use rubicon_master::{Congestion, CongestionReason, ForwarderTable, Throttle};
use rubicon_types::{
    Address, AddressFilter, CongestedAccount, ForwardingEdge, Hash, Header, MAX_FORWARD_HOPS,
    Progress, TICK_MS,
};

use crate::fixture::Chain;

/// On a chain with `n` shards, account `index` is in shard `index % n`.
fn create_address(index: u8) -> Address {
    Address(std::array::from_fn(
        |offset| if offset == 0 { index } else { 0 },
    ))
}

fn get_reason(chain: &Chain, account: u8) -> Option<CongestionReason> {
    let result = Congestion::new(&chain.state).check_destination(&create_address(account));
    result.err().map(|congested| congested.reason)
}

/// Runs one tick in which the headers publish `backlogs` and `edges`.
fn publish_progress(chain: &mut Chain, backlogs: &[u8], admit_count: u32, edges: &[(u8, u8)]) {
    let shard_count = chain.genesis.shard_count();
    chain.run_ticks(1, |_, header| {
        for account in backlogs
            .iter()
            .copied()
            .filter(|account| account % shard_count == header.shard.0)
        {
            header.progress.congested_accounts.push(CongestedAccount {
                account: create_address(account),
                admit_count,
            });
        }
        for &(from, to) in edges
            .iter()
            .filter(|(from, _)| from % shard_count == header.shard.0)
        {
            header.progress.forwarding_edges.push(ForwardingEdge {
                from: create_address(from),
                to: create_address(to),
            });
        }
        true
    });
}

#[test]
fn shard_backlog_throttles_only_that_shard_until_it_drains() {
    let mut chain = Chain::start(2);
    chain.run_ticks(1, |_, header| {
        header.progress.is_shard_congested = header.shard.0 == 1;
        true
    });
    assert_eq!(
        [2, 3].map(|account| get_reason(&chain, account)),
        [None, Some(CongestionReason::ShardBacklog)]
    );
    chain.run_ticks(1, |_, _| true);
    assert_eq!(get_reason(&chain, 3), None);
}

#[test]
fn shard_admits_nothing_while_an_unlisted_range_is_old() {
    for (open_range_count, is_old, expected) in
        [(129, true, false), (129, false, true), (128, true, true)]
    {
        let mut chain = Chain::start(2);
        chain.run_ticks(8, |_, header| {
            let progress = &mut header.progress;
            (progress.is_shard_congested, progress.shard_admit_count) = (true, 100);
            progress.open_range_count = open_range_count;
            progress.executed_to.master_height = if is_old { 1 } else { header.master_ref };
            true
        });
        let congestion = Congestion::new(&chain.state);
        let verdict = Throttle::default().check_payment(&congestion, [create_address(1)], 0);
        assert_eq!(
            verdict.is_ok(),
            expected,
            "{open_range_count} ranges, is_old {is_old}"
        );
    }
}

#[test]
fn stopped_or_stale_shard_is_throttled_after_a_failover_would_have_finished() {
    for is_stopped in [true, false] {
        let mut chain = Chain::start(2);
        let master_ref = chain.state.shards[0].header.master_ref;
        for (tick_count, expected) in [(5, None), (1, Some(CongestionReason::ShardStalled))] {
            chain.run_ticks(tick_count, |_, header| {
                if header.shard.0 == 0 {
                    header.master_ref = master_ref;
                }
                header.shard.0 == 1 || !is_stopped
            });
            assert_eq!(
                [0, 1].map(|account| get_reason(&chain, account)),
                [expected, None]
            );
        }
        chain.run_ticks(1, |_, _| true);
        assert_eq!(get_reason(&chain, 0), None);
    }
}

#[test]
fn master_outage_throttles_nothing() {
    let mut chain = Chain::start(2);
    chain.now_ms += 1000 * TICK_MS;
    chain.run_ticks(2, |_, _| false);
    assert!(Congestion::new(&chain.state).is_empty());
}

#[test]
fn forwarders_with_their_own_backlogs_share_the_allowance_of_their_target() {
    let mut chain = Chain::start(4);
    // Accounts 2 and 3 forward into 1, and 4 forwards into 3.
    publish_progress(&mut chain, &[1, 2, 3], 400, &[(2, 1), (3, 1), (4, 3)]);
    let congestion = Congestion::new(&chain.state);
    let mut throttle = Throttle::default();
    let mut admit = |now_ms: &u64| {
        let account = create_address(1 + (now_ms % 4) as u8);
        throttle
            .admit_payment(&congestion, [account], *now_ms)
            .is_ok()
    };
    assert_eq!((0..10 * TICK_MS).filter(&mut admit).count(), 10 * 100 + 25);
}

#[test]
fn throttle_paces_a_backlog_and_its_forwarders_together() {
    let mut chain = Chain::start(4);
    publish_progress(&mut chain, &[1], 400, &[(2, 1)]);
    let (congestion, mut throttle) = (Congestion::new(&chain.state), Throttle::default());
    let mut admit = |account, now_ms| {
        throttle
            .admit_payment(&congestion, [3, account].map(create_address), now_ms)
            .is_ok()
    };
    let admitted_count = (0..10 * TICK_MS)
        .filter(|&now_ms| admit(1 + (now_ms % 2) as u8, now_ms))
        .count();
    assert_eq!(
        admitted_count,
        10 * 100 + 25,
        "a quarter of admit_count per tick, and one burst"
    );
    assert!(
        (0..1000).all(|_| admit(5, 10 * TICK_MS)),
        "the backlog's neighbour is not throttled"
    );

    publish_progress(&mut chain, &[1], 0, &[]);
    let congestion = Congestion::new(&chain.state);
    assert!(
        Throttle::default()
            .admit_payment(&congestion, [create_address(2)], 0)
            .is_err()
    );
}

#[test]
fn large_payment_at_a_low_rate_is_repaid_at_the_current_rate() {
    let (mut chain, mut throttle) = (Chain::start(4), Throttle::default());
    publish_progress(&mut chain, &[1], 4, &[]);
    let payout = [create_address(1); 250];
    assert_eq!(
        throttle.admit_payment(&Congestion::new(&chain.state), payout, 0),
        Ok(())
    );
    publish_progress(&mut chain, &[1], 400, &[]);
    let congestion = Congestion::new(&chain.state);
    let is_admitted =
        |now_ms: &u64| (throttle.admit_payment(&congestion, [create_address(1)], *now_ms)).is_ok();
    assert_eq!(
        (0..300 * TICK_MS).find(is_admitted),
        Some(TICK_MS * 9 / 4 + 1),
        "250 transfers at 100 per tick, less one burst"
    );
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 128, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// Account `n` forwards to `targets[n]`, so every such graph has a cycle.
    #[test]
    fn forwarder_is_throttled_exactly_while_it_reaches_a_backlog(
        targets in prop::collection::vec(0..24u8, 24),
        backlogs in prop::collection::vec(0..24u8, 1..3),
    ) {
        let mut chain = Chain::start(3);
        let edges: Vec<_> = (0..).zip(targets.iter().copied()).collect();
        // The second tick publishes no edges, as happens once the forwarders are throttled.
        for published_edges in [&edges[..], &[]] {
            publish_progress(&mut chain, &backlogs, 0, published_edges);
            for account in 0..24 {
                let path = std::iter::successors(Some(account), |&hop| Some(targets[usize::from(hop)]));
                let expected = path.take(usize::from(MAX_FORWARD_HOPS) + 1).any(|hop| backlogs.contains(&hop));
                prop_assert_eq!(get_reason(&chain, account).is_some(), expected);
            }
        }
        publish_progress(&mut chain, &[], 0, &edges);
        prop_assert!(Congestion::new( &chain.state).is_empty());
    }
}

fn compute_congestion(
    chain: &Chain,
    table: &mut ForwarderTable,
    list_headers: impl Fn(u64) -> Option<Vec<Header>>,
) -> Congestion {
    let congestion = Congestion::new(&chain.state);
    table.apply_state(&chain.state, &congestion, list_headers);
    congestion.with_forwarders(Arc::new(table.clone()))
}

#[test]
fn every_forwarder_into_a_backlog_is_throttled() {
    check_forwarders_are_throttled(2_560);
}

#[test]
fn any_number_of_forwarders_is_throttled() {
    check_forwarders_are_throttled(134_400);
}

fn check_forwarders_are_throttled(forwarder_count: usize) {
    let create_address = |index: usize| Address(Hash::of(&index.to_le_bytes()).0);
    let target = create_address(0);
    let forwarders = Vec::from_iter((1..=forwarder_count).map(create_address));
    let mut chain = Chain::start(1);
    let mut table = ForwarderTable::default();
    for accounts in forwarders.chunks(Progress::MAX_LISTED) {
        chain.run_ticks(1, |_, header| {
            header.progress.congested_accounts.push(CongestedAccount {
                account: target,
                admit_count: 0,
            });
            let edges = accounts
                .iter()
                .map(|&from| ForwardingEdge { from, to: target });
            header.progress.forwarding_edges.extend(edges);
            true
        });
        table.apply_state(&chain.state, &Congestion::new(&chain.state), |_| None);
    }
    let mut congestion = compute_congestion(&chain, &mut table, |_| None);
    let is_admitted = |account: &&Address| congestion.check_destination(account).is_ok();
    let admitted_count = forwarders.iter().filter(is_admitted).count();
    assert!(admitted_count < forwarders.len());
    assert!(
        admitted_count == 0,
        "{admitted_count} forwarders into the backlog are not throttled"
    );
    assert_eq!(
        congestion.check_destination(&create_address(usize::MAX)),
        Ok(())
    );
    chain.run_ticks(1, |_, _| true);
    congestion = compute_congestion(&chain, &mut table, |_| None);
    assert_eq!(congestion.check_destination(&forwarders[0]), Ok(()));
}

#[test]
fn ended_rules_lift_the_throttles_of_their_accounts_only() {
    let create_address = |index: usize| Address(Hash::of(&index.to_le_bytes()).0);
    let (target, forwarders) = (
        create_address(0),
        Vec::from_iter((1..=2_560).map(create_address)),
    );
    let (mut chain, mut table) = (Chain::start(1), ForwarderTable::default());
    let run_tick = |chain: &mut Chain, accounts: &[Address], ended_accounts: &[Address]| {
        chain.run_ticks(1, |_, header| {
            let progress = &mut header.progress;
            progress.congested_accounts.push(CongestedAccount {
                account: target,
                admit_count: 400,
            });
            (progress.forwarding_edges).extend(
                accounts
                    .iter()
                    .map(|&from| ForwardingEdge { from, to: target }),
            );
            progress.filters.ended_rules = AddressFilter::new(ended_accounts.iter().copied());
            true
        });
    };
    for accounts in forwarders.chunks(Progress::MAX_LISTED) {
        run_tick(&mut chain, accounts, &[]);
        compute_congestion(&chain, &mut table, |_| None);
    }
    let congestion = compute_congestion(&chain, &mut table, |_| None);
    // A forwarder that is in the state and in the table is charged once.
    for account in [forwarders.iter().min(), forwarders.iter().max()] {
        let mut throttle = Throttle::default();
        let is_admitted = |_: &u32| {
            throttle
                .admit_payment(&congestion, account.copied(), 0)
                .is_ok()
        };
        assert_eq!((0..400).filter(is_admitted).count(), 100);
    }

    // The owner skips the state whose header has the ended rules.
    run_tick(&mut chain, &[], &forwarders[..500]);
    run_tick(&mut chain, &[], &[]);
    let get_block = |height| {
        let block = chain.blocks.iter().find(|block| block.height == height)?;
        Some(Vec::from_iter(
            block
                .headers
                .iter()
                .map(|certified| certified.header.clone()),
        ))
    };
    let congestion = compute_congestion(&chain, &mut table, get_block);
    let is_throttled = |account: &Address| congestion.check_destination(account).is_err();
    assert!(!forwarders[..500].iter().any(is_throttled));
    assert!(forwarders[500..].iter().all(is_throttled));

    // Without that block, it learns the forwarders beyond those of the state again.
    run_tick(&mut chain, &[], &forwarders[500..1_000]);
    run_tick(&mut chain, &[], &[]);
    let congestion = compute_congestion(&chain, &mut table, |_| None);
    assert!(
        (forwarders[..1_000].iter()).all(|account| congestion.check_destination(account).is_ok())
    );
}

#[test]
fn unlisted_accounts_and_their_forwarders_share_one_allowance() {
    let mut chain = Chain::start(1);
    chain.run_ticks(1, |_, header| {
        let progress = &mut header.progress;
        progress.filters.unlisted_accounts =
            AddressFilter::new([1, 2].map(create_address).into_iter());
        progress.filters.unlisted_admit_count = 100;
        let [from, to] = [3, 1].map(create_address);
        progress.forwarding_edges.push(ForwardingEdge { from, to });
        true
    });
    assert_eq!(get_reason(&chain, 4), None);
    let (congestion, mut throttle) = (Congestion::new(&chain.state), Throttle::default());
    let is_admitted = |now_ms: &u64| {
        let account = create_address(1 + (now_ms % 3) as u8);
        throttle
            .admit_payment(&congestion, [account], *now_ms)
            .is_ok()
    };
    assert_eq!((0..10 * TICK_MS).filter(is_admitted).count(), 10 * 100 + 25);
}

//! Isolation, fairness, limits and back-pressure. Even accounts are on shard 0 of 2.

use rubicon_engine::{BlockInputs, BuildError};
use rubicon_ledger::Action;
use rubicon_types::{AddressFilter, ForwardingEdge, Limits, Progress, QueueKey, decode, encode};

use crate::harness::{Chain, EXECUTOR, OPENING_BALANCE, create_transfers, get_address};

/// An account takes 2 credits in queue order, and at most 10 per block.
fn create_limits() -> Limits {
    Limits {
        account_quota_work: 8,
        max_account_work: 40,
        ..Limits::default()
    }
}

fn count_credits(chain: &Chain, account: u32) -> u64 {
    chain.get_account(account).unwrap().balance - OPENING_BALANCE
}

#[test]
fn hot_account_opens_one_range_and_delays_nobody() {
    for (max_open_ranges, is_isolated) in [(4096, true), (0, false)] {
        let mut chain = Chain::new(
            2,
            8,
            EXECUTOR,
            &Limits {
                max_open_ranges,
                ..create_limits()
            },
        );
        for _ in 0..10 {
            chain.submit_transfers(1, 0, 25);
            chain.submit_transfers(4, 0, 25);
            chain.submit_transfers(1, 2, 1);
            chain.run_tick();
        }
        assert_eq!(count_credits(&chain, 0), 90);
        assert_eq!(count_credits(&chain, 2) == 9, is_isolated);
        assert_eq!(chain.checker.peak_open_ranges, usize::from(is_isolated));
        chain.drain();
        assert_eq!(
            (count_credits(&chain, 0), count_credits(&chain, 2)),
            (500, 10)
        );
    }
}

#[test]
fn default_limits_let_a_hot_account_take_its_burst_in_one_block() {
    let mut chain = Chain::new(2, 4, EXECUTOR, &Limits::default());
    chain.submit_transfers(1, 0, 150_000);
    chain.run_tick();
    let block = &chain.run_tick()[0];
    assert_eq!(block.header.internal_count, 150_000);
    assert_eq!(
        block.header.progress,
        Progress {
            executed_to: QueueKey::start_of(2),
            ..Progress::default()
        }
    );
}

#[test]
fn ranges_advance_in_turn_when_the_work_cannot_reach_them_all() {
    let limits = Limits {
        max_block_work: 100,
        reserved_range_work: 0,
        account_quota_work: 0,
        ..create_limits()
    };
    let mut chain = Chain::new(2, 24, EXECUTOR, &limits);
    let accounts = || (0..24).step_by(2);
    accounts().for_each(|account| chain.submit_transfers(1, account, 100));
    (0..31).for_each(|_| drop(chain.run_tick()));
    assert_eq!(chain.checker.peak_open_ranges, 12);
    let counts: Vec<_> = accounts()
        .map(|account| count_credits(&chain, account))
        .collect();
    let (minimum, maximum) = (counts.iter().min().unwrap(), counts.iter().max().unwrap());
    assert!(*minimum >= 5 && maximum - minimum <= 1, "{counts:?}");
}

#[test]
fn heat_moves_between_accounts_at_the_range_limit() {
    let mut chain = Chain::new(
        2,
        24,
        EXECUTOR,
        &Limits {
            max_open_ranges: 2,
            ..create_limits()
        },
    );
    for tick in 0..20 {
        (0..3).for_each(|offset| chain.submit_transfers(1, (tick / 3 + offset) % 12 * 2, 30));
        chain.run_tick();
    }
    assert_eq!(chain.checker.peak_open_ranges, 2);
    assert!(chain.drain() < 180);
}

#[test]
fn stalled_shard_reads_its_queue_in_order() {
    let mut chain = Chain::new(
        2,
        4,
        EXECUTOR,
        &Limits {
            max_scanned_messages: 20,
            ..create_limits()
        },
    );
    for _ in 0..20 {
        chain.submit_transfers(1, 0, 7);
        // The account does not exist yet.
        chain.submit_transfers(3, 100, 7);
        let inputs = chain.take_inputs(1);
        let source = &mut chain.shards[1];
        let block = source
            .engine
            .build_block(&mut source.state, &inputs, &source.queue, None)
            .unwrap();
        chain.finalize_blocks(&[block]);
    }
    assert!(chain.run_tick()[0].header.progress.is_shard_congested);
    chain.drain();
    assert_eq!(
        (
            count_credits(&chain, 0),
            chain.get_account(100).unwrap().balance
        ),
        (140, 140)
    );
}

#[test]
fn long_backlog_needs_only_its_oldest_and_newest_segments() {
    let mut chain = Chain::new(2, 4, EXECUTOR, &create_limits());
    for _ in 0..50 {
        chain.submit_transfers(1, 0, 200);
        chain.run_tick();
    }
    let (parent, position) = (
        chain.shards[0].state.tip_header().clone(),
        chain.shards[0].state.tip_position().clone(),
    );
    let block = chain.run_tick().remove(0);
    let plan = chain.shards[0]
        .engine
        .replan(&parent, &position, &block, &chain.shards[0].queue)
        .unwrap();
    assert_eq!(plan.list_master_heights().collect::<Vec<_>>(), [50, 3]);
    assert_eq!(
        (
            block.header.retain_from_master_height,
            block.header.progress.backlog_count
        ),
        (3, 9500)
    );
}

#[test]
fn admit_count_keeps_a_hot_account_busy_with_a_short_backlog() {
    let mut chain = Chain::new(
        2,
        4,
        EXECUTOR,
        &Limits {
            max_account_work: 400,
            ..create_limits()
        },
    );
    let mut allowances = vec![1000, 1000];
    for tick in 0..70 {
        chain.submit_transfers(1, 0, allowances[tick]);
        let header = chain.run_tick().remove(0).header;
        allowances.push(
            header
                .progress
                .congested_accounts
                .first()
                .map_or(1000, |entry| entry.admit_count as usize),
        );
        assert!(
            tick == 0 || header.internal_count == 100,
            "the account idles at tick {tick}"
        );
        assert!(tick < 35 || header.progress.backlog_count <= 400);
        assert!(!header.progress.is_shard_congested);
    }
    chain.drain();
    assert!(
        chain.shards[0]
            .state
            .final_header()
            .progress
            .congested_accounts
            .is_empty()
    );
}

#[test]
fn throttles_of_two_overloaded_shards_lift() {
    let is_throttled = |progress: &Progress| {
        progress.is_shard_congested || !progress.congested_accounts.is_empty()
    };
    // With a quota of 0 every account has a range, and there are more than a header can list.
    for account_quota_work in [0, 20_000] {
        let limits = Limits {
            max_block_work: 4000,
            reserved_range_work: 1000,
            account_quota_work,
            ..Limits::default()
        };
        let mut chain = Chain::new(2, 400, EXECUTOR, &limits);
        (0..400).for_each(|account| chain.submit_transfers(account ^ 1, account, 8));
        chain.run_tick();
        assert!(
            chain
                .run_tick()
                .iter()
                .all(|block| is_throttled(&block.header.progress))
        );
        assert_eq!(
            chain.checker.peak_open_ranges > Progress::MAX_LISTED,
            account_quota_work == 0
        );
        chain.drain();
        assert!(
            chain
                .shards
                .iter()
                .all(|shard| !is_throttled(&shard.state.final_header().progress))
        );
    }
}

#[test]
fn header_lists_forwarding_edges_heaviest_first_but_no_bounces() {
    let mut chain = Chain::new(2, 8, EXECUTOR, &Limits::default());
    let forward_all = |target| Action::SetForwarding {
        target: get_address(target),
        share_basis_points: 10_000,
    };
    chain.submit(0, forward_all(3));
    chain.submit(2, forward_all(5));
    chain.submit(4, Action::Close);
    [(0, 2), (2, 5), (4, 9)]
        .into_iter()
        .for_each(|(account, count)| chain.submit_transfers(1, account, count));
    chain.run_tick();
    let expected = [(2, 5), (0, 3)].map(|(from, to)| ForwardingEdge {
        from: get_address(from),
        to: get_address(to),
    });
    assert_eq!(
        chain.run_tick()[0].header.progress.forwarding_edges,
        expected
    );
}

#[test]
fn header_lists_ended_forwarding_rules() {
    let mut chain = Chain::new(2, 10, EXECUTOR, &Limits::default());
    let forward = |target, share_basis_points| Action::SetForwarding {
        target: get_address(target),
        share_basis_points,
    };
    for account in [0, 2, 4, 6] {
        chain.submit(account, forward(3, 10_000));
    }
    assert_eq!(chain.run_tick()[0].header.progress.forwarding_edges, []);
    chain.submit(0, forward(3, 0));
    chain.submit(2, forward(5, 10_000));
    chain.submit(4, Action::Close);
    chain.submit(6, forward(3, 5_000));
    let progress = &chain.run_tick()[0].header.progress;
    assert_eq!(progress.forwarding_edges, []);
    let expected = AddressFilter::new([0, 2, 4].into_iter().map(get_address));
    assert_eq!(progress.filters.ended_rules, expected);
}

#[test]
fn header_with_the_largest_filters_is_no_larger_than_one_with_full_lists() {
    let limits = Limits {
        account_quota_work: 1,
        max_account_work: 1,
        ..Limits::default()
    };
    let mut chain = Chain::new(1, 2_400, EXECUTOR, &limits);
    let forward = |share_basis_points| Action::SetForwarding {
        target: get_address(0),
        share_basis_points,
    };
    (1..2_400).for_each(|account| chain.submit(account, forward(10_000)));
    (1..1_200).for_each(|account| chain.submit_transfers(0, account, 4));
    chain.run_tick();
    (1_200..2_400).for_each(|account| chain.submit(account, forward(0)));
    let header = &chain.run_tick()[0].header;
    let (progress, filters) = (&header.progress, &header.progress.filters);
    assert!(!progress.is_shard_congested && !progress.forwarding_edges.is_empty());
    assert_eq!(
        filters.unlisted_accounts.byte_count(),
        AddressFilter::MAX_BYTES
    );
    assert_eq!(filters.ended_rules.byte_count(), AddressFilter::MAX_BYTES);
    assert!((1..1_200).map(get_address).all(|account| {
        filters.unlisted_accounts.may_contain(&account)
            || (progress.congested_accounts.iter()).any(|entry| entry.account == account)
    }));
    assert!((1_200..2_400).all(|account| filters.ended_rules.may_contain(&get_address(account))));
    let full_lists = Progress {
        congested_accounts: vec![progress.congested_accounts[0]; Progress::MAX_LISTED],
        forwarding_edges: vec![progress.forwarding_edges[0]; Progress::MAX_LISTED],
        filters: Default::default(),
        ..progress.clone()
    };
    assert!(encode(progress).len() <= encode(&full_lists).len());
    assert_eq!(decode(&encode(header)).as_ref(), Ok(header));
}

/// The bounce edges in the full list of a header, when `sender_count` accounts are congested by
/// their bounces, and 200 forwarders have heavier edges.
pub(crate) fn count_bounce_edges(sender_count: usize) -> usize {
    // An account executes 5 messages per block, and the lowest addresses win a tie.
    let limits = Limits {
        account_quota_work: 20,
        max_account_work: 20,
        ..Limits::default()
    };
    let mut chain = Chain::new(1, 1_000, EXECUTOR, &limits);
    let mut accounts = Vec::from_iter(0..1_000);
    accounts.sort_by_key(|account| get_address(*account));
    let (forwarders, others) = accounts.split_at(200);
    let (closed, senders) = (&others[..600], &others[600..][..sender_count]);
    let (payer, target) = (accounts[998], get_address(accounts[999]));
    for &account in forwarders {
        let rule = Action::SetForwarding {
            target,
            share_basis_points: 10_000,
        };
        chain.submit(account, rule);
    }
    (closed.iter()).for_each(|&account| chain.submit(account, Action::Close));
    chain.run_tick();
    for (&sender, recipients) in senders.iter().zip(closed.chunks(4)) {
        (recipients.iter()).for_each(|&account| chain.submit_transfers(sender, account, 5));
    }
    chain.run_tick();
    (forwarders.iter()).for_each(|&account| chain.submit_transfers(payer, account, 5));
    chain.run_tick();
    let progress = &chain.run_tick()[0].header.progress;
    let edges = &progress.forwarding_edges;
    assert_eq!(edges.len(), Progress::MAX_LISTED);
    edges.iter().filter(|edge| edge.from == edge.to).count()
}

#[test]
fn heavier_edges_do_not_displace_the_bounce_edges_of_congested_accounts() {
    assert_eq!(
        [1, 150].map(count_bounce_edges),
        [1, Progress::MAX_LISTED / 2]
    );
}

#[test]
fn forward_to_the_account_itself_is_no_edge() {
    let mut chain = Chain::new(2, 4, EXECUTOR, &Limits::default());
    let rule = Action::SetForwarding {
        target: get_address(0),
        share_basis_points: 10_000,
    };
    chain.submit(0, rule);
    chain.submit_transfers(1, 0, 2);
    chain.run_tick();
    assert_eq!(chain.run_tick()[0].header.progress.forwarding_edges, []);
}

#[test]
fn invalid_inputs_are_errors_and_change_nothing() {
    let mut chain = Chain::new(
        1,
        4,
        EXECUTOR,
        &Limits {
            max_external_work: 100,
            max_external_bytes: 400,
            ..Limits::default()
        },
    );
    chain.run_tick();
    chain.run_tick();
    chain.submit(0, create_transfers([(1, 1); 6]));
    let costly = chain.take_inputs(0);
    (0..3).for_each(|_| chain.submit_transfers(0, 1, 1));
    let (large, empty) = (chain.take_inputs(0), chain.take_inputs(0));
    let cases = [
        (
            costly,
            "the externals need 120, but max_external_work is 100",
        ),
        (
            large,
            "the externals need 471, but max_external_bytes is 400",
        ),
        (
            BlockInputs {
                master_ref: 0,
                ..empty.clone()
            },
            "master_ref is 0; the parent block requires at least 1",
        ),
        (
            BlockInputs {
                chain_time_ms: 1200,
                ..empty.clone()
            },
            "chain_time_ms is 1200; the parent block requires at least 1201",
        ),
        (
            BlockInputs {
                master_ref: u64::MAX,
                ..empty
            },
            "the inbound segment at master height 3 is missing",
        ),
    ];
    let shard = &mut chain.shards[0];
    for (inputs, expected) in cases {
        let error: BuildError = shard
            .engine
            .build_block(&mut shard.state, &inputs, &shard.queue, None)
            .unwrap_err();
        assert_eq!(
            (error.to_string().as_str(), shard.state.pending_count()),
            (expected, 0)
        );
    }
}

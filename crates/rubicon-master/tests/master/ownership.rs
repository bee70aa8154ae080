use proptest::prelude::*;
use rubicon_master::Readiness;
use rubicon_types::{Header, ShardId, TICK_MS, VoteScheme};

use crate::fixture::{Chain, PLACEHOLDER_CERTIFICATE, create_child, create_genesis};

/// Runs one tick in which the standby of shard 0 claims it if its owner is overdue.
fn run_tick_with_standby(chain: &mut Chain, produce: impl FnMut(u16, &mut Header) -> bool) {
    chain.has_standby = true;
    chain.run_ticks(1, produce);
}

/// Counts the ticks until shard 0 finalizes a block, while only collators in `alive` produce it.
fn count_ticks_until_progress(chain: &mut Chain, alive: &[u16]) -> u64 {
    let height = chain.state.shards[0].header.height;
    let progressed = (1..100).find(|_| {
        run_tick_with_standby(chain, |owner, header| {
            header.shard.0 != 0 || alive.contains(&owner)
        });
        chain.state.shards[0].header.height > height
    });
    progressed.expect("the shard resumes")
}

fn count_ticks_until_failback(chain: &mut Chain) -> u64 {
    let returned = (1..1000).find(|_| {
        chain.submit_readiness(0);
        chain.run_ticks(1, |_, _| true);
        chain.get_ownership().0 == 0
    });
    returned.expect("the shard returns to its preferred owner")
}

#[test]
fn only_the_shard_of_a_stopped_owner_passes_to_its_standby() {
    for shard_count in [1, 3] {
        let mut chain = Chain::start(shard_count);
        assert_eq!(count_ticks_until_progress(&mut chain, &[1]), 6);
        assert_eq!(chain.get_ownership(), (1, 1));
        assert!(chain.state.shards[1..].iter().all(|entry| entry.term == 0));
    }
}

#[test]
fn owner_keeps_the_shard_unless_the_verifiers_vote_against_it() {
    for (has_votes, expected_tick_count) in [(false, None), (true, Some(1))] {
        let mut chain = Chain::start(3);
        let tick_count = (1..100).find(|_| {
            match has_votes {
                true => chain.submit_readiness(1),
                false => chain.mempool.insert_readiness(chain.sign_readiness(1)),
            }
            chain.run_ticks(1, |_, header| header.shard.0 != 0);
            chain.get_ownership() == (1, 1)
        });
        assert_eq!(tick_count, expected_tick_count);
    }
}

#[test]
fn standby_without_inbound_data_takes_only_an_overdue_shard() {
    let mut chain = Chain::start(3);
    let tick_count = (1..20).find(|_| {
        chain.mempool.insert_readiness(Readiness {
            complete_master_height: 1,
            certificate: Some(PLACEHOLDER_CERTIFICATE),
            ..chain.sign_readiness(1)
        });
        chain.run_ticks(1, |_, header| header.shard.0 != 0);
        chain.get_ownership() == (1, 1)
    });
    assert_eq!(tick_count, Some(6));
}

#[test]
fn leader_cannot_give_effect_to_a_claim_without_the_verifiers_votes() {
    let mut chain = Chain::start(1);
    let master_ref = chain.state.height;
    for _ in 0..10 {
        let build_state = |readiness| {
            let (state, config) = (&chain.state, &chain.state.config);
            let built = state.build_block(config, chain.now_ms, Vec::new(), readiness);
            built.unwrap().1.shards
        };
        assert_eq!(
            build_state(vec![chain.sign_readiness(1)]),
            build_state(Vec::new())
        );
        chain.run_ticks(1, |_, header| {
            header.master_ref = master_ref;
            true
        });
    }
}

#[test]
fn missing_every_other_tick_keeps_the_owner() {
    let mut chain = Chain::start(2);
    chain.run_ticks(40, |_, header| {
        header.shard.0 == 1 || header.chain_time_ms % (2 * TICK_MS) == 0
    });
    assert_eq!(chain.get_ownership(), (0, 0));
}

#[test]
fn master_stall_does_not_count_against_the_owner() {
    for (stalled_tick_count, recovery_tick_count) in [(2, 1), (4, 1), (10, 3), (100_000, 3)] {
        let mut chain = Chain::start(2);
        chain.now_ms += stalled_tick_count * TICK_MS;
        (0..recovery_tick_count).for_each(|_| run_tick_with_standby(&mut chain, |_, _| false));
        chain.run_ticks(5, |_, _| true);
        assert_eq!(
            chain.get_ownership(),
            (0, 0),
            "stall of {stalled_tick_count} ticks"
        );
    }
}

#[test]
fn timeout_expires_even_if_every_master_block_is_late() {
    let mut chain = Chain::start(1);
    for _ in 0..11 {
        chain.now_ms += 2 * TICK_MS;
        run_tick_with_standby(&mut chain, |_, _| false);
    }
    assert_eq!(chain.get_ownership(), (1, 1));
}

#[test]
fn verifiers_votes_replace_an_owner_in_the_first_master_block_after_a_stall() {
    for stalled_tick_count in [2, 4, 10] {
        let mut chain = Chain::start(2);
        chain.now_ms += stalled_tick_count * TICK_MS;
        chain.submit_readiness(1);
        chain.blocks.clear();
        chain.run_until(chain.now_ms + 10);
        assert_eq!((chain.blocks.len(), chain.get_ownership()), (1, (1, 1)));
        assert_eq!(chain.state.shards[1].term, 0);
    }
}

#[test]
fn statement_with_stale_inbound_data_does_not_use_up_the_verifiers_votes() {
    let mut chain = Chain::start(2);
    chain.mempool.insert_readiness(Readiness {
        complete_master_height: 1,
        certificate: Some(PLACEHOLDER_CERTIFICATE),
        ..chain.sign_readiness(1)
    });
    for expected_owner in [0, 1] {
        chain.run_ticks(1, |_, header| header.shard.0 != 0);
        assert_eq!(chain.get_ownership().0, expected_owner);
        chain.submit_readiness(1);
    }
}

#[test]
fn slow_start_keeps_the_owner_and_a_missing_owner_is_replaced() {
    let mut chain = Chain::new(1);
    for _ in 0..7 {
        chain.submit_readiness(1);
        chain.run_ticks(1, |_, _| false);
    }
    assert_eq!(chain.get_ownership(), (0, 0));
    assert!(count_ticks_until_progress(&mut chain, &[1]) <= 3);
}

#[test]
fn failback_needs_readiness_and_waits_longer_after_each_short_term() {
    let mut chain = Chain::start(1);
    let failback_delays = [(); 3].map(|()| {
        count_ticks_until_progress(&mut chain, &[1]);
        let tick_count = count_ticks_until_failback(&mut chain);
        chain.run_ticks(10, |_, _| true);
        tick_count
    });
    assert_eq!(failback_delays, [8, 16, 32]);
    chain.run_ticks(50, |_, _| true);
    count_ticks_until_progress(&mut chain, &[1]);
    chain.run_ticks(9, |_, _| true);
    assert_eq!(chain.get_ownership().0, 1);
    assert_eq!(count_ticks_until_failback(&mut chain), 1);
}

#[test]
fn readiness_that_is_behind_or_from_another_term_has_no_effect() {
    let mut chain = Chain::start(2);
    count_ticks_until_progress(&mut chain, &[1]);
    chain.run_ticks(20, |_, _| true);
    let valid = chain.sign_readiness(0);
    let cases = [
        (valid.clone(), 0),
        (
            Readiness {
                term: 0,
                ..valid.clone()
            },
            1,
        ),
        (
            Readiness {
                height: valid.height - 3,
                ..valid.clone()
            },
            1,
        ),
        (
            Readiness {
                complete_master_height: valid.complete_master_height - 5,
                ..valid.clone()
            },
            1,
        ),
        (
            Readiness {
                complete_master_height: u64::MAX,
                ..valid.clone()
            },
            1,
        ),
        (
            Readiness {
                collator: 2,
                ..valid
            },
            1,
        ),
    ];
    for (readiness, expected_owner) in cases {
        let (_, state) = chain
            .state
            .build_block(
                &chain.genesis.first_epoch().config,
                chain.now_ms,
                Vec::new(),
                vec![readiness],
            )
            .unwrap();
        assert_eq!(state.shards[0].owner, expected_owner);
    }
}

#[test]
fn stale_master_ref_moves_the_shard_only_to_a_standby_with_newer_data() {
    for does_owner_recover in [false, true] {
        let mut chain = Chain::start(1);
        let master_ref = chain.state.height;
        let run_stale_ticks = |chain: &mut Chain, tick_count| {
            chain.run_ticks(tick_count, |_, header| {
                header.master_ref = master_ref;
                true
            });
        };
        run_stale_ticks(&mut chain, 10);
        chain.mempool.insert_readiness(Readiness {
            complete_master_height: master_ref,
            ..chain.sign_readiness(1)
        });
        run_stale_ticks(&mut chain, 10);
        assert_eq!(chain.get_ownership(), (0, 0));
        chain.submit_readiness(1);
        run_stale_ticks(&mut chain, 1);
        match does_owner_recover {
            true => chain.run_ticks(3, |_, _| true),
            false => run_stale_ticks(&mut chain, 3),
        }
        assert_eq!(chain.get_ownership().0, u16::from(!does_owner_recover));
    }
}

#[test]
fn standby_cannot_take_a_healthy_shard() {
    let mut chain = Chain::start(1);
    for _ in 0..30 {
        chain.submit_readiness(1);
        chain.run_ticks(1, |_, _| true);
    }
    assert_eq!(chain.get_ownership(), (0, 0));
}

#[test]
fn silent_owner_loses_the_shard_in_the_first_tick_that_it_misses() {
    for shard_count in [1, 3] {
        let mut chain = Chain::start(shard_count);
        let tick_ms = chain.now_ms;
        chain.run_until(tick_ms + 275);
        chain.submit_readiness(1);
        chain.run_until(tick_ms + 300);
        assert_eq!(chain.get_ownership(), (1, 1));
    }
}

#[test]
fn statements_cannot_shorten_a_term_that_has_backed_off() {
    let mut chain = Chain::start(1);
    count_ticks_until_progress(&mut chain, &[1]);
    let mut start_times_ms = Vec::new();
    for _ in 0..2_400 {
        let (owner, term) = chain.get_ownership();
        chain.submit_readiness(1 - owner);
        chain.run_until(chain.now_ms + 10);
        start_times_ms.extend((chain.get_ownership().1 > term).then_some(chain.state.time_ms));
    }
    let durations_ms = Vec::from_iter(start_times_ms.windows(2).map(|pair| pair[1] - pair[0]));
    assert_eq!(durations_ms, [3_150; 6]);
}

#[test]
fn backdating_standby_returns_the_shard() {
    for backdated_tick_count in 0..=2 {
        let mut chain = Chain::start(2);
        chain.submit_readiness(1);
        chain.run_ticks(1, |_, header| header.shard.0 != 0);
        assert_eq!(chain.get_ownership(), (1, 1));
        for _ in 0..10 {
            chain.submit_readiness(0);
            let parent_time_ms = chain.state.shards[0].header.chain_time_ms;
            chain.run_ticks(1, |owner, header| {
                if (header.shard.0, owner) == (0, 1) {
                    header.chain_time_ms -= backdated_tick_count * TICK_MS;
                }
                header.chain_time_ms > parent_time_ms
            });
        }
        assert_eq!(
            chain.get_ownership().0,
            0,
            "backdated by {backdated_tick_count} ticks"
        );
    }
}

#[test]
fn two_standbys_cannot_keep_the_shard_by_claiming_it_in_turn() {
    let mut genesis = create_genesis(2, 1, VoteScheme::Ed25519);
    genesis.config.shards[0].collators = vec![0, 1, 2];
    let mut chain = Chain::from_genesis(genesis);
    chain.run_ticks(10, |_, _| true);
    chain.submit_readiness(1);
    chain.run_ticks(2, |_, header| header.shard.0 != 0);
    let (master_ref, mut owners) = (chain.state.shards[0].header.master_ref, Vec::new());
    for _ in 0..20 {
        let owner = chain.get_ownership().0;
        owners.push(owner);
        if owner != 0 {
            chain.submit_readiness(3 - owner);
        }
        chain.run_ticks(1, |owner, header| {
            if header.shard.0 == 0 && owner != 0 {
                header.master_ref = master_ref;
            }
            true
        });
    }
    owners.dedup();
    assert_eq!(owners, [1, 2, 0]);
}

#[test]
fn owner_is_overdue_later_while_over_a_third_of_the_other_shards_are_late() {
    for (late_count, expected_tick_count) in [(4, 5), (5, 6), (9, 6)] {
        let mut chain = Chain::start(9);
        let tick_count = (1..20).find(|_| {
            chain.run_ticks(1, |_, header| header.shard.0 >= late_count);
            chain.state.is_owner_overdue(ShardId(0))
        });
        assert_eq!(
            tick_count,
            Some(expected_tick_count),
            "{late_count} late shards"
        );
    }
}

#[test]
fn last_shard_to_resume_after_an_overload_has_one_more_tick() {
    let mut chain = Chain::start(9);
    chain.run_ticks(3, |_, _| false);
    let header = create_child(
        &chain.state.shards[0].header,
        chain.now_ms,
        chain.state.height,
    );
    chain.run_ticks(1, |_, header| header.shard.0 != 0);
    assert!(!chain.state.is_owner_overdue(ShardId(0)));
    chain.submit_header(header);
    chain.run_ticks(5, |_, _| true);
    assert!(chain.state.shards.iter().all(|entry| entry.term == 0));
}

#[test]
fn silent_owner_is_replaced_at_once_while_half_of_the_shards_are_late() {
    for missed_tick_count in 0..4 {
        let mut chain = Chain::start(16);
        let produce_half = |_, header: &mut Header| header.shard.0 % 2 == 1;
        chain.run_ticks(missed_tick_count, produce_half);
        chain.submit_readiness(1);
        chain.run_ticks(1, produce_half);
        assert_eq!(chain.get_ownership(), (1, 1));
        assert_eq!(chain.state.shards[2].term, 0);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// Each period is (ticks of master stall, ticks of live master, whether collators 0 and 1 work).
    #[test]
    fn blocks_resume_within_seven_ticks_after_any_history(
        periods in prop::collection::vec((0..8u64, 1..25u64, any::<[bool; 2]>()), 1..6),
        survivor in 0..2u16,
    ) {
        let mut chain = Chain::start(1);
        for (stalled_tick_count, live_tick_count, is_working) in periods {
            chain.now_ms += stalled_tick_count * TICK_MS;
            let first_term = chain.get_ownership().1;
            for _ in 0..live_tick_count {
                if is_working[0] {
                    chain.submit_readiness(0);
                }
                run_tick_with_standby(&mut chain, |owner, _| is_working[usize::from(owner)]);
            }
            prop_assert!(chain.get_ownership().1 - first_term <= 2 + live_tick_count / 4, "ownership flaps");
        }
        prop_assert!(count_ticks_until_progress(&mut chain, &[survivor]) <= 7);
    }
}

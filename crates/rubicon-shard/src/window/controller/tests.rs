use rubicon_types::TICK_MS;

use super::*;

const GRANTED_WORK: u64 = 6_400_000;

/// A window of one of 64 shards, and the chain time of its last block.
struct Owner(Window, u64);

impl Owner {
    fn new(stalled_shard_count: usize) -> Self {
        let mut window = Window::new(&Limits::default(), 64, stalled_shard_count);
        window.set_grants(
            Grant::MAX,
            Grant::from_bits(GRANTED_WORK << 32 | GRANTED_WORK),
        );
        Self(window, 0)
    }

    /// Finishes a block with as much of `offered_work` as fits.
    fn build_block(&mut self, offered_work: u64) -> (u64, BindingLimit) {
        let (total_work, limit) =
            (offered_work, BindingLimit::None).min(self.0.find_external_limit());
        self.1 += TICK_MS;
        self.0.finish_block(
            self.1,
            Size {
                total_work,
                ..Size::default()
            },
            limit,
        );
        (total_work, limit)
    }

    fn run_block(&mut self, offered_work: u64, latency_ms: u64) -> (u64, BindingLimit) {
        let block = self.build_block(offered_work);
        self.0.record_certificate(self.1 + latency_ms, self.1);
        block
    }
}

#[test]
fn step_from_idle_gets_the_whole_grant_except_just_after_a_common_outage() {
    let whole_grant = (GRANTED_WORK, BindingLimit::QuorumGrant);
    for (stalled_shard_count, idle_block_count, expected) in [
        (1, 1, whole_grant),
        (
            64,
            RESUME_BLOCK_COUNT - 1,
            (GRANTED_WORK / 64, BindingLimit::Growth),
        ),
        (64, RESUME_BLOCK_COUNT, whole_grant),
    ] {
        let mut owner = Owner::new(stalled_shard_count);
        for _ in 0..idle_block_count {
            owner.run_block(0, 50);
        }
        assert_eq!(owner.run_block(u64::MAX, 50), expected);
    }
}

#[test]
fn idle_blocks_after_a_common_outage_end_the_decay_and_keep_the_share() {
    for stalled_shard_count in [2, 64] {
        let mut owner = Owner::new(stalled_shard_count);
        for latency_ms in [1_100, 1_400, 50] {
            owner.run_block(0, latency_ms);
        }
        let expected_work = GRANTED_WORK / stalled_shard_count as u64;
        assert_eq!(
            owner.run_block(u64::MAX, 50),
            (expected_work, BindingLimit::Growth)
        );
    }
}

#[test]
fn late_blocks_after_a_common_outage_keep_the_inbound_grant_unless_one_times_out() {
    let mut owner = Owner::new(64);
    for latency_ms in [1_100, 1_400] {
        owner.run_block(20_000, latency_ms);
    }
    assert_eq!(owner.0.find_external_limit().1, BindingLimit::Decay);
    assert_eq!(owner.0.get_inbound_budget(), GRANTED_WORK);
    owner.build_block(20_000);
    owner.0.abandon_blocks(true);
    assert_eq!(owner.0.get_inbound_budget(), owner.0.min_inbound_work);
}

#[test]
fn shards_that_restart_together_start_at_an_equal_share_and_double() {
    let mut owner = Owner::new(64);
    for expected in [100_000, 200_000, 400_000] {
        assert_eq!(
            owner.run_block(u64::MAX, 50),
            (expected, BindingLimit::Growth)
        );
    }
    assert_eq!(Owner::new(1).build_block(u64::MAX).0, GRANTED_WORK);
}

#[test]
fn late_block_and_those_that_catch_up_keep_the_window() {
    let mut owner = Owner::new(1);
    for latency_ms in [50, 1_700, 1_200, 700] {
        owner.run_block(100_000, latency_ms);
        assert_eq!(owner.0.get_limit().total_work, GRANTED_WORK);
    }
}

#[test]
fn decay_ends_at_the_first_quick_certificate_after_a_shortage_of_cores() {
    let mut owner = Owner::new(1);
    for latency_ms in [50, 1_000, 1_500, 2_000] {
        owner.run_block(u64::MAX, latency_ms);
    }
    assert_eq!(
        owner.run_block(u64::MAX, 200),
        (GRANTED_WORK / 4, BindingLimit::Decay)
    );
    assert_eq!(
        owner.run_block(u64::MAX, 200),
        (GRANTED_WORK / 2, BindingLimit::Growth)
    );
}

#[test]
fn block_that_the_owners_checks_cut_short_does_not_restart_the_growth() {
    let mut owner = Owner::new(1);
    owner.run_block(1_000_000, 50);
    (owner.0).finish_block(2 * TICK_MS, Size::default(), BindingLimit::OwnerChecks);
    assert_eq!(owner.0.get_limit().total_work, 2_000_000);
}

#[test]
fn late_empty_blocks_leave_no_decay_behind() {
    let mut owner = Owner::new(1);
    for latency_ms in [700, 800, 50] {
        owner.run_block(0, latency_ms);
    }
    assert_eq!(owner.0.get_limit().total_work, GRANTED_WORK);
}

#[test]
fn window_converges_on_a_bottleneck_that_no_grant_covers_and_recovers() {
    const LINK_WORK_PER_MS: u64 = 1_000;
    let (mut owner, mut busy_until_ms) = (Owner::new(1), 0);
    for index in 0..40 {
        busy_until_ms = owner.1.max(busy_until_ms);
        let (work, limit) = owner.build_block(2 * LINK_WORK_PER_MS * TICK_MS);
        busy_until_ms += work / LINK_WORK_PER_MS;
        owner
            .0
            .record_certificate(busy_until_ms.max(owner.1) + 100, owner.1);
        if index >= 20 {
            assert_eq!(limit, BindingLimit::Decay);
            assert!(
                (work / LINK_WORK_PER_MS).abs_diff(TICK_MS) < 30,
                "block {index} has work {work}"
            );
        }
    }
    owner.run_block(1_000, 50);
    assert_eq!(owner.0.get_limit().total_work, GRANTED_WORK);
}

#[test]
fn window_ignores_a_vote_time_that_no_size_avoids() {
    const LINK_WORK_PER_MS: u64 = 1_000;
    for (offered_work, expected_limit) in [
        (200_000, BindingLimit::None),
        (u64::MAX, BindingLimit::Decay),
    ] {
        let (mut owner, mut certified_at_ms, mut blocks) = (Owner::new(1), 0, Vec::new());
        for _ in 0..60 {
            owner.1 = owner
                .1
                .max((certified_at_ms / TICK_MS).saturating_sub(1) * TICK_MS);
            let (work, limit) = owner.build_block(offered_work);
            certified_at_ms = owner.1.max(certified_at_ms) + 700 + work / LINK_WORK_PER_MS;
            owner.0.record_certificate(certified_at_ms, owner.1);
            blocks.push((work, limit));
        }
        let (work, limits): (Vec<_>, Vec<_>) = blocks[20..].iter().copied().unzip();
        assert!(limits.contains(&expected_limit), "{blocks:?}");
        assert!(work.iter().sum::<u64>() / 40 >= 200_000, "{blocks:?}");
        assert!(work.iter().all(|work| *work <= 1_600_000), "{blocks:?}");
    }
}

#[test]
fn inbound_budget_grows_slowly_only_while_the_shard_is_congested() {
    for (is_congested, expected) in [(false, GRANTED_WORK), (true, 1_800_000)] {
        let mut owner = Owner::new(1);
        owner.0.record_inbound_usage(InboundUsage {
            chain_time_ms: 0,
            work: 1_600_000,
            opening_work: 0,
            is_saturated: true,
            is_congested,
        });
        assert_eq!(owner.0.get_inbound_budget(), expected);
    }
}

#[test]
fn credits_that_open_accounts_stay_within_the_inbound_grant() {
    let (mut owner, mut work) = (Owner::new(1), 0);
    for _ in 0..6 {
        let credit_count = owner.0.get_inbound_budget() / 29;
        work = credit_count * (29 + 11);
        owner.0.record_inbound_usage(InboundUsage {
            work,
            opening_work: credit_count * 11,
            is_saturated: true,
            ..InboundUsage::default()
        });
    }
    assert!(work.abs_diff(GRANTED_WORK) < GRANTED_WORK / 100, "{work}");
}

#[test]
fn failed_terms_shrink_the_inbound_budget_until_a_block_is_certified() {
    let mut owner = Owner::new(1);
    owner.0.set_failed_term_count(2);
    assert_eq!(owner.0.get_inbound_budget(), GRANTED_WORK / 16);
    owner.run_block(0, 50);
    assert_eq!(owner.0.get_inbound_budget(), GRANTED_WORK);
}

#[test]
fn retries_halve_the_inbound_budget_only_while_the_master_chain_runs() {
    for (is_master_live, expected) in [(true, GRANTED_WORK / 4), (false, GRANTED_WORK)] {
        let mut owner = Owner::new(1);
        for _ in 0..2 {
            let work = owner.0.get_inbound_budget();
            owner.build_block(0);
            owner.0.record_inbound_usage(InboundUsage {
                chain_time_ms: owner.1,
                work,
                opening_work: 0,
                is_saturated: true,
                is_congested: true,
            });
            owner.0.abandon_blocks(is_master_live);
        }
        assert_eq!(owner.0.get_inbound_budget(), expected);
    }
}

#[test]
fn second_timeout_of_a_backlog_limits_the_next_attempt_to_the_last_certified_size() {
    const STEADY_WORK: u64 = GRANTED_WORK / 8;
    for (offered_work, expected) in [(GRANTED_WORK, STEADY_WORK), (STEADY_WORK, GRANTED_WORK)] {
        let mut owner = Owner::new(1);
        owner.run_block(STEADY_WORK, 100);
        for _ in 0..2 {
            owner.0.saturated_external_work = None;
            assert_eq!(owner.build_block(offered_work).0, offered_work);
            owner.0.record_timeout();
            owner.0.abandon_blocks(false);
        }
        owner.0.saturated_external_work = None;
        assert_eq!(owner.build_block(GRANTED_WORK).0, expected);
    }
}

//! When an owner flushes, announces the queue, seals and abandons.

use std::sync::Arc;

use rubicon_engine::SliceContent;
use rubicon_shard::{Event, Flush, window::list_flush_offsets_ms};
use rubicon_types::{Header, ShardId, TICK_MS};

use crate::fixture::{OWNER, Replica, STANDBY, START_MS, TestBatch, create_header, create_tip};

pub fn supply_batches(replica: &mut Replica, names: &[u8]) -> String {
    replica.handle_event(Event::ExternalsTaken(Flush {
        batches: names
            .iter()
            .map(|name| Arc::new(TestBatch(*name)))
            .collect(),
        inbound_work_budget: u64::MAX,
        expected_external_work: 1_000_000,
        binding_limit: "none",
    }))
}

/// Runs flush `index` of the first tick; the last is at the tick.
fn run_flush(replica: &mut Replica, index: usize, names: &[u8]) -> String {
    let at_ms = list_flush_offsets_ms(ShardId(0))
        .get(index)
        .copied()
        .unwrap_or(TICK_MS);
    assert_eq!(replica.advance_to(at_ms - 1), "");
    assert_eq!(replica.advance_to(at_ms), "TakeExternals");
    supply_batches(replica, names)
}

/// The `master_ref` and `leading_batch_count` that the owner sent last.
fn get_announcement(replica: &Replica) -> Option<(u64, u16)> {
    let queue = replica.sent_proposal.as_ref()?.queue?;
    Some((queue.master_ref, queue.leading_batch_count))
}

#[test]
fn queue_is_announced_once_its_slices_are_here_and_leaves_space_for_externals() {
    let mut replica = Replica::start(OWNER);
    assert_eq!(
        run_flush(&mut replica, 0, &[1]),
        "MulticastBatch, Build(start@0 1)"
    );
    assert_eq!(get_announcement(&replica), None);
    replica.end_job();
    replica.receive_segment();
    assert_eq!(
        run_flush(&mut replica, 1, &[]),
        "SendProposal, Build(queue)"
    );
    replica.end_job();
    assert_eq!(run_flush(&mut replica, 2, &[]), "");
    assert_eq!(
        run_flush(&mut replica, 3, &[2]),
        "MulticastBatch, Build(2 finish)"
    );
    assert_eq!(get_announcement(&replica), Some((1, 1)));
    let (sealed, limits) = (
        replica.sent_proposal.unwrap(),
        replica.master.get_revised_config().limits,
    );
    assert!(sealed.is_sealed);
    assert_eq!(
        sealed.queue.unwrap().work_budget,
        limits.max_block_work - limits.max_external_work
    );
}

#[test]
fn large_queue_shares_the_spare_work_or_gets_the_whole_block_at_the_tick() {
    // With default limits, the reader's part of a budget of 5,000,000 holds 129,310 credits.
    for (message_count, expected_budgets, expected_external_work) in [
        (129_310, [Some(5_000_000); 4], 5_000_000),
        (200_000, [Some(8_525_000); 4], 1_475_000),
        (232_758, [Some(8_999_991); 4], 1_000_009),
        (232_759, [None, None, None, Some(10_000_000)], 10_000_000),
    ] {
        let mut replica = Replica::start(OWNER);
        replica.receive_slice(SliceContent::Length(message_count));
        let budgets = [0, 1, 2, 3].map(|index| {
            run_flush(&mut replica, index, &[]);
            Some(replica.sent_proposal.as_ref()?.queue?.work_budget)
        });
        assert_eq!(budgets, expected_budgets);
        assert_eq!(
            replica.block_space.unwrap().external_work,
            expected_external_work
        );
    }
}

#[test]
fn queue_waits_for_a_straggling_shard_until_the_tick() {
    let mut replica = Replica::start(OWNER);
    replica.master.shards[1].header.chain_time_ms -= TICK_MS;
    replica.finalize_in_master(&[], 1);
    replica.receive_segment();
    (0..3).for_each(|index| assert_eq!(run_flush(&mut replica, index, &[]), ""));
    assert_eq!(
        run_flush(&mut replica, 3, &[]),
        "SendProposal, Build(start@0 queue finish)"
    );
}

#[test]
fn credits_that_arrive_after_the_announcement_still_run_in_the_block() {
    let mut replica = Replica::start(OWNER);
    replica.receive_segment();
    assert_eq!(
        run_flush(&mut replica, 0, &[1]),
        "MulticastBatch, Build(start@0 1 queue)"
    );
    replica.end_job();
    (1..3).for_each(|index| assert_eq!(run_flush(&mut replica, index, &[]), ""));
    replica.finalize_in_master(&[], 1);
    replica.receive_segment();
    assert_eq!(
        run_flush(&mut replica, 3, &[2]),
        "MulticastBatch, Build(start@0 1 2 queue finish)"
    );
    assert_eq!(get_announcement(&replica), Some((2, 2)));
}

#[test]
fn block_without_a_quorum_returns_its_batches_before_those_of_the_draft() {
    let mut replica = Replica::start(OWNER);
    assert_eq!(replica.resume_at(TICK_MS), "TakeExternals");
    supply_batches(&mut replica, &[1, 2]);
    replica.finish_block(2);
    assert_eq!(replica.handle_event(Event::ExternalsReady), "TakeExternals");
    assert_eq!(
        supply_batches(&mut replica, &[3]),
        "MulticastBatch, Build(start@1 3)"
    );
    assert_eq!(
        replica.sent_proposal.as_ref().unwrap().parent_hash,
        create_header(2).hash()
    );
    assert_eq!(
        replica.resume_at(2 * TICK_MS),
        "SendProposal",
        "a resend, and no seal"
    );
    assert!(
        replica
            .advance_to(4 * TICK_MS)
            .ends_with("ReturnExternals[1, 2, 3], TakeExternals")
    );
    supply_batches(&mut replica, &[1]);
    let retry = replica.sent_proposal.unwrap();
    assert_eq!(
        (retry.height, retry.chain_time_ms),
        (2, START_MS + 4 * TICK_MS)
    );
}

#[test]
fn draft_returns_its_batches_when_an_earlier_owners_block_takes_its_height() {
    let mut replica = Replica::start(OWNER);
    run_flush(&mut replica, 0, &[1]);
    replica.end_job();
    replica.finalize_in_master(&[0], 2);
    assert_eq!(replica.list_final_block(2), "ApplyBlock[1]");
    assert_eq!(
        replica.handle_event(Event::StateReplaced(Some(create_tip(2)))),
        "ReturnExternals[1]"
    );
}

#[test]
fn draft_that_restarts_within_its_tick_is_built_without_a_fetch() {
    let mut replica = Replica::start(OWNER);
    assert_eq!(replica.resume_at(TICK_MS), "TakeExternals");
    supply_batches(&mut replica, &[]);
    let losing_header = Header {
        fees: 1,
        ..create_header(2)
    };
    replica.handle_event(Event::BuildEnded(Ok(Some(Arc::new(losing_header)))));
    assert_eq!(replica.handle_event(Event::ExternalsReady), "TakeExternals");
    supply_batches(&mut replica, &[1]);
    replica.end_job();
    replica.finalize_in_master(&[0], 2);
    replica.list_final_block(2);
    assert_eq!(
        replica.handle_event(Event::StateReplaced(Some(create_tip(2)))),
        "ReturnExternals[1]"
    );
    assert_eq!(replica.handle_event(Event::ExternalsReady), "TakeExternals");
    supply_batches(&mut replica, &[2]);
    assert_eq!(replica.resume_at(2 * TICK_MS), "TakeExternals");
    assert_eq!(
        supply_batches(&mut replica, &[3]),
        "MulticastBatch, Build(start@0 2 3 queue finish)"
    );
}

#[test]
fn block_is_kept_for_six_ticks_while_many_shards_are_late_and_the_master_chain_runs() {
    for (master_tick_count, timeout_tick_count) in [(1, 3), (2, 6)] {
        let mut replica = Replica::start(OWNER);
        replica.resume_at(TICK_MS);
        supply_batches(&mut replica, &[1]);
        replica.finish_block(2);
        replica.master.time_ms = START_MS + master_tick_count * TICK_MS;
        replica.finalize_in_master(&[], 1);
        let deadline_ms = (1 + timeout_tick_count) * TICK_MS;
        assert!(
            !replica
                .advance_to(deadline_ms - 1)
                .contains("ReturnExternals")
        );
        assert!(
            replica
                .advance_to(deadline_ms)
                .contains("ReturnExternals[1]")
        );
    }
}

#[test]
fn restarted_owner_does_not_seal_the_tick_in_which_it_started() {
    let mut replica = Replica::start_at(OWNER, TICK_MS + 100);
    replica.advance_to(TICK_MS + list_flush_offsets_ms(ShardId(0))[0]);
    let space = replica.block_space.unwrap();
    assert_eq!(
        (space.chain_time_ms, space.is_last_flush),
        (START_MS + 2 * TICK_MS, false)
    );
}

#[test]
fn owner_takes_no_payments_after_a_step_back_of_any_size() {
    const START_OFFSET_MS: u64 = 20_000 * TICK_MS;
    for step_ms in [0, 100 * TICK_MS, 12_000 * TICK_MS] {
        let mut replica = Replica::start_at(OWNER, START_OFFSET_MS);
        replica.clock_lag_ms = step_ms;
        replica.resume_at(START_OFFSET_MS + 1);
        replica.advance_to(START_OFFSET_MS + TICK_MS);
        let takes_payments = replica.block_space.unwrap().batch_count > 0;
        assert_eq!(takes_payments, step_ms == 0, "step_ms is {step_ms}");
    }
}

/// Starts a term of collator `owner`.
fn start_term(replica: &mut Replica, owner: u16) {
    let entry = &mut replica.master.shards[0];
    (entry.owner, entry.term) = (owner, entry.term + 1);
    replica.finalize_in_master(&[], 1);
}

/// Whether the next flush after `elapsed_ms` takes payments.
fn takes_payments_at(replica: &mut Replica, elapsed_ms: u64) -> bool {
    replica.block_space = None;
    replica.resume_at(elapsed_ms);
    replica.advance_to(elapsed_ms + TICK_MS);
    replica.block_space.unwrap().batch_count > 0
}

#[test]
fn term_that_starts_after_a_step_back_takes_no_payments_for_that_long() {
    const STEP_MS: u64 = 50 * TICK_MS;
    const STEPPED_AT_MS: u64 = 60 * TICK_MS;
    for (local_id, index) in [(OWNER, 0), (STANDBY, 1)] {
        for delay_ms in [0, STEP_MS - 3 * TICK_MS, STEP_MS] {
            let mut replica = Replica::start(local_id);
            // It has no event between its start and the step.
            replica.clock_lag_ms = STEP_MS;
            replica.resume_at(STEPPED_AT_MS);
            start_term(&mut replica, 1 - index);
            replica.resume_at(STEPPED_AT_MS + delay_ms);
            start_term(&mut replica, index);
            assert_eq!(
                takes_payments_at(&mut replica, STEPPED_AT_MS + delay_ms),
                delay_ms == STEP_MS,
                "local_id is {local_id:?}, delay_ms is {delay_ms}"
            );
        }
    }
}

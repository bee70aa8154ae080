//! A block that names a master height before that is final.

use rubicon_shard::{Event, Proposal, QueueAnnouncement};
use rubicon_types::TICK_MS;

use crate::{
    fixture::{OWNER, Replica, START_MS, VERIFIER, create_sealed, create_tip},
    owner::supply_batches,
};

/// An owner that has seen the slices of master block 2 arrive `delay_ms` after its proposal, and then
/// receives the proposal of block 3 at `proposed_at_ms`. Shard 1 has no final block of the last tick.
fn start_owner(delay_ms: u64, proposed_at_ms: u64) -> Replica {
    let mut replica = Replica::start(OWNER);
    replica.master.shards[1].header.chain_time_ms -= TICK_MS;
    replica.receive_segment();
    replica.handle_event(Event::MasterProposed(2));
    run_until(&mut replica, delay_ms);
    replica.finalize_in_master(&[], 1);
    replica.receive_segment();
    run_until(&mut replica, proposed_at_ms);
    replica.handle_event(Event::MasterProposed(3));
    replica
}

/// Skips to `elapsed_ms`, with an empty flush if one is due.
fn run_until(replica: &mut Replica, elapsed_ms: u64) {
    if replica.resume_at(elapsed_ms) == "TakeExternals" {
        supply_batches(replica, &[]);
    }
}

/// Seals the first tick's block with one batch, and returns its `master_ref`.
fn seal_block(replica: &mut Replica) -> u64 {
    assert_eq!(replica.resume_at(TICK_MS), "TakeExternals");
    supply_batches(replica, &[1]);
    get_master_ref(replica)
}

fn get_master_ref(replica: &Replica) -> u64 {
    (replica.sent_proposal.as_ref().unwrap().queue.unwrap()).master_ref
}

#[test]
fn owner_names_a_proposed_height_only_if_its_slices_are_expected_near_the_tick() {
    for (delay_ms, proposed_at_ms, expected) in [
        (300, 400, 3),
        (300, 550, 3),
        (300, 551, 2),
        (100, 250, 3),
        (100, 249, 2),
    ] {
        let master_ref = seal_block(&mut start_owner(delay_ms, proposed_at_ms));
        assert_eq!(master_ref, expected, "{delay_ms} ms after {proposed_at_ms}");
    }
}

#[test]
fn owner_without_a_measured_delay_names_no_proposed_height() {
    let mut replica = Replica::start(OWNER);
    replica.receive_segment();
    replica.resume_at(TICK_MS - 1);
    replica.master.shards[1].header.chain_time_ms -= TICK_MS;
    supply_batches(&mut replica, &[]);
    replica.handle_event(Event::MasterProposed(2));
    assert_eq!(seal_block(&mut replica), 1);
}

#[test]
fn owner_names_a_height_that_has_just_become_final_before_its_slices_arrive() {
    let mut replica = start_owner(100, 100);
    run_until(&mut replica, TICK_MS - 10);
    replica.finalize_in_master(&[], 1);
    replica.finalize_in_master(&[], 1);
    assert_eq!(seal_block(&mut replica), 2, "height 3 is overdue");

    let mut replica = start_owner(300, 400);
    run_until(&mut replica, TICK_MS - 10);
    replica.finalize_in_master(&[], 1);
    replica.finalize_in_master(&[], 1);
    assert_eq!(seal_block(&mut replica), 4);
}

#[test]
fn owner_builds_the_queue_once_the_height_is_final_and_does_not_count_the_wait() {
    let mut replica = start_owner(300, 400);
    assert_eq!(seal_block(&mut replica), 3);
    assert_eq!(replica.end_job(), "Build(start@0 1)");
    assert_eq!(replica.end_job(), "");
    assert_eq!(replica.advance_to(TICK_MS + 700), "", "no resend");
    assert!((replica.finalize_in_master(&[], 1)).contains("Build(queue finish)"));
    replica.finish_block(2);
    replica.resume_at(TICK_MS + 900);
    replica.master.time_ms = START_MS + TICK_MS + 750;
    replica.finalize_in_master(&[0], 2);
    replica.list_final_block(2);
    replica.handle_event(Event::BlockFinalized(create_tip(2)));
    let stored_at_ms = replica.machine.get_status().certified_stored_at_ms;
    assert_eq!(stored_at_ms, START_MS + TICK_MS + 50);
}

#[test]
fn owner_gives_up_a_block_whose_slices_are_missing_a_tick_after_their_finality() {
    let mut replica = start_owner(300, 400);
    assert_eq!(seal_block(&mut replica), 3);
    replica.resume_at(TICK_MS + 100);
    replica.finalize_in_master(&[], 1);
    assert!(!(replica.advance_to(2 * TICK_MS + 99)).contains("ReturnExternals"));
    assert_eq!(
        replica.advance_to(2 * TICK_MS + 100),
        "ReturnExternals[1], TakeExternals"
    );
    replica.handle_event(Event::MasterProposed(4));
    supply_batches(&mut replica, &[1]);
    assert!(replica.sent_proposal.as_ref().unwrap().is_sealed);
    assert_eq!(get_master_ref(&replica), 2);
}

#[test]
fn verifier_executes_the_externals_at_once_and_the_queue_only_after_finality() {
    let mut replica = Replica::start(VERIFIER);
    replica.resume_at(TICK_MS);
    let sealed = create_sealed(&[1], 1);
    replica.receive_proposal(Proposal {
        queue: sealed.queue.map(|queue| QueueAnnouncement {
            master_ref: 2,
            ..queue
        }),
        ..sealed
    });
    assert_eq!(
        replica.receive_batch(1),
        "Build(start@0 1), CheckSignatures"
    );
    assert_eq!(replica.end_job(), "");
    assert_eq!(replica.handle_event(Event::MasterProposed(2)), "");
    assert_eq!(replica.finalize_in_master(&[], 1), "Build(queue finish)");
}

#[test]
fn owner_waits_two_ticks_for_the_votes_after_the_named_height_is_final() {
    let mut replica = start_owner(300, 400);
    assert_eq!(seal_block(&mut replica), 3);
    replica.end_job();
    replica.end_job();
    replica.advance_to(3 * TICK_MS);
    replica.master.time_ms = START_MS + TICK_MS;
    replica.finalize_in_master(&[], 1);
    replica.receive_segment();
    let actions = replica.advance_to(5 * TICK_MS - 1);
    assert!(!actions.contains("ReturnExternals"), "{actions}");
    let actions = replica.advance_to(5 * TICK_MS);
    assert!(actions.contains("ReturnExternals[1]"), "{actions}");
}

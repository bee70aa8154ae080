//! Where final blocks come from.

use rubicon_shard::{BatchSummary, BatchUse, Event};

use crate::fixture::{OWNER, Replica, STANDBY, TestBatch, VERIFIER, create_sealed, create_tip};

#[test]
fn block_that_was_built_here_is_not_fetched() {
    let mut replica = Replica::start(VERIFIER);
    replica.receive_proposal(create_sealed(&[], 0));
    assert_eq!(replica.finalize_in_master(&[0], 2), "ListFinalBlocks");
    assert_eq!(replica.list_final_block(2), "");
    assert_eq!(replica.finish_block(2), "SyncLog, FinalizeBlock");
    assert_eq!(
        replica.handle_event(Event::BlockFinalized(create_tip(2))),
        ""
    );
}

#[test]
fn verifier_that_lacks_an_input_applies_the_final_record() {
    let mut replica = Replica::start(VERIFIER);
    replica.receive_proposal(create_sealed(&[1, 2], 2));
    replica.receive_batch(2);
    replica.finalize_in_master(&[0], 2);
    assert_eq!(replica.list_final_block(2), "");
    assert_eq!(replica.advance_to(100), "FetchBatches[1], ApplyBlock[2]");
}

#[test]
fn replica_far_behind_alternates_snapshots_and_blocks_and_builds_nothing() {
    let mut replica = Replica::start(VERIFIER);
    assert_eq!(replica.finalize_in_master(&[0], 100), "InstallSnapshot");
    replica.handle_event(Event::StateReplaced(None));
    assert_eq!(replica.receive_proposal(create_sealed(&[], 0)), "");
    assert_eq!(replica.advance_to(100), "ListFinalBlocks");
    replica.handle_event(Event::FinalBlocksListed(Vec::new()));
    assert_eq!(replica.advance_to(200), "InstallSnapshot");
    assert_eq!(
        replica.handle_event(Event::StateReplaced(Some(create_tip(99)))),
        "ListFinalBlocks"
    );
    assert_eq!(replica.list_final_block(100), "ApplyBlock[]");
    assert!(!replica.machine.get_status().is_synced);
    replica.handle_event(Event::StateReplaced(Some(create_tip(100))));
    assert!(replica.machine.get_status().is_synced);
}

#[test]
fn block_that_no_peer_has_is_replaced_by_a_snapshot() {
    let mut replica = Replica::start(VERIFIER);
    replica.finalize_in_master(&[0], 2);
    for (failed_at_ms, expected) in [(100, "ListFinalBlocks"), (600, "InstallSnapshot")] {
        assert_eq!(replica.list_final_block(2), "ApplyBlock[]");
        replica.advance_to(failed_at_ms);
        replica.handle_event(Event::StateReplaced(None));
        assert_eq!(replica.advance_to(failed_at_ms + 100), expected);
    }
}

#[test]
fn process_that_is_catching_up_applies_records_and_verifies_nothing() {
    let mut replica = Replica::start(VERIFIER);
    replica.handle_event(Event::CatchUpChanged(true));
    assert_eq!(replica.receive_proposal(create_sealed(&[1, 2], 2)), "");
    assert_eq!([1, 2].map(|name| replica.receive_batch(name)), ["", ""]);
    replica.finalize_in_master(&[0], 2);
    assert!(!replica.machine.get_status().is_behind);
    assert_eq!(replica.list_final_block(2), "ApplyBlock[1, 2]");
    replica.finalize_in_master(&[0], 3);
    assert!(replica.machine.get_status().is_behind);
}

#[test]
fn process_that_is_catching_up_verifies_an_overdue_block() {
    let mut replica = Replica::start(VERIFIER);
    replica.handle_event(Event::CatchUpChanged(true));
    replica.receive_proposal(create_sealed(&[], 0));
    assert_eq!(replica.advance_to(599), "");
    assert_eq!(
        replica.advance_to(600),
        "Build(start@0 queue finish), CheckSignatures"
    );
}

#[test]
fn batch_is_decoded_only_while_a_candidate_of_a_synced_replica_needs_it() {
    let get_use = |replica: &Replica, origin, name| {
        (replica.machine).get_batch_use(origin, TestBatch(name).hash())
    };
    let mut replica = Replica::start(VERIFIER);
    replica.receive_proposal(create_sealed(&[1, 2], 2));
    replica.receive_batch(1);
    let uses = [1, 2, 3].map(|name| get_use(&replica, OWNER, name));
    assert_eq!(uses, [None, Some(BatchUse::Decode), None]);
    assert_eq!(get_use(&replica, STANDBY, 2), None);
    replica.finalize_in_master(&[0], 100);
    assert_eq!(get_use(&replica, OWNER, 2), Some(BatchUse::Store));
}

//! What an owner does with the collectors' unsigned reports.

use rubicon_master::{OwnerEvent, SignerSet, SupportReport};
use rubicon_shard::Event;
use rubicon_types::{ShardId, TICK_MS};

use crate::{
    fixture::{OWNER, Replica, START_MS, create_header, create_sealed},
    owner::supply_batches,
};

/// Reports that every verifier stored the block at `height` by `stored_at_ms`.
pub fn report_quorum(replica: &mut Replica, height: u64, stored_at_ms: u64) -> String {
    let member_count = replica.master.config.shards[0].committee.len();
    replica.handle_event(Event::SupportChanged(OwnerEvent::Supported(
        SupportReport {
            shard: ShardId(0),
            block_hash: create_header(height).hash(),
            supporters: SignerSet::new(member_count, 0..member_count),
            certified_at_ms: Some(START_MS + stored_at_ms),
        },
    )))
}

/// An owner that has submitted block 2 at the first tick.
fn submit_block() -> Replica {
    let mut replica = Replica::start(OWNER);
    replica.resume_at(TICK_MS);
    supply_batches(&mut replica, &[1]);
    replica.finish_block(2);
    let id = create_sealed(&[], 0).id();
    assert_eq!(
        replica.handle_event(Event::LogSynced(id, 1)),
        "SubmitHeader"
    );
    replica
}

#[test]
fn reported_quorum_lets_the_owner_seal_ahead_and_does_not_end_its_resends() {
    let mut replica = submit_block();
    replica.resume_at(TICK_MS + 400);
    report_quorum(&mut replica, 2, TICK_MS + 50);
    replica.block_space = None;
    assert_eq!(replica.resume_at(2 * TICK_MS), "TakeExternals");
    assert!(replica.block_space.unwrap().is_last_flush);
    supply_batches(&mut replica, &[]);
    for resend_at_ms in [TICK_MS + 1_150, TICK_MS + 1_750] {
        replica.resume_at(resend_at_ms - 1);
        replica.sent_heights.clear();
        replica.resume_at(resend_at_ms);
        assert!(
            replica.sent_heights.contains(&2),
            "no resend at {resend_at_ms} ms"
        );
    }
}

/// A late master chain would otherwise shrink every shard's window.
#[test]
fn late_report_counts_against_neither_its_block_nor_the_child_that_waited_for_it() {
    let mut replica = submit_block();
    replica.resume_at(2 * TICK_MS + 500);
    report_quorum(&mut replica, 2, TICK_MS + 50);
    let get_storage_time = |replica: &Replica| replica.machine.get_status().certified_stored_at_ms;
    supply_batches(&mut replica, &[]);
    assert_eq!(get_storage_time(&replica), START_MS + TICK_MS + 50);
    replica.finish_block(3);
    replica.resume_at(2 * TICK_MS + 560);
    report_quorum(&mut replica, 3, 2 * TICK_MS + 550);
    assert_eq!(get_storage_time(&replica), START_MS + 2 * TICK_MS + 50);
}

#[test]
fn block_with_a_reported_quorum_is_given_up_only_after_master_blocks_have_omitted_it() {
    let mut replica = submit_block();
    report_quorum(&mut replica, 2, TICK_MS);
    replica.master.time_ms = START_MS;
    let is_returned = [1, 2, 3].map(|_| {
        let (master, time_ms) = (&replica.master, replica.master.time_ms + TICK_MS);
        let built = master.build_block(&master.config, time_ms, Vec::new(), Vec::new());
        replica.master = built.unwrap().1;
        (replica.finalize_in_master(&[], 1)).contains("ReturnExternals[1]")
    });
    assert_eq!(is_returned, [false, false, true]);
}

//! A block that is not final when its epoch ends is built again from the same inputs.

use std::sync::Arc;

use rubicon_shard::Event;
use rubicon_types::{Header, TICK_MS};

use crate::{
    fixture::{OWNER, Replica, VERIFIER, create_draft, create_header, create_sealed},
    owner::supply_batches,
};

fn end_epoch(replica: &mut Replica, final_shards: &[usize]) -> String {
    Arc::make_mut(&mut replica.master.config).epoch = 2;
    replica.finalize_in_master(final_shards, 2)
}

fn finish_block_again(replica: &mut Replica) {
    let header = Arc::new(Header {
        epoch: 2,
        ..create_header(2)
    });
    assert_eq!(
        replica.handle_event(Event::BuildEnded(Ok(Some(header)))),
        "SyncLog"
    );
}

#[test]
fn verifier_votes_for_the_rebuilt_block_only_after_its_own_sync() {
    let (mut replica, id) = (Replica::start(VERIFIER), create_sealed(&[], 0).id());
    replica.advance_to(TICK_MS);
    replica.receive_proposal(create_sealed(&[], 0));
    replica.handle_event(Event::SignaturesChecked(id, true));
    assert_eq!(end_epoch(&mut replica, &[]), "");
    assert_eq!(
        replica.finish_block(2),
        "SyncLog, Build(start@0 queue finish)"
    );
    finish_block_again(&mut replica);
    assert_eq!(replica.handle_event(Event::LogSynced(id, 1)), "");
    assert_eq!(replica.handle_event(Event::LogSynced(id, 2)), "SendVote");
}

#[test]
fn block_in_the_last_master_block_of_its_epoch_stays() {
    let mut replica = Replica::start(VERIFIER);
    replica.receive_proposal(create_sealed(&[], 0));
    replica.finish_block(2);
    assert_eq!(end_epoch(&mut replica, &[0]), "ListFinalBlocks");
    assert_eq!(replica.list_final_block(2), "FinalizeBlock");
}

#[test]
fn open_block_starts_again_in_the_new_epoch() {
    let mut replica = Replica::start(VERIFIER);
    replica.receive_proposal(create_draft(&[1], None));
    replica.receive_batch(1);
    replica.end_job();
    assert_eq!(end_epoch(&mut replica, &[]), "Build(start@0 1)");
}

#[test]
fn owner_keeps_its_term_and_submits_the_rebuilt_block_in_the_same_tick() {
    let (mut replica, id) = (Replica::start(OWNER), create_sealed(&[], 0).id());
    replica.resume_at(TICK_MS);
    supply_batches(&mut replica, &[1]);
    replica.finish_block(2);
    assert_eq!(
        replica.handle_event(Event::LogSynced(id, 1)),
        "SubmitHeader"
    );
    assert_eq!(
        end_epoch(&mut replica, &[]),
        "ReturnExternals[], SendProposal, Build(start@0 1 queue finish)"
    );
    finish_block_again(&mut replica);
    assert_eq!(
        replica.handle_event(Event::LogSynced(id, 2)),
        "SubmitHeader"
    );
    assert_eq!(replica.machine.get_status().owner_term, Some(0));
}

#[test]
fn verifier_that_has_left_the_committee_neither_builds_nor_votes() {
    let (mut replica, id) = (Replica::start(VERIFIER), create_sealed(&[], 0).id());
    replica.advance_to(TICK_MS);
    replica.receive_proposal(create_sealed(&[], 0));
    replica.handle_event(Event::SignaturesChecked(id, true));
    replica.finish_block(2);
    replica.config.verifiers.clear();
    replica.handle_event(Event::ConfigChanged(replica.config.clone()));
    assert_eq!(replica.handle_event(Event::LogSynced(id, 1)), "");
    assert_eq!(end_epoch(&mut replica, &[]), "");
}

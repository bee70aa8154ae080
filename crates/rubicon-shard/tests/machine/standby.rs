//! A standby executes nothing, and asks for the shard only if the verifiers too find the owner silent.

use rubicon_master::{Certificate, OwnerFault, SignerSet};
use rubicon_shard::{Event, Proposal};
use rubicon_types::{ShardId, TICK_MS};

use crate::fixture::{Replica, STANDBY, VERIFIER, create_sealed};

const FAULT: OwnerFault = OwnerFault {
    shard: ShardId(0),
    term: 0,
    height: 1,
};

/// Starts a standby that holds the verifiers' votes against the owner.
fn start_certified_standby() -> Replica {
    let mut replica = Replica::start(STANDBY);
    assert_eq!(receive_certificate(&mut replica), "");
    replica
}

fn receive_certificate(replica: &mut Replica) -> String {
    let signers = SignerSet::default();
    replica.handle_event(Event::FailoverCertified(
        FAULT,
        Certificate::Ed25519 {
            signers,
            signatures: Vec::new(),
        },
    ))
}

fn receive_vote_request(replica: &mut Replica, fault: OwnerFault) -> String {
    replica.handle_event(Event::FailoverVoteRequested(STANDBY, fault))
}

#[test]
fn standby_applies_the_record_with_the_streamed_batches() {
    let mut replica = Replica::start(STANDBY);
    replica.receive_proposal(create_sealed(&[1], 1));
    assert_eq!(replica.receive_batch(1), "");
    replica.finalize_in_master(&[0], 2);
    assert_eq!(replica.list_final_block(2), "ApplyBlock[1]");
}

#[test]
fn silence_is_reported_once_after_the_missed_tick() {
    let mut replica = start_certified_standby();
    assert_eq!(replica.advance_to(500), "");
    assert!(!replica.advance_to(770).contains("SubmitReadiness"));
    assert_eq!(replica.advance_to(780), "SendProbe, SubmitReadiness");
    assert!(!replica.advance_to(1_200).contains("SubmitReadiness"));
}

#[test]
fn silence_timeout_grows_with_the_round_trip() {
    let mut replica = start_certified_standby();
    replica.advance_to(705);
    replica.receive_reply(525);
    assert!(!replica.advance_to(1_400).contains("SubmitReadiness"));
    assert!(replica.advance_to(1_600).contains("SubmitReadiness"));
}

#[test]
fn pause_of_the_standby_is_not_taken_for_silence() {
    let mut replica = start_certified_standby();
    assert_eq!(replica.advance_to(525), "SendProbe");
    assert_eq!(replica.resume_at(5_000), "SendProbe");
}

#[test]
fn report_waits_for_the_verifiers_and_is_repeated_for_a_new_leader() {
    let mut replica = Replica::start(STANDBY);
    assert_eq!(
        replica.advance_to(625),
        "SendProbe, SendProbe, RequestFailoverVotes"
    );
    assert!(!replica.advance_to(1_000).contains("SubmitReadiness"));
    assert_eq!(receive_certificate(&mut replica), "SubmitReadiness");
    assert!(replica.advance_to(1_650).ends_with("SubmitReadiness"));
}

#[test]
fn verifier_votes_only_after_its_own_probes_go_unanswered() {
    let mut replica = Replica::start(VERIFIER);
    for fault in [
        OwnerFault { term: 1, ..FAULT },
        OwnerFault { height: 2, ..FAULT },
    ] {
        assert_eq!(receive_vote_request(&mut replica, fault), "");
    }
    assert_eq!(receive_vote_request(&mut replica, FAULT), "SendProbe");
    assert!(!replica.advance_to(240).contains("SendFailoverVote"));
    replica.receive_reply(0);
    assert_eq!(replica.advance_to(1_000), "");

    receive_vote_request(&mut replica, FAULT);
    assert!(!replica.advance_to(1_240).contains("SendFailoverVote"));
    assert_eq!(replica.advance_to(1_250), "SendFailoverVote, SendProbe");
    assert_eq!(receive_vote_request(&mut replica, FAULT), "");
}

#[test]
fn verifier_extends_its_timeout_by_a_late_reply_up_to_500_ms() {
    for (round_trip_ms, expected_ms) in [(480, 750), (900, 750), (300, 550)] {
        let mut replica = Replica::start(VERIFIER);
        receive_vote_request(&mut replica, FAULT);
        replica.advance_to(round_trip_ms);
        replica.receive_reply(0);
        replica.advance_to(1_000);
        receive_vote_request(&mut replica, FAULT);
        assert!(
            !replica
                .advance_to(990 + expected_ms)
                .contains("SendFailoverVote")
        );
        assert!(
            replica
                .advance_to(1_000 + expected_ms)
                .contains("SendFailoverVote")
        );
    }
}

#[test]
fn verifier_blames_a_stale_master_ref_on_the_owner_only_if_its_proposal_was_stale() {
    for is_proposal_fresh in [true, false] {
        let mut replica = Replica::start(VERIFIER);
        if is_proposal_fresh {
            replica.receive_proposal(create_sealed(&[], 0));
        }
        for _ in 0..6 {
            let (master, time_ms) = (&replica.master, replica.master.time_ms + 600);
            let built = master.build_block(&master.config, time_ms, Vec::new(), Vec::new());
            replica.master = built.unwrap().1;
        }
        replica.finalize_in_master(&[], 0);
        replica.receive_proposal(create_sealed(&[], 0));
        let header = &mut replica.master.shards[0].header;
        (header.height, header.master_ref) = (2, 1);
        replica.finalize_in_master(&[], 0);
        let actions = receive_vote_request(&mut replica, OwnerFault { height: 2, ..FAULT });
        assert_eq!(actions.contains("SendFailoverVote"), !is_proposal_fresh);
    }
}

#[test]
fn first_failover_request_waits_for_a_distant_owner() {
    let mut replica = Replica::start_without_reply(VERIFIER, 0);
    receive_vote_request(&mut replica, FAULT);
    assert!(
        !replica.advance_to(480).contains("SendFailoverVote"),
        "a verifier votes before its first probe can be answered"
    );
    assert!(replica.advance_to(750).contains("SendFailoverVote"));
}

#[test]
fn verifier_measures_the_round_trip_in_each_term_and_every_16_ticks() {
    let mut replica = Replica::start_without_reply(VERIFIER, 0);
    let is_probed = |replica: &mut Replica| {
        let proposal = Proposal {
            term: replica.master.shards[0].term,
            ..create_sealed(&[], 0)
        };
        replica.receive_proposal(proposal).contains("SendProbe")
    };
    assert!(is_probed(&mut replica));
    replica.receive_reply(0);
    replica.advance_to(9_599);
    assert!(!is_probed(&mut replica));
    replica.advance_to(9_600);
    assert!(is_probed(&mut replica));
    replica.receive_reply(9_600);
    replica.master.shards[0].term += 1;
    replica.finalize_in_master(&[], 0);
    assert!(is_probed(&mut replica));
}

/// Finalizes master blocks without any shard block, `interval_ms` apart on the local clock and a tick apart
/// by their times. The owner answers every probe. Returns their number when `action` is first taken.
fn count_empty_blocks_until(replica: &mut Replica, interval_ms: u64, action: &str) -> Option<u64> {
    (1..=40).find(|&count| {
        let (master, time_ms) = (&replica.master, replica.master.time_ms + TICK_MS);
        let built = master.build_block(&master.config, time_ms, Vec::new(), Vec::new());
        replica.master = built.unwrap().1;
        replica.master.shards[0].header.master_ref = replica.master.height;
        replica.master.shards[1].header.chain_time_ms = time_ms;
        let mut actions = replica.resume_at(TICK_MS + count * interval_ms);
        actions += &replica.finalize_in_master(&[], 0);
        replica.receive_reply(TICK_MS + count * interval_ms);
        actions.contains(action)
    })
}

#[test]
fn verifier_votes_against_an_owner_that_answers_later_if_it_has_stored_its_block() {
    let count_blocks = |has_block: bool, interval_ms| {
        let (mut replica, sealed) = (Replica::start(VERIFIER), create_sealed(&[], 0));
        replica.advance_to(TICK_MS);
        if has_block {
            replica.receive_proposal(sealed.clone());
            replica.handle_event(Event::SignaturesChecked(sealed.id(), true));
            replica.finish_block(2);
            assert_eq!(
                replica.handle_event(Event::LogSynced(sealed.id(), 1)),
                "SendVote"
            );
        }
        receive_vote_request(&mut replica, FAULT);
        replica.receive_reply(TICK_MS);
        count_empty_blocks_until(&mut replica, interval_ms, "SendFailoverVote").unwrap()
    };
    assert_eq!(
        count_blocks(true, TICK_MS),
        count_blocks(false, TICK_MS) + 2
    );
    // Leaders that date their blocks ahead gain nothing.
    assert_eq!(count_blocks(true, 100), 33);
}

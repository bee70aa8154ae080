//! A standby executes nothing, and asks for the shard only if the owner is silent.

use rubicon_shard::{Event, Probe};
use rubicon_types::ShardId;

use crate::fixture::{OWNER, Replica, STANDBY, create_sealed};

fn receive_reply(replica: &mut Replica, sent_at_ms: u64) {
    replica.handle_event(Event::ProbeReceived(
        OWNER,
        Probe {
            shard: ShardId(0),
            sent_at_ms,
            is_reply: true,
        },
    ));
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
    let mut replica = Replica::start(STANDBY);
    assert_eq!(replica.advance_to(500), "");
    assert!(!replica.advance_to(770).contains("SubmitReadiness"));
    assert_eq!(replica.advance_to(780), "SubmitReadiness, SendProbe");
    assert!(!replica.advance_to(1_200).contains("SubmitReadiness"));
}

#[test]
fn silence_timeout_grows_with_the_round_trip() {
    let mut replica = Replica::start(STANDBY);
    replica.advance_to(705);
    receive_reply(&mut replica, 525);
    assert!(!replica.advance_to(1_400).contains("SubmitReadiness"));
    assert!(replica.advance_to(1_600).contains("SubmitReadiness"));
}

#[test]
fn pause_of_the_standby_is_not_taken_for_silence() {
    let mut replica = Replica::start(STANDBY);
    assert_eq!(replica.advance_to(525), "SendProbe");
    assert_eq!(replica.resume_at(5_000), "SendProbe");
}

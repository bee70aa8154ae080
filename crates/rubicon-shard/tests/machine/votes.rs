//! A validator votes only for a block that it has executed, verified and stored durably.

use rubicon_shard::{Event, Proposal, ProposalId};
use rubicon_types::{Hash, TICK_MS};

use crate::fixture::{Replica, STANDBY, START_MS, VERIFIER, create_sealed};

fn build_block(is_tick_reached: bool) -> Replica {
    let mut replica = Replica::start(VERIFIER);
    replica.advance_to(if is_tick_reached { TICK_MS } else { 0 });
    replica.receive_proposal(create_sealed(&[], 0));
    assert_eq!(replica.finish_block(2), "SyncLog");
    replica
}

#[test]
fn vote_waits_for_the_sync_the_signatures_and_the_tick() {
    let id = create_sealed(&[], 0).id();
    for first_index in 0..3 {
        let mut replica = build_block(false);
        let actions = [0, 1, 2].map(|index| match (first_index + index) % 3 {
            0 => replica.handle_event(Event::LogSynced(id, 1)),
            1 => replica.handle_event(Event::SignaturesChecked(id, true)),
            _ => replica.advance_to(TICK_MS),
        });
        assert_eq!(actions, ["", "", "SendVote"]);
        assert_eq!(replica.receive_proposal(create_sealed(&[], 0)), "SendVote");
    }
}

#[test]
fn replaced_block_gets_its_vote_after_its_sync_only_with_valid_signatures() {
    for (are_valid, expected) in [(true, "SendVote"), (false, "")] {
        let (mut replica, id) = (build_block(true), create_sealed(&[], 0).id());
        replica.handle_event(Event::SignaturesChecked(id, are_valid));
        replica.receive_proposal(Proposal {
            chain_time_ms: START_MS + 2 * TICK_MS,
            ..create_sealed(&[], 0)
        });
        assert_eq!(replica.handle_event(Event::LogSynced(id, 1)), expected);
    }
}

#[test]
fn proposals_from_before_a_step_back_of_the_clock_outrank_no_later_one() {
    let mut replica = Replica::start_at(VERIFIER, 50 * TICK_MS);
    replica.receive_proposal(Proposal {
        chain_time_ms: START_MS + 50 * TICK_MS,
        ..create_sealed(&[1], 1)
    });
    replica.clock_lag_ms = 50 * TICK_MS;
    assert!(
        replica
            .receive_proposal(create_sealed(&[], 0))
            .starts_with("Build")
    );
}

#[test]
fn sync_from_before_a_step_back_of_the_clock_makes_no_new_block_durable() {
    let create_proposal = |tick_count| Proposal {
        chain_time_ms: START_MS + tick_count * TICK_MS,
        ..create_sealed(&[], 0)
    };
    let (mut replica, id) = (
        Replica::start_at(VERIFIER, 50 * TICK_MS),
        create_proposal(50).id(),
    );
    for _ in 0..2 {
        replica.clock_lag_ms = 50 * TICK_MS;
        replica.receive_proposal(create_proposal(50));
        replica.clock_lag_ms = 0;
        replica.receive_proposal(create_proposal(50));
        assert_eq!(replica.finish_block(2), "SyncLog");
    }
    for _ in 0..2 {
        replica.handle_event(Event::SignaturesChecked(id, true));
    }
    let actions = [(); 2].map(|()| replica.handle_event(Event::LogSynced(id, 1)));
    assert_eq!(actions, ["", "SendVote"]);
}

/// Starts the build and the signature check of an empty block. Then steps the clock back, and delivers a
/// proposal with the same id and the missing batch 1.
fn repeat_proposal_id() -> (Replica, ProposalId) {
    let mut replica = Replica::start_at(VERIFIER, 50 * TICK_MS);
    let [first, second] = [&[][..], &[1]].map(|batches| Proposal {
        chain_time_ms: START_MS + 50 * TICK_MS,
        ..create_sealed(batches, 0)
    });
    let id = first.id();
    assert!(replica.receive_proposal(first).contains("CheckSignatures"));
    for clock_lag_ms in [50 * TICK_MS, 0] {
        replica.clock_lag_ms = clock_lag_ms;
        replica.receive_proposal(second.clone());
    }
    (replica, id)
}

#[test]
fn signature_check_from_before_a_step_back_of_the_clock_passes_no_new_block() {
    let (mut replica, id) = repeat_proposal_id();
    replica.handle_event(Event::SignaturesChecked(id, true));
    assert!(replica.receive_batch(1).contains("CheckSignatures"));

    let (mut replica, id) = repeat_proposal_id();
    replica.receive_batch(1);
    replica.finish_block(2);
    replica.finish_block(2);
    replica.handle_event(Event::LogSynced(id, 1));
    let actions = [(); 2].map(|()| replica.handle_event(Event::SignaturesChecked(id, true)));
    assert_eq!(actions, ["", "SendVote"]);
}

#[test]
fn build_from_before_a_step_back_of_the_clock_counts_for_no_new_proposal() {
    let (mut replica, _) = repeat_proposal_id();
    replica.receive_batch(1);
    let actions = replica.finish_block(2);
    assert!(actions.starts_with("Build"), "actions are {actions:?}");
}

#[test]
fn invalid_signature_prevents_the_vote() {
    let (mut replica, id) = (build_block(true), create_sealed(&[], 0).id());
    replica.handle_event(Event::SignaturesChecked(id, false));
    assert_eq!(replica.handle_event(Event::LogSynced(id, 1)), "");
    assert_eq!(replica.receive_proposal(create_sealed(&[], 0)), "");
}

#[test]
fn second_seal_for_one_tick_is_refused() {
    let mut replica = build_block(true);
    assert_eq!(replica.receive_proposal(create_sealed(&[1], 0)), "");
    assert_eq!(replica.receive_batch(1), "");
}

#[test]
fn invalid_proposals_are_not_built() {
    let alterations: [fn(&mut Proposal); 8] = [
        |proposal| proposal.chain_time_ms = START_MS - 4 * TICK_MS,
        |proposal| proposal.chain_time_ms = START_MS + 4 * TICK_MS,
        |proposal| proposal.chain_time_ms += 1,
        |proposal| proposal.queue = None,
        |proposal| proposal.queue.as_mut().unwrap().leading_batch_count = 1,
        |proposal| proposal.batch_hashes = vec![Hash::ZERO; 1025],
        |proposal| proposal.height = u64::MAX,
        |proposal| proposal.parent_hash = Hash::ZERO,
    ];
    for alter in alterations {
        let mut proposal = create_sealed(&[], 0);
        alter(&mut proposal);
        assert_eq!(Replica::start(VERIFIER).receive_proposal(proposal), "");
    }
}

#[test]
fn collator_is_obeyed_only_once_its_term_has_started() {
    let mut replica = Replica::start(VERIFIER);
    for term in [0, 1] {
        let proposal = Proposal {
            term,
            ..create_sealed(&[], 0)
        };
        assert_eq!(
            replica.handle_event(Event::ProposalReceived(STANDBY, proposal)),
            ""
        );
    }
    (
        replica.master.shards[0].owner,
        replica.master.shards[0].term,
    ) = (1, 1);
    assert_eq!(
        replica.finalize_in_master(&[], 1),
        "SendProbe, Build(start@0 queue finish), CheckSignatures"
    );
}

#[test]
fn receipt_follows_the_last_batch_of_a_sealed_proposal() {
    let mut replica = Replica::start(VERIFIER);
    replica.receive_proposal(create_sealed(&[1, 2], 0));
    replica.receive_batch(1);
    assert_eq!(replica.receipts, []);
    replica.receive_batch(2);
    assert_eq!(replica.receipts.len(), 1);
    assert_ne!(replica.receipts, build_block(true).receipts);
}

#[test]
fn owner_cannot_replace_or_evict_a_received_block_for_two_ticks() {
    for (elapsed_ms, heights, expected) in [
        (TICK_MS, 2..=2, "SendVote"),
        (TICK_MS, 1..=1, "SendVote"),
        (3 * TICK_MS - 1, 3..=7, "SendVote"),
        (3 * TICK_MS - 1, 2..=2, "SendVote"),
        (3 * TICK_MS, 2..=2, ""),
    ] {
        let (mut replica, id) = (build_block(true), create_sealed(&[], 0).id());
        replica.advance_to(elapsed_ms);
        for (tick_count, height) in (2..).zip(heights) {
            replica.receive_proposal(Proposal {
                chain_time_ms: START_MS + tick_count * TICK_MS,
                height,
                ..create_sealed(&[], 0)
            });
        }
        replica.handle_event(Event::SignaturesChecked(id, true));
        assert_eq!(replica.handle_event(Event::LogSynced(id, 1)), expected);
    }
}

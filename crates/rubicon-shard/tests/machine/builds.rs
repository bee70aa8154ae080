//! Blocks are built as their inputs arrive, in any order, at a bounded cost.

use rand::{SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use rubicon_engine::{MissingInput, PlanError};
use rubicon_shard::{Event, Proposal};
use rubicon_types::TICK_MS;

use crate::fixture::{Replica, START_MS, VERIFIER, create_draft, create_header, create_sealed};

#[test]
fn only_the_last_batch_executes_after_the_seal() {
    let mut replica = Replica::start(VERIFIER);
    replica.receive_proposal(create_draft(&[1], Some(1)));
    assert_eq!(
        replica.receive_batch(1),
        "PrecheckSignatures, Build(start@0 1)"
    );
    assert_eq!(replica.end_job(), "");
    assert!(replica.machine.is_waiting_for_inbound());
    assert_eq!(replica.receive_segment(), "Build(queue)");
    replica.end_job();
    replica.receive_proposal(create_sealed(&[1, 2], 1));
    assert_eq!(replica.receive_batch(2), "Build(2 finish), CheckSignatures");
}

#[test]
fn every_delivery_order_executes_each_input_once_and_in_order() {
    for seed in 0..200 {
        let mut replica = Replica::start(VERIFIER);
        let mut deliveries = [
            Some((create_draft(&[1], None), 1)),
            Some((create_draft(&[1, 2], Some(2)), 2)),
            Some((create_draft(&[1, 2, 3], Some(2)), 3)),
            Some((create_sealed(&[1, 2, 3, 4], 2), 4)),
            None,
        ];
        deliveries.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
        let mut steps = Vec::new();
        let mut run_builds = |replica: &mut Replica, mut actions: String| {
            while let Some((job, _)) = actions
                .split_once("Build(")
                .and_then(|(_, rest)| rest.split_once(')'))
            {
                steps.push(job.to_owned());
                actions = if job.ends_with("finish") {
                    replica.finish_block(2)
                } else {
                    replica.end_job()
                };
            }
        };
        for delivery in deliveries {
            let actions = match delivery {
                Some((proposal, batch)) => {
                    replica.receive_proposal(proposal) + &replica.receive_batch(batch)
                }
                None => replica.receive_segment(),
            };
            run_builds(&mut replica, actions);
        }
        assert_eq!(
            steps.join(" "),
            "start@0 1 2 queue 3 4 finish",
            "seed {seed}"
        );
    }
}

#[test]
fn late_joiner_fetches_the_earlier_batches_before_the_tick() {
    let mut replica = Replica::start(VERIFIER);
    let draft = create_draft(&[1, 2, 3], None);
    replica.receive_proposal(draft.clone());
    assert_eq!(replica.receive_batch(3), "PrecheckSignatures");
    assert_eq!(replica.advance_to(200), "FetchBatches[1, 2]");
    assert_eq!(
        replica.handle_event(Event::BatchesFetched(draft.id(), Vec::new())),
        ""
    );
    assert_eq!(replica.advance_to(400), "FetchBatches[1, 2]");
}

#[test]
fn conflicting_drafts_cost_two_builds_and_the_seal_decides() {
    let mut replica = Replica::start(VERIFIER);
    for name in 1..=10 {
        replica.receive_proposal(create_draft(
            &Vec::from_iter((1..=name).rev().map(|index| 10 * name + index)),
            None,
        ));
        let has_started = replica.receive_batch(11 * name).contains("start");
        assert_eq!(has_started, name <= 2);
        if has_started {
            replica.end_job();
        }
    }
    assert_eq!(
        replica.receive_proposal(create_sealed(&[11], 1)),
        "Build(start@0 11 queue finish), CheckSignatures"
    );
}

#[test]
fn draft_takes_at_most_one_block_of_bytes() {
    let mut replica = Replica::start(VERIFIER);
    replica.receive_proposal(create_draft(&Vec::from_iter(0..100), None));
    let accepted_count = (1..100)
        .filter(|name| !replica.receive_batch(*name).is_empty())
        .count();
    assert_eq!(
        accepted_count as u64,
        replica
            .master
            .get_revised_config()
            .limits
            .max_external_bytes
            >> 20
    );
}

#[test]
fn missing_slice_keeps_the_executed_prefix_and_waits_for_the_data() {
    let mut replica = Replica::start(VERIFIER);
    replica.receive_proposal(create_sealed(&[1], 1));
    assert_eq!(
        replica.receive_batch(1),
        "Build(start@0 1 queue finish), CheckSignatures"
    );
    let error = PlanError::Missing(MissingInput::Segment(1)).into();
    assert_eq!(
        replica.handle_event(Event::BuildEnded(Err(error))),
        "LoadInboundInput"
    );
    assert_eq!(replica.resume_at(1_000), "");
    assert_eq!(replica.receive_segment(), "Build(queue finish)");
}

#[test]
fn draft_that_overtakes_its_parent_waits_for_it() {
    let mut replica = Replica::start(VERIFIER);
    replica.receive_proposal(Proposal {
        height: 3,
        parent_hash: create_header(2).hash(),
        chain_time_ms: START_MS + 2 * TICK_MS,
        ..create_draft(&[1], None)
    });
    assert_eq!(replica.receive_batch(1), "PrecheckSignatures");
    replica.receive_proposal(create_sealed(&[], 0));
    assert_eq!(replica.finish_block(2), "SyncLog, Build(start@1 1)");
}

#[test]
fn later_proposal_at_the_same_height_undoes_the_block() {
    let mut replica = Replica::start(VERIFIER);
    replica.receive_proposal(create_sealed(&[], 0));
    replica.finish_block(2);
    replica.handle_event(Event::SignaturesChecked(create_sealed(&[], 0).id(), true));
    let retry = Proposal {
        chain_time_ms: START_MS + 2 * TICK_MS,
        ..create_sealed(&[], 0)
    };
    assert_eq!(
        replica.receive_proposal(retry),
        "Build(start@0 queue finish), CheckSignatures"
    );
}

#[test]
fn replaced_draft_does_not_start_again() {
    let mut replica = Replica::start(VERIFIER);
    replica.receive_proposal(create_draft(&[1], None));
    for (height, batches) in [(2, &[2][..]), (3, &[2, 3])] {
        replica.receive_proposal(Proposal {
            height,
            chain_time_ms: START_MS + 2 * TICK_MS,
            ..create_draft(batches, None)
        });
    }
    replica.receive_proposal(create_draft(&[1], None));
    assert_eq!(replica.receive_batch(1), "");
}

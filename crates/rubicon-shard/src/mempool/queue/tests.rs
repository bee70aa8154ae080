use std::{collections::BTreeSet, ops::Range};

use rubicon_types::MonotonicMs;

use super::*;
use crate::mempool::candidate::create_candidate;

fn create_queue() -> Queue<u64> {
    let mut queue = Queue::new(1);
    queue.set_block_count(100_000);
    queue
}

fn allow_work(total_work: u64) -> Allowance {
    Allowance {
        paced_space: Size {
            total_work,
            ..Size::MAX
        },
        max_space: Size::MAX,
        is_block_empty: false,
    }
}

fn create_chunk(session: SessionId, indexes: Range<u64>, byte_count: usize) -> Chunk<u64> {
    let candidates = indexes
        .map(|index| create_candidate(session, 0, session, index))
        .collect();
    Chunk {
        candidates,
        byte_count,
    }
}

fn list_indexes(candidates: &[Candidate<u64>], session: SessionId) -> Vec<u64> {
    list_submission_indexes(
        candidates.iter().map(|candidate| candidate.submission),
        session,
    )
}

fn list_submission_indexes(
    submissions: impl IntoIterator<Item = SubmissionId>,
    session: SessionId,
) -> Vec<u64> {
    let submissions = submissions
        .into_iter()
        .filter(|submission| submission.session == session);
    submissions.map(|submission| submission.index).collect()
}

#[test]
fn many_sessions_on_one_connection_get_one_share() {
    let mut queue = create_queue();
    for session in 1..=20 {
        queue.push_chunk(1, create_chunk(session, 0..1000, 1), MonotonicMs::ZERO);
    }
    queue.push_chunk(2, create_chunk(0, 0..300, 1), MonotonicMs::ZERO);
    queue.push_chunk(2, create_chunk(0, 300..1000, 1), MonotonicMs::ZERO);
    assert_eq!(
        list_indexes(
            &queue.take_batch(
                1024,
                Selection::All,
                allow_work(u64::MAX),
                MonotonicMs::ZERO
            ),
            0
        ),
        Vec::from_iter(0..512)
    );
}

#[test]
fn resend_waits_for_the_queued_original() {
    let mut queue = create_queue();
    for (session, sequences) in [(1, 0..600), (2, 599..601)] {
        let candidates = sequences.map(|sequence| create_candidate(1, sequence, session, sequence));
        queue.push_chunk(
            session,
            Chunk {
                candidates: candidates.collect(),
                byte_count: 1,
            },
            MonotonicMs::from_origin(session),
        );
    }
    let batch = queue.take_batch(
        1024,
        Selection::All,
        allow_work(u64::MAX),
        MonotonicMs::ZERO,
    );
    assert!(batch.len() == 602 && batch.is_sorted_by_key(|candidate| candidate.summary.sequence));
    assert!(queue.totals.first_copies.0.is_empty());
}

#[test]
fn forging_connection_pays_for_its_single_checks() {
    let mut queue = create_queue();
    queue.push_chunk(1, create_chunk(1, 0..2000, 1), MonotonicMs::ZERO);
    queue.push_chunk(2, create_chunk(2, 0..2000, 1), MonotonicMs::ZERO);
    queue.record_signatures(1, 500, 500);
    let batch = queue.take_batch(
        1024,
        Selection::All,
        allow_work(u64::MAX),
        MonotonicMs::ZERO,
    );
    assert_eq!(
        (list_indexes(&batch, 1).len(), list_indexes(&batch, 2).len()),
        (128, 512)
    );
}

#[test]
fn burst_waits_and_sustained_overload_is_shed() {
    let mut queue = create_queue();
    for second in 0..8 {
        queue.push_chunk(
            1,
            create_chunk(1, second..second + 1, 1),
            MonotonicMs::from_origin(second * 1_000),
        );
        assert!(
            queue
                .shed_overdue(MonotonicMs::from_origin(second * 1_000))
                .is_empty()
        );
    }
    queue.push_chunk(2, create_chunk(2, 0..1, 1), MonotonicMs::from_origin(5_000));
    assert_eq!(
        list_submission_indexes(queue.shed_overdue(MonotonicMs::from_origin(7_100)), 1),
        [0]
    );
    assert_eq!(
        list_submission_indexes(queue.shed_overdue(MonotonicMs::from_origin(7_200)), 1),
        [1, 2, 3, 4, 5, 6]
    );
    assert_eq!(
        queue
            .take_batch(
                10,
                Selection::All,
                allow_work(10),
                MonotonicMs::from_origin(7_200)
            )
            .len(),
        2
    );
    queue.push_chunk(
        1,
        create_chunk(1, 8..9, 1),
        MonotonicMs::from_origin(11_000),
    );
    assert!(
        queue
            .shed_overdue(MonotonicMs::from_origin(16_000))
            .is_empty()
    );
}

#[test]
fn queue_that_cannot_drain_in_time_is_flagged_until_the_load_falls() {
    let mut queue = create_queue();
    let is_full = queue.get_full_flag(1);
    let mut run_tick = |tick: u64, offered_count| {
        let was_full = is_full.load(Ordering::Relaxed);
        if !was_full {
            queue.push_chunk(
                1,
                create_chunk(1, 0..offered_count, 1),
                MonotonicMs::from_origin(tick * 600),
            );
        }
        queue.take_batch(
            2048,
            Selection::All,
            allow_work(u64::MAX),
            MonotonicMs::from_origin(tick * 600),
        );
        queue.shed_overdue(MonotonicMs::from_origin(tick * 600));
        queue.start_tick();
        was_full
    };
    assert_eq!((0..10).find(|tick| run_tick(*tick, 10_240)), Some(4));
    assert!(
        (5..20)
            .map(|tick| run_tick(tick, 1_000))
            .skip(2)
            .all(|was_full| !was_full)
    );
}

#[test]
fn flood_is_bounded_at_the_cost_of_the_largest_connection() {
    let mut queue = create_queue();
    queue.push_chunk(2, create_chunk(2, 0..1, 1 << 20), MonotonicMs::ZERO);
    let mut shed = Vec::new();
    for index in 0..4_000 {
        shed.extend(queue.push_chunk(
            1,
            create_chunk(1, index..index + 1, 1 << 20),
            MonotonicMs::ZERO,
        ));
        assert!(queue.totals.byte_count <= TOTAL_QUEUED_BYTES);
    }
    assert!(shed.iter().all(|submission| submission.session != 2));
    assert_eq!(shed.len() + queue.size().count as usize, 4_001);
}

/// A chunk of `session` with `count` externals, each of its own sender.
fn create_mixed_chunk(session: SessionId, count: u64) -> Chunk<u64> {
    let create = |index| create_candidate(1000 * session + index, 0, session, index);
    Chunk {
        candidates: (0..count).map(create).collect(),
        byte_count: 1,
    }
}

#[test]
fn one_sender_on_many_connections_gets_one_share_and_each_connection_a_turn() {
    let mut queue = create_queue();
    for connection in 1..=100 {
        queue.push_chunk(connection, create_chunk(1, 0..1000, 1), MonotonicMs::ZERO);
    }
    queue.push_chunk(101, create_chunk(2, 0..2000, 1), MonotonicMs::ZERO);
    let batch = queue.take_batch(
        2048,
        Selection::All,
        allow_work(u64::MAX),
        MonotonicMs::ZERO,
    );
    assert_eq!(list_indexes(&batch, 2), Vec::from_iter(0..1024));
    let connections: BTreeSet<_> = batch.iter().map(|candidate| candidate.connection).collect();
    assert_eq!(Vec::from_iter(connections), [1, 2, 3, 4, 101]);
}

#[test]
fn many_connections_and_senders_of_one_client_get_one_share() {
    let mut queue = create_queue();
    for connection in 1..=20 {
        queue.push_chunk(
            connection,
            create_chunk(connection, 0..1000, 1),
            MonotonicMs::ZERO,
        );
    }
    queue.push_chunk(1 << 32, create_chunk(0, 0..1000, 1), MonotonicMs::ZERO);
    let batch = queue.take_batch(
        1024,
        Selection::All,
        allow_work(u64::MAX),
        MonotonicMs::ZERO,
    );
    assert_eq!(list_indexes(&batch, 0), Vec::from_iter(0..512));
}

#[test]
fn client_behind_a_gateway_does_not_wait_for_another_on_the_same_stream() {
    let mut queue = create_queue();
    let mut chunk = create_mixed_chunk(1, 601);
    for candidate in &mut chunk.candidates {
        candidate.connection = (1 + candidate.submission.index / 600) << 32;
    }
    queue.push_chunk(1, chunk, MonotonicMs::ZERO);
    let batches =
        [(); 2].map(|()| queue.take_batch(1024, Selection::All, allow_work(3), MonotonicMs::ZERO));
    assert_eq!(
        batches.map(|batch| list_indexes(&batch, 1)),
        [[0, 1, 2], [600, 3, 4]]
    );
}

#[test]
fn external_that_does_not_fit_leaves_the_space_to_smaller_ones() {
    let mut queue = create_queue();
    let mut large = create_chunk(1, 0..2, 1);
    large.candidates[0].size.declared_work = 50;
    queue.push_chunk(1, large, MonotonicMs::ZERO);
    queue.push_chunk(2, create_chunk(2, 0..9, 1), MonotonicMs::ZERO);
    let mut allowance = Allowance {
        max_space: Size {
            declared_work: 10,
            bytes: 3,
            ..Size::MAX
        },
        ..allow_work(u64::MAX)
    };
    let batch = queue.take_batch(1024, Selection::All, allowance, MonotonicMs::ZERO);
    assert_eq!((batch.len(), list_indexes(&batch, 2)), (3, vec![0, 1, 2]));
    allowance.is_block_empty = true;
    let batch = queue.take_batch(1024, Selection::All, allowance, MonotonicMs::ZERO);
    assert_eq!((batch.len(), list_indexes(&batch, 1)), (1, vec![0]));
}

#[test]
fn backlog_of_an_outage_waits_only_while_it_shrinks() {
    let mut queue = create_queue();
    queue.expect_backlog(MonotonicMs::ZERO);
    queue.push_chunk(1, create_chunk(1, 0..1000, 1), MonotonicMs::ZERO);
    let sheds_externals = |time_ms: &u64| {
        let now_ms = MonotonicMs::from_origin(*time_ms);
        if *time_ms < 60_000 {
            queue.take_batch(1, Selection::All, allow_work(1), now_ms);
        }
        !queue.shed_overdue(now_ms).is_empty()
    };
    let shed_time_ms = (0..100_000).step_by(200).find(sheds_externals).unwrap();
    assert!(
        (60_000..=60_000 + 2 * BURST_TIMEOUT_MS).contains(&shed_time_ms),
        "{shed_time_ms}"
    );
}

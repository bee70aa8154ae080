use std::ops::Range;

use rubicon_engine::Debit;
use rubicon_types::{Limits, MonotonicMs, ShardId, TICK_MS};

use super::{candidate::create_candidate, *};
use crate::{
    context::Now,
    window::{BindingLimit, Grant, Size},
};

const BLOCK_COUNT: u64 = 100;
/// The ordinary client's sequence numbers start here, so that they differ from those of a flood.
const ORDINARY_SEQUENCE: u64 = 1_000_000;

/// A mempool whose checks end at once and accept everything.
struct Owner {
    mempool: Mempool<u64>,
    now_ms: u64,
}

fn read_clocks(now_ms: u64) -> Now {
    Now {
        chain_ms: now_ms,
        monotonic_ms: MonotonicMs::from_origin(now_ms),
    }
}

fn create_grant(external_work: u32) -> Grant {
    Grant {
        external_work,
        ..Grant::MAX
    }
}

impl Owner {
    fn new() -> Self {
        let limits = Limits {
            max_block_work: 2 * BLOCK_COUNT,
            max_external_work: BLOCK_COUNT,
            ..Limits::default()
        };
        Self {
            mempool: Mempool::new(read_clocks(0), &limits, ShardId(0), 1, 1),
            now_ms: 0,
        }
    }

    /// Submits externals of `sender` on its own connection.
    fn submit_externals(&mut self, sender: u64, sequences: impl Iterator<Item = u64>) {
        let candidates = sequences
            .map(|sequence| create_candidate(sender, sequence, sender, sequence))
            .collect();
        self.mempool.push_chunk(
            read_clocks(self.now_ms),
            sender,
            Chunk {
                candidates,
                byte_count: 1,
            },
        );
    }

    fn run_until(&mut self, end_ms: u64) {
        let funding = Funding {
            shared: None,
            debit: Debit::default(),
            balance: 0,
            is_current: true,
        };
        while self.now_ms < end_ms {
            let now = read_clocks(self.now_ms);
            while let Some(mut candidates) = self.mempool.poll_check(now, true) {
                (self.mempool).mark_ended_gap_waits(now, candidates.iter_mut());
                for candidate in candidates {
                    self.mempool.accept_candidate(candidate, 0, &funding);
                }
            }
            self.now_ms = self.mempool.get_timeout_ms().min(end_ms);
        }
    }

    fn build_block(&mut self) -> (Vec<u64>, BindingLimit) {
        self.run_until((self.now_ms + 1).next_multiple_of(TICK_MS));
        let (externals, _) = self
            .mempool
            .take_batch(self.now_ms, Size::MAX)
            .unwrap_or_default();
        (externals, self.mempool.finish_block(self.now_ms))
    }

    fn assert_next_block(&mut self, sequences: Range<u64>, limit: BindingLimit) {
        assert_eq!(self.build_block(), (sequences.collect(), limit));
    }
}

#[test]
fn each_block_names_its_limit_and_the_excess_stays_unchecked() {
    let mut owner = Owner::new();
    owner.submit_externals(1, 0..200);
    owner.assert_next_block(0..100, BindingLimit::BlockWork);
    owner
        .mempool
        .window
        .set_grants(Grant::MAX, create_grant(30));
    owner.assert_next_block(100..130, BindingLimit::QuorumGrant);
    owner
        .mempool
        .window
        .set_grants(create_grant(40), Grant::MAX);
    owner.assert_next_block(130..170, BindingLimit::OwnerGrant);
    assert_eq!(owner.mempool.queued_count(), 30);
    owner.assert_next_block(170..200, BindingLimit::None);
}

#[test]
fn externals_that_the_queue_budget_kept_out_are_expected_in_the_next_block() {
    let mut owner = Owner::new();
    owner.submit_externals(1, 0..90);
    owner.mempool.limit_block_work(20);
    owner.assert_next_block(0..20, BindingLimit::BlockWork);
    assert_eq!(owner.mempool.queued_count(), 70);
    assert_eq!(owner.mempool.predict_block_work(), 70);
    owner.mempool.limit_block_work(70);
    owner.assert_next_block(20..90, BindingLimit::None);
    assert_eq!(owner.mempool.predict_block_work(), 78);
}

#[test]
fn lower_grant_and_abandoned_block_keep_the_order() {
    let mut owner = Owner::new();
    owner.submit_externals(1, 0..90);
    owner.run_until(TICK_MS - 1);
    owner
        .mempool
        .window
        .set_grants(Grant::MAX, create_grant(50));
    owner.assert_next_block(0..50, BindingLimit::QuorumGrant);
    let size = create_candidate(1, 0, 0, 0).size;
    owner
        .mempool
        .restore_externals((0..50).map(|sequence| (sequence, size)));
    owner.assert_next_block(0..50, BindingLimit::QuorumGrant);
    owner.assert_next_block(50..90, BindingLimit::None);
}

#[test]
fn externals_held_for_several_ticks_do_not_delay_other_clients() {
    let mut owner = Owner::new();
    // The replayed predecessor of all others is the last to leave the queue.
    owner.submit_externals(1, (1..5 * BLOCK_COUNT).chain([0]));
    let mut flood = Vec::new();
    for sequence in (ORDINARY_SEQUENCE..).take(12) {
        owner.run_until(owner.now_ms + 450);
        owner.submit_externals(2, sequence..=sequence);
        let (mut externals, _) = owner.build_block();
        let ordinary: Vec<_> = externals
            .extract_if(.., |sequence| *sequence >= ORDINARY_SEQUENCE)
            .collect();
        assert_eq!(ordinary, [sequence]);
        flood.extend(externals);
    }
    assert_eq!(flood, Vec::from_iter(0..5 * BLOCK_COUNT));
}

#[test]
fn external_that_fits_in_no_block_is_rejected() {
    let mut owner = Owner::new();
    let mut candidate = create_candidate(1, 0, 1, 0);
    candidate.size.declared_work = BLOCK_COUNT + 1;
    let expected = [(candidate.submission, Rejection::TooLarge)];
    owner.mempool.push_chunk(
        read_clocks(0),
        1,
        Chunk {
            candidates: [candidate].into(),
            byte_count: 1,
        },
    );
    owner.submit_externals(1, 1..3);
    owner.assert_next_block(1..3, BindingLimit::None);
    assert_eq!(owner.mempool.take_rejections(), expected);
}

/// Accepts sequence numbers 0 to 29, of which 20 are ready and the others held. A change then excludes
/// number 5. Returns what enters blocks, and the rejections by sequence number.
fn run_with_outdated_external(
    rejection: Rejection,
    has_bounds: bool,
) -> (Vec<u64>, Vec<(u64, Rejection)>) {
    let mut limits = Limits {
        max_account_work: 21,
        ..Limits::default()
    };
    let mut owner = Owner {
        mempool: Mempool::new(read_clocks(0), &limits, ShardId(0), 1, 1),
        now_ms: 0,
    };
    let candidates = (0..30).map(|sequence| {
        let mut candidate = create_candidate(1, sequence, 1, sequence);
        candidate.min_next_sequence = sequence * u64::from(has_bounds);
        candidate.size.declared_work += u64::from(sequence == 5);
        candidate
    });
    let chunk = Chunk {
        candidates: candidates.collect(),
        byte_count: 1,
    };
    owner.mempool.push_chunk(read_clocks(0), 1, chunk);
    owner.run_until(TICK_MS - 1);
    assert_eq!(owner.mempool.ready_size().count, 20);
    let original_limits = limits.clone();
    if rejection == Rejection::TooLarge {
        limits.max_external_work = 1;
    }
    owner.mempool.set_limits(&limits);
    owner.mempool.reject_outdated_externals(
        read_clocks(owner.now_ms),
        |&sequence| create_candidate(1, sequence, 1, sequence).summary,
        |&sequence| (rejection == Rejection::FeeTooHigh && sequence == 5).then_some(rejection),
    );
    owner.mempool.set_limits(&original_limits);
    let included = (0..4).flat_map(|_| owner.build_block().0).collect();
    let rejections = (owner.mempool.take_rejections().into_iter())
        .map(|(submission, rejection)| (submission.index, rejection));
    (included, rejections.collect())
}

#[test]
fn successors_with_bounds_do_not_skip_an_external_that_a_change_excludes() {
    for rejection in [Rejection::FeeTooHigh, Rejection::TooLarge] {
        let gaps = (6..30).map(|sequence| (sequence, Rejection::SequenceGap));
        let expected = Vec::from_iter([(5, rejection)].into_iter().chain(gaps));
        assert_eq!(
            run_with_outdated_external(rejection, true),
            (Vec::from_iter(0..5), expected)
        );
    }
}

#[test]
fn successors_without_bounds_skip_an_external_that_a_change_excludes() {
    for rejection in [Rejection::FeeTooHigh, Rejection::TooLarge] {
        assert_eq!(
            run_with_outdated_external(rejection, false),
            (Vec::from_iter((0..5).chain(6..30)), vec![(5, rejection)])
        );
    }
}

#[test]
fn predecessor_in_the_same_batch_runs_first_after_the_gap_wait() {
    let mut owner = Owner::new();
    owner.run_until(3 * TICK_MS);
    owner.submit_externals(1, [20, 10].into_iter());
    owner.submit_externals(2, [7].into_iter());
    assert_eq!(owner.build_block().0, [7, 10, 20]);
}

#[test]
fn full_batch_waits_briefly_for_a_large_one() {
    let mut owner = Owner {
        mempool: Mempool::new(read_clocks(0), &Limits::default(), ShardId(0), 1, 1),
        now_ms: 10,
    };
    let count_checked = |owner: &mut Owner, now_ms| {
        owner.now_ms = now_ms;
        let candidates = owner.mempool.poll_check(read_clocks(now_ms), true);
        candidates.map_or(0, |candidates| candidates.len())
    };
    owner.submit_externals(1, 0..1500);
    let counts = [10, 59, 60, 60].map(|now_ms| count_checked(&mut owner, now_ms));
    assert_eq!(counts, [0, 0, 1500, 0]);
    owner.submit_externals(1, 1500..4000);
    let counts = [60, 60].map(|now_ms| count_checked(&mut owner, now_ms));
    assert_eq!(counts, [2048, 0]);
}

#[test]
fn short_queue_beside_a_backlog_is_checked_apart_at_each_step() {
    let mut owner = Owner {
        mempool: Mempool::new(read_clocks(0), &Limits::default(), ShardId(0), 1, 1),
        now_ms: 10,
    };
    // No check ends. Returns `is_express`, the count of ordinary externals, and that of all.
    let poll_batch = |owner: &mut Owner, has_free_thread| {
        let batch = (owner.mempool).poll_check(read_clocks(owner.now_ms), has_free_thread)?;
        let sequences = batch.iter().map(|candidate| candidate.external);
        let ordinary_count = sequences
            .filter(|&sequence| sequence >= ORDINARY_SEQUENCE)
            .count();
        Some((batch[0].is_express, ordinary_count, batch.len()))
    };
    owner.submit_externals(1, 0..20_000);
    assert_eq!(poll_batch(&mut owner, true), Some((false, 0, 2048)));
    for first_sequence in [ORDINARY_SEQUENCE, ORDINARY_SEQUENCE + 100] {
        owner.submit_externals(2, first_sequence..first_sequence + 100);
        if first_sequence > ORDINARY_SEQUENCE {
            assert_eq!(poll_batch(&mut owner, true), Some((false, 0, 2048)));
        }
        assert_eq!(poll_batch(&mut owner, false), None);
        owner.now_ms = owner.mempool.get_timeout_ms();
        assert_eq!(poll_batch(&mut owner, false), Some((true, 100, 100)));
        owner.now_ms += 1;
    }
}

#[test]
fn express_externals_pass_a_spent_window_unless_their_sender_waits() {
    let mut owner = Owner::new();
    (owner.mempool.window).set_grants(Grant::MAX, create_grant(100));
    let start_ms = 2 * TICK_MS;
    owner.run_until(start_ms);
    owner.submit_externals(1, 0..1000);
    owner.run_until(start_ms + 400);
    // These become ready behind more of the flood than the lower grant allows.
    owner.submit_externals(2, ORDINARY_SEQUENCE..ORDINARY_SEQUENCE + 2);
    owner.run_until(start_ms + 560);
    (owner.mempool.window).set_grants(Grant::MAX, create_grant(64));
    let chunk = Chunk {
        candidates: [
            create_candidate(1, 2000, 3, 0),
            create_candidate(2, ORDINARY_SEQUENCE + 2, 3, 1),
        ]
        .into(),
        byte_count: 1,
    };
    owner
        .mempool
        .push_chunk(read_clocks(start_ms + 560), 3, chunk);
    owner.run_until(start_ms + TICK_MS);
    let mut take_batch = || {
        owner
            .mempool
            .take_batch(start_ms + TICK_MS, Size::MAX)
            .unwrap_or_default()
            .0
    };
    assert_eq!(take_batch(), Vec::from_iter(0..64));
    assert_eq!(
        take_batch(),
        Vec::from_iter(ORDINARY_SEQUENCE..ORDINARY_SEQUENCE + 3)
    );
    assert!(take_batch().is_empty());
}

use rubicon_types::MonotonicMs;

use super::*;
use crate::mempool::candidate::create_candidate;

const FEE: u64 = 10;
const BALANCE: u64 = 1_000;

fn create_external(sequence: u64) -> Candidate<u64> {
    create_candidate(1, sequence, 0, sequence)
}

/// An external that allows no gaps. Each `variant` has another id.
fn create_strict(sequence: u64, variant: u8) -> Candidate<u64> {
    let mut candidate = create_external(sequence);
    candidate.summary.allows_gaps = false;
    candidate.summary.id.0[31] = variant;
    candidate
}

fn add_debit(
    senders: &mut Senders<u64>,
    candidate: Candidate<u64>,
    total: u64,
) -> Result<(), Rejection> {
    let funding = Funding {
        shared: None,
        debit: Debit { fee: FEE, total },
        balance: BALANCE,
        is_current: true,
    };
    senders.add_external(candidate, 0, &funding)
}

fn add_external(senders: &mut Senders<u64>, candidate: Candidate<u64>) {
    add_debit(senders, candidate, FEE).unwrap();
}

fn take_sequences(senders: &mut Senders<u64>) -> Vec<u64> {
    (senders.totals.released.drain(..))
        .map(|released| released.external)
        .collect()
}

fn take_rejections(senders: &mut Senders<u64>) -> Vec<(u64, Rejection)> {
    (senders.totals.rejected.drain(..))
        .map(|(submission, rejection)| (submission.index, rejection))
        .collect()
}

#[test]
fn early_copy_does_not_supersede_its_predecessors() {
    let mut senders = Senders::new(100);
    for sequence in [2, 0, 1, 2] {
        add_external(&mut senders, create_external(sequence));
    }
    assert_eq!(take_sequences(&mut senders), [0, 1, 2]);
    let (submissions, _) = senders
        .remove_external(&create_external(2).summary, OutcomeClass::Succeeded)
        .unwrap();
    assert_eq!((submissions.count(), senders.totals.copy_count), (2, 0));
}

#[test]
fn unfilled_gap_is_skipped_or_refused_at_the_barrier() {
    let mut senders = Senders::new(100);
    add_external(&mut senders, create_external(3));
    add_external(&mut senders, create_strict(5, 0));
    assert!(senders.totals.released.is_empty());
    senders.release_gaps(MonotonicMs::from_origin(1));
    assert_eq!(
        add_debit(&mut senders, create_external(2), FEE),
        Err(Rejection::SequencePending)
    );
    assert_eq!(take_sequences(&mut senders), [3]);
    assert_eq!(take_rejections(&mut senders), [(5, Rejection::SequenceGap)]);
    senders.remove_external(&create_external(3).summary, OutcomeClass::Succeeded);
    assert!(senders.senders.is_empty() && senders.pending_count() == 0);
    assert_eq!(
        (senders.totals.held_bytes, senders.totals.reserved_size),
        Default::default()
    );
}

#[test]
fn external_with_gaps_skips_no_number_below_its_minimum() {
    let mut senders = Senders::new(100);
    let add_successor = |senders: &mut Senders<u64>| {
        add_external(
            senders,
            Candidate {
                min_next_sequence: 5,
                ..create_external(9)
            },
        );
        senders.release_gaps(MonotonicMs::from_origin(1));
    };
    add_successor(&mut senders);
    assert_eq!(take_rejections(&mut senders), [(9, Rejection::SequenceGap)]);
    add_external(&mut senders, create_external(4));
    add_successor(&mut senders);
    assert_eq!(take_sequences(&mut senders), [4, 9]);
}

#[test]
fn copy_that_arrives_before_its_original_waits_for_the_ordered_stream() {
    let create_ordered = |sequence| Candidate {
        min_next_sequence: sequence,
        ..create_external(sequence)
    };
    for (session, is_stream_resumed, expected) in [
        (0, false, [vec![4], vec![]]),
        (7, true, [vec![], vec![2, 3, 4]]),
        (7, false, [vec![], vec![4]]),
    ] {
        let mut senders = Senders::new(100);
        (0..2).for_each(|sequence| add_external(&mut senders, create_ordered(sequence)));
        assert_eq!(take_sequences(&mut senders), [0, 1]);
        let copy = Candidate {
            is_gap_wait_over: true,
            ..create_candidate(1, 4, session, 0)
        };
        add_external(&mut senders, copy);
        senders.release_gaps(MonotonicMs::from_origin(14_000));
        let early_sequences = take_sequences(&mut senders);
        if is_stream_resumed {
            (2..4).for_each(|sequence| add_external(&mut senders, create_ordered(sequence)));
        }
        senders.release_gaps(MonotonicMs::from_origin(16_000));
        assert_eq!([early_sequences, take_sequences(&mut senders)], expected);
    }
}

#[test]
fn gap_stays_open_past_the_barrier_while_a_predecessor_is_expected() {
    let mut senders = Senders::new(100);
    for sequence in [2, 4, 6, 8] {
        senders.expect_external(&create_external(sequence).summary);
    }
    add_external(&mut senders, create_external(4));
    add_external(&mut senders, create_external(8));
    senders.release_gaps(MonotonicMs::from_origin(1));
    assert!(senders.totals.released.is_empty());

    add_external(&mut senders, create_external(2));
    for sequence in [2, 4, 8] {
        senders.forget_expected(&create_external(sequence).summary);
    }
    assert_eq!(take_sequences(&mut senders), [2, 4]);
    senders.forget_all_expected();
    assert_eq!(take_sequences(&mut senders), [8]);
    assert!(senders.totals.rejected.is_empty());
}

#[test]
fn busy_sender_is_delayed_in_order_without_delaying_others() {
    let mut senders = Senders::new(2);
    (0..26).for_each(|sequence| add_external(&mut senders, create_external(sequence)));
    assert_eq!(
        add_debit(&mut senders, create_external(26), FEE),
        Err(Rejection::Overloaded)
    );
    add_external(&mut senders, create_candidate(2, 0, 0, 0));
    assert_eq!(take_sequences(&mut senders), [0, 1, 0]);
    for tick in 1..13 {
        senders.start_tick();
        senders.release_deferred(Size::MAX);
        assert_eq!(take_sequences(&mut senders), [2 * tick, 2 * tick + 1]);
    }
    assert_eq!(senders.totals.held_bytes, 0);
}

#[test]
fn successors_that_fill_the_senders_quota_do_not_keep_out_their_predecessor() {
    let mut senders = Senders::new(1);
    (1..=12).for_each(|sequence| add_external(&mut senders, create_strict(sequence, 0)));
    let mut add_strict = |sequence| add_debit(&mut senders, create_strict(sequence, 0), FEE);
    assert_eq!(add_strict(13), Err(Rejection::Overloaded));
    assert_eq!(add_strict(0), Ok(()));
    assert_eq!(take_sequences(&mut senders), [0]);
    assert_eq!(take_rejections(&mut senders), []);
}

#[test]
fn lower_sequence_numbers_evict_the_highest_beyond_the_senders_quota() {
    let mut senders = Senders::new(1);
    for sequence in (1..=14).rev() {
        add_external(&mut senders, create_external(10 * sequence));
    }
    let expected = [140, 130].map(|sequence| (sequence, Rejection::Overloaded));
    assert_eq!(take_rejections(&mut senders), expected);
    assert_eq!(senders.pending_count(), 12);
    senders.release_gaps(MonotonicMs::from_origin(1));
    assert_eq!(take_sequences(&mut senders), [10]);
}

#[test]
fn expired_sequence_number_can_be_replaced() {
    let mut senders = Senders::new(100);
    add_external(&mut senders, create_strict(0, 1));
    add_external(&mut senders, create_strict(1, 1));
    senders.remove_external(&create_strict(0, 1).summary, OutcomeClass::Skipped);
    add_external(&mut senders, create_strict(0, 2));
    assert_eq!(take_sequences(&mut senders), [0, 1, 0]);
}

#[test]
fn successors_of_an_unsecured_external_enter_a_block_only_if_their_fees_remain_covered() {
    for (outcome, expected_count) in [(OutcomeClass::Failed, 5), (OutcomeClass::Succeeded, 2)] {
        let mut senders = Senders::new(100);
        add_debit(&mut senders, create_external(0), BALANCE + 1).unwrap();
        (1..=5).for_each(|sequence| add_external(&mut senders, create_external(sequence)));
        assert_eq!(take_sequences(&mut senders), [0]);
        let summary = create_external(0).summary;
        if senders.remove_external(&summary, outcome).unwrap().1 {
            assert!(senders.totals.released.is_empty());
            senders.update_balance(summary.sender, 2 * FEE);
        }
        assert_eq!(
            take_sequences(&mut senders),
            Vec::from_iter(1..=expected_count)
        );
        let expected = (expected_count + 1..=5).map(|sequence| (sequence, Rejection::Unfunded));
        assert_eq!(take_rejections(&mut senders), Vec::from_iter(expected));
    }
}

#[test]
fn externals_checked_against_replaced_keys_enter_no_block_and_hold_no_number() {
    for (outcome, expected) in [
        (OutcomeClass::Succeeded, vec![]),
        (OutcomeClass::Failed, vec![1, 1 << 62]),
    ] {
        let mut senders = Senders::new(100);
        add_external(
            &mut senders,
            Candidate {
                changes_keys: true,
                ..create_external(0)
            },
        );
        for sequence in [1, 1 << 62] {
            add_external(&mut senders, create_external(sequence));
        }
        senders.release_gaps(MonotonicMs::from_origin(1));
        assert_eq!(take_sequences(&mut senders), [0]);
        senders.remove_external(&create_external(0).summary, outcome);
        assert_eq!(take_sequences(&mut senders), expected);
        let result = add_debit(&mut senders, create_strict(1, 7), FEE);
        assert_eq!(result.is_ok(), expected.is_empty());
    }
}

/// Adds a debit of `total` under the counter `counter`, which can take `max_debit` of the shared balance.
fn add_shared_debit(
    senders: &mut Senders<u64>,
    (counter, sequence): (u64, u64),
    total: u64,
    max_debit: u64,
) -> Result<(), Rejection> {
    let shared = rubicon_engine::SharedBalance {
        balance: BALANCE,
        max_debit,
    };
    let funding = Funding {
        debit: Debit { fee: FEE, total },
        balance: BALANCE.min(max_debit),
        is_current: true,
        shared: Some((Address::default(), shared)),
    };
    senders.add_external(
        create_candidate(counter, sequence, 0, sequence),
        0,
        &funding,
    )
}

#[test]
fn counters_of_one_account_reserve_its_balance_once() {
    let mut senders = Senders::new(100);
    for counter in 1..=4 {
        add_shared_debit(&mut senders, (counter, 0), BALANCE / 4, BALANCE).unwrap();
    }
    let result = add_shared_debit(&mut senders, (5, 0), FEE, BALANCE);
    assert_eq!(result, Err(Rejection::Unfunded));
    let summary = create_candidate(1, 0, 0, 0).summary;
    assert!(
        senders
            .remove_external(&summary, OutcomeClass::Skipped)
            .is_some()
    );
    // A debit above its counter's limit reserves only its fee.
    add_shared_debit(&mut senders, (5, 0), BALANCE / 4, 100).unwrap();
    add_shared_debit(&mut senders, (6, 0), BALANCE / 4 - FEE, BALANCE).unwrap();
}

#[test]
fn unsecured_external_exposes_few_fees_of_other_counters() {
    let mut senders = Senders::new(100);
    add_shared_debit(&mut senders, (1, 0), BALANCE + 1, u64::MAX).unwrap();
    let is_accepted =
        |&sequence: &u64| add_shared_debit(&mut senders, (2, sequence), FEE, BALANCE).is_ok();
    assert_eq!((0..50).take_while(is_accepted).count(), 15);
}

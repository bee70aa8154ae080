use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use rubicon_engine::Application;
use rubicon_ledger::{Action, PaymentContent, PaymentsApplication, SignedPayment};
use rubicon_runtime::Priority;
use rubicon_types::{Hash, MonotonicMs, TICK_MS, derive_account_key};

use super::{
    job::{ISOLATION_MS, IsolatedOwners, verify_batches},
    schedule::{MAX_JOB_LENGTH, MIN_JOB_LENGTH, Schedule, Step},
};
use crate::batch::{Batch, Delivery};

type TestBatch = Arc<Batch<PaymentsApplication>>;
type TestSchedule = Schedule<PaymentsApplication>;

const START_MS: MonotonicMs = MonotonicMs::ZERO;

fn sign_payment(sender: u64, signer: u64) -> SignedPayment {
    let content = PaymentContent {
        sender: derive_account_key(1, sender).address(),
        sequence: 0,
        allow_gaps: false,
        uses_key_sequence: false,
        nonce: None,
        max_fee: None,
        expires_at_ms: 0,
        reference: Vec::new(),
        action: Action::Close,
    };
    (content.sign(&Hash::ZERO, &derive_account_key(1, signer))).unwrap()
}

/// A batch with true hints. If it is forged, its last signature is invalid.
fn create_batch(length: usize, is_forged: bool) -> TestBatch {
    static PAYMENTS: LazyLock<Vec<SignedPayment>> =
        LazyLock::new(|| (0..97).map(|index| sign_payment(index, index)).collect());
    let mut payments = Vec::from_iter(PAYMENTS.iter().cycle().take(length).cloned());
    if is_forged {
        payments[length - 1] = sign_payment(0, 1);
    }
    let hints = PaymentsApplication::compute_signature_hints(&payments);
    assert_eq!(hints.len(), length / 4 * 32);
    Batch::new(
        Hash::ZERO,
        Bytes::new(),
        payments,
        Delivery { hints, tick_ms: 0 },
    )
}

fn get_verdict(batch: &TestBatch) -> Option<bool> {
    batch.has_valid_signatures.get().copied()
}

/// Starts the jobs that are due, and returns their lengths.
fn start_jobs(schedule: &mut TestSchedule, now_ms: MonotonicMs) -> Vec<usize> {
    let start_job = || {
        (schedule.poll_step(now_ms) == Some(Step::SubmitJob)).then(|| {
            let batches = schedule.start_job(now_ms);
            batches.iter().map(|(_, batch)| batch.externals.len()).sum()
        })
    };
    std::iter::from_fn(start_job).collect()
}

fn push_batches(schedule: &mut TestSchedule, slack_ms: u64, count: usize) -> Vec<TestBatch> {
    let batches = Vec::from_iter((0..count).map(|_| create_batch(512, false)));
    (batches.iter()).for_each(|batch| schedule.push_batch(START_MS, slack_ms, 0, batch));
    batches
}

#[test]
fn forged_signature_fails_only_its_own_batch() {
    for forgeries in [&[false; 3][..], &[false, true, false], &[true], &[false]] {
        let batches =
            Vec::from_iter((0..).zip(forgeries.iter().map(|&flag| create_batch(70, flag))));
        verify_batches(&batches, &IsolatedOwners::default(), START_MS);
        for ((_, batch), is_forged) in batches.iter().zip(forgeries) {
            assert_eq!(get_verdict(batch), Some(!is_forged));
        }
    }
}

#[test]
fn false_hints_change_no_verdict_and_isolate_no_owner() {
    for hint_bytes in [0, 31, 32 * 17, 32 * 18, 5000] {
        let create_entry = |is_forged| {
            let delivery = Delivery {
                hints: vec![7; hint_bytes].into(),
                tick_ms: 0,
            };
            let payments = create_batch(70, is_forged).externals.clone();
            (
                0,
                Batch::<PaymentsApplication>::new(Hash::ZERO, Bytes::new(), payments, delivery),
            )
        };
        let (valid, forged) = ([false; 2].map(create_entry), [create_entry(true)]);
        assert_eq!(
            verify_batches(&valid, &IsolatedOwners::default(), START_MS),
            0
        );
        verify_batches(&forged, &IsolatedOwners::default(), START_MS);
        let verdicts = [&valid[0], &valid[1], &forged[0]].map(|(_, batch)| get_verdict(batch));
        assert_eq!(verdicts, [Some(true), Some(true), Some(false)]);
    }
}

#[test]
fn batch_is_taken_by_one_job_and_a_freed_one_by_none() {
    let [mut background, mut critical] =
        [Priority::Background, Priority::Critical].map(|priority| TestSchedule::new(4, priority));
    let mut batches = push_batches(&mut background, 0, 3);
    critical.push_batch(START_MS, 0, 0, &batches[0]);
    assert_eq!(start_jobs(&mut critical, START_MS), [512]);
    batches.pop();
    assert_eq!(start_jobs(&mut background, START_MS), [512]);
}

#[test]
fn early_batches_wait_for_a_large_job_but_only_for_a_part_of_their_slack() {
    let mut schedule = TestSchedule::new(4, Priority::Background);
    let _batches = push_batches(&mut schedule, 320, MAX_JOB_LENGTH / 512 + 1);
    assert_eq!(start_jobs(&mut schedule, START_MS), [MAX_JOB_LENGTH]);
    schedule.finish_job();
    assert_eq!(
        schedule.poll_step(START_MS + 10),
        Some(Step::SetTimer(START_MS + 80))
    );
    assert_eq!(schedule.poll_step(START_MS + 79), None);
    schedule.handle_timer(START_MS + 80);
    assert_eq!(start_jobs(&mut schedule, START_MS + 80), [512]);
}

#[test]
fn batches_after_the_tick_wait_for_nothing_and_are_spread_over_the_threads() {
    let mut schedule = TestSchedule::new(4, Priority::Background);
    let _early_batches = push_batches(&mut schedule, 320, 1);
    assert_eq!(
        schedule.poll_step(START_MS),
        Some(Step::SetTimer(START_MS + 80))
    );
    let _batches = push_batches(&mut schedule, 0, 7);
    assert_eq!(start_jobs(&mut schedule, START_MS), [MIN_JOB_LENGTH; 4]);
    let _backlog = push_batches(&mut schedule, 0, 32);
    assert_eq!(start_jobs(&mut schedule, START_MS)[..2], [4096, 3072]);
}

#[test]
fn backlog_that_reaches_its_tick_is_taken_in_short_background_jobs() {
    for (priority, expected) in [
        (Priority::Background, 4096),
        (Priority::Critical, MAX_JOB_LENGTH),
    ] {
        let mut schedule = TestSchedule::new(1, priority);
        let _batches = push_batches(&mut schedule, 320, 80);
        assert_eq!(start_jobs(&mut schedule, START_MS + 310)[0], expected);
    }
}

/// 64 owners send 300,000 payments/s, and one of them has a forgery in every batch.
#[test]
fn forging_owner_makes_the_others_be_checked_twice_only_once_per_isolation() {
    const BATCH_LENGTH: usize = 700;
    const FORGER: u16 = 5;
    let (mut schedule, isolated_owners) = (
        TestSchedule::new(4, Priority::Background),
        IsolatedOwners::default(),
    );
    let templates = [false, true].map(|is_forged| create_batch(BATCH_LENGTH, is_forged));
    let mut run_flush = |elapsed_ms: u64| {
        let now_ms = START_MS + elapsed_ms;
        let create_entry = |owner| {
            let template = &templates[usize::from(owner == FORGER)];
            let (payments, delivery) = (template.externals.clone(), template.delivery.clone());
            (
                owner,
                Batch::new(Hash::ZERO, Bytes::new(), payments, delivery),
            )
        };
        let batches = Vec::from_iter((0..64).map(create_entry));
        (batches.iter()).for_each(|(owner, batch)| schedule.push_batch(now_ms, 300, *owner, batch));
        let mut repeated_count = 0;
        while schedule.poll_step(now_ms + 80) == Some(Step::SubmitJob) {
            repeated_count += verify_batches(&schedule.start_job(now_ms), &isolated_owners, now_ms);
            schedule.finish_job();
        }
        for (owner, batch) in &batches {
            assert_eq!(get_verdict(batch), Some(*owner != FORGER));
        }
        repeated_count
    };
    assert!(run_flush(0) > MAX_JOB_LENGTH);
    for flush_index in 1..8 {
        assert_eq!(run_flush(flush_index * TICK_MS / 4), 0);
    }
    assert!(run_flush(2 * TICK_MS + ISOLATION_MS) > MAX_JOB_LENGTH);
}

//! False, premature and changed answers are violations, whenever they are added.

use rubicon_audit::{AnswerStatus::*, *};
use rubicon_ledger::{Outcome, SignedPayment};
use rubicon_types::{Hash, TICK_MS};

use crate::{chain::Scenario, record::*};

#[track_caller]
fn assert_detected(mut record: Record, text: &str, alter: impl FnOnce(&mut Record)) {
    alter(&mut record);
    for answer_delay_ms in [-100_000, 0, 5000] {
        let report =
            record.complete_audit(record.create_audit(AuditConfig::default()), answer_delay_ms);
        assert_eq!(list_kinds(&report), [ViolationKind::Answer]);
        assert_violation(&report, ViolationKind::Answer, text);
    }
}

fn create_record() -> Record {
    Scenario::create_mixed(0).generate_record()
}

fn find_answer(record: &mut Record, status: AnswerStatus) -> &mut ClientAnswer {
    record.shards[0]
        .answers
        .iter_mut()
        .find(|answer| answer.status == status)
        .unwrap()
}

#[test]
fn answer_that_contradicts_an_execution() {
    let alterations = [
        (Settled, Failed),
        (Settled, Expired),
        (Settled, Superseded),
        (Settled, Forged),
        (Failed, Settled),
        (Failed, Debited),
        (Failed, Forged),
    ];
    for (original, altered) in alterations {
        let text = format!("makes it {original:?}");
        assert_detected(create_record(), &text, |record| {
            find_answer(record, original).status = altered
        });
    }
}

#[test]
fn settled_or_failed_without_an_execution() {
    for record in [
        create_record(),
        Scenario::create_mixed(0).without_drain().generate_record(),
    ] {
        for status in [Settled, Failed] {
            let alter = |record: &mut Record| find_answer(record, Expired).status = status;
            assert_detected(record.clone(), "no block executed it", alter);
        }
    }
}

#[test]
fn settled_and_bounced_are_not_interchangeable() {
    assert_detected(create_record(), "but a transfer bounced", |record| {
        find_answer(record, Bounced).status = Settled
    });
    assert_detected(create_record(), "but no transfer bounced", |record| {
        find_answer(record, Settled).status = Bounced
    });
}

#[test]
fn debited_is_true_of_settled_and_bounced_payments() {
    let mut record = create_record();
    for status in [Settled, Bounced] {
        find_answer(&mut record, status).status = Debited;
    }
    assert_eq!(record.run_audit().violations, []);
}

#[test]
fn changed_answer() {
    assert_detected(create_record(), "and then as", |record| {
        let answer = *find_answer(record, Superseded);
        let received_at_ms = answer.expires_at_ms + 1;
        record.shards[0].answers.push(ClientAnswer {
            status: Expired,
            received_at_ms,
            ..answer
        });
    });
}

#[test]
fn forged_payment_may_expire_or_be_superseded_but_not_both() {
    for statuses in [
        &[Forged, Expired, Forged][..],
        &[Expired, Forged, Expired],
        &[Forged, Superseded],
        &[Superseded, Forged],
    ] {
        let mut record = create_record();
        replace_superseded_answer(&mut record, statuses);
        assert_eq!(record.run_audit().violations, [], "{statuses:?}");
    }
    assert_detected(create_record(), "and then as", |record| {
        replace_superseded_answer(record, &[Forged, Superseded, Forged, Expired])
    });
}

/// Gives `statuses`, in order and after its expiry, to a payment that no block executed.
fn replace_superseded_answer(record: &mut Record, statuses: &[AnswerStatus]) {
    let answer = *find_answer(record, Superseded);
    let answers = &mut record.shards[0].answers;
    answers.retain(|other| other.payment_id != answer.payment_id);
    answers.extend(statuses.iter().map(|&status| ClientAnswer {
        status,
        received_at_ms: answer.expires_at_ms + 1,
        ..answer
    }));
}

#[test]
fn expired_before_the_expiry() {
    assert_detected(create_record(), "before its expiry", |record| {
        find_answer(record, Expired).received_at_ms -= TICK_MS
    });
    assert_detected(create_record(), "chain time is", |record| {
        let answer = find_answer(record, Expired);
        (answer.expires_at_ms, answer.received_at_ms) = (u64::MAX - 1, u64::MAX);
    });
}

#[test]
fn superseded_while_the_sequence_number_is_unused() {
    assert_detected(create_record(), "its next sequence is", |record| {
        let answer = find_answer(record, Superseded);
        (answer.payment_id, answer.sequence) = (Hash::ZERO, 1000);
    });
}

#[test]
fn settled_before_the_debit_or_the_credit() {
    for (tick_count, text) in [
        (2, "before its block"),
        (1, "before this shard executed its credit"),
    ] {
        let record = Scenario {
            is_plain: true,
            ..Scenario::create_mixed(0)
        }
        .generate_record();
        assert_detected(record, text, |record| {
            find_answer(record, Settled).received_at_ms -= tick_count * TICK_MS
        });
    }
}

#[test]
fn settled_with_a_credit_in_flight() {
    let record = Scenario::create_mixed(0).without_drain().generate_record();
    assert_detected(
        record,
        "unexecuted, but were reported as Settled",
        |record| {
            let mut executions = record.shards[0].blocks.last().unwrap().list_executions();
            let debit = executions.find(|execution| {
                execution.outcome == Outcome::Executed && !execution.emitted.is_empty()
            });
            let Source::External { bytes, .. } = debit.unwrap().source.clone() else {
                unreachable!()
            };
            drop(executions);
            let payment =
                SignedPayment::decode(&record.genesis.compute_chain_id(), bytes.into()).unwrap();
            record.shards[0]
                .answers
                .push(ClientAnswer::new(&payment, Settled, u64::MAX));
        },
    );
}

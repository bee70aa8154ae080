//! The outcome that an owner reports for an attempt.

use std::cell::RefCell;

use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use rubicon_shard::{Event, FinalTip};
use rubicon_types::{Hash, TICK_MS};

use crate::{
    fixture::{OWNER, Replica, create_tip},
    owner::supply_batches,
    support::report_quorum,
};

/// Records the `outcome` label of each increment of `rubicon_attempts_total`.
#[derive(Default)]
struct OutcomeRecorder(RefCell<Vec<String>>);

impl Recorder for OutcomeRecorder {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, _: &Metadata<'_>) -> Counter {
        if key.name() == "rubicon_attempts_total" {
            let labels = key.labels().filter(|label| label.key() == "outcome");
            self.0
                .borrow_mut()
                .extend(labels.map(|label| label.value().to_owned()));
        }
        Counter::noop()
    }

    fn register_gauge(&self, _: &Key, _: &Metadata<'_>) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::noop()
    }
}

/// Lets an owner build block 2, and returns the outcomes that it reports during `finalize_block`.
fn record_outcomes(finalize_block: impl FnOnce(&mut Replica)) -> Vec<String> {
    let recorder = OutcomeRecorder::default();
    metrics::with_local_recorder(&recorder, || {
        let mut replica = Replica::start(OWNER);
        assert_eq!(replica.resume_at(TICK_MS), "TakeExternals");
        supply_batches(&mut replica, &[1]);
        replica.finish_block(2);
        assert!(recorder.0.borrow().is_empty());
        finalize_block(&mut replica);
    });
    recorder.0.into_inner()
}

fn assert_final_block_is_not_abandoned(finalize_block: impl FnOnce(&mut Replica)) {
    let outcomes = record_outcomes(finalize_block);
    assert!(
        outcomes.iter().all(|outcome| outcome != "abandoned"),
        "a final block is reported as abandoned: {outcomes:?}"
    );
}

/// A leader can finalize a block from its tick votes, although the owner never submitted it.
#[test]
fn unsubmitted_final_block_is_not_reported_as_abandoned() {
    assert_final_block_is_not_abandoned(|replica| {
        assert!(
            replica
                .advance_to(4 * TICK_MS)
                .contains("ReturnExternals[1]")
        );
        replica.finalize_in_master(&[0], 2);
        replica.list_final_block(2);
    });
}

/// A snapshot above the owner's block does not show which block won its height.
#[test]
fn final_block_below_a_snapshot_is_not_reported_as_abandoned() {
    assert_final_block_is_not_abandoned(|replica| {
        replica.finalize_in_master(&[0], 2);
        replica.finalize_in_master(&[0], 3);
        replica.handle_event(Event::StateReplaced(Some(create_tip(3))));
    });
}

#[test]
fn block_that_loses_its_height_is_reported_as_abandoned() {
    let outcomes = record_outcomes(|replica| {
        let hash = Hash::ZERO;
        replica.handle_event(Event::StateReplaced(Some(FinalTip {
            hash,
            ..create_tip(2)
        })));
    });
    assert_eq!(outcomes, ["abandoned"]);
}

#[test]
fn block_is_produced_when_it_is_final_and_not_when_a_quorum_is_reported() {
    for (is_final, expected) in [(false, &[][..]), (true, &["produced"])] {
        let outcomes = record_outcomes(|replica| {
            report_quorum(replica, 2, TICK_MS);
            if is_final {
                replica.finalize_in_master(&[0], 2);
                replica.list_final_block(2);
                replica.handle_event(Event::BlockFinalized(create_tip(2)));
            }
        });
        assert_eq!(outcomes, expected);
    }
}

//! Which validators a schedule update excludes, and for how long.

use rubicon_master::{Bitmap, Exclusions, LatenessReport, ScheduleUpdate};
use rubicon_types::Signature;

/// Validator `i` reports `lists[i]`. The signatures are not valid.
fn create_update(validator_count: usize, window: u64, lists: &[&[usize]]) -> ScheduleUpdate {
    let create_report = |(validator, list): (u16, &&[usize])| LatenessReport {
        validator,
        late_validators: Bitmap::new(validator_count, list.iter().copied()),
        signature: Signature([0; 64]),
    };
    ScheduleUpdate {
        window,
        reports: (0..).zip(lists).map(create_report).collect(),
    }
}

fn apply_update(previous: &Exclusions, window: u64, lists: &[&[usize]]) -> Exclusions {
    let update = create_update(lists.len(), window, lists);
    previous.apply_update(lists.len(), &update).unwrap()
}

fn list_excluded(exclusions: &Exclusions, window: u64) -> Vec<u16> {
    exclusions.list_excluded(window).collect()
}

#[test]
fn exclusion_needs_over_a_third_of_the_other_validators() {
    for (validator_count, needed_count) in [(4, 2), (6, 2), (7, 3), (150, 50), (151, 51)] {
        for (count, expected) in [(needed_count - 1, vec![]), (needed_count, vec![0])] {
            // The own report of validator 0 does not count.
            let mut lists: Vec<&[usize]> = vec![&[0]; 1 + count];
            lists.resize(validator_count, &[]);
            let exclusions = apply_update(&Exclusions::default(), 1, &lists);
            assert_eq!(
                list_excluded(&exclusions, 1),
                expected,
                "{count} of {validator_count}"
            );
        }
    }
}

#[test]
fn two_thirds_stay_and_the_most_reported_or_already_excluded_go_first() {
    let mut lists: Vec<&[usize]> = vec![&[7, 8]; 9];
    let first = apply_update(&Exclusions::default(), 1, &lists);
    lists.fill(&[1, 2, 5, 7, 8]);
    lists[0] = &[5];
    assert_eq!(
        list_excluded(&apply_update(&first, 2, &lists), 2),
        [5, 7, 8]
    );
    let without_history = apply_update(&Exclusions::default(), 2, &lists);
    assert_eq!(list_excluded(&without_history, 2), [1, 2, 5]);
}

#[test]
fn update_applies_from_its_window_until_the_next_one_or_for_eight_windows() {
    let first = apply_update(&Exclusions::default(), 3, &[&[1][..]; 4]);
    let second = apply_update(&first, 5, &[&[2][..]; 4]);
    let excluded = [2, 3, 4, 5, 12, 13].map(|window| list_excluded(&second, window));
    assert_eq!(excluded, [&[][..], &[1], &[1], &[2], &[2], &[]]);
}

#[test]
fn update_needs_a_later_window_and_well_formed_reports_of_a_quorum() {
    let previous = apply_update(&Exclusions::default(), 3, &[&[1][..]; 4]);
    let valid = create_update(4, 4, &[&[1][..]; 3]);
    assert!(previous.apply_update(4, &valid).is_ok());
    let changes: [fn(&mut ScheduleUpdate); 6] = [
        |update| update.window = 3,
        |update| update.reports.truncate(2),
        |update| update.reports[1].validator = 0,
        |update| update.reports[2].validator = 4,
        |update| update.reports[0].late_validators.0[0] = 1 << 4,
        |update| update.reports[0].late_validators.0.push(0),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut update = valid.clone();
        change(&mut update);
        assert!(previous.apply_update(4, &update).is_err(), "change {index}");
    }
}

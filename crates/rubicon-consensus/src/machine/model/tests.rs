//! The configurations that are checked.

use stateright::{Checker, HasDiscoveries, Model};

use super::{Bug, ConsensusModel, Fault, Fault::*, NO_DOUBLE_VOTE, NO_FORK, Routing, Routing::*};

/// The views with votes, and the faults. Validator 0 leads view 1 in the plain rotation.
type Configuration = (&'static [u64], &'static [(u16, Fault)]);

fn create_model(
    (views, faults): Configuration,
    routing: Routing,
    bug: Option<Bug>,
) -> ConsensusModel {
    ConsensusModel {
        faults: faults.to_vec(),
        views,
        routing,
        bug,
    }
}

fn check_exhaustively(configurations: &[Configuration]) {
    let cases = (configurations.iter()).flat_map(|&configuration| {
        [Leader, SiteCollectors, SubstituteLeader].map(|routing| (configuration, routing))
    });
    for case @ (configuration, routing) in cases {
        let checker = create_model(configuration, routing, None)
            .checker()
            .spawn_dfs()
            .join();
        println!("{case:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

fn assert_violation(configuration: Configuration, bug: Option<Bug>, property: &'static str) {
    let routing = match bug {
        Some(Bug::ReportsExpectedLeader) => SubstituteLeader,
        _ => SiteCollectors,
    };
    let checker = create_model(configuration, routing, bug).checker();
    let checker = checker.finish_when(HasDiscoveries::AllOf([property].into()));
    let path = checker.spawn_dfs().join().discovery(property);
    let path = path.unwrap_or_else(|| panic!("{bug:?} keeps the property: {property}"));
    println!("{bug:?}: {:?}", path.into_actions());
}

#[test]
fn one_faulty_validator_never_votes_twice() {
    check_exhaustively(&[
        (&[1, 2], &[(0, PowerLoss)]),
        (&[1, 2], &[(0, Restore)]),
        (&[1, 2], &[(1, Wipe)]),
    ]);
}

/// The leader's fault comes last, so it still runs when the wiped validator asks it.
#[test]
fn leader_does_not_deny_the_notarization_of_another_collector() {
    let configuration: Configuration = (&[1], &[(1, Wipe), (0, Kill)]);
    assert_violation(configuration, Some(Bug::IgnoresCollectors), NO_DOUBLE_VOTE);
    check_exhaustively(&[configuration]);
}

#[test]
fn validator_that_the_schedule_has_replaced_does_not_deny_a_notarization() {
    let configuration: Configuration = (&[1], &[(1, Wipe)]);
    let bug = Some(Bug::ReportsExpectedLeader);
    assert_violation(configuration, bug, NO_DOUBLE_VOTE);
    check_exhaustively(&[configuration]);
}

#[test]
fn lost_disks_of_a_quorum_cause_no_fork() {
    check_exhaustively(&[(&[1], &[(0, Wipe), (1, Wipe), (2, Restore)])]);
}

#[test]
fn two_lost_disks_contradict_only_a_void_vote() {
    let configuration: Configuration = (&[1], &[(0, Wipe), (1, Wipe)]);
    assert_violation(
        configuration,
        Some(Bug::AssumesNullifyVotes),
        NO_DOUBLE_VOTE,
    );
    check_exhaustively(&[configuration, (&[1], &[(1, Wipe), (2, Restore)])]);
}

#[test]
fn planted_bugs_are_found() {
    let cases: [(Configuration, _); _] = [
        ((&[1], &[(0, Wipe)]), Bug::NullifiesNotarizedView),
        ((&[1], &[(0, Kill)]), Bug::IgnoresEnteredView),
        ((&[1], &[(0, Kill)]), Bug::IgnoresLoggedVotes),
        ((&[1], &[(0, PowerLoss)]), Bug::SendsBeforeSync),
        ((&[1, 2], &[(0, Wipe), (0, Kill)]), Bug::IgnoresLoggedFloors),
    ];
    for (configuration, bug) in cases {
        assert_violation(configuration, Some(bug), NO_DOUBLE_VOTE);
    }
    let faults = &[(0, Wipe), (1, Wipe), (2, Wipe)];
    assert_violation((&[1], faults), Some(Bug::TrustsEmptyLog), NO_FORK);
}

/// This is why the fault model counts such a validator as Byzantine.
#[test]
fn undetected_restore_can_cause_a_double_vote() {
    assert_violation((&[1], &[(0, UndetectedRestore)]), None, NO_DOUBLE_VOTE);
}

#[test]
#[ignore = "takes minutes"]
fn one_faulty_validator_never_votes_twice_in_larger_models() {
    check_exhaustively(&[
        (&[1, 2], &[(1, Wipe), (1, PowerLoss)]),
        (&[1, 2], &[(0, Wipe), (0, PowerLoss)]),
        (&[1, 2], &[(0, PowerLoss), (0, Restore)]),
        (&[1, 2], &[(1, Wipe), (1, Kill)]),
        (&[1, 2, 3], &[(0, Wipe)]),
    ]);
}

#[test]
#[ignore = "takes minutes"]
fn two_lost_disks_cause_no_double_vote_in_larger_models() {
    let configuration: Configuration = (&[1, 2], &[(1, Wipe), (2, Wipe)]);
    assert_violation(configuration, Some(Bug::CompletesLogEarly), NO_DOUBLE_VOTE);
    check_exhaustively(&[
        configuration,
        (&[1, 2], &[(0, Wipe), (1, Wipe)]),
        (&[1, 2], &[(0, Wipe), (1, Restore)]),
    ]);
}

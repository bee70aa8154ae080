//! The quick set of random scenarios. The `run_seeds` example runs more.

use rubicon_simulation::run_seed;

#[test]
fn first_seeds_pass() {
    (0..6).for_each(|seed| drop(run_seed(seed)));
}

#[test]
fn seeds_of_earlier_protocol_versions_pass() {
    (7..10).for_each(|seed| drop(run_seed(seed)));
}

#[test]
fn one_seed_run_twice_gives_the_same_report() {
    assert_eq!(run_seed(6), run_seed(6));
}

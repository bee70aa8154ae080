//! The quick set of random scenarios. The `run_seeds` example runs more.

use rubicon_simulation::run_seed;

#[test]
fn first_seeds_pass() {
    (0..6).for_each(|seed| drop(run_seed(seed)));
}

#[test]
fn further_seeds_pass() {
    (7..10).for_each(|seed| drop(run_seed(seed)));
}

#[test]
fn one_seed_run_twice_gives_the_same_report() {
    assert_eq!(run_seed(6), run_seed(6));
}

/// They showed seeds-1, seeds-2, checks-3 and the floods of known-22. Any change of the messages changes their runs.
#[test]
fn seeds_that_once_failed_pass() {
    for seed in [601_340, 610_071, 610_541, 611_703] {
        run_seed(seed);
    }
}

/// A Byzantine collator's corrupted request made it report a readable block as pruned.
#[test]
fn settlement_query_is_repeated_after_a_corrupted_request() {
    run_seed(800_300);
}

//! Expected failures for `docs/known-issues.md`.

use rubicon_master::MAX_OUTAGES;

use crate::forks::{
    create_fork, create_verifier, extend_chain, recover_with_resumptions, recover_with_times,
};

/// suspected-4: a fork that ran at the same time can fit between the times of a version 3 start.
#[test]
#[should_panic(expected = "an abandoned block verifies as final")]
fn concurrent_fork_fails_verification_without_branch_tags() {
    let ([abandoned, kept], verifier) = (create_fork(3_000), create_verifier());
    recover_with_times(&verifier, &kept[99..]);
    assert!(kept[30].is_valid(&verifier));
    assert!(
        !abandoned[30].is_valid(&verifier),
        "an abandoned block verifies as final"
    );
}

/// suspected-4: a state lists only its last 64 outages.
#[test]
#[should_panic(expected = "an abandoned block verifies as final")]
fn fork_before_the_listed_outages_fails_verification() {
    let ([original, abandoned], verifier) = (create_fork(45_000), create_verifier());
    let kept = extend_chain(&original, &[200_000; MAX_OUTAGES]);
    recover_with_resumptions(&verifier, kept.last().unwrap());
    assert!(kept.iter().all(|block| block.is_valid(&verifier)));
    assert!(
        !abandoned[30].is_valid(&verifier),
        "an abandoned block verifies as final"
    );
}

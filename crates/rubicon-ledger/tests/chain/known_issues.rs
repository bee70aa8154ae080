//! Expected failures for `docs/known-issues.md`.

/// engine-4: a header reserves 64 edges for the senders that their own bounces congest.
#[test]
#[should_panic(expected = "bounces throttle only 64 of 100 congested senders")]
fn bounces_throttle_over_64_congested_senders() {
    let edge_count = crate::planner::count_bounce_edges(100);
    assert!(
        edge_count == 100,
        "bounces throttle only {edge_count} of 100 congested senders"
    );
}

//! How fast a window may grow from block to block.

/// How much a block's externals, and its inbound messages, may exceed those of a block that left a
/// backlog. A backlog is spent at once, before a lower grant could arrive.
pub(super) const EXTERNAL_GROWTH_FACTOR: f64 = 2.0;
pub(super) const INBOUND_GROWTH_FACTOR: f64 = 1.125;

pub(super) fn grow_work(saturated_work: Option<u64>, factor: f64) -> u64 {
    saturated_work.map_or(u64::MAX, |work| (work as f64 * factor) as u64)
}

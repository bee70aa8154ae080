//! Tests of the master chain's rules, through the public API.

mod certificates;
mod congestion;
mod encoding;
mod epochs;
mod exclusions;
mod fixture;
mod forks;
mod handover;
mod known_issues;
mod mempool;
mod ownership;
mod revisions;
mod tick_votes;
mod transition;

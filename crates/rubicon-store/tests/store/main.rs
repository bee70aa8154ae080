//! Tests of the store through its public API.

mod address_file;
mod completeness;
mod crash;
mod damage;
mod file_disk;
mod fixture;
mod format;
mod known_issues;
mod log;
mod old_store;
mod pruning;
mod retirement;
mod snapshot;

//! Tests of the collator core with the payments executor, on an in-memory chain of shards.

mod accounts;
mod checker;
mod codecs;
mod delegation;
mod fees;
mod formats;
mod harness;
mod keys;
mod known_issues;
mod money;
mod payments;
mod pieces;
mod planner;
mod postings;
mod promises;
mod proofs;
mod state;
mod worked_example;

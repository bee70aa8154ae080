//! The state's columns, proofs and checkpoints, against a list of accounts.

mod checkpoints;
mod damage;
mod fixture;
mod known_issues;
mod model;

//! Resumes a stopped or forked chain in a new epoch. `docs/operations/recovery.md` is the runbook.
//!
//! 1. [`Survey`] verifies what the disks and the archive hold, and finds each branch's newest master
//!    block for which every shard's state and every message in flight survive.
//! 2. [`Plan::create`] writes that data, and an epoch start that follows the block, to a directory.
//! 3. [`Plan::approve`] checks the plan again and signs its epoch start with validator keys.
//! 4. [`Plan::apply`] gives each stopped process a new store with the plan's data.
//!
//! [`Plan::create_upgrade`] begins the same steps for the chain of an earlier release.
//! [`RecoverCommand`] and [`UpgradeCommand`] run them for any [`Recoverable`] application.

mod application;
mod approval;
mod archive_copies;
mod assembly;
mod branch;
mod commands;
mod comparison;
mod indexes;
mod loss;
mod notarized;
mod payment_list;
mod plan;
mod recoverable;
mod resend_rules;
mod sources;
mod survey;
mod upgrade;

pub use application::UpdatedProcesses;
pub use approval::{read_applied_starts, read_validator_keys};
pub use commands::{RecoverCommand, UpgradeCommand};
pub use loss::Loss;
pub use plan::Plan;
pub use recoverable::Recoverable;
pub use sources::{SourceOptions, Sources};
pub use survey::{BlockReport, BranchReport, Choice, Report, SourceReport, Survey};
pub use upgrade::{
    OldAccount, UnchangedMessages, Upgradable, abandon_upgrade, needs_upgrade, upgrade_local_chain,
};

//! The load generator, fault schedule and report behind `rubicon bench`.
//!
//! [`run_workload`] starts or joins a cluster, sends a [`Workload`] through the SDK, injects its
//! faults, drains, and audits the export streams as it goes. It returns a [`PartialReport`] for the
//! shards that it drove; [`Report::merge`] turns the parts of a run into its figures and verdict.

mod cluster;
mod driver;
mod faults;
mod load;
mod options;
mod report;
mod run_directory;
mod timeline;
mod workload;

pub use driver::{WalletOptions, WalletProtocol, run_workload};
pub use faults::{Action, Fault, Role, Selection, read_faults_file};
pub use load::{Traffic, estimate_shard_weights};
pub use options::{Part, RunOptions};
pub use report::{
    BlockInterval, ClassReport, FaultReport, FinalityGap, LastProcess, LatencyLimits,
    PartialReport, PaymentCounts, Percentiles, PhaseReport, ProcessLoad, Report, RoleReport,
    RoleTime, SecondReport, StepTime, TimeReport,
};
pub use workload::{Class, Distribution, Forwarding, Phase, Workload};

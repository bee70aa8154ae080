//! Creates a deployment's files and supervises its processes. Every function here may block.
//!
//! [`create_deployment`] turns a [`ChainSpec`] and a [`HostList`] into a [`Deployment`] directory.
//! A [`Supervisor`] runs one host's processes. [`LocalCluster`] does both on one machine, on free
//! loopback ports.

mod admin;
mod archivers;
mod committees;
mod confirmation;
mod deployment;
pub mod files;
mod generate;
mod host_directory;
mod hosts;
mod joining;
mod keys;
mod local;
mod opening_state;
mod ports;
mod process;
mod sites;
mod spec;
mod supervisor;
mod test_accounts;

pub use admin::AdminClient;
pub use committees::CommitteeRisk;
pub use confirmation::{confirm_clock, confirm_local_start, confirm_start};
pub use deployment::{Deployment, list_config_paths};
pub use files::measure_directory_bytes;
pub use generate::{OutputOptions, create_deployment};
pub use hosts::{Host, HostList};
pub use joining::{JoinRequest, JoinSpec};
pub use keys::{KeySource, create_node_key};
pub use local::{LocalCluster, LocalOptions};
pub use opening_state::ApplicationStates;
pub use ports::PortReservations;
pub use rubicon_node::{
    FINAL_STEP, FaultSettings, NodeConfig, NodeSetup, NodeStatus, ProcessUsage, Profile,
    ProfileCounters, RoleKind, SliceFault, TickSteps, read_resident_bytes, read_stored_chain,
    write_confirmation,
};
pub use spec::{ChainSpec, read_limits_file};
pub use supervisor::{ProcessFailure, Supervisor, SupervisorEvent, SupervisorOptions};
pub use test_accounts::{OpeningAccounts, list_test_indexes};

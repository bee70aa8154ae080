//! Assembles a process of the chain from its parts.
//!
//! [`Node`] is a collator or verifier on any runtime, network and disk, so the simulator runs it
//! too. [`NodeBuilder`] runs a role from its configuration file, with real sockets and files.

mod admin;
mod admin_bodies;
mod archiver;
mod builder;
mod cgroup;
mod chain_files;
mod checkpoint_file;
mod clock_fault;
mod config;
mod confirmation;
mod disk_calls;
mod disk_monitor;
pub mod files;
mod lifecycle;
mod members_file;
mod membership_refresh;
mod memory;
mod node;
mod node_control;
mod output_queue;
mod ports;
mod process;
mod profile;
mod replay;
mod saving;
mod telemetry;
mod usage;
mod warm_up;

pub use admin::{open_waiting_admin_port, start_tool_telemetry};
pub use admin_bodies::{FaultSettings, NodeStatus, ReplicaStatus, SliceFault};
pub use builder::NodeBuilder;
pub use chain_files::{
    OPENING_FILE, check_topology, get_snapshot_path, read_genesis, read_topology,
};
pub use checkpoint_file::{save_checkpoint, save_epochs};
pub use config::{LogFormat, NodeConfig, NodeSetup, RoleKind, TlsFiles, resolve_listen_address};
pub use confirmation::{
    FIRST_START_FILE, read_stored_chain, write_confirmation, write_first_start_expiry,
};
pub use lifecycle::Service;
pub use members_file::{MEMBERS_FILE, MembersFile};
pub use membership_refresh::MembershipFetcher;
pub use node::{EpochEnded, Node, NodeParts};
pub use output_queue::OutputQueue;
pub use profile::{FINAL_STEP, Profile, ProfileCounters, TickSteps};
pub use replay::replay_block;
pub use rubicon_store::Confirmation;
pub use saving::save_changes;
pub use usage::{ProcessUsage, read_resident_bytes};

//! Assembles a process of the chain from its parts.
//!
//! [`Node`] is a collator or verifier on any runtime, network and disk, so the simulator runs it
//! too. [`run_process`] runs any role from its configuration file, with real sockets and files.

mod admin;
mod api;
mod clock_fault;
mod confirmation;
mod disk_space;
mod history;
mod lifecycle;
mod memory;
mod node;
mod process;
mod replay;
mod telemetry;

pub use confirmation::{confirm_local_start, confirm_start};
pub use node::{EpochEnded, Node, NodeParts};
pub use process::run_process;
pub use replay::replay_block;

//! The decisions of a shard replica, free of I/O, clocks, locks and tasks.
//!
//! A [`ShardMachine`] takes [`Event`]s and returns [`Action`]s. Builds, signature checks, fetches
//! and syncs are actions whose completions are events, so a driver runs them in parallel.
//!
//! | Module | Decides |
//! |---|---|
//! | `owner` | When to flush, announce the queue, seal, resend and abandon |
//! | `candidates` | Which proposals and batches a replica accepts, and when it fetches |
//! | `builder` | Which inputs execute next, and when early work is undone |
//! | `verifier` | When a validator votes |
//! | `standby` | When a collator asks for the shard |
//! | `failover_voter` | When a validator votes to replace the owner |
//! | `sync` | Where each final block comes from |
//! | [`mempool`] | Which externals an owner admits, and in which order |
//! | [`window`] | How much work a block may take |

mod action;
mod builder;
mod candidates;
mod clock_guard;
mod config;
mod context;
mod event;
mod failover_voter;
mod machine;
pub mod mempool;
mod owner;
mod probe;
mod proposal;
mod standby;
mod sync;
mod verifier;
pub mod window;

pub use action::{Action, BlockSpace, BlockStart, BuildJob, BuildStep};
pub use config::ShardConfig;
pub use context::{Now, record_block_phase};
pub use event::{
    BatchSummary, Event, FinalBlockId, FinalTip, Finality, Flush, InboundView, MissingSlice, Probe,
};
pub use machine::{BatchUse, MachineStatus, ShardMachine};
pub use proposal::{MAX_BLOCK_BATCHES, Proposal, ProposalId, QueueAnnouncement};
pub use sync::{MAX_CATCH_UP_BLOCKS, MAX_CURRENT_LAG_BLOCKS};

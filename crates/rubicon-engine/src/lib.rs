//! The deterministic core of a shard: planning, execution, state and commit records.
//!
//! [`Engine::build_block`] is the one function that collators and verifiers share. It plans the
//! block from the processing position and the [`InboundQueue`], runs the plan through an
//! [`Executor`], and pushes the result on a [`ShardState`]. A replica that restarts or catches up
//! uses [`Engine::decode_block`] and [`Engine::apply_block`] instead, which execute nothing.
//!
//! The crate has no I/O, clock or async code. `docs/protocol.md` specifies its rules and formats,
//! and `examples/custom_executor.rs` shows an executor other than payments.

mod application;
mod block;
mod diff;
mod engine;
mod error;
mod execution;
mod executor;
mod planner;
mod prefetch;
mod queue;
mod record;
mod speculation;
mod state;
mod trace;
mod v1;
mod workers;

pub use application::{
    AccountOf, AccountSummary, Application, Debit, EngineOf, ExternalOf, ExternalSummary,
    OutcomeClass, RuleViolation, SenderStatus,
};
pub use block::{Block, BlockInputs, Credit};
pub use engine::Engine;
pub use error::{BlockError, BuildError, MissingInput, PlanError, SnapshotError};
pub use executor::{Cost, Executor, Outbox, SlotContext};
pub use planner::BlockPlan;
pub use queue::{InboundQueue, InboundSlice, Segment, SliceContent};
pub use rubicon_types::{AccountState, varint};
pub use speculation::Speculation;
pub use state::{ShardState, StateSnapshot};
pub use workers::SlotPool;

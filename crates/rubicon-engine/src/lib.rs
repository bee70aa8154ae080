//! The deterministic core of a shard: planning, execution, state and commit records.
//!
//! Collators and verifiers build a block with the same calls: in pieces from [`Engine::start_block`],
//! or at once with [`Engine::build_block`]. The engine plans the messages from the processing
//! position and the [`InboundQueue`], runs them through an [`Executor`], and pushes the result on a
//! [`ShardState`]. A replica that restarts or catches up
//! uses [`Engine::decode_block`] and [`Engine::apply_block`] instead, which execute nothing.
//!
//! The crate has no I/O, clock or async code. `docs/internals/protocol.md` specifies its rules, and
//! `docs/reference/block-format.md` its formats. `examples/custom_executor.rs` shows an executor other than payments.

mod application;
mod block;
mod builder;
mod conversion;
mod diff;
mod engine;
mod error;
mod execution;
mod executor;
mod externals;
mod hashing;
mod planner;
mod prefetch;
mod queue;
mod record;
mod sort;
mod state;
mod trace;
mod workers;

pub use application::{
    AccountOf, AccountSummary, Application, Debit, EngineOf, ExternalOf, ExternalSummary,
    HintedExternals, OutcomeClass, RuleViolation, SenderDenial, SenderStatus, SharedBalance,
    create_revised_engine,
};
pub use block::{Block, BlockInputs};
pub use builder::{BuildStatus, QueueInputs};
pub use conversion::OldTip;
pub use engine::{BlockPlan, Engine};
pub use error::{BlockError, BuildError, DamagedAddresses, MissingInput, PlanError, SnapshotError};
pub use executor::{Cost, DECLARATION_EXCEEDED, Executor, Outbox, SlotContext, derive_size_bounds};
pub use externals::{ExternalBatch, ExternalList};
pub use queue::{InboundQueue, InboundSlice, Segment, SliceContent};
pub use record::decode_record_header;
pub use rubicon_types::{
    AccountParts, AccountState, Extension, ExtensionEntry, Extensions, PlainAccount, SizeBounds,
    state_tree::{CHUNK_ACCOUNT_COUNT, Column},
    varint,
};
pub use state::{
    AccountDirectory, AddressStore, ChunkId, ChunkReader, Manifest, MappedAddresses,
    MemoryAddresses, Replay, ShardState, StateImport, StateSnapshot,
};
pub use workers::SlotPool;

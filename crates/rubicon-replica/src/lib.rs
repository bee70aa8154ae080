//! Shard replicas: the part of a collator or verifier process that builds, signs and keeps blocks.
//!
//! Every replica of a shard runs the same tasks over one `Shard`, and differs only in its [`Duty`]:
//!
//! | Module | Task |
//! |---|---|
//! | `owner` | While the master chain names this collator: streams batches, proposes at each tick, collects votes |
//! | `verifier` | Builds the owner's proposals; a validator also checks signatures, syncs and votes |
//! | `finality` | Makes blocks final in master chain order, fetching those that it did not build |
//! | `inbound` | Loads the slices that master blocks release to this shard |
//! | `retention` | Takes snapshots, and keeps needed blocks and slices out of pruned log segments |
//!
//! `router` feeds them from the network, and `server` answers peers' requests. `flow_control` and
//! `capacity` slow an owner to what its verifiers can check and execute. `archival` serves archivers
//! and indexers, and keeps what is not archived yet.
//!
//! All I/O and time go through `Runtime`, `Network` and `Store`, so the same code runs in the seeded
//! simulator.

mod archival;
mod archive;
mod batch;
mod blocks;
mod capacity;
mod chain;
mod faults;
mod finality;
mod flow_control;
mod handle;
mod inbound;
mod offline;
mod owner;
mod peers;
mod process;
mod proposals;
pub mod protocol;
mod recovery;
mod replay;
mod retention;
mod router;
mod segments;
mod server;
mod shard;
mod signatures;
mod slices;
mod snapshot;
mod verifier;
mod work;

pub use batch::{FLUSH_OFFSETS_MS, MAX_BATCH_BYTES, MAX_BATCH_PAYMENTS};
pub use blocks::{FinalBlock, Finality, ReadError};
pub use faults::SliceFault;
pub use handle::{MissingSlice, ShardHandle, ShardStatus, StateGuard};
pub use inbound::DEFAULT_INBOUND_CACHE_BYTES;
pub use offline::ShardStore;
pub use process::{Duty, GenesisStateLoader, ReplicaConfig, Replicas};
pub use replay::{ReplayError, ReplayReport, StoredChain};

//! The drivers of a process's shard replicas: they give `rubicon-shard`'s state machine its
//! network, disk, threads and clock.
//!
//! Each shard has four tasks:
//!
//! | Module | Task |
//! |---|---|
//! | `driver` | Runs the state machine, and its actions in `batch_decoder`, `chain`, `fetch`, `signatures`, `state_sync` and `recovery` |
//! | `inbound` | Loads the slices that master blocks release to this shard |
//! | `address_repair` | Checks the address file, and fetches its damaged chunks again |
//! | `retention` | Saves the state in `state_files`, and keeps needed blocks and slices out of pruned log segments. `outbox` lists the needed slices |
//!
//! `keeper` verifies and repairs those slices, and the `master_blocks` that any shard may still read. `recent_blocks`
//! keeps the blocks whose results a collator must prove.
//! `router` feeds the drivers from the network, and `server` and `snapshot_server` answer peers' requests. `archival`
//! serves archivers and indexers, and keeps what is not archived yet. Requests for old data wait in `service`.
//!
//! All I/O and time go through `Runtime`, `Network` and `Store`, so the same code runs in the seeded
//! simulator.

mod address_repair;
mod archival;
mod archive_provider;
mod backlog;
mod batch;
mod batch_collection;
mod batch_decoder;
mod block_cache;
mod block_download;
mod blocks;
mod capacity;
mod captures;
mod catch_up;
mod chain;
mod committee_probe;
mod config;
mod context;
mod driver;
mod engines;
mod failover;
mod faults;
mod fetch;
mod handle;
mod holders;
mod inbound;
mod indexed_batches;
mod intake;
mod job_queue;
mod keeper;
mod master_blocks;
mod mempool;
mod offline;
mod outbox;
mod peers;
mod prepared_block;
mod process;
pub mod protocol;
mod recent_blocks;
mod record_sync;
mod recovery;
mod replan;
mod replay;
mod replicas;
mod retention;
mod retention_rules;
mod router;
mod segments;
mod server;
mod service;
mod shard_log;
mod signatures;
mod slices;
mod snapshot;
mod snapshot_server;
mod state_files;
mod state_sync;
mod uplink;

pub use archive_provider::start_archive_provider;
pub use batch::{BatchCodec, MAX_BATCH_BYTES, MAX_BATCH_PAYMENTS};
pub use block_cache::FinalBlock;
pub use blocks::ReadError;
pub use config::{ReplicaConfig, ReplicaRole};
pub use context::ShardStatus;
pub use faults::SliceFault;
pub use handle::{ShardHandle, StateGuard};
pub use inbound::DEFAULT_INBOUND_CACHE_BYTES;
pub use mempool::SharedMempool;
pub use offline::ShardStore;
pub use recent_blocks::{OUTCOME_WINDOW_MS, RECENT_BLOCK_COUNT};
pub use replay::{ReplayError, ReplayReport, StoredChain};
pub use replicas::Replicas;
pub use rubicon_archive::OpeningStateLoader;
pub use rubicon_shard::{Finality, MissingSlice};

//! Durable storage for one process: a segmented append-only log with its pruning, and the files of
//! each shard's state.
//!
//! Call order: [`Store::open`], then [`Store::register_pruner`] for every user of the log, then
//! any mix of [`Store::append`], [`Store::sync`] and [`Store::read`].
//!
//! - A record is durable once a [`Store::sync`] that was called after its append has succeeded.
//! - After a crash, the recovered records are a prefix of the appended ones that includes every
//!   durable record.
//! - Damage never prevents opening. A damaged record is absent or fails at [`Store::read`].
//! - An empty, restored or newly damaged directory is [incomplete](Store::is_incomplete).
//! - After an I/O error, every later sync fails.
//!
//! `docs/internals/storage.md` describes the file formats.

mod address_file;
mod completeness;
mod disk;
mod error;
mod file_name;
mod old_store;
mod pruning;
mod queue;
mod record;
mod recovery;
mod retirement;
mod snapshot;
mod state_file;
mod store;
mod synced_length;
mod writer;

pub use address_file::AddressFile;
pub use completeness::{Confirmation, confirm_start, contains_log};
pub use disk::{Disk, DiskFile, FileDisk, FileMapping, FileMetadata, MemoryDisk};
pub use error::{Result, StoreError};
pub use old_store::{
    OldDisk, contains_old_store, is_locked_against_old_releases, lock_out_old_releases,
    unlock_old_releases,
};
pub use pruning::Pruner;
pub use record::{Location, MAX_RECORD_BYTES, RecordKey};
pub use recovery::Damage;
pub use retirement::{RETIRED_DIRECTORY_PREFIX, retire_files};
pub use snapshot::ChangeFileId;
pub use state_file::StateFileReader;
pub use store::{Store, StoreConfig};

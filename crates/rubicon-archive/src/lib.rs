//! The chain's history in object storage. `docs/reference/stored-formats.md` specifies the objects.
//!
//! | Type | Job |
//! |---|---|
//! | [`Archive`] | One chain's objects, in a directory, in S3 or behind the archivers |
//! | [`ArchiveReader`] | Reads blocks and states, and verifies them against the genesis |
//! | [`History`] | Reads a final block of any age, from the replicas or the archive |
//! | [`Archiver`] | Copies final blocks to the archive, and acknowledges them to the replicas |

mod abandoned;
mod archiver;
mod backup;
mod config;
mod error;
#[doc(hidden)]
pub mod fuzzing;
mod history;
mod legacy;
mod master_blocks;
mod object;
mod opening_state;
mod progress;
pub mod protocol;
mod reader;
mod remote;
mod restore;
mod s3_listing;
mod s3_timeout;
mod shard_blocks;
mod snapshot_objects;
mod snapshots;
mod storage;
mod stream;
#[cfg(test)]
mod tests;
mod tip;
mod upgrade_import;

pub use archiver::Archiver;
pub use backup::RestoreReport;
pub use config::{ArchiveConfig, S3Config};
pub use error::{ArchiveError, Result};
pub use history::{History, OtherRecovery};
pub use legacy::OldMasterBlock;
pub use master_blocks::{ArchivedMasterBlock, StateSummary};
pub use opening_state::{
    OpeningStateLoader, OpeningStateReader, create_opening_loader, load_opening_state,
    open_opening_state, read_opening_state,
};
pub use reader::ArchiveReader;
pub use restore::{BlockSource, restore_state, run_restore_job};
pub use rubicon_consensus::Witness;
pub use shard_blocks::{derive_idle_block, is_idle};
pub use storage::Archive;

//! The history of protocol version 1 that only a 0.3.0 indexer holds.
//!
//! Its database is copied to the archive, as master blocks and traces, before anything is indexed.
//! The index is then built from the archive like any other, with the same locations, and so the same cursors.

mod database;

use std::{fs, path::Path, sync::Arc};

use rubicon_archive::ArchiveError;
use rubicon_ledger::{Outcome, Payments, SignedPayment};
use rubicon_types::{Charge, Header, ShardId};
use tokio::task::spawn_blocking;

use self::database::HistoryDatabase;
use crate::{ArchiveReader, error::Result, source::retry_archive};

/// A block of which only the trace is left.
pub(crate) type ImportedBlock = rubicon_ledger::VerifiedTrace;

/// The fee that `payment` paid with `outcome`. A version 1 trace does not record it.
pub(crate) fn derive_charge(
    executor: &Payments,
    payment: &SignedPayment,
    outcome: Outcome,
) -> Charge {
    let fee = executor
        .compute_fee(payment)
        .filter(|_| outcome == Outcome::Executed);
    Charge {
        fee: fee.unwrap_or(0),
        ..Charge::default()
    }
}

/// The block with the final `header`, if the archive has an imported trace of it.
pub(crate) async fn read_imported_block(
    reader: &ArchiveReader,
    header: &Header,
) -> rubicon_archive::Result<Option<ImportedBlock>> {
    let Some(bytes) = reader.read_imported_trace(header).await? else {
        return Ok(None);
    };
    let name = format!(
        "the trace of block {} of shard {}",
        header.height, header.shard
    );
    let (header, shard_count) = (header.clone(), reader.genesis().shard_count());
    let chain_id = reader
        .verifier()
        .get_epoch(header.epoch)
        .expect("the header is final")
        .id;
    let block = spawn_blocking(move || {
        rubicon_ledger::verify_trace(bytes, &header, &chain_id, shard_count)
    })
    .await;
    let block = block.map_err(|error| ArchiveError::Unavailable(error.to_string()))?;
    block.map(Some).map_err(|error| ArchiveError::Invalid {
        name,
        reason: error.0,
    })
}

/// In the data directory: the database of version 0.3.0, or a file once that has been migrated.
pub(crate) const HISTORY_DIRECTORY: &str = "history";

/// Copies the database in `history` to the archive, and renames it to `history.migrated`. It does
/// nothing if there is none, and can be repeated after an interruption.
pub(crate) async fn migrate_history(data_directory: &Path, reader: &ArchiveReader) -> Result<()> {
    let directory = data_directory.join(HISTORY_DIRECTORY);
    if !directory.try_exists()? || directory.is_file() {
        return Ok(());
    }
    tracing::info!("copying the history of version 0.3.0 to the archive");
    let (path, genesis) = (directory.clone(), reader.genesis().clone());
    let database = Arc::new(spawn_blocking(move || HistoryDatabase::open(&path, &genesis)).await??);
    copy_master_blocks(&database, reader).await?;
    for shard in (0..reader.genesis().shard_count()).map(ShardId) {
        copy_traces(&database, reader, shard).await?;
    }
    spawn_blocking(move || drop(database)).await?;
    let migrated = directory.with_extension("migrated");
    fs::rename(&directory, &migrated)?;
    // Version 0.3.0 would otherwise create an empty database here.
    fs::write(directory, "Migrated to the archive.\n")?;
    tracing::info!(directory = %migrated.display(), "archived the history of version 0.3.0; the directory can be deleted");
    Ok(())
}

async fn copy_master_blocks(database: &Arc<HistoryDatabase>, reader: &ArchiveReader) -> Result<()> {
    let mut from_height = 1;
    loop {
        let database = database.clone();
        let blocks = spawn_blocking(move || database.read_master_blocks(from_height)).await??;
        let Some(last) = blocks.last() else {
            return Ok(());
        };
        from_height = last.block.height + 1;
        retry_archive(|| reader.archive().import_master_blocks(0, &blocks)).await;
    }
}

async fn copy_traces(
    database: &Arc<HistoryDatabase>,
    reader: &ArchiveReader,
    shard: ShardId,
) -> Result<()> {
    let mut from_height = 1;
    loop {
        let database = database.clone();
        let traces = spawn_blocking(move || database.read_traces(shard, from_height)).await??;
        let Some((last_height, _)) = traces.last() else {
            return Ok(());
        };
        from_height = last_height + 1;
        retry_archive(|| reader.archive().import_traces(shard, &traces)).await;
    }
}

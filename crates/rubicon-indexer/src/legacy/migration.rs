//! The history of protocol version 1 that only a 0.3.0 indexer holds.
//!
//! Its database is copied to the archive, as master blocks and traces, before anything is indexed.
//! The index is then built from the archive like any other, with the same locations, and so the same cursors.

use std::{fs, path::Path, sync::Arc};

use rubicon_types::ShardId;
use tokio::task::spawn_blocking;

use super::database::HistoryDatabase;
use crate::{ArchiveReader, error::Result, source::retry_archive};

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

//! A reader's choice among the copies of the archive.

use std::{sync::atomic::Ordering, time::Duration};

use futures::future::join_all;
use rubicon_engine::Application;

use super::{ARCHIVE_TIMEOUT, History};
use crate::{ArchiveReader, Result};

const SELECTION_INTERVAL: Duration = Duration::from_secs(2);
/// Twice the master blocks that an archiver may buffer.
const MAX_COPY_LAG_BLOCKS: u64 = 1_024;

impl<A: Application> ArchiveReader<A> {
    /// The master height up to which this copy has every shard, and the number of lower heights that it
    /// has yet to take from another copy. `None` if it is empty or unreadable.
    pub async fn measure_copy(&self) -> Option<(u64, u64)> {
        let height = self.read_progress().await.ok()?.into_iter().min()?;
        let missing_count = self.archive().count_missing_heights().await.ok()?;
        Some((height, missing_count)).filter(|_| height > 0)
    }
}

impl<A: Application> History<A> {
    /// For an archiver, the readers of the copies that other archivers write.
    pub(crate) fn list_other_copies(&self) -> &[ArchiveReader<A>] {
        &self.0.readers[1..]
    }

    /// The first result of `read`, from the selected copy on. It fails only if every copy does.
    /// An archiver reads only its own copy, since it must notice what that lacks.
    pub(super) async fn read_copies<'a, T, F: Future<Output = Result<Option<T>>>>(
        &'a self,
        read: impl Fn(&'a ArchiveReader<A>) -> F,
    ) -> Result<Option<T>> {
        let (readers, index) = (&self.0.readers, self.0.reader_index.load(Ordering::Relaxed));
        let mut result = read(&readers[index]).await;
        if !self.0.is_archiver {
            for reader in readers[index + 1..].iter().chain(&readers[..index]) {
                if !matches!(result, Ok(Some(_))) {
                    result = read(reader).await.or(result);
                }
            }
        }
        result
    }

    /// Makes [`Self::reader`] the first copy that answers, is current and is not being refilled.
    pub(super) async fn select_copies(self) {
        let runtime = &self.0.runtime;
        loop {
            let probe = async |reader: &ArchiveReader<A>| {
                runtime
                    .timeout(ARCHIVE_TIMEOUT, reader.measure_copy())
                    .await
                    .flatten()
            };
            let probes = join_all(self.0.readers.iter().map(probe)).await;
            let max_height = probes.iter().flatten().map(|(height, _)| *height).max();
            let ranks = probes.iter().enumerate().filter_map(|(index, probe)| {
                let (height, missing_count) = (*probe)?;
                Some((
                    Some(height + MAX_COPY_LAG_BLOCKS) < max_height,
                    missing_count,
                    index,
                ))
            });
            if let Some((.., index)) = ranks.min() {
                self.0.reader_index.store(index, Ordering::Relaxed);
            }
            runtime.sleep(SELECTION_INTERVAL).await;
        }
    }
}

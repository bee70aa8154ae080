//! Loads final blocks, each verified against the genesis.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use rubicon_archive::ArchivedMasterBlock;
use rubicon_ledger::{PaymentsBlock, SignedPayment};
use rubicon_master::MasterState;
use rubicon_types::{Header, QueueDiff};

use crate::{ArchiveReader, History, error::Result, rows::BlockHead, v1};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Supplies the inputs of a trace. A block is `None` if it is lost.
pub(crate) trait BlockSource: Sync {
    fn reader(&self) -> &ArchiveReader;
    fn load_master_block(
        &self,
        height: u64,
    ) -> impl Future<Output = Result<Option<Arc<ArchivedMasterBlock>>>> + Send;
    fn load_block(
        &self,
        header: &Header,
    ) -> impl Future<Output = Result<Option<LoadedBlock>>> + Send;
    /// The cached master state, whose revisions may be incomplete.
    fn get_revision_state(&self) -> Option<Arc<MasterState>>;
    /// A master state that lists every revision up to `min_height`.
    fn load_revision_state(
        &self,
        min_height: u64,
    ) -> impl Future<Output = Result<Arc<MasterState>>> + Send;
}

impl BlockSource for History {
    fn reader(&self) -> &ArchiveReader {
        History::reader(self)
    }

    async fn load_master_block(&self, height: u64) -> Result<Option<Arc<ArchivedMasterBlock>>> {
        Ok(self.wait_for_master_block(height).await)
    }

    async fn load_block(&self, header: &Header) -> Result<Option<LoadedBlock>> {
        Ok(LoadedBlock::load(self, header).await)
    }

    fn get_revision_state(&self) -> Option<Arc<MasterState>> {
        History::get_revision_state(self)
    }

    async fn load_revision_state(&self, min_height: u64) -> Result<Arc<MasterState>> {
        Ok(History::load_revision_state(self, min_height).await)
    }
}

/// A final shard block. Cheap to clone.
#[derive(Clone)]
pub(crate) enum LoadedBlock {
    Full(Arc<PaymentsBlock>),
    Imported(Arc<v1::ImportedBlock>),
}

impl LoadedBlock {
    /// The block with the final `header`, unless it is lost.
    pub async fn load(history: &History, header: &Header) -> Option<Self> {
        match retry_archive(|| v1::read_imported_block(history.reader(), header)).await {
            Some(block) => Some(Self::Imported(Arc::new(block))),
            None => history.fetch_shard_block(header).await.map(Self::Full),
        }
    }

    pub fn to_head(&self) -> Arc<BlockHead> {
        let (header, position) = match self {
            Self::Full(block) => (block.header.clone(), block.position.clone()),
            Self::Imported(block) => (block.trace.header.clone(), block.trace.position.clone()),
        };
        Arc::new(BlockHead { header, position })
    }

    /// In input order.
    pub fn payments(&self) -> &[SignedPayment] {
        match self {
            Self::Full(block) => &block.externals,
            Self::Imported(block) => &block.payments,
        }
    }

    pub fn diff(&self) -> &QueueDiff {
        match self {
            Self::Full(block) => &block.diff,
            Self::Imported(block) => &block.diff,
        }
    }
}

/// A master block with the shard blocks that it lists.
pub(crate) struct LoadedMasterBlock {
    pub master: Arc<ArchivedMasterBlock>,
    /// For each header, its block unless that is lost.
    pub blocks: Vec<Option<LoadedBlock>>,
}

impl LoadedMasterBlock {
    pub async fn load(source: &impl BlockSource, master: Arc<ArchivedMasterBlock>) -> Result<Self> {
        let blocks = try_join_all(
            master
                .headers
                .iter()
                .map(|header| source.load_block(header)),
        )
        .await?;
        Ok(Self { master, blocks })
    }
}

/// The parent of the block with `header`: `previous` if that is it, or else from the archive.
pub(crate) async fn find_parent(
    history: &History,
    header: &Header,
    previous: Option<Arc<BlockHead>>,
) -> Option<Arc<BlockHead>> {
    let height = header.height - 1;
    if previous
        .as_ref()
        .is_some_and(|previous| previous.header.height == height)
    {
        return previous;
    }
    if height == 0 {
        return Some(BlockHead::from_genesis(
            history.reader().genesis(),
            header.shard,
        ));
    }
    let (master, index) =
        retry_archive(|| history.reader().find_header(header.shard, height)).await?;
    Some(
        LoadedBlock::load(history, &master.headers[index])
            .await?
            .to_head(),
    )
}

/// Repeats `operation` until it succeeds. An outage of the archive must not look like lost history.
pub(crate) async fn retry_archive<T, F: Future<Output = rubicon_archive::Result<T>>>(
    operation: impl Fn() -> F,
) -> T {
    loop {
        match operation().await {
            Ok(value) => return value,
            Err(error) => tracing::warn!(%error, "an archive operation failed; retrying"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

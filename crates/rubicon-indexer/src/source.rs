//! Loads final blocks, each verified against the genesis.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use rubicon_archive::{ArchivedMasterBlock, StateSummary};
use rubicon_ledger::{PaymentsBlock, SignedPayment};
use rubicon_types::{Header, ShardId, Slice};

use crate::{
    ArchiveReader, History,
    error::Result,
    legacy::{OldBlock, OldContent},
    rows::BlockHead,
};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A master block, and the index of one of its headers.
pub(crate) type ListedHeader = (Arc<ArchivedMasterBlock>, usize);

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
    /// The archived master block that lists block `height` of `shard`, and that header's index.
    fn find_header(
        &self,
        shard: ShardId,
        height: u64,
    ) -> impl Future<Output = rubicon_archive::Result<Option<ListedHeader>>> + Send {
        self.reader().find_header(shard, height)
    }
    /// The cached master state, whose revisions may be incomplete.
    fn get_revision_state(&self) -> Option<Arc<StateSummary>>;
    /// A master state that lists every revision up to `min_height`.
    fn load_revision_state(
        &self,
        min_height: u64,
    ) -> impl Future<Output = Result<Arc<StateSummary>>> + Send;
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

    fn get_revision_state(&self) -> Option<Arc<StateSummary>> {
        Some(Arc::new(
            History::get_revision_state(self).as_deref()?.into(),
        ))
    }

    async fn load_revision_state(&self, min_height: u64) -> Result<Arc<StateSummary>> {
        let state = History::load_revision_state(self, min_height).await;
        Ok(Arc::new((&*state).into()))
    }
}

/// A final shard block. Cheap to clone.
#[derive(Clone)]
pub(crate) enum LoadedBlock {
    Full(Arc<PaymentsBlock>),
    Old(Arc<OldBlock>),
}

impl LoadedBlock {
    /// The block with the final `header`, unless it is lost.
    pub async fn load(history: &History, header: &Header) -> Option<Self> {
        match header.format.is_old() {
            true => retry_archive(|| Self::read(history.reader(), header)).await,
            false => history.fetch_shard_block(header).await.map(Self::Full),
        }
    }

    /// The block with the final `header`, if the archive has it.
    pub async fn read(
        reader: &ArchiveReader,
        header: &Header,
    ) -> rubicon_archive::Result<Option<Self>> {
        Ok(match header.format.is_old() {
            true => (OldBlock::read(reader, header).await?).map(|block| Self::Old(Arc::new(block))),
            false => reader.read_shard_block(header).await?.map(Self::Full),
        })
    }

    /// Whether only the block's trace is left, so that its inbound messages are not verified.
    pub fn is_imported(&self) -> bool {
        matches!(self, Self::Old(block) if matches!(block.content, OldContent::Trace { .. }))
    }

    pub fn to_head(&self) -> Arc<BlockHead> {
        match self {
            Self::Full(block) => Arc::new(BlockHead {
                header: block.header.clone(),
                position: block.position.clone(),
            }),
            Self::Old(block) => block.head.clone(),
        }
    }

    /// In input order.
    pub fn payments(&self) -> &[SignedPayment] {
        match self {
            Self::Full(block) => &block.externals,
            Self::Old(block) => &block.payments,
        }
    }

    /// The slice for `destination`, unless it is empty.
    pub fn get_slice(&self, destination: ShardId) -> Option<&Slice> {
        match self {
            Self::Full(block) => block.diff.get_slice(destination),
            Self::Old(block) => Some(block.get_slices(destination)?.1),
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
    source: &impl BlockSource,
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
            source.reader().genesis(),
            header.shard,
        ));
    }
    let (master, index) = retry_archive(|| source.find_header(header.shard, height)).await?;
    Some(
        (source.load_block(&master.headers[index]).await)
            .ok()??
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

//! The indexer's handle and its gRPC calls.

use std::{path::Path, sync::Arc};

use futures::stream;
use rubicon_client::{
    Client, parse_field,
    proto::{self, rubicon_server::Rubicon},
};
use rubicon_types::Hash;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::{Code, Request, Response, Status, codegen::BoxStream};

use crate::{
    IndexerError, error::Result, follower::follow_chain, reader::Reader, schema::Tip,
    statement::MAX_PAGE_LENGTH, store::Store,
};

/// Reads that use a thread at the same time, so that readers cannot starve the follower.
const MAX_RUNNING_READS: usize = 8;
/// Calls that wait for one of those threads.
const MAX_WAITING_CALLS: usize = 1024;
const MAX_STREAMS: usize = 4096;
/// The indexer is ready while it is at most this many master blocks behind.
const MAX_READY_LAG: u64 = 100;

/// An open history database. It serves the history calls of the gRPC API. Cheap to clone.
#[derive(Clone)]
pub struct Indexer {
    client: Client,
    store: Arc<Store>,
    running_reads: Arc<Semaphore>,
    waiting_calls: Arc<Semaphore>,
    streams: Arc<Semaphore>,
}

impl Indexer {
    /// Opens or creates the database in `directory` for the chain that `chain_info` describes.
    /// It blocks while the database recovers, and fails if that belongs to another chain.
    pub fn open(directory: &Path, chain_info: proto::ChainInfo) -> Result<Self, IndexerError> {
        // The SDK falls back to indexers for pruned blocks, which would include this one.
        let client = Client::from_chain_info(proto::ChainInfo {
            indexer_urls: Vec::new(),
            ..chain_info
        })?;
        Ok(Self {
            store: Arc::new(Store::open(
                directory,
                client.chain_id(),
                client.shard_count(),
            )?),
            client,
            running_reads: Arc::new(Semaphore::new(MAX_RUNNING_READS)),
            waiting_calls: Arc::new(Semaphore::new(MAX_WAITING_CALLS)),
            streams: Arc::new(Semaphore::new(MAX_STREAMS)),
        })
    }

    /// Follows the chain until the database fails. Run at most one at a time, on a tokio runtime.
    pub async fn follow_chain(&self) -> Result<(), IndexerError> {
        follow_chain(self.client.clone(), Arc::clone(&self.store)).await
    }

    /// The master height up to which every shard is indexed.
    pub fn get_master_height(&self) -> u64 {
        self.store.get_tip().master_height
    }

    /// Whether the indexer knows the chain's height and is near it.
    pub fn is_ready(&self) -> bool {
        let chain_height = self
            .client
            .watch_routing()
            .borrow()
            .as_ref()
            .map(|summary| summary.master_height);
        chain_height.is_some_and(|height| height <= self.get_master_height() + MAX_READY_LAG)
    }

    /// Runs `read` on a thread that may block.
    async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut Reader<'_>) -> Result<T> + Send + 'static,
    ) -> Result<T, Status> {
        let permit = Arc::clone(&self.running_reads).acquire_owned().await;
        let (store, client) = (Arc::clone(&self.store), self.client.clone());
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            read(&mut Reader::new(&store, &client))
        });
        Ok(task.await.map_err(IndexerError::from)??)
    }

    async fn answer_call<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut Reader<'_>) -> Result<T> + Send + 'static,
    ) -> Result<Response<T>, Status> {
        let _permit = acquire_permit(&self.waiting_calls, "waiting reads", MAX_WAITING_CALLS)?;
        self.run_read(read).await.map(Response::new)
    }

    async fn wait_for_tip(&self, is_reached: impl Fn(&Tip) -> bool) {
        // The store owns the sender, so the channel cannot close.
        let _ = self
            .store
            .tip
            .subscribe()
            .wait_for(|tip| is_reached(tip))
            .await;
    }
}

fn acquire_permit(
    semaphore: &Arc<Semaphore>,
    name: &str,
    limit: usize,
) -> Result<OwnedSemaphorePermit, Status> {
    let permit = Arc::clone(semaphore).try_acquire_owned();
    permit.map_err(|_| {
        Status::resource_exhausted(format!("the indexer is at its limit of {limit} {name}"))
    })
}

/// The state of a `WatchAccount` stream.
struct AccountWatch {
    indexer: Indexer,
    request: proto::GetStatementRequest,
    /// The shard height and gaps of the last page that was read, once there was nothing more.
    seen: Option<(u64, Vec<proto::HistoryGap>)>,
    _permit: OwnedSemaphorePermit,
}

impl AccountWatch {
    /// Returns the first page at once, and later ones when they have entries or other gaps.
    async fn read_next_page(mut self) -> Result<Option<(proto::StatementPage, Self)>, Status> {
        let account = rubicon_types::Address(parse_field("address", &self.request.address)?);
        let shard = account.shard(self.indexer.client.shard_count());
        loop {
            if let Some((height, _)) = self.seen {
                self.indexer
                    .wait_for_tip(|tip| tip.heights[shard.index()] > height)
                    .await;
            }
            let request = self.request.clone();
            let mut tips = self.indexer.store.tip.subscribe();
            let read = self
                .indexer
                .run_read(move |reader| reader.read_statement(&request));
            let page = match read.await {
                // The next entry comes from an unreachable shard.
                Err(status) if status.code() == Code::Unavailable => {
                    let _ = tips.changed().await;
                    continue;
                }
                outcome => outcome?,
            };
            let is_unchanged = page.entries.is_empty()
                && self
                    .seen
                    .as_ref()
                    .is_some_and(|(_, gaps)| *gaps == page.gaps);
            self.request.cursor = page.next_cursor.clone();
            self.seen = (!page.has_more).then(|| (page.height, page.gaps.clone()));
            if !is_unchanged {
                return Ok(Some((page, self)));
            }
        }
    }
}

#[tonic::async_trait]
impl Rubicon for Indexer {
    async fn get_status(
        &self,
        request: Request<proto::GetStatusRequest>,
    ) -> Result<Response<proto::PaymentResult>, Status> {
        self.answer_call(|reader| reader.get_status(request.into_inner().locator))
            .await
    }

    async fn get_receipt(
        &self,
        request: Request<proto::GetReceiptRequest>,
    ) -> Result<Response<proto::Receipt>, Status> {
        self.answer_call(|reader| reader.build_receipt(request.into_inner().locator))
            .await
    }

    async fn get_trace(
        &self,
        request: Request<proto::GetTraceRequest>,
    ) -> Result<Response<proto::PaymentTrace>, Status> {
        let id = Hash(parse_field("id", &request.get_ref().id)?);
        self.answer_call(move |reader| reader.trace_payment(&id))
            .await
    }

    async fn get_statement(
        &self,
        request: Request<proto::GetStatementRequest>,
    ) -> Result<Response<proto::StatementPage>, Status> {
        self.answer_call(move |reader| reader.read_statement(request.get_ref()))
            .await
    }

    async fn get_master_block(
        &self,
        request: Request<proto::GetMasterBlockRequest>,
    ) -> Result<Response<proto::GetMasterBlockResponse>, Status> {
        let height = request.get_ref().height.unwrap_or(self.get_master_height());
        self.answer_call(move |reader| {
            Ok(proto::GetMasterBlockResponse {
                height,
                block: reader.get_master_bytes(height)?,
            })
        })
        .await
    }

    async fn get_indexer_status(
        &self,
        _: Request<proto::GetIndexerStatusRequest>,
    ) -> Result<Response<proto::GetIndexerStatusResponse>, Status> {
        let mut status = proto::IndexerStatus {
            master_height: self.get_master_height(),
            ..Default::default()
        };
        status.set_state(match self.is_ready() {
            true => proto::IndexerState::Ok,
            false => proto::IndexerState::Lagging,
        });
        Ok(Response::new(proto::GetIndexerStatusResponse {
            indexers: vec![status],
        }))
    }

    async fn watch_account(
        &self,
        request: Request<proto::WatchAccountRequest>,
    ) -> Result<Response<BoxStream<proto::StatementPage>>, Status> {
        let proto::WatchAccountRequest {
            address, cursor, ..
        } = request.into_inner();
        let watch = AccountWatch {
            indexer: self.clone(),
            request: proto::GetStatementRequest {
                address,
                cursor,
                limit: MAX_PAGE_LENGTH,
                ..Default::default()
            },
            seen: None,
            _permit: acquire_permit(&self.streams, "streams", MAX_STREAMS)?,
        };
        Ok(Response::new(Box::pin(stream::try_unfold(
            watch,
            AccountWatch::read_next_page,
        ))))
    }

    async fn export_blocks(
        &self,
        request: Request<proto::ExportBlocksRequest>,
    ) -> Result<Response<BoxStream<proto::ExportedBlock>>, Status> {
        let request = request.into_inner();
        let shard = self.client.parse_shard(request.shard)?;
        let available_height = if request.follow {
            u64::MAX
        } else {
            self.store.get_tip().heights[shard.index()]
        };
        let heights = request.from_height.max(1)
            ..=available_height.min(request.to_height.unwrap_or(u64::MAX));
        let state = (
            self.clone(),
            heights,
            acquire_permit(&self.streams, "streams", MAX_STREAMS)?,
        );
        let blocks = stream::try_unfold(state, move |(indexer, mut heights, permit)| async move {
            let Some(height) = heights.next() else {
                return Ok(None);
            };
            indexer
                .wait_for_tip(|tip| tip.heights[shard.index()] >= height)
                .await;
            let block = indexer
                .run_read(move |reader| reader.export_block(shard, height, request.headers_only))
                .await?;
            Ok(Some((block, (indexer, heights, permit))))
        });
        Ok(Response::new(Box::pin(blocks)))
    }
}

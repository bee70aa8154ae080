//! Subscriptions that resume after failures without gaps or repeats.

use std::{sync::Arc, time::Duration};

use futures::{Stream, TryStreamExt};
use rubicon_types::{ShardId, TICK_MS};
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Code;

use crate::{
    Client, ClientError, READ_TIMEOUT,
    proto::{ExportBlocksRequest, ExportedBlock},
    routing::wait_for_value,
    server::{Backoff, STREAM_WINDOW_BYTES, Server},
};

/// How long a final block may take to arrive before another collator is asked. It doubles after
/// each stall and shrinks again with each block, so that large blocks cannot cause a livelock.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(24);
/// How far a collator that never stalls, but is slower than the chain, may fall behind in all.
const MAX_ACCUMULATED_DELAY: Duration = Duration::from_secs(5);
/// After this many blocks from a shard's owner, the follower tries a standby again.
const MAX_BLOCKS_FROM_OWNER: u64 = 100;
/// One block is being decoded, one waits for the subscription's channel, and one is in it.
const MAX_BUFFERED_BLOCKS: usize = 3;

/// Bounds the memory of one block export.
pub struct ExportBudget {
    /// The HTTP/2 window: how much the server may send ahead.
    pub window_bytes: u32,
    /// Called as each block arrives, with the size of the window plus the most blocks of that size
    /// that the export buffers. An error ends the export.
    pub reserve_bytes: Box<dyn Fn(usize) -> Result<(), ClientError> + Send + Sync>,
}

/// The items of a subscription. It ends after an error, and stops when dropped.
#[derive(Debug)]
pub struct Subscription<T>(mpsc::Receiver<Result<T, ClientError>>);

impl<T: Send + 'static> Subscription<T> {
    pub(crate) fn start<F: Future<Output = Result<(), ClientError>> + Send + 'static>(
        produce: impl FnOnce(Output<T>) -> F,
    ) -> Self {
        let (sender, receiver) = mpsc::channel(1);
        let producer = produce(Output(sender.clone()));
        tokio::spawn(async move {
            tokio::select! {
                () = sender.closed() => {}
                outcome = producer => if let Err(error) = outcome {
                    let _ = sender.send(Err(error)).await;
                },
            }
        });
        Self(receiver)
    }

    /// Waits for the next item; `None` at the end. Cancel-safe.
    pub async fn recv(&mut self) -> Result<Option<T>, ClientError> {
        self.0.recv().await.transpose()
    }

    /// Converts the subscription to a [`Stream`].
    pub fn into_stream(self) -> impl Stream<Item = Result<T, ClientError>> + Send + Unpin {
        ReceiverStream::new(self.0)
    }
}

pub(crate) struct Output<T>(mpsc::Sender<Result<T, ClientError>>);

impl<T> Output<T> {
    pub async fn send(&self, item: T) {
        // A dropped subscription cancels the producer.
        let _ = self.0.send(Ok(item)).await;
    }
}

impl Client {
    /// Streams a shard's final blocks in height order, from a standby where possible.
    ///
    /// With `request.follow` it retries without limit. It fails with `OUT_OF_RANGE` if every
    /// collator of the shard has pruned the next block, and no indexer serves it.
    pub fn export_blocks(&self, request: ExportBlocksRequest) -> Subscription<ExportedBlock> {
        let budget = ExportBudget {
            window_bytes: STREAM_WINDOW_BYTES,
            reserve_bytes: Box::new(|_| Ok(())),
        };
        self.export_blocks_with_budget(request, budget)
    }

    /// Like [`export_blocks`](Self::export_blocks), for a server that exports on behalf of others.
    pub fn export_blocks_with_budget(
        &self,
        request: ExportBlocksRequest,
        budget: ExportBudget,
    ) -> Subscription<ExportedBlock> {
        let client = self.clone();
        Subscription::start(|output| async move {
            let follower = BlockFollower {
                shard: client.parse_shard(request.shard)?,
                client,
                request,
                output,
                budget,
                budget_outcome: Ok(()),
                stall_timeout: MIN_STALL_TIMEOUT,
            };
            follower.run().await
        })
    }
}

struct BlockFollower {
    client: Client,
    shard: ShardId,
    /// `from_height` is the next block to deliver.
    request: ExportBlocksRequest,
    output: Output<ExportedBlock>,
    budget: ExportBudget,
    /// An error ends the export, since another server would not help.
    budget_outcome: Result<(), ClientError>,
    stall_timeout: Duration,
}

impl BlockFollower {
    async fn run(mut self) -> Result<(), ClientError> {
        self.request.from_height = self.request.from_height.max(1);
        let is_bounded = !self.request.follow;
        if is_bounded {
            let height = self.client.get_summary().await?.shards[self.shard.index()].height;
            self.request.to_height = Some(height.min(self.request.to_height.unwrap_or(height)));
            // The server that is asked may not have that height yet.
            self.request.follow = true;
        }
        let mut backoff = Backoff::default();
        let mut progress_time = tokio::time::Instant::now();
        while !self.is_complete() {
            let start_height = self.request.from_height;
            let outcome = self.read_from_any_server().await;
            if self.request.from_height > start_height {
                (backoff, progress_time) = (Backoff::default(), tokio::time::Instant::now());
            } else if let Err(error) = outcome {
                if !error.is_retryable() || (is_bounded && progress_time.elapsed() > READ_TIMEOUT) {
                    return Err(error);
                }
                backoff.wait().await;
            }
        }
        self.budget_outcome
    }

    fn is_complete(&self) -> bool {
        let ExportBlocksRequest {
            from_height,
            to_height,
            ..
        } = self.request;
        self.budget_outcome.is_err()
            || to_height.is_some_and(|last_height| from_height > last_height)
    }

    /// Tries the standbys, then the owner, then the indexers for a pruned block.
    /// The error is retryable if any server's was.
    async fn read_from_any_server(&mut self) -> Result<(), ClientError> {
        let servers: Vec<Arc<Server>> = self.client.list_shard_servers(self.shard);
        let mut outcome: Result<(), ClientError> = Ok(());
        for (index, server) in servers.iter().enumerate().rev() {
            let max_block_count = match index == 0 && servers.len() > 1 {
                true => MAX_BLOCKS_FROM_OWNER,
                false => u64::MAX,
            };
            let Err(error) = self.read_from_server(server, max_block_count).await else {
                return Ok(());
            };
            tracing::debug!(shard = %self.shard, url = server.url, %error, "export stream failed");
            if !outcome.as_ref().is_err_and(ClientError::is_retryable) {
                outcome = Err(error);
            }
        }
        if self.client.is_direct()
            && outcome
                .as_ref()
                .is_err_and(|error| error.code == Code::OutOfRange)
        {
            let start_height = self.request.from_height;
            for server in self.client.list_indexers(self.shard).unwrap_or_default() {
                let _ = self.read_from_server(&server, u64::MAX).await;
            }
            if self.request.from_height > start_height {
                return Ok(());
            }
        }
        outcome
    }

    async fn read_from_server(
        &mut self,
        server: &Server,
        max_block_count: u64,
    ) -> Result<(), ClientError> {
        let mut stub = server.open_stub_with_window(self.budget.window_bytes);
        let request = self.request;
        let call = async {
            let response = stub.export_blocks(request).await;
            response.map(tonic::Response::into_inner)
        };
        let mut blocks = std::pin::pin!(futures::stream::once(call).try_flatten());
        let mut accumulated_delay = Duration::ZERO;
        for _ in 0..max_block_count {
            if self.is_complete() {
                break;
            }
            let height = self.request.from_height;
            let describe = |problem: &str| {
                let message = format!("block {height} of shard {} {problem}", request.shard);
                ClientError::new(Code::Unavailable, message)
            };
            if accumulated_delay > MAX_ACCUMULATED_DELAY {
                return Err(describe(
                    "follows blocks that arrived slower than the chain grows",
                ));
            }
            let wait_start = self.is_known_final(height).then(tokio::time::Instant::now);
            let block = tokio::select! {
                biased;
                block = blocks.try_next() => block?.filter(|block| block.height == height),
                () = self.wait_for_stall(height) => {
                    self.stall_timeout = (self.stall_timeout * 2).min(MAX_STALL_TIMEOUT);
                    return Err(describe("is final but did not arrive"));
                }
            };
            let block = block.ok_or_else(|| describe("is missing from the stream"))?;
            self.stall_timeout = (self.stall_timeout * 7 / 8).max(MIN_STALL_TIMEOUT);
            let delay = wait_start.map_or(Duration::ZERO, |start| start.elapsed());
            accumulated_delay =
                (accumulated_delay + delay).saturating_sub(Duration::from_millis(TICK_MS));
            let block_bytes = block.header.len() + block.trace.len();
            let total_bytes = self.budget.window_bytes as usize + MAX_BUFFERED_BLOCKS * block_bytes;
            self.budget_outcome = (self.budget.reserve_bytes)(total_bytes);
            if self.budget_outcome.is_err() {
                break;
            }
            self.output.send(block).await;
            self.request.from_height += 1;
        }
        Ok(())
    }

    /// Always false behind a gateway, which fails over by itself.
    fn is_known_final(&self, height: u64) -> bool {
        self.client.is_direct()
            && (self.client.watch_routing().borrow().as_ref())
                .is_some_and(|summary| summary.shards[self.shard.index()].height >= height)
    }

    /// Completes once the block at `height` has been final for the stall timeout.
    async fn wait_for_stall(&self, height: u64) {
        if !self.client.is_direct() {
            // The gateway fails over by itself.
            return std::future::pending().await;
        }
        wait_for_value(&mut self.client.watch_routing(), |summary| {
            summary.shards[self.shard.index()].height >= height
        })
        .await;
        tokio::time::sleep(self.stall_timeout).await;
    }
}

//! Follows the master chain, and commits the shard blocks that it lists.
//!
//! A *pass* reads master blocks in order, with the shard blocks that are not stored yet. A shard
//! that does not deliver in time is *unreachable*: passes leave it out, and the tip's master height
//! stays below its missing block. When that block arrives, a new pass starts there. A restart does
//! the same, so only the tip is stored.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    StreamExt, TryFutureExt,
    future::{pending, try_join_all},
    stream::{self, FuturesUnordered},
};
use rubicon_client::{Client, ClientError};
use rubicon_master::{CertifiedHeader, FinalMasterBlock};
use rubicon_types::{ShardId, decode};
use tokio::{sync::mpsc, task::spawn_blocking, time::timeout};

use crate::{
    error::Result,
    fetcher::{Fetcher, Pruned},
    ingest::{BlockRows, IngestContext},
    store::{Commit, Store},
};

/// Master blocks requested ahead while catching up.
const MASTER_PREFETCH_COUNT: usize = 16;
/// How long the other shards wait for one shard's blocks. It allows for a failover to another collator.
const SHARD_TIMEOUT: Duration = Duration::from_secs(5);
/// A gap grows by this fraction of the distance to the newest master block per attempt.
const GAP_STEP_DIVISOR: u64 = 8;

/// Runs until the database fails.
pub(crate) async fn follow_chain(client: Client, store: Arc<Store>) -> Result<()> {
    let tip = store.get_tip();
    let (commits, mut receiver) = mpsc::channel(1);
    let follower = Follower {
        fetcher: &Fetcher::new(client),
        store: &store,
        commits,
        next_master_height: tip.master_height + 1,
        heights: tip.heights.clone(),
        gaps: tip.gaps.clone(),
        unreachable: BTreeMap::new(),
    };
    let write_commits = async {
        while let Some(commit) = receiver.recv().await {
            let store = Arc::clone(&store);
            spawn_blocking(move || store.write_commit(commit)).await??;
        }
        Ok(())
    };
    tokio::select! {
        result = write_commits => result,
        result = follower.run_passes() => result,
    }
}

/// The blocks of one shard in one master block that did not arrive in time.
#[derive(Clone)]
struct MissingBlocks {
    headers: Vec<CertifiedHeader>,
    context: Arc<IngestContext>,
}

/// Its fields change only after a commit is sent, so a pass can be cancelled at any point.
struct Follower<'a> {
    fetcher: &'a Fetcher,
    store: &'a Store,
    commits: mpsc::Sender<Commit>,
    next_master_height: u64,
    /// The newest committed height of each shard.
    heights: Vec<u64>,
    gaps: Vec<(u64, u64)>,
    unreachable: BTreeMap<ShardId, MissingBlocks>,
}

impl Follower<'_> {
    async fn run_passes(mut self) -> Result<()> {
        loop {
            metrics::gauge!("rubicon_indexer_unreachable_shards")
                .set(self.unreachable.len() as f64);
            let recovery = wait_for_recovery(self.fetcher, self.unreachable.clone());
            tokio::select! {
                pruned = self.run_pass() => if let Some(Pruned(error)) = pruned? {
                    self.extend_gap(self.next_master_height, &error).await;
                },
                (master_height, blocks) = recovery => {
                    tracing::info!(master_height, "an unreachable shard has answered");
                    match blocks {
                        Ok(blocks) => {
                            self.send_commit(master_height, None, blocks, self.next_master_height - 1).await;
                        }
                        Err(Pruned(error)) => self.extend_gap(master_height, &error).await,
                    }
                    // Shards often return together, so the next pass tries all that it covers.
                    self.unreachable.retain(|_, missing| missing.context.master_height < master_height);
                    self.next_master_height = self.next_master_height.min(master_height);
                }
            }
        }
    }

    /// Returns when a block is pruned, at the end of a stretch between gaps, or when another shard
    /// is unreachable.
    async fn run_pass(&mut self) -> Result<Option<Pruned>> {
        let (fetcher, store, gaps) = (self.fetcher, self.store, self.gaps.clone());
        let first_height = self.next_master_height;
        let next_gap = gaps.iter().find(|gap| gap.1 >= first_height);
        let mut master_blocks = stream::iter(first_height..next_gap.map_or(u64::MAX, |gap| gap.0))
            .map(|height| load_master_block(fetcher, store, height, follows_gap(&gaps, height)))
            .buffered(MASTER_PREFETCH_COUNT);
        let mut streams: Vec<_> = self.heights.iter().map(|_| None).collect();
        while let Some(loaded) = master_blocks.next().await {
            let (master, master_block) = match loaded? {
                Ok(loaded) => loaded,
                Err(pruned) => return Ok(Some(pruned)),
            };
            let master_height = master.block.height;
            let context = Arc::new(IngestContext {
                chain_id: *fetcher.client.chain_id(),
                shard_count: fetcher.client.shard_count(),
                master_height,
                gaps: gaps.clone(),
            });
            let reads = (0..).map(ShardId).zip(&mut streams).map(|(shard, stream)| {
                let headers = self.list_new_headers(&master, shard);
                let read = fetcher.read_shard_blocks(
                    stream,
                    headers,
                    &context,
                    follows_gap(&gaps, master_height),
                );
                async move {
                    let blocks = timeout(SHARD_TIMEOUT, read).await.ok().transpose()?;
                    Ok((shard, headers, blocks))
                }
            });
            let reads = match try_join_all(reads).await {
                Ok(reads) => reads,
                Err(pruned) => return Ok(Some(pruned)),
            };
            let (mut blocks, mut missing) = (Vec::new(), BTreeMap::new());
            for (shard, headers, read) in reads {
                match read {
                    Some(rows) => blocks.extend(rows),
                    None => {
                        tracing::warn!(%shard, master_height, "the shard is unreachable; indexing the others");
                        let (headers, context) = (headers.to_vec(), context.clone());
                        missing.insert(shard, MissingBlocks { headers, context });
                    }
                }
            }
            let read_master_height = master_height - u64::from(!missing.is_empty());
            self.send_commit(master_height, master_block, blocks, read_master_height)
                .await;
            self.next_master_height = master_height + 1;
            if !missing.is_empty() {
                self.unreachable.extend(missing);
                return Ok(None);
            }
        }
        self.next_master_height = next_gap.map_or(u64::MAX, |gap| gap.1 + 1);
        Ok(None)
    }

    /// The headers of `shard` in `master` that this pass must read.
    fn list_new_headers<'a>(
        &self,
        master: &'a FinalMasterBlock,
        shard: ShardId,
    ) -> &'a [CertifiedHeader] {
        let headers = master.block.get_shard_headers(shard);
        let is_stored = |last: &CertifiedHeader| last.header.height <= self.heights[shard.index()];
        match self.unreachable.contains_key(&shard) || headers.last().is_some_and(is_stored) {
            true => &[],
            false => headers,
        }
    }

    /// Commits `blocks`. All shards but the unreachable ones are then read up to `read_master_height`.
    async fn send_commit(
        &mut self,
        master_height: u64,
        master_block: Option<Bytes>,
        blocks: Vec<BlockRows>,
        read_master_height: u64,
    ) {
        if master_block.is_none() && blocks.is_empty() && !self.unreachable.is_empty() {
            return;
        }
        let Ok(permit) = self.commits.reserve().await else {
            // The writer has failed, and reports why.
            return pending().await;
        };
        for rows in &blocks {
            self.heights[rows.block.header.shard.index()] = rows.block.header.height;
        }
        let missing_heights = self
            .unreachable
            .values()
            .map(|missing| missing.context.master_height - 1);
        permit.send(Commit {
            master_height,
            master_block,
            blocks,
            complete_master_height: missing_heights.fold(read_master_height, u64::min),
            gaps: self.gaps.clone(),
        });
    }

    /// Adds the master height `first` and some of its successors to the gaps.
    async fn extend_gap(&mut self, mut first: u64, error: &ClientError) {
        let newest_height = self.fetcher.wait_for_master_height(first).await;
        let mut last = first + (newest_height - first) / GAP_STEP_DIVISOR;
        self.gaps.retain(|gap| {
            let is_merged = gap.0 <= last + 1 && first <= gap.1 + 1;
            if is_merged {
                (first, last) = (first.min(gap.0), last.max(gap.1));
            }
            !is_merged
        });
        tracing::error!(first, last, %error, "history was pruned before it was indexed; skipping these master heights");
        self.gaps.push((first, last));
        self.gaps.sort_unstable();
    }
}

fn follows_gap(gaps: &[(u64, u64)], master_height: u64) -> bool {
    gaps.iter().any(|gap| gap.1 + 1 == master_height)
}

/// Returns the master block at `height`, with its encoding unless it is stored.
async fn load_master_block(
    fetcher: &Fetcher,
    store: &Store,
    height: u64,
    follows_gap: bool,
) -> Result<Result<(FinalMasterBlock, Option<Bytes>), Pruned>> {
    Ok(match store.get_master_bytes(height)? {
        Some(bytes) => Ok((decode(&bytes)?, None)),
        None => {
            let fetch = fetcher.fetch_master_block(height, follows_gap);
            fetch.map_ok(|(master, bytes)| (master, Some(bytes))).await
        }
    })
}

/// Waits until one of the `unreachable` shards answers. Returns its missing blocks and their master height.
async fn wait_for_recovery(
    fetcher: &Fetcher,
    unreachable: BTreeMap<ShardId, MissingBlocks>,
) -> (u64, Result<Vec<BlockRows>, Pruned>) {
    let read_missing = async |MissingBlocks { headers, context }| {
        let follows_gap = follows_gap(&context.gaps, context.master_height);
        let blocks = fetcher
            .read_shard_blocks(&mut None, &headers, &context, follows_gap)
            .await;
        (context.master_height, blocks)
    };
    let mut reads: FuturesUnordered<_> = unreachable.into_values().map(read_missing).collect();
    match reads.next().await {
        Some(recovered) => recovered,
        None => pending().await,
    }
}

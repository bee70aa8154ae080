//! Follows the master chain, and commits the shard blocks that it lists.
//!
//! Each master block is committed together with the shard blocks that arrive in time. A shard whose
//! blocks do not is *late*: it goes on by itself, beside the others, until it has caught up. The tip's
//! master height stays below the first block that any shard lacks. A restart reads on from there and
//! skips what is stored, so only the tip is kept.

use std::{collections::BTreeMap, convert::Infallible, iter, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    StreamExt,
    future::{BoxFuture, pending},
    stream::{self, FuturesUnordered},
};
use rubicon_client::{Client, ClientError, Subscription, proto::ExportedBlock};
use rubicon_master::FinalMasterBlock;
use rubicon_types::{ShardId, decode};
use tokio::{
    sync::mpsc,
    task::spawn_blocking,
    time::{Instant, sleep_until},
};

use crate::{
    IndexerError,
    error::Result,
    fetcher::{Fetcher, Pruned},
    ingest::{BlockRows, IngestContext},
    store::{Commit, Store},
};

/// Master blocks requested ahead while catching up.
const MASTER_PREFETCH_COUNT: usize = 16;
/// How far waiting for shard blocks may set the other shards back, in one wait or in many. It allows
/// for a failover to another collator.
const MAX_WAIT_BUDGET: Duration = Duration::from_secs(5);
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
        shards: Vec::from_iter(tip.heights.iter().map(|&height| ShardCursor {
            height,
            next_master_height: tip.master_height + 1,
        })),
        complete_master_height: tip.master_height,
        gaps: tip.gaps.clone(),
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
        error = follower.run_passes() => Err(error),
    }
}

/// Why a pass ends.
enum Interruption {
    /// This master block, or a shard block that it lists, is pruned.
    Pruned(u64, Pruned),
    Failed(IndexerError),
}

/// What is committed of one shard.
#[derive(Clone, Copy)]
struct ShardCursor {
    height: u64,
    /// Below [`Follower::next_master_height`] while the shard is late.
    next_master_height: u64,
}

/// The blocks of one shard in one master block, and the stream that continues after them.
struct ShardRead {
    shard: ShardId,
    master_height: u64,
    blocks: Vec<BlockRows>,
    stream: Option<Subscription<ExportedBlock>>,
}

/// The reads of one pass. Each shard is either idle or has one read in flight or uncommitted.
struct Reads<'a> {
    loader: &'a Loader<'a>,
    idle: BTreeMap<ShardId, Option<Subscription<ExportedBlock>>>,
    in_flight: FuturesUnordered<BoxFuture<'a, Result<ShardRead, Interruption>>>,
}

impl Reads<'_> {
    /// Starts the next read of each idle shard whose next master height is below `end_height`, and
    /// returns their number. They load that master block unless it is given.
    fn start_reads(
        &mut self,
        cursors: &[ShardCursor],
        end_height: u64,
        master: Option<&Arc<FinalMasterBlock>>,
    ) -> usize {
        let previous_count = self.in_flight.len();
        let is_due =
            |shard: &ShardId, _: &mut _| cursors[shard.index()].next_master_height < end_height;
        for (shard, stream) in self.idle.extract_if(.., is_due) {
            let read = self
                .loader
                .read_shard(shard, cursors.to_vec(), master.cloned(), stream);
            self.in_flight.push(Box::pin(read));
        }
        self.in_flight.len() - previous_count
    }
}

/// Its fields describe what has been sent to the writer, so a pass can drop its uncommitted reads.
struct Follower<'a> {
    fetcher: &'a Fetcher,
    store: &'a Store,
    commits: mpsc::Sender<Commit>,
    next_master_height: u64,
    shards: Vec<ShardCursor>,
    complete_master_height: u64,
    gaps: Vec<(u64, u64)>,
}

impl Follower<'_> {
    async fn run_passes(mut self) -> IndexerError {
        loop {
            match self.run_pass().await {
                Err(Interruption::Pruned(height, Pruned(error))) => {
                    self.extend_gap(height, &error).await
                }
                Err(Interruption::Failed(error)) => return error,
            }
        }
    }

    /// Reads and commits until the gaps have to change.
    async fn run_pass(&mut self) -> Result<Infallible, Interruption> {
        let loader = &Loader {
            fetcher: self.fetcher,
            store: self.store,
            gaps: self.gaps.clone(),
        };
        let heights = iter::successors(Some(self.next_master_height), |height| {
            Some(skip_gap(&loader.gaps, height + 1))
        });
        let mut master_blocks = stream::iter(heights)
            .map(|height| loader.load_master_block(height))
            .buffered(MASTER_PREFETCH_COUNT);
        let mut reads = Reads {
            loader,
            idle: (0..self.fetcher.client.shard_count())
                .map(|shard| (ShardId(shard), None))
                .collect(),
            in_flight: FuturesUnordered::new(),
        };
        reads.start_reads(&self.shards, self.next_master_height, None);
        let (mut wait_budget, mut previous_time_ms) = (MAX_WAIT_BUDGET, 0);
        loop {
            let (master, bytes) = tokio::select! {
                Some(loaded) = master_blocks.next() => loaded?,
                Some(late) = reads.in_flight.next() => {
                    self.commit_late_read(&mut reads, late?).await;
                    continue;
                }
            };
            // The budget grows with chain time, so shards that keep the chain's pace do not use it up.
            let interval =
                Duration::from_millis(master.block.time_ms.saturating_sub(previous_time_ms));
            previous_time_ms = master.block.time_ms;
            let deadline = Instant::now() + MAX_WAIT_BUDGET.min(wait_budget + interval);
            let finished = self.read_until(&mut reads, master, deadline).await?;
            wait_budget = deadline.saturating_duration_since(Instant::now());
            let master_height = self.next_master_height;
            self.next_master_height = skip_gap(&self.gaps, master_height + 1);
            self.commit_reads(&mut reads, master_height, bytes, finished)
                .await;
        }
    }

    /// Reads the blocks that `master` lists for the shards that are not late. Returns those that
    /// arrive by `deadline`; the other reads go on.
    async fn read_until(
        &mut self,
        reads: &mut Reads<'_>,
        master: FinalMasterBlock,
        deadline: Instant,
    ) -> Result<Vec<ShardRead>, Interruption> {
        let master_height = master.block.height;
        let read_count =
            reads.start_reads(&self.shards, master_height + 1, Some(&Arc::new(master)));
        let mut finished = Vec::new();
        while finished.len() < read_count {
            let read = tokio::select! {
                biased;
                () = sleep_until(deadline) => break,
                Some(read) = reads.in_flight.next() => read?,
            };
            match read.master_height == master_height {
                true => finished.push(read),
                false => self.commit_late_read(reads, read).await,
            }
        }
        if let late_count @ 1.. = read_count - finished.len() {
            tracing::warn!(
                master_height,
                late_count,
                "shards are unreachable or slow; indexing the others"
            );
        }
        Ok(finished)
    }

    async fn commit_late_read(&mut self, reads: &mut Reads<'_>, late: ShardRead) {
        self.commit_reads(reads, late.master_height, None, vec![late])
            .await;
    }

    /// Commits `finished` and the encoded `master_block`, and starts the next reads of late shards.
    async fn commit_reads(
        &mut self,
        reads: &mut Reads<'_>,
        master_height: u64,
        master_block: Option<Bytes>,
        finished: Vec<ShardRead>,
    ) {
        let mut blocks = Vec::new();
        for read in finished {
            let cursor = &mut self.shards[read.shard.index()];
            cursor.next_master_height = skip_gap(&self.gaps, master_height + 1);
            cursor.height =
                (read.blocks.last()).map_or(cursor.height, |rows| rows.block.header.height);
            blocks.extend(read.blocks);
            reads.idle.insert(read.shard, read.stream);
        }
        reads.start_reads(&self.shards, self.next_master_height, None);
        let next_heights = self.shards.iter().map(|cursor| cursor.next_master_height);
        let late_count = (next_heights.clone())
            .filter(|&height| height < self.next_master_height)
            .count();
        metrics::gauge!("rubicon_indexer_unreachable_shards").set(late_count as f64);
        let complete_master_height = next_heights.fold(self.next_master_height, u64::min) - 1;
        if master_block.is_none()
            && blocks.is_empty()
            && complete_master_height == self.complete_master_height
        {
            return;
        }
        self.complete_master_height = complete_master_height;
        let commit = Commit {
            master_height,
            master_block,
            blocks,
            complete_master_height,
            gaps: self.gaps.clone(),
        };
        if self.commits.send(commit).await.is_err() {
            // The writer has failed, and reports why.
            pending().await
        }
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
        let cursor_heights = self
            .shards
            .iter_mut()
            .map(|cursor| &mut cursor.next_master_height);
        for height in cursor_heights.chain([&mut self.next_master_height]) {
            *height = skip_gap(&self.gaps, *height);
        }
    }
}

/// The first master height from `height` on that is in no gap. Gaps are never adjacent.
fn skip_gap(gaps: &[(u64, u64)], height: u64) -> u64 {
    let gap = gaps.iter().find(|gap| (gap.0..=gap.1).contains(&height));
    gap.map_or(height, |gap| gap.1 + 1)
}

/// Loads what the store lacks, given the gaps of one pass.
struct Loader<'a> {
    fetcher: &'a Fetcher,
    store: &'a Store,
    gaps: Vec<(u64, u64)>,
}

impl Loader<'_> {
    fn follows_gap(&self, master_height: u64) -> bool {
        self.gaps.iter().any(|gap| gap.1 + 1 == master_height)
    }

    /// Returns the master block at `height`, with its encoding unless it is stored.
    async fn load_master_block(
        &self,
        height: u64,
    ) -> Result<(FinalMasterBlock, Option<Bytes>), Interruption> {
        let read_stored = || {
            Ok(self
                .store
                .get_master_bytes(height)?
                .map(|bytes| decode(&bytes))
                .transpose()?)
        };
        if let Some(master) = read_stored().map_err(Interruption::Failed)? {
            return Ok((master, None));
        }
        match self
            .fetcher
            .fetch_master_block(height, self.follows_gap(height))
            .await
        {
            Ok((master, bytes)) => Ok((master, Some(bytes))),
            Err(pruned) => Err(Interruption::Pruned(height, pruned)),
        }
    }

    /// Reads the blocks of `shard` that its next master block lists, unless they are stored.
    async fn read_shard(
        &self,
        shard: ShardId,
        cursors: Vec<ShardCursor>,
        master: Option<Arc<FinalMasterBlock>>,
        mut stream: Option<Subscription<ExportedBlock>>,
    ) -> Result<ShardRead, Interruption> {
        let cursor = cursors[shard.index()];
        let master_height = cursor.next_master_height;
        let master = match master {
            Some(master) => master,
            None => Arc::new(self.load_master_block(master_height).await?.0),
        };
        let headers = master.block.get_shard_headers(shard);
        let stored_count =
            headers.partition_point(|certified| certified.header.height <= cursor.height);
        let context = Arc::new(IngestContext {
            chain_id: *self.fetcher.client.chain_id(),
            shard_count: self.fetcher.client.shard_count(),
            master_height,
            gaps: self.gaps.clone(),
            committed_heights: cursors.iter().map(|cursor| cursor.height).collect(),
        });
        let follows_gap = self.follows_gap(master_height);
        let read = self.fetcher.read_shard_blocks(
            &mut stream,
            &headers[stored_count..],
            &context,
            follows_gap,
        );
        let blocks = read
            .await
            .map_err(|pruned| Interruption::Pruned(master_height, pruned))?;
        Ok(ShardRead {
            shard,
            master_height,
            blocks,
            stream,
        })
    }
}

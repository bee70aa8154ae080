//! The feed: the statement entries of many accounts, as one ordered and resumable stream.
//!
//! It is derived from exported blocks, each checked against its final header, so no server can add,
//! alter or hide an entry. `docs/integration/feed.md` describes it.

mod accounts;
mod blocks;
mod cache;
mod cursor;
mod headers;

use std::{
    sync::{Arc, Mutex, PoisonError, Weak},
    time::Duration,
};

pub use accounts::{AccountSet, MAX_FEED_ACCOUNTS};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rubicon_master::MasterState;
use rubicon_types::ShardSet;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::JoinSet,
    time::{Instant, timeout, timeout_at},
};

use self::{
    blocks::{BlockStore, OrderedEntry},
    cursor::{Anchor, Cursor, Position},
    headers::{HeaderMerger, fetch_header},
};
use crate::{
    Client, ClientError, Code, READ_TIMEOUT, Subscription, evidence::HeaderEvidence,
    proto::FeedPage, subscription::Output,
};

/// A page ends once it has this many entries and transfers.
const MAX_PAGE_ITEMS: usize = 2000;
/// How long an entry waits for others to fill its page.
const MAX_PAGE_DELAY: Duration = Duration::from_millis(200);
/// The longest time between two pages.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// The blocks that one feed loads ahead of its consumer, and their messages.
const MAX_PREFETCHED_BLOCKS: usize = 16;
const MAX_PREFETCHED_MESSAGES: u32 = 400_000;

/// Selects a feed's entries.
#[derive(Clone, Debug)]
pub struct FeedRequest {
    /// The accounts. A feed can resume with other ones.
    pub accounts: AccountSet,
    /// A page's `next_cursor` or `retry_cursor`; empty for a new feed.
    pub cursor: Bytes,
    /// The chain time at which a new feed starts. A cursor overrides it.
    pub from_time_ms: u64,
}

/// The blocks of a client's feeds. They are freed with the last feed.
#[derive(Debug, Default)]
pub(crate) struct SharedBlocks(Mutex<Weak<BlockStore>>);

impl SharedBlocks {
    fn open_store(&self) -> Arc<BlockStore> {
        let mut shared = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let store = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&store);
        store
    }
}

impl Client {
    /// Streams the entries of `request.accounts` by master height, shard, height and execution order.
    /// The first page has no entries, and a page follows at least every 2 s.
    ///
    /// It fails with `OUT_OF_RANGE` at a block that no server has. After a retryable error, resume
    /// from the last page's cursor.
    pub fn watch_feed(&self, request: FeedRequest) -> Subscription<FeedPage> {
        let client = self.clone();
        Subscription::start(|output| async move {
            let cursor = match request.cursor.is_empty() {
                true => Cursor::new(client.chain_id(), request.from_time_ms),
                false => Cursor::decode(client.chain_id(), &request.cursor)?,
            };
            // A gateway's client follows the master chain only while someone watches it.
            let _states = client.watch_states();
            let mut feed = Feed {
                store: client.get_feed_blocks().open_store(),
                shards: request.accounts.list_shards(client.shard_count()),
                accounts: request.accounts,
                sent_cursor: cursor.clone(),
                cursor,
                page: FeedPage::default(),
                item_count: 0,
                page_deadline: Instant::now(),
                shard_times_ms: Vec::new(),
                restart_epoch: 0,
                client,
                output,
            };
            loop {
                feed.restart_epoch = feed.client.get_restart_epoch();
                let outcome = feed.follow_epoch().await;
                if feed.is_in_epoch() {
                    return outcome;
                }
            }
        })
    }
}

/// A block with the entries that a feed selects.
struct SelectedBlock {
    evidence: HeaderEvidence,
    entries: Vec<OrderedEntry>,
    /// Whether no later block was known when it was listed.
    is_last_known: bool,
    _permit: OwnedSemaphorePermit,
}

struct Feed {
    client: Client,
    store: Arc<BlockStore>,
    accounts: AccountSet,
    shards: ShardSet,
    output: Output<FeedPage>,
    /// The cursors before and after `page`.
    sent_cursor: Cursor,
    cursor: Cursor,
    page: FeedPage,
    item_count: usize,
    page_deadline: Instant,
    /// The chain time of each followed shard's last block before `cursor`.
    shard_times_ms: Vec<u64>,
    restart_epoch: u32,
}

impl Feed {
    /// False once a recovery may have dropped blocks that the feed has read.
    fn is_in_epoch(&self) -> bool {
        self.client.get_restart_epoch() == self.restart_epoch
    }

    /// Sends the pages after `sent_cursor` until it fails or learns of a recovery.
    async fn follow_epoch(&mut self) -> Result<(), ClientError> {
        self.cursor = self.sent_cursor.clone();
        (self.page, self.item_count) = Default::default();
        let state = self.wait_for_cursor().await?;
        let retracted_height = self.remove_dropped_anchors(&state).await?;
        let (merger, times_ms) =
            HeaderMerger::open(self.client.clone(), &self.cursor, &state, self.shards).await?;
        (self.page.retract_above_master_height, self.shard_times_ms) = (retracted_height, times_ms);
        self.send_page().await;
        let mut blocks = Box::pin(self.select_blocks(merger));
        while self.is_in_epoch() {
            match timeout_at(self.page_deadline, blocks.try_next()).await {
                Ok(Ok(Some(block))) => self.add_block(block).await,
                Ok(outcome) => {
                    // The entries before a gap are still delivered.
                    self.send_page().await;
                    return outcome.map(drop);
                }
                Err(_) => {}
            }
            if Instant::now() >= self.page_deadline {
                self.send_page().await;
            }
        }
        Ok(())
    }

    /// Returns a state that has every block of the cursor, unless a recovery has dropped it.
    async fn wait_for_cursor(&self) -> Result<Arc<MasterState>, ClientError> {
        let Cursor { epoch, time_ms, .. } = self.cursor;
        let mut states = self.client.watch_states();
        let state = states.wait_for_state(|state| {
            state.config.epoch >= self.restart_epoch
                && (state.config.epoch > epoch || state.time_ms >= time_ms)
        });
        timeout(READ_TIMEOUT, state).await.map_err(|_| {
            let message = format!(
                "no server proved a master block at or after the cursor's time_ms {time_ms} within {READ_TIMEOUT:?}"
            );
            ClientError::new(Code::Unavailable, message)
        })
    }

    /// Moves the cursor back onto the chain of `state`. Returns the master height above which
    /// delivered entries must be retracted, if there are any.
    async fn remove_dropped_anchors(
        &mut self,
        state: &MasterState,
    ) -> Result<Option<u64>, ClientError> {
        let anchor_count = self.cursor.anchors.len();
        while let Some(&anchor) = self.cursor.anchors.last() {
            let shard = self.client.parse_shard(anchor.shard.0.into())?;
            if anchor.height <= state.shards[shard.index()].header.height {
                let block = fetch_header(&self.client, shard, anchor.height).await?;
                if Anchor::new(&block) == anchor {
                    let summary = &block.inclusion.summary;
                    (self.cursor.epoch, self.cursor.time_ms) = (summary.epoch, summary.time_ms);
                    break;
                }
            }
            self.cursor.anchors.pop();
            (self.cursor.epoch, self.cursor.time_ms) = (0, 0);
        }
        let has_dropped_anchors = self.cursor.anchors.len() < anchor_count;
        Ok((has_dropped_anchors.then(|| self.cursor.rewind_to_anchor())).flatten())
    }

    /// Loads the blocks of `merger` in parallel tasks, so that a paused consumer holds no shared cell.
    fn select_blocks(
        &self,
        merger: HeaderMerger,
    ) -> impl Stream<Item = Result<SelectedBlock, ClientError>> + use<> {
        let permits = Arc::new(Semaphore::new(MAX_PREFETCHED_MESSAGES as usize));
        let headers = stream::try_unfold((merger, permits), |(mut merger, permits)| async {
            let (evidence, is_last_known) = merger.read_header().await?;
            let permit = (permits.clone()).acquire_many_owned(count_permits(&evidence));
            let block = SelectedBlock {
                evidence,
                entries: Vec::new(),
                is_last_known,
                _permit: permit.await.expect("the semaphore is never closed"),
            };
            Ok::<_, ClientError>(Some((block, (merger, permits))))
        });
        let (client, store) = (self.client.clone(), self.store.clone());
        let (accounts, start) = (self.accounts.clone(), self.cursor.clone());
        let load_entries = move |block: Result<SelectedBlock, ClientError>| {
            let (client, store, accounts) = (client.clone(), store.clone(), accounts.clone());
            let has_entries = (block.as_ref()).is_ok_and(|block| {
                count_permits(&block.evidence) > 0 && start.precedes_end_of(&block.evidence)
            });
            async move {
                let mut block = block?;
                if !has_entries {
                    return Ok(block);
                }
                // Dropping the set cancels the task.
                let mut task = JoinSet::new();
                task.spawn(async move {
                    block.entries =
                        (store.list_entries(&client, &block.evidence, accounts)).await?;
                    Ok(block)
                });
                let outcome = task.join_next().await.expect("the set has one task");
                outcome.map_err(|error| ClientError::new(Code::Internal, error.to_string()))?
            }
        };
        // Unlike `try_buffered`, this yields an error only after the blocks before it.
        headers.map(load_entries).buffered(MAX_PREFETCHED_BLOCKS)
    }

    async fn add_block(&mut self, block: SelectedBlock) {
        let evidence = &block.evidence;
        self.cursor.add_anchor(evidence);
        for (ordinal, entry) in block.entries {
            if Position::new(evidence, ordinal) < self.cursor.next {
                continue;
            }
            if self.page.entries.is_empty() {
                self.page_deadline = self.page_deadline.min(Instant::now() + MAX_PAGE_DELAY);
            }
            self.cursor.next = Position::new(evidence, ordinal + 1);
            self.cursor.last_entry_master_height =
                (self.cursor.last_entry_master_height).max(entry.master_height);
            self.item_count += 1 + entry.transfers.len();
            self.page.entries.push(entry);
            if self.item_count >= MAX_PAGE_ITEMS {
                self.send_page().await;
            }
        }
        self.cursor.next = self.cursor.next.max(Position::after_block(evidence));
        if let Some(index) = self.shards.find_index(evidence.header.shard) {
            self.shard_times_ms[index] = evidence.header.chain_time_ms;
        }
        if block.is_last_known && !self.page.entries.is_empty() {
            self.send_page().await;
        }
    }

    /// Discards the page instead if a recovery may have dropped its entries.
    async fn send_page(&mut self) {
        self.output.wait_for_capacity().await;
        let mut page = std::mem::take(&mut self.page);
        (self.item_count, self.page_deadline) = (0, Instant::now() + HEARTBEAT_INTERVAL);
        if !self.is_in_epoch() {
            return;
        }
        let previous = std::mem::replace(&mut self.sent_cursor, self.cursor.clone());
        page.next_cursor = self.cursor.encode();
        page.retry_cursor = match page.retract_above_master_height {
            Some(_) => previous.encode(),
            None => {
                let mut retry_cursor = self.cursor.clone();
                retry_cursor.next = retry_cursor.next.min(previous.next);
                retry_cursor.encode()
            }
        };
        page.complete_before_ms = (self.shard_times_ms.iter().min()).map_or(0, |time| time + 1);
        self.output.send(page).await;
    }
}

/// The messages of `block`, up to the number that a feed may load ahead.
fn count_permits(block: &HeaderEvidence) -> u32 {
    let message_count = (block.header.external_count).saturating_add(block.header.internal_count);
    message_count.min(MAX_PREFETCHED_MESSAGES)
}

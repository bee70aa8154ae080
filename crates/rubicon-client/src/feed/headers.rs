//! Lists the final headers of a feed's shards, in the feed's order and without gaps.

use std::collections::VecDeque;

use futures::future::try_join_all;
use rubicon_master::MasterState;
use rubicon_types::{Hash, ShardId, ShardSet};
use tokio::task::JoinSet;

use super::cursor::{Cursor, Position};
use crate::{
    Client, ClientError, Code, Subscription,
    evidence::HeaderEvidence,
    export::decode_header_evidence,
    proto::{ExportBlocksRequest, ExportedBlock},
    routing::StateWatch,
};

/// A server sends an export far ahead, and all of that again whenever a slow consumer has paused it.
/// So headers are read in batches that end by themselves.
const MAX_BATCH_HEADERS: u64 = 64;

type HeaderBatch = VecDeque<Result<HeaderEvidence, ClientError>>;

/// Exports the blocks of `shard` from `from_height` to `to_height`, with their proofs.
pub(super) fn export_range(
    client: &Client,
    shard: ShardId,
    (from_height, to_height): (u64, u64),
    headers_only: bool,
) -> Subscription<ExportedBlock> {
    client.export_blocks(ExportBlocksRequest {
        shard: shard.0.into(),
        from_height,
        to_height: Some(to_height),
        headers_only,
        include_proof: true,
        ..ExportBlocksRequest::default()
    })
}

/// The next of `blocks`, which must have one.
pub(super) async fn receive_block(
    blocks: &mut Subscription<ExportedBlock>,
) -> Result<ExportedBlock, ClientError> {
    (blocks.recv().await?).ok_or_else(describe_other_branch)
}

pub(super) fn describe_other_branch() -> ClientError {
    let message = "the servers are on another branch of the chain than the feed's earlier blocks";
    ClientError::new(Code::Unavailable, message)
}

pub(super) async fn fetch_header(
    client: &Client,
    shard: ShardId,
    height: u64,
) -> Result<HeaderEvidence, ClientError> {
    let mut blocks = export_range(client, shard, (height, height), true);
    decode_header_evidence(&receive_block(&mut blocks).await?)
}

/// The newest block of `shard` up to `end_height` that is before `cursor`, if there is one. A block
/// without an available header counts as after the cursor if `is_gap_after_cursor`.
async fn search_previous_block(
    client: &Client,
    cursor: &Cursor,
    (shard, end_height): (ShardId, u64),
    is_gap_after_cursor: bool,
) -> Result<Option<HeaderEvidence>, ClientError> {
    let (mut low, mut high, mut step, mut previous) = (0, end_height + 1, 1, Ok(None));
    while low + 1 < high {
        // Most cursors are near the end, and only the archive has old headers.
        let height = high.saturating_sub(step).max(low.midpoint(high));
        step = step.saturating_mul(2);
        match fetch_header(client, shard, height).await {
            Ok(block) if cursor.precedes_end_of(&block) => high = height,
            Err(error) if error.code != Code::OutOfRange => return Err(error),
            Err(_) if is_gap_after_cursor => high = height,
            outcome => (low, previous) = (height, outcome.map(Some)),
        }
    }
    previous
}

/// Reads the headers from `from_height` to `to_height`. An error follows those before it.
async fn fetch_headers(client: Client, shard: ShardId, heights: (u64, u64)) -> HeaderBatch {
    let (mut blocks, mut batch) = (
        export_range(&client, shard, heights, true),
        HeaderBatch::new(),
    );
    for _ in heights.0..=heights.1 {
        let block = receive_block(&mut blocks).await;
        batch.push_back(block.and_then(|block| decode_header_evidence(&block)));
        if batch.back().is_some_and(Result::is_err) {
            break;
        }
    }
    batch
}

struct ShardReader {
    shard: ShardId,
    /// The last header that was read, with its hash unless it is the genesis's.
    height: u64,
    hash: Option<Hash>,
    /// That header, until it is returned.
    head: Option<HeaderEvidence>,
    /// The headers after it, and the task that fetches the next ones, up to `requested_height`.
    batch: HeaderBatch,
    next_batch: JoinSet<HeaderBatch>,
    requested_height: u64,
    /// The height at which the current round ends.
    end_height: u64,
}

impl ShardReader {
    /// Also returns the chain time of the last block before `cursor`.
    async fn open(
        client: &Client,
        cursor: &Cursor,
        state: &MasterState,
        shard: ShardId,
    ) -> Result<(Self, u64), ClientError> {
        let is_at_genesis = cursor.from_time_ms == 0 && cursor.next == Position::default();
        let end = match is_at_genesis {
            true => (shard, 0),
            false => (shard, state.shards[shard.index()].header.height),
        };
        let previous = match search_previous_block(client, cursor, end, false).await {
            // The blocks between the cursor and a gap can still be delivered.
            Err(error) if error.code == Code::OutOfRange => {
                search_previous_block(client, cursor, end, true).await
            }
            outcome => outcome,
        }?;
        let header = previous.map(|block| block.header);
        let height = header.as_ref().map_or(0, |header| header.height);
        let reader = Self {
            shard,
            height,
            hash: header.as_ref().map(|header| header.hash()),
            head: None,
            batch: HeaderBatch::new(),
            next_batch: JoinSet::new(),
            requested_height: height,
            end_height: height,
        };
        Ok((reader, header.map_or(0, |header| header.chain_time_ms)))
    }

    fn request_batch(&mut self, client: &Client) {
        let to_height = self
            .end_height
            .min(self.requested_height + MAX_BATCH_HEADERS);
        if self.requested_height < to_height {
            let heights = (self.requested_height + 1, to_height);
            (self.next_batch).spawn(fetch_headers(client.clone(), self.shard, heights));
            self.requested_height = to_height;
        }
    }

    fn is_finished(&self) -> bool {
        self.head.is_none() && self.height == self.end_height
    }

    async fn fill_head(&mut self, client: &Client) -> Result<(), ClientError> {
        if self.head.is_some() || self.is_finished() {
            return Ok(());
        }
        if self.batch.is_empty() {
            let batch = self
                .next_batch
                .join_next()
                .await
                .expect("a batch was requested");
            self.batch =
                batch.map_err(|error| ClientError::new(Code::Internal, error.to_string()))?;
            self.request_batch(client);
        }
        let block = self.batch.pop_front().expect("no batch is empty")?;
        let parent_hash = self.hash.replace(block.header.hash());
        if parent_hash.is_some_and(|hash| hash != block.header.parent_hash) {
            return Err(describe_other_branch());
        }
        (self.height, self.head) = (block.header.height, Some(block));
        Ok(())
    }
}

/// Merges the shards in rounds. A round covers the blocks up to one verified master state, so no
/// server can hide a block, and a stalled shard delays no other.
pub(super) struct HeaderMerger {
    client: Client,
    states: StateWatch,
    shards: Vec<ShardReader>,
}

impl HeaderMerger {
    /// Starts each of `shards` at or before `cursor`, which is on the chain of `state`. Also returns,
    /// in shard order, the chain time of the block before each start.
    pub async fn open(
        client: Client,
        cursor: &Cursor,
        state: &MasterState,
        shards: ShardSet,
    ) -> Result<(Self, Vec<u64>), ClientError> {
        let open_shard = |shard| ShardReader::open(&client, cursor, state, shard);
        let readers = try_join_all(shards.iter().map(open_shard)).await?;
        let (shards, times_ms) = readers.into_iter().unzip();
        let mut states = client.watch_states();
        states.mark_changed();
        let merger = Self {
            client,
            states,
            shards,
        };
        Ok((merger, times_ms))
    }

    /// Returns the next header, and whether it is the last of its round.
    pub async fn read_header(&mut self) -> Result<(HeaderEvidence, bool), ClientError> {
        loop {
            for reader in &mut self.shards {
                reader.fill_head(&self.client).await?;
            }
            let heads = self.shards.iter_mut().map(|reader| &mut reader.head);
            let first = (heads.filter(|head| head.is_some()))
                .min_by_key(|head| head.as_ref().map(Position::after_block));
            if let Some(block) = first.and_then(Option::take) {
                return Ok((block, self.shards.iter().all(ShardReader::is_finished)));
            }
            self.start_round().await;
        }
    }

    async fn start_round(&mut self) {
        let state = self.states.receive_state().await;
        for reader in &mut self.shards {
            let end = state.shards[reader.shard.index()].header.height;
            reader.end_height = reader.end_height.max(end);
            reader.request_batch(&self.client);
        }
    }
}

//! Creates and resolves statement cursors, whose format [`rubicon_api::entry_id`] defines.

use std::time::Duration;

use bytes::{Buf, Bytes};
use rubicon_api::{
    ClientError, Code, ResumePoint,
    entry_id::{BlockIdentity, CURSOR_BYTES, LOCATION_BYTES},
    parse_field,
    proto::GetStatementRequest,
};
use rubicon_master::FinalityVerifier;
use rubicon_types::{Address, ShardId, StartReason, TICK_MS};

use crate::{
    Indexer, IndexerError,
    error::Result,
    gaps::Gap,
    keys::{BlockPart, Location, MAX_ORDINAL, encode_block_prefix},
    reader::{Order, Reader},
    rows::{BlockEntry, BlockRow},
    tip::Tip,
};

/// How far the indexer's clock may be behind the chain.
const CLOCK_TOLERANCE_MS: u64 = 2000;
const CURSOR_TIMEOUT: Duration = Duration::from_secs(4);

/// Whether `cursor` names a block of `shard` with a higher height or epoch than `tip` has.
fn is_beyond_tip(tip: &Tip, shard: ShardId, mut cursor: &[u8]) -> bool {
    let (Some(shard_tip), CURSOR_BYTES) = (tip.shards.get(&shard), cursor.len()) else {
        return false;
    };
    Location(cursor.get_u64()).height() > shard_tip.height
        || tip
            .get_summary()
            .is_none_or(|summary| cursor.get_u32() > summary.epoch)
}

impl Indexer {
    /// Returns a chain time by which the block of the request's cursor was final. Unless the indexer
    /// lags, it waits for the index to reach that block or that time.
    pub(crate) async fn wait_for_cursor(&self, request: &GetStatementRequest) -> Result<u64> {
        let (now_ms, mut tips) = (self.get_time_ms(), self.get_database().tip.subscribe());
        let shard =
            Address(parse_field("address", &request.address)?).shard(tips.borrow().shard_count);
        // After a start, the clock can be behind by any amount until a replica has reported its head.
        let head = self.0.history.get_state_proof();
        let head_time_ms = head.map_or(u64::MAX, |proof| proof.summary().time_ms);
        let cursor_time_ms = head_time_ms.max(now_ms + CLOCK_TOLERANCE_MS);
        let decision = tips.wait_for(|tip| {
            !is_beyond_tip(tip, shard, &request.cursor)
                || tip.get_time_ms() >= cursor_time_ms
                || tip.check_lag(now_ms).is_err()
        });
        drop(tokio::time::timeout(CURSOR_TIMEOUT, decision).await);
        Ok(cursor_time_ms)
    }
}

impl Reader<'_> {
    /// Fails if `cursor`, whose block was final by `cursor_time_ms`, is beyond a tip that does not lag.
    /// A recovery can drop an epoch with its start, and only time then shows that its blocks will not come.
    pub fn check_cursor_reached(
        &mut self,
        shard: ShardId,
        cursor: &[u8],
        cursor_time_ms: u64,
        is_lagging: bool,
    ) -> Result<()> {
        if is_lagging || !is_beyond_tip(self.tip, shard, cursor) {
            return Ok(());
        }
        if self.tip.get_time_ms() < cursor_time_ms {
            return Err(describe_delay("the block of the cursor"));
        }
        let epoch = self
            .get_verifier()
            .latest_restart_epoch()
            .number()
            .saturating_sub(1);
        Err(ClientError::from(self.find_resume_point(shard, epoch)?).into())
    }

    fn identify_block(&mut self, shard: ShardId, height: u64) -> Result<BlockIdentity> {
        let block = self.get_block(shard, height)?.id;
        if let Some((_, identity)) = self.last_identity.filter(|(last, _)| *last == block) {
            return Ok(identity);
        }
        let row: BlockRow = self.read_part(block, BlockPart::Header)?;
        let identity = BlockIdentity::new(&row.head.header, block.master_height);
        self.last_identity = Some((block, identity));
        Ok(identity)
    }

    /// The cursor after the message at `location`, whose block must be stored.
    pub fn create_cursor(&mut self, shard: ShardId, location: Location) -> Result<Bytes> {
        let block = self.identify_block(shard, location.height())?;
        Ok(block.encode_cursor(location.ordinal()))
    }

    pub fn create_entry_id(&mut self, shard: ShardId, location: Location) -> Result<Bytes> {
        let block = self.identify_block(shard, location.height())?;
        let epoch = (self.get_verifier().get_epoch(block.epoch))
            .ok_or_else(|| describe_delay("the epoch of an indexed block"))?;
        Ok(block.encode_entry_id(location.ordinal(), epoch.config.protocol_version))
    }

    /// The location of `cursor`, unless that is empty.
    ///
    /// # Errors
    ///
    /// `OUT_OF_RANGE` with a [`ResumePoint`] if a recovery has dropped its block.
    pub fn resolve_cursor(&mut self, shard: ShardId, cursor: &[u8]) -> Result<Option<Location>> {
        let mut fields = cursor;
        let location = match cursor.len() {
            0 => return Ok(None),
            LOCATION_BYTES | CURSOR_BYTES => Location(fields.get_u64()),
            length => {
                let message = format!(
                    "cursor has {length} bytes; expected 0, {LOCATION_BYTES} or {CURSOR_BYTES}"
                );
                return Err(IndexerError::new_request(Code::InvalidArgument, message));
            }
        };
        let (epoch, is_dropped) = match fields.is_empty() {
            true => (0, self.is_location_ambiguous(shard, location)?),
            false => {
                let (epoch, master_height) = (fields.get_u32(), fields.get_u64());
                let is_dropped = self.is_outside_epoch(epoch, master_height)?
                    || self.has_other_block(shard, location, cursor)?;
                (epoch, is_dropped)
            }
        };
        match is_dropped {
            true => Err(ClientError::from(self.find_resume_point(shard, epoch)?).into()),
            false => Ok(Some(location)),
        }
    }

    /// Whether an epoch after `epoch` started below `master_height`.
    fn is_outside_epoch(&self, epoch: u32, master_height: u64) -> Result<bool> {
        if epoch > self.get_verifier().latest_epoch().number() {
            return Err(describe_delay(&format!("epoch {epoch} of the cursor")));
        }
        let mut later_starts = self.get_verifier().iter_starts_after(epoch);
        Ok(later_starts.any(|approved| approved.start.parent_height < master_height))
    }

    /// Whether the index shows that the chain has another block than `cursor` at its height.
    fn has_other_block(
        &mut self,
        shard: ShardId,
        location: Location,
        cursor: &[u8],
    ) -> Result<bool> {
        let tip = self.tip.get_shard(shard)?;
        if !tip.get_locations().contains(&location) {
            return Ok(false);
        }
        let start = Location::new(location.height(), 0);
        Ok(
            match self.find_block(shard, start..start.next(), Order::OldestFirst)? {
                Some(_) => self.create_cursor(shard, location)? != cursor,
                None => tip.get_complete_locations().contains(&location),
            },
        )
    }

    /// Whether a recovery can have dropped a block at `location`, a cursor of version 0.4.0.
    /// A shard makes one block per tick at most. A branch that the recovery did not see can have left
    /// the chain at any lower height.
    fn is_location_ambiguous(&self, shard: ShardId, location: Location) -> Result<bool> {
        let (tip, height) = (self.tip.get_shard(shard)?, location.height());
        for approved in self.get_verifier().list_epoch_starts() {
            let start = approved.start;
            if start.reason != StartReason::Recovery {
                continue;
            }
            let (all, split) = (
                tip.get_locations(),
                self.search_blocks(shard, |block| block.master_height > start.parent_height)?,
            );
            let kept = self.find_block(shard, all.start..split, Order::NewestFirst)?;
            let resumed = self.find_block(shard, split..all.end, Order::OldestFirst)?;
            let is_ambiguous = match (kept, resumed) {
                (Some((kept, before)), Some((_, after))) => {
                    let elapsed_ms = after.chain_time_ms.saturating_sub(before.chain_time_ms);
                    height <= kept.height() + elapsed_ms / TICK_MS
                }
                // Unless the recovery precedes the retention window.
                _ => !(tip.expired_height > 0 && tip.gaps[0].last_height > start.parent_height),
            };
            // A start does not say where an abandoned branch began.
            if is_ambiguous || !start.dropped_blocks.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The start of the statement, for a dropped cursor of `epoch`. Its branch can have left the chain
    /// at any height, even if no recovery saw a fork. The reader keeps only the entries from before the
    /// retention window, which it cannot read again, unless a later recovery reached back to them.
    fn find_resume_point(&mut self, shard: ShardId, epoch: u32) -> Result<ResumePoint> {
        // A rebuild finds the start of its retention window only with its first block.
        let master_height = self.get_verifier().latest_restart_epoch().parent_height;
        if self.tip.get_master_height() < master_height {
            return Err(describe_delay(&format!(
                "the recovery at master height {master_height}"
            )));
        }
        let tip = self.tip.get_shard(shard)?;
        let precedes_recoveries = |gap: &Gap| {
            (self.get_verifier().iter_restart_epochs()).all(|restart| {
                restart.number() <= epoch || restart.parent_height >= gap.last_height
            })
        };
        let height = match tip.gaps.split_first() {
            Some((gap, later)) if gap.first_height == 1 && precedes_recoveries(gap) => {
                match later {
                    [] => tip.incomplete_height,
                    _ => tip.expired_height,
                }
            }
            _ => 0,
        };
        // The blocks at the end of a gap are stored, although some of their entries are missing.
        let kept = tip.get_locations().start..Location::after_block(height);
        let cursor = match self.find_block(shard, kept, Order::NewestFirst)? {
            Some((last, _)) => {
                (self.create_cursor(shard, Location::new(last.height(), MAX_ORDINAL))?).to_vec()
            }
            None => Vec::new(),
        };
        Ok(ResumePoint { cursor, height })
    }

    /// The first stored block at `locations` in `order`.
    fn find_block(
        &self,
        shard: ShardId,
        locations: std::ops::Range<Location>,
        order: Order,
    ) -> Result<Option<(Location, BlockEntry)>> {
        let mut rows = self.list_rows(&encode_block_prefix(shard), locations, order);
        rows.next().transpose()
    }

    fn get_verifier(&self) -> &FinalityVerifier {
        &self.database.verifier
    }
}

fn describe_delay(what: &str) -> IndexerError {
    let message = format!("the indexer has not reached {what}");
    IndexerError::new_request(Code::Unavailable, message)
}

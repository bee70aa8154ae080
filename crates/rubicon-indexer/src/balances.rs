//! Derives an account's balance at any location, without a lookup per indexed message.
//!
//! Each slot row holds its change of the balance. A shard's *anchor* is a verified state, copied to
//! one balance row per account. A read adds the changes between the nearest balance row and its
//! location, and leaves further balance rows on the way, so that the next read is short.

use std::{sync::Arc, time::Duration};

use rubicon_archive::{
    ArchivedMasterBlock, OpeningStateLoader, OpeningStateReader, open_opening_state,
};
use rubicon_engine::{BlockError, CHUNK_ACCOUNT_COUNT, Manifest};
use rubicon_ledger::{Account, PaymentsState};
use rubicon_types::{Address, Header, encode};

use crate::{
    History, IndexerError,
    checkpoints::MAX_UNSEALED_BYTES,
    database::{Database, Row},
    error::Result,
    keys::{AccountIndex, Location, LocationCodec},
    legacy,
    reader::{Order, Reader},
    tip::{Anchor, ShardTip},
};

/// The slots between two balance rows that a read leaves.
const BALANCE_ROW_INTERVAL: usize = 256;
/// The most slots that one request adds up. The next request continues from there.
const MAX_SUMMED_SLOTS: usize = 1 << 20;
const ANCHOR_RETRY_DELAY: Duration = Duration::from_secs(1);
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Reader<'_> {
    /// The balance of `account` before `location`, unless missing history separates it from the anchor.
    pub fn compute_balance_before(
        &mut self,
        account: &Address,
        location: Location,
    ) -> Result<Option<u64>> {
        let shard = self.get_shard(account);
        let tip = self.tip.get_shard(shard)?;
        let complete = tip.get_complete_locations();
        let Some(anchor) = tip
            .get_valid_anchor()
            .filter(|_| (complete.start..=complete.end).contains(&location))
        else {
            return Ok(None);
        };
        let block_start = Location::new(location.height(), 0);
        let known = self.find_known_balance(
            account,
            complete.start,
            Location::after_block(anchor.height),
            block_start,
        )?;
        let Some(mut balance) = self.apply_changes(account, known, block_start)? else {
            return Ok(None);
        };
        for slot in self.list_slots(account, block_start..location, Order::OldestFirst) {
            let (start, slot) = slot?;
            balance =
                balance.wrapping_add(match location.0 < start.0 + u64::from(slot.message_count) {
                    true => self.read_message(shard, location)?.1.prior_change,
                    false => slot.change,
                });
        }
        Ok(Some(balance))
    }

    /// A location from `first` on that is near `target`, and the balance before it. An account
    /// without a row at `anchor` did not exist there.
    fn find_known_balance(
        &self,
        account: &Address,
        first: Location,
        anchor: Location,
        target: Location,
    ) -> Result<(Location, u64)> {
        let prefix = self.encode_prefix(AccountIndex::Balances, account);
        let first = if anchor <= target { anchor } else { first };
        let earlier =
            (self.database).list_balance_rows(&prefix, first..target.next(), Order::NewestFirst);
        let later =
            (self.database).list_balance_rows(&prefix, target..anchor.next(), Order::OldestFirst);
        earlier.chain(later).next().unwrap_or(Ok((anchor, 0)))
    }

    /// Moves the `known` balance to `target`, forwards or backwards.
    fn apply_changes(
        &mut self,
        account: &Address,
        known: (Location, u64),
        target: Location,
    ) -> Result<Option<u64>> {
        let (origin, mut balance) = known;
        let order = if origin <= target {
            Order::OldestFirst
        } else {
            Order::NewestFirst
        };
        let slots = self.list_slots(account, origin.min(target)..origin.max(target), order);
        for (slot, slot_count) in slots.zip(1usize..) {
            if self.summed_slot_count == MAX_SUMMED_SLOTS {
                return Ok(None);
            }
            self.summed_slot_count += 1;
            let (start, slot) = match slot {
                Err(IndexerError::RebuildingPartition(_)) => return Ok(None),
                slot => slot?,
            };
            if order == Order::NewestFirst {
                balance = balance.wrapping_sub(slot.change);
            }
            if slot_count.is_multiple_of(BALANCE_ROW_INTERVAL) {
                let row = self.create_balance_row(account, start, balance);
                self.database.insert_balance_rows(vec![row]);
            }
            if order == Order::OldestFirst {
                balance = balance.wrapping_add(slot.change);
            }
        }
        Ok(Some(balance))
    }

    fn create_balance_row(&self, account: &Address, location: Location, balance: u64) -> Row {
        let prefix = self.encode_prefix(AccountIndex::Balances, account);
        (
            LocationCodec::Fixed.encode_key(&prefix, location),
            encode(&balance).into(),
        )
    }

    /// Adds a balance row after the block at `height` for each of `balances`.
    fn write_balances(&self, height: u64, balances: Vec<(Address, u64)>) {
        let location = Location::after_block(height);
        let rows = (balances.into_iter())
            .map(|(address, balance)| self.create_balance_row(&address, location, balance));
        self.database.insert_balance_rows(rows.collect());
    }
}

/// The verified balances of a state, a chunk at a time. An error says why the rest is missing.
type BalanceChunks = Box<dyn Iterator<Item = Result<Vec<(Address, u64)>, BlockError>> + Send>;

/// What bounds the memory of an anchor's rows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Checkpointer {
    /// The follower runs, and starts the checkpoints.
    Follower,
    Anchor,
}

/// Makes the balances after the block with `header` the anchor of its shard, if `chunks` has all.
async fn write_anchor(
    database: &Arc<Database>,
    header: &Header,
    mut chunks: BalanceChunks,
    checkpointer: Checkpointer,
) -> Result<()> {
    let height = header.height;
    loop {
        let job = database.run_job(move |reader| {
            let write_rows = |balances| reader.write_balances(height, balances);
            let result = chunks.next().map(|chunk| chunk.map(write_rows));
            if checkpointer == Checkpointer::Anchor
                && reader.database.count_unsealed_bytes() >= MAX_UNSEALED_BYTES
            {
                reader.database.seal_checkpoint().flush_trees()?;
            }
            Ok((result, chunks))
        });
        match job.await? {
            (None, _) => break,
            (Some(Ok(())), rest) => chunks = rest,
            (Some(Err(error)), _) => {
                tracing::warn!(shard = header.shard.0, height, %error, "cannot read the balances of a state");
                return Ok(());
            }
        }
        while database.count_unsealed_bytes() >= 2 * MAX_UNSEALED_BYTES {
            tokio::time::sleep(CHECKPOINT_POLL_INTERVAL).await;
        }
    }
    let anchor = Anchor {
        height,
        chain_time_ms: header.chain_time_ms,
    };
    database.update_tip(|tip| {
        tip.shards
            .entry(header.shard)
            .and_modify(|shard| shard.anchor = Some(anchor));
    });
    Ok(())
}

/// Decodes `chunks`, which are in the order of [`Manifest::list_chunks`].
fn decode_balances(
    manifest: Manifest,
    mut chunks: impl Iterator<Item = Result<Vec<u8>, BlockError>> + Send + 'static,
) -> BalanceChunks {
    Box::new((0..manifest.count_column_chunks()).map(move |number| {
        let mut read_chunk = || chunks.next().unwrap_or(Ok(Vec::new()));
        let addresses = manifest.decode_addresses(number, &read_chunk()?)?;
        let accounts = manifest.decode_accounts::<Account>(number, &read_chunk()?)?;
        let balances = accounts.into_iter().map(|account| account.balance);
        Ok(addresses.into_iter().zip(balances).collect())
    }))
}

fn list_balances(state: PaymentsState) -> BalanceChunks {
    let snapshot = state.capture_snapshot();
    let manifest = snapshot.manifest().clone();
    let chunks = manifest
        .list_chunks()
        .map(move |id| snapshot.read_chunk(id));
    decode_balances(manifest, chunks)
}

fn split_balances(balances: Vec<(Address, u64)>) -> BalanceChunks {
    let mut balances = balances.into_iter();
    Box::new(std::iter::from_fn(move || {
        let chunk = Vec::from_iter(balances.by_ref().take(CHUNK_ACCOUNT_COUNT));
        (!chunk.is_empty()).then_some(Ok(chunk))
    }))
}

/// The balances in the file that `open` reads, if it starts as the opening state with `header`.
fn read_opening_balances(
    open: impl Fn() -> Option<OpeningStateReader>,
    header: &Header,
) -> Option<BalanceChunks> {
    if header.format.is_old() {
        // Only the last chunk of an old state verifies the others, so it is read twice.
        (legacy::read_balances(open()?, header)?.all(|chunk| chunk.is_ok())).then_some(())?;
        let chunks = legacy::read_balances(open()?, header)?;
        return Some(Box::new(chunks.map(|chunk| Ok(chunk?))));
    }
    let chunks = open_opening_state(open()?, header).ok()?;
    let manifest = chunks.manifest().clone();
    Some(decode_balances(manifest, chunks.map(|chunk| Ok(chunk?.1))))
}

/// Whether `shard` has no valid anchor, or one in the older half of the retention window.
fn needs_anchor(shard: &ShardTip, retention_ms: u64) -> bool {
    (shard.get_valid_anchor())
        .is_none_or(|anchor| shard.chain_time_ms - anchor.chain_time_ms > retention_ms / 2)
}

/// Anchors each shard that has no anchor at its opening state, if this machine has that.
pub(crate) async fn write_opening_anchors(
    database: &Arc<Database>,
    history: &History,
    load_opening_state: &OpeningStateLoader,
) -> Result<()> {
    for (&shard, _) in database
        .get_tip()
        .shards
        .iter()
        .filter(|(_, tip)| tip.anchor.is_none())
    {
        let (header, load) = (
            history.reader().genesis().get_header(shard),
            load_opening_state.clone(),
        );
        let expected = header.clone();
        let open = database.run_job(move |_| Ok(read_opening_balances(|| load(shard), &expected)));
        if let Some(chunks) = open.await? {
            write_anchor(database, &header, chunks, Checkpointer::Anchor).await?;
        }
    }
    Ok(())
}

/// Gives each shard an anchor from the archive if it has none or that is about to expire. Runs
/// until the database fails.
pub(crate) async fn maintain_anchors(database: &Arc<Database>, history: &History) -> Result<()> {
    loop {
        tokio::time::sleep(ANCHOR_RETRY_DELAY).await;
        for header in select_anchors(database, history).await? {
            let balances = match header.format.is_old() {
                true => (legacy::restore_balances(history.reader(), &header).await)
                    .map(|balances| balances.map(split_balances)),
                false => (history.reader().restore_state(&header).await)
                    .map(|state| state.map(list_balances)),
            };
            match balances {
                Ok(Some(chunks)) => {
                    write_anchor(database, &header, chunks, Checkpointer::Follower).await?
                }
                Ok(None) => {}
                Err(error) => {
                    tracing::warn!(shard = header.shard.0, %error, "cannot read balances from the archive")
                }
            }
        }
    }
}

/// For the shards that need an anchor, their blocks in the newest master block that is both
/// indexed and archived.
async fn select_anchors(database: &Arc<Database>, history: &History) -> Result<Vec<Header>> {
    let (tip, reader) = (database.get_tip(), history.reader());
    let shards = Vec::from_iter(
        tip.shards
            .iter()
            .filter(|(_, shard)| needs_anchor(shard, tip.retention_ms)),
    );
    let mut headers = Vec::new();
    if !shards.is_empty()
        && let Ok(archived_heights) = reader.read_progress().await
    {
        for (shard, shard_tip) in shards {
            let master_height = archived_heights[shard.index()].min(tip.get_master_height());
            let candidates = match find_common_block(database, history, master_height).await? {
                Some(master) => master.headers.clone(),
                None if master_height > 0 => vec![reader.genesis().get_header(*shard)],
                None => Vec::new(),
            };
            let first_height = shard_tip
                .get_valid_anchor()
                .map_or(shard_tip.incomplete_height, |anchor| anchor.height + 1);
            let is_usable =
                |header: &Header| header.shard == *shard && header.height >= first_height;
            headers.extend(candidates.into_iter().rfind(is_usable));
        }
    }
    Ok(headers)
}

/// The newest archived master block up to `max_height` that is known to be on the indexed chain.
/// Below a recovery, the archive may hold a branch that it abandoned.
async fn find_common_block(
    database: &Arc<Database>,
    history: &History,
    max_height: u64,
) -> Result<Option<Arc<ArchivedMasterBlock>>> {
    let read_block = async |height| {
        history
            .reader()
            .read_master_block(height)
            .await
            .ok()
            .flatten()
    };
    let newest = read_block(max_height).await;
    let restart_epoch = history.verifier().latest_restart_epoch().number();
    if (newest.as_ref()).is_some_and(|block| block.summary.epoch >= restart_epoch) {
        return Ok(newest);
    }
    let (mut heights, mut common) = (1..max_height + 1, None);
    while !heights.is_empty() {
        let middle = heights.start.midpoint(heights.end);
        let job = database.run_job(move |reader| reader.find_master_block(middle + 1));
        let indexed = match job.await {
            Err(error) if error.is_rebuilding() => return Ok(common),
            result => result?,
        };
        let Some(indexed) = indexed.map(|block| block.proven.summary) else {
            heights.start = middle + 1;
            continue;
        };
        match read_block(indexed.height)
            .await
            .filter(|block| block.summary == indexed)
        {
            Some(block) => (heights.start, common) = (middle + 1, Some(block)),
            None => heights.end = indexed.height,
        }
    }
    Ok(common)
}

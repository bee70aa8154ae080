//! Two LSM trees without a journal, and the checkpoints that make them durable.
//!
//! A checkpoint writes the tip to `index`, seals both memtables, and flushes `content` before
//! `index`. A flush syncs new files and then renames one, so a power loss leaves either checkpoint.

mod manifest;

use std::{
    path::Path,
    sync::{Arc, Mutex, PoisonError},
};

use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, DescriptorTable, SeqNo,
    SequenceNumberCounter, Slice,
    compaction::{CompactionFilter, Factory, ItemAccessor, Leveled, Verdict, filter::Context},
    config::{BlockSizePolicy, CompressionPolicy, FilterPolicy},
};
use rubicon_api::Code;
use rubicon_master::FinalityVerifier;
use rubicon_types::{ApprovedEpochStart, decode, encode};
use tokio::sync::{SetOnce, watch};

pub(crate) use self::manifest::verify_manifest;
use crate::{
    IndexerError,
    error::Result,
    keys::{
        REFERENCE_HEIGHT_KEY, REFERENCE_TAG, TIP_DETAILS_KEY, TIP_KEY, encode_master_key,
        locate_index_row,
    },
    reader::Reader,
    rows::{ReferenceRow, decode_row},
    tip::{GapDetails, Tip},
};

const FORMAT_VERSION: u32 = 2;
const CACHE_BYTES: u64 = 128 << 20;
const MAX_OPEN_FILES: usize = 512;
/// No reader needs an older version of a row.
pub(crate) const LATEST: SeqNo = SeqNo::MAX;

pub(crate) type Row = (Slice, Slice);

pub(crate) struct Database {
    pub index: AnyTree,
    pub content: AnyTree,
    pub tip: watch::Sender<Arc<Tip>>,
    /// Knows the epoch of every indexed block, because each checkpoint stores its epoch starts.
    pub verifier: FinalityVerifier,
    /// The first damage that a read found.
    pub damage: SetOnce<String>,
    /// Whether a release up to 0.5.0, which stored no other shards' references, indexed a part of the shards.
    pub lacks_references: bool,
    sequence_numbers: SequenceNumberCounter,
    expiry: Arc<Expiry>,
}

impl Database {
    /// Opens the database in `directory`, or creates it with `empty_tip`.
    pub fn open(directory: &Path, empty_tip: Tip, verifier: FinalityVerifier) -> Result<Self> {
        for name in ["index", "content"] {
            verify_manifest(&directory.join(name)).map_err(IndexerError::from_read_error)?;
        }
        let sequence_numbers = SequenceNumberCounter::default();
        let cache = Arc::new(Cache::with_capacity_bytes(CACHE_BYTES));
        let files = Arc::new(DescriptorTable::new(MAX_OPEN_FILES));
        let configure = |name: &str, block_bytes: u32| {
            Config::new(
                directory.join(name),
                sequence_numbers.clone(),
                SequenceNumberCounter::default(),
            )
            .use_cache(cache.clone())
            .use_descriptor_table(Some(files.clone()))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
            .data_block_size_policy(BlockSizePolicy::all(block_bytes))
        };
        let expiry = Arc::new(Expiry(Mutex::new(Arc::new(empty_tip.clone()))));
        let index = configure("index", 4 << 10)
            .with_compaction_filter_factory(Some(expiry.clone()))
            .open()?;
        // A content key that is read always exists.
        let content = configure("content", 8 << 10)
            .filter_policy(FilterPolicy::disabled())
            .open()?;
        let highest = index
            .get_highest_persisted_seqno()
            .max(content.get_highest_persisted_seqno());
        sequence_numbers.set(highest.map_or(1, |highest| highest + 1));
        let chain_id = empty_tip.chain_id;
        let mut tip = match index.get(TIP_KEY, LATEST)? {
            Some(bytes) => decode_tip(&bytes)?,
            None => empty_tip,
        };
        let details = index.get(TIP_DETAILS_KEY, LATEST)?;
        let details: Option<(GapDetails, Vec<ApprovedEpochStart>)> =
            details.as_deref().map(decode_tip).transpose()?;
        let (gap_details, starts) = details.unzip();
        tip.set_gap_details(gap_details);
        if let Some(starts) = starts.filter(|_| tip.chain_id == chain_id) {
            (verifier.add_epoch_starts(&starts))
                .map_err(|error| IndexerError::Damaged(error.to_string()))?;
        }
        let reference_row = index.get(REFERENCE_HEIGHT_KEY, LATEST)?;
        let reference_height = reference_row.as_deref().map_or(Ok(0), decode_row::<u64>)?;
        let database = Self {
            lacks_references: tip.shards.len() < tip.shard_count.into()
                && reference_height < tip.get_master_height(),
            verifier,
            index,
            content,
            tip: watch::Sender::new(Arc::new(tip)),
            damage: SetOnce::new(),
            sequence_numbers,
            expiry,
        };
        // A tree that has lost all of its files opens as an empty one.
        database.read(|reader| reader.check_newest_blocks())?;
        Ok(database)
    }

    pub fn get_tip(&self) -> Arc<Tip> {
        self.tip.borrow().clone()
    }

    /// Whether a recovery has dropped the newest indexed master block.
    pub fn is_dropped(&self) -> bool {
        (self.get_tip().get_summary()).is_some_and(|summary| self.verifier.is_dropped(summary))
    }

    pub fn update_tip(&self, update: impl FnOnce(&mut Tip)) {
        self.tip.send_modify(|tip| update(Arc::make_mut(tip)));
    }

    /// Calls `read` with a reader of the current tip, and reports the damage that it finds.
    fn read<T>(&self, read: impl FnOnce(&mut Reader<'_>) -> Result<T>) -> Result<T> {
        let tip = self.get_tip();
        let result = read(&mut Reader::new(self, &tip));
        if self.expiry.has_passed(&tip) {
            let message = "the retention window moved during the read";
            return Err(IndexerError::new_request(Code::Unavailable, message));
        }
        if let Err(IndexerError::Damaged(reason)) = &result {
            let _ = self.damage.set(reason.clone());
        }
        result
    }

    /// Calls `job` with a reader of the current tip, on a thread that may block.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&mut Reader<'_>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let database = self.clone();
        tokio::task::spawn_blocking(move || database.read(job)).await?
    }

    /// Adds `rows` to `tree`, which is `index` or `content`.
    pub fn insert_rows(&self, tree: &AnyTree, mut rows: Vec<Row>) {
        // Inserting in key order keeps the memtable's search path in the cache.
        rows.sort_unstable_by(|left, right| left.0[..].cmp(&right.0[..]));
        let sequence_number = self.sequence_numbers.next();
        for (key, value) in rows {
            tree.insert(key, value, sequence_number);
        }
    }

    /// The size of the rows that no checkpoint includes yet.
    pub fn count_unsealed_bytes(&self) -> u64 {
        self.index.active_memtable().size() + self.content.active_memtable().size()
    }

    /// Starts a checkpoint, and returns its tip. No block above the tip may have any row yet.
    pub fn seal_checkpoint(&self) -> Arc<Tip> {
        let tip = self.get_tip();
        let row = (TIP_KEY.into(), encode(&(FORMAT_VERSION, &tip)).into());
        let details = encode(&(
            FORMAT_VERSION,
            tip.get_gap_details(),
            self.verifier.list_epoch_starts(),
        ));
        let reference_height = match self.lacks_references {
            true => 0,
            false => tip.get_master_height(),
        };
        let height_row = (
            REFERENCE_HEIGHT_KEY.into(),
            encode(&reference_height).into(),
        );
        self.insert_rows(
            &self.index,
            vec![row, height_row, (TIP_DETAILS_KEY.into(), details.into())],
        );
        self.content.rotate_memtable();
        self.index.rotate_memtable();
        tip
    }

    /// Makes the sealed checkpoint durable. The next one must not be sealed before this returns.
    pub fn flush_checkpoint(&self) -> Result<()> {
        for tree in [&self.content, &self.index] {
            (tree.flush(&tree.get_flush_lock(), LATEST)).map_err(IndexerError::from_flush_error)?;
        }
        Ok(())
    }

    /// Compacts both trees until they need no more, deleting what has expired in the durable `tip`.
    pub fn compact_trees(&self, tip: Arc<Tip>) -> Result<()> {
        let first_key = encode_master_key(tip.first_master_height);
        self.expiry.set_tip(tip);
        self.content.drop_range(..first_key)?;
        for tree in [&self.content, &self.index] {
            let count_tables =
                || Vec::from_iter((0..).map_while(|level| tree.level_table_count(level)));
            let mut table_counts = Vec::new();
            while table_counts != count_tables() {
                table_counts = count_tables();
                tree.compact(Arc::new(Leveled::default()), LATEST)?;
            }
        }
        Ok(())
    }
}

fn decode_tip<T: borsh::BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    match bytes.strip_prefix(&FORMAT_VERSION.to_le_bytes()) {
        Some(tip) => decode_row(tip),
        None => Err(IndexerError::Damaged(format!(
            "its format version is not {FORMAT_VERSION}"
        ))),
    }
}

/// The tip whose expired rows compaction deletes.
struct Expiry(Mutex<Arc<Tip>>);

impl Expiry {
    fn get_tip(&self) -> Arc<Tip> {
        self.0
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .clone()
    }

    fn set_tip(&self, tip: Arc<Tip>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = tip;
    }

    /// Whether rows that `tip` retains may have been deleted.
    fn has_passed(&self, tip: &Tip) -> bool {
        let expired = self.get_tip();
        let mut shards = expired.shards.values().zip(tip.shards.values());
        shards.any(|(expired, shard)| expired.expired_height > shard.expired_height)
    }
}

impl Factory for Expiry {
    fn name(&self) -> &str {
        "expiry"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(ExpiryFilter(self.get_tip()))
    }
}

struct ExpiryFilter(Arc<Tip>);

impl CompactionFilter for ExpiryFilter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        let (tip, value) = (&self.0, item.value()?);
        let is_expired = match item.key()[..] {
            [REFERENCE_TAG, ..] => decode::<ReferenceRow<'_>>(&value)
                .is_ok_and(|row| tip.get_time_ms().saturating_sub(row.time_ms) > tip.retention_ms),
            _ => locate_index_row(item.key(), &value).is_some_and(|(shard, location)| {
                (tip.shards.get(&shard)).is_some_and(|tip| location.height() <= tip.expired_height)
            }),
        };
        Ok(if is_expired {
            Verdict::Destroy
        } else {
            Verdict::Keep
        })
    }
}

#[cfg(test)]
mod tests;

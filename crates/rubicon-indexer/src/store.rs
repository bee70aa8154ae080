//! The history database: its keyspaces, its atomic commits and its tip.

use std::{path::Path, sync::Arc};

use bytes::Bytes;
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode,
    config::{BlockSizePolicy, CompressionPolicy, FilterPolicy},
};
use rubicon_types::{DecodeError, Hash, decode, encode};
use tokio::sync::watch;

use crate::{
    IndexerError,
    error::Result,
    ingest::BlockRows,
    schema::{FORMAT_VERSION, RowCounts, Tip, encode_block_key},
};

const CACHE_BYTES: u64 = 128 << 20;
const WORKER_THREAD_COUNT: usize = 4;
const FORMAT_KEY: &str = "format";
const TIP_KEY: &str = "tip";
const ROW_COUNTS_KEY: &str = "row_counts";

/// A master block and some or all of its shard blocks.
pub(crate) struct Commit {
    pub master_height: u64,
    /// The encoded `FinalMasterBlock`, unless it is stored.
    pub master_block: Option<Bytes>,
    pub blocks: Vec<BlockRows>,
    /// The new [`Tip::master_height`].
    pub complete_master_height: u64,
    pub gaps: Vec<(u64, u64)>,
}

/// Rows are only ever added, and the tip is published after them. So a reader that ignores
/// whatever is above one tip sees a prefix of each shard.
pub(crate) struct Store {
    database: Database,
    summary: Keyspace,
    pub blocks: Keyspace,
    pub content: Keyspace,
    pub payments: Keyspace,
    pub slots: Keyspace,
    pub tip: watch::Sender<Arc<Tip>>,
}

impl Store {
    /// Opens or creates the database in `directory`, and locks it.
    pub fn open(directory: &Path, chain_id: &Hash, shard_count: u8) -> Result<Self> {
        // Keys, hashes and signatures do not compress.
        let database = Database::builder(directory)
            .cache_size(CACHE_BYTES)
            .worker_threads(WORKER_THREAD_COUNT)
            .journal_compression(CompressionType::None)
            .open()?;
        let summary = database.keyspace("summary", KeyspaceCreateOptions::default)?;
        match summary.get(FORMAT_KEY)? {
            Some(bytes) => check_format(&bytes, chain_id)?,
            None => {
                summary.insert(FORMAT_KEY, encode(&(FORMAT_VERSION, chain_id)))?;
                database.persist(PersistMode::SyncAll)?;
            }
        }
        let tip = match summary.get(TIP_KEY)? {
            Some(bytes) => decode(&bytes)?,
            None => Tip {
                heights: vec![0; shard_count.into()],
                ..Tip::default()
            },
        };
        // Indexes are read by prefix and content keys always exist, so filters would not help.
        let create_options = |block_bytes: u32| {
            KeyspaceCreateOptions::default()
                .filter_policy(FilterPolicy::disabled())
                .data_block_compression_policy(CompressionPolicy::disabled())
                .data_block_size_policy(BlockSizePolicy::all(block_bytes))
        };
        // fjall discards a keyspace that has lost its `current` file.
        let has_commits = summary.contains_key(TIP_KEY)?;
        let open_keyspace = |name: &str, options: KeyspaceCreateOptions| -> Result<Keyspace> {
            if has_commits && !database.keyspace_exists(name) {
                return Err(DecodeError(format!("keyspace {name} is missing")).into());
            }
            Ok(database.keyspace(name, || options)?)
        };
        let store = Self {
            blocks: open_keyspace("blocks", KeyspaceCreateOptions::default())?,
            content: open_keyspace("content", create_options(16 << 10))?,
            payments: open_keyspace("payments", create_options(8 << 10))?,
            slots: open_keyspace("slots", create_options(8 << 10))?,
            tip: watch::Sender::new(Arc::new(tip)),
            summary,
            database,
        };
        store.check_row_counts()?;
        Ok(store)
    }

    /// Fails unless the keyspaces hold the rows of exactly the commits up to the tip.
    ///
    /// fjall recovers from a deleted or truncated journal without an error. It flushes each
    /// keyspace on its own, so the rows of any commit can then be missing under a newer tip.
    fn check_row_counts(&self) -> Result<()> {
        let (tip, found) = (self.get_tip(), self.count_rows());
        let expected = match self.read_row_counts()? {
            Some((counted_tip, counts)) if counted_tip == *tip => counts,
            _ if !self.summary.contains_key(TIP_KEY)? => RowCounts::default(),
            // Version 0.2.0, which does not count rows, wrote the tip.
            _ => found,
        };
        if found != expected {
            return Err(DecodeError(format!(
                "keyspaces blocks, payments and slots have {found:?} rows; expected {expected:?}"
            ))
            .into());
        }
        let counts = encode(&(&*tip, found));
        Ok(self.summary.insert(ROW_COUNTS_KEY, counts)?)
    }

    /// `approximate_len` reads only metadata, and is exact because no key is written twice. It
    /// counts a memtable twice if its flush ends during the call, hence the minimum.
    fn count_rows(&self) -> RowCounts {
        [&self.blocks, &self.payments, &self.slots].map(|keyspace| {
            let counts = (0..3).map(|_| keyspace.approximate_len() as u64);
            counts.fold(u64::MAX, u64::min)
        })
    }

    fn read_row_counts(&self) -> Result<Option<(Tip, RowCounts)>> {
        let bytes = self.summary.get(ROW_COUNTS_KEY)?;
        Ok(bytes.map(|bytes| decode(&bytes)).transpose()?)
    }

    pub fn get_tip(&self) -> Arc<Tip> {
        self.tip.borrow().clone()
    }

    /// The encoded `FinalMasterBlock` at `height`, if it is stored.
    pub fn get_master_bytes(&self, height: u64) -> Result<Option<Bytes>> {
        Ok(self
            .content
            .get(height.to_be_bytes())?
            .map(Bytes::from_owner))
    }

    /// Writes `commit` atomically and durably, then publishes the new tip. One thread calls it.
    pub fn write_commit(&self, commit: Commit) -> Result<()> {
        let mut tip = Tip {
            master_height: commit.complete_master_height,
            gaps: commit.gaps,
            heights: self.get_tip().heights.clone(),
        };
        let mut batch = self
            .database
            .batch()
            .durability(Some(PersistMode::SyncData));
        if let Some(bytes) = commit.master_block {
            batch.insert(
                &self.content,
                commit.master_height.to_be_bytes(),
                &bytes[..],
            );
        }
        let (_, [mut block_count, mut payment_count, mut slot_count]) =
            self.read_row_counts()?.unwrap_or_default();
        let (mut payment_keys, mut slot_value) = (Vec::new(), Vec::new());
        for rows in commit.blocks {
            block_count += 1;
            payment_count += rows.payment_keys.len() as u64;
            slot_count += rows.slots.len() as u64;
            let header = &rows.block.header;
            tip.heights[header.shard.index()] = header.height;
            batch.insert(
                &self.blocks,
                encode_block_key(header.shard, header.height),
                encode(&rows.block),
            );
            rows.content
                .into_iter()
                .for_each(|(key, value)| batch.insert(&self.content, key, value));
            for (key, slot) in rows.slots {
                slot_value.clear();
                slot.write_to(&mut slot_value);
                batch.insert(&self.slots, key, slot_value.as_slice());
            }
            payment_keys.extend(rows.payment_keys);
        }
        // Inserting in key order keeps the memtable's search path in the cache.
        payment_keys.sort_unstable_by_key(|key| {
            key.first_chunk().map(|prefix| u64::from_be_bytes(*prefix))
        });
        metrics::counter!("rubicon_indexer_payments_total").increment(payment_keys.len() as u64);
        payment_keys
            .into_iter()
            .for_each(|key| batch.insert(&self.payments, key, []));
        batch.insert(&self.summary, TIP_KEY, encode(&tip));
        let counts: RowCounts = [block_count, payment_count, slot_count];
        batch.insert(&self.summary, ROW_COUNTS_KEY, encode(&(&tip, counts)));
        batch.commit()?;
        metrics::gauge!("rubicon_indexer_master_height").set(tip.master_height as f64);
        metrics::gauge!("rubicon_indexer_gaps").set(tip.gaps.len() as f64);
        self.tip.send_replace(Arc::new(tip));
        Ok(())
    }
}

fn check_format(bytes: &[u8], chain_id: &Hash) -> Result<()> {
    let check = |name, found: String, expected: String| match found == expected {
        true => Ok(()),
        false => Err(IndexerError::Incompatible {
            name,
            found,
            expected,
        }),
    };
    let mut reader = rubicon_types::ByteReader::new(bytes);
    check(
        "format version",
        reader.read_u32()?.to_string(),
        FORMAT_VERSION.to_string(),
    )?;
    check(
        "chain id",
        Hash(*reader.read_array()?).to_string(),
        chain_id.to_string(),
    )
}

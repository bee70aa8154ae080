//! One shard's records in the process's log, and their index.
//!
//! | Kind | Key | Payload |
//! |---|---|---|
//! | 16, batch | batch hash | The application's compact form |
//! | 17, block | height, header hash | [`BlockBody`] |
//! | 18, finality | height, header hash | [`Finality`] |
//! | 19, slice | height, destination in the hash's first byte | [`ProvenSlice`] |
//! | 23, inbound slice | height and header hash of the source block | The slice's encoding |
//!
//! A block record is the one commit record of a block; its batches precede it in the log. Only a
//! finality record makes a block visible, so an abandoned block needs no clean-up. A record that
//! fails its checksum leaves the index, and is then fetched from peers like any missing one.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_engine::Application;
use rubicon_shard::Finality;
use rubicon_store::{Location, RecordKey, Store, StoreError};
use rubicon_types::{Hash, Header, MAX_UNFINALIZED_BLOCKS, ShardId, Slice, decode, encode};

use crate::{
    prepared_block::PreparedBlock,
    protocol::{BatchPrefix, BlockBody, ProvenSlice},
};

/// While more than this waits for the disk, batches are not logged early and finality waits.
pub(crate) const MAX_UNWRITTEN_BYTES: u64 = 128 << 20;

/// A batch is old once this many blocks have become final since it was stored.
const LIVE_BATCH_BLOCKS: usize = MAX_UNFINALIZED_BLOCKS + 2;

const MAX_RECENT_BATCHES: usize = 1024;

const BATCH_KIND: u8 = 16;
const BLOCK_KIND: u8 = 17;
const FINALITY_KIND: u8 = 18;
const SLICE_KIND: u8 = 19;
/// An empty record of the whole process: it gave up unarchived blocks at the key's master height.
pub(crate) const RELEASE_KIND: u8 = 20;
/// An empty record: every block of the key's chain up to its height was acknowledged or stored.
/// The key's hash starts with the shard's floor, as `master_height:u64 1:u8`.
pub(crate) const COVERAGE_KIND: u8 = 21;
/// An empty record: the process keeps every block above the key's master height, in the segments
/// from the one whose number starts the key's hash.
pub(crate) const FLOOR_KIND: u8 = 22;
const INBOUND_SLICE_KIND: u8 = 23;

/// Kind, height and hash.
type Key = (u8, u64, Hash);

#[derive(Default)]
struct Index {
    locations: BTreeMap<Key, Location>,
    /// Records below this segment are about to be pruned, and do not count as stored.
    first_kept_segment: u64,
    /// For each block that no archiver has acknowledged, by height and hash: the oldest segment
    /// with a part of it. `None` if the topology has no archiver.
    unarchived: Option<BTreeMap<(u64, Hash), u64>>,
    /// The batches that are not old, each with the number of blocks that became final after it.
    live_batches: BTreeMap<Hash, usize>,
    /// The last batches that were stored before their blocks, oldest first.
    recent_batches: VecDeque<BatchPrefix>,
}

pub(crate) struct ShardLog {
    store: Store,
    shard: ShardId,
    index: Mutex<Index>,
}

impl ShardLog {
    pub fn new(store: Store, shard: ShardId, records: &[(RecordKey, Location)]) -> Self {
        let locations = records
            .iter()
            .filter(|(key, _)| {
                key.shard == shard.0
                    && matches!(key.kind, BATCH_KIND..=SLICE_KIND | INBOUND_SLICE_KIND)
            })
            .map(|(key, location)| ((key.kind, key.height, key.hash), *location))
            .collect();
        Self {
            store,
            shard,
            index: Mutex::new(Index {
                locations,
                ..Index::default()
            }),
        }
    }

    /// Starts to track the unarchived blocks. The batches of a stored one may be in any segment.
    pub fn track_unarchived_blocks(&self) {
        let blocks = self.list_blocks_from(0).into_iter().map(|block| (block, 0));
        self.index.lock().unarchived = Some(blocks.collect());
    }

    /// Stops tracking the blocks up to `height`.
    pub fn release_blocks(&self, height: u64) {
        if let Some(unarchived) = &mut self.index.lock().unarchived {
            *unarchived = unarchived.split_off(&(height.saturating_add(1), Hash::ZERO));
        }
    }

    /// The oldest segment with a part of an unarchived block up to `height`.
    pub fn find_unarchived_segment(&self, height: u64) -> Option<u64> {
        let index = self.index.lock();
        let blocks = index.unarchived.as_ref()?.range(..(height + 1, Hash::ZERO));
        blocks.map(|(_, segment)| *segment).min()
    }

    /// The lowest height of an unarchived block with a part below `segment`.
    pub fn find_unarchived_height(&self, segment: u64) -> Option<u64> {
        let index = self.index.lock();
        let mut blocks = index.unarchived.as_ref()?.iter();
        blocks
            .find_map(|((height, _), first_segment)| (*first_segment < segment).then_some(*height))
    }

    /// The oldest segment with a finality record of the last `block_count` final blocks. It is 0 if
    /// the log has fewer, because earlier segments then hold parts of the first one.
    pub fn find_recent_segment(&self, block_count: usize) -> Option<u64> {
        let index = self.index.lock();
        let keys = (FINALITY_KIND, 0, Hash::ZERO)..(FINALITY_KIND + 1, 0, Hash::ZERO);
        let records = index.locations.range(keys).rev().take(block_count);
        let segments = Vec::from_iter(records.map(|(_, location)| location.segment));
        let first_segment = segments.iter().copied().min()?;
        Some(if segments.len() < block_count {
            0
        } else {
            first_segment
        })
    }

    /// Stores a batch of a block that is not final yet.
    pub fn store_batch(&self, hash: Hash, bytes: &Bytes) {
        self.append_once((BATCH_KIND, 0, hash), || bytes.clone());
        let mut index = self.index.lock();
        index.live_batches.insert(hash, 0);
        if index.recent_batches.len() == MAX_RECENT_BATCHES {
            index.recent_batches.pop_front();
        }
        index.recent_batches.push_back(BatchPrefix::from(&hash));
    }

    /// The last batches of [`Self::store_batch`].
    pub fn list_recent_batches(&self) -> Vec<BatchPrefix> {
        Vec::from_iter(self.index.lock().recent_batches.iter().copied())
    }

    /// Whether one of `hashes` is in the log, and too old for a current replica to need it.
    pub fn has_old_batch(&self, hashes: &[Hash]) -> bool {
        let index = self.index.lock();
        hashes.iter().any(|hash| {
            !index.live_batches.contains_key(hash)
                && index.locations.contains_key(&(BATCH_KIND, 0, *hash))
        })
    }

    /// Appends whichever of the block's records are not yet in the log.
    pub fn store_block(&self, prepared: &PreparedBlock<impl Application>) {
        for batch in &prepared.batches {
            self.append_once((BATCH_KIND, 0, batch.hash), || batch.bytes.clone());
        }
        let (height, hash) = (prepared.block.header.height, prepared.hash);
        self.append_once((BLOCK_KIND, height, hash), || {
            encode(&prepared.to_body()).into()
        });
        self.track_block(
            height,
            hash,
            prepared.batches.iter().map(|batch| batch.hash),
        );
    }

    /// Appends again whichever of the block's records the next pruning drops. It decodes no batch,
    /// so it also works for a block above the state.
    pub async fn copy_block(&self, height: u64, hash: Hash) -> Option<()> {
        let (body, batches) = self.read_block(height, hash).await?;
        let finality_key = (FINALITY_KIND, height, hash);
        let finality = self.read_payload(finality_key).await;
        self.store_encoded_block(height, hash, body, batches);
        if let Some(finality) = finality {
            self.append_once(finality_key, || finality);
        }
        Some(())
    }

    /// Like [`Self::store_block`], for `batches` that have not been decoded.
    pub fn store_encoded_block(
        &self,
        height: u64,
        hash: Hash,
        body: BlockBody,
        batches: Vec<Bytes>,
    ) {
        for (hash, bytes) in body.batch_hashes.iter().zip(batches) {
            self.append_once((BATCH_KIND, 0, *hash), || bytes);
        }
        self.append_once((BLOCK_KIND, height, hash), || encode(&body).into());
        self.track_block(height, hash, body.batch_hashes.into_iter());
    }

    /// Stores the block in place of an unreadable copy. That may list other batches, because a
    /// header does not commit to them.
    pub fn replace_block(&self, prepared: &PreparedBlock<impl Application>) {
        let key = (BLOCK_KIND, prepared.block.header.height, prepared.hash);
        self.index.lock().locations.remove(&key);
        self.store_block(prepared);
    }

    fn track_block(&self, height: u64, hash: Hash, batch_hashes: impl Iterator<Item = Hash>) {
        let Index {
            locations,
            unarchived,
            ..
        } = &mut *self.index.lock();
        if let Some(unarchived) = unarchived {
            let batch_keys = batch_hashes.map(|hash| (BATCH_KIND, 0, hash));
            let keys = batch_keys.chain([(BLOCK_KIND, height, hash)]);
            let segments = keys.filter_map(|key| Some(locations.get(&key)?.segment));
            unarchived.insert((height, hash), segments.min().unwrap_or(0));
        }
    }

    /// Stores the block as final. No sync is needed: the master chain tells a restarted replica again.
    pub fn store_final_block(
        &self,
        prepared: &PreparedBlock<impl Application>,
        finality: &Finality,
    ) {
        self.store_block(prepared);
        self.append_once(
            (FINALITY_KIND, prepared.block.header.height, prepared.hash),
            || encode(finality).into(),
        );
        self.index.lock().live_batches.retain(|_, block_count| {
            *block_count += 1;
            *block_count < LIVE_BATCH_BLOCKS
        });
    }

    pub fn store_slice(&self, height: u64, destination: ShardId, slice: &ProvenSlice) {
        self.append_once(create_slice_key(height, destination), || {
            encode(slice).into()
        });
    }

    /// Stores this shard's verified slice of the block with the header `source`.
    pub fn store_inbound_slice(&self, source: &Header, slice: &Slice) {
        let key = (INBOUND_SLICE_KIND, source.height, source.hash());
        self.append_once(key, || slice.as_bytes().clone());
    }

    pub async fn read_inbound_slice(&self, source: &Header) -> Option<Slice> {
        let key = (INBOUND_SLICE_KIND, source.height, source.hash());
        Slice::decode(self.read_payload(key).await?).ok()
    }

    pub async fn read_encoded_batch(&self, hash: &Hash) -> Option<Bytes> {
        self.read_payload((BATCH_KIND, 0, *hash)).await
    }

    /// The body and the encoded batches of a block.
    pub async fn read_block(&self, height: u64, hash: Hash) -> Option<(BlockBody, Vec<Bytes>)> {
        let body = self.read_body(height, hash).await?;
        let mut batches = Vec::new();
        for hash in &body.batch_hashes {
            batches.push(self.read_encoded_batch(hash).await?);
        }
        Some((body, batches))
    }

    pub async fn read_body(&self, height: u64, hash: Hash) -> Option<BlockBody> {
        self.read_value((BLOCK_KIND, height, hash)).await
    }

    pub fn get_final_hash(&self, height: u64) -> Option<Hash> {
        let index = self.index.lock();
        let (key, _) = index
            .locations
            .range((FINALITY_KIND, height, Hash::ZERO)..)
            .next()?;
        ((key.0, key.1) == (FINALITY_KIND, height)).then_some(key.2)
    }

    /// The hash and finality of the final block at `height`.
    pub async fn read_finality(&self, height: u64) -> Option<(Hash, Finality)> {
        let hash = self.get_final_hash(height)?;
        Some((hash, self.read_value((FINALITY_KIND, height, hash)).await?))
    }

    pub async fn read_slice(&self, height: u64, destination: ShardId) -> Option<ProvenSlice> {
        self.read_value(create_slice_key(height, destination)).await
    }

    /// Whether the slice has a record of its own that the next pruning keeps.
    pub fn is_slice_retained(&self, height: u64, destination: ShardId) -> bool {
        self.index
            .lock()
            .is_retained(&create_slice_key(height, destination))
    }

    /// Whether the next pruning keeps the block with all of its batches and its finality record.
    /// An earlier pruning may have copied the block past that record.
    pub async fn is_block_retained(&self, height: u64, hash: Hash) -> bool {
        let Some(body) = self.read_body(height, hash).await else {
            return false;
        };
        let index = self.index.lock();
        let finality_key = (FINALITY_KIND, height, hash);
        index.is_retained(&(BLOCK_KIND, height, hash))
            && (index.is_retained(&finality_key) || !index.locations.contains_key(&finality_key))
            && body
                .batch_hashes
                .iter()
                .all(|hash| index.is_retained(&(BATCH_KIND, 0, *hash)))
    }

    /// Like [`Self::is_block_retained`], for the final block at `height`.
    pub async fn is_final_block_retained(&self, height: u64) -> bool {
        match self.read_finality(height).await {
            Some((hash, _)) => self.is_block_retained(height, hash).await,
            None => false,
        }
    }

    /// Appends again every block and slice at `heights` that the next pruning drops.
    pub async fn copy_records(&self, heights: Range<u64>) {
        let is_selected =
            |key: &&Key| matches!(key.0, BLOCK_KIND | SLICE_KIND) && heights.contains(&key.1);
        let keys = Vec::from_iter(
            self.index
                .lock()
                .locations
                .keys()
                .filter(is_selected)
                .copied(),
        );
        for key in keys {
            if key.0 == BLOCK_KIND {
                self.copy_block(key.1, key.2).await;
            } else if let Some(payload) = self.read_payload(key).await {
                self.append_once(key, || payload);
            }
        }
    }

    /// Whether the log has a block at `height`, final or not.
    pub fn has_block_at(&self, height: u64) -> bool {
        let keys = (BLOCK_KIND, height, Hash::ZERO)..(BLOCK_KIND, height + 1, Hash::ZERO);
        self.index.lock().locations.range(keys).next().is_some()
    }

    /// Whether the log has the final block at `height`, unless it has damage that no read has found yet.
    pub fn has_final_block(&self, height: u64) -> bool {
        (self.get_final_hash(height)).is_some_and(|hash| {
            self.index
                .lock()
                .locations
                .contains_key(&(BLOCK_KIND, height, hash))
        })
    }

    /// The stored blocks from `height` upwards, final or not.
    pub fn list_blocks_from(&self, height: u64) -> Vec<(u64, Hash)> {
        let index = self.index.lock();
        let keys = index
            .locations
            .range((BLOCK_KIND, height, Hash::ZERO)..(BLOCK_KIND + 1, 0, Hash::ZERO));
        keys.map(|(key, _)| (key.1, key.2)).collect()
    }

    /// From now on, storing a record whose copy is below `segment` appends it again.
    pub fn start_pruning(&self, segment: u64) {
        self.index.lock().first_kept_segment = segment;
    }

    /// Forgets the records below the segment of [`Self::start_pruning`].
    pub fn finish_pruning(&self) {
        let Index {
            locations,
            first_kept_segment,
            live_batches,
            ..
        } = &mut *self.index.lock();
        locations.retain(|_, location| location.segment >= *first_kept_segment);
        live_batches.retain(|hash, _| locations.contains_key(&(BATCH_KIND, 0, *hash)));
    }

    fn append_once(&self, key: Key, get_payload: impl FnOnce() -> Bytes) {
        let mut index = self.index.lock();
        if !index.is_retained(&key) {
            let record_key = RecordKey {
                kind: key.0,
                shard: self.shard.0,
                height: key.1,
                hash: key.2,
            };
            index
                .locations
                .insert(key, self.store.append(record_key, get_payload()));
        }
    }

    async fn read_value<T: BorshDeserialize>(&self, key: Key) -> Option<T> {
        decode(&self.read_payload(key).await?).ok()
    }

    async fn read_payload(&self, key: Key) -> Option<Bytes> {
        let location = *self.index.lock().locations.get(&key)?;
        let error = match self.store.read(location).await {
            Ok(payload) => return Some(payload),
            Err(error) => error,
        };
        if !matches!(error, StoreError::Pruned { .. }) {
            tracing::warn!(shard = self.shard.0, kind = key.0, height = key.1, %error, "unreadable record");
        }
        let mut index = self.index.lock();
        if index.locations.get(&key) == Some(&location) {
            index.locations.remove(&key);
        }
        None
    }
}

impl Index {
    fn is_retained(&self, key: &Key) -> bool {
        self.locations
            .get(key)
            .is_some_and(|location| location.segment >= self.first_kept_segment)
    }
}

fn create_slice_key(height: u64, destination: ShardId) -> Key {
    let mut hash = Hash::ZERO;
    hash.0[0] = destination.0;
    (SLICE_KIND, height, hash)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rubicon_runtime::{SimulatedProcess, simulate};
    use rubicon_store::{MemoryDisk, StoreConfig};

    use super::*;

    #[test]
    fn block_is_not_kept_without_its_finality_record() {
        simulate(1, |context| async move {
            let runtime = SimulatedProcess::start(&context).runtime();
            let config = StoreConfig {
                budget_bytes: 1 << 20,
                ..StoreConfig::default()
            };
            let (store, _) =
                Store::open(runtime, Arc::new(MemoryDisk::new(1)), Hash::ZERO, config).unwrap();
            let log = ShardLog::new(store.clone(), ShardId(0), &[]);
            // The order that a pruning leaves when it copies only the block.
            log.append_once((FINALITY_KIND, 1, Hash::ZERO), Bytes::new);
            log.append_once((BATCH_KIND, 0, Hash::ZERO), || vec![0; 100_000].into());
            let body = BlockBody {
                batch_hashes: Vec::new(),
                record: Vec::new(),
            };
            log.append_once((BLOCK_KIND, 1, Hash::ZERO), || encode(&body).into());
            assert!(log.is_block_retained(1, Hash::ZERO).await);
            log.start_pruning(store.current_segment());
            assert!(log.index.lock().is_retained(&(BLOCK_KIND, 1, Hash::ZERO)));
            assert!(!log.is_block_retained(1, Hash::ZERO).await);
        });
    }
}

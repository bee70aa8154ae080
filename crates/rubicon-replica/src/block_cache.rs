//! The final blocks that stay in memory: the newest ones, and the last ones decoded from the log.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use rubicon_engine::{Application, Block};
use rubicon_shard::Finality;
use rubicon_types::{Header, QueueDiff, ShardId, Slice};

use crate::prepared_block::PreparedBlock;

/// A collator's blocks are also read by admission and export; a verifier's only for their slices.
const COLLATOR_RECENT_BLOCKS: usize = 8;
const VERIFIER_RECENT_BLOCKS: usize = 2;
/// The diffs of this many further blocks stay in memory, for destinations that are a little late.
const RECENT_DIFFS: usize = 3;
const DECODED_BLOCKS: usize = 2;

/// A block that the master chain has made final.
pub struct FinalBlock<A: Application> {
    /// The block.
    pub block: Arc<Block<A::Executor>>,
    /// When and where it became final.
    pub finality: Finality,
}

impl<A: Application> FinalBlock<A> {
    pub(crate) fn new(prepared: &PreparedBlock<A>, finality: Finality) -> Arc<Self> {
        Arc::new(Self {
            block: prepared.block.clone(),
            finality,
        })
    }
}

pub(crate) struct BlockCache<A: Application> {
    is_verifier: bool,
    recent: Mutex<VecDeque<Arc<FinalBlock<A>>>>,
    /// By height: the diffs of the last blocks that have left `recent`.
    recent_diffs: Mutex<BTreeMap<u64, QueueDiff>>,
    /// The last block that this replica built, which need not be final.
    built: Mutex<Option<Arc<Block<A::Executor>>>>,
    /// The last blocks read from the log. The lock makes the readers of one block's slices decode it once.
    decoded: tokio::sync::Mutex<VecDeque<Arc<FinalBlock<A>>>>,
}

impl<A: Application> BlockCache<A> {
    pub fn new(is_verifier: bool) -> Self {
        Self {
            is_verifier,
            recent: Mutex::default(),
            recent_diffs: Mutex::default(),
            built: Mutex::default(),
            decoded: Default::default(),
        }
    }

    pub fn insert_recent_block(&self, block: Arc<FinalBlock<A>>) {
        let capacity = match self.is_verifier {
            false => COLLATOR_RECENT_BLOCKS,
            true => VERIFIER_RECENT_BLOCKS,
        };
        // Freed after the lock is released.
        let evicted = push_block(&mut self.recent.lock(), block, capacity);
        if let Some(evicted) = evicted.filter(|_| self.is_verifier) {
            let mut diffs = self.recent_diffs.lock();
            diffs.insert(evicted.block.header.height, evicted.block.diff.clone());
            if diffs.len() > RECENT_DIFFS {
                diffs.pop_first();
            }
        }
        // A decoded block holds its whole diff, which must not stay after its readers have finished.
        let _expired = (self.decoded.try_lock().ok()).and_then(|mut decoded| decoded.pop_front());
    }

    pub fn replace_built_block(&self, block: Arc<Block<A::Executor>>) {
        // Freed after the lock is released.
        let _previous = self.built.lock().replace(block);
    }

    /// The slice for `destination` of the final block with `header`, if that is the last one built here.
    pub fn find_built_slice(&self, header: &Header, destination: ShardId) -> Option<Slice> {
        let built = self.built.lock();
        let diff = &built.as_ref()?.diff;
        let is_same = (diff.root(), diff.destinations()) == (header.diff_root, header.destinations);
        diff.get_slice(destination).filter(|_| is_same).cloned()
    }

    pub fn get_recent_block(&self, height: u64) -> Option<Arc<FinalBlock<A>>> {
        find_block(&self.recent.lock(), height)
    }

    pub fn get_recent_diff(&self, height: u64) -> Option<QueueDiff> {
        self.recent_diffs.lock().get(&height).cloned()
    }

    /// Returns the cached block at `height`, or awaits `decode` and caches its result.
    pub async fn get_or_decode_block(
        &self,
        height: u64,
        decode: impl Future<Output = Option<Arc<FinalBlock<A>>>>,
    ) -> Option<Arc<FinalBlock<A>>> {
        if let Some(block) = self.get_recent_block(height) {
            return Some(block);
        }
        let mut decoded = self.decoded.lock().await;
        if let Some(block) = find_block(&decoded, height) {
            return Some(block);
        }
        let block = decode.await?;
        push_block(&mut decoded, block.clone(), DECODED_BLOCKS);
        Some(block)
    }
}

fn find_block<A: Application>(
    blocks: &VecDeque<Arc<FinalBlock<A>>>,
    height: u64,
) -> Option<Arc<FinalBlock<A>>> {
    blocks
        .iter()
        .rev()
        .find(|entry| entry.block.header.height == height)
        .cloned()
}

fn push_block<A: Application>(
    blocks: &mut VecDeque<Arc<FinalBlock<A>>>,
    block: Arc<FinalBlock<A>>,
    capacity: usize,
) -> Option<Arc<FinalBlock<A>>> {
    blocks.push_back(block);
    (blocks.len() > capacity)
        .then(|| blocks.pop_front())
        .flatten()
}

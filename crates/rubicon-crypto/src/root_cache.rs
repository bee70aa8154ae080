//! Remembers the square roots that decompress public keys, each about a third of a signature's cost.
//!
//! An entry is only a guess: the kernel checks it against the curve equation before every use. So the
//! cache needs no keys and no lock, and a collision or a torn entry costs only time.

use std::sync::{
    OnceLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use crate::{
    Kernel,
    simd::{Row, prefetch},
};

const MAX_SLOT_COUNT: usize = 1 << 23;
const WAY_COUNT: usize = 8;

static SHARED: OnceLock<RootCache> = OnceLock::new();

#[derive(Default)]
#[repr(align(32))]
struct Slot([AtomicU64; 4]);

/// A set-associative table.
pub(crate) struct RootCache {
    /// For each set, one byte of each slot's key, or 0 for an empty slot.
    tags: Box<[AtomicU64]>,
    sets: Box<[[Slot; WAY_COUNT]]>,
}

/// The most keys that the cache holds, in 264 MiB.
pub const MAX_CACHED_KEY_COUNT: usize = MAX_SLOT_COUNT * 2 / 3;

/// Gives this process's batch verifications a cache for about `key_count` public keys, of 50 bytes
/// each, up to [`MAX_CACHED_KEY_COUNT`]. Only the first call has an effect.
pub fn reserve_key_cache(key_count: usize) {
    SHARED.get_or_init(|| RootCache::new((key_count + key_count / 2).clamp(1, MAX_SLOT_COUNT)));
}

/// Enters the public `keys` into the cache of [`reserve_key_cache`], ahead of their first signatures.
pub fn cache_keys(keys: &[[u8; 32]]) {
    if let Some((kernel, cache)) = Kernel::get_default().zip(SHARED.get()) {
        (kernel.cache_roots)(keys, cache);
    }
}

/// The first byte of `tags` that equals `tag`.
#[inline(always)]
fn find_way(tags: u64, tag: u8) -> Option<usize> {
    const LOW_BITS: u64 = u64::MAX / 0xff;
    let difference = tags ^ (LOW_BITS * u64::from(tag));
    let zero_bytes = difference.wrapping_sub(LOW_BITS) & !difference & (LOW_BITS << 7);
    (zero_bytes != 0).then_some(zero_bytes.trailing_zeros() as usize / 8)
}

impl RootCache {
    pub fn new(slot_count: usize) -> Self {
        let set_indexes = 0..slot_count.div_ceil(WAY_COUNT);
        Self {
            tags: set_indexes.clone().map(|_| AtomicU64::new(0)).collect(),
            sets: set_indexes.map(|_| Default::default()).collect(),
        }
    }

    pub fn get_shared() -> Option<&'static Self> {
        SHARED.get()
    }

    /// The index of the set of `key`, and its tag.
    #[inline(always)]
    fn locate_key(&self, key: &Row) -> (usize, u8) {
        // The first bytes of a key may select its shard.
        let hash = u32::from_le_bytes(key.as_chunks().0[5]);
        let set_index = (u64::from(hash) * self.sets.len() as u64) >> 32;
        (set_index as usize, key[24].max(1))
    }

    #[inline(always)]
    fn find_slot(&self, key: &Row) -> Option<&Slot> {
        let (set_index, tag) = self.locate_key(key);
        find_way(self.tags[set_index].load(Relaxed), tag).map(|way| &self.sets[set_index][way])
    }

    /// Starts loading what [`Self::prefetch_root`] reads.
    #[inline(always)]
    pub fn prefetch_tags(&self, key: &Row) {
        prefetch(&self.tags[self.locate_key(key).0]);
    }

    /// Starts loading what [`Self::guess_root`] reads.
    #[inline(always)]
    pub fn prefetch_root(&self, key: &Row) {
        self.find_slot(key).inspect(|&slot| prefetch(slot));
    }

    /// The stored root of `key`, or that of another key with its set and tag.
    #[inline(always)]
    pub fn guess_root(&self, key: &Row) -> Option<Row> {
        let (Slot(words), mut root) = (self.find_slot(key)?, Row::default());
        for (bytes, word) in root.as_chunks_mut().0.iter_mut().zip(words) {
            *bytes = word.load(Relaxed).to_le_bytes();
        }
        Some(root)
    }

    /// In a full set, a byte of `key` selects the slot.
    #[inline(always)]
    pub fn store_root(&self, key: &Row, root: &Row) {
        let (set_index, tag) = self.locate_key(key);
        let tags = self.tags[set_index].load(Relaxed);
        let way =
            (find_way(tags, tag).or(find_way(tags, 0))).unwrap_or(usize::from(key[25]) % WAY_COUNT);
        let new_tags = tags & !(0xff << (8 * way)) | u64::from(tag) << (8 * way);
        self.tags[set_index].store(new_tags, Relaxed);
        for (word, bytes) in (self.sets[set_index][way].0.iter()).zip(root.as_chunks().0) {
            word.store(u64::from_le_bytes(*bytes), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn cache_at_its_rated_size_keeps_nearly_every_root() {
        let mut rng = StdRng::seed_from_u64(1);
        let keys: Vec<Row> = (0..10_000).map(|_| rng.random()).collect();
        let cache = RootCache::new(15_000);
        keys.iter().for_each(|key| cache.store_root(key, key));
        let hit_count = (keys.iter())
            .filter(|&key| cache.guess_root(key) == Some(*key))
            .count();
        assert!(hit_count > 9_400, "hit_count is {hit_count}");
    }
}

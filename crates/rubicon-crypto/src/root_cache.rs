//! Remembers the square roots that decompress public keys, each about a fifth of a signature's cost.
//!
//! An entry is only a guess: the kernel checks it against the curve equation before every use. So the
//! cache needs no keys and no lock, and a collision or a torn entry costs only time.

use std::sync::{
    OnceLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use crate::{Kernel, simd::Row};

/// 256 MiB.
const MAX_SLOT_COUNT: usize = 1 << 23;

static SHARED: OnceLock<RootCache> = OnceLock::new();

#[derive(Default)]
#[repr(align(32))]
struct Slot([AtomicU64; 4]);

/// A direct-mapped table.
pub(crate) struct RootCache(Box<[Slot]>);

/// Gives this process's batch verifications a cache for about `key_count` public keys, of 48 bytes
/// each and 256 MiB at most. Only the first call has an effect.
pub fn reserve_key_cache(key_count: usize) {
    SHARED.get_or_init(|| RootCache::new((key_count + key_count / 2).clamp(1, MAX_SLOT_COUNT)));
}

/// Enters the public `keys` into the cache of [`reserve_key_cache`], ahead of their first signatures.
pub fn cache_keys(keys: &[[u8; 32]]) {
    if let Some((kernel, cache)) = Kernel::get_default().zip(SHARED.get()) {
        (kernel.cache_roots)(keys, cache);
    }
}

impl RootCache {
    pub fn new(slot_count: usize) -> Self {
        Self((0..slot_count).map(|_| Slot::default()).collect())
    }

    pub fn get_shared() -> Option<&'static Self> {
        SHARED.get()
    }

    #[inline(always)]
    fn get_slot(&self, key: &Row) -> &Slot {
        // The first bytes of a key may select its shard.
        let hash = u32::from_le_bytes(key.as_chunks().0[5]);
        &self.0[((u64::from(hash) * self.0.len() as u64) >> 32) as usize]
    }

    #[inline(always)]
    pub fn guess_root(&self, key: &Row) -> Row {
        let mut root = Row::default();
        for (bytes, word) in root.as_chunks_mut().0.iter_mut().zip(&self.get_slot(key).0) {
            *bytes = word.load(Relaxed).to_le_bytes();
        }
        root
    }

    /// Stores the root with the 51-bit `digits`.
    #[inline(always)]
    pub fn store_root(&self, key: &Row, digits: [u64; 5]) {
        for (index, word) in self.get_slot(key).0.iter().enumerate() {
            let used_bits = 13 * index;
            word.store(
                digits[index] >> used_bits | digits[index + 1] << (51 - used_bits),
                Relaxed,
            );
        }
    }
}

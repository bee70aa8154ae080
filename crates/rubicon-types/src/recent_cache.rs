//! A bounded map that keeps the entries in use.

use std::{
    collections::HashMap,
    hash::{BuildHasher, Hash, RandomState},
};

/// Holds two generations of up to `LENGTH` entries. When the newer one is full, the older one is dropped.
/// With seven eighths of a power of two, a full generation fills its table.
pub struct RecentCache<K, V, const LENGTH: usize, S = RandomState> {
    recent: HashMap<K, V, S>,
    old: HashMap<K, V, S>,
}

impl<K, V, const LENGTH: usize, S: Default> Default for RecentCache<K, V, LENGTH, S> {
    fn default() -> Self {
        Self {
            recent: HashMap::default(),
            old: HashMap::default(),
        }
    }
}

impl<K: Copy + Eq + Hash, V: Copy, const LENGTH: usize, S: BuildHasher>
    RecentCache<K, V, LENGTH, S>
{
    /// Returns the value of `key`, which then counts as recent.
    pub fn get(&mut self, key: &K) -> Option<V> {
        self.recent.get(key).copied().or_else(|| {
            let value = *self.old.get(key)?;
            self.insert(*key, value);
            Some(value)
        })
    }

    /// Sets the value of `key`.
    pub fn insert(&mut self, key: K, value: V) {
        if self.recent.len() == LENGTH {
            std::mem::swap(&mut self.recent, &mut self.old);
            self.recent.clear();
        }
        self.recent.insert(key, value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_is_bounded_and_keeps_the_keys_in_use() {
        let mut cache = RecentCache::<u32, u32, 56>::default();
        for key in 0..500 {
            cache.insert(key, key + 1);
            assert_eq!(cache.get(&0), Some(1));
        }
        assert_eq!([1, 450].map(|key| cache.get(&key)), [None, Some(451)]);
        assert_eq!([cache.recent.capacity(), cache.old.capacity()], [56; 2]);
    }
}

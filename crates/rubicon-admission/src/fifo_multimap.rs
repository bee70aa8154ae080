//! A first-in, first-out multimap that never rehashes.
//!
//! Entries are numbered in insertion order. A bucket names its newest entry, and each entry the
//! previous one of its bucket. Eviction only advances the first valid position, so inserting costs
//! one random memory access and evicting none.

use std::collections::VecDeque;

const CHUNK_ENTRIES: u64 = 1024;

struct Entry<V> {
    key: u64,
    /// The low bits of the position of the bucket's previous entry.
    previous: u32,
    value: V,
}

/// Maps uniformly distributed keys to values. It must hold fewer than 2^32 entries.
pub(crate) struct FifoMultimap<V> {
    buckets: Vec<u32>,
    chunks: VecDeque<Vec<Entry<V>>>,
    /// The position of the first entry of the first chunk.
    base: u64,
    start: u64,
    end: u64,
}

impl<V: Copy> FifoMultimap<V> {
    pub fn new(bucket_count: usize) -> Self {
        Self::starting_at(bucket_count, 1)
    }

    fn starting_at(bucket_count: usize, position: u64) -> Self {
        Self {
            buckets: vec![0; bucket_count.next_power_of_two()],
            chunks: VecDeque::new(),
            base: position,
            start: position,
            end: position,
        }
    }

    pub fn len(&self) -> u64 {
        self.end - self.start
    }

    /// The position that the next entry gets.
    pub fn next_position(&self) -> u64 {
        self.end
    }

    pub fn insert(&mut self, key: u64, value: V) {
        if (self.end - self.base).is_multiple_of(CHUNK_ENTRIES) {
            self.chunks
                .push_back(Vec::with_capacity(CHUNK_ENTRIES as usize));
        }
        let bucket = self.find_bucket(key);
        let previous = std::mem::replace(&mut self.buckets[bucket], self.end as u32);
        let chunk = self
            .chunks
            .back_mut()
            .expect("a chunk with free space exists");
        chunk.push(Entry {
            key,
            previous,
            value,
        });
        self.end += 1;
    }

    /// Forgets the entries below `position`.
    pub fn evict_to(&mut self, position: u64) {
        self.start = position.clamp(self.start, self.end);
        while self.base + CHUNK_ENTRIES <= self.start {
            self.chunks.pop_front();
            self.base += CHUNK_ENTRIES;
        }
    }

    /// The positions and values of the entries with `key` from `min_position`, newest first.
    pub fn find_entries(&self, key: u64, min_position: u64) -> impl Iterator<Item = (u64, V)> {
        let first = self.follow_link(self.end, self.buckets[self.find_bucket(key)]);
        std::iter::successors(first, |(position, entry)| {
            self.follow_link(*position, entry.previous)
        })
        .take_while(move |(position, _)| *position >= min_position)
        .filter(move |(_, entry)| entry.key == key)
        .map(|(position, entry)| (position, entry.value))
    }

    /// A link that is 2^32 positions old can name an unrelated entry. That costs only key
    /// comparisons, because positions fall strictly along a chain.
    fn follow_link(&self, from: u64, link: u32) -> Option<(u64, &Entry<V>)> {
        let distance = u64::from((from as u32).wrapping_sub(link));
        let position = from.checked_sub(distance)?;
        (self.start..from).contains(&position).then(|| {
            let offset = position - self.base;
            let chunk = &self.chunks[(offset / CHUNK_ENTRIES) as usize];
            (position, &chunk[(offset % CHUNK_ENTRIES) as usize])
        })
    }

    fn find_bucket(&self, key: u64) -> usize {
        key as usize & (self.buckets.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_exactly_the_retained_entries_across_position_overflow() {
        let first = u64::from(u32::MAX) - 3_000;
        let mut chain = FifoMultimap::starting_at(64, first);
        for value in 0..10_000u64 {
            chain.insert(value % 100, value);
            chain.evict_to((first + value).saturating_sub(2_499));
            let min_value = value % 2 * value.saturating_sub(700);
            let oldest = value.saturating_sub(2_499).max(min_value);
            let key = value * 7 % 131;
            let expected: Vec<u64> = (oldest..=value)
                .rev()
                .filter(|value| value % 100 == key)
                .collect();
            let found: Vec<u64> = chain
                .find_entries(key, first + min_value)
                .map(|(_, value)| value)
                .collect();
            assert_eq!(found, expected, "key {key} after value {value}");
        }
        assert_eq!(chain.len(), 2_500);
        assert!(chain.chunks.len() <= 4);
    }
}

//! The buckets of the [committed index](rubicon_types::absence).

use rubicon_types::{
    Hash,
    absence::{IndexEntry, count_buckets, get_bucket_index, get_entry_index, get_entry_key},
};

use crate::prefetch::prefetch;

/// Stands for the index of an account that does not exist.
pub(crate) const NO_INDEX: u32 = u32::MAX;
/// The entries around a key's expected position that a lookup compares before it searches.
const WINDOW_LENGTH: usize = 16;

/// It has no spare capacity, so a block copies each bucket that it extends, once.
pub(crate) type Bucket = Box<[IndexEntry]>;

#[derive(Clone, Debug, Default)]
pub(super) struct AddressIndex {
    pub buckets: Vec<Bucket>,
}

/// The start of the window of `key` in a bucket with `length` entries. Keys are uniform, unless someone chose them.
#[inline]
fn get_window_start(length: usize, key: u32) -> usize {
    let expected_position = ((length as u64 * u64::from(key)) >> 32) as usize;
    (expected_position.saturating_sub(WINDOW_LENGTH / 2)).min(length.saturating_sub(WINDOW_LENGTH))
}

/// The position of the first entry of `bucket` whose key is at least `key`.
#[inline]
pub(super) fn find_position(bucket: &[IndexEntry], key: u32) -> usize {
    let (start, bound) = (get_window_start(bucket.len(), key), u64::from(key) << 32);
    let is_lower = |entry: &IndexEntry| u64::from_le_bytes(*entry) < bound;
    if let Some(window) = bucket[start..].first_chunk::<WINDOW_LENGTH>() {
        let lower_count = window.partition_point(is_lower);
        if (lower_count > 0 || start == 0) && lower_count < WINDOW_LENGTH {
            return start + lower_count;
        }
    }
    bucket.partition_point(is_lower)
}

/// The bucket from which the one at `bucket_index`, which must not be 0, was split.
fn get_parent_bucket(bucket_index: usize) -> usize {
    bucket_index - (1 << bucket_index.ilog2())
}

/// The bucket with the entries `parts`, which are those of several buckets in turn.
fn merge_buckets<'a>(parts: impl Iterator<Item = &'a IndexEntry>) -> Vec<IndexEntry> {
    let mut entries = Vec::from_iter(parts.copied());
    // Equal keys come from one bucket, and the sort is stable.
    entries.sort_by_key(get_entry_key);
    entries
}

impl AddressIndex {
    /// The bucket of `key`, which is empty if there is no account.
    #[inline]
    pub fn get_bucket(&self, key: u32) -> &[IndexEntry] {
        (self.buckets.get(get_bucket_index(key, self.buckets.len()))).map_or(&[], |bucket| bucket)
    }

    /// Writes to `candidates` the first account with each of `keys`, or [`NO_INDEX`].
    #[inline]
    pub fn find_candidates(&self, keys: &[u32], candidates: &mut [u32]) {
        if self.buckets.is_empty() {
            return candidates.fill(NO_INDEX);
        }
        let bucket_count = self.buckets.len();
        for (candidate, &key) in candidates.iter_mut().zip(keys) {
            *candidate = get_bucket_index(key, bucket_count) as u32;
            prefetch(&self.buckets[*candidate as usize]);
        }
        for (&bucket_index, &key) in candidates.iter().zip(keys) {
            let bucket = &self.buckets[bucket_index as usize];
            let window = &bucket[get_window_start(bucket.len(), key)..];
            window
                .first_chunk::<WINDOW_LENGTH>()
                .inspect(|&window| prefetch(window));
        }
        for (candidate, &key) in candidates.iter_mut().zip(keys) {
            let bucket = &self.buckets[*candidate as usize];
            let entry = bucket.get(find_position(bucket, key));
            *candidate = (entry.filter(|entry| get_entry_key(entry) == key))
                .map_or(NO_INDEX, get_entry_index);
        }
    }

    /// Splits buckets until there are enough for `account_count` accounts, and appends the indexes of
    /// both halves to `changed_buckets`.
    pub fn grow(&mut self, account_count: usize, changed_buckets: &mut Vec<u32>) {
        for new_index in self.buckets.len()..count_buckets(account_count) {
            changed_buckets.push(new_index as u32);
            if new_index == 0 {
                self.buckets.push(Bucket::default());
                continue;
            }
            let parent_index = get_parent_bucket(new_index);
            changed_buckets.push(parent_index as u32);
            let parent = std::mem::take(&mut self.buckets[parent_index]);
            let (moved, kept): (Vec<_>, Vec<_>) = (parent.iter().copied())
                .partition(|entry| get_entry_key(entry) as usize & (new_index - parent_index) != 0);
            // Shrinking the vectors in place would keep their allocations.
            self.buckets[parent_index] = kept.as_slice().into();
            self.buckets.push(moved.as_slice().into());
        }
    }

    /// Returns to `account_count` accounts. `removed_keys` are the keys of the later ones.
    pub fn truncate(&mut self, account_count: usize, removed_keys: impl Iterator<Item = u32>) {
        let bucket_count = self.buckets.len();
        let mut bucket_indexes =
            Vec::from_iter(removed_keys.map(|key| get_bucket_index(key, bucket_count)));
        bucket_indexes.sort_unstable();
        bucket_indexes.dedup();
        for bucket_index in bucket_indexes {
            let mut entries = self.buckets[bucket_index].to_vec();
            entries.retain(|entry| (get_entry_index(entry) as usize) < account_count);
            self.buckets[bucket_index] = entries.as_slice().into();
        }
        while self.buckets.len() > count_buckets(account_count) {
            let last = self.buckets.pop().expect("there is a bucket");
            if !self.buckets.is_empty() {
                let parent_index = get_parent_bucket(self.buckets.len());
                let parent = &mut self.buckets[parent_index];
                *parent = merge_buckets(parent.iter().chain(&last)).as_slice().into();
            }
        }
    }

    /// The bucket at `bucket_index` as it was when there were `account_count` accounts. Accounts are
    /// only ever added, so this needs no undo log.
    pub fn list_earlier_entries(
        &self,
        bucket_index: usize,
        account_count: usize,
    ) -> Vec<IndexEntry> {
        let bucket_count = count_buckets(account_count);
        let half_count = bucket_count.next_power_of_two() / 2;
        let is_unsplit = bucket_index < half_count && bucket_index + half_count >= bucket_count;
        let stride = if is_unsplit {
            half_count
        } else {
            bucket_count.next_power_of_two()
        };
        let descendants = self.buckets[bucket_index..].iter().step_by(stride);
        merge_buckets(
            (descendants.flatten())
                .filter(|entry| (get_entry_index(entry) as usize) < account_count),
        )
    }

    /// The leaves of the buckets at `bucket_indexes`.
    pub fn hash_buckets(&self, bucket_indexes: &[u32]) -> Vec<Hash> {
        let get_bytes = |&index: &u32| self.buckets[index as usize].as_flattened();
        (bucket_indexes.chunks(256))
            .flat_map(|batch| Hash::of_many(&[], &Vec::from_iter(batch.iter().map(get_bytes))))
            .collect()
    }
}

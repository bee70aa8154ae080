//! The buckets of the [committed index](rubicon_types::absence).

use rubicon_types::{
    Hash,
    absence::{IndexEntry, count_buckets, get_bucket_index, get_entry_index, get_entry_key},
};

use super::bucket_pool::BucketPool;
use crate::prefetch::{prefetch, prefetch_ends};

/// Stands for the index of an account that does not exist.
pub(crate) const NO_INDEX: u32 = u32::MAX;
/// The lookups between a prefetch and the use of its line.
const STAGE_DISTANCE: usize = 31;

#[derive(Clone, Debug, Default)]
pub(super) struct AddressIndex {
    pub buckets: BucketPool,
}

/// The position of the first of `entries` whose key is at least `key`.
#[inline]
pub(super) fn find_position(entries: &[IndexEntry], key: u32) -> usize {
    entries.partition_point(|entry| get_entry_key(entry) < key)
}

/// The first of `entries` with `key`. Up to eight take no branch that depends on their number.
#[inline(always)]
fn find_entry(entries: &[IndexEntry], key: u32) -> Option<&IndexEntry> {
    let last = entries.len().checked_sub(1)?;
    let advance = |position: usize, step: usize| {
        let is_below = get_entry_key(&entries[last.min(position + step - 1)]) < key;
        position + std::hint::select_unpredictable(is_below, step, 0)
    };
    let position = match last {
        ..8 => [4, 2, 1].into_iter().fold(0, advance),
        _ => find_position(entries, key),
    };
    entries
        .get(position)
        .filter(|entry| get_entry_key(entry) == key)
}

/// The bucket from which the one at `bucket_index`, which must not be 0, was split.
fn get_parent_bucket(bucket_index: usize) -> usize {
    bucket_index - (1 << bucket_index.ilog2())
}

impl AddressIndex {
    /// The bucket of `key`, which is empty if there is no account.
    #[inline]
    pub fn get_bucket(&self, key: u32) -> &[IndexEntry] {
        match self.buckets.len() {
            0 => &[],
            bucket_count => self.buckets.get_bucket(get_bucket_index(key, bucket_count)),
        }
    }

    /// Writes to `candidates` the first account with each of `keys`, or [`NO_INDEX`].
    /// Passes each of those accounts to `prefetch_account`.
    #[inline]
    pub fn find_candidates(
        &self,
        mut keys: impl Iterator<Item = u32>,
        candidates: &mut [u32],
        prefetch_account: impl Fn(u32),
    ) {
        const RING_LENGTH: usize = (2 * STAGE_DISTANCE + 1).next_power_of_two();
        let (buckets, bucket_count) = (&self.buckets, self.buckets.len());
        if bucket_count == 0 {
            return candidates.fill(NO_INDEX);
        }
        let mut lookups = [(0, buckets.get_descriptor(0), &[][..]); RING_LENGTH];
        for step in 0..candidates.len() + 2 * STAGE_DISTANCE {
            if let Some(next_key) = keys.next() {
                let (key, descriptor, _) = &mut lookups[step % RING_LENGTH];
                *key = next_key;
                *descriptor = buckets.get_descriptor(get_bucket_index(*key, bucket_count));
                prefetch(*descriptor);
            }
            let position = step.wrapping_sub(STAGE_DISTANCE);
            if position < candidates.len() {
                let (key, descriptor, entries) = &mut lookups[position % RING_LENGTH];
                *entries = buckets.get_entries(descriptor, descriptor.get_positions(*key));
                prefetch_ends(entries);
            }
            let position = step.wrapping_sub(2 * STAGE_DISTANCE);
            if let Some(candidate) = candidates.get_mut(position) {
                let (key, _, entries) = lookups[position % RING_LENGTH];
                *candidate = (find_entry(entries, key)
                    .map(get_entry_index)
                    .inspect(|&index| prefetch_account(index)))
                .unwrap_or(NO_INDEX);
            }
        }
    }

    /// Splits buckets until there are enough for `account_count` accounts, and appends the indexes of
    /// both halves to `changed_buckets`.
    pub fn grow(&mut self, account_count: usize, changed_buckets: &mut Vec<u32>) {
        let new_indexes = self.buckets.len()..count_buckets(account_count);
        self.buckets.resize(new_indexes.end);
        changed_buckets.extend(new_indexes.clone().map(|index| index as u32));
        for new_index in new_indexes.filter(|&index| index > 0) {
            let parent_index = get_parent_bucket(new_index);
            changed_buckets.push(parent_index as u32);
            let (moved, kept): (Vec<_>, Vec<_>) =
                (self.buckets.get_bucket(parent_index).iter().copied()).partition(|entry| {
                    get_entry_key(entry) as usize & (new_index - parent_index) != 0
                });
            self.buckets.set_bucket(parent_index, &kept);
            self.buckets.set_bucket(new_index, &moved);
        }
    }

    /// Returns to `account_count` accounts. `removed_keys` are the keys of the later ones.
    pub fn truncate(&mut self, account_count: usize, removed_keys: impl Iterator<Item = u32>) {
        let kept_count = count_buckets(account_count);
        if kept_count > 0 {
            // A bucket's index is also a key that belongs to it.
            let keys = removed_keys.chain(kept_count as u32..self.buckets.len() as u32);
            let mut bucket_indexes =
                Vec::from_iter(keys.map(|key| get_bucket_index(key, kept_count)));
            bucket_indexes.sort_unstable();
            bucket_indexes.dedup();
            for bucket_index in bucket_indexes {
                let entries = self.list_earlier_entries(bucket_index, account_count);
                self.buckets.set_bucket(bucket_index, &entries);
            }
        }
        self.buckets.resize(kept_count);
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
        let mut entries = Vec::new();
        for descendant_index in (bucket_index..self.buckets.len()).step_by(stride) {
            entries.extend_from_slice(self.buckets.get_bucket(descendant_index));
        }
        entries.retain(|entry| (get_entry_index(entry) as usize) < account_count);
        // Equal keys come from one bucket, and the sort is stable.
        entries.sort_by_key(get_entry_key);
        entries
    }

    /// The leaves of the buckets at `bucket_indexes`.
    pub fn hash_buckets(&self, bucket_indexes: &[u32]) -> Vec<Hash> {
        let get_bytes = |&index: &u32| self.buckets.get_bucket(index as usize).as_flattened();
        (bucket_indexes.chunks(256))
            .flat_map(|batch| Hash::of_many(&[], &Vec::from_iter(batch.iter().map(get_bytes))))
            .collect()
    }
}

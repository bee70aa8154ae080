//! The unfinalized blocks of one shard that an owner submits, a verifier lists, and a leader holds.

use rubicon_types::{Hash, Header, MAX_UNFINALIZED_BLOCKS};

use crate::ShardEntry;

/// A header, with what its holder knows about it.
#[derive(Clone, Debug)]
pub struct RecentHeader<T> {
    /// The header.
    pub header: Header,
    /// Its hash.
    pub hash: Hash,
    /// The holder's value.
    pub value: T,
}

/// At most [`MAX_UNFINALIZED_BLOCKS`] headers of one shard, in the order of their insertion.
///
/// The newest header's ancestors are kept first. Attempts that their owner has given up fill the rest,
/// because a slow verifier can still complete the quorum of one.
#[derive(Clone, Debug)]
pub struct RecentHeaders<T>(Vec<RecentHeader<T>>);

impl<T> Default for RecentHeaders<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> RecentHeaders<T> {
    /// Adds `header`, whose hash is `hash`. Returns false, and keeps the earlier value, if it is held.
    pub fn insert(&mut self, header: Header, hash: Hash, value: T) -> bool {
        if self.find(&hash).is_some() {
            return false;
        }
        self.0.push(RecentHeader {
            header,
            hash,
            value,
        });
        if self.0.len() > MAX_UNFINALIZED_BLOCKS {
            self.0.remove(self.select_obsolete_index());
        }
        true
    }

    /// The highest header that a later one has replaced. Among equals, the newest stays, and so do the
    /// lowest hashes: every holder then keeps the same few attempts for long enough for the slowest verifier.
    /// If none is replaced, the heights ascend, and the first must be final.
    fn select_obsolete_index(&self) -> usize {
        let get_height = |index: usize| self.0[index].header.height;
        let is_replaced = |&index: &usize| {
            (index + 1..self.0.len()).any(|later| get_height(later) <= get_height(index))
        };
        let replaced = (0..self.0.len()).filter(is_replaced);
        let max_height = replaced.clone().map(get_height).max();
        let mut highest = replaced.filter(|&index| Some(get_height(index)) == max_height);
        let newest = highest.next_back();
        (highest.max_by_key(|&index| self.0[index].hash).or(newest)).unwrap_or(0)
    }

    /// Removes and returns the headers that cannot become final after that of `entry`: those up to its
    /// height, and the children of other blocks at that height.
    pub fn remove_decided(&mut self, entry: &ShardEntry) -> Vec<RecentHeader<T>> {
        let next_height = entry.header.height + 1;
        let is_decided = |recent: &mut RecentHeader<T>| {
            let header = &recent.header;
            header.height < next_height
                || (header.height == next_height && header.parent_hash != entry.header_hash)
        };
        self.0.extract_if(.., is_decided).collect()
    }

    /// The header with `hash`.
    pub fn find(&self, hash: &Hash) -> Option<&RecentHeader<T>> {
        self.0.iter().find(|recent| recent.hash == *hash)
    }

    /// The headers, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &RecentHeader<T>> {
        self.0.iter()
    }

    /// The same with mutable values.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut RecentHeader<T>> {
        self.0.iter_mut()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Inserts a header at each of `heights`, and returns the indexes of those that are kept.
    fn list_kept_indexes(heights: &[u64]) -> Vec<usize> {
        let mut headers = RecentHeaders::default();
        for (index, &height) in heights.iter().enumerate() {
            let header = Header {
                height,
                ..Header::default()
            };
            headers.insert(header, Hash([index as u8; 32]), index);
        }
        headers.iter().map(|recent| recent.value).collect()
    }

    #[test]
    fn ancestors_of_the_newest_header_outlast_abandoned_attempts() {
        assert_eq!(list_kept_indexes(&[1, 2, 3, 4, 4, 4]), [0, 1, 2, 5]);
        assert_eq!(list_kept_indexes(&[1, 1, 1, 1, 1, 1]), [0, 1, 4, 5]);
        assert_eq!(list_kept_indexes(&[1, 2, 3, 4, 1, 2]), [0, 1, 4, 5]);
        assert_eq!(list_kept_indexes(&[1, 2, 3, 4, 5]), [1, 2, 3, 4]);
    }
}

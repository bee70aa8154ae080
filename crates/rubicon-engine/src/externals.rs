//! Externals that a batch and the blocks that run it share, so that a build copies none.

use std::{
    fmt,
    ops::Deref,
    sync::{Arc, OnceLock},
};

use crate::state::NO_INDEX;

/// Consecutive externals. Cheap to clone.
#[derive(Clone, Debug)]
pub struct ExternalBatch<X>(Arc<BatchContent<X>>);

#[derive(Debug)]
struct BatchContent<X> {
    externals: Vec<X>,
    /// One for each external, or none. [`NO_INDEX`] stands for an unknown one.
    sender_indexes: Vec<u32>,
}

impl<X> ExternalBatch<X> {
    /// Creates a batch whose senders the engine looks up.
    pub fn new(externals: Vec<X>) -> Self {
        Self(Arc::new(BatchContent {
            externals,
            sender_indexes: Vec::new(),
        }))
    }

    /// Creates a batch whose senders need no second lookup. `find_index` is called with each external in
    /// order. The engine trusts its results, so they must come from the shard's [`AccountDirectory`](crate::AccountDirectory).
    #[inline]
    pub fn with_sender_indexes(
        externals: Vec<X>,
        find_index: impl FnMut(&X) -> Option<u32>,
    ) -> Self {
        let indexes = externals.iter().map(find_index);
        Self(Arc::new(BatchContent {
            sender_indexes: indexes.map(|index| index.unwrap_or(NO_INDEX)).collect(),
            externals,
        }))
    }

    pub(crate) fn get_sender_indexes(&self) -> &[u32] {
        &self.0.sender_indexes
    }
}

impl<X> From<Vec<X>> for ExternalBatch<X> {
    fn from(externals: Vec<X>) -> Self {
        Self::new(externals)
    }
}

impl<X> Deref for ExternalBatch<X> {
    type Target = [X];

    #[inline]
    fn deref(&self) -> &[X] {
        &self.0.externals
    }
}

/// A block's externals in input order. Its first use as a slice concatenates its batches, which a verifier never needs.
#[derive(Clone)]
pub struct ExternalList<X> {
    /// Each batch, after the index of its first external.
    batches: Vec<(usize, ExternalBatch<X>)>,
    concatenation: OnceLock<Vec<X>>,
}

impl<X> ExternalList<X> {
    /// The number of externals.
    pub fn len(&self) -> usize {
        (self.batches.last()).map_or(0, |(first_index, batch)| first_index + batch.len())
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// The external at `index`, which must be in range. It concatenates nothing.
    #[inline]
    pub fn get_external(&self, index: usize) -> &X {
        let batch_count = (self.batches).partition_point(|&(first_index, _)| first_index <= index);
        let (first_index, batch) = &self.batches[batch_count - 1];
        &batch[index - first_index]
    }

    /// Each batch, after the index of its first external.
    pub(crate) fn list_batches(&self) -> &[(usize, ExternalBatch<X>)] {
        &self.batches
    }

    pub(crate) fn push_batch(&mut self, batch: ExternalBatch<X>) {
        if !batch.is_empty() {
            self.concatenation.take();
            self.batches.push((self.len(), batch));
        }
    }
}

impl<X> Default for ExternalList<X> {
    fn default() -> Self {
        Self {
            batches: Vec::new(),
            concatenation: OnceLock::new(),
        }
    }
}

impl<X> From<Vec<X>> for ExternalList<X> {
    fn from(externals: Vec<X>) -> Self {
        Self::from_iter([ExternalBatch::new(externals)])
    }
}

impl<X> FromIterator<ExternalBatch<X>> for ExternalList<X> {
    fn from_iter<I: IntoIterator<Item = ExternalBatch<X>>>(batches: I) -> Self {
        let mut list = Self::default();
        batches.into_iter().for_each(|batch| list.push_batch(batch));
        list
    }
}

impl<X: Clone> Deref for ExternalList<X> {
    type Target = [X];

    #[inline]
    fn deref(&self) -> &[X] {
        match &self.batches[..] {
            [(_, batch)] => batch,
            batches => (self.concatenation).get_or_init(|| {
                Vec::from_iter(batches.iter().map(|(_, batch)| &batch[..])).concat()
            }),
        }
    }
}

impl<'a, X: Clone> IntoIterator for &'a ExternalList<X> {
    type Item = &'a X;
    type IntoIter = std::slice::Iter<'a, X>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<X: Clone + PartialEq> PartialEq for ExternalList<X> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<X: Clone + fmt::Debug> fmt::Debug for ExternalList<X> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_of_any_batches_equals_their_concatenation() {
        for lengths in [&[][..], &[0], &[3], &[0, 2, 0, 1, 4, 0]] {
            let mut numbers = 0..;
            let create_batch =
                |&length| ExternalBatch::new(numbers.by_ref().take(length).collect());
            let list = ExternalList::from_iter(lengths.iter().map(create_batch));
            let expected = Vec::from_iter(0..lengths.iter().sum::<usize>());
            assert_eq!(
                (list.len(), list.is_empty()),
                (expected.len(), expected.is_empty())
            );
            assert!(
                expected
                    .iter()
                    .all(|index| list.get_external(*index) == index)
            );
            assert!(list.concatenation.get().is_none());
            assert_eq!(list[..], expected);
        }
    }
}

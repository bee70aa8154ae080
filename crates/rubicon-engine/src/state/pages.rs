//! A growable array in fixed-size pages: it never moves its items, and clones share pages.

use std::{ops::Index, sync::Arc};

use crate::prefetch::{pair_batches, prefetch, prefetch_reference_counts};

/// A little below a power of two, so that a page and its reference counts fill an allocator size class.
const PAGE_LENGTH: usize = 508;

/// Items beyond the length are the default value.
#[derive(Clone, Debug, Default)]
pub(super) struct PagedArray<T> {
    pages: Vec<Arc<[T; PAGE_LENGTH]>>,
    length: usize,
}

impl<T: Clone + Default> PagedArray<T> {
    pub fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        (index < self.length).then(|| &self[index])
    }

    /// The aligned run of `N` items that is number `run_index`. It may extend beyond the length.
    #[inline]
    pub fn get_run<const N: usize>(&self, run_index: usize) -> &[T; N] {
        const { assert!(PAGE_LENGTH.is_multiple_of(N)) };
        &self.pages[run_index * N / PAGE_LENGTH].as_chunks().0[run_index % (PAGE_LENGTH / N)]
    }

    /// Calls `update` on the items at `indexes`, which should be ascending, with their `values`.
    #[inline]
    pub fn update_scattered<U>(
        &mut self,
        indexes: &[u32],
        values: impl IntoIterator<Item = U>,
        mut update: impl FnMut(&mut T, U),
    ) {
        let mut values = values.into_iter();
        for (batch, upcoming) in pair_batches(indexes) {
            for &index in upcoming {
                prefetch(&self[index as usize]);
                prefetch_reference_counts(&self.pages[index as usize / PAGE_LENGTH]);
            }
            self.update(batch.iter().copied().zip(&mut values), |_, item, value| {
                update(item, value)
            });
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.pages
            .iter()
            .flat_map(|page| page.iter())
            .take(self.length)
    }

    /// Calls `update` on the item at the index of each of `updates`, which should be ascending.
    /// A page that a clone shares is copied first.
    #[inline]
    pub fn update<U>(
        &mut self,
        updates: impl IntoIterator<Item = (u32, U)>,
        mut update: impl FnMut(u32, &mut T, U),
    ) {
        let mut updates = updates.into_iter().peekable();
        while let Some(page_index) = updates
            .peek()
            .map(|(index, _)| *index as usize / PAGE_LENGTH)
        {
            let page = Arc::make_mut(&mut self.pages[page_index]);
            while let Some((index, value)) =
                updates.next_if(|(index, _)| *index as usize / PAGE_LENGTH == page_index)
            {
                update(index, &mut page[index as usize % PAGE_LENGTH], value);
            }
        }
    }

    /// Sets the items at the given indexes, which must be below the length.
    fn assign(&mut self, items: impl IntoIterator<Item = (u32, T)>) {
        self.update(items, |_, item, value| *item = value);
    }

    /// Appends `items`.
    pub fn extend(&mut self, items: impl ExactSizeIterator<Item = T>) {
        let start = self.length;
        self.resize(start + items.len());
        self.assign((start as u32..).zip(items));
    }

    /// Sets the length. New items are the default value.
    pub fn resize(&mut self, length: usize) {
        let page_count = length.div_ceil(PAGE_LENGTH);
        let removed = length..self.length.min(page_count * PAGE_LENGTH);
        self.assign(removed.map(|index| (index as u32, T::default())));
        self.pages.resize_with(page_count, || {
            Arc::new(std::array::from_fn(|_| T::default()))
        });
        self.length = length;
    }
}

impl<T> Index<usize> for PagedArray<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        &self.pages[index / PAGE_LENGTH][index % PAGE_LENGTH]
    }
}

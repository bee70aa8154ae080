//! The memory of the index's buckets.
//!
//! Every bucket grows at the same rate, which fragments a general allocator: its size classes empty one after
//! another, but never entirely (`journal/decisions/state/state-layout.md`). Here each class stays dense, in pages
//! of one size.

use std::ops::Range;

use rubicon_types::absence::{IndexEntry, get_entry_key};

const PAGE_LENGTH: usize = 2048;
/// The difference between the capacities of two classes.
const CLASS_STEP: usize = 4;
/// A longer bucket, which only chosen addresses give, has a page of its own and no key ranges.
const MAX_POOLED_LENGTH: usize = 252;
const KEY_RANGE_COUNT: usize = 21;

/// Where a bucket is.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
pub(super) struct Descriptor {
    page_index: u32,
    length: u32,
    offset: u16,
    /// The position of the first entry in each of the equal ranges of keys, and then the length.
    range_starts: [u8; KEY_RANGE_COUNT + 1],
}

#[inline]
fn get_key_range(key: u32) -> usize {
    ((u64::from(key) * KEY_RANGE_COUNT as u64) >> 32) as usize
}

impl Descriptor {
    /// The positions at which an entry with `key` can be. They usually share a cache line.
    #[inline]
    pub fn get_positions(&self, key: u32) -> Range<usize> {
        let range = get_key_range(key);
        match self.length as usize <= MAX_POOLED_LENGTH {
            true => self.range_starts[range].into()..self.range_starts[range + 1].into(),
            false => 0..self.length as usize,
        }
    }

    /// The index of the bucket's class, unless it is empty or has its own page.
    fn get_class(&self) -> Option<usize> {
        let length = self.length as usize;
        (1..=MAX_POOLED_LENGTH)
            .contains(&length)
            .then(|| length.div_ceil(CLASS_STEP))
    }
}

/// The pages with the buckets of one capacity. All but the last are full.
#[derive(Clone, Debug, Default)]
struct SizeClass {
    page_indexes: Vec<u32>,
    bucket_count: usize,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct BucketPool {
    /// By bucket.
    descriptors: Vec<Descriptor>,
    pages: Vec<Box<[IndexEntry]>>,
    /// By page, the index of each bucket in it.
    page_buckets: Vec<Vec<u32>>,
    free_page_indexes: Vec<u32>,
    classes: Vec<SizeClass>,
}

impl BucketPool {
    pub fn len(&self) -> usize {
        self.descriptors.len()
    }

    /// Sets the number of buckets. New ones are empty.
    pub fn resize(&mut self, bucket_count: usize) {
        (bucket_count..self.len()).for_each(|bucket_index| self.set_bucket(bucket_index, &[]));
        if bucket_count > self.descriptors.capacity() {
            (self.descriptors)
                .reserve_exact(bucket_count.max(self.len() + self.len() / 4) - self.len());
        }
        self.descriptors.resize(bucket_count, Descriptor::default());
    }

    #[inline]
    pub(super) fn get_descriptor(&self, bucket_index: usize) -> &Descriptor {
        &self.descriptors[bucket_index]
    }

    /// The entries at `positions` of the bucket with `descriptor`.
    #[inline]
    pub(super) fn get_entries(
        &self,
        descriptor: &Descriptor,
        positions: Range<usize>,
    ) -> &[IndexEntry] {
        let offset = usize::from(descriptor.offset);
        (self.pages.get(descriptor.page_index as usize))
            .and_then(|page| page.get(offset + positions.start..offset + positions.end))
            .unwrap_or_default()
    }

    #[inline]
    pub fn get_bucket(&self, bucket_index: usize) -> &[IndexEntry] {
        let descriptor = self.get_descriptor(bucket_index);
        self.get_entries(descriptor, 0..descriptor.length as usize)
    }

    pub fn set_bucket(&mut self, bucket_index: usize, entries: &[IndexEntry]) {
        let old = self.descriptors[bucket_index];
        let mut new = Descriptor {
            length: entries.len() as u32,
            ..Descriptor::default()
        };
        if new.get_class().is_some() && new.get_class() == old.get_class() {
            (new.page_index, new.offset) = (old.page_index, old.offset);
        } else {
            self.free_bucket(old);
            match new.get_class() {
                Some(class) => {
                    (new.page_index, new.offset) = self.allocate_bucket(class, bucket_index)
                }
                None if entries.is_empty() => {}
                None => new.page_index = self.allocate_page(entries.len()),
            }
        }
        if !entries.is_empty() {
            let page = &mut self.pages[new.page_index as usize];
            page[new.offset.into()..][..entries.len()].copy_from_slice(entries);
        }
        if entries.len() <= MAX_POOLED_LENGTH {
            for (end, entry) in (1..).zip(entries) {
                new.range_starts[get_key_range(get_entry_key(entry)) + 1] = end;
            }
            (new.range_starts.iter_mut()).fold(0, |previous, start| {
                *start = previous.max(*start);
                *start
            });
        }
        self.descriptors[bucket_index] = new;
    }

    fn allocate_page(&mut self, length: usize) -> u32 {
        let page_index = self.free_page_indexes.pop().unwrap_or_else(|| {
            self.pages.push(Box::default());
            self.page_buckets.push(Vec::new());
            self.pages.len() as u32 - 1
        });
        self.pages[page_index as usize] = vec![IndexEntry::default(); length].into();
        page_index
    }

    fn free_page(&mut self, page_index: u32) {
        self.pages[page_index as usize] = Box::default();
        self.free_page_indexes.push(page_index);
    }

    /// Returns the page and the offset of new space at the end of `class`.
    fn allocate_bucket(&mut self, class: usize, bucket_index: usize) -> (u32, u16) {
        let capacity = class * CLASS_STEP;
        (self.classes).resize_with(self.classes.len().max(class + 1), SizeClass::default);
        let position = self.classes[class].bucket_count % (PAGE_LENGTH / capacity);
        if position == 0 {
            let page_index = self.allocate_page(PAGE_LENGTH);
            self.classes[class].page_indexes.push(page_index);
        }
        let class = &mut self.classes[class];
        class.bucket_count += 1;
        let page_index = *class.page_indexes.last().expect("the class has a page");
        self.page_buckets[page_index as usize].push(bucket_index as u32);
        (page_index, (position * capacity) as u16)
    }

    /// Frees the space of `freed`, and moves the last bucket of its class there.
    fn free_bucket(&mut self, freed: Descriptor) {
        let Some(class) = freed.get_class() else {
            if freed.length > 0 {
                self.free_page(freed.page_index);
            }
            return;
        };
        let (capacity, class) = (class * CLASS_STEP, &mut self.classes[class]);
        class.bucket_count -= 1;
        let last_page_index = *class.page_indexes.last().expect("the class has a page");
        let last_buckets = &mut self.page_buckets[last_page_index as usize];
        let moved_index = last_buckets.pop().expect("no page is empty");
        let is_page_empty = last_buckets.is_empty();
        if is_page_empty {
            class.page_indexes.pop();
        }
        let (page_index, offset) = (freed.page_index as usize, usize::from(freed.offset));
        // Otherwise the freed bucket was the last.
        if let Some(owner) = self.page_buckets[page_index].get_mut(offset / capacity) {
            *owner = moved_index;
            let mut buffer = [IndexEntry::default(); MAX_POOLED_LENGTH];
            let entries = self.get_bucket(moved_index as usize);
            let copy = &mut buffer[..entries.len()];
            copy.copy_from_slice(entries);
            self.pages[page_index][offset..][..copy.len()].copy_from_slice(copy);
            let moved = &mut self.descriptors[moved_index as usize];
            (moved.page_index, moved.offset) = (freed.page_index, freed.offset);
        }
        if is_page_empty {
            self.free_page(last_page_index);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use rubicon_types::absence::encode_entry;

    use super::*;

    #[test]
    fn buckets_keep_their_entries_and_freed_pages_are_returned() {
        let (mut random, mut pool) = (StdRng::seed_from_u64(1), BucketPool::default());
        let mut expected = vec![Vec::new(); 300];
        pool.resize(expected.len());
        for step in 0..5000 {
            let length = [random.random_range(0..300), random.random_range(60..70)][step % 2];
            let mut entries =
                Vec::from_iter((0..length).map(|_| encode_entry(step as u32, random.random())));
            entries.sort_by_key(get_entry_key);
            let bucket_index = random.random_range(0..expected.len());
            pool.set_bucket(bucket_index, &entries);
            for (position, entry) in entries.iter().enumerate() {
                let positions = pool
                    .get_descriptor(bucket_index)
                    .get_positions(get_entry_key(entry));
                assert!(positions.contains(&position));
            }
            expected[bucket_index] = entries;
            assert!((0..expected.len()).all(|index| pool.get_bucket(index) == expected[index]));
        }
        pool.resize(0);
        assert!(pool.pages.iter().all(|page| page.is_empty()));
    }
}

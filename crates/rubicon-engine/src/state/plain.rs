//! The accounts' plain parts, in flat pages that snapshots share with the state.
//!
//! Copying a page on its first write would copy a whole shard within a few blocks of uniform traffic. Instead
//! the state writes in place, and first hands each live snapshot the value that it overwrites.

use std::{
    ops::Deref,
    ptr::NonNull,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering, fence},
    },
};

use parking_lot::Mutex;
use rubicon_types::{
    PlainAccount,
    state_tree::{LEAF_ACCOUNT_COUNT, PLAIN_LEAF_BYTES},
};

use crate::prefetch::prefetch;

/// The allocator wastes 3% on pages of 16 KiB, but 14% on those of 8 or 64 KiB.
const PAGE_LENGTH: usize = 1024;
const PAGE_LEAF_COUNT: usize = PAGE_LENGTH / LEAF_ACCOUNT_COUNT;

pub(crate) type PlainBytes = [u8; PlainAccount::BYTES];

/// The balance and the sequence number. Relaxed accesses compile to ordinary loads and stores.
#[derive(Debug, Default)]
#[repr(align(16))]
struct Cell([AtomicU64; 2]);

impl Cell {
    #[inline]
    fn load(&self) -> PlainAccount {
        PlainAccount {
            balance: self.0[0].load(Ordering::Relaxed),
            next_sequence: self.0[1].load(Ordering::Relaxed),
        }
    }

    #[inline]
    fn store(&self, value: PlainAccount) {
        self.0[0].store(value.balance, Ordering::Relaxed);
        self.0[1].store(value.next_sequence, Ordering::Relaxed);
    }
}

#[derive(Debug, Default)]
struct Leaf([Cell; LEAF_ACCOUNT_COUNT]);

/// For any other alignment, mimalloc pads the allocation into its next size class, which is a quarter larger.
#[derive(Debug)]
#[repr(align(4096))]
struct PageLeaves([Leaf; PAGE_LEAF_COUNT]);

/// Like an `Arc<PageLeaves>`, whose reference counts would push the allocation into a larger size class.
#[derive(Clone, Debug)]
struct Page {
    /// Points into `_owner`, which spares each access a cache miss.
    leaves: NonNull<PageLeaves>,
    #[expect(clippy::redundant_allocation, reason = "it keeps the counts apart")]
    _owner: Arc<Box<PageLeaves>>,
}

// SAFETY: a page only gives shared access to atomics, which `_owner` keeps alive.
unsafe impl Send for Page {}
// SAFETY: as above.
unsafe impl Sync for Page {}

impl Page {
    fn new() -> Self {
        let owner = Arc::new(Box::new(PageLeaves(std::array::from_fn(|_| {
            Leaf::default()
        }))));
        Self {
            leaves: NonNull::from(&**owner),
            _owner: owner,
        }
    }
}

impl Deref for Page {
    type Target = [Leaf];

    #[inline]
    fn deref(&self) -> &[Leaf] {
        // SAFETY: the box in `_owner` outlives `self`, and is never moved or borrowed mutably.
        unsafe { &self.leaves.as_ref().0 }
    }
}

/// Cells beyond the length are zeros.
#[derive(Debug, Default)]
pub(crate) struct PlainColumn {
    pages: Vec<Page>,
    length: usize,
    snapshots: Mutex<Vec<Weak<PlainSnapshot>>>,
}

impl PlainColumn {
    pub fn from_bytes(values: impl ExactSizeIterator<Item = PlainBytes>) -> Self {
        let mut column = Self::default();
        column.resize(values.len());
        (list_cells(&column.pages).zip(values))
            .for_each(|(cell, bytes)| cell.store(PlainAccount::from_bytes(bytes)));
        column
    }

    /// Moves `other` to the end. The last page must be full, as it is after whole chunks.
    pub fn append(&mut self, mut other: Self) {
        assert_eq!(self.length, self.pages.len() * PAGE_LENGTH);
        self.pages.append(&mut other.pages);
        self.length += other.length;
    }

    pub fn len(&self) -> usize {
        self.length
    }

    #[inline]
    fn get_leaf(&self, leaf_index: u32) -> &Leaf {
        &self.pages[leaf_index as usize / PAGE_LEAF_COUNT][leaf_index as usize % PAGE_LEAF_COUNT]
    }

    #[inline]
    fn get_cell(&self, index: u32) -> &Cell {
        &self.get_leaf(index / LEAF_ACCOUNT_COUNT as u32).0[index as usize % LEAF_ACCOUNT_COUNT]
    }

    #[inline]
    pub fn get(&self, index: u32) -> PlainAccount {
        self.get_cell(index).load()
    }

    #[inline]
    pub fn prefetch(&self, index: u32) {
        prefetch(self.get_cell(index));
    }

    #[inline]
    pub fn prefetch_leaf(&self, leaf_index: u32) {
        (self.get_leaf(leaf_index).0.iter().step_by(4)).for_each(prefetch);
    }

    #[inline]
    pub fn copy_leaf(&self, leaf_index: u32, output: &mut [u8; PLAIN_LEAF_BYTES]) {
        (output.as_chunks_mut().0.iter_mut())
            .zip(&self.get_leaf(leaf_index).0)
            .for_each(|(bytes, cell)| *bytes = cell.load().to_bytes());
    }

    /// Lets the caller overwrite the values at `indexes`, and no others.
    pub fn start_writing(&mut self, indexes: impl Iterator<Item = u32> + Clone) -> PlainWriter<'_> {
        let snapshots = self.snapshots.get_mut();
        snapshots.retain(|snapshot| snapshot.strong_count() > 0);
        for snapshot in Vec::from_iter(snapshots.iter().filter_map(Weak::upgrade)) {
            snapshot.preserve(indexes.clone().map(|index| (index, self.get(index))));
        }
        // A reader that sees one of the following stores also sees what was just preserved.
        fence(Ordering::Release);
        PlainWriter(self)
    }

    /// Sets the length, which must not fall below that of a snapshot. New values are zeros.
    pub fn resize(&mut self, length: usize) {
        (length..self.length)
            .for_each(|index| self.get_cell(index as u32).store(PlainAccount::default()));
        (self.pages).resize_with(length.div_ceil(PAGE_LENGTH), Page::new);
        self.length = length;
    }

    /// Captures the first `length` values as they were before `overwritten`, which lists the oldest value first.
    pub fn capture(
        &self,
        length: usize,
        overwritten: impl Iterator<Item = (u32, PlainAccount)>,
    ) -> Arc<PlainSnapshot> {
        let page_count = length.div_ceil(PAGE_LENGTH);
        let snapshot = Arc::new(PlainSnapshot {
            pages: self.pages[..page_count].to_vec(),
            preserved: Mutex::new(vec![PreservedValues::default(); page_count]),
        });
        snapshot.preserve(overwritten);
        let mut snapshots = self.snapshots.lock();
        snapshots.retain(|snapshot| snapshot.strong_count() > 0);
        snapshots.push(Arc::downgrade(&snapshot));
        snapshot
    }
}

fn list_cells(pages: &[Page]) -> impl Iterator<Item = &Cell> {
    (pages.iter().flat_map(|page| page.iter())).flat_map(|leaf| &leaf.0)
}

impl Clone for PlainColumn {
    fn clone(&self) -> Self {
        Self::from_bytes((0..self.length as u32).map(|index| self.get(index).to_bytes()))
    }
}

/// See [`PlainColumn::start_writing`].
pub(crate) struct PlainWriter<'a>(&'a PlainColumn);

impl PlainWriter<'_> {
    #[inline]
    pub fn prefetch(&self, index: u32) {
        self.0.prefetch(index);
    }

    /// Sets the value at `index`, and returns the previous one.
    #[inline]
    pub fn replace(&self, index: u32, value: PlainAccount) -> PlainAccount {
        let cell = self.0.get_cell(index);
        let previous = cell.load();
        cell.store(value);
        previous
    }
}

/// The column at one moment. It takes 18 bytes for each account that has been written since.
#[derive(Debug)]
pub(crate) struct PlainSnapshot {
    pages: Vec<Page>,
    /// By page.
    preserved: Mutex<Vec<PreservedValues>>,
}

#[derive(Clone, Debug, Default)]
struct PreservedValues {
    /// Which offsets are in `values`. Empty if none is.
    bitmap: Vec<u64>,
    values: Vec<(u16, PlainBytes)>,
}

impl PlainSnapshot {
    /// Keeps the first value that it gets for each index.
    fn preserve(&self, values: impl Iterator<Item = (u32, PlainAccount)>) {
        let mut preserved = self.preserved.lock();
        for (index, value) in values {
            let Some(page) = preserved.get_mut(index as usize / PAGE_LENGTH) else {
                continue;
            };
            let offset = index as usize % PAGE_LENGTH;
            page.bitmap.resize(PAGE_LENGTH / 64, 0);
            let (word, mask) = (&mut page.bitmap[offset / 64], 1 << (offset % 64));
            if *word & mask == 0 {
                *word |= mask;
                page.values.push((offset as u16, value.to_bytes()));
            }
        }
    }

    /// The memory that the preserved values take.
    pub fn count_preserved_bytes(&self) -> usize {
        let count_bytes = |page: &PreservedValues| {
            size_of_val(&page.bitmap[..]) + page.values.capacity() * size_of::<(u16, PlainBytes)>()
        };
        self.preserved.lock().iter().map(count_bytes).sum()
    }

    /// The `count` values from `first_index`, which must start a chunk.
    pub fn read_values(&self, first_index: usize, count: usize) -> Vec<PlainBytes> {
        let pages = first_index / PAGE_LENGTH..(first_index + count).div_ceil(PAGE_LENGTH);
        let mut values = Vec::with_capacity(pages.len() * PAGE_LENGTH);
        list_cells(&self.pages[pages.clone()]).for_each(|cell| values.push(cell.load().to_bytes()));
        fence(Ordering::Acquire);
        for (page, preserved) in (values.chunks_mut(PAGE_LENGTH)).zip(&self.preserved.lock()[pages])
        {
            (preserved.values.iter())
                .for_each(|&(offset, value)| page[usize::from(offset)] = value);
        }
        values.truncate(count);
        values
    }
}

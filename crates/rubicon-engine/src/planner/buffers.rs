//! Per-account buffers, kept as one flat list so that no message or account allocates.

use std::{
    hash::BuildHasher,
    ops::{Index, IndexMut},
};

use foldhash::fast::RandomState;
use hashbrown::{HashTable, hash_table::Entry};
use rubicon_types::Address;

use super::Step;

/// The totals of one account's buffer.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Buffer {
    pub internal_work: u64,
    pub internal_count: u32,
    /// The index of the account's open range.
    pub range: Option<u32>,
}

/// Numbers accounts in the order in which they first occur. The random hash seed affects only speed.
#[derive(Default)]
pub(super) struct AccountTable {
    pub addresses: Vec<Address>,
    table: HashTable<u32>,
    hasher: RandomState,
}

impl AccountTable {
    /// Reserves space for `count` more accounts.
    pub fn reserve(&mut self, count: usize) {
        let (addresses, hasher) = (&self.addresses, &self.hasher);
        (self.table).reserve(count, |&number| hasher.hash_one(addresses[number as usize]));
        self.addresses.reserve(count);
    }

    /// Returns the number of `address`, which is added if it is missing.
    #[inline(always)]
    pub fn insert(&mut self, address: &[u8; 32]) -> u32 {
        let (addresses, hasher) = (&mut self.addresses, &self.hasher);
        let entry = self.table.entry(
            hasher.hash_one(Address(*address)),
            |&number| addresses[number as usize].0 == *address,
            |&number| hasher.hash_one(addresses[number as usize]),
        );
        match entry {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                let number = *entry.insert(addresses.len() as u32).get();
                addresses.push(Address(*address));
                number
            }
        }
    }
}

/// The queue's buffers, in the order in which they were opened.
#[derive(Default)]
pub(super) struct Buffers {
    pub accounts: AccountTable,
    /// The messages of all buffers, in the order in which they were taken.
    pub steps: Vec<Step>,
    totals: Vec<Buffer>,
}

impl Buffers {
    /// Reserves space for about `message_count` more messages.
    pub fn reserve(&mut self, message_count: usize) {
        // A larger segment is mostly a few accounts' backlog, or does not fit in the block.
        const MAX_RESERVED_COUNT: usize = 1 << 17;
        let count = message_count.min(MAX_RESERVED_COUNT);
        self.accounts.reserve(count);
        self.totals.reserve(count);
        self.steps.reserve(count);
    }

    /// Returns the index of the buffer of `address`, which is created if it is missing.
    #[inline(always)]
    pub fn open(&mut self, address: &[u8; 32]) -> u32 {
        let buffer = self.accounts.insert(address);
        if buffer as usize == self.totals.len() {
            self.totals.push(Buffer::default());
        }
        buffer
    }

    /// Appends `step`, which declared `work`, to the buffer of its account.
    #[inline(always)]
    pub fn push_step(&mut self, step: Step, work: u64) {
        let totals = &mut self[step.account];
        totals.internal_work = totals.internal_work.saturating_add(work);
        totals.internal_count += 1;
        self.steps.push(step);
    }
}

impl Index<u32> for Buffers {
    type Output = Buffer;

    #[inline]
    fn index(&self, buffer: u32) -> &Buffer {
        &self.totals[buffer as usize]
    }
}

impl IndexMut<u32> for Buffers {
    #[inline]
    fn index_mut(&mut self, buffer: u32) -> &mut Buffer {
        &mut self.totals[buffer as usize]
    }
}

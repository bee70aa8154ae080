//! Per-account buffers, kept as one flat list so that no message or account allocates.

use std::{
    hash::BuildHasher,
    ops::{Index, IndexMut},
};

use foldhash::fast::RandomState;
use hashbrown::{HashTable, hash_table::Entry};
use rubicon_types::Address;

use super::Source;
use crate::{Cost, Executor};

/// The totals of one account's buffer.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Buffer {
    pub internal_work: u64,
    pub internal_count: u32,
    /// The index of the account's open range.
    pub range: Option<u32>,
}

/// A message in a buffer.
#[derive(Clone, Copy, Debug)]
pub(super) struct BufferedMessage {
    pub source: Source,
    pub buffer: u32,
    pub work: u32,
    pub max_emitted: u8,
}

impl BufferedMessage {
    #[inline]
    fn new(buffer: u32, source: Source, cost: Cost) -> Self {
        let work = u32::try_from(cost.work).unwrap_or(u32::MAX);
        Self {
            source,
            buffer,
            work,
            max_emitted: cost.max_emitted,
        }
    }
}

/// Buffers in the order in which they were opened. The random hash seed affects only speed.
#[derive(Default)]
pub(super) struct Buffers {
    pub addresses: Vec<Address>,
    /// The internal messages of all buffers, in the order in which they were taken.
    pub internals: Vec<BufferedMessage>,
    totals: Vec<Buffer>,
    table: HashTable<u32>,
    hasher: RandomState,
}

impl Buffers {
    /// Reserves space for about `message_count` more messages.
    pub fn reserve(&mut self, message_count: usize) {
        // A larger segment is mostly a few accounts' backlog, or does not fit in the block.
        const MAX_RESERVED_COUNT: usize = 1 << 17;
        let count = message_count.min(MAX_RESERVED_COUNT);
        let Self {
            addresses,
            table,
            hasher,
            ..
        } = self;
        table.reserve(count, |&buffer| hasher.hash_one(addresses[buffer as usize]));
        self.addresses.reserve(count);
        self.totals.reserve(count);
        self.internals.reserve(count);
    }

    /// Returns the index of the buffer of `address`, which is created if it is missing.
    #[inline(always)]
    pub fn open(&mut self, address: &[u8; 32]) -> u32 {
        let Self {
            addresses,
            table,
            hasher,
            totals,
            ..
        } = self;
        let entry = table.entry(
            hasher.hash_one(Address(*address)),
            |&buffer| addresses[buffer as usize].0 == *address,
            |&buffer| hasher.hash_one(addresses[buffer as usize]),
        );
        match entry {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                let buffer = *entry.insert(addresses.len() as u32).get();
                addresses.push(Address(*address));
                totals.push(Buffer::default());
                buffer
            }
        }
    }

    /// Opens the buffers of the senders of `externals`. Returns the messages.
    pub fn open_senders<E: Executor>(
        &mut self,
        executor: &E,
        externals: &[E::External],
    ) -> Vec<BufferedMessage> {
        self.reserve(externals.len());
        let buffer_external = |(index, external)| {
            let cost = executor.declare_external(external);
            BufferedMessage::new(
                self.open(&E::get_sender(external).0),
                Source::External(index),
                cost,
            )
        };
        (0..).zip(externals).map(buffer_external).collect()
    }

    #[inline]
    pub fn push_internal(&mut self, buffer: u32, source: Source, cost: Cost) {
        let totals = &mut self[buffer];
        totals.internal_work = totals.internal_work.saturating_add(cost.work);
        totals.internal_count += 1;
        self.internals
            .push(BufferedMessage::new(buffer, source, cost));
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

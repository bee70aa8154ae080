//! Where a shard's final addresses are kept.

use std::{fmt::Debug, io, sync::Arc};

use parking_lot::RwLock;
use rubicon_types::Address;

/// The final accounts' addresses, by index. An address never changes once it is written.
///
/// The engine checks everything that it reads, so the storage needs no checksums, and may lose data.
pub trait AddressStore: Debug + Send + Sync {
    /// Stores `addresses` from `first_index` on, which can be beyond the end. It need not be durable.
    fn write_addresses(&self, first_index: u32, addresses: &[Address]) -> io::Result<()>;

    /// Copies the address at each of `indexes` to `output`, which has the same length. Any value may
    /// stand for one that cannot be read. Every message calls it, so it should overlap its cache misses.
    fn read_addresses(&self, indexes: &[u32], output: &mut [Address]);

    /// Like [`read_addresses`](Self::read_addresses), for consecutive indexes.
    fn read_range(&self, first_index: u32, output: &mut [Address]) {
        self.read_addresses(&Vec::from_iter((first_index..).take(output.len())), output);
    }

    /// A view of up to `_max_count` first addresses, if they are in memory. It may miss later writes.
    fn map_addresses(&self, _max_count: usize) -> Option<Arc<dyn MappedAddresses>> {
        None
    }

    /// Called when the engine finds a wrong address in the chunk with `_chunk_number`; see
    /// [`ShardState::repair_addresses`](crate::ShardState::repair_addresses).
    fn report_damage(&self, _chunk_number: u32) {}
}

/// Reads the first addresses of an [`AddressStore`] without a lock, so that a caller can overlap the cache
/// misses of many shards.
pub trait MappedAddresses: Send + Sync {
    /// Starts loading the address at `index`, which may be out of range.
    fn prefetch_address(&self, index: u32);

    /// Copies the unchecked address at `index` to `output`. Returns false if it is out of range.
    fn read_address(&self, index: u32, output: &mut Address) -> bool;
}

const PAGE_LENGTH: usize = 1024;

/// Aligned, so that it takes one cache miss.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
struct AlignedAddress(Address);

/// An [`AddressStore`] in memory.
#[derive(Debug, Default)]
pub struct MemoryAddresses {
    pages: RwLock<Vec<Option<Box<[AlignedAddress; PAGE_LENGTH]>>>>,
}

impl AddressStore for MemoryAddresses {
    fn write_addresses(&self, first_index: u32, addresses: &[Address]) -> io::Result<()> {
        let mut pages = self.pages.write();
        let page_count = (first_index as usize + addresses.len()).div_ceil(PAGE_LENGTH);
        if page_count > pages.len() {
            pages.resize(page_count, None);
        }
        for (index, address) in (first_index as usize..).zip(addresses) {
            let page = pages[index / PAGE_LENGTH]
                .get_or_insert_with(|| Box::new([AlignedAddress::default(); PAGE_LENGTH]));
            page[index % PAGE_LENGTH].0 = *address;
        }
        Ok(())
    }

    fn read_addresses(&self, indexes: &[u32], output: &mut [Address]) {
        let pages = self.pages.read();
        let get_address = |&index: &u32| {
            let page = pages.get(index as usize / PAGE_LENGTH)?.as_ref()?;
            Some(&page[index as usize % PAGE_LENGTH])
        };
        for (index, address) in indexes.iter().zip(output) {
            *address = get_address(index).map_or_else(Address::default, |stored| stored.0);
        }
    }
}

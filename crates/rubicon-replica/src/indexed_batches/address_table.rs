//! Reads the addresses of all shards in one loop.
//!
//! A batch names about a dozen recipients in each shard. A call for each shard would take three locks
//! and wait for its own cache misses (`journal/decisions/engine/flat-engine.md`).

use std::sync::Arc;

use parking_lot::Mutex;
use rubicon_engine::MappedAddresses;
use rubicon_types::{Address, ShardId};

/// An address is requested from memory this many reads before its use.
const PREFETCH_DISTANCE: usize = 48;

type View = Option<Arc<dyn MappedAddresses>>;

/// By shard, the view of its addresses as of its last final block.
#[derive(Default)]
pub(crate) struct AddressTable(Mutex<Arc<Vec<View>>>);

impl AddressTable {
    pub fn replace_view(&self, shard: ShardId, view: View) {
        let mut guard = self.0.lock();
        let views = Arc::make_mut(&mut guard);
        views.resize(views.len().max(shard.index() + 1), None);
        views[shard.index()] = view;
    }

    /// The unchecked address of each of `accounts`. `read_unmapped` gets those that no view has, in order.
    pub(super) fn read_addresses(
        &self,
        accounts: &[(ShardId, u32)],
        read_unmapped: impl FnOnce(&[(ShardId, u32)]) -> Option<Vec<Address>>,
    ) -> Option<Vec<Address>> {
        let views = self.0.lock().clone();
        let get_view = |shard: ShardId| views.get(shard.index())?.as_deref();
        let prefetch_account = |&(shard, index): &(ShardId, u32)| {
            get_view(shard).inspect(|view| view.prefetch_address(index));
        };
        let mut upcoming = accounts.iter();
        (upcoming.by_ref().take(PREFETCH_DISTANCE)).for_each(prefetch_account);
        let mut addresses = vec![Address::default(); accounts.len()];
        let (mut unmapped, mut outputs) = (Vec::new(), Vec::new());
        for (&(shard, index), address) in accounts.iter().zip(&mut addresses) {
            upcoming.next().into_iter().for_each(prefetch_account);
            if !get_view(shard).is_some_and(|view| view.read_address(index, address)) {
                unmapped.push((shard, index));
                outputs.push(address);
            }
        }
        if !unmapped.is_empty() {
            (outputs.into_iter().zip(read_unmapped(&unmapped)?))
                .for_each(|(output, address)| *output = address);
        }
        Some(addresses)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_address((shard, index): (ShardId, u32)) -> Address {
        Address([shard.0 * 50 + index as u8; 32])
    }

    /// Has the first ten addresses of its shard.
    struct ShortView(ShardId);

    impl MappedAddresses for ShortView {
        fn prefetch_address(&self, _index: u32) {}

        fn read_address(&self, index: u32, output: &mut Address) -> bool {
            (index < 10)
                .then(|| *output = create_address((self.0, index)))
                .is_some()
        }
    }

    #[test]
    fn only_accounts_outside_the_views_are_read_by_shard() {
        let table = AddressTable::default();
        for shard in [2, 1, 0].map(ShardId) {
            table.replace_view(shard, Some(Arc::new(ShortView(shard))));
        }
        table.replace_view(ShardId(1), None);
        let accounts =
            Vec::from_iter((0..100).map(|number| (ShardId(number as u8 % 4), number % 15)));
        let mut expected_unmapped = accounts.clone();
        expected_unmapped.retain(|(shard, index)| shard.0 % 2 == 1 || *index >= 10);
        let addresses = table.read_addresses(&accounts, |unmapped| {
            assert_eq!(unmapped, expected_unmapped);
            Some(unmapped.iter().copied().map(create_address).collect())
        });
        assert_eq!(
            addresses,
            Some(accounts.iter().copied().map(create_address).collect())
        );
        assert_eq!(table.read_addresses(&accounts, |_| None), None);
    }
}

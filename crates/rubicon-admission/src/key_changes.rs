//! Keeps a counter's externals out of blocks while another counter's change of its keys is pending.
//!
//! Those that followed it would be unauthorized, and would take block space without paying a fee.

use std::collections::{BTreeMap, BTreeSet};

use rubicon_engine::ExternalSummary;
use rubicon_shard::mempool::Mempool;
use rubicon_types::{Address, Hash};

/// The ids of the accepted key changes, by the address of the counter that they overtake.
#[derive(Default)]
pub(crate) struct PendingKeyChanges(BTreeMap<Address, BTreeSet<Hash>>);

impl PendingKeyChanges {
    /// Records the key change `id`, which overtakes `counter`, if `mempool` has accepted it.
    pub fn add_change<X>(&mut self, mempool: &mut Mempool<X>, counter: Address, id: Hash) {
        if mempool.contains_external(&id) {
            mempool.reject_held_externals(counter);
            self.0.entry(counter).or_default().insert(id);
        }
    }

    /// Whether the external with `summary` is new, and must wait for a key change's outcome.
    #[inline]
    pub fn blocks_external<X>(&self, mempool: &Mempool<X>, summary: &ExternalSummary) -> bool {
        self.0.contains_key(&summary.sender) && !mempool.contains_external(&summary.id)
    }

    /// Forgets the key changes that have left `mempool`.
    pub fn remove_finished<X>(&mut self, mempool: &Mempool<X>) {
        self.0.retain(|_, ids| {
            ids.retain(|id| mempool.contains_external(id));
            !ids.is_empty()
        });
    }
}

//! The table of forwarders that all shards of a process share.

use std::sync::Arc;

use parking_lot::RwLock;
use rubicon_consensus::MasterChain;
use rubicon_master::{Congestion, ForwarderLookup, ForwarderTable, MasterState};
use rubicon_types::Address;

#[derive(Debug, Default)]
pub(crate) struct SharedForwarders(RwLock<ForwarderTable>);

impl SharedForwarders {
    /// Applies `state` to the table, and indexes both.
    pub fn compute_congestion(
        self: &Arc<Self>,
        state: &MasterState,
        master: &MasterChain,
    ) -> Congestion {
        let congestion = Congestion::new(state);
        let list_headers = |height| {
            let block = master.get_block(height)?;
            let headers = block.block.headers.iter();
            Some(headers.map(|certified| certified.header.clone()).collect())
        };
        let has_entries = self.0.write().apply_state(state, &congestion, list_headers);
        match has_entries {
            true => congestion.with_forwarders(self.clone()),
            false => congestion,
        }
    }
}

impl ForwarderLookup for SharedForwarders {
    fn find_target(&self, forwarder: &Address) -> Option<Address> {
        self.0.read().find_target(forwarder)
    }
}

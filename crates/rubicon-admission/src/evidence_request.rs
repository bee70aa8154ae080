//! Which leaves and accounts prove a session's results.

use std::collections::{BTreeMap, BTreeSet};

use rubicon_engine::Executor;
use rubicon_types::Address;

use crate::outcome_window::Resolution;

/// The leaves of one block that a client needs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct LeafSelection {
    /// Input indexes.
    pub indexes: Vec<u32>,
    /// Senders and sequence numbers. Each selects the leaf that used that number.
    pub sequences: Vec<(Address, u64)>,
}

/// What proves some results.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EvidenceRequest {
    /// By height.
    pub(crate) leaves: BTreeMap<u64, LeafSelection>,
    pub(crate) accounts: BTreeSet<Address>,
}

impl EvidenceRequest {
    /// Adds what proves that `external` has `resolution`.
    pub(crate) fn add_resolution<E: Executor>(
        &mut self,
        external: &E::External,
        resolution: Resolution,
    ) {
        match resolution {
            Resolution::Executed(execution) => {
                let selection = self.leaves.entry(execution.block.height).or_default();
                selection.indexes.push(execution.index as u32);
            }
            Resolution::Displaced { block, .. } => {
                let selection = self.leaves.entry(block.height).or_default();
                selection
                    .sequences
                    .push((E::get_sequence_owner(external), E::get_sequence(external)));
            }
            Resolution::Expired => drop(self.accounts.insert(E::get_sender(external))),
            Resolution::Open { .. } | Resolution::Pruned | Resolution::Undecided => {}
        }
    }
}

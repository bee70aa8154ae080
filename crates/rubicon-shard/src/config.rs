//! The processes of one shard.

use std::collections::BTreeMap;

use rubicon_types::{NodeId, ShardId};

/// The parameters of one replica for one epoch.
#[derive(Clone, Debug)]
pub struct ShardConfig {
    /// The shard.
    pub shard: ShardId,
    /// This process. Unless it is among `collators` or `verifiers`, it only applies final blocks.
    pub local_id: NodeId,
    /// Whether this process is a verifier rather than a collator.
    pub is_verifier: bool,
    /// The shard's collator processes, with their indexes in the epoch.
    pub collators: Vec<(NodeId, u16)>,
    /// The validator of each of the shard's verifier processes.
    pub verifiers: BTreeMap<NodeId, u16>,
}

impl ShardConfig {
    pub(crate) fn find_collator_index(&self, node: NodeId) -> Option<u16> {
        (self.collators.iter()).find_map(|(collator, index)| (*collator == node).then_some(*index))
    }

    pub(crate) fn is_in_committee(&self) -> bool {
        self.verifiers.contains_key(&self.local_id)
    }

    /// The other replicas, verifiers first.
    pub(crate) fn list_peers(&self) -> Vec<NodeId> {
        let collators = self.collators.iter().map(|(node, _)| node);
        let nodes = self.verifiers.keys().chain(collators).copied();
        nodes.filter(|node| *node != self.local_id).collect()
    }
}

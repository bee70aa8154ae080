//! Which processes hold a shard, and the order in which to ask them.

use std::collections::BTreeMap;

use rubicon_shard::ShardConfig;
use rubicon_types::{BaseConfig, Hash, MemberSet, NodeId, ShardId, Topology};

use crate::config::ReplicaConfig;

/// A process spreads its shards' requests for blocks and snapshots over this many validators.
const BLOCK_PROVIDER_COUNT: usize = 8;

/// The processes that hold one shard in one topology.
pub(crate) struct ShardPeers {
    /// The collator processes with their indexes.
    pub collators: Vec<(NodeId, u16)>,
    /// The validator of each verifier process.
    pub verifiers: BTreeMap<NodeId, u16>,
    /// The collators and verifiers but this process, in the order in which to ask them.
    pub replicas: Vec<NodeId>,
    /// The same, followed by those that held the shard in the previous epoch.
    pub providers: Vec<NodeId>,
    /// The same, in the order in which to ask for blocks and snapshots.
    pub block_providers: Vec<NodeId>,
}

impl ShardPeers {
    pub fn new(topology: &Topology, local_id: NodeId, shard: ShardId) -> Self {
        let collators: Vec<_> = (topology.get_membership().into_iter())
            .flat_map(|membership| &membership.current.shards[shard.index()].collators)
            .filter_map(|&index| Some((topology.find_collator(index)?, index)))
            .collect();
        let mut verifiers = topology.list_verifiers(shard);
        // Rendezvous order by validator: a process asks the same few validators for every source
        // shard, which keeps its connections and requests few. Its own validator comes first,
        // and then a few of its own site: not all, since a site that has been cut off is behind as a whole.
        let get_member_key =
            |node| (topology.get_placements().get(&node)).map(|placement| placement.member_key);
        verifiers.sort_by_cached_key(|&(node, index)| {
            (
                get_member_key(node) != get_member_key(local_id),
                Hash::of_value("rubicon/provider", &(local_id, index)),
            )
        });
        let is_peer = |node: &NodeId| *node != local_id;
        let is_nearby = |node| topology.get_site(node) == topology.get_site(local_id);
        let nearby = Vec::from_iter(
            (verifiers.iter().map(|(node, _)| *node))
                .filter(|node| is_peer(node) && is_nearby(*node))
                .take(BLOCK_PROVIDER_COUNT),
        );
        verifiers.sort_by_key(|(node, _)| !nearby.contains(node));
        let replicas = Vec::from_iter(
            (verifiers.iter().chain(&collators).map(|(node, _)| *node)).filter(is_peer),
        );
        let previous_holders = (topology.get_placements().iter())
            .filter(|(_, placement)| {
                placement.previous_shards.contains(shard)
                    && !placement.current_shards.contains(shard)
            })
            .map(|(node, _)| *node);
        let providers = Vec::from_iter(
            replicas
                .iter()
                .copied()
                .chain(previous_holders.filter(is_peer)),
        );
        let other_verifiers = verifiers.iter().filter(|(node, _)| is_peer(node));
        let mut block_providers = providers.clone();
        let (nearby, others) =
            block_providers[..other_verifiers.count()].split_at_mut(nearby.len());
        for providers in [nearby, others] {
            let spread_count = providers.len().min(BLOCK_PROVIDER_COUNT);
            providers[..spread_count].rotate_left(shard.index() % spread_count.max(1));
        }
        Self {
            block_providers,
            collators,
            verifiers: verifiers.into_iter().collect(),
            replicas,
            providers,
        }
    }

    pub fn is_collator(&self, node: NodeId) -> bool {
        self.collators.iter().any(|(collator, _)| *collator == node)
    }
}

/// The state machine's view of `shard` under `config`. Members are found by key, because the
/// topology can be that of a later epoch.
pub(crate) fn create_shard_config(
    process: &ReplicaConfig,
    config: &BaseConfig,
    shard: ShardId,
) -> ShardConfig {
    let (topology, members) = (process.network.get_topology(), MemberSet::from(config));
    let assignment = &config.shards[shard.index()];
    let mut shard_config = ShardConfig {
        shard,
        local_id: process.network.local_id(),
        is_verifier: process.is_verifier(),
        collators: Vec::new(),
        verifiers: BTreeMap::new(),
    };
    let placements = topology.get_placements().iter();
    for (&node, placement) in
        placements.filter(|(_, placement)| placement.list_held_shards().contains(shard))
    {
        let collator = (members.find_collator(&placement.member_key))
            .filter(|index| assignment.collators.contains(index));
        let validator = (members.find_validator(&placement.member_key))
            .filter(|index| assignment.committee.contains(index));
        shard_config
            .collators
            .extend(collator.map(|index| (node, index)));
        shard_config
            .verifiers
            .extend(validator.map(|index| (node, index)));
    }
    shard_config
}

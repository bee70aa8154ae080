//! Chooses the processes that a fault hits.

use rubicon_types::{BaseConfig, NodeId, Role as NodeRole, Topology};

use super::{Fault, Role, Selection, list_shards};

/// A chain, and who has which duty at one moment.
pub(super) struct Duties<'a> {
    pub config: &'a BaseConfig,
    pub topology: &'a Topology,
    /// Each shard's owner, as a collator index.
    pub owners: Vec<u16>,
    /// The master leader's validator index. There is none while other faults hit every validator.
    pub leader: Option<u16>,
    /// The processes that other faults are hitting.
    pub faulty_nodes: Vec<NodeId>,
}

impl Duties<'_> {
    /// Lists the processes that `fault` hits now. `fault_index` varies the choice of validators.
    pub fn list_targets(&self, fault: &Fault, fault_index: usize) -> Vec<NodeId> {
        match fault.role {
            Role::Site => (self.topology.iter())
                .filter(|(_, entry)| entry.site == fault.site)
                .map(|(node, _)| node)
                .collect(),
            _ if fault.action.is_diff_fault() => self.list_collators(fault),
            Role::Collator | Role::Gateway => {
                let shards = list_shards(fault.shard, self.config.shard_count());
                let owners = shards
                    .into_iter()
                    .map(|shard| self.owners[usize::from(shard)]);
                sort_nodes(owners.filter_map(|owner| self.topology.find_collator(owner)))
            }
            Role::MasterLeader => {
                sort_nodes(self.topology.find_consensus_node(self.leader.unwrap_or(0)))
            }
            Role::Validator => {
                let validators = self.choose_validators(fault, fault_index);
                sort_nodes(
                    validators
                        .into_iter()
                        .flat_map(|validator| self.list_processes(validator)),
                )
            }
            Role::All => self.topology.iter().map(|(node, _)| node).collect(),
        }
    }

    /// Lists every process that could hold the duty that `fault` names when it starts, later on.
    pub fn list_candidates(&self, fault: &Fault, fault_index: usize) -> Vec<NodeId> {
        match fault.role {
            Role::Collator | Role::Gateway => self.list_collators(fault),
            Role::MasterLeader => {
                let validators = 0..self.config.validators.len() as u16;
                sort_nodes(
                    validators.filter_map(|validator| self.topology.find_consensus_node(validator)),
                )
            }
            Role::Validator | Role::Site | Role::All => self.list_targets(fault, fault_index),
        }
    }

    /// Lists the owners and standbys of the fault's shards.
    fn list_collators(&self, fault: &Fault) -> Vec<NodeId> {
        let shards = list_shards(fault.shard, self.config.shard_count());
        let collators = (shards.into_iter())
            .flat_map(|shard| &self.config.shards[usize::from(shard)].collators);
        sort_nodes(collators.filter_map(|collator| self.topology.find_collator(*collator)))
    }

    /// Prefers validators that no other fault is hitting, and then those that do not lead.
    fn choose_validators(&self, fault: &Fault, fault_index: usize) -> Vec<u16> {
        let mut validators: Vec<u16> = match fault.shard {
            Some(Selection::Number(shard)) => {
                self.config.shards[usize::from(shard)].committee.clone()
            }
            _ => (0..self.config.validators.len() as u16).collect(),
        };
        let rotation = fault_index % validators.len();
        validators.rotate_left(rotation);
        validators.sort_by_cached_key(|&validator| {
            let is_faulty = self
                .list_processes(validator)
                .any(|node| self.faulty_nodes.contains(&node));
            (is_faulty, Some(validator) == self.leader)
        });
        if let Selection::Number(count) = fault.count.unwrap_or(Selection::Number(1)) {
            validators.truncate(count.into());
        }
        validators
    }

    fn list_processes(&self, validator: u16) -> impl Iterator<Item = NodeId> {
        let is_process = move |role| matches!(role, NodeRole::Verifier { validator: index, .. } if index == validator);
        (self.topology.iter())
            .filter_map(move |(node, entry)| is_process(entry.role).then_some(node))
    }
}

fn sort_nodes(nodes: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
    let nodes: std::collections::BTreeSet<NodeId> = nodes.into_iter().collect();
    nodes.into_iter().collect()
}

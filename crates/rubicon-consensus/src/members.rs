//! The processes of one epoch, and the verifiers of their signatures.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rubicon_master::{
    ConsensusVerifier, FinalityVerifier, MasterBlock, MasterState, TransitionError,
};
use rubicon_types::{Epoch, Genesis, NodeId, Role, SiteId, StartReason, Topology};

use crate::schedule::Schedule;

/// Stands for the process of a validator that the topology lacks. It is never reachable.
const UNKNOWN_NODE: NodeId = NodeId(NodeId::FIRST_JOINED.0 - 1);

/// Returns the state after `block`, which may belong to any epoch of `finality`.
pub(crate) fn apply_block(
    finality: &FinalityVerifier,
    parent: &MasterState,
    block: &MasterBlock,
) -> Result<MasterState, TransitionError> {
    let epoch = (finality.get_epoch(block.epoch)).unwrap_or_else(|| finality.latest_epoch());
    parent.apply(&epoch.config, block)
}

/// Constant throughout an epoch.
pub(crate) struct Members {
    pub local_id: NodeId,
    /// Whether the topology has every member. If not, the process follows until a state names them.
    pub is_complete: bool,
    /// The validator index of the local process, if it runs consensus.
    pub local_validator: Option<u16>,
    pub genesis: Arc<Genesis>,
    pub epoch: Epoch,
    /// Verifies the votes of `epoch`.
    pub verifier: ConsensusVerifier,
    /// Verifies the final blocks of `epoch` and of those before it.
    pub finality: FinalityVerifier,
    /// The schedule without exclusions.
    rotation: Schedule,
    /// The consensus process of each validator, by validator index.
    pub validator_nodes: Vec<NodeId>,
    pub collator_nodes: Vec<NodeId>,
    /// The consensus processes that have left with the previous epoch. Their indexes follow the validators'.
    former_nodes: Vec<NodeId>,
    pub roles: BTreeMap<NodeId, Role>,
    /// The site of each of `validator_nodes`.
    pub validator_sites: Vec<SiteId>,
    /// The number of distinct values in `validator_sites`.
    pub site_count: usize,
    /// The validator indexes and the collators in the site of the local process.
    pub site_validators: Vec<u16>,
    pub site_collator_nodes: Vec<NodeId>,
}

impl Members {
    /// Describes the latest epoch of `finality`.
    pub fn new(
        local_id: NodeId,
        genesis: Arc<Genesis>,
        finality: FinalityVerifier,
        topology: &Topology,
    ) -> Self {
        let epoch = finality.latest_epoch().clone();
        let previous =
            (epoch.number().checked_sub(1)).and_then(|number| finality.get_epoch(number));
        let mut former_nodes = previous.map_or(Vec::new(), |Epoch { config, .. }| {
            let topology = topology.select_members(&genesis, config);
            (0..config.validators.len() as u16)
                .filter_map(|index| topology.find_consensus_node(index))
                .collect()
        });
        let topology = topology.select_members(&genesis, &epoch.config);
        let find_node = |index| topology.find_consensus_node(index).unwrap_or(UNKNOWN_NODE);
        let validator_count = epoch.config.validators.len();
        let validator_nodes: Vec<_> = (0..).take(validator_count).map(find_node).collect();
        let collator_nodes: Vec<_> = (topology.iter())
            .filter(|(_, entry)| matches!(entry.role, Role::Collator { .. }))
            .map(|(id, _)| id)
            .collect();
        former_nodes.retain(|id| !validator_nodes.contains(id));
        let is_complete = !validator_nodes.contains(&UNKNOWN_NODE)
            && collator_nodes.len() == epoch.config.collators.len();
        let start = (finality
            .iter_starts_after(epoch.number().saturating_sub(1))
            .next())
        .map(|approved| &approved.start);
        let rotation = match start.filter(|start| start.reason == StartReason::Reconfiguration) {
            Some(start) => Schedule::for_successor(start.previous_id, validator_count),
            None => Schedule::new(epoch.id, validator_count),
        };
        let validator_sites =
            Vec::from_iter(validator_nodes.iter().map(|&id| topology.get_site(id)));
        let is_in_local_site = |id: &NodeId| topology.get_site(*id) == topology.get_site(local_id);
        Self {
            site_count: BTreeSet::from_iter(&validator_sites).len(),
            validator_sites,
            site_validators: ((0..).zip(&validator_nodes))
                .filter_map(|(index, id)| is_in_local_site(id).then_some(index))
                .collect(),
            site_collator_nodes: (collator_nodes.iter().copied())
                .filter(is_in_local_site)
                .collect(),
            local_id,
            is_complete,
            local_validator: (validator_nodes
                .iter()
                .position(|id| *id == local_id && is_complete))
            .map(|index| index as u16),
            verifier: ConsensusVerifier::new(&epoch),
            rotation,
            validator_nodes,
            collator_nodes,
            former_nodes,
            roles: topology
                .iter()
                .map(|(id, entry)| (id, entry.role))
                .collect(),
            genesis,
            epoch,
            finality,
        }
    }

    /// Returns the state after `block`, which may belong to an earlier epoch.
    pub fn apply_block(
        &self,
        parent: &MasterState,
        block: &MasterBlock,
    ) -> Result<MasterState, TransitionError> {
        apply_block(&self.finality, parent, block)
    }

    /// # Panics
    ///
    /// Panics if the local process does not run consensus.
    pub fn get_local_validator(&self) -> u16 {
        (self.local_validator)
            .unwrap_or_else(|| panic!("node {} does not run consensus", self.local_id))
    }

    pub fn is_collator(&self) -> bool {
        self.collator_nodes.contains(&self.local_id)
    }

    pub fn is_local(&self, validator: u16) -> bool {
        self.local_validator == Some(validator)
    }

    /// The leaders according to the final `state`.
    pub fn get_schedule(&self, state: &MasterState) -> Schedule {
        (self.rotation).with_exclusions(state.get_exclusions(self.epoch.number()))
    }

    pub fn get_role(&self, node: NodeId) -> Option<Role> {
        self.roles.get(&node).copied()
    }

    /// The validator index of `node`, if it is a consensus process.
    pub fn find_validator(&self, node: NodeId) -> Option<u16> {
        let index = self.validator_nodes.iter().position(|id| *id == node)?;
        Some(index as u16)
    }

    pub fn get_node(&self, validator: u16) -> NodeId {
        let index = usize::from(validator);
        match index.checked_sub(self.validator_nodes.len()) {
            Some(index) => self.former_nodes[index],
            None => self.validator_nodes[index],
        }
    }

    /// Selects a validator by `random_value`, preferring a usable one other than the local process.
    /// Without one it may be a former validator, which can hold the only copy of its epoch's last blocks.
    pub fn select_peer(&self, random_value: u64, is_usable: impl Fn(u16) -> bool) -> u16 {
        let count = self.validator_nodes.len() as u64;
        let start = random_value % count;
        (start..start + count)
            .map(|index| (index % count) as u16)
            .find(|&peer| !self.is_local(peer) && is_usable(peer))
            .unwrap_or((random_value % (count + self.former_nodes.len() as u64)) as u16)
    }
}

//! Derives the role and the shards of each collator and verifier from a [`Membership`].

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{EpochConfig, MemberSet, Membership, NodeEntry, NodeId, PublicKey, Role, ShardSet};

/// How a process relates to the configuration in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberStatus {
    /// It has its role.
    Active,
    /// An approved change gives it its role. Until then it only copies data.
    Joining,
    /// It had its role before the last change, and only serves its data.
    Leaving,
}

/// The role and the shards of one collator or verifier process.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placement {
    /// Its `role` is that in the member set which `status` names.
    pub entry: NodeEntry,
    /// Whether its member is in the current, the next or only the previous set.
    pub status: MemberStatus,
    /// The key of its validator or collator.
    pub member_key: PublicKey,
    /// Its shards in [`Membership::current`].
    pub current_shards: ShardSet,
    /// Its shards in [`Membership::next`].
    pub next_shards: ShardSet,
    /// Its shards in [`Membership::previous`].
    pub previous_shards: ShardSet,
}

impl Placement {
    /// The shards of which the process runs a replica.
    pub fn list_held_shards(&self) -> ShardSet {
        ShardSet(self.current_shards.0 | self.next_shards.0 | self.previous_shards.0)
    }
}

/// The processes of one member. Of each role, only `shards` and `runs_consensus` are read.
type Processes = Vec<(NodeId, NodeEntry)>;

/// Places the processes of the file, `nodes`, and those that joined.
pub(super) fn compute_placements(
    nodes: &[NodeEntry],
    genesis_config: &EpochConfig,
    membership: &Membership,
) -> BTreeMap<NodeId, Placement> {
    let mut members = group_file_processes(nodes, &genesis_config.into());
    // A key of the genesis that has left and joined again uses only its new processes.
    members.extend(group_joined_processes(membership));
    let mut placements = BTreeMap::new();
    for (key, processes) in &members {
        for (index, (id, _)) in processes.iter().enumerate() {
            placements.extend(
                place_process(membership, key, processes, index).map(|placement| (*id, placement)),
            );
        }
    }
    placements
}

pub(super) fn group_file_processes(
    nodes: &[NodeEntry],
    genesis: &MemberSet,
) -> BTreeMap<PublicKey, Processes> {
    let mut members = BTreeMap::<_, Processes>::new();
    for (id, entry) in (0..).map(NodeId).zip(nodes) {
        let key = match entry.role {
            Role::Collator { index } => genesis.collators.get(usize::from(index)),
            Role::Verifier { validator, .. } => genesis.validators.get(usize::from(validator)),
            _ => None,
        };
        if let Some(key) = key {
            members.entry(*key).or_default().push((id, entry.clone()));
        }
    }
    members
}

fn group_joined_processes(membership: &Membership) -> BTreeMap<PublicKey, Processes> {
    let mut members = BTreeMap::<_, Processes>::new();
    for (id, process) in membership.joined.iter() {
        let entry = NodeEntry {
            archive_copy: 0,
            name: process.name.clone(),
            role: Role::Verifier {
                validator: 0,
                shards: ShardSet::default(),
                runs_consensus: process.public_key == process.member_key,
            },
            public_key: process.public_key,
            peer_address: process.peer_address.clone(),
            admin_address: process.admin_address.clone(),
            api_url: process.api_url.clone(),
            site: process.site.clone(),
        };
        members
            .entry(process.member_key)
            .or_default()
            .push((id, entry));
    }
    members
}

/// Returns `None` if the member with `key` is retired.
fn place_process(
    membership: &Membership,
    key: &PublicKey,
    processes: &Processes,
    process_index: usize,
) -> Option<Placement> {
    let sets = [
        (MemberStatus::Active, Some(&membership.current)),
        (MemberStatus::Joining, membership.next.as_ref()),
        (MemberStatus::Leaving, membership.previous.as_ref()),
    ];
    let list_shards =
        |set: &MemberSet| select_shards(set.list_shards(key), processes, process_index);
    let (status, set) = (sets.into_iter())
        .find_map(|(status, set)| Some((status, set.filter(|set| set.contains_key(key))?)))?;
    let mut entry = processes[process_index].1.clone();
    entry.role = match (entry.role, set.find_validator(key)) {
        (Role::Verifier { runs_consensus, .. }, Some(validator)) => Role::Verifier {
            validator,
            shards: list_shards(set),
            runs_consensus,
        },
        _ => Role::Collator {
            index: set.find_collator(key)?,
        },
    };
    let [current_shards, next_shards, previous_shards] =
        sets.map(|(_, set)| set.map(list_shards).unwrap_or_default());
    Some(Placement {
        entry,
        status,
        member_key: *key,
        current_shards,
        next_shards,
        previous_shards,
    })
}

/// One process's part of its member's `shards`. A shard belongs to the process that the file names,
/// or else to the one at its number modulo the process count, so it never moves between them.
fn select_shards(shards: ShardSet, processes: &Processes, process_index: usize) -> ShardSet {
    (shards.iter())
        .filter(|shard| {
            let listed_index = processes.iter().position(
                |(_, entry)| matches!(entry.role, Role::Verifier { shards, .. } if shards.contains(*shard)),
            );
            listed_index.unwrap_or(shard.index() % processes.len()) == process_index
        })
        .collect()
}

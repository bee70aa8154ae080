//! The genesis, topology and keys of a simulated chain.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_consensus::list_first_leaders;
use rubicon_ledger::{Account, PaymentsState};
use rubicon_master::derive_validator_keys;
use rubicon_replica::DEFAULT_INBOUND_CACHE_BYTES;
use rubicon_runtime::SimulatedCpu;
use rubicon_types::{
    Address, ControllerKeys, EpochConfig, Genesis, GenesisShard, Hash, Issuer, Limits,
    MemberStatus, Membership, MoneyConfig, NodeEntry, NodeId, PROTOCOL_VERSION, Placement,
    PublicKey, Role, SecretKey, ShardAssignment, ShardId, ShardSet, Topology, VoteScheme,
};

/// The opening balance of every funded account.
pub(crate) const OPENING_BALANCE: u64 = 1_000_000_000;

/// The shape of a simulated chain.
#[derive(Clone, Debug)]
pub struct ChainParameters {
    /// The number of shards.
    pub shard_count: u8,
    /// The number of validators.
    pub validator_count: u16,
    /// The validators of each shard.
    pub committee_size: u16,
    /// The processes of each validator, at most `shard_count`.
    pub verifiers_per_validator: u16,
    /// The funded accounts of each shard.
    pub accounts_per_shard: usize,
    /// The scheme of shard certificates.
    pub vote_scheme: VoteScheme,
    /// The hash rounds of each message.
    pub execution_rounds: u32,
    /// The block limits.
    pub limits: Limits,
    /// The processor of each node.
    pub cpu: SimulatedCpu,
    /// The log budgets, assigned to the nodes in rotation.
    pub disk_budgets_bytes: Vec<u64>,
    /// The sizes of the inbound slice caches, assigned to the nodes in rotation.
    pub inbound_caches_bytes: Vec<usize>,
    /// The blocks that collators keep beyond their budgets. With 0 they prune as if there were an
    /// indexer, whose work the simulation does.
    pub recent_block_count: usize,
    /// The archivers and indexers at the end of the topology. A script starts their processes.
    pub history_roles: Vec<Role>,
    /// Whether each archiver writes its own copy of the archive.
    pub has_separate_archives: bool,
    /// Whether the genesis names [`derive_controller_key`].
    pub has_controllers: bool,
    /// The round trips between sites, with a row and a column for each. Empty means one site without
    /// a label. Validator, collator and history role N are in site N modulo the number of sites.
    pub site_round_trips_ms: Vec<Vec<u64>>,
    /// If set, the validators are instead assigned to the sites in their leader order, this many at a
    /// time. Each site then leads that many consecutive views.
    pub consecutive_site_leader_count: Option<usize>,
}

impl Default for ChainParameters {
    fn default() -> Self {
        Self {
            shard_count: 2,
            validator_count: 4,
            committee_size: 4,
            verifiers_per_validator: 1,
            accounts_per_shard: 16,
            vote_scheme: VoteScheme::Ed25519,
            execution_rounds: 0,
            limits: Limits::default(),
            cpu: SimulatedCpu::default(),
            disk_budgets_bytes: vec![1 << 30],
            inbound_caches_bytes: vec![DEFAULT_INBOUND_CACHE_BYTES],
            recent_block_count: 0,
            history_roles: Vec::new(),
            has_separate_archives: false,
            has_controllers: false,
            site_round_trips_ms: Vec::new(),
            consecutive_site_leader_count: None,
        }
    }
}

impl ChainParameters {
    /// A log budget that a node exceeds every few seconds.
    pub const SMALL_DISK_BUDGET_BYTES: u64 = 128 << 10;

    /// Limits under which a block holds about 50 payments, and an account opens a range at its
    /// fourth credit and executes about 8 credits per block.
    pub fn create_tiny_limits() -> Limits {
        Limits {
            max_block_work: 4_000,
            max_external_work: 1_500,
            max_external_bytes: 16 << 10,
            account_quota_work: 12,
            max_account_work: 32,
            reserved_range_work: 700,
            max_open_ranges: 3,
            max_scanned_messages: 400,
            max_group_slots: 4,
            max_slot_work: 20,
            ..Limits::default()
        }
    }
}

/// A chain with derived keys. Collators come first in the topology, then each validator's verifiers.
pub struct TestChain {
    /// The parameters that it was created from.
    pub parameters: ChainParameters,
    /// The genesis.
    pub genesis: Arc<Genesis>,
    /// The processes of the genesis.
    pub topology: Arc<Topology>,
    /// The hash of the genesis.
    pub chain_id: Hash,
    /// The keys of the funded accounts, by shard.
    pub accounts: Vec<Vec<SecretKey>>,
    /// The opening state snapshots, by shard.
    pub opening_snapshots: Vec<Bytes>,
    members: Mutex<Members>,
}

/// The members so far, including the retired ones.
struct Members {
    /// The topology of the newest final master state.
    topology: Arc<Topology>,
    placements: BTreeMap<NodeId, Placement>,
    /// Each member's secret, and a validator's [identity](TestChain::get_validator).
    keys: BTreeMap<PublicKey, (SecretKey, Option<u16>)>,
}

/// The issuer's index among the accounts of shard 0.
pub(crate) const ISSUER_INDEX: usize = 1;

impl TestChain {
    pub(crate) fn new(parameters: ChainParameters) -> Self {
        let collator_count = u16::from(parameters.shard_count).max(2);
        let shard_ids = ShardSet::all(parameters.shard_count);
        let accounts: Vec<_> = shard_ids
            .iter()
            .map(|shard| derive_accounts(&parameters, shard))
            .collect();
        let (mut shards, mut opening_snapshots) = (Vec::new(), Vec::new());
        let mut assignments = Vec::new();
        for (shard, keys) in shard_ids.iter().zip(&accounts) {
            let balances = keys
                .iter()
                .map(|key| (key.address(), Account::new(OPENING_BALANCE)));
            let state = PaymentsState::from_genesis_accounts(shard, balances);
            let mut snapshot = Vec::new();
            state
                .capture_snapshot()
                .write_to(&mut snapshot)
                .expect("a Vec accepts every write");
            opening_snapshots.push(snapshot.into());
            let index = u16::from(shard.0);
            let members = (index..index + parameters.committee_size)
                .map(|member| member % parameters.validator_count);
            let mut committee: Vec<_> = members.collect();
            committee.sort_unstable();
            assignments.push(ShardAssignment {
                collators: vec![index, (index + 1) % collator_count],
                committee,
            });
            shards.push(GenesisShard {
                state_root: state.final_header().state_root,
                account_count: keys.len() as u64,
                supply: keys.len() as u64 * OPENING_BALANCE,
            });
        }
        let validators =
            (0..parameters.validator_count).map(|index| derive_key("validator", index.into()));
        let genesis = Genesis {
            name: "simulation".into(),
            is_test_chain: true,
            config: EpochConfig {
                protocol_version: PROTOCOL_VERSION,
                execution_rounds: parameters.execution_rounds,
                limits: parameters.limits.clone(),
                vote_scheme: parameters.vote_scheme,
                validators: validators.map(|key| derive_validator_keys(&key)).collect(),
                collators: (0..collator_count)
                    .map(|index| derive_key("collator", index.into()).public_key())
                    .collect(),
                shards: assignments,
                money: MoneyConfig {
                    issuer: Some(Issuer {
                        address: accounts[0][ISSUER_INDEX].address(),
                        genesis_supply: shards.iter().map(|shard| shard.supply).sum(),
                    }),
                    fee_account: accounts[0].last().map(SecretKey::address),
                    currency: None,
                    controllers: parameters.has_controllers.then(|| ControllerKeys {
                        threshold: 1,
                        keys: vec![derive_controller_key().address()],
                    }),
                },
                // The committed encodings hold this value.
                free_account_count: 1_500_000,
                ..EpochConfig::new(0)
            },
            shards,
        };
        genesis
            .validate()
            .expect("the parameters give a valid genesis");
        let topology = Arc::new(create_topology(&genesis, &parameters));
        let keys = topology.nodes.iter().map(|entry| {
            let validator = match entry.role {
                Role::Verifier { validator, .. } => Some(validator),
                _ => None,
            };
            (entry.public_key, (derive_role_key(entry.role), validator))
        });
        let chain = Self {
            members: Mutex::new(Members {
                topology: topology.clone(),
                placements: BTreeMap::new(),
                keys: keys.collect(),
            }),
            topology,
            chain_id: genesis.compute_chain_id(),
            genesis: Arc::new(genesis),
            parameters,
            accounts,
            opening_snapshots,
        };
        chain.update_membership(&Membership::new(&chain.genesis.config));
        chain
    }

    pub(crate) fn update_membership(&self, membership: &Membership) {
        let mut members = self.members.lock();
        if (members.topology.get_membership()).is_none_or(|known| membership.supersedes(known)) {
            let topology = self.topology.apply_membership(&self.genesis, membership);
            members.placements.extend(topology.get_placements().clone());
            members.topology = Arc::new(topology);
        }
    }

    /// Returns the topology of the newest final master state.
    pub fn get_current_topology(&self) -> Arc<Topology> {
        self.members.lock().topology.clone()
    }

    /// Derives the key of a new collator, or of a new validator with the identity `validator`.
    pub(crate) fn create_member_key(&self, validator: Option<u16>) -> SecretKey {
        let keys = &mut self.members.lock().keys;
        let key = derive_key("member", keys.len() as u64);
        keys.insert(key.public_key(), (key.clone(), validator));
        key
    }

    /// Returns the secret of a member, and its identity if it is a validator.
    pub(crate) fn get_member(&self, key: &PublicKey) -> (SecretKey, Option<u16>) {
        self.members.lock().keys[key].clone()
    }

    /// Returns the last entry of `node`, and the key of its member.
    pub(crate) fn get_entry(&self, node: NodeId) -> (NodeEntry, PublicKey) {
        match self.members.lock().placements.get(&node) {
            Some(placement) => (placement.entry.clone(), placement.member_key),
            None => {
                let entry = &self.topology.nodes[node.index()];
                (entry.clone(), entry.public_key)
            }
        }
    }

    /// Returns every shard.
    pub fn list_shards(&self) -> Vec<ShardId> {
        ShardSet::all(self.parameters.shard_count).iter().collect()
    }

    /// Returns every collator and verifier that is active or joining.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        (self.get_current_topology().get_placements().iter())
            .filter(|(_, placement)| placement.status != MemberStatus::Leaving)
            .map(|(id, _)| *id)
            .collect()
    }

    /// Returns every collator and verifier so far, including those that have left.
    pub(crate) fn list_all_nodes(&self) -> Vec<NodeId> {
        self.members.lock().placements.keys().copied().collect()
    }

    /// Returns the preferred owner of `shard`, then its standby.
    pub fn list_collators(&self, shard: ShardId) -> Vec<NodeId> {
        let topology = self.get_current_topology();
        (topology.get_membership().iter())
            .flat_map(|membership| &membership.current.shards[shard.index()].collators)
            .filter_map(|&index| topology.find_collator(index))
            .collect()
    }

    /// Returns the verifier processes of `shard`.
    pub fn list_verifiers(&self, shard: ShardId) -> Vec<NodeId> {
        self.get_current_topology()
            .list_verifiers(shard)
            .into_iter()
            .map(|(id, _)| id)
            .collect()
    }

    /// Returns the identity of the validator of `node`, if it is a verifier. That is its index in the
    /// genesis, or the identity of the validator that it replaced.
    pub fn get_validator(&self, node: NodeId) -> Option<u16> {
        self.get_member(&self.get_entry(node).1).1
    }

    /// Returns the address of funded account `index` of `shard`.
    pub fn get_address(&self, shard: ShardId, index: usize) -> Address {
        self.accounts[shard.index()][index].address()
    }

    /// Returns the collator's or validator's key that `node` signs with.
    pub fn get_signing_key(&self, node: NodeId) -> SecretKey {
        self.get_member(&self.get_entry(node).1).0
    }
}

/// The only key of the chain's controllers.
pub fn derive_controller_key() -> SecretKey {
    derive_key("controller", 0)
}

fn derive_key(kind: &str, index: u64) -> SecretKey {
    SecretKey::from_seed(&Hash::of_value("rubicon/simulation-key", &(kind, index)).0)
}

fn derive_role_key(role: Role) -> SecretKey {
    match role {
        Role::Collator { index } => derive_key("collator", index.into()),
        Role::Verifier { validator, .. } => derive_key("validator", validator.into()),
        _ => derive_key("service", 0),
    }
}

fn derive_accounts(parameters: &ChainParameters, shard: ShardId) -> Vec<SecretKey> {
    let keys = (0..).map(|index| derive_key("account", index));
    keys.filter(|key| key.address().shard(parameters.shard_count) == shard)
        .take(parameters.accounts_per_shard)
        .collect()
}

fn create_topology(genesis: &Genesis, parameters: &ChainParameters) -> Topology {
    let verifiers_per_validator = parameters.verifiers_per_validator;
    let collators = (0..genesis.config.collators.len() as u16).map(|index| {
        (
            format!("collator-{index}"),
            Role::Collator { index },
            usize::from(index),
        )
    });
    let leaders = list_first_leaders(genesis.compute_chain_id(), genesis.config.validators.len());
    let verifiers = (0..genesis.config.validators.len() as u16).flat_map(|validator| {
        let site_index = (parameters.consecutive_site_leader_count)
            .zip(leaders.iter().position(|leader| *leader == validator))
            .map_or(validator.into(), |(count, position)| position / count);
        (0..verifiers_per_validator).map(move |process| {
            let is_assigned = |shard: &ShardId| {
                genesis.config.shards[shard.index()]
                    .committee
                    .contains(&validator)
                    && (u16::from(shard.0) + validator) % verifiers_per_validator == process
            };
            let shards = ShardSet::all(genesis.shard_count())
                .iter()
                .filter(is_assigned)
                .collect();
            let role = Role::Verifier {
                validator,
                shards,
                runs_consensus: process == 0,
            };
            let name = format!("verifier-{validator}-{process}");
            (name, role, site_index)
        })
    });
    let history_nodes = (parameters.history_roles.iter().enumerate())
        .map(|(index, role)| (format!("history-{index}"), *role, index));
    let create_entry = |(name, role, index)| NodeEntry {
        site: parameters.get_site_label(index),
        archive_copy: match role {
            Role::Archiver { .. } if parameters.has_separate_archives => index as u8,
            _ => 0,
        },
        ..NodeEntry::new(name, role, derive_role_key(role).public_key())
    };
    Topology::new(
        collators
            .chain(verifiers)
            .chain(history_nodes)
            .map(create_entry)
            .collect(),
    )
}

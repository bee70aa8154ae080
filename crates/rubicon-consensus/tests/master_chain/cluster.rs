//! A simulated chain: validators, two collators of empty blocks, and a gateway.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rubicon_consensus::{
    MasterChain, MasterParts, Voter, decode_vote, start_follower, start_validator,
};
use rubicon_master::{
    FinalMasterBlock, FinalityVerifier, MasterState, VoteSigner, VoteSubject, derive_validator_keys,
};
use rubicon_network::{
    Channel, Network,
    simulated::{Delivery, Fabric},
};
use rubicon_runtime::{Runtime, SimulatedContext, SimulatedProcess};
use rubicon_store::{MemoryDisk, Store, StoreConfig, confirm_start};
use rubicon_types::{
    Address, EpochConfig, Genesis, GenesisShard, Hash, Header, MAX_SHARDS, NodeEntry, NodeId,
    OpenRange, QueueKey, Role, SecretKey, ShardAssignment, ShardSet, TICK_MS, Topology,
};

const COLLATOR_COUNT: usize = 2;

type Filter = Box<dyn Fn(&Delivery) -> Option<bytes::Bytes> + Send>;

pub struct Cluster {
    pub context: SimulatedContext,
    pub runtime: Runtime,
    pub fabric: Fabric,
    pub genesis: Arc<Genesis>,
    pub topology: Arc<Topology>,
    pub store_config: StoreConfig,
    pub disks: Vec<MemoryDisk>,
    /// If set, processes start in a new boot, with this offset of the wall clock.
    pub reboot_offset_ms: Option<i64>,
    processes: Vec<Option<Process>>,
    produces_headers: bool,
    pub observations: Arc<Mutex<Observations>>,
}

pub struct Process {
    pub simulated: SimulatedProcess,
    pub chain: MasterChain,
    pub store: Option<Store>,
    pub network: Network,
}

#[derive(Default)]
pub struct Observations {
    /// The hash of each final master block, and when it was first seen.
    pub blocks: BTreeMap<u64, (Hash, u64)>,
    pub votes: BTreeMap<(NodeId, u64), BTreeSet<VoteSubject>>,
    /// The number of open ranges that new headers list, which sets their size.
    pub listed_range_count: usize,
    /// Whether the test has left the fault model, so that double votes and forks are expected.
    pub allows_conflicts: bool,
    /// Returns the payload to deliver, if any.
    pub filter: Option<Filter>,
    /// The last process of each validator. They store every header that a collator makes.
    voters: BTreeMap<usize, Voter>,
}

impl Observations {
    fn record_vote(&mut self, origin: NodeId, vote: VoteSubject) {
        use VoteSubject::{Finalize, Notarize, Nullify};
        let votes = self.votes.entry((origin, vote.view())).or_default();
        for earlier in votes.iter().filter(|earlier| **earlier != vote) {
            let is_compatible = matches!(
                (earlier, vote),
                (Notarize(_), Nullify(_) | Finalize(_)) | (Nullify(_) | Finalize(_), Notarize(_))
            );
            assert!(
                is_compatible || self.allows_conflicts,
                "node {origin} voted {earlier:?} and {vote:?}"
            );
        }
        votes.insert(vote);
    }

    fn record_state(&mut self, state: &MasterState, now_ms: u64) {
        let (hash, _) = self
            .blocks
            .entry(state.height)
            .or_insert((state.block_hash, now_ms));
        assert!(
            *hash == state.block_hash || self.allows_conflicts,
            "fork at height {}",
            state.height
        );
    }
}

pub fn derive_key(index: usize) -> SecretKey {
    SecretKey::from_seed(&Hash::of(&index.to_le_bytes()).0)
}

fn create_genesis(validator_count: usize) -> Genesis {
    let create_shard = |owner: u16| ShardAssignment {
        collators: vec![owner, 1 - owner],
        committee: (0..validator_count as u16).collect(),
    };
    Genesis {
        name: "consensus".into(),
        is_test_chain: true,
        config: EpochConfig {
            validators: (0..validator_count)
                .map(|index| derive_validator_keys(&derive_key(index)))
                .collect(),
            collators: (0..COLLATOR_COUNT)
                .map(|index| derive_key(validator_count + index).public_key())
                .collect(),
            shards: vec![create_shard(0), create_shard(1)],
            ..EpochConfig::new(0)
        },
        shards: vec![GenesisShard::default(); 2],
    }
}

fn create_topology(validator_count: usize) -> Topology {
    let validators = (0..validator_count as u16).map(|validator| Role::Verifier {
        validator,
        shards: ShardSet::all(MAX_SHARDS),
        runs_consensus: true,
    });
    let collators = (0..COLLATOR_COUNT as u16).map(|index| Role::Collator { index });
    let roles = validators.chain(collators).chain([Role::Gateway]);
    let create_entry = |(index, role)| {
        NodeEntry::new(
            format!("node-{index}"),
            role,
            derive_key(index).public_key(),
        )
    };
    Topology::new(roles.enumerate().map(create_entry).collect())
}

impl Cluster {
    /// Creates a cluster with no running process. Validator `i` is node `i`.
    pub fn new(context: SimulatedContext, validator_count: usize) -> Self {
        Self::with_last_role(context, validator_count, Role::Gateway)
    }

    /// Like [`Self::new`], with `role` instead of the gateway.
    pub fn with_last_role(context: SimulatedContext, validator_count: usize, role: Role) -> Self {
        let runtime = SimulatedProcess::start(&context).runtime();
        let mut topology = create_topology(validator_count);
        let node_count = topology.nodes.len();
        topology.nodes[node_count - 1].role = role;
        let fabric = Fabric::for_topology(&topology);
        let observations = Arc::new(Mutex::new(Observations::default()));
        let shared_observations = Arc::clone(&observations);
        fabric.set_filter(move |delivery| {
            let mut observations = shared_observations.lock();
            if delivery.channel == Channel::Consensus
                && let Some(vote) = decode_vote(&delivery.payload)
            {
                observations.record_vote(delivery.origin, vote);
            }
            match &observations.filter {
                Some(filter) => filter(&delivery),
                None => Some(delivery.payload),
            }
        });
        Self {
            context,
            fabric,
            genesis: Arc::new(create_genesis(validator_count)),
            topology: Arc::new(topology),
            store_config: StoreConfig::default(),
            disks: (0..node_count)
                .map(|_| MemoryDisk::new(runtime.random_u64()))
                .inspect(|disk| confirm_start(disk).unwrap())
                .collect(),
            processes: (0..node_count).map(|_| None).collect(),
            reboot_offset_ms: None,
            produces_headers: true,
            observations,
            runtime,
        }
    }

    /// Creates a cluster whose collators make no headers, and whose committees are all validators.
    pub fn with_idle_shards(
        context: SimulatedContext,
        validator_count: usize,
        shard_count: usize,
    ) -> Self {
        let mut cluster = Self::new(context, validator_count);
        let create_shard = |shard| ShardAssignment {
            collators: vec![(shard % COLLATOR_COUNT) as u16],
            committee: (0..validator_count as u16).collect(),
        };
        let genesis = Arc::make_mut(&mut cluster.genesis);
        genesis.config.shards = (0..shard_count).map(create_shard).collect();
        genesis.shards = vec![GenesisShard::default(); shard_count];
        cluster.produces_headers = false;
        cluster
    }

    /// Starts every process, and waits until all of them have a few blocks.
    pub async fn start(context: SimulatedContext, validator_count: usize) -> Self {
        let mut cluster = Self::new(context, validator_count);
        cluster.start_all().await;
        cluster.wait_for_progress(5_000).await;
        cluster
            .sleep_ms(1_500 + cluster.runtime.random_u64() % TICK_MS)
            .await;
        cluster
    }

    pub fn node_count(&self) -> usize {
        self.processes.len()
    }

    pub fn get_collator(&self, index: usize) -> usize {
        self.genesis.config.validators.len() + index
    }

    pub fn get_gateway(&self) -> usize {
        self.node_count() - 1
    }

    pub fn is_running(&self, node: usize) -> bool {
        self.processes[node].is_some()
    }

    pub fn get_process(&self, node: usize) -> &Process {
        self.processes[node].as_ref().expect("process is running")
    }

    pub fn get_chain(&self, node: usize) -> &MasterChain {
        &self.get_process(node).chain
    }

    pub fn get_leader(&self) -> usize {
        let leader = self.get_chain(self.get_gateway()).get_leader();
        leader.expect("gateway is synced").into()
    }

    /// The highest height that any process has ever seen.
    pub fn get_height(&self) -> u64 {
        (self.observations.lock().blocks.last_key_value()).map_or(0, |(height, _)| *height)
    }

    pub fn count_votes(&self, node: usize) -> usize {
        let id = NodeId(node as u16);
        self.observations
            .lock()
            .votes
            .range((id, 0)..=(id, u64::MAX))
            .count()
    }

    pub fn count_nullify_votes(&self) -> usize {
        let observations = self.observations.lock();
        let votes = observations.votes.values().flatten();
        votes
            .filter(|vote| matches!(vote, VoteSubject::Nullify(_)))
            .count()
    }

    pub async fn start_all(&mut self) {
        for node in 0..self.node_count() {
            if self.processes[node].is_none() {
                self.start_node(node).await;
            }
        }
    }

    pub async fn start_node(&mut self, node: usize) {
        let simulated = SimulatedProcess::start(&self.context);
        if let Some(offset_ms) = self.reboot_offset_ms {
            simulated.set_boot_id(1);
            simulated.set_clock_offset_ms(offset_ms);
        }
        let runtime = simulated.runtime();
        let network = self.fabric.start_node(&runtime, NodeId(node as u16));
        let (genesis, topology) = (Arc::clone(&self.genesis), Arc::clone(&self.topology));
        let (disk, config) = (
            Arc::new(self.disks[node].clone()),
            self.store_config.clone(),
        );
        let (store, records) =
            Store::open(runtime.clone(), disk, genesis.compute_chain_id(), config).unwrap();
        let role = topology.nodes[node].role;
        let optional_store = (role != Role::Gateway).then(|| store.clone());
        let parts = MasterParts {
            trusted_starts: Vec::new(),
            runtime: runtime.clone(),
            network: network.clone(),
            genesis,
        };
        let chain = match role {
            Role::Verifier { .. } => {
                start_validator(parts, store, &records, derive_key(node)).await
            }
            _ => start_follower(parts, optional_store.clone(), &records).await,
        };
        if matches!(role, Role::Verifier { .. }) && self.produces_headers {
            let signer = VoteSigner::new(&self.genesis.first_epoch(), &derive_key(node));
            (self.observations.lock().voters).insert(node, chain.start_voter(signer));
        }
        if let Role::Collator { index } = role
            && self.produces_headers
        {
            let task = produce_headers(
                runtime.clone(),
                chain.clone(),
                Arc::clone(&self.genesis),
                index,
                Arc::clone(&self.observations),
            );
            runtime.spawn("collator", task);
        }
        let (mut states, observations) = (chain.watch_state(), Arc::clone(&self.observations));
        let clock = self.runtime.clone();
        runtime.spawn("observer", async move {
            loop {
                let state = Arc::clone(&states.borrow_and_update());
                observations.lock().record_state(&state, clock.now_ms());
                states.changed().await.unwrap();
            }
        });
        self.processes[node] = Some(Process {
            simulated,
            chain,
            store: optional_store,
            network,
        });
    }

    /// Answers for collator 1 as a witness that knows no later block.
    pub fn start_stale_witness(&self) -> SimulatedProcess {
        let process = SimulatedProcess::start(&self.context);
        let (runtime, id) = (process.runtime(), NodeId(self.get_collator(1) as u16));
        let network = self.fabric.start_node(&runtime, id);
        runtime.spawn("stale_witness", async move {
            let mut requests = network.serve(Channel::WitnessReport);
            // No epoch start, no block, and `lacks_chain` is false.
            while let Some((_, _, responder)) = requests.recv().await {
                responder.respond(vec![0; 6].into());
            }
        });
        process
    }

    /// Simulates a power loss, if the process is running.
    pub fn crash_node(&mut self, node: usize) {
        if let Some(process) = self.processes[node].take() {
            process.simulated.kill();
            self.disks[node].crash();
        }
    }

    pub fn crash_all(&mut self) {
        (0..self.node_count()).for_each(|node| self.crash_node(node));
    }

    pub fn wipe_node(&mut self, node: usize) {
        self.crash_node(node);
        self.disks[node] = MemoryDisk::new(self.runtime.random_u64());
    }

    pub async fn sleep_ms(&self, duration_ms: u64) {
        self.runtime.sleep(Duration::from_millis(duration_ms)).await;
    }

    /// Returns the elapsed simulated time in milliseconds. Panics after `timeout_ms`.
    pub async fn wait_until(
        &self,
        description: &str,
        timeout_ms: u64,
        condition: impl Fn() -> bool,
    ) -> u64 {
        let start_ms = self.runtime.now_ms();
        while !condition() {
            let heights = self.processes.iter().map(|process| {
                process
                    .as_ref()
                    .map(|process| process.chain.get_state().height)
            });
            assert!(
                self.runtime.now_ms() - start_ms < timeout_ms,
                "no {description} within {timeout_ms} ms; heights are {:?}",
                heights.collect::<Vec<_>>()
            );
            self.sleep_ms(10).await;
        }
        self.runtime.now_ms() - start_ms
    }

    /// Waits until every running process is synced and has a block proposed after this call.
    pub async fn wait_for_progress(&self, timeout_ms: u64) -> u64 {
        let start_ms = self.runtime.now_ms();
        let has_progressed = |process: &Process| {
            process.chain.is_synced() && process.chain.get_state().time_ms > start_ms
        };
        let condition = || self.processes.iter().flatten().all(has_progressed);
        self.wait_until("progress everywhere", timeout_ms, condition)
            .await
    }

    /// Waits until the gateway has a header of each shard from a tick after this call.
    pub async fn wait_for_headers(&self, timeout_ms: u64) -> u64 {
        let start_ms = self.runtime.now_ms();
        let condition = || {
            let state = self.get_chain(self.get_gateway()).get_state();
            state
                .shards
                .iter()
                .all(|shard| shard.header.chain_time_ms > start_ms)
        };
        self.wait_until("new shard header", timeout_ms, condition)
            .await
    }

    /// Fetches a block through `node`, and verifies it offline.
    pub async fn fetch_block(&self, node: usize, height: u64) -> Arc<FinalMasterBlock> {
        let fetch = self
            .get_chain(node)
            .fetch_block(height, Duration::from_secs(5));
        let block = fetch
            .await
            .unwrap_or_else(|| panic!("node {node} cannot fetch height {height}"));
        assert_eq!(block.block.height, height);
        FinalityVerifier::new(&self.genesis)
            .verify_block(&block)
            .unwrap();
        block
    }

    /// Checks that `node` can produce a linked, provable chain from height 1 to its head.
    pub async fn check_history(&self, node: usize) {
        let head = self.get_chain(node).get_state();
        let mut state = MasterState::genesis(&self.genesis);
        for height in 1..=head.height {
            let block = self.fetch_block(node, height).await;
            state = state
                .apply(&self.genesis.first_epoch().config, &block.block)
                .unwrap();
        }
        assert_eq!(state.block_hash, head.block_hash);
    }
}

/// Submits a child of the shard's final header at each tick, and lets the validators store it.
async fn produce_headers(
    runtime: Runtime,
    chain: MasterChain,
    genesis: Arc<Genesis>,
    shard: u16,
    observations: Arc<Mutex<Observations>>,
) {
    let (submitter, mut events) = chain.start_submitter();
    runtime.spawn(
        "events",
        async move { while events.recv().await.is_some() {} },
    );
    loop {
        let tick_ms = (runtime.now_ms() / TICK_MS + 1) * TICK_MS;
        runtime.sleep_until_ms(tick_ms + 20).await;
        let state = chain.get_state();
        let header = create_header(
            &state,
            genesis.config.epoch,
            shard.into(),
            tick_ms,
            &observations,
        );
        (observations.lock().voters.values()).for_each(|voter| voter.report_stored_block(&header));
        submitter.submit_header(header);
    }
}

/// Creates a child of the shard's final header.
pub fn create_header(
    state: &MasterState,
    epoch: u32,
    shard: usize,
    tick_ms: u64,
    observations: &Mutex<Observations>,
) -> Header {
    let parent = &state.shards[shard].header;
    let mut header = Header {
        epoch,
        height: parent.height + 1,
        parent_hash: parent.hash(),
        chain_time_ms: tick_ms,
        master_ref: state.height,
        retain_from_master_height: parent.master_ref,
        ..parent.clone()
    };
    let range = OpenRange {
        account: Address::default(),
        from: QueueKey::default(),
        pending_count: 1,
    };
    header.progress.oldest_ranges = vec![range; observations.lock().listed_range_count];
    header
}

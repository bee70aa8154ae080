//! The simulated processes, with their disks and network.

use std::ops::{Deref, RangeInclusive};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rubicon_ledger::PaymentsApplication;
use rubicon_master::MasterState;
use rubicon_network::Network;
use rubicon_network::simulated::{Delivery, Fabric};
use rubicon_node::{Node, NodeParts};
use rubicon_replica::ShardHandle;
use rubicon_runtime::{Runtime, SimulatedContext, SimulatedCpu, SimulatedProcess};
use rubicon_store::{MemoryDisk, StoreConfig};
use rubicon_types::{ApprovedEpochStart, Hash, Membership, NodeId, ShardId};
use tracing::subscriber::DefaultGuard;

use crate::events::EventCounter;
use crate::stored_blocks::StoredBlockLog;
use crate::{Clients, History, TestChain, monitor};

pub(crate) const NORMAL_SYNC_DELAY: RangeInclusive<Duration> =
    Duration::from_millis(1)..=Duration::from_millis(8);
const POLL_INTERVAL_MS: u64 = 20;
const MAX_JOINED_MACHINES: usize = 64;

type Filter = Box<dyn FnMut(Delivery) -> Option<Bytes> + Send>;

/// The machine of one node.
pub(crate) struct Machine {
    pub(crate) disk: MemoryDisk,
    /// `None` while the node is stopped.
    pub(crate) process: Option<SimulatedProcess>,
    /// The network of `process`.
    pub(crate) network: Option<Network>,
    /// `None` until the process has opened its disk.
    pub(crate) node: Option<Node<PaymentsApplication>>,
    pub(crate) clock_offset_ms: i64,
    boot_id: u64,
    /// The kernel's status of the wall clock, which a reboot resets.
    is_clock_synchronized: bool,
    /// Whether a fault makes the disk return errors, so that the node is expected to exit.
    pub(crate) has_failing_disk: bool,
    lacks_opening_states: bool,
    /// Whether a fault is in progress, which excludes others on this machine.
    pub(crate) has_fault: bool,
    /// The members that the node last knew. Like `members.json`, it survives the loss of the disk.
    pub(crate) membership: Option<Membership>,
    /// Like `checkpoint.json`, but only a scenario writes it, so that the others cover a host without one.
    pub(crate) trusted_starts: Vec<ApprovedEpochStart>,
}

/// A running simulated cluster. Cloning is cheap.
#[derive(Clone)]
pub struct Cluster(Arc<ClusterState>);

/// The parts of a [`Cluster`].
pub struct ClusterState {
    /// The chain that the cluster runs.
    pub chain: TestChain,
    /// The runtime of scripts, clients and checkers. No fault affects it.
    pub runtime: Runtime,
    /// The network.
    pub fabric: Fabric,
    /// What the nodes have made final.
    pub history: History,
    /// The submitted payments and their answers.
    pub clients: Clients,
    pub(crate) events: EventCounter,
    pub(crate) stored_blocks: StoredBlockLog,
    context: SimulatedContext,
    /// Those of the genesis, then those of the processes that join. Each is created at its first use.
    machines: Vec<OnceLock<Mutex<Machine>>>,
    filter: Mutex<Option<Filter>>,
}

impl Deref for Cluster {
    type Target = ClusterState;

    fn deref(&self) -> &ClusterState {
        &self.0
    }
}

impl Cluster {
    /// Starts every node and client. Log events are captured until the guard is dropped.
    pub(crate) fn start(context: SimulatedContext, chain: TestChain) -> (Self, DefaultGuard) {
        let runtime = SimulatedProcess::start(&context).runtime();
        let events = EventCounter::default();
        let stored_blocks = StoredBlockLog::default();
        let log_guard = events.install(&runtime, stored_blocks.clone());
        let cluster = Self(Arc::new(ClusterState {
            machines: (0..chain.topology.nodes.len() + MAX_JOINED_MACHINES)
                .map(|_| OnceLock::new())
                .collect(),
            fabric: Fabric::for_topology(&chain.topology),
            history: History::default(),
            clients: Clients::new(&chain),
            filter: Mutex::new(None),
            chain,
            runtime,
            events,
            stored_blocks,
            context,
        }));
        (cluster.fabric)
            .set_site_round_trips_ms(cluster.chain.parameters.site_round_trips_ms.clone());
        let weak_state = Arc::downgrade(&cluster.0);
        cluster
            .fabric
            .set_filter(move |delivery| Self(weak_state.upgrade()?).handle_delivery(delivery));
        cluster
            .chain
            .list_nodes()
            .into_iter()
            .for_each(|id| cluster.start_node(id));
        cluster.start_clients();
        (cluster.runtime).spawn("operator", cluster.clone().operate_machines());
        (cluster, log_guard)
    }

    fn handle_delivery(&self, delivery: Delivery) -> Option<Bytes> {
        let Delivery {
            kind,
            origin,
            channel,
            payload,
            ..
        } = &delivery;
        tracing::trace!(?kind, %origin, ?channel, length = payload.len(), hash = ?Hash::of(payload), "delivery");
        self.history
            .record_delivery(self.runtime.monotonic_us().since_origin(), &delivery);
        match &mut *self.filter.lock() {
            Some(filter) => filter(delivery),
            None => Some(delivery.payload),
        }
    }

    /// Passes every payload through `filter`, which returns the bytes to deliver or `None`.
    pub fn set_filter(&self, filter: impl FnMut(Delivery) -> Option<Bytes> + Send + 'static) {
        *self.filter.lock() = Some(Box::new(filter));
    }

    /// Removes the filter.
    pub fn clear_filter(&self) {
        *self.filter.lock() = None;
    }

    pub(crate) fn lock_machine(&self, id: NodeId) -> MutexGuard<'_, Machine> {
        let index = (id.index().checked_sub(NodeId::FIRST_JOINED.index()))
            .map_or(id.index(), |offset| {
                self.chain.topology.nodes.len() + offset
            });
        self.machines[index]
            .get_or_init(|| Mutex::new(create_machine(&self.runtime)))
            .lock()
    }

    /// Replaces node `id`'s process by an empty one with its network identity, for a mock peer.
    pub fn start_process(&self, id: NodeId) -> (Runtime, Network) {
        self.kill_node(id);
        let span =
            tracing::error_span!(parent: None, "node", name = %self.chain.get_entry(id).0.name);
        let process = span.in_scope(|| SimulatedProcess::start(&self.context));
        let runtime = process.runtime();
        let mut machine = self.lock_machine(id);
        process.set_clock_offset_ms(machine.clock_offset_ms);
        process.set_cpu(self.chain.parameters.cpu);
        process.set_boot_id(machine.boot_id);
        process.set_clock_synchronized(machine.is_clock_synchronized);
        machine.process = Some(process);
        self.fabric.set_site(id, self.chain.get_site(id));
        let network = self.fabric.start_node(&runtime, id);
        if id >= NodeId::FIRST_JOINED && machine.membership.is_none() {
            machine.membership = self.chain.get_current_topology().get_membership().cloned();
        }
        if let Some(membership) = &machine.membership {
            network.update_membership(&self.chain.genesis, membership);
        }
        machine.network = Some(network.clone());
        runtime.spawn(
            "members_file",
            self.clone().save_membership(id, network.watch_topology()),
        );
        (runtime, network)
    }

    /// Makes later runs of node `id` start without the opening states, like a member that joined later.
    pub fn remove_opening_states(&self, id: NodeId) {
        self.lock_machine(id).lacks_opening_states = true;
    }

    /// Starts node `id` from its disk, killing it first if it is running. A retired node stays stopped.
    pub fn start_node(&self, id: NodeId) {
        if self.chain.get_current_topology().is_released(id) {
            return;
        }
        let (runtime, network) = self.start_process(id);
        let (budgets, snapshots) = (
            &self.chain.parameters.disk_budgets_bytes,
            match self.lock_machine(id).lacks_opening_states {
                true => Vec::new(),
                false => self.chain.opening_snapshots.clone(),
            },
        );
        let cache_sizes = &self.chain.parameters.inbound_caches_bytes;
        let trusted_starts = self.lock_machine(id).trusted_starts.clone();
        let parts = NodeParts {
            trusted_starts,
            runtime: runtime.clone(),
            network,
            disk: Arc::new(self.get_disk(id)),
            store_config: StoreConfig {
                budget_bytes: budgets[id.index() % budgets.len()],
                ..StoreConfig::default()
            },
            genesis: self.chain.genesis.clone(),
            signing_key: self.chain.get_signing_key(id),
            load_genesis_state: rubicon_archive::create_opening_loader(snapshots),
            slot_pool: None,
            inbound_cache_bytes: cache_sizes[id.index() % cache_sizes.len()],
            recent_block_count: self.chain.parameters.recent_block_count,
        };
        runtime.spawn("node", self.clone().run_node(id, parts));
    }

    async fn run_node(self, id: NodeId, parts: NodeParts) {
        let runtime = parts.runtime.clone();
        let error = match Node::start(&PaymentsApplication, parts).await {
            Ok(node) => {
                self.lock_machine(id).node = Some(node.clone());
                monitor::start_monitors(&self, &runtime, &node);
                node.wait_for_failure().await
            }
            Err(error) => error,
        };
        if error.is::<rubicon_node::EpochEnded>() {
            return self.start_node(id);
        }
        let is_expected =
            self.lock_machine(id).has_failing_disk && error.is::<rubicon_store::StoreError>();
        assert!(is_expected, "node {id} failed: {error:#}");
        tracing::info!(%error, "node exited after a disk error");
        self.kill_node(id);
    }

    /// Kills node `id`, if it is running. Its unsynced writes survive.
    pub fn kill_node(&self, id: NodeId) {
        let mut machine = self.lock_machine(id);
        (machine.node, machine.network) = (None, None);
        if let Some(process) = machine.process.take() {
            process.kill();
            self.history.record_process_exit(id);
            machine.disk.restart();
        }
    }

    /// Kills node `id`, drops or tears its unsynced writes, and reboots its machine.
    pub fn crash_node(&self, id: NodeId) {
        self.kill_node(id);
        self.get_disk(id).crash();
        let mut machine = self.lock_machine(id);
        (machine.boot_id, machine.is_clock_synchronized) = (machine.boot_id + 1, false);
    }

    /// Corrects the wall clock of node `id` as a time daemon does, which its kernel reports until a reboot.
    pub fn synchronize_clock(&self, id: NodeId) {
        let mut machine = self.lock_machine(id);
        (machine.clock_offset_ms, machine.is_clock_synchronized) = (0, true);
        if let Some(process) = &machine.process {
            process.set_clock_offset_ms(0);
            process.set_clock_synchronized(true);
        }
    }

    /// Returns the disk of node `id`.
    pub fn get_disk(&self, id: NodeId) -> MemoryDisk {
        self.lock_machine(id).disk.clone()
    }

    /// Replaces the processor of node `id` until it restarts.
    pub fn set_cpu(&self, id: NodeId, cpu: SimulatedCpu) {
        if let Some(process) = &self.lock_machine(id).process {
            process.set_cpu(cpu);
        }
    }

    /// Returns the runtime of node `id`, if it is running.
    pub fn get_runtime(&self, id: NodeId) -> Option<Runtime> {
        self.lock_machine(id)
            .process
            .as_ref()
            .map(SimulatedProcess::runtime)
    }

    /// Returns node `id`, if it is running.
    pub fn get_node(&self, id: NodeId) -> Option<Node<PaymentsApplication>> {
        self.lock_machine(id).node.clone()
    }

    /// Returns node `id`'s replica of `shard`, if the node is running and has one.
    pub fn get_replica(
        &self,
        id: NodeId,
        shard: ShardId,
    ) -> Option<ShardHandle<PaymentsApplication>> {
        self.get_node(id)?
            .replicas
            .handles()
            .iter()
            .find(|handle| handle.shard() == shard)
            .cloned()
    }

    /// Returns the newest master state that any node has seen.
    pub fn get_master_state(&self) -> Arc<MasterState> {
        self.history
            .get_master_state()
            .unwrap_or_else(|| Arc::new(MasterState::genesis(&self.chain.genesis)))
    }

    /// Returns the final height of `shard`.
    pub fn get_height(&self, shard: ShardId) -> u64 {
        self.get_master_state().shards[shard.index()].header.height
    }

    /// Returns the current owner of `shard`.
    pub fn get_owner(&self, shard: ShardId) -> NodeId {
        (self.chain.get_current_topology())
            .find_collator(self.get_master_state().shards[shard.index()].owner)
            .expect("every collator has a process")
    }

    /// Returns the master leader, as the most advanced running node sees it.
    pub fn find_leader(&self) -> Option<NodeId> {
        let nodes = self
            .chain
            .list_nodes()
            .into_iter()
            .filter_map(|id| self.get_node(id));
        let views = nodes
            .filter_map(|node| Some((node.master.get_state().height, node.master.get_leader()?)));
        self.chain
            .get_current_topology()
            .find_consensus_node(views.max()?.1)
    }

    /// Returns how often the event `name` has occurred. See [`crate::EventCounts`].
    pub fn get_event_count(&self, name: &str) -> u64 {
        self.events.get_counts().get(name).copied().unwrap_or(0)
    }

    /// Returns the simulated time since the start.
    pub fn get_elapsed_ms(&self) -> u64 {
        self.runtime.monotonic_ms().since_origin()
    }

    /// Lets `duration_ms` of simulated time pass.
    pub async fn sleep_ms(&self, duration_ms: u64) {
        self.runtime.sleep(Duration::from_millis(duration_ms)).await;
    }

    /// Waits until `is_satisfied` returns true.
    ///
    /// # Panics
    ///
    /// Panics after `timeout_ms`, with `description` and the status of every node.
    pub async fn wait_until(
        &self,
        description: &str,
        timeout_ms: u64,
        mut is_satisfied: impl FnMut() -> bool,
    ) {
        let deadline_ms = self.get_elapsed_ms() + timeout_ms;
        while !is_satisfied() {
            assert!(
                self.get_elapsed_ms() < deadline_ms,
                "timed out after {timeout_ms} ms, at {deadline_ms} ms, waiting until {description}\n{}",
                monitor::describe_cluster(self)
            );
            self.sleep_ms(POLL_INTERVAL_MS).await;
        }
    }

    /// Waits until every shard has `block_count` more final blocks.
    pub async fn wait_for_blocks(&self, block_count: u64, timeout_ms: u64) {
        let shards = self.chain.list_shards();
        let targets: Vec<_> = shards
            .iter()
            .map(|shard| (*shard, self.get_height(*shard) + block_count))
            .collect();
        let is_reached = || {
            targets
                .iter()
                .all(|(shard, height)| self.get_height(*shard) >= *height)
        };
        self.wait_until("every shard makes new blocks final", timeout_ms, is_reached)
            .await;
    }
}

fn create_machine(runtime: &Runtime) -> Machine {
    let disk = create_empty_disk(runtime);
    rubicon_store::confirm_start(&disk).expect("a new disk has no fault");
    Machine {
        disk,
        process: None,
        network: None,
        node: None,
        clock_offset_ms: 0,
        boot_id: 0,
        is_clock_synchronized: false,
        has_failing_disk: false,
        lacks_opening_states: false,
        has_fault: false,
        membership: None,
        trusted_starts: Vec::new(),
    }
}

pub(crate) fn create_empty_disk(runtime: &Runtime) -> MemoryDisk {
    let disk = MemoryDisk::new(runtime.random_u64());
    disk.set_sync_delay(NORMAL_SYNC_DELAY);
    disk
}

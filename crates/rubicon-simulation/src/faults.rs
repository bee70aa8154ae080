//! The faults that a scenario can inject into a node.

use std::time::Duration;

use rubicon_network::simulated::LinkConditions;
use rubicon_replica::SliceFault;
use rubicon_runtime::SimulatedProcess;
use rubicon_types::NodeId;

use crate::Cluster;
use crate::cluster::{NORMAL_SYNC_DELAY, create_empty_disk};

/// A temporary fault of one node. A node that it stops restarts when it ends.
#[derive(Clone, Debug)]
pub enum Fault {
    /// Kills the process. Its connections close and its unsynced writes survive.
    Kill,
    /// Drops or tears unsynced writes. Peers see silence rather than closed connections.
    PowerLoss,
    /// Stops the process without ending it.
    Pause,
    /// Blocks traffic between the node and these peers.
    Partition {
        /// The peers.
        peers: Vec<NodeId>,
        /// Whether traffic from the node is blocked.
        blocks_outbound: bool,
        /// Whether traffic to the node is blocked.
        blocks_inbound: bool,
    },
    /// Degrades the node's links in both directions.
    SlowNetwork(LinkConditions),
    /// Kills the process and erases its disk.
    WipeDisk,
    /// Copies the files, runs for `age_ms`, then kills the process and restores the copy.
    RollBackDisk {
        /// The age of the restored copy.
        age_ms: u64,
    },
    /// The same with an image of the device, which the node cannot recognize as a copy.
    RollBackDevice {
        /// The age of the restored image.
        age_ms: u64,
    },
    /// Kills the process and flips bits in its files.
    DamageDisk {
        /// The number of bits.
        bit_count: u64,
    },
    /// Fails the disk after a number of operations, and then cuts the power.
    FailDisk {
        /// The number of writes and syncs that still succeed.
        operation_count: u64,
        /// Whether the node first restarts, so that the failure interrupts its recovery.
        is_during_recovery: bool,
    },
    /// Fails every write that grows the disk.
    FullDisk,
    /// Makes each sync take up to this long.
    SlowDisk(Duration),
    /// Makes each computation take up to this long.
    SlowCpu(Duration),
    /// Steps the wall clock by this many milliseconds.
    ClockStep(i64),
    /// Delays or drops inbound slices.
    Slices(SliceFault),
}

impl Fault {
    /// Returns a partition that cuts a node off from all `peers`, in both directions.
    pub fn create_partition(peers: Vec<NodeId>) -> Self {
        Self::Partition {
            peers,
            blocks_outbound: true,
            blocks_inbound: true,
        }
    }

    /// Returns whether the node can lose data that it had synced.
    pub(crate) fn loses_synced_data(&self) -> bool {
        matches!(
            self,
            Self::WipeDisk
                | Self::RollBackDisk { .. }
                | Self::RollBackDevice { .. }
                | Self::DamageDisk { .. }
        )
    }

    fn get_name(&self) -> String {
        format!("{self:?}")
            .chars()
            .take_while(char::is_ascii_alphabetic)
            .collect()
    }
}

impl Cluster {
    /// Injects `fault` into each of `nodes` that has no other fault, and returns when it has ended.
    pub async fn inject_fault(&self, nodes: &[NodeId], fault: Fault, duration_ms: u64) {
        let is_acquired =
            |id: &&NodeId| !std::mem::replace(&mut self.lock_machine(**id).has_fault, true);
        let faults: Vec<_> = nodes
            .iter()
            .filter(is_acquired)
            .map(|id| self.run_fault(*id, &fault, duration_ms))
            .collect();
        futures::future::join_all(faults).await;
    }

    /// Like [`Self::inject_fault`], but returns immediately.
    pub fn start_fault(&self, nodes: &[NodeId], fault: Fault, duration_ms: u64) {
        let (cluster, nodes) = (self.clone(), nodes.to_vec());
        self.runtime.spawn("fault", async move {
            cluster.inject_fault(&nodes, fault, duration_ms).await
        });
    }

    /// Adds `step_ms` to the wall clock of node `id`, across restarts.
    pub fn step_clock(&self, id: NodeId, step_ms: i64) {
        let mut machine = self.lock_machine(id);
        machine.clock_offset_ms += step_ms;
        machine
            .process
            .iter()
            .for_each(|process| process.set_clock_offset_ms(machine.clock_offset_ms));
        let mut clients = self.clients.state.lock();
        clients.max_clock_offset_ms = clients
            .max_clock_offset_ms
            .max(machine.clock_offset_ms.max(0) as u64);
    }

    async fn run_fault(&self, id: NodeId, fault: &Fault, duration_ms: u64) {
        if let Fault::RollBackDisk { age_ms } | Fault::RollBackDevice { age_ms } = fault {
            let copy = match fault {
                Fault::RollBackDisk { .. } => self.get_disk(id).create_backup(),
                _ => self.get_disk(id).fork(),
            };
            let last_closed_view = self.history.find_last_closed_view(id);
            self.sleep_ms(*age_ms).await;
            self.kill_node(id);
            if let Fault::RollBackDevice { .. } = fault {
                self.history.record_device_rollback(id, last_closed_view);
            }
            self.lock_machine(id).disk = copy;
        }
        tracing::info!(
            node = id.0,
            reason = fault.get_name(),
            ?fault,
            duration_ms,
            "fault"
        );
        if fault.loses_synced_data() {
            self.history.record_data_loss(id);
        }
        self.begin_fault(id, fault);
        self.sleep_ms(duration_ms).await;
        self.end_fault(id, fault);
        let mut machine = self.lock_machine(id);
        (machine.has_fault, machine.has_failing_disk) = (false, false);
        if machine.process.is_none() {
            drop(machine);
            tracing::info!(node = id.0, "restart");
            self.start_node(id);
        }
    }

    fn begin_fault(&self, id: NodeId, fault: &Fault) {
        let disk = self.get_disk(id);
        match fault {
            Fault::Kill | Fault::RollBackDisk { .. } | Fault::RollBackDevice { .. } => {
                self.kill_node(id)
            }
            Fault::PowerLoss => {
                self.set_links_blocked(
                    id,
                    &Fault::create_partition(self.chain.list_all_nodes()),
                    true,
                );
                self.crash_node(id);
            }
            Fault::Pause => self.update_process(id, |process| process.set_paused(true)),
            Fault::Partition { .. } => self.set_links_blocked(id, fault, true),
            Fault::SlowNetwork(conditions) => self.set_node_conditions(id, *conditions),
            Fault::WipeDisk => {
                self.kill_node(id);
                self.lock_machine(id).disk = create_empty_disk(&self.runtime);
            }
            Fault::DamageDisk { bit_count } => {
                self.kill_node(id);
                (0..*bit_count).for_each(|_| drop(disk.flip_random_bit()));
            }
            Fault::FailDisk {
                operation_count,
                is_during_recovery,
            } => {
                self.lock_machine(id).has_failing_disk = true;
                if *is_during_recovery {
                    self.crash_node(id);
                    self.start_node(id);
                }
                disk.fail_after(*operation_count);
            }
            Fault::FullDisk => {
                self.lock_machine(id).has_failing_disk = true;
                disk.set_capacity_bytes(Some(disk.get_used_bytes()));
            }
            Fault::SlowDisk(delay) => disk.set_sync_delay(Duration::ZERO..=*delay),
            Fault::SlowCpu(delay) => {
                self.update_process(id, |process| process.set_max_work_delay(*delay))
            }
            Fault::ClockStep(step_ms) => self.step_clock(id, *step_ms),
            Fault::Slices(slice_fault) => self
                .get_node(id)
                .iter()
                .for_each(|node| node.replicas.set_slice_faults(vec![*slice_fault])),
        }
    }

    /// Fails the node's disk `operation_count` operations after it starts a file whose name has `prefix`.
    pub fn fail_disk_at_file(&self, id: NodeId, prefix: &'static str, operation_count: u64) {
        self.lock_machine(id).has_failing_disk = true;
        (self.get_disk(id)).fail_after_creation(prefix, operation_count);
    }

    fn end_fault(&self, id: NodeId, fault: &Fault) {
        match fault {
            Fault::Kill
            | Fault::RollBackDisk { .. }
            | Fault::RollBackDevice { .. }
            | Fault::WipeDisk
            | Fault::DamageDisk { .. } => {}
            Fault::PowerLoss => self.set_links_blocked(
                id,
                &Fault::create_partition(self.chain.list_all_nodes()),
                false,
            ),
            Fault::Pause => self.update_process(id, |process| process.set_paused(false)),
            Fault::Partition { .. } => self.set_links_blocked(id, fault, false),
            Fault::SlowNetwork(_) => self.set_node_conditions(id, LinkConditions::default()),
            Fault::FailDisk { .. } => self.crash_node(id),
            Fault::FullDisk => {
                self.kill_node(id);
                self.get_disk(id).set_capacity_bytes(None);
            }
            Fault::SlowDisk(_) => self.get_disk(id).set_sync_delay(NORMAL_SYNC_DELAY),
            Fault::SlowCpu(_) => self.update_process(id, |process| {
                process.set_max_work_delay(SimulatedProcess::DEFAULT_MAX_WORK_DELAY)
            }),
            Fault::ClockStep(step_ms) => self.step_clock(id, -step_ms),
            Fault::Slices(_) => self
                .get_node(id)
                .iter()
                .for_each(|node| node.replicas.set_slice_faults(Vec::new())),
        }
    }

    fn update_process(&self, id: NodeId, update: impl FnMut(&SimulatedProcess)) {
        self.lock_machine(id).process.iter().for_each(update);
    }

    fn set_links_blocked(&self, id: NodeId, partition: &Fault, is_blocked: bool) {
        let Fault::Partition {
            peers,
            blocks_outbound,
            blocks_inbound,
        } = partition
        else {
            return;
        };
        for peer in peers {
            if *blocks_outbound {
                self.fabric.set_link_blocked(id, *peer, is_blocked);
            }
            if *blocks_inbound {
                self.fabric.set_link_blocked(*peer, id, is_blocked);
            }
        }
    }

    fn set_node_conditions(&self, id: NodeId, conditions: LinkConditions) {
        for peer in self.chain.list_all_nodes() {
            self.fabric.set_link_conditions(id, peer, conditions);
            self.fabric.set_link_conditions(peer, id, conditions);
        }
    }
}

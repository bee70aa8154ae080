//! What operators do around a change of members: they start the new machines and stop the old ones.

use std::sync::Arc;

use rubicon_types::{MemberStatus, NodeId, Topology};
use tokio::sync::watch;

use crate::Cluster;

const POLL_INTERVAL_MS: u64 = 100;
/// How long a node knows no current member before its operator gives it the current members.
const REFRESH_DELAY_MS: u64 = 1_000;

impl Cluster {
    /// Saves the epochs that the running node `source` knows for `id`, where a loss of its disk does not reach them.
    pub fn copy_checkpoint(&self, source: NodeId, id: NodeId) {
        let node = self.get_node(source).expect("the node is running");
        self.lock_machine(id).trusted_starts = node.master.finality().list_epoch_starts();
    }

    pub(crate) async fn operate_machines(self) {
        let mut started_nodes = self.chain.list_nodes();
        loop {
            self.sleep_ms(POLL_INTERVAL_MS).await;
            let topology = self.chain.get_current_topology();
            for id in started_nodes.extract_if(.., |id| topology.is_released(*id)) {
                tracing::info!(node = id.0, "node retired");

                self.kill_node(id);
            }
            for id in self.chain.list_nodes() {
                if !started_nodes.contains(&id) {
                    started_nodes.push(id);

                    if !self.lock_machine(id).has_fault {
                        self.start_node(id);
                    }
                }
            }
            if self.get_elapsed_ms() % REFRESH_DELAY_MS < POLL_INTERVAL_MS {
                self.refresh_isolated_nodes(&topology);
            }
        }
    }

    /// A node that has missed the replacement of every member has nobody to ask for the new ones.
    fn refresh_isolated_nodes(&self, topology: &Topology) {
        let current = topology.get_membership().expect("the chain has members");
        for (id, ..) in topology.iter_all() {
            let mut machine = self.lock_machine(id);
            let is_isolated = machine.membership.as_ref().is_some_and(|known| {
                let mut others = (topology.get_placements().iter()).filter(|(other, placement)| {
                    **other != id && placement.status == MemberStatus::Active
                });
                !others.any(|(_, placement)| {
                    (known.next.iter().chain([&known.current]))
                        .any(|set| set.contains_key(&placement.member_key))
                })
            });
            if is_isolated {
                tracing::info!(node = id.0, "members refreshed by the operator");
                machine.membership = Some(current.clone());
                if let Some(network) = &machine.network {
                    network.update_membership(&self.chain.genesis, current);
                }
            }
        }
    }

    /// Runs in the process of node `id`, and copies each membership that it learns to its machine.
    pub(crate) async fn save_membership(
        self,
        id: NodeId,
        mut topology: watch::Receiver<Arc<Topology>>,
    ) {
        while topology.changed().await.is_ok() {
            self.lock_machine(id).membership = topology.borrow().get_membership().cloned();
        }
    }
}

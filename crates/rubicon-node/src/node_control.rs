//! What the admin endpoints and the shutdown need from a [`Node`], whatever its application.

use std::collections::BTreeMap;

use rubicon_engine::Application;
use rubicon_store::Store;

use crate::{FaultSettings, Node, NodeStatus, ReplicaStatus, SliceFault, telemetry};

/// A process whose master chain, or every shard, has had no final block for this long is not ready.
const STALL_TIMEOUT_MS: u64 = 10_000;

pub(crate) trait NodeControl: Send + Sync {
    fn store(&self) -> &Store;

    /// Fails if the master chain has stalled, or every shard of this node.
    fn check_progress(&self, now_ms: u64) -> Result<(), String>;

    /// Sets the fields of `status` that describe the master chain and the shards.
    fn fill_status(&self, status: &mut NodeStatus);

    /// Updates the gauges, and returns the text of the metrics that bypass the recorder.
    fn collect_metrics(&self, now_ms: u64) -> String;

    /// Returns the bytes sent to peers, by the name of their site.
    fn count_sent_bytes(&self) -> BTreeMap<String, u64>;

    fn set_faults(&self, settings: &FaultSettings);
}

impl<A: Application> NodeControl for Node<A> {
    fn store(&self) -> &Store {
        &self.store
    }

    fn check_progress(&self, now_ms: u64) -> Result<(), String> {
        let state = self.master.get_state();
        let shard_time_ms = (self.replicas.handles().iter())
            .map(|handle| state.shards[handle.shard().index()].header.chain_time_ms)
            .max();
        for (time_ms, subject) in [
            (Some(state.time_ms), "the master chain"),
            (shard_time_ms, "every shard of this process"),
        ] {
            let age_ms = time_ms.map_or(0, |time_ms| now_ms.abs_diff(time_ms));
            if age_ms > STALL_TIMEOUT_MS {
                return Err(format!(
                    "{subject} is stalled: the newest final block's time is {} s from now",
                    age_ms / 1000
                ));
            }
        }
        Ok(())
    }

    fn fill_status(&self, status: &mut NodeStatus) {
        let state = self.master.get_state();
        status.master_height = state.height;
        status.master_leader = self.master.get_leader();
        status.shard_owners = state.shards.iter().map(|entry| entry.owner).collect();
        for handle in self.replicas.handles() {
            let replica = handle.watch_status().borrow().clone();
            status.shards.push(ReplicaStatus {
                shard: handle.shard(),
                is_synced: replica.is_synced,
                owner_term: replica.owner_term,
                final_height: replica.final_height,
            });
        }
    }

    fn collect_metrics(&self, now_ms: u64) -> String {
        telemetry::update_shard_gauges(self, now_ms);
        for (site, byte_count) in self.count_sent_bytes() {
            metrics::counter!("rubicon_network_site_sent_bytes_total", "site" => site)
                .absolute(byte_count);
        }
        telemetry::render_hottest_accounts(self)
    }

    fn count_sent_bytes(&self) -> BTreeMap<String, u64> {
        self.network.count_sent_bytes()
    }

    fn set_faults(&self, settings: &FaultSettings) {
        self.network.set_partitioned(settings.partitioned);
        let to_duration = |delay_us: u32| std::time::Duration::from_micros(delay_us.into());
        self.network.set_send_delays(rubicon_network::SendDelays {
            common: to_duration(settings.send_delay_us),
            by_site: (settings.site_delays_us.iter())
                .map(|(site, delay_us)| (site.clone(), to_duration(*delay_us)))
                .collect(),
        });
        self.replicas
            .set_ignores_back_pressure(settings.ignores_back_pressure);
        let slice_faults = settings.slices.iter().map(|fault| match *fault {
            SliceFault::Delay {
                shards,
                from_shards,
            }
            | SliceFault::Drop {
                shards,
                from_shards,
            } => rubicon_replica::SliceFault {
                destinations: shards,
                sources: from_shards,
                discards: matches!(fault, SliceFault::Drop { .. }),
            },
        });
        self.replicas.set_slice_faults(slice_faults.collect());
    }
}

//! Starts and ends faults on schedule. Faults may overlap, on the same process too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rubicon_client::get_unix_time_ms;
use rubicon_deploy::{FaultSettings, RoleKind, SliceFault, Supervisor};
use rubicon_types::{NodeId, ShardId, ShardSet};

use super::targets::Duties;
use super::{Action, Fault, Role, list_shards};
use crate::Workload;
use crate::cluster::Cluster;
use crate::run_directory::RunDirectory;
use crate::timeline::RunClock;

/// The age of the copy that `rollback_disk` restores.
const ROLLBACK_AGE_S: f64 = 10.0;
/// How long a restarted process may take to accept its fault settings.
const SETTINGS_TIMEOUT: Duration = Duration::from_secs(15);
const SETTINGS_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Injects a workload's faults.
pub(crate) struct Injector {
    cluster: Arc<Cluster>,
    faults: Vec<Fault>,
    /// The delays of each site's servers for the whole run, by [`SiteId`](rubicon_types::SiteId).
    site_settings: Vec<FaultSettings>,
    /// The processes of each fault in force, by fault index.
    active: Mutex<BTreeMap<usize, Vec<NodeId>>>,
    /// Held while a fault chooses, stops or starts processes, so that simultaneous faults see each
    /// other's choices and one's end cannot undo another's start.
    transition_lock: Mutex<()>,
    /// When each fault hit its processes, by fault index.
    start_times_unix_ms: Mutex<BTreeMap<usize, u64>>,
}

impl Injector {
    /// Fails if `cluster` does not allow one of `faults`.
    pub fn new(cluster: Arc<Cluster>, faults: Vec<Fault>, workload: &Workload) -> Result<Self> {
        for site in faults.iter().filter_map(|fault| fault.site.as_ref()) {
            ensure!(
                cluster.topology.find_site(site).is_some(),
                "a fault names the site {site:?}, but the chain's sites are {:?}",
                cluster.topology.get_site_names()
            );
        }
        for fault in faults
            .iter()
            .filter(|fault| fault.action.needs_supervisor())
        {
            ensure!(
                cluster.get_local().is_some(),
                "the {:?} fault at {} s cannot be injected through --api; inject the faults yourself and pass --external-faults",
                fault.action,
                fault.at_s
            );
        }
        Ok(Self {
            site_settings: (cluster.topology.get_site_names().iter())
                .map(|site| match cluster.get_local() {
                    Some(_) => create_delay_settings(workload, site),
                    None => FaultSettings::default(),
                })
                .collect(),
            cluster,
            faults,
            active: Mutex::default(),
            transition_lock: Mutex::default(),
            start_times_unix_ms: Mutex::default(),
        })
    }

    /// Starts the workload's round trips. Blocks.
    pub fn start_send_delays(&self) -> Result<()> {
        (self.cluster.topology.iter())
            .filter(|(node, _)| self.has_send_delays(*node))
            .try_for_each(|(node, _)| self.send_node_settings(node))
    }

    fn get_site_settings(&self, node: NodeId) -> &FaultSettings {
        &self.site_settings[self.cluster.topology.get_site(node).index()]
    }

    fn has_send_delays(&self, node: NodeId) -> bool {
        *self.get_site_settings(node) != FaultSettings::default()
    }

    pub fn count_faults(&self) -> usize {
        self.faults.len()
    }

    /// Returns when each fault that has started did so, by fault index.
    pub fn list_start_times_unix_ms(&self) -> BTreeMap<usize, u64> {
        self.start_times_unix_ms.lock().clone()
    }

    /// Runs fault `index` from its preparation to its end.
    pub async fn run_fault(self: Arc<Self>, index: usize, clock: RunClock) -> Result<()> {
        let fault = self.faults[index].clone();
        let run = async {
            let mut copied_nodes = Vec::new();
            if fault.action == Action::RollbackDisk {
                clock.sleep_until(fault.at_s - ROLLBACK_AGE_S).await;
                copied_nodes = self
                    .run_step(move |injector| injector.copy_candidates(index))
                    .await?;
            }
            clock.sleep_until(fault.at_s).await;
            let started = self
                .run_step(move |injector| injector.start_fault(index, copied_nodes))
                .await;
            if let Ok(names) = &started {
                eprintln!(
                    "{:7.1} s  {:?} for {} s: {names}",
                    clock.get_elapsed_s(),
                    fault.action,
                    fault.duration_s
                );
                let start_ms =
                    self.start_times_unix_ms.lock()[&index].saturating_sub(clock.start_unix_ms);
                clock
                    .sleep_until(start_ms as f64 / 1e3 + fault.duration_s)
                    .await;
            }
            let ended = self
                .run_step(move |injector| injector.end_fault(index))
                .await;
            started.and(ended)
        };
        (run.await).with_context(|| {
            format!(
                "cannot inject the {:?} fault at {} s",
                fault.action, fault.at_s
            )
        })
    }

    /// Ends every fault in force, so that an interrupted run leaves a running cluster healthy. Blocks.
    fn clear_settings(&self) {
        let active = std::mem::take(&mut *self.active.lock());
        for node in active.into_values().flatten() {
            let _ = (self.cluster.admin_client).set_faults(
                self.cluster.get_admin_address(node),
                &FaultSettings::default(),
            );
        }
    }

    async fn run_step<T: Send + 'static>(
        self: &Arc<Self>,
        step: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let injector = self.clone();
        tokio::task::spawn_blocking(move || step(&injector)).await?
    }

    fn copy_candidates(&self, index: usize) -> Result<Vec<NodeId>> {
        let (supervisor, directory) = self.get_local()?;
        let nodes = self
            .read_duties(index)?
            .list_candidates(&self.faults[index], index);
        for &node in &nodes {
            supervisor.copy_data(
                node,
                &directory.get_rollback_path(index).join(node.to_string()),
            )?;
        }
        Ok(nodes)
    }

    /// Returns a description of the processes that the fault hits.
    fn start_fault(&self, index: usize, copied_nodes: Vec<NodeId>) -> Result<String> {
        let fault = &self.faults[index];
        let transition = self.transition_lock.lock();
        let nodes = match (fault.action, fault.role) {
            (Action::RollbackDisk, Role::Validator) => copied_nodes,
            _ => self.read_duties(index)?.list_targets(fault, index),
        };
        self.active.lock().insert(index, nodes.clone());
        self.start_times_unix_ms
            .lock()
            .insert(index, get_unix_time_ms());
        match fault.action {
            Action::Kill | Action::WipeDisk | Action::RollbackDisk => {
                self.kill_nodes(index, &nodes)?
            }
            Action::Pause => {
                let supervisor = self.get_local()?.0;
                nodes
                    .iter()
                    .try_for_each(|node| supervisor.pause_node(*node))?;
            }
            Action::Partition
            | Action::DelayDiffs
            | Action::DropDiffs
            | Action::IgnoreBackPressure => {
                drop(transition);
                self.send_settings(&nodes)?
            }
        }
        let names = nodes
            .iter()
            .map(|node| self.cluster.topology.nodes[node.index()].name.as_str());
        Ok(match nodes.len() {
            ..=6 => names.collect::<Vec<_>>().join(", "),
            count => format!("{count} processes"),
        })
    }

    fn kill_nodes(&self, index: usize, nodes: &[NodeId]) -> Result<()> {
        let (supervisor, directory) = self.get_local()?;
        supervisor.kill_nodes(nodes)?;
        let copies = directory.get_rollback_path(index);
        match self.faults[index].action {
            Action::WipeDisk => nodes
                .iter()
                .try_for_each(|node| supervisor.wipe_data(*node)),
            Action::RollbackDisk => {
                nodes.iter().try_for_each(|node| {
                    supervisor.restore_data(*node, &copies.join(node.to_string()))
                })?;
                // Only unused copies are left.
                let _ = std::fs::remove_dir_all(copies);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Gives the fault's processes the state that the remaining faults prescribe.
    fn end_fault(&self, index: usize) -> Result<()> {
        let transition = self.transition_lock.lock();
        let mut nodes = self.active.lock().remove(&index).unwrap_or_default();
        if self.faults[index].action.needs_supervisor() {
            let supervisor = self.get_local()?.0;
            for &node in &nodes {
                let actions: Vec<Action> = self
                    .list_active_faults(node)
                    .iter()
                    .map(|fault| fault.action)
                    .collect();
                if actions
                    .iter()
                    .any(|action| action.needs_supervisor() && *action != Action::Pause)
                {
                    continue;
                }
                supervisor.start_node(node)?;
                match actions.contains(&Action::Pause) {
                    true => supervisor.pause_node(node)?,
                    false => supervisor.resume_node(node)?,
                }
            }
            // A new process has no settings, but a resumed one may have missed a change.
            let was_paused = self.faults[index].action == Action::Pause;
            nodes.retain(|node| {
                was_paused
                    || self.has_send_delays(*node)
                    || !self.list_active_faults(*node).is_empty()
            });
        }
        drop(transition);
        self.send_settings(&nodes)
    }

    /// Sends each of `nodes` its settings, at the same time, unless it is down or paused.
    fn send_settings(&self, nodes: &[NodeId]) -> Result<()> {
        std::thread::scope(|scope| {
            let threads: Vec<_> = nodes
                .iter()
                .map(|&node| scope.spawn(move || self.send_node_settings(node)))
                .collect();
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("sending settings does not panic"))
        })
    }

    fn send_node_settings(&self, node: NodeId) -> Result<()> {
        let deadline = Instant::now() + SETTINGS_TIMEOUT;
        loop {
            let Some(settings) = self.compute_settings(node) else {
                return Ok(());
            };
            let outcome = self
                .cluster
                .admin_client
                .set_faults(self.cluster.get_admin_address(node), &settings);
            let is_current = outcome.is_ok() && self.compute_settings(node) == Some(settings);
            if is_current || Instant::now() >= deadline {
                return outcome;
            }
            std::thread::sleep(SETTINGS_RETRY_DELAY);
        }
    }

    /// Combines the faults in force on `node`. Returns `None` if it is down or paused, or has no peers.
    fn compute_settings(&self, node: NodeId) -> Option<FaultSettings> {
        let role = self.cluster.topology.nodes[node.index()].role;
        if !matches!(role.into(), RoleKind::Collator | RoleKind::Verifier) {
            return None;
        }
        let shard_count = self.cluster.client.shard_count();
        let list = |selection| -> ShardSet {
            list_shards(selection, shard_count)
                .into_iter()
                .map(ShardId)
                .collect()
        };
        let mut settings = self.get_site_settings(node).clone();
        for fault in self.list_active_faults(node) {
            let (shards, from_shards) = (list(fault.shard), list(fault.from_shard));
            match fault.action {
                Action::Partition => settings.partitioned = true,
                Action::IgnoreBackPressure => settings.ignores_back_pressure = true,
                Action::DelayDiffs => settings.slices.push(SliceFault::Delay {
                    shards,
                    from_shards,
                }),
                Action::DropDiffs => settings.slices.push(SliceFault::Drop {
                    shards,
                    from_shards,
                }),
                _ => return None,
            }
        }
        Some(settings)
    }

    fn list_active_faults(&self, node: NodeId) -> Vec<&Fault> {
        let active = self.active.lock();
        let indexes = active.iter().filter(|(_, nodes)| nodes.contains(&node));
        indexes.map(|(index, _)| &self.faults[*index]).collect()
    }

    fn read_duties(&self, index: usize) -> Result<Duties<'_>> {
        let summary = self.cluster.client.watch_routing().borrow().clone();
        let summary = summary.context("the shards' owners are unknown")?;
        let faulty_nodes: Vec<NodeId> = self.active.lock().values().flatten().copied().collect();
        let role = self.faults[index].role;
        let needs_leader = matches!(role, Role::MasterLeader | Role::Validator);
        let leader = needs_leader
            .then(|| self.find_leader(&faulty_nodes))
            .flatten();
        if leader.is_none() && role == Role::MasterLeader {
            eprintln!("warning: no validator reports a master leader, so validator 0 stands in");
        }
        Ok(Duties {
            config: self.cluster.client.get_base_config(),
            topology: &self.cluster.topology,
            owners: summary
                .shards
                .iter()
                .map(|shard| shard.owner as u16)
                .collect(),
            leader,
            faulty_nodes,
        })
    }

    /// Asks the first healthy validator that has caught up.
    fn find_leader(&self, faulty_nodes: &[NodeId]) -> Option<u16> {
        (0..self.cluster.client.get_base_config().validators.len() as u16)
            .filter_map(|validator| self.cluster.topology.find_consensus_node(validator))
            .filter(|node| !faulty_nodes.contains(node))
            .filter_map(|node| {
                self.cluster
                    .admin_client
                    .get_status(self.cluster.get_admin_address(node))
                    .ok()
            })
            .find_map(|status| status.master_leader.filter(|_| status.is_ready))
    }

    fn get_local(&self) -> Result<(&Supervisor, &RunDirectory)> {
        self.cluster.get_local().context("the cluster is not local")
    }
}

/// Delays what a server in `site` sends by half of each of the workload's round trips.
fn create_delay_settings(workload: &Workload, site: &str) -> FaultSettings {
    let compute_delay_us = |round_trip_ms: &u16| u32::from(*round_trip_ms) * 500;
    let mut rows = workload.sites.iter().zip(&workload.site_round_trips_ms);
    let row = rows.find_map(|(name, row)| (name == site).then_some(row));
    let delays_us = row.into_iter().flatten().map(compute_delay_us);
    FaultSettings {
        send_delay_us: compute_delay_us(&workload.round_trip_ms),
        site_delays_us: workload.sites.iter().cloned().zip(delays_us).collect(),
        ..FaultSettings::default()
    }
}

impl Drop for Injector {
    fn drop(&mut self) {
        if self.cluster.get_local().is_none() {
            self.clear_settings();
        }
    }
}

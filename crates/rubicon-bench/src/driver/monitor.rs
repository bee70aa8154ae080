//! Once per second: samples resource use, notices crashed servers, and prints progress.

use std::collections::BTreeMap;
use std::sync::Arc;

use anstream::eprintln;
use parking_lot::Mutex;
use rubicon_deploy::{ProcessUsage, RoleKind};
use rubicon_types::NodeId;
use tokio::task::JoinSet;

use super::ErrorLog;
use super::submitter::LoadContext;
use crate::Part;
use crate::cluster::Cluster;
use crate::report::{GENERATOR_ROLE, UsageByRole, UsageSample};

const PROGRESS_INTERVAL_S: usize = 5;

/// Follows one process's use across its restarts.
#[derive(Default)]
struct UsageTracker {
    last_cpu_s: Option<f64>,
    sample: UsageSample,
}

impl UsageTracker {
    fn add_reading(&mut self, usage: ProcessUsage, disk_bytes: u64) {
        self.sample.cpu_s += match self.last_cpu_s.replace(usage.cpu_s) {
            None => 0.0,
            Some(last_cpu_s) if last_cpu_s <= usage.cpu_s => usage.cpu_s - last_cpu_s,
            // The process has restarted.
            Some(_) => usage.cpu_s,
        };
        self.sample.disk_bytes = disk_bytes;
        self.sample.peak_rss_bytes = self.sample.peak_rss_bytes.max(usage.peak_rss_bytes);
    }
}

/// Watches the servers of one [`Part`], and this process.
pub(super) struct Monitor {
    pub cluster: Arc<Cluster>,
    pub part: Part,
    pub load: Arc<LoadContext>,
    pub usage: Arc<Mutex<UsageByRole>>,
    pub errors: ErrorLog,
}

impl Monitor {
    /// Runs until it is cancelled.
    pub async fn run(self) {
        let nodes: Vec<NodeId> = (self.cluster.topology.iter().map(|(node, _)| node))
            .filter(|node| self.part.contains(node.index()))
            .collect();
        let mut servers: BTreeMap<NodeId, UsageTracker> = nodes
            .iter()
            .map(|node| (*node, UsageTracker::default()))
            .collect();
        let mut generator = UsageTracker::default();
        for second in 0.. {
            self.load.clock.sleep_until(second as f64).await;
            generator.add_reading(ProcessUsage::read(std::process::id()), 0);
            for (node, (usage, disk_bytes)) in self.read_servers(&nodes).await {
                servers
                    .entry(node)
                    .or_default()
                    .add_reading(usage, disk_bytes);
            }
            self.store_samples(&servers, &generator);
            let unread_count = servers
                .values()
                .filter(|tracker| tracker.last_cpu_s.is_none())
                .count();
            if second == PROGRESS_INTERVAL_S && unread_count > 0 {
                eprintln!(
                    "warning: the admin ports of {unread_count} servers do not answer, so server_cpu_s omits them"
                );
            }
            if second > 0 && second % PROGRESS_INTERVAL_S == 0 {
                self.print_progress(second);
            }
        }
    }

    /// Local servers are read on one thread, and remote ones on a thread each.
    async fn read_servers(&self, nodes: &[NodeId]) -> Vec<(NodeId, (ProcessUsage, u64))> {
        let chunk_length = if self.cluster.get_local().is_some() {
            usize::MAX
        } else {
            1
        };
        let mut reads = JoinSet::new();
        for chunk in nodes.chunks(chunk_length) {
            let (cluster, errors, chunk) =
                (self.cluster.clone(), self.errors.clone(), chunk.to_vec());
            reads.spawn_blocking(move || {
                if let Some((supervisor, _)) = cluster.get_local() {
                    errors.record(supervisor.check_processes());
                }
                let readings = chunk
                    .into_iter()
                    .filter_map(|node| Some((node, cluster.read_usage(node).ok()?)));
                readings.collect::<Vec<_>>()
            });
        }
        reads.join_all().await.into_iter().flatten().collect()
    }

    fn store_samples(&self, servers: &BTreeMap<NodeId, UsageTracker>, generator: &UsageTracker) {
        let mut roles = BTreeMap::from([(GENERATOR_ROLE.to_owned(), (1, generator.sample))]);
        for (node, tracker) in servers
            .iter()
            .filter(|(_, tracker)| tracker.last_cpu_s.is_some())
        {
            let role = RoleKind::from(self.cluster.topology.nodes[node.index()].role);
            let (process_count, sample) = roles.entry(role.to_string()).or_default();
            *process_count += 1;
            sample.add(&tracker.sample);
        }
        let mut usage = self.usage.lock();
        let second = usage
            .get(GENERATOR_ROLE)
            .map_or(0, |usage| usage.samples.len());
        for (role, (process_count, sample)) in roles {
            let usage = usage.entry(role).or_default();
            usage.process_count = process_count;
            usage.samples.resize(second, UsageSample::default());
            usage.samples.push(sample);
        }
    }

    fn print_progress(&self, second: usize) {
        let line = self
            .load
            .statistics
            .lock()
            .format_progress(second - PROGRESS_INTERVAL_S..second);
        let duration_s = self.load.timeline.get_duration_s();
        eprintln!("{second:5} / {duration_s} s  {line}");
    }
}

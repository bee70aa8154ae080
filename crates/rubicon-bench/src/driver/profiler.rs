//! Collects the profiles of the collators and verifiers from their admin ports.

use std::sync::Arc;

use parking_lot::Mutex;
use rubicon_deploy::{Profile, ProfileCounters, RoleKind};
use rubicon_types::{NodeId, TICK_MS};
use tokio::task::JoinSet;

use super::submitter::LoadContext;
use crate::Part;
use crate::cluster::Cluster;
use crate::report::ServerProfile;

/// A whole number of ticks, because a server's load varies within one.
const POLL_INTERVAL_S: f64 = 5.0 * TICK_MS as f64 / 1e3;
/// Each poll reads the ticks of this long before the previous one again, for their late steps.
const REREAD_MS: u64 = 6_000;
/// The last poll follows the last phase by this long, for the steps of that phase's last ticks.
const LAST_POLL_DELAY_S: f64 = 1.0;

/// Polls the servers of `part` and fills `profiles`, until the last phase has ended.
pub(super) async fn collect_profiles(
    cluster: Arc<Cluster>,
    part: Part,
    load: Arc<LoadContext>,
    profiles: Arc<Mutex<Vec<ServerProfile>>>,
) {
    let mut tasks = JoinSet::new();
    for (node, entry) in cluster.topology.iter() {
        let role = RoleKind::from(entry.role);
        if part.contains(node.index()) && matches!(role, RoleKind::Collator | RoleKind::Verifier) {
            let mut list = profiles.lock();
            let poller = Poller {
                cluster: cluster.clone(),
                load: load.clone(),
                node,
                profiles: profiles.clone(),
                index: list.len(),
            };
            list.push(ServerProfile::new(entry, load.timeline.phases.len()));
            tasks.spawn(poller.run());
        }
    }
    tasks.join_all().await;
}

/// Fills entry `index` of `profiles`.
struct Poller {
    cluster: Arc<Cluster>,
    load: Arc<LoadContext>,
    node: NodeId,
    profiles: Arc<Mutex<Vec<ServerProfile>>>,
    index: usize,
}

impl Poller {
    async fn run(self) {
        let (clock, timeline) = (self.load.clock, &self.load.timeline);
        let phase_times_s = timeline.phases.iter().flat_map(|phase| {
            let times_s = (0..).map(|index| phase.start_s + f64::from(index) * POLL_INTERVAL_S);
            times_s.take_while(|time_s| *time_s < phase.end_s)
        });
        let end_s = timeline.get_duration_s();
        let times_s = Vec::from_iter(phase_times_s.chain([end_s, end_s + LAST_POLL_DELAY_S]));
        let (mut previous, mut from_ms): (Option<(f64, ProfileCounters)>, _) =
            (None, clock.start_unix_ms);
        for time_s in times_s {
            clock.sleep_until(time_s).await;
            let Some(Profile { ticks, counters }) = self.read_profile(from_ms).await else {
                previous = None;
                continue;
            };
            from_ms = from_ms.max((clock.start_unix_ms + (time_s * 1e3) as u64) - REREAD_MS);
            let (read_at_s, profile) =
                (clock.get_elapsed_s(), &mut self.profiles.lock()[self.index]);
            profile.add_ticks(ticks, clock.start_unix_ms);
            // A process that has restarted has less CPU time.
            if let Some((previous_s, earlier)) = previous.take()
                && earlier.cpu_s <= counters.cpu_s
                && let Some(index) = timeline.find_phase(previous_s.midpoint(time_s))
            {
                let phase = &mut profile.phases[index];
                phase.duration_s += read_at_s - previous_s;
                phase.counters.add_difference(&earlier, &counters);
            }
            previous = Some((read_at_s, counters));
        }
    }

    async fn read_profile(&self, from_ms: u64) -> Option<Profile> {
        let (cluster, node) = (self.cluster.clone(), self.node);
        let read =
            move || (cluster.admin_client).get_profile(cluster.get_admin_address(node), from_ms);
        tokio::task::spawn_blocking(read).await.ok()?.ok()
    }
}

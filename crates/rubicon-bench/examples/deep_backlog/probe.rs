//! Reads one server's metrics and memory, and times its restart.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rubicon_deploy::{Supervisor, read_resident_bytes};
use rubicon_types::NodeId;

use crate::traffic::sleep_until_offset;

const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Just after a tick's blocks are usually final, so that every restart loses the same part of a tick.
const KILL_OFFSET_MS: u64 = 400;

pub struct Probe<'a> {
    pub supervisor: &'a Supervisor,
    pub node: NodeId,
}

impl Probe<'_> {
    fn fetch_page(&self, path: &str) -> Result<String> {
        let address = &self.supervisor.deployment().topology.nodes[self.node.index()].admin_address;
        let request = ureq::get(format!("http://{address}{path}")).config();
        let request = request.proxy(None).timeout_global(Some(TIMEOUT)).build();
        Ok(request.call()?.body_mut().read_to_string()?)
    }

    /// Returns the first series that starts with `prefix`.
    pub fn read_metric(&self, prefix: &str) -> Result<f64> {
        let page = self.fetch_page("/metrics")?;
        let line = page.lines().find(|line| line.starts_with(prefix));
        let value = line.and_then(|line| line.rsplit(' ').next());
        Ok(value
            .with_context(|| format!("no metric starts with {prefix}"))?
            .parse()?)
    }

    /// Returns the resident memory. Requires Linux.
    pub fn read_resident_mib(&self) -> Result<u64> {
        let pid = self
            .supervisor
            .get_pid(self.node)
            .context("the process has exited")?;
        Ok(read_resident_bytes(pid).context("the process has no VmRSS in /proc")? >> 20)
    }

    /// Kills and starts the process. Returns the times from the kill until it is ready, and until
    /// the metric `activity_metric` is positive.
    pub fn time_restart(&self, activity_metric: &str) -> Result<[Duration; 2]> {
        sleep_until_offset(KILL_OFFSET_MS);
        let start = Instant::now();
        let wait_until = |name: &str, condition: &dyn Fn() -> bool| {
            while !condition() {
                ensure!(
                    start.elapsed() < TIMEOUT,
                    "no {name} within {TIMEOUT:?} of the restart"
                );
                std::thread::sleep(POLL_INTERVAL);
            }
            Ok(start.elapsed())
        };
        self.supervisor.kill_nodes(&[self.node])?;
        self.supervisor.start_node(self.node)?;
        let is_active = || {
            self.read_metric(activity_metric)
                .is_ok_and(|value| value > 0.0)
        };
        Ok([
            wait_until("readiness", &|| self.fetch_page("/ready").is_ok())?,
            wait_until(activity_metric, &is_active)?,
        ])
    }
}

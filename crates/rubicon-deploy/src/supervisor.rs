//! Starts, stops and watches the processes of one host.

use std::{
    collections::BTreeMap,
    fmt,
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    net::Ipv4Addr,
    path::{Path, PathBuf},
    process::{Command, ExitStatus, Stdio},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::{Mutex, MutexGuard};
use rubicon_node::resolve_listen_address;
use rubicon_types::{NodeEntry, NodeId};
use rustix::process::Signal;

use crate::{AdminClient, Deployment, NodeConfig, ProcessUsage, RoleKind, files, process::Process};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const READY_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a process has between SIGTERM and SIGKILL. It exceeds the longest drain of an API port.
const STOP_TIMEOUT: Duration = Duration::from_secs(6);

/// A log above this size is moved to `log.1`.
const MAX_LOG_BYTES: u64 = 64 << 20;
const LOG_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const LOG_TAIL_BYTES: u64 = 2048;

/// How a [`Supervisor`] runs its processes.
#[derive(Clone, Debug, Default)]
pub struct SupervisorOptions {
    /// The `rubicon` binary. Defaults to the running executable.
    pub executable: Option<PathBuf>,
    /// The CPUs that the processes may use. Empty means all.
    pub pinned_cpus: Vec<usize>,
}

/// What [`Supervisor::supervise`] reports.
#[derive(Debug)]
pub enum SupervisorEvent {
    /// A process has exited, or could not be started.
    Failed(ProcessFailure),
    /// Every process is ready, for the first time.
    Ready,
    /// The process with this name has left the chain and exited. It is not restarted.
    Left(String),
}

/// A failure after which the process will be restarted.
#[derive(Debug)]
pub struct ProcessFailure {
    /// The process's name.
    pub name: String,
    /// The exit status with the end of the log, or the error.
    pub reason: String,
    /// The time until the next start.
    pub restart_delay: Duration,
}

impl fmt::Display for ProcessFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            name,
            reason,
            restart_delay,
        } = self;
        write!(
            formatter,
            "{name} failed, and restarts in {restart_delay:?}: {reason}"
        )
    }
}

/// Controls child processes from any thread. Dropping it kills them, as does this process's death
/// on Linux. A process restarts by itself only during [`supervise`](Self::supervise).
pub struct Supervisor {
    deployment: Deployment,
    executable: PathBuf,
    pinned_cpus: Vec<usize>,
    processes: BTreeMap<NodeId, Mutex<Process>>,
    admin_client: AdminClient,
}

impl Supervisor {
    /// Prepares to run `nodes` of `deployment`. It starts none of them.
    pub fn new(
        deployment: Deployment,
        nodes: &[NodeId],
        options: SupervisorOptions,
    ) -> Result<Self> {
        Ok(Self {
            deployment,
            executable: options.executable.map_or_else(std::env::current_exe, Ok)?,
            pinned_cpus: options.pinned_cpus,
            processes: nodes.iter().map(|&node| (node, Mutex::default())).collect(),
            admin_client: AdminClient::new(READY_REQUEST_TIMEOUT),
        })
    }

    /// The genesis, topology and paths.
    pub fn deployment(&self) -> &Deployment {
        &self.deployment
    }

    /// The supervised processes, running or not.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.processes.keys().copied().collect()
    }

    /// Starts every process that is not running.
    pub fn start_all(&self) -> Result<()> {
        self.processes
            .keys()
            .try_for_each(|&node| self.start_node(node))
    }

    /// Starts or restarts `node`, unless it is running.
    pub fn start_node(&self, node: NodeId) -> Result<()> {
        let mut process = self.lock_process(node)?;
        process.poll_exit()?;
        if process.get_pid().is_some() {
            return Ok(());
        }
        let entry = self.get_entry(node);
        let mut start = || {
            let log = File::options()
                .create(true)
                .append(true)
                .open(self.deployment.get_log_path(node))?;
            let mut command = Command::new(&self.executable);
            command.arg(RoleKind::from(entry.role).to_string());
            command
                .arg("--config")
                .arg(self.deployment.get_config_path(node));
            command
                .stdin(Stdio::null())
                .stdout(log.try_clone()?)
                .stderr(log);
            process.start(command, &self.pinned_cpus)
        };
        start().with_context(|| {
            format!(
                "cannot start {} with {}",
                entry.name,
                self.executable.display()
            )
        })
    }

    /// Waits until every running process is ready. Fails with the end of its log if one exits.
    pub fn wait_until_ready(&self, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        let mut pending = self.list_nodes();
        pending.retain(|&node| self.get_pid(node).is_some());
        loop {
            self.check_processes()?;
            let Some(node) = self.remove_ready_nodes(&mut pending) else {
                return Ok(());
            };
            if Instant::now() >= deadline {
                bail!(
                    "{} is not ready after {timeout:?}; {}",
                    self.get_entry(node).name,
                    self.describe_log(node)
                );
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Fails, with the end of its log, if a process has exited by itself since the last call.
    pub fn check_processes(&self) -> Result<()> {
        for (&node, process) in &self.processes {
            if let Some(status) = process.lock().poll_exit()? {
                bail!(
                    "{} ended with {}",
                    self.get_entry(node).name,
                    self.describe_exit(node, status)
                );
            }
        }
        Ok(())
    }

    /// Restarts failed processes with back-off and bounds their logs, until `should_stop` is set,
    /// `report` fails, or every process has left the chain.
    pub fn supervise(
        &self,
        should_stop: &AtomicBool,
        mut report: impl FnMut(SupervisorEvent) -> Result<()>,
    ) -> Result<()> {
        let mut not_ready = Some(self.list_nodes());
        let mut logs_checked_at = Instant::now();
        let mut member_count = self.processes.len();
        while member_count > 0 && !should_stop.load(Ordering::Relaxed) {
            for &node in self.processes.keys() {
                let event = self.restart_if_due(node)?;
                if let Some(SupervisorEvent::Left(_)) = event {
                    member_count -= 1;
                    not_ready
                        .iter_mut()
                        .for_each(|pending| pending.retain(|other| *other != node));
                }
                event.into_iter().try_for_each(&mut report)?;
            }
            if not_ready
                .take_if(|pending| member_count > 0 && self.remove_ready_nodes(pending).is_none())
                .is_some()
            {
                report(SupervisorEvent::Ready)?;
            }
            if logs_checked_at.elapsed() >= LOG_CHECK_INTERVAL {
                logs_checked_at = Instant::now();
                for &node in self.processes.keys() {
                    // A full disk must not end supervision; the next check tries again.
                    let _ = rotate_log(&self.deployment.get_log_path(node));
                }
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Sends SIGHUP to every process, which makes it reload its certificate.
    pub fn reload_certificates(&self) -> io::Result<()> {
        (self.processes.values()).try_for_each(|process| process.lock().send_signal(Signal::HUP))
    }

    /// Stops the gateways, then the collators, then the rest, so that open payments can still settle.
    pub fn stop_all(&self) -> Result<()> {
        for role in [RoleKind::Gateway, RoleKind::Collator] {
            let mut nodes = self.list_nodes();
            nodes.retain(|&node| RoleKind::from(self.get_entry(node).role) == role);
            self.stop_nodes(&nodes)?;
        }
        self.stop_nodes(&self.list_nodes())
    }

    /// Sends SIGTERM to `nodes`, and SIGKILL to those that still run 6 s later.
    pub fn stop_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        for &node in nodes {
            let mut process = self.lock_process(node)?;
            process.send_signal(Signal::TERM)?;
            process.send_signal(Signal::CONT)?;
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        for &node in nodes {
            let mut process = self.lock_process(node)?;
            while process.poll_exit()?.is_none()
                && process.get_pid().is_some()
                && Instant::now() < deadline
            {
                thread::sleep(POLL_INTERVAL / 5);
            }
        }
        self.kill_nodes(nodes)
    }

    /// Sends SIGKILL to all of `nodes` at once, and waits until they have ended.
    pub fn kill_nodes(&self, nodes: &[NodeId]) -> Result<()> {
        let mut nodes = nodes.to_vec();
        nodes.sort_unstable();
        nodes.dedup();
        // The locks are held throughout, so that no other thread mistakes these exits for crashes.
        let mut processes = nodes
            .iter()
            .map(|&node| self.lock_process(node))
            .collect::<Result<Vec<_>>>()?;
        processes
            .iter_mut()
            .try_for_each(|process| process.send_signal(Signal::KILL))?;
        Ok(processes
            .iter_mut()
            .try_for_each(|process| process.kill())?)
    }

    /// Sends SIGSTOP to `node`.
    pub fn pause_node(&self, node: NodeId) -> Result<()> {
        Ok(self.lock_process(node)?.send_signal(Signal::STOP)?)
    }

    /// Sends SIGCONT to `node`.
    pub fn resume_node(&self, node: NodeId) -> Result<()> {
        Ok(self.lock_process(node)?.send_signal(Signal::CONT)?)
    }

    /// The pid of `node`, if it is running.
    pub fn get_pid(&self, node: NodeId) -> Option<u32> {
        self.lock_process(node).ok()?.get_pid()
    }

    /// The usage of `node` over all of its incarnations.
    pub fn get_usage(&self, node: NodeId) -> ProcessUsage {
        self.lock_process(node)
            .map(|process| process.get_usage())
            .unwrap_or_default()
    }

    /// The data directory that `node`'s configuration names.
    pub fn get_data_directory(&self, node: NodeId) -> Result<PathBuf> {
        Ok(NodeConfig::load(&self.deployment.get_config_path(node))?.data_directory)
    }

    /// Erases the data directory of `node`, which must not be running.
    pub fn wipe_data(&self, node: NodeId) -> Result<()> {
        ensure!(
            self.lock_process(node)?.get_pid().is_none(),
            "{} is still running",
            self.get_entry(node).name
        );
        files::remove_directory(&self.get_data_directory(node)?)
    }

    /// Copies the data directory of `node`, which may be running, to the new directory `copy`.
    /// The copy of a wiped directory is empty.
    pub fn copy_data(&self, node: NodeId, copy: &Path) -> Result<()> {
        let source = self.get_data_directory(node)?;
        files::copy_directory(&source, copy)
            .with_context(|| format!("cannot copy {} to {}", source.display(), copy.display()))
    }

    /// Moves `copy`, on the same file system, in place of the data directory of the stopped `node`.
    pub fn restore_data(&self, node: NodeId, copy: &Path) -> Result<()> {
        ensure!(copy.is_dir(), "{} is not a directory", copy.display());
        self.wipe_data(node)?;
        fs::rename(copy, self.get_data_directory(node)?)
            .with_context(|| format!("cannot move {}", copy.display()))
    }

    /// Returns an event if `node` has exited, or if its scheduled restart has failed.
    fn restart_if_due(&self, node: NodeId) -> Result<Option<SupervisorEvent>> {
        let (mut process, name) = (self.lock_process(node)?, &self.get_entry(node).name);
        let exit_status = process.poll_exit()?;
        let is_due = (process.restart_at).is_some_and(|time| time <= Instant::now());
        drop(process);
        let reason = match exit_status {
            Some(_) if self.has_left(node) => return Ok(Some(SupervisorEvent::Left(name.clone()))),
            Some(status) => self.describe_exit(node, status),
            None => match is_due.then(|| self.start_node(node)) {
                Some(Err(error)) => format!("{error:#}"),
                _ => return Ok(None),
            },
        };
        Ok(Some(SupervisorEvent::Failed(ProcessFailure {
            name: name.clone(),
            reason,
            restart_delay: self.lock_process(node)?.schedule_restart(),
        })))
    }

    /// A process that leaves the chain writes `members.json` before it exits.
    fn has_left(&self, node: NodeId) -> bool {
        Deployment::open(&self.deployment.directory)
            .is_ok_and(|current| current.topology.is_released(node))
    }

    /// Removes processes from `pending` up to the first that is not ready, and returns that one.
    fn remove_ready_nodes(&self, pending: &mut Vec<NodeId>) -> Option<NodeId> {
        while pending.pop_if(|node| self.is_ready(*node)).is_some() {}
        pending.last().copied()
    }

    fn is_ready(&self, node: NodeId) -> bool {
        let config = NodeConfig::load(&self.deployment.get_config_path(node));
        let configured = config.ok().and_then(|config| config.admin_listen_address);
        resolve_listen_address(configured, &self.get_entry(node).admin_address).is_ok_and(
            |mut address| {
                if address.ip().is_unspecified() {
                    address.set_ip(Ipv4Addr::LOCALHOST.into());
                }
                self.admin_client.is_ready(&address.to_string())
            },
        )
    }

    fn describe_exit(&self, node: NodeId, status: ExitStatus) -> String {
        format!("{status}; {}", self.describe_log(node))
    }

    fn describe_log(&self, node: NodeId) -> String {
        let path = self.deployment.get_log_path(node);
        let tail = read_log_tail(&path).unwrap_or_default();
        format!(
            "the end of {}:\n{}",
            path.display(),
            String::from_utf8_lossy(&tail).trim_end()
        )
    }

    fn get_entry(&self, node: NodeId) -> &NodeEntry {
        self.deployment.get_entry(node)
    }

    fn lock_process(&self, node: NodeId) -> Result<MutexGuard<'_, Process>> {
        Ok(self
            .processes
            .get(&node)
            .with_context(|| format!("node {node} is not on this host"))?
            .lock())
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        let _ = self.kill_nodes(&self.list_nodes());
    }
}

fn read_log_tail(path: &Path) -> io::Result<Vec<u8>> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(
        file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES),
    ))?;
    let mut tail = Vec::new();
    file.take(LOG_TAIL_BYTES).read_to_end(&mut tail)?;
    if tail.len() as u64 == LOG_TAIL_BYTES {
        let partial_line_end = tail.trim_ascii_end().iter().position(|&byte| byte == b'\n');
        tail.drain(..partial_line_end.map_or(0, |index| index + 1));
    }
    Ok(tail)
}

/// The child appends through its own descriptor, so the log is copied and truncated, not renamed.
fn rotate_log(path: &Path) -> io::Result<()> {
    if path.metadata()?.len() > MAX_LOG_BYTES {
        fs::copy(path, path.with_added_extension("1"))?;
        File::options().write(true).open(path)?.set_len(0)?;
    }
    Ok(())
}

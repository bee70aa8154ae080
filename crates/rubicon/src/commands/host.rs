//! `rubicon host`: runs all of one host's processes.

use std::{
    fmt::Display,
    io::{Write, stderr, stdout},
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool},
    thread,
};

use anyhow::Result;
use rubicon_deploy::{Deployment, NodeSetup, Supervisor, SupervisorEvent, SupervisorOptions};
use rubicon_node::OutputQueue;
use signal_hook::{
    consts::{SIGHUP, SIGINT, SIGTERM},
    iterator::Signals,
};

use crate::{commands::join::wait_for_admission, output::print_warning};

/// The arguments of `rubicon host`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `rubicon genesis` or `rubicon join` wrote.
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// This host's name in the host list.
    #[arg(long, value_name = "HOST")]
    name: String,
}

/// Supervises the host's processes until SIGINT or SIGTERM, or until all have left the chain, and passes SIGHUP on to them.
pub fn run(arguments: Arguments) -> Result<()> {
    let deployment = Deployment::open(&arguments.directory)?;
    // One change admits all of a host's processes. If some are members, the others have left.
    if !(deployment.list_host_nodes(&arguments.name)).is_ok_and(|nodes| !nodes.is_empty()) {
        let paths = deployment.list_host_config_paths(&arguments.name)?;
        for path in &paths {
            wait_for_admission(path, &paths)?;
        }
    }
    let should_stop = register_stop_signals()?;
    let mut hangups = Signals::new([SIGHUP])?;
    let deployment = Deployment::open(&arguments.directory)?;
    let nodes = deployment.list_host_nodes(&arguments.name)?;
    if nodes.is_empty() && deployment.topology.get_membership().is_some() {
        return Ok(writeln!(stdout(), "{} has left the chain", arguments.name)?);
    }
    // A restart cannot repair a wrong configuration or key, so these fail before anything starts.
    for &node in &nodes {
        let role = deployment
            .topology
            .get_role(node)
            .expect("a host lists no retired process");
        NodeSetup::load(&deployment.get_config_path(node), role.into())?;
    }
    let supervisor = Arc::new(Supervisor::new(
        deployment,
        &nodes,
        SupervisorOptions::default(),
    )?);
    supervisor.start_all()?;
    let weak_supervisor = Arc::downgrade(&supervisor);
    thread::spawn(move || {
        (hangups.forever()).try_for_each(|_| weak_supervisor.upgrade()?.reload_certificates().ok())
    });
    let output = SupervisorOutput::start()?;
    output.print_status(format_args!("started {} processes", nodes.len()));
    supervisor.supervise(&should_stop, |event| {
        match event {
            SupervisorEvent::Ready => output.print_status("ready"),
            SupervisorEvent::Left(name) => {
                output.print_status(format_args!("{name} has left the chain"))
            }
            SupervisorEvent::Failed(failure) => output.print_failure(failure),
        }
        Ok(())
    })?;
    supervisor.stop_all()
}

/// A supervisor's output. A closed, full or blocked one does not delay restarts or a stop.
pub struct SupervisorOutput {
    status: Arc<OutputQueue>,
    failures: Arc<OutputQueue>,
}

impl SupervisorOutput {
    pub fn start() -> Result<Self> {
        let report_dropped =
            |count| print_warning(format_args!("{count} output lines were dropped"));
        Ok(Self {
            status: OutputQueue::start(stdout(), report_dropped)?,
            failures: OutputQueue::start(stderr(), report_dropped)?,
        })
    }

    pub fn print_status(&self, line: impl Display) {
        self.status.push_line(format!("{line}\n"));
    }

    pub fn print_failure(&self, line: impl Display) {
        self.failures.push_line(format!("{line}\n"));
    }
}

impl Drop for SupervisorOutput {
    fn drop(&mut self) {
        self.status.wait_until_written();
        self.failures.wait_until_written();
    }
}

/// Returns a flag that SIGINT and SIGTERM set.
pub fn register_stop_signals() -> Result<Arc<AtomicBool>> {
    let should_stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, should_stop.clone())?;
    }
    Ok(should_stop)
}

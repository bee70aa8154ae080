//! One supervised operating-system process, across its incarnations.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{Child, Command, ExitStatus},
    sync::{LazyLock, mpsc},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};

use crate::ProcessUsage;

const MIN_RESTART_DELAY: Duration = Duration::from_millis(100);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(10);

/// An incarnation that ran this long resets the restart delay.
const STABLE_UPTIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Process {
    running: Option<(Child, Instant)>,
    past_usage: ProcessUsage,
    restart_delay: Duration,
    /// When to restart a process that exited by itself.
    pub restart_at: Option<Instant>,
}

impl Process {
    pub fn get_pid(&self) -> Option<u32> {
        self.running.as_ref().map(|(child, _)| child.id())
    }

    /// Starts `command` in its own process group, so that a terminal's SIGINT reaches only the supervisor.
    pub fn start(&mut self, mut command: Command, pinned_cpus: &[usize]) -> io::Result<()> {
        command.process_group(0);
        confine_child(&mut command, pinned_cpus)?;
        self.running = Some((spawn_from_permanent_thread(command)?, Instant::now()));
        self.restart_at = None;
        Ok(())
    }

    /// Signals the process, if it runs. It is not yet reaped, so its pid cannot belong to another.
    pub fn send_signal(&mut self, signal: Signal) -> io::Result<()> {
        // The kernel forgets the peak resident set when the process exits.
        self.past_usage.peak_rss_bytes = self.get_usage().peak_rss_bytes;
        match &self.running {
            Some((child, _)) => Ok(rustix::process::kill_process(
                Pid::from_child(child),
                signal,
            )?),
            None => Ok(()),
        }
    }

    /// Kills the process, waits for its end and cancels any restart.
    pub fn kill(&mut self) -> io::Result<()> {
        self.restart_at = None;
        self.send_signal(Signal::KILL)?;
        self.reap(WaitIdOptions::empty()).map(drop)
    }

    /// Reaps the process if it has exited.
    pub fn poll_exit(&mut self) -> io::Result<Option<ExitStatus>> {
        self.reap(WaitIdOptions::NOHANG)
    }

    /// Schedules a restart with exponential back-off, and returns the delay.
    pub fn schedule_restart(&mut self) -> Duration {
        self.restart_delay = (self.restart_delay * 2).clamp(MIN_RESTART_DELAY, MAX_RESTART_DELAY);
        self.restart_at = Some(Instant::now() + self.restart_delay);
        self.restart_delay
    }

    pub fn get_usage(&self) -> ProcessUsage {
        self.past_usage
            .combine(self.get_pid().map(ProcessUsage::read).unwrap_or_default())
    }

    fn reap(&mut self, options: WaitIdOptions) -> io::Result<Option<ExitStatus>> {
        let Some((child, started_at)) = &mut self.running else {
            return Ok(None);
        };
        // NOWAIT leaves a zombie, whose CPU time can still be read.
        let options = options | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        let wait = || rustix::process::waitid(WaitId::Pid(Pid::from_child(child)), options);
        if rustix::io::retry_on_intr(wait)?.is_none() {
            return Ok(None);
        }
        self.past_usage = self.past_usage.combine(ProcessUsage::read(child.id()));
        if started_at.elapsed() >= STABLE_UPTIME {
            self.restart_delay = Duration::ZERO;
        }
        let status = child.wait()?;
        self.running = None;
        Ok(Some(status))
    }
}

/// Linux sends the parent-death signal when the spawning *thread* ends, so that thread never does.
fn spawn_from_permanent_thread(command: Command) -> io::Result<Child> {
    type Request = (Command, mpsc::SyncSender<io::Result<Child>>);
    static REQUESTS: LazyLock<mpsc::SyncSender<Request>> = LazyLock::new(|| {
        let (sender, requests) = mpsc::sync_channel::<Request>(0);
        thread::spawn(move || {
            for (mut command, reply) in requests {
                let _ = reply.send(command.spawn());
            }
        });
        sender
    });
    let (reply, result) = mpsc::sync_channel(1);
    REQUESTS
        .send((command, reply))
        .map_err(|_| io::Error::other("the spawning thread has ended"))?;
    result.recv().map_err(io::Error::other)?
}

/// Makes the child die with this process, and restricts it to `pinned_cpus` unless that is empty.
#[cfg(target_os = "linux")]
fn confine_child(command: &mut Command, pinned_cpus: &[usize]) -> io::Result<()> {
    use rustix::thread::{CpuSet, sched_setaffinity};

    let mut cpu_set = CpuSet::new();
    for &cpu in pinned_cpus {
        if cpu >= CpuSet::MAX_CPU {
            return Err(io::Error::other(format!(
                "CPU {cpu} is not below {}",
                CpuSet::MAX_CPU
            )));
        }
        cpu_set.set(cpu);
    }
    let (is_pinned, parent) = (!pinned_cpus.is_empty(), rustix::process::getpid());
    let confine = move || {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        if rustix::process::getppid() != Some(parent) {
            return Err(rustix::io::Errno::SRCH.into());
        }
        if is_pinned {
            sched_setaffinity(None, &cpu_set)?;
        }
        Ok(())
    };
    // SAFETY: the closure makes only system calls; it neither allocates nor takes a lock.
    unsafe { command.pre_exec(confine) };
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn confine_child(_: &mut Command, pinned_cpus: &[usize]) -> io::Result<()> {
    match pinned_cpus {
        [] => Ok(()),
        _ => Err(io::Error::other("CPU pinning requires Linux")),
    }
}

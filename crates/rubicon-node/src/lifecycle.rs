//! What every role does around its service: the admin port, signals, and waiting out a full disk.

use std::{
    env, io,
    os::unix::process::CommandExt,
    process::Command,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use anyhow::{Result, bail};
use futures::future::BoxFuture;
use rubicon_listener::Acceptor;
use rubicon_store::StoreError;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::{
    EpochEnded,
    admin::{Admin, serve_admin},
    node_control::NodeControl,
    ports::reload_certificate,
    telemetry::flush_logs,
};

const DISK_POLL_INTERVAL: Duration = Duration::from_millis(500);
const PANIC_REPORT_TIMEOUT: Duration = Duration::from_secs(3);

/// Held during `execve`, in which Linux refuses to create threads with `EAGAIN`.
static EXEC_LOCK: Mutex<()> = Mutex::new(());

/// Orders the reloads of the certificate, so that the last one reads the newest files.
static RELOAD_LOCK: Mutex<()> = Mutex::new(());

/// Fails with the reason that a process is not ready.
pub(crate) type ReadinessCheck = Arc<dyn Fn() -> Result<(), String> + Send + Sync>;

/// A started role.
pub struct Service {
    flush: Option<BoxFuture<'static, ()>>,
    pub(crate) node: Option<Arc<dyn NodeControl>>,
    pub(crate) api: Option<Acceptor>,
    check_readiness: ReadinessCheck,
    task: BoxFuture<'static, Result<()>>,
}

impl Service {
    /// A role that serves until `task` ends. `check_readiness` fails with the reason that it is not ready.
    pub fn new(
        task: impl Future<Output = Result<()>> + Send + 'static,
        check_readiness: impl Fn() -> Result<(), String> + Send + Sync + 'static,
    ) -> Self {
        Self {
            flush: None,
            node: None,
            api: None,
            check_readiness: Arc::new(check_readiness),
            task: Box::pin(task),
        }
    }

    /// Adds the API port, whose open requests are answered before the process stops.
    #[must_use]
    pub fn with_api(mut self, api: Acceptor) -> Self {
        self.api = Some(api);
        self
    }

    /// Adds `flush`, which makes the role's buffered work durable before the process stops.
    #[must_use]
    pub fn with_flush(mut self, flush: impl Future<Output = ()> + Send + 'static) -> Self {
        self.flush = Some(Box::pin(flush));
        self
    }
}

struct Signals {
    interrupt: Signal,
    terminate: Signal,
    hangup: Signal,
}

impl Signals {
    fn register() -> Result<Self> {
        Ok(Self {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
            hangup: signal(SignalKind::hangup())?,
        })
    }

    /// Returns at SIGINT or SIGTERM. Until then, SIGHUP reloads the certificate of `api`.
    async fn wait_for_stop(&mut self, api: Option<&Acceptor>) {
        loop {
            tokio::select! {
                _ = self.interrupt.recv() => return,
                _ = self.terminate.recv() => return,
                _ = self.hangup.recv() => {
                    // The files may be on a stalled file system.
                    let api = api.cloned();
                    tokio::task::spawn_blocking(move || {
                        let _lock = RELOAD_LOCK.lock();
                        reload_certificate(api.as_ref());
                    });
                }
            }
        }
    }
}

/// Makes a panic end the process, and an early SIGHUP not, and raises its open-file limit.
pub(crate) fn prepare_process() -> Result<()> {
    // An application's build may unwind, and the node would then go on without the failed task.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // A successful `execve` ends this thread here, whichever library has panicked.
        drop(EXEC_LOCK.lock());
        // The report blocks for as long as standard error does.
        let _ = thread::Builder::new().spawn(|| {
            thread::sleep(PANIC_REPORT_TIMEOUT);
            std::process::abort();
        });
        flush_logs();
        report_panic(panic);
        std::process::abort();
    }));
    signal_hook::flag::register(signal_hook::consts::SIGHUP, Arc::default())?;
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // macOS refuses an unlimited value. Ports adapt their connection limit to what is in force.
    let _ = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    );
    Ok(())
}

/// Runs `start` once the disk has space, and then its service until that ends or a signal stops it.
///
/// After a failed write, only recovery from the disk gives a known state. So if the service fails
/// because the disk is or was full, the process starts again, and waits here.
pub(crate) async fn run_service(
    admin: Admin,
    start: impl Future<Output = Result<Service>>,
) -> Result<()> {
    let mut signals = Signals::register()?;
    if let Err(reason) = admin.check_disk_space().await {
        tracing::error!(reason, "waiting for disk space");
        tokio::select! {
            result = serve_admin(admin.clone()) => return result,
            () = signals.wait_for_stop(None) => return Ok(()),
            () = wait_for_disk_space(&admin) => {}
        }
    }
    let result = async { serve_until_stopped(start.await?, admin.clone(), signals).await }.await;
    if result.as_ref().is_err_and(|error| error.is::<EpochEnded>()) {
        tracing::info!("restarting in the new epoch");
        return Err(restart_process());
    }
    if let Err(error) = &result
        && (is_storage_full(error) || admin.check_disk_space().await.is_err())
    {
        tracing::error!(error = format!("{error:#}"), "restarting after a full disk");
        // A disk with free bytes can still be out of inodes, and fail every start.
        admin.runtime.sleep(DISK_POLL_INTERVAL).await;
        return Err(restart_process());
    }
    if let Some(node) = result? {
        tokio::select! {
            result = node.store().close() => result?,
            // The next start recovers as after a crash.
            reason = admin.disk.wait_for_stall() => bail!("stopped without a last sync: {reason}"),
        }
    }
    tracing::info!("stopped");
    Ok(())
}

/// A background write may report its error only after the disk has space again.
fn is_storage_full(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| {
        let io_error = match cause.downcast_ref() {
            Some(StoreError::Io { cause, .. }) => Some(&**cause),
            _ => cause.downcast_ref::<io::Error>(),
        };
        matches!(
            io_error.map(io::Error::kind),
            Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
        )
    })
}

/// Replaces this process with a new run of the same command. It returns only if that fails.
pub(crate) fn restart_process() -> anyhow::Error {
    flush_logs();
    let _lock = EXEC_LOCK.lock();
    let error = match env::current_exe() {
        Ok(executable) => Command::new(executable).args(env::args_os().skip(1)).exec(),
        Err(error) => error,
    };
    anyhow::Error::new(error).context("cannot restart the process")
}

/// Returns the service's node, if it has one, after a signal and the drain of its API.
async fn serve_until_stopped(
    service: Service,
    admin: Admin,
    mut signals: Signals,
) -> Result<Option<Arc<dyn NodeControl>>> {
    let Service {
        flush,
        node,
        api,
        check_readiness,
        task,
    } = service;
    tracing::info!(name = admin.setup.config.name, chain_id = %admin.chain_id, "started");
    let admin_server = serve_admin(Admin {
        node: node.clone(),
        api: api.clone(),
        check_role: check_readiness,
        ..admin
    });
    let drain = async {
        signals.wait_for_stop(api.as_ref()).await;
        if let Some(api) = &api {
            tracing::info!("answering open requests before stopping");
            api.drain_requests().await;
        }
        if let Some(flush) = flush {
            flush.await;
        }
    };
    tokio::select! {
        result = tokio::spawn(task) => result??,
        result = admin_server => result?,
        () = drain => {}
    }
    Ok(node)
}

async fn wait_for_disk_space(admin: &Admin) {
    while admin.check_disk_space().await.is_err() {
        admin.runtime.sleep(DISK_POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rustix::io::Errno;

    use super::*;

    #[test]
    fn full_disk_is_recognized_from_the_cause_of_an_error() {
        let wrap_error = |errno: Errno| anyhow::Error::new(io::Error::from(errno)).context("flush");
        assert!(is_storage_full(&wrap_error(Errno::NOSPC)));
        assert!(!is_storage_full(&wrap_error(Errno::IO)));
    }

    #[test]
    fn full_disk_is_recognized_in_a_store_error() {
        for (errno, expected) in [
            (Errno::NOSPC, true),
            (Errno::DQUOT, true),
            (Errno::IO, false),
        ] {
            let error = anyhow::Error::new(StoreError::Io {
                operation: "create",
                file_name: "log".into(),
                cause: Arc::new(errno.into()),
            });
            assert_eq!(
                is_storage_full(&error.context("the store failed")),
                expected
            );
        }
    }

    /// The test runs itself as a child process, which counts its restarts in a file's length.
    #[test]
    fn restart_survives_threads_that_spawn_threads() {
        const COUNTER_VARIABLE: &str = "RUBICON_TEST_RESTART_COUNTER";
        const RESTART_COUNT: usize = 30;
        let Some(path) = env::var_os(COUNTER_VARIABLE) else {
            let counter = tempfile::NamedTempFile::new().unwrap();
            let output = Command::new(env::current_exe().unwrap())
                .arg("restart_survives_threads_that_spawn_threads")
                .env(COUNTER_VARIABLE, counter.path())
                .output()
                .unwrap();
            assert!(output.status.success(), "{output:?}");
            return assert_eq!(fs::read(counter.path()).unwrap().len(), RESTART_COUNT);
        };
        let restart_count = fs::read(&path).unwrap().len();
        if restart_count < RESTART_COUNT {
            fs::write(&path, vec![0; restart_count + 1]).unwrap();
            prepare_process().unwrap();
            for _ in 0..4 {
                thread::spawn(|| while thread::spawn(|| {}).join().is_ok() {});
            }
            thread::sleep(Duration::from_millis(2));
            panic!("{:#}", restart_process());
        }
    }
}

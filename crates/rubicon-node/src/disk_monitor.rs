//! Reports a full or stalled disk, without waiting for it.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rubicon_store::Disk;

use crate::{
    disk_calls::{PendingCalls, Tracked},
    files::measure_directory_bytes,
};

/// A process does not start writing with less free space than this.
const MIN_FREE_BYTES: u64 = 32 << 20;
/// A disk is stalled once a call has not returned for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// After this long, a measurement's previous value stands in for it.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_millis(500);

/// The size of a file system, and the part that this process may still use.
#[derive(Clone, Copy)]
pub(crate) struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

/// The disk of a process's storage directory.
#[derive(Clone)]
pub(crate) struct DiskMonitor {
    directory: PathBuf,
    calls: Arc<PendingCalls>,
    space: Measurement<Option<DiskSpace>>,
    directory_bytes: Measurement<u64>,
}

impl DiskMonitor {
    pub fn new(directory: &Path) -> Self {
        Self {
            directory: directory.to_owned(),
            calls: Arc::default(),
            space: Measurement::default(),
            directory_bytes: Measurement::default(),
        }
    }

    /// Returns `disk`, with its calls subject to [`Self::check_stall`].
    pub fn wrap_disk(&self, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(Tracked {
            inner: disk,
            calls: self.calls.clone(),
        })
    }

    /// Measures the file system of the directory, or of its nearest ancestor that exists.
    pub async fn measure_space(&self) -> Option<DiskSpace> {
        let (directory, calls) = (self.directory.clone(), self.calls.clone());
        let measure = move || {
            let directory = std::path::absolute(directory).ok()?;
            let statistics = (directory.ancestors()).find_map(|path| {
                calls
                    .track_call("statvfs", || rustix::fs::statvfs(path))
                    .ok()
            })?;
            Some(DiskSpace {
                free_bytes: statistics.f_bavail * statistics.f_frsize,
                total_bytes: statistics.f_blocks * statistics.f_frsize,
            })
        };
        self.space.refresh_value(measure).await
    }

    /// The total length of the directory's files.
    pub async fn measure_directory_bytes(&self) -> u64 {
        let directory = self.directory.clone();
        (self
            .directory_bytes
            .refresh_value(move || measure_directory_bytes(&directory)))
        .await
    }

    /// Fails, with the reason, if the file system is full.
    pub async fn check_space(&self) -> Result<(), String> {
        match self.measure_space().await {
            Some(space) if space.free_bytes < MIN_FREE_BYTES.min(space.total_bytes) => {
                Err(format!(
                    "the disk is full: {} has {} MiB free, and needs {} MiB",
                    self.directory.display(),
                    space.free_bytes >> 20,
                    MIN_FREE_BYTES >> 20
                ))
            }
            _ => Ok(()),
        }
    }

    /// The age of the oldest call that has not returned, or zero.
    pub fn get_oldest_call_age(&self) -> Duration {
        (self.calls.get_oldest_call()).map_or(Duration::ZERO, |(_, age)| age)
    }

    /// Fails, with the reason, if the disk is stalled.
    pub fn check_stall(&self) -> Result<(), String> {
        match self.calls.get_oldest_call() {
            Some((name, age)) if age > STALL_TIMEOUT => Err(format!(
                "the disk is stalled: {name} in {} has not returned for {} s",
                self.directory.display(),
                age.as_secs()
            )),
            _ => Ok(()),
        }
    }

    /// Returns the reason once the disk is stalled.
    pub async fn wait_for_stall(&self) -> String {
        loop {
            match self.check_stall() {
                Ok(()) => tokio::time::sleep(STALL_POLL_INTERVAL).await,
                Err(reason) => return reason,
            }
        }
    }

    /// Logs the start and the end of each stall.
    pub async fn log_stalls(self) {
        loop {
            let reason = self.wait_for_stall().await;
            tracing::error!(reason, "not ready until the disk responds");
            while self.check_stall().is_err() {
                tokio::time::sleep(STALL_POLL_INTERVAL).await;
            }
            tracing::info!("the disk responds again");
        }
    }
}

/// A value whose measurement can block indefinitely, and so occupies at most one thread.
#[derive(Clone, Default)]
struct Measurement<T> {
    last_value: Arc<Mutex<T>>,
    thread_lock: Arc<tokio::sync::Mutex<()>>,
}

impl<T: Copy + Send + 'static> Measurement<T> {
    /// Returns the result of `measure`, or the previous one after [`MEASUREMENT_TIMEOUT`].
    async fn refresh_value(&self, measure: impl FnOnce() -> T + Send + 'static) -> T {
        let last_value = self.last_value.clone();
        let refresh = async {
            let guard = self.thread_lock.clone().lock_owned().await;
            let store_value = move || {
                let value = measure();
                *last_value.lock() = value;
                drop(guard);
            };
            tokio::task::spawn_blocking(store_value).await
        };
        let _ = tokio::time::timeout(MEASUREMENT_TIMEOUT, refresh).await;
        *self.last_value.lock()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn blocked_measurement_gives_the_previous_value_and_starts_no_second_thread() {
        let measurement = Measurement::<u64>::default();
        while measurement.refresh_value(|| 1).await != 1 {}
        let (sender, receiver) = mpsc::channel();
        assert_eq!(
            measurement
                .refresh_value(move || receiver.recv().unwrap())
                .await,
            1
        );
        assert_eq!(measurement.refresh_value(|| 3).await, 1);
        sender.send(2).unwrap();
        drop(measurement.thread_lock.lock().await);
        assert_eq!(*measurement.last_value.lock(), 2);
    }
}

//! The commonware runtime traits that the engine needs, on top of [`Runtime`].
//!
//! The storage discards every write: the validator's journal replaces the engine's, which syncs
//! after each step and panics on damage. See `journal/decisions/consensus/consensus-vote-durability.md`.

use std::{
    convert::Infallible,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{
    Blob, BlobVersion, Clock, Error, Handle, IoBufs, IoBufsMut, Metrics, Name, ReadOptions,
    Spawner, Storage, Supervisor, WriteOptions,
    signal::{Signal, Signaler},
    telemetry::metrics::{Metric, Registered},
};
use rand::{TryCryptoRng, TryRng};
use rubicon_runtime::Runtime;
use tokio::sync::oneshot;

#[derive(Clone)]
pub(super) struct EngineContext {
    runtime: Runtime,
    label: &'static str,
    /// Never signals: the engine ends with the task scope of `runtime`.
    shutdown: Arc<(Signaler, Signal)>,
}

impl EngineContext {
    pub fn new(runtime: Runtime) -> Self {
        Self {
            runtime,
            label: "simplex",
            shutdown: Arc::new(Signaler::new()),
        }
    }
}

impl Supervisor for EngineContext {
    fn name(&self) -> Name {
        Name {
            label: self.label.into(),
            attributes: Vec::new(),
        }
    }

    fn child(&self, label: &'static str) -> Self {
        Self {
            label,
            ..self.clone()
        }
    }

    fn with_attribute(self, _: &'static str, _: impl std::fmt::Display) -> Self {
        self
    }
}

impl Spawner for EngineContext {
    fn shared(self, _: bool) -> Self {
        self
    }

    fn dedicated(self) -> Self {
        self
    }

    fn spawn<F, Fut, T>(self, create_task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        let task = create_task(self.clone());
        (self.runtime).spawn(self.label, async move { drop(sender.send(Ok(task.await))) });
        Handle::from_receiver(receiver)
    }

    async fn stop(self, _: i32, _: Option<Duration>) -> Result<(), Error> {
        Err(Error::Closed)
    }

    fn stopped(&self) -> Signal {
        self.shutdown.1.clone()
    }
}

impl Metrics for EngineContext {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        _: N,
        _: H,
        metric: M,
    ) -> Registered<M> {
        Registered::detached(metric)
    }

    fn encode(&self) -> String {
        String::new()
    }
}

/// The engine uses time only for timeouts, so this is the monotonic clock.
impl Clock for EngineContext {
    fn current(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_micros(self.runtime.monotonic_us().since_origin())
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.runtime.sleep(duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}

impl governor::clock::Clock for EngineContext {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for EngineContext {}

impl TryRng for EngineContext {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self.runtime.random_u64() as u32)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(self.runtime.random_u64())
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        for chunk in destination.chunks_mut(8) {
            chunk.copy_from_slice(&self.runtime.random_u64().to_le_bytes()[..chunk.len()]);
        }
        Ok(())
    }
}

impl TryCryptoRng for EngineContext {}

impl Storage for EngineContext {
    type Blob = DiscardingBlob;

    async fn open_versioned(
        &self,
        _: &str,
        _: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(DiscardingBlob, u64, BlobVersion), Error> {
        Ok((DiscardingBlob, 0, *versions.end()))
    }

    async fn remove(&self, _: &str, _: Option<&[u8]>) -> Result<(), Error> {
        Ok(())
    }

    async fn scan(&self, _: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(Vec::new())
    }
}

/// The engine reads only the blobs that exist at its start, and none do.
pub(super) struct DiscardingBlob;

impl Blob for DiscardingBlob {
    async fn read_at_buf(
        &self,
        _: u64,
        _: usize,
        _: impl Into<IoBufsMut> + Send,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        Err(Error::ReadFailed)
    }

    async fn read_at(&self, _: u64, _: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        Err(Error::ReadFailed)
    }

    async fn write_at(
        &self,
        _: u64,
        _: impl Into<IoBufs> + Send,
        _: WriteOptions,
    ) -> Result<(), Error> {
        Ok(())
    }

    async fn resize(&self, _: u64) -> Result<(), Error> {
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(Ok(()))
    }
}

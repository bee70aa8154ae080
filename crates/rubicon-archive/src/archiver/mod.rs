//! The archiver role. It has no state outside the archive.

mod buffer;
mod writer;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rubicon_engine::Application;
use rubicon_network::{Channel, Network};
use rubicon_runtime::Runtime;
use rubicon_types::{Genesis, Role, ShardId, ShardSet, Topology, encode};
use tokio::sync::watch;

use crate::{
    Archive, ArchiveError, History, Result, history::FAILURE_DELAY, import::IMPORT_EPOCH,
    protocol::ArchiveProgress, remote::serve_objects,
};
use writer::EpochWriter;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An acknowledgement is repeated this often, for replicas that missed it or have restarted.
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_secs(2);
/// An archiver that has fetched no block within this many master blocks of the tip is not ready.
const MAX_READY_LAG_BLOCKS: u64 = 100;

/// Returns a shard's opening snapshot, if this machine has it. May block.
pub type OpeningStateLoader = Arc<dyn Fn(ShardId) -> Option<Bytes> + Send + Sync>;

/// A running archiver. Cloning is cheap.
#[derive(Clone)]
pub struct Archiver<A> {
    runtime: Runtime,
    network: Network,
    topology: Arc<Topology>,
    history: History<A>,
    shards: ShardSet,
    load_opening_state: OpeningStateLoader,
    status: watch::Sender<Status>,
}

#[derive(Default)]
struct Status {
    /// What the archive holds; `None` until it has been read.
    progress: Option<ArchiveProgress>,
    fetched_height: u64,
    tip_height: u64,
    /// The failure since the archive last grew.
    failure: Option<ArchiveError>,
    should_stop: bool,
    has_stopped: bool,
}

impl<A: Application> Archiver<A> {
    /// Starts to archive the shards that `topology` assigns to the local process of `network`.
    pub fn start(
        application: A,
        runtime: Runtime,
        network: Network,
        genesis: Arc<Genesis>,
        topology: Arc<Topology>,
        archive: Archive,
        load_opening_state: OpeningStateLoader,
    ) -> Self {
        runtime.spawn(
            "archive_server",
            serve_objects(archive.clone(), network.clone(), topology.clone()),
        );
        metrics::counter!("rubicon_archiver_lost_blocks_total").increment(0);
        let archiver = Self {
            shards: topology.list_archived_shards(network.local_id(), genesis.shard_count()),
            history: History::new(
                application,
                runtime.clone(),
                network.clone(),
                genesis,
                topology.clone(),
                Some(archive),
            ),
            runtime: runtime.clone(),
            network,
            topology,
            load_opening_state,
            status: watch::Sender::default(),
        };
        runtime.spawn("archiver", archiver.clone().archive_chain());
        runtime.spawn("archiver_status", archiver.clone().report_status());
        archiver
    }

    /// Returns the reason why the archive does not keep up with the chain, if there is one.
    pub fn check_readiness(&self) -> Result<(), String> {
        let status = self.status.borrow();
        match (
            &status.failure,
            status.tip_height.saturating_sub(status.fetched_height),
        ) {
            (Some(error), _) => Err(error.to_string()),
            _ if status.progress.is_none() => {
                Err("the archiver has not opened the archive yet".into())
            }
            (_, lag) if lag > MAX_READY_LAG_BLOCKS => {
                Err(format!("the archiver is {lag} master blocks behind"))
            }
            _ => Ok(()),
        }
    }

    /// Writes the buffered blocks, and archives no more.
    pub async fn stop(&self) {
        self.status.send_modify(|status| status.should_stop = true);
        let _ = self
            .status
            .subscribe()
            .wait_for(|status| status.has_stopped)
            .await;
    }

    async fn archive_chain(self) {
        while !self.status.borrow().should_stop {
            let Err(error) = self.archive_epoch().await else {
                continue;
            };
            self.status
                .send_modify(|status| status.failure = Some(error.clone()));
            if let ArchiveError::Conflict(_) = error {
                metrics::gauge!("rubicon_master_fork_detected").set(1.0);
                tracing::error!(%error, "the archiver has halted until a recovery starts a new epoch");
                self.wait_for_epoch(self.history.verifier().latest_epoch().number() + 1)
                    .await;
                metrics::gauge!("rubicon_master_fork_detected").set(0.0);
            } else {
                error.report_failure();
                self.runtime.sleep(FAILURE_DELAY).await;
            }
        }
        self.status.send_modify(|status| status.has_stopped = true);
    }

    async fn archive_epoch(&self) -> Result<()> {
        match self.wait_for_epoch(IMPORT_EPOCH + 1).await {
            true => EpochWriter::resume(self).await?.follow_chain().await,
            false => Ok(()),
        }
    }

    /// Waits until [`Self::report_status`] has learned of `epoch`. Returns `false` if told to stop.
    async fn wait_for_epoch(&self, epoch: u32) -> bool {
        while !self.status.borrow().should_stop {
            if self.history.verifier().latest_epoch().number() >= epoch {
                return true;
            }
            self.runtime.sleep(POLL_INTERVAL).await;
        }
        false
    }

    async fn report_status(self) {
        loop {
            let tip_height = self.history.fetch_master_height().await;
            self.status.send_modify(|status| {
                status.tip_height = tip_height.unwrap_or(status.tip_height);
                let lag = status.tip_height.saturating_sub(status.fetched_height);
                metrics::gauge!("rubicon_archiver_lag_blocks").set(lag as f64);
            });
            self.send_acknowledgement();
            self.runtime.sleep(ACKNOWLEDGEMENT_INTERVAL).await;
        }
    }

    /// Acknowledges `progress`, which must be durable.
    fn publish_progress(&self, progress: &ArchiveProgress) {
        metrics::gauge!("rubicon_archiver_master_height").set(progress.master_height as f64);
        self.status.send_modify(|status| {
            if status.progress.replace(progress.clone()).as_ref() != Some(progress) {
                status.failure = None;
            }
            status.fetched_height = progress.master_height;
        });
        self.send_acknowledgement();
    }

    fn send_acknowledgement(&self) {
        let Some(payload) = self
            .status
            .borrow()
            .progress
            .as_ref()
            .map(|progress| Bytes::from(encode(progress)))
        else {
            return;
        };
        for (node, entry) in self.topology.iter() {
            if matches!(entry.role, Role::Collator { .. } | Role::Verifier { .. }) {
                self.network
                    .send(node, Channel::ArchiveProgress, payload.clone());
            }
        }
    }

    fn get_name(&self) -> &str {
        &self.topology.nodes[self.network.local_id().index()].name
    }
}

//! The archiver role. It has no state outside the archive.
//!
//! | Module | Job |
//! |---|---|
//! | `writer`, `buffer` | Append new blocks, and move the marker |
//! | `scrubber`, `scrub_pacing` | Read stored blocks back, and refill missing or damaged ones |
//! | `other_copies` | Refills the blocks that the replicas have pruned |
//! | `migration_gaps` | Tells a loss from a block that release 0.3.0 had pruned |
//! | `recoveries` | Hides the archived blocks that a recovery has abandoned |
//! | `witness` | Shows validators the newest block, and learns of a fork from them |
//! | `status` | Readiness |
//!
//! The marker is read back before each acknowledgement. If it is gone or older, the storage was
//! lost or rolled back: the acknowledgement is retracted, and the writer resumes from what is left.

mod buffer;
mod migration_gaps;
mod other_copies;
mod recoveries;
mod scrub_pacing;
mod scrubber;
mod status;
mod witness;
mod writer;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rubicon_engine::Application;
use rubicon_network::{Channel, Network};
use rubicon_runtime::Runtime;
use rubicon_types::{Genesis, Role, ShardSet, Topology, encode};
use tokio::sync::{Mutex, MutexGuard, watch};

use crate::{
    Archive, ArchiveError, History, OpeningStateLoader, Result, Witness,
    history::FAILURE_DELAY,
    legacy::IMPORT_EPOCH,
    protocol::{ArchiveProgress, ArchiverReport, ShardProgress},
    remote::serve_objects,
};
use scrub_pacing::Scope;
use scrubber::scrub_archive;
use status::Status;
use writer::EpochWriter;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An acknowledgement is repeated this often, for replicas that missed it or have restarted.
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_secs(2);
/// Storage that does not return the marker within this time is unavailable.
const MARKER_TIMEOUT: Duration = Duration::from_secs(10);
/// Lets the process exit within 5 s of SIGTERM.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

/// A running archiver. Cloning is cheap.
#[derive(Clone)]
pub struct Archiver<A> {
    runtime: Runtime,
    network: Network,
    topology: Arc<Topology>,
    history: History<A>,
    witness: Witness,
    shards: ShardSet,
    load_opening_state: OpeningStateLoader,
    status: watch::Sender<Status>,
    /// Held while the stored marker may differ from [`Status::progress`].
    marker_lock: Arc<Mutex<()>>,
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
        metrics::counter!("rubicon_archiver_repairs_total").increment(0);
        let history = History::new(
            application,
            runtime.clone(),
            network.clone(),
            genesis.clone(),
            topology.clone(),
            Some(archive),
        );
        let archiver = Self {
            shards: topology.list_archived_shards(network.local_id(), genesis.shard_count()),
            witness: history.start_witness(),
            status: watch::Sender::new(Status::new(!history.list_other_copies().is_empty())),
            history,
            runtime: runtime.clone(),
            network,
            topology,
            load_opening_state,
            marker_lock: Arc::default(),
        };
        runtime.spawn("archiver", archiver.clone().archive_chain());
        runtime.spawn("archiver_status", archiver.clone().report_status());
        runtime.spawn("archiver_marker", archiver.clone().watch_marker());
        runtime.spawn("archiver_reports", archiver.clone().serve_reports());
        let history = archiver.history.clone();
        runtime.spawn("archiver_members", async move {
            match history.follow_members().await {}
        });
        let missing = (archiver.status.borrow().has_other_copy).then_some(Scope::Missing);
        for scope in [Scope::Held, Scope::Pruned, Scope::Snapshots]
            .into_iter()
            .chain(missing)
        {
            runtime.spawn("archive_scrubber", scrub_archive(archiver.clone(), scope));
        }
        archiver
    }

    /// Returns the reason why the archive does not keep up with the chain, if there is one.
    pub fn check_readiness(&self) -> Result<(), String> {
        self.status.borrow().check_readiness()
    }

    /// Writes the buffered blocks, and archives no more. It gives up after a timeout, since the
    /// replicas keep every block that is not acknowledged.
    pub async fn stop(&self) {
        self.status.send_modify(|status| status.should_stop = true);
        let mut status = self.status.subscribe();
        let wait = async { status.wait_for(|status| status.has_stopped).await.is_ok() };
        if self.runtime.timeout(STOP_TIMEOUT, wait).await.is_none() {
            tracing::warn!(
                ?STOP_TIMEOUT,
                "the archiver stops without writing its buffer"
            );
        }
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
                self.wait_for_restart_epoch(
                    self.history.verifier().latest_restart_epoch().number() + 1,
                )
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
        self.load_witness().await?;
        match self.wait_for_restart_epoch(IMPORT_EPOCH + 1).await {
            true => EpochWriter::resume(self).await?.follow_chain().await,
            false => Ok(()),
        }
    }

    /// Waits until [`Self::report_status`] has learned of a restart epoch from `epoch` on.
    /// Returns `false` if told to stop.
    async fn wait_for_restart_epoch(&self, epoch: u32) -> bool {
        while !self.status.borrow().should_stop {
            if self.history.verifier().latest_restart_epoch().number() >= epoch {
                return true;
            }
            self.runtime.sleep(POLL_INTERVAL).await;
        }
        false
    }

    async fn report_status(self) {
        loop {
            let tip_height = self.history.fetch_master_height().await;
            // A validator on the same drill's data sends a valid state, but never a later one.
            let has_advanced = tip_height > Some(self.status.borrow().tip_height);
            let drill_reason = match has_advanced {
                true => None,
                false => self.history.check_last_recovery().await.err(),
            };
            if let (None, Some(reason)) = (&self.status.borrow().drill_reason, &drill_reason) {
                tracing::error!(reason, "the archive is not that of the chain");
            }
            self.status.send_modify(|status| {
                status.drill_reason = drill_reason;
                status.tip_height = tip_height.unwrap_or(status.tip_height);
                let is_ready = status.check_readiness().is_ok();
                metrics::gauge!("rubicon_archiver_ready").set(u8::from(is_ready));
                metrics::gauge!("rubicon_archiver_lag_blocks").set(status.get_lag() as f64);
                metrics::gauge!("rubicon_archiver_incomplete_heights")
                    .set(status.count_lost_heights() as f64);
            });
            self.runtime.sleep(ACKNOWLEDGEMENT_INTERVAL).await;
        }
    }

    /// Answers the indexers, which pass the reports on to clients.
    async fn serve_reports(self) {
        let mut requests = self.network.serve(Channel::ArchiverReport);
        while let Some((_, _, responder)) = requests.recv().await {
            let status = self.status.borrow();
            let report = ArchiverReport {
                master_height: status.get_archived_height(),
                incomplete_height_count: status.count_lost_heights(),
                is_ready: status.check_health().is_ok(),
            };
            responder.respond(encode(&report).into());
        }
    }

    /// Repeats the acknowledgement for as long as the storage still has the marker.
    async fn watch_marker(self) {
        while !self.status.borrow().should_stop {
            let check = async { self.check_marker().await.map(drop) };
            let result = self.runtime.timeout(MARKER_TIMEOUT, check).await;
            let result = result.unwrap_or_else(|| {
                let reason = format!("it has not answered within {MARKER_TIMEOUT:?}");
                Err(ArchiveError::Unavailable(reason))
            });
            match &result {
                Ok(()) => self.send_acknowledgement(),
                Err(error) => error.report_failure(),
            }
            self.status
                .send_modify(|status| status.outage = result.err());
            self.runtime.sleep(ACKNOWLEDGEMENT_INTERVAL).await;
        }
    }

    /// Compares the stored marker with the last one written, and returns the lock on it. If it is
    /// older or missing, this retracts the acknowledgement and clears [`Status::progress`].
    async fn check_marker(&self) -> Result<MutexGuard<'_, ()>> {
        let lock = self.marker_lock.lock().await;
        let Some(expected) = self.status.borrow().progress.clone() else {
            return Ok(lock);
        };
        let archive = self.history.archive();
        match archive.read_marker(self.get_name()).await {
            // It is higher if a write was reported as failed, but took effect.
            Ok(Some(stored))
                if (stored.epoch, stored.master_height)
                    >= (expected.epoch, expected.master_height) =>
            {
                return Ok(lock);
            }
            Ok(stored) => {
                tracing::error!(
                    stored_height = stored.map(|stored| stored.master_height),
                    expected_height = expected.master_height,
                    "the archive was lost or rolled back; refilling it from the replicas"
                );
                self.status.send_modify(|status| {
                    status.progress = None;
                    status.refill_target =
                        (status.refill_target).max((expected.epoch, expected.master_height));
                });
                self.send_acknowledgement();
            }
            // Unlike an old marker, a damaged one says nothing about the other objects.
            Err(error @ ArchiveError::Invalid { .. }) => {
                error.report_failure();
                archive.write_progress(self.get_name(), &expected).await?;
            }
            Err(error) => return Err(error),
        }
        metrics::counter!("rubicon_archiver_repairs_total").increment(1);
        Ok(lock)
    }

    /// Stores `progress` as the marker, and acknowledges it.
    async fn write_marker(
        &self,
        _lock: MutexGuard<'_, ()>,
        progress: &ArchiveProgress,
    ) -> Result<()> {
        self.store_missing_heights().await?;
        (self.history.archive())
            .write_progress(self.get_name(), progress)
            .await?;
        metrics::gauge!("rubicon_archiver_master_height").set(progress.master_height as f64);
        self.status.send_modify(|status| {
            // A recovery reuses these heights.
            status.set_lost_heights(&(progress.master_height + 1..u64::MAX), &[]);
            if status.progress.replace(progress.clone()).as_ref() != Some(progress) {
                status.failure = None;
            }
            status.fetched_height = progress.master_height;
        });
        self.send_acknowledgement();
        Ok(())
    }

    /// While blocks are missing or unreadable, it acknowledges none, so that replicas stop pruning.
    fn send_acknowledgement(&self) {
        let status = self.status.borrow();
        let payload = Bytes::from(match &status.progress {
            Some(progress) if !status.has_doubtful_blocks() => encode(progress),
            None if status.refill_target == (0, 0) => return,
            _ => encode(&ArchiveProgress {
                epoch: self.history.verifier().latest_restart_epoch().number(),
                shards: (self.shards.iter())
                    .map(|shard| (shard, ShardProgress::default()))
                    .collect(),
                ..ArchiveProgress::default()
            }),
        });
        for (node, entry, _) in self.network.get_topology().iter_all() {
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

//! The archivers of a random scenario, and the faults of their archive.

use std::fs;

use rubicon_archive::Archiver;
use rubicon_ledger::PaymentsApplication;

use crate::{ArchiveDirectory, ChainParameters, Cluster};

/// The documented interval between two checks of the blocks that replicas hold, and one check.
const SCRUB_TIMEOUT_MS: u64 = 10_000 + 5_000;
/// The documented bound for a validator that lost its disk, which a refill may wait for.
const REFILL_TIMEOUT_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug)]
enum ArchiveFault {
    KillArchiver,
    Outage,
    Wipe,
    RollBack,
    DeleteObject,
    FlipBit,
}

pub(crate) struct RandomArchive {
    directory: ArchiveDirectory,
    archivers: Vec<Archiver<PaymentsApplication>>,
}

impl RandomArchive {
    /// Starts the topology's archivers, if it has any, and returns after their last fault.
    pub async fn run_with_faults(cluster: &Cluster) -> Option<Self> {
        use ArchiveFault::{DeleteObject, FlipBit, KillArchiver, Outage, RollBack, Wipe};
        let last_index = cluster
            .chain
            .topology
            .list_archivers()
            .len()
            .checked_sub(1)?;
        let directory = ArchiveDirectory::new();
        let mut archive = Self {
            archivers: (0..=last_index)
                .map(|index| directory.start_archiver(cluster, index))
                .collect(),
            directory,
        };
        let mut faults = vec![KillArchiver, Outage];
        // Destroying the only copy of a pruned block is outside the fault model.
        let budgets = &cluster.chain.parameters.disk_budgets_bytes;
        if !budgets.contains(&ChainParameters::SMALL_DISK_BUDGET_BYTES) {
            faults.extend([Wipe, RollBack, DeleteObject, FlipBit]);
        }
        for _ in 0..cluster.draw_number(1..=4) {
            cluster.sleep_ms(cluster.draw_number(0..=8_000)).await;
            archive
                .inject_fault(cluster, cluster.choose_item(&faults))
                .await;
        }
        Some(archive)
    }

    async fn inject_fault(&mut self, cluster: &Cluster, fault: ArchiveFault) {
        let (directory, duration_ms) = (&self.directory, cluster.draw_number(1..=8_000));
        tracing::info!(reason = format!("{fault:?}"), duration_ms, "archive fault");
        let objects = directory.list_objects("");
        match fault {
            ArchiveFault::KillArchiver => {
                let index = cluster.draw_number(0..=self.archivers.len() as u64 - 1) as usize;
                cluster.kill_node(cluster.chain.topology.list_archivers()[index]);
                cluster.sleep_ms(duration_ms).await;
                self.archivers[index] = directory.start_archiver(cluster, index);
            }
            ArchiveFault::Outage => {
                directory.start_outage();
                cluster.sleep_ms(duration_ms).await;
                directory.end_outage();
            }
            ArchiveFault::Wipe => directory.restore_backup(&[]),
            ArchiveFault::RollBack => {
                let backup = directory.create_backup();
                cluster.sleep_ms(duration_ms).await;
                directory.restore_backup(&backup);
            }
            _ if objects.is_empty() => {}
            ArchiveFault::DeleteObject => fs::remove_file(cluster.choose_item(&objects)).unwrap(),
            ArchiveFault::FlipBit => ArchiveDirectory::flip_bit(&cluster.choose_item(&objects)),
        }
    }

    /// Checks that the archive has every final block and state, and then ends the archivers.
    pub async fn assert_complete(self, cluster: &Cluster) {
        cluster.sleep_ms(SCRUB_TIMEOUT_MS).await;
        self.directory
            .wait_until_archived(cluster, REFILL_TIMEOUT_MS)
            .await;
        let are_ready = || {
            self.archivers
                .iter()
                .all(|archiver| archiver.check_readiness().is_ok())
        };
        cluster
            .wait_until("every archiver is ready", REFILL_TIMEOUT_MS, are_ready)
            .await;
        self.directory.assert_complete(cluster).await;
        for archiver in cluster.chain.topology.list_archivers() {
            cluster.kill_node(archiver);
        }
    }
}

//! What the verifiers tell the other replicas about their disks, and what follows from that.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::compute_quorum;
use rubicon_types::{MonotonicUs, NodeId};

use super::repair::FloorHeights;
use crate::context::ShardContext;

/// A verifier's statement about its disk counts for this long.
const REPORT_LIFETIME_US: u64 = 2_000_000;
/// A complete verifier may lack this many of a chain's newest blocks.
pub(super) const MAX_LAG_BLOCKS: u64 = 8;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct StorageReport {
    pub is_full: bool,
    /// False while the sender catches up or lowers its floor, when it may have more than it reports.
    pub is_current: bool,
    /// The master height up to which the sender has every unarchived block; 0 if a shard lacks one.
    pub covered_height: u64,
    /// Whether the sender needs its peers' reports for a repair.
    pub has_gap: bool,
    /// The sender keeps every block of a shard above its master height. It omits a shard that has a
    /// gap, and every shard if it has given blocks up.
    pub floor_heights: FloorHeights,
}

struct ReceivedReport {
    report: StorageReport,
    state: StorageState,
    expires_at_us: MonotonicUs,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StorageState {
    Full,
    Incomplete,
    Complete,
}

/// The current report of each verifier.
pub(super) struct PeerReports {
    local_id: NodeId,
    received: BTreeMap<NodeId, ReceivedReport>,
}

impl PeerReports {
    pub fn new(local_id: NodeId) -> Self {
        Self {
            local_id,
            received: BTreeMap::new(),
        }
    }

    /// Records `report`, which arrived when the master chain was at `master_height`.
    pub fn insert(
        &mut self,
        now_us: MonotonicUs,
        master_height: u64,
        origin: NodeId,
        report: StorageReport,
    ) {
        let state = match report.is_full {
            true => StorageState::Full,
            false if report.covered_height < master_height.saturating_sub(MAX_LAG_BLOCKS) => {
                StorageState::Incomplete
            }
            false => StorageState::Complete,
        };
        let expires_at_us = now_us + REPORT_LIFETIME_US;
        self.received.insert(
            origin,
            ReceivedReport {
                report,
                state,
                expires_at_us,
            },
        );
    }

    pub fn remove_expired(&mut self, now_us: MonotonicUs) {
        (self.received).retain(|_, received| now_us < received.expires_at_us);
    }

    /// The verifiers that have a gap, and so need the others' floors.
    pub fn list_repairing_peers(&self) -> impl Iterator<Item = NodeId> {
        (self.received.iter())
            .filter_map(|(node, received)| received.report.has_gap.then_some(*node))
    }

    /// The verifiers of `shard` whose current report is `state`.
    pub fn list_verifiers(&self, shard: &ShardContext, state: StorageState) -> Vec<NodeId> {
        let has_state = |node: &NodeId| {
            self.received
                .get(node)
                .is_some_and(|received| received.state == state)
        };
        let holders = shard.get_holders();
        holders
            .verifiers
            .keys()
            .copied()
            .filter(has_state)
            .collect()
    }

    /// The floors of the other synced verifiers of `shard`, once they and this process are a quorum.
    /// Within the fault model, one of them then has every block. A joining process needs at least one report.
    pub fn list_reported_floors(&self, shard: &ShardContext) -> Option<Vec<u64>> {
        let verifiers = &shard.get_holders().verifiers;
        let reports = (verifiers.keys().filter_map(|node| self.received.get(node)))
            .filter(|received| received.report.is_current);
        let is_joining = !verifiers.contains_key(&self.local_id);
        let min_report_count = (compute_quorum(verifiers.len()) - 1).max(is_joining.into());
        let get_floor_height =
            |received: &ReceivedReport| received.report.floor_heights.get(&shard.id).copied();
        (reports.clone().count() >= min_report_count)
            .then(|| reports.filter_map(get_floor_height).collect())
    }

    /// A floor of `shard` that an honest verifier has reported or undercut, whatever the faulty ones
    /// report. More verifiers than may be faulty have each block, and any silent one may be among them.
    pub fn find_confirmed_floor(&self, shard: &ShardContext) -> Option<u64> {
        let verifiers = &shard.get_holders().verifiers;
        let mut floor_heights = self.list_reported_floors(shard)?;
        floor_heights.sort_unstable();
        let local_count = usize::from(verifiers.contains_key(&self.local_id));
        let silent_count = verifiers.len() - local_count - floor_heights.len();
        let max_faulty_count = verifiers.len() - compute_quorum(verifiers.len());
        (floor_heights.get(max_faulty_count.checked_sub(silent_count)?)).copied()
    }
}

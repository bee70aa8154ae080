//! The master heights named by the results that a client has returned. Later reads wait for them.
//!
//! A result carries no proof, so its height may be false. Master time rises strictly, so a final
//! block that is newer than the result, but below its height, refutes it. The heights from that
//! shard's collators are then ignored, so that they cannot delay every read.

use std::sync::{Mutex, MutexGuard, PoisonError};

use rubicon_types::ShardId;

use crate::proto::MasterSummary;

/// How far a final block's time can be ahead of the local clock: the 1 s that voters allow, plus
/// 2 s of clock skew.
const MAX_MASTER_TIME_LEAD_MS: u64 = 3_000;
/// How long a shard's heights are ignored after one was refuted.
const IGNORE_PERIOD_MS: u64 = 600_000;

/// The highest master height that one shard's collators have reported.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Report {
    pub master_height: u64,
    shard: ShardId,
    received_at_ms: u64,
    ignored_until_ms: u64,
}

impl Report {
    /// Whether `summary` covers or refutes this report.
    pub fn is_decided_by(&self, summary: &MasterSummary) -> bool {
        summary.master_height >= self.master_height
            || summary.time_ms > self.received_at_ms + MAX_MASTER_TIME_LEAD_MS
    }
}

#[derive(Debug)]
pub(crate) struct ReportedHeights(Mutex<Vec<Report>>);

impl ReportedHeights {
    pub fn new(shard_count: u8) -> Self {
        let reports = (0..shard_count).map(|shard| Report {
            shard: ShardId(shard),
            ..Report::default()
        });
        Self(Mutex::new(reports.collect()))
    }

    pub fn record_height(&self, shard: ShardId, master_height: u64, now_ms: u64) {
        let report = &mut self.lock_reports()[shard.index()];
        if master_height > report.master_height && now_ms >= report.ignored_until_ms {
            (report.master_height, report.received_at_ms) = (master_height, now_ms);
        }
    }

    pub fn list_reports(&self) -> Vec<Report> {
        self.lock_reports().clone()
    }

    /// Ignores the shards whose `reports`, all decided by `summary`, are above its height.
    pub fn ignore_refuted(&self, reports: &[Report], summary: &MasterSummary, now_ms: u64) {
        for refuted in reports {
            if refuted.master_height > summary.master_height {
                tracing::warn!(
                    shard = %refuted.shard,
                    reported_height = refuted.master_height,
                    final_height = summary.master_height,
                    "a collator reported a false master height"
                );
                let report = &mut self.lock_reports()[refuted.shard.index()];
                (report.master_height, report.ignored_until_ms) = (0, now_ms + IGNORE_PERIOD_MS);
            }
        }
    }

    fn lock_reports(&self) -> MutexGuard<'_, Vec<Report>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

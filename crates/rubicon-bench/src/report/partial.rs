//! What one generator machine measured for its shards.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rubicon_audit::ShardSummary;
use rubicon_types::{Genesis, ShardSet};
use serde::{Deserialize, Serialize};

use super::{BlockSample, LoadStatistics, ServerProfile, UsageByRole};
use crate::workload::Workload;

pub(crate) const PARTIAL_FORMAT_VERSION: u32 = 2;

/// Histograms, block samples and audit summaries. Its size does not depend on the payment rate.
#[derive(Debug, Serialize, Deserialize)]
pub struct PartialReport {
    pub(crate) format_version: u32,
    pub(crate) workload: Workload,
    pub(crate) genesis: Genesis,
    pub(crate) start_unix_ms: u64,
    pub(crate) setup_s: f64,
    pub(crate) shards: ShardSet,
    pub(crate) load: LoadStatistics,
    pub(crate) blocks: Vec<BlockSample>,
    pub(crate) usage: UsageByRole,
    pub(crate) profiles: Vec<ServerProfile>,
    /// When each fault that this part injected hit its processes, by fault index.
    pub(crate) fault_start_times_unix_ms: BTreeMap<usize, u64>,
    pub(crate) audit: Vec<ShardSummary>,
    pub(crate) errors: Vec<String>,
}

impl PartialReport {
    /// Reads the JSON file at `path`.
    pub fn read_file(path: &Path) -> Result<Self> {
        let parse = || -> Result<Self> {
            let part: Self = serde_json::from_slice(&std::fs::read(path)?)?;
            ensure!(
                part.format_version == PARTIAL_FORMAT_VERSION,
                "format_version is {}; expected {PARTIAL_FORMAT_VERSION}",
                part.format_version
            );
            part.workload.validate()?;
            ensure!(
                part.load
                    .has_dimensions(part.workload.phases.len(), part.workload.classes.len()),
                "its statistics do not match its workload's phases and classes"
            );
            Ok(part)
        };
        parse().with_context(|| format!("cannot read partial report {}", path.display()))
    }

    /// Returns why this part is incomplete; empty if it is complete.
    pub fn get_errors(&self) -> &[String] {
        &self.errors
    }

    pub(super) fn combine(parts: Vec<Self>) -> Result<Self> {
        let mut parts = parts.into_iter();
        let mut run = parts
            .next()
            .context("there is no partial report to merge")?;
        for part in parts {
            run.add_part(part)?;
        }
        let missing_shards: Vec<u8> = (ShardSet::all(run.workload.shards).iter())
            .filter(|shard| !run.shards.contains(*shard))
            .map(|shard| shard.0)
            .collect();
        ensure!(
            missing_shards.is_empty(),
            "no partial report covers shards {missing_shards:?}"
        );
        Ok(run)
    }

    fn add_part(&mut self, part: Self) -> Result<()> {
        ensure!(
            part.start_unix_ms == self.start_unix_ms,
            "the partial reports start at {} and {} ms; expected one run",
            self.start_unix_ms,
            part.start_unix_ms
        );
        ensure!(
            part.workload == self.workload && part.genesis == self.genesis,
            "the partial reports have different workloads or chains"
        );
        for shard in part.shards.iter() {
            ensure!(
                !self.shards.contains(shard),
                "two partial reports cover shard {shard}"
            );
            self.shards.insert(shard);
        }
        self.setup_s = self.setup_s.max(part.setup_s);
        self.load.merge(&part.load);
        for (role, usage) in part.usage {
            self.usage.entry(role).or_default().merge(&usage);
        }
        self.profiles.extend(part.profiles);
        self.blocks.extend(part.blocks);
        self.fault_start_times_unix_ms
            .extend(part.fault_start_times_unix_ms);
        self.audit.extend(part.audit);
        self.errors.extend(part.errors);
        Ok(())
    }
}

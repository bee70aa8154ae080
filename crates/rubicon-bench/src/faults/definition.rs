//! One `[[fault]]` table of a workload.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::workload::{MAX_DURATION_S, Workload, check_range};

/// A fault to inject while the load runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// The start, from the first phase's start.
    pub at_s: f64,
    /// The time until the fault is undone.
    pub duration_s: f64,
    /// Which processes it hits.
    pub role: Role,
    /// What happens to them.
    pub action: Action,
    /// The shard that selects the processes.
    pub shard: Option<Selection>,
    /// The number of validators; 1 if absent.
    pub count: Option<Selection>,
    /// The source of the slices that a diff fault withholds; all shards if absent.
    pub from_shard: Option<Selection>,
    /// The site of [`Role::Site`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
}

/// The processes that a fault hits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// The shard's owner at that moment.
    Collator,
    /// The validator that leads master consensus at that moment.
    MasterLeader,
    /// `count` validators, of the committee of `shard` if that is given.
    Validator,
    /// The process that takes the shard's submissions, which is its owner.
    Gateway,
    /// Every process of `site`.
    Site,
    /// Every process.
    All,
}

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// SIGKILL, and a restart after the duration.
    Kill,
    /// SIGSTOP, and SIGCONT after the duration.
    Pause,
    /// Drops all traffic with other nodes.
    Partition,
    /// Kills the process and erases its data, keeping keys and configuration.
    WipeDisk,
    /// Kills the process and restores a copy of its data from 10 s earlier.
    RollbackDisk,
    /// Holds slice deliveries, then releases them newest first.
    DelayDiffs,
    /// Discards slice deliveries.
    DropDiffs,
    /// Admits payments to congested destinations.
    IgnoreBackPressure,
}

/// A number, or `"all"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", expecting = "expected a number or \"all\"")]
pub enum Selection {
    /// Every shard or validator.
    All,
    /// A shard number or a validator count.
    #[serde(untagged)]
    Number(u16),
}

impl Action {
    /// Returns whether the action withholds slices instead of hitting a whole process.
    pub fn is_diff_fault(self) -> bool {
        matches!(self, Self::DelayDiffs | Self::DropDiffs)
    }

    /// Returns whether the action needs control of the operating system's processes, which the
    /// admin port does not give.
    pub fn needs_supervisor(self) -> bool {
        !self.is_diff_fault() && !matches!(self, Self::Partition | Self::IgnoreBackPressure)
    }
}

/// Lists the shards that `selection` names; all of them if it is absent.
pub(crate) fn list_shards(selection: Option<Selection>, shard_count: u8) -> Vec<u8> {
    match selection {
        Some(Selection::Number(shard)) => vec![shard as u8],
        Some(Selection::All) | None => (0..shard_count).collect(),
    }
}

impl Fault {
    /// Lists the shards whose progress determines the fault's resume time.
    pub fn list_affected_shards(&self, shard_count: u8) -> Vec<u8> {
        let hits_every_shard = matches!(self.role, Role::MasterLeader | Role::Site | Role::All);
        let selection = (self.shard).filter(|_| self.action.is_diff_fault() || !hits_every_shard);
        list_shards(selection, shard_count)
    }

    pub(crate) fn validate(&self, workload: &Workload) -> Result<()> {
        check_range("at_s", self.at_s, 0.0, MAX_DURATION_S)?;
        check_range("duration_s", self.duration_s, 0.0, MAX_DURATION_S)?;
        for (name, selection) in [("shard", self.shard), ("from_shard", self.from_shard)] {
            if let Some(Selection::Number(shard)) = selection {
                check_range(name, shard.into(), 0.0, (workload.shards - 1).into())?;
            }
        }
        if matches!(self.role, Role::Collator | Role::Gateway) && self.shard.is_none() {
            bail!("role {:?} needs a shard (a number or \"all\")", self.role);
        }
        match (self.role, &self.site) {
            (Role::Site, Some(site)) => ensure!(
                workload.sites.contains(site),
                "site is {site:?}, expected one of the workload's sites, {:?}",
                workload.sites
            ),
            (Role::Site, None) => bail!("role Site needs a site, one of {:?}", workload.sites),
            (role, Some(site)) => bail!("site is {site:?}, but role is {role:?}, expected Site"),
            (_, None) => {}
        }
        if let (Role::Validator, Some(Selection::Number(count))) = (self.role, self.count) {
            let candidate_count = match self.shard {
                Some(Selection::Number(_)) => workload.get_committee_size(),
                _ => workload.validators,
            };
            ensure!(
                count <= candidate_count,
                "count is {count}, but there are only {candidate_count} validators to choose from"
            );
        }
        Ok(())
    }
}

/// Reads the `[[fault]]` tables of the TOML file at `path`.
pub fn read_faults_file(path: &Path) -> Result<Vec<Fault>> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct FaultsFile {
        fault: Vec<Fault>,
    }

    let read = || -> Result<FaultsFile> { Ok(toml::from_str(&std::fs::read_to_string(path)?)?) };
    Ok(read()
        .with_context(|| format!("cannot read faults from {}", path.display()))?
        .fault)
}

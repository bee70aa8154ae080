//! An approved recovery plan of an earlier release. Applying it makes it the source of the upgrade.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rubicon_deploy::{NodeConfig, files};
use rubicon_store::{FileDisk, RETIRED_DIRECTORY_PREFIX};

use crate::{
    Plan,
    approval::record_applied_starts,
    sources::{check_stopped, list_local_replicas},
};

/// Holds the plan's store in the data directory of a process that has never run in `epoch`.
pub(super) fn get_plan_copy_path(data_directory: &Path, epoch: u32) -> PathBuf {
    data_directory.join(format!("{RETIRED_DIRECTORY_PREFIX}plan-{epoch}"))
}

impl Plan {
    /// Records the start of this old recovery, and copies its store beside that of each local process
    /// that has not entered its epoch. `rubicon upgrade` then continues from the recovery's parent.
    pub async fn apply_old_recovery(&self) -> Result<()> {
        let (starts, epoch) = (self.list_approved_starts()?, self.start.config.epoch);
        self.check_payments_hash()?;
        check_stopped(&self.deployment)?;
        for config in list_local_replicas(&self.deployment)? {
            let stored =
                rubicon_deploy::read_stored_chain(&config, &self.deployment.genesis).await?;
            let has_entered = stored.is_some_and(|(_, logged)| logged.len() >= starts.len())
                || self.get_applied_store_path(&config.name).exists();
            if !has_entered {
                (self.copy_store(&config))
                    .with_context(|| format!("cannot apply the plan to {}", config.name))?;
            }
        }
        record_applied_starts(&self.deployment, &starts, epoch)
    }

    fn copy_store(&self, config: &NodeConfig) -> Result<()> {
        // Otherwise the earlier release could vote in the recovery's epoch.
        rubicon_store::lock_out_old_releases(&FileDisk::open(&config.data_directory)?)?;
        let source = self.get_store_directory();
        let copy = get_plan_copy_path(&config.data_directory, self.start.config.epoch);
        for name in files::list_directory(&source)? {
            let mut file = File::open(source.join(&name))?;
            files::write_atomically(&copy.join(name), |writer| {
                io::copy(&mut file, writer).map(drop)
            })?;
        }
        Ok(())
    }
}

//! The two phases in which a validator agrees to an upgrade.
//!
//! A *pending approval* says that the validator has checked the plan and is locked against every
//! old release. It starts no epoch, so the validator can abandon it alone. Once a quorum's exist,
//! each *commits*: it signs the epoch start, and stays locked for good. So a start with a quorum of
//! signatures exists only if the old chain can never finalize another block.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use rubicon_deploy::{Deployment, files};
use rubicon_master::FinalityVerifier;
use rubicon_store::{FileDisk, OldDisk};
use rubicon_types::{Approval, SecretKey, is_old_version};

use super::{
    Upgradable, has_upgrade_start,
    old_chain::OldChain,
    old_logs::{OldKind, OldLogs},
    old_recovery::get_plan_copy_path,
};
use crate::{
    Plan,
    approval::APPROVALS_DIRECTORY,
    sources::{check_stopped, list_local_replicas},
};

/// Precedes the name of the file that the validator's commitment will have.
const PENDING_PREFIX: &str = "pending-";

impl Plan {
    /// Repeats the conversion. Then, for each of `keys`, locks its validator's data directory, checks
    /// that the plan keeps every block that may be final, and writes a pending approval.
    pub async fn approve_upgrade(
        &self,
        application: &impl Upgradable,
        keys: &[SecretKey],
    ) -> Result<()> {
        check_stopped(&self.deployment)?;
        let (chain, _) = self.repeat_conversion(application, None).await?;
        let mut approvals = Vec::new();
        for key in keys {
            let validator = self.find_validator(key)?;
            self.check_no_other_approval(validator, key)?;
            // The directory's `flock` keeps any process from starting between the check and the lock.
            let disk = self.open_validator_disk(validator)?;
            self.check_validator_log(&chain, &disk)?;
            approvals.push((disk, self.start.approve_pending(validator, key)));
        }
        for ((_, disk), approval) in approvals {
            rubicon_store::lock_out_old_releases(&*disk)?;
            for directory in [&self.deployment.directory, &self.directory] {
                files::write_json(
                    &self.get_pending_path(directory, approval.validator),
                    &approval,
                )?;
            }
        }
        Ok(())
    }

    /// The number of validators with a valid pending approval in the plan directory.
    pub fn count_pending_approvals(&self) -> usize {
        (0..self.previous.config.validators.len() as u16)
            .filter(|&validator| self.has_pending_approval(&self.directory, validator))
            .count()
    }

    /// Signs the epoch start with each of `keys` whose approval is pending on this machine, and returns
    /// their number. This cannot be undone.
    pub fn commit_upgrade(&self, keys: &[SecretKey]) -> Result<usize> {
        let (pending_count, quorum) = (self.count_pending_approvals(), self.quorum());
        ensure!(
            pending_count >= quorum,
            "the plan has {pending_count} valid approvals; it needs {quorum}"
        );
        let mut count = 0;
        for key in keys {
            let validator = self.find_validator(key)?;
            // The `flock` also excludes a concurrent `abandon`.
            let (_, disk) = self.open_validator_disk(validator)?;
            if self.has_pending_approval(&self.deployment.directory, validator)
                && rubicon_store::is_locked_against_old_releases(&*disk)
            {
                self.write_approval(key)?;
                count += 1;
            }
        }
        Ok(count)
    }

    /// Whether `directory` has the pending approval of this plan by `validator`.
    fn has_pending_approval(&self, directory: &Path, validator: u16) -> bool {
        files::read_json(&self.get_pending_path(directory, validator)).is_ok_and(
            |approval: Approval| {
                approval.validator == validator
                    && self
                        .start
                        .verify_pending_approval(&self.previous, &approval)
            },
        )
    }

    fn get_pending_path(&self, directory: &Path, validator: u16) -> PathBuf {
        let path = self.get_approval_path(directory, validator);
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        path.with_file_name(format!("{PENDING_PREFIX}{name}"))
    }

    fn check_no_other_approval(&self, validator: u16, key: &SecretKey) -> Result<()> {
        let path = self.get_approval_path(&self.deployment.directory, validator);
        ensure!(
            !path.exists()
                || files::read_json::<Approval>(&path)? == self.start.approve(validator, key),
            "validator {validator} has signed another start of epoch {}, as {} shows; apply that plan",
            self.start.config.epoch,
            path.display()
        );
        Ok(())
    }

    fn open_validator_disk(&self, validator: u16) -> Result<(PathBuf, Arc<FileDisk>)> {
        let config = self.find_consensus_config(validator)?.with_context(|| {
            format!("validator {validator} must approve on the machine that has its data directory")
        })?;
        let disk = FileDisk::open(&config.data_directory)?;
        Ok((config.data_directory, Arc::new(disk)))
    }

    /// Fails unless the log at `path` shows that its validator has helped to finalize no block beyond `chain`.
    fn check_validator_log(
        &self,
        chain: &OldChain,
        (path, disk): &(PathBuf, Arc<FileDisk>),
    ) -> Result<()> {
        let (genesis, epoch, view) = (&self.deployment.genesis, &self.previous, chain.view);
        let check = || {
            let logs = OldLogs::open(&self.deployment, std::slice::from_ref(path), None)?;
            let finality = FinalityVerifier::new(genesis);
            finality.add_epoch_starts(&self.earlier_starts)?;
            logs.add_epoch_starts(genesis, &finality)?;
            let own_epoch = finality.latest_epoch().number();
            ensure!(
                own_epoch == epoch.number(),
                "the plan ends epoch {}, but the chain is in epoch {own_epoch}; propose the upgrade on this machine",
                epoch.number()
            );
            logs.check_no_fork(&finality)?;
            let own_view = (logs.find_last_proposal(genesis, epoch)).map_or(0, |last| last.view);
            ensure!(
                own_view <= view,
                "the plan ends at consensus view {view}, but this validator has a block of view {own_view} that may be final; propose the upgrade on this machine"
            );
            let vote_view = logs.read_finalize_vote_view(epoch)?;
            ensure!(
                vote_view <= view,
                "the plan ends at consensus view {view}, but this validator has a vote to finalize view {vote_view}; run the earlier release until it finalizes a block, and propose again"
            );
            chain.check_final_blocks(&logs, genesis, &finality)?;
            // Those votes may have approved another start of epoch 1.
            ensure!(
                epoch.number() > 0 || !logs.has_record(OldKind::MigrationVote),
                "its migration from 0.3.0 has begun; finish that with the release that began it"
            );
            // The validator has cast no vote in the epoch of a recovery that it has never entered.
            let logged = FinalityVerifier::new(genesis);
            logs.add_epoch_starts(genesis, &logged).ok();
            if get_plan_copy_path(path, epoch.number()).exists()
                && logged.latest_epoch().number() < epoch.number()
            {
                return Ok(());
            }
            let is_from_0_3_0 = genesis.config.epoch == 0;
            let is_confirmed = path
                .join(rubicon_store::Confirmation::Start.file_name())
                .exists();
            ensure!(
                !OldDisk(disk.clone()).is_incomplete(genesis.compute_chain_id(), is_from_0_3_0)?
                    && (is_confirmed
                        || epoch.number() > 0
                        || !logs.has_lost_v1_votes(own_view.max(vote_view))),
                "it is empty, restored or damaged; leave this validator out, or run `rubicon confirm-start` if no newer data has ever existed"
            );
            Ok(())
        };
        check().with_context(|| format!("{} cannot approve", path.display()))
    }
}

/// Withdraws the pending approvals of this machine, also from `plan_directory`, and lets the earlier
/// release open its data directories again. Fails once a validator here has committed.
pub fn abandon_upgrade(deployment: &Deployment, plan_directory: Option<&Path>) -> Result<()> {
    ensure!(
        is_old_version(deployment.genesis.config.protocol_version),
        "nothing to abandon: the chain began in protocol version {}",
        deployment.genesis.config.protocol_version
    );
    let mut disks = Vec::new();
    for config in list_local_replicas(deployment)? {
        if config.data_directory.is_dir() {
            disks.push(FileDisk::open(&config.data_directory)?);
        }
    }
    let directory = deployment.directory.join(APPROVALS_DIRECTORY);
    let names = match directory.exists() {
        true => files::list_directory(&directory)?,
        false => Vec::new(),
    };
    let names = Vec::from_iter(names.iter().filter_map(|name| name.to_str()));
    let pending = names
        .iter()
        .filter_map(|name| Some((*name, name.strip_prefix(PENDING_PREFIX)?)));
    ensure!(
        !has_upgrade_start(deployment)? && !pending.clone().any(|(_, name)| names.contains(&name)),
        "this machine has committed to the upgrade, so there is no way back; finish it with `rubicon upgrade apply`"
    );
    let plan_approvals = plan_directory.map(|path| path.join(APPROVALS_DIRECTORY));
    for (name, _) in pending {
        // The local record goes last, because it lists what is left to remove after an interruption.
        for path in plan_approvals
            .iter()
            .chain([&directory])
            .map(|parent| parent.join(name))
        {
            if path.exists() {
                fs::remove_file(&path)
                    .with_context(|| format!("cannot remove {}", path.display()))?;
                rubicon_api::sync_parent_directory(&path)?;
            }
        }
    }
    Ok((disks.iter()).try_for_each(|disk| rubicon_store::unlock_old_releases(disk))?)
}

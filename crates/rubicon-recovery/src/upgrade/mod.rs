//! Converts a stopped chain of an earlier release. `docs/operations/upgrade.md` is the runbook, and
//! `journal/decisions/epochs/version-boundary.md` the design.
//!
//! A plan holds the old data that the [`Conversion`] reads. Each later step repeats the conversion,
//! and requires the plan's epoch start as its result.

mod application;
mod approval;
mod conversion;
mod history;
mod old_chain;
mod old_epochs;
mod old_format;
mod old_logs;
mod old_recovery;
mod old_shard;

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use futures::executor::block_on;
use rubicon_deploy::{Deployment, NodeConfig, files};
use rubicon_master::FinalityVerifier;
use rubicon_runtime::Runtime;
use rubicon_store::{FileDisk, Store, StoreConfig};
use rubicon_types::{ApprovedEpochStart, PROTOCOL_VERSION, ShardSet, StartReason, is_old_version};

pub use self::{
    application::{OldAccount, UnchangedMessages, Upgradable},
    approval::abandon_upgrade,
};
use self::{
    conversion::{Conversion, restore_shards},
    history::LocalArchives,
    old_chain::OldChain,
    old_logs::OldLogs,
};
use crate::{
    Plan,
    application::{StoreContent, retire_store},
    approval::add_applied_starts,
    plan::{PLAN_FILE, check_known_members, create_store},
    read_applied_starts,
    sources::{check_stopped, has_old_store, list_all_retired_directories, list_local_replicas},
};

/// In a plan directory: a store with the old records and snapshots.
const OLD_STATE_DIRECTORY: &str = "old_state";
const ARCHIVE_FAILURE: &str = "cannot complete the archive";
const SOURCE_ADVICE: &str = "add a copy of another process's data directory with --source";

/// Whether the chain on this machine is of an earlier release, or its upgrade is incomplete.
pub fn needs_upgrade(deployment: &Deployment) -> Result<bool> {
    Ok(is_old_version(deployment.genesis.config.protocol_version)
        && (open_committed_plan(deployment)?.is_some()
            || !has_upgrade_start(deployment)?
            || !list_old_directories(deployment)?.is_empty()))
}

/// Upgrades a stopped chain whose directory holds the keys of a quorum, or completes such an upgrade.
pub async fn upgrade_local_chain(
    application: &impl Upgradable,
    runtime: &Runtime,
    deployment: &Deployment,
) -> Result<()> {
    let directory = get_local_plan_directory(deployment);
    let plan = match open_committed_plan(deployment)? {
        Some(plan) => plan,
        // Without a quorum of commitments, the chain may have run since an earlier plan.
        None => {
            let plan =
                Plan::create_upgrade(application, runtime, deployment, &[], &directory).await?;
            let keys = plan.read_keys(&[])?;
            ensure!(
                keys.len() >= plan.quorum(),
                "{} holds {} validator keys, and a quorum is {}; use `rubicon upgrade propose`",
                deployment.directory.display(),
                keys.len(),
                plan.quorum()
            );
            plan.approve_upgrade(application, &keys).await?;
            plan.commit_upgrade(&keys)?;
            plan
        }
    };
    plan.apply_upgrade(application, runtime, &[]).await?;
    fs::remove_file(directory.join(PLAN_FILE))?;
    files::remove_directory(&directory)
}

fn get_local_plan_directory(deployment: &Deployment) -> PathBuf {
    (deployment.directory).join(format!("upgrade-{PROTOCOL_VERSION}"))
}

fn open_committed_plan(deployment: &Deployment) -> Result<Option<Plan>> {
    let directory = get_local_plan_directory(deployment);
    let open = || Plan::open(deployment, &directory, StartReason::Upgrade);
    let plan = directory.join(PLAN_FILE).exists().then(open).transpose()?;
    Ok(plan.filter(|plan| plan.read_approvals().len() >= plan.quorum()))
}

/// Whether this machine has applied an upgrade, or a process on it has learned of one.
fn has_upgrade_start(deployment: &Deployment) -> Result<bool> {
    let mut starts = read_applied_starts(&deployment.directory)?;
    for config in list_local_replicas(deployment)? {
        if !starts.iter().any(is_upgrade) {
            let stored = block_on(rubicon_deploy::read_stored_chain(
                &config,
                &deployment.genesis,
            ))?;
            starts = stored.map(|(_, starts)| starts).unwrap_or_default();
        }
    }
    Ok(starts.iter().any(is_upgrade))
}

fn is_upgrade(approved: &ApprovedEpochStart) -> bool {
    approved.start.reason == StartReason::Upgrade
}

/// The data directories on this machine that an earlier release has written.
fn list_old_directories(deployment: &Deployment) -> Result<Vec<PathBuf>> {
    let configs = list_local_replicas(deployment)?.into_iter();
    Ok((configs
        .map(|config| config.data_directory)
        .filter(|path| has_old_store(path)))
    .collect())
}

/// Like [`list_old_directories`], with the retired ones. They may hold blocks that the archive lacks.
fn list_old_stores(deployment: &Deployment) -> Result<Vec<PathBuf>> {
    let mut paths = list_old_directories(deployment)?;
    for config in list_local_replicas(deployment)? {
        if config.data_directory.is_dir() {
            let retired = list_all_retired_directories(&config.data_directory)?;
            paths.extend(retired.into_iter().filter(|path| has_old_store(path)));
        }
    }
    Ok(paths)
}

impl Plan {
    /// Writes the plan of an upgrade to `directory`, from the data directories on this machine and `sources`.
    pub async fn create_upgrade(
        application: &impl Upgradable,
        runtime: &Runtime,
        deployment: &Deployment,
        sources: &[PathBuf],
        directory: &Path,
    ) -> Result<Self> {
        let genesis = &deployment.genesis;
        ensure!(
            needs_upgrade(deployment)?,
            "nothing to upgrade: the chain has protocol version {PROTOCOL_VERSION}"
        );
        ensure!(
            !has_upgrade_start(deployment)?,
            "the chain has been upgraded, but {:?} have not; run `rubicon upgrade apply` with its plan, or move them away so that their processes sync from their peers",
            list_old_directories(deployment)?
        );
        check_stopped(deployment)?;
        let finality = FinalityVerifier::new(genesis);
        add_applied_starts(deployment, &finality)?;
        for path in list_old_directories(deployment)?.iter().chain(sources) {
            let logs = OldLogs::open(deployment, std::slice::from_ref(path), None)?;
            (logs
                .add_epoch_starts(genesis, &finality)
                .and_then(|()| logs.check_no_fork(&finality)))
            .with_context(|| format!("in {}", path.display()))?;
        }
        let previous = finality.latest_epoch();
        check_known_members(deployment, previous)?;
        let archives =
            LocalArchives::open(application, deployment, &finality.list_epoch_starts()).await?;

        let logs = OldLogs::open(
            deployment,
            &[&list_old_stores(deployment)?, sources].concat(),
            None,
        )?;
        let last_block = OldChain::find_last_block(&logs, genesis, &finality)?;
        let chain = OldChain::read(&logs, genesis, &finality, last_block, archives.min_height)?;
        archives.check_end(chain.end.height)?;
        let shards = restore_shards(application, &logs, genesis, &chain)?;
        archives.read_old_blocks(&chain, &shards);
        let start = Conversion::build(application, previous, &chain, shards)?.start;

        // Without its `plan.json`, the directory is no plan.
        if directory.join(PLAN_FILE).exists() {
            let old_plan = Self::open(deployment, directory, StartReason::Upgrade)?;
            ensure!(
                old_plan.start == start || old_plan.read_approvals().is_empty(),
                "validators have committed to the plan in {}; use another directory",
                directory.display()
            );
            fs::remove_file(directory.join(PLAN_FILE))?;
        }
        let store_directory = directory.join(OLD_STATE_DIRECTORY);
        files::remove_directory(&store_directory)?;
        let budget_bytes = StoreConfig::default().budget_bytes;
        let store = create_store(
            runtime,
            FileDisk::open(&store_directory)?,
            genesis,
            budget_bytes,
        )?;
        logs.copy_used(&store).await?;
        store.close().await?;
        Self::write_start(deployment, directory, start, &finality)
    }

    /// Completes the archives and replaces the stores on this machine. It can be run again, also to
    /// archive the old blocks of further `sources`.
    pub async fn apply_upgrade(
        &self,
        application: &impl Upgradable,
        runtime: &Runtime,
        sources: &[PathBuf],
    ) -> Result<()> {
        let (deployment, starts) = (&self.deployment, self.list_approved_starts()?);
        check_stopped(deployment)?;
        let archives = LocalArchives::open(application, deployment, &self.earlier_starts).await?;
        let sources = [&list_old_stores(deployment)?, sources].concat();
        let history = Some((&archives, &sources[..]));
        let (_, conversion) = self.repeat_conversion(application, history).await?;
        (archives.write_conversion(&conversion, &starts).await).context(ARCHIVE_FAILURE)?;
        (self.install_stores(runtime, &starts, &conversion.state, &conversion)).await?;
        // These belong to members that have left.
        for path in list_old_directories(deployment)? {
            retire_store(runtime, &FileDisk::open(path)?)?;
        }
        Ok(())
    }

    /// Converts the plan's data, and fails unless that gives its epoch start. With `history`, it also
    /// checks the local data, and writes to those archives the old blocks that they lack, from the plan and from those directories.
    async fn repeat_conversion<A: Upgradable>(
        &self,
        application: &A,
        history: Option<(&LocalArchives<A>, &[PathBuf])>,
    ) -> Result<(OldChain, Conversion<A>)> {
        let (deployment, genesis) = (&self.deployment, &self.deployment.genesis);
        let finality = FinalityVerifier::new(genesis);
        finality.add_epoch_starts(&self.earlier_starts)?;
        let plan_store = self.directory.join(OLD_STATE_DIRECTORY);
        let describe_failure = || format!("the plan in {} is incomplete", self.directory.display());
        let mut logs = OldLogs::open(deployment, &[], Some(&plan_store))?;
        let last_block =
            OldChain::find_last_block(&logs, genesis, &finality).with_context(describe_failure)?;
        let mut chain = OldChain::read(
            &logs,
            genesis,
            &finality,
            last_block,
            self.start.parent_height,
        )
        .with_context(describe_failure)?;
        ensure!(
            chain.end.block_hash == self.start.parent_hash,
            "the data in {} ends at master block {}, not at the plan's parent",
            plan_store.display(),
            chain.end.height
        );
        if let Some((archives, sources)) = history {
            for path in list_old_directories(deployment)? {
                let own_logs = OldLogs::open(deployment, std::slice::from_ref(&path), None)?;
                (chain.check_final_blocks(&own_logs, genesis, &finality))
                    .with_context(|| format!("cannot apply the plan to {}", path.display()))?;
            }
            archives.check_end(chain.end.height)?;
            if !archives.is_empty() {
                // They only add blocks. Another checkpoint could give another conversion.
                logs = OldLogs::open(deployment, sources, Some(&plan_store))?;
                let height = archives.min_height;
                chain.blocks =
                    OldChain::read(&logs, genesis, &finality, last_block, height)?.blocks;
            }
        }
        let shards =
            restore_shards(application, &logs, genesis, &chain).with_context(describe_failure)?;
        if let Some((archives, _)) = history {
            let epoch = finality.latest_restart_epoch().number();
            (archives.write_old_blocks(epoch, &chain, &shards).await).context(ARCHIVE_FAILURE)?;
        }
        let conversion = Conversion::build(application, &self.previous, &chain, shards)?;
        ensure!(
            conversion.start == self.start,
            "converting the data in {} gives the epoch start {}, but the plan has {}; it was altered, or made by another release",
            plan_store.display(),
            conversion.start.hash(),
            self.start.hash()
        );
        Ok((chain, conversion))
    }
}

impl<A: Upgradable> StoreContent for Conversion<A> {
    type Application = A;

    async fn write_store(&self, _: &NodeConfig, store: &Store, shards: ShardSet) -> Result<()> {
        self.write_master_blocks(store);
        self.write_shards(store, shards).await
    }

    async fn add_shards(&self, _: &NodeConfig, store: &Store, shards: ShardSet) -> Result<()> {
        self.write_shards(store, shards).await
    }
}

//! Giving each stopped process a new store with an approved plan's data.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use rubicon_consensus::ClockRecord;
use rubicon_deploy::{NodeConfig, files};
use rubicon_engine::Application;
use rubicon_master::MasterState;
use rubicon_runtime::Runtime;
use rubicon_store::{Confirmation, Disk, FileDisk, OldDisk, Store};
use rubicon_types::{ApprovedEpochStart, Membership, ShardSet};

use crate::{
    Plan, Sources,
    approval::{APPROVALS_DIRECTORY, record_applied_starts},
    assembly::Assembly,
    plan::create_store,
    sources::{
        DataDirectory, check_stopped, has_old_store, list_local_replicas, list_retired_directories,
    },
};

/// The names of the processes whose data [`Plan::apply`] has changed.
#[derive(Debug, Default)]
pub struct UpdatedProcesses {
    /// They have a new store.
    pub replaced: Vec<String>,
    /// They keep their store, which got the shards that it lacked.
    pub extended: Vec<String>,
}

/// The data from which a plan's epoch begins.
pub(crate) trait StoreContent {
    type Application: Application;

    /// Writes the master chain and `shards` to the new `store` of the process with `config`.
    async fn write_store(&self, config: &NodeConfig, store: &Store, shards: ShardSet)
    -> Result<()>;

    /// Adds `shards` to a `store` that has its own master chain.
    async fn add_shards(&self, config: &NodeConfig, store: &Store, shards: ShardSet) -> Result<()>;
}

/// The store in the plan of a recovery, whose parent has `state`.
struct RecoveredContent<'a, A> {
    plan: &'a Plan,
    application: &'a A,
    state: &'a Arc<MasterState>,
}

impl<A: Application> RecoveredContent<'_, A> {
    /// The retired files of a process may hold unarchived ancestors of the parent that the proposer lacked.
    async fn read_local_sources(&self, config: &NodeConfig) -> Result<Sources<A>> {
        let mut paths = vec![self.plan.get_store_directory()];
        paths.extend(list_retired_directories(&config.data_directory)?);
        Sources::read(self.application, &self.plan.deployment.genesis, &paths).await
    }
}

impl<A: Application> StoreContent for RecoveredContent<'_, A> {
    type Application = A;

    async fn write_store(
        &self,
        config: &NodeConfig,
        store: &Store,
        shards: ShardSet,
    ) -> Result<()> {
        let sources = self.read_local_sources(config).await?;
        let branch = self.plan.trace_parent(&sources).await?;
        Assembly::write(
            &branch,
            self.state,
            store,
            shards,
            self.plan.read_archived_height()?,
        )
        .await
    }

    async fn add_shards(&self, config: &NodeConfig, store: &Store, shards: ShardSet) -> Result<()> {
        let sources = self.read_local_sources(config).await?;
        let branch = self.plan.trace_parent(&sources).await?;
        for shard in shards.iter() {
            Assembly::add_shard(
                &branch,
                self.state,
                store,
                shard,
                self.plan.read_archived_height()?,
            )
            .await?;
        }
        Ok(())
    }
}

/// Moves the files of `disk` to a subdirectory. No earlier release can use the emptied directory.
pub(crate) fn retire_store(runtime: &Runtime, disk: &FileDisk) -> Result<()> {
    rubicon_store::lock_out_old_releases(disk)?;
    Ok(rubicon_store::retire_files(
        disk,
        runtime.read_wall_clock_us() / 1000,
    )?)
}

impl Plan {
    /// Applies the plan to the collators and verifiers on this machine, and returns their names.
    /// Those that have already entered the new epoch only get the shards that they lack, so it can be run again.
    pub async fn apply<A: Application>(
        &self,
        application: &A,
        runtime: &Runtime,
    ) -> Result<UpdatedProcesses> {
        let starts = self.list_approved_starts()?;
        self.check_payments_hash()?;
        check_stopped(&self.deployment)?;
        let state = self
            .verify_data(&self.open_data(application).await?)
            .await?;
        for config in list_local_replicas(&self.deployment)? {
            (self.check_replica::<A>(&config).await)
                .with_context(|| format!("cannot apply the plan to {}", config.name))?;
        }
        let content = RecoveredContent {
            plan: self,
            application,
            state: &state,
        };
        self.install_stores(runtime, &starts, &state, &content)
            .await
    }

    /// Gives each local process its part of `content`, which ends with `state`. `starts` end with the plan's.
    pub(crate) async fn install_stores<C: StoreContent>(
        &self,
        runtime: &Runtime,
        starts: &[ApprovedEpochStart],
        state: &MasterState,
        content: &C,
    ) -> Result<UpdatedProcesses> {
        record_applied_starts(&self.deployment, starts, self.start.config.epoch)?;
        let mut names = UpdatedProcesses::default();
        // A recovery cancels a pending change of members.
        let membership = Membership {
            epoch: self.start.config.epoch,
            next: None,
            ..state.get_membership()
        };
        self.deployment.write_membership(&membership)?;
        let topology =
            (self.deployment.topology).apply_membership(&self.deployment.genesis, &membership);
        for config in list_local_replicas(&self.deployment)? {
            if let Some((node, _)) = topology.find_named_node(&config.name)
                && let Some(placement) = topology.get_placements().get(&node)
            {
                let shards = placement.list_held_shards();
                let describe_failure = || format!("cannot apply the plan to {}", config.name);
                match self
                    .find_entered_epoch::<C::Application>(&config, starts)
                    .await?
                {
                    None => {
                        self.replace_store(runtime, &config, starts, content, shards)
                            .await
                            .with_context(describe_failure)?;
                        names.replaced.push(config.name.clone());
                    }
                    Some(epoch) if epoch == self.start.config.epoch => {
                        let addition =
                            self.add_missing_shards(runtime, &config, state, content, shards);
                        if addition.await.with_context(describe_failure)? {
                            names.extended.push(config.name.clone());
                        }
                    }
                    // A later epoch can have other members, or undo the plan's state.
                    Some(_) => {}
                }
                files::write_json(
                    &self.get_applied_store_path(&config.name),
                    &self.start.hash(),
                )?;
            }
        }
        Ok(names)
    }

    /// Fails if the process holds a final block that is later than the plan, and not of its chain.
    async fn check_replica<A: Application>(&self, config: &NodeConfig) -> Result<()> {
        let genesis = &self.deployment.genesis;
        let Ok(DataDirectory { store, records, .. }) =
            DataDirectory::<A>::open(&config.data_directory, genesis)
        else {
            return Ok(());
        };
        let epochs = rubicon_consensus::read_epoch_starts(&store, &records, genesis).await;
        let has_start = (epochs.finality.get_epoch(self.start.config.epoch))
            .is_some_and(|epoch| epoch.id == self.start.hash());
        let newest =
            rubicon_consensus::list_stored_blocks(&records).max_by_key(|(height, _)| *height);
        if let Some((height, location)) = newest.filter(|_| !has_start)
            && let Some(newest) = rubicon_consensus::read_stored_block(&store, location).await
        {
            self.check_stopped_chain(height, newest.block.summarize().time_ms)?;
        }
        Ok(())
    }

    /// The record that the process `name` has had a store of the new epoch.
    pub(crate) fn get_applied_store_path(&self, name: &str) -> PathBuf {
        let file_name = format!("applied-{}-{name}.json", self.start.hash());
        (self.deployment.directory.join(APPROVALS_DIRECTORY)).join(file_name)
    }

    /// The latest epoch of a process that may have voted in the new one. That takes the epoch's parent block.
    async fn find_entered_epoch<A: Application>(
        &self,
        config: &NodeConfig,
        starts: &[ApprovedEpochStart],
    ) -> Result<Option<u32>> {
        if !config.data_directory.is_dir() || has_old_store(&config.data_directory) {
            return Ok(None);
        }
        let genesis = &self.deployment.genesis;
        let DataDirectory { store, records, .. } =
            DataDirectory::<A>::open(&config.data_directory, genesis)?;
        let epochs = rubicon_consensus::read_epoch_starts(&store, &records, genesis).await;
        let epoch = epochs.finality.latest_epoch().number();
        (epochs.finality.add_epoch_starts(starts))
            .with_context(|| format!("{} follows another plan", config.name))?;
        let has_entered = !epochs.is_log_obsolete
            && epoch >= self.start.config.epoch
            && !rubicon_consensus::read_stored_blocks(&store, &records)
                .await
                .is_empty();
        Ok(has_entered.then_some(epoch))
    }

    /// A process that learned the epoch from its peers has no state of a shard that none of them
    /// holds. Adds each such one of `shards`, beside its votes, and returns whether there was any.
    async fn add_missing_shards<C: StoreContent>(
        &self,
        runtime: &Runtime,
        config: &NodeConfig,
        state: &MasterState,
        content: &C,
        shards: ShardSet,
    ) -> Result<bool> {
        let genesis = &self.deployment.genesis;
        let old = DataDirectory::<C::Application>::open(&config.data_directory, genesis)?;
        let missing = ShardSet::from_iter(shards.iter().filter(|shard| {
            let plan_height = state.shards[shard.index()].header.height;
            (old.store.list_snapshots(shard.0).iter()).all(|height| *height < plan_height)
        }));
        drop(old);
        if missing.is_empty() {
            return Ok(false);
        }
        let disk = FileDisk::open(&config.data_directory)?;
        let store = create_store(runtime, disk, genesis, config.disk_budget_bytes())?;
        content.add_shards(config, &store, missing).await?;
        store.close().await?;
        Ok(true)
    }

    /// The new log counts as obsolete until its last record, so a partial copy is never used.
    async fn replace_store<C: StoreContent>(
        &self,
        runtime: &Runtime,
        config: &NodeConfig,
        starts: &[ApprovedEpochStart],
        content: &C,
        shards: ShardSet,
    ) -> Result<()> {
        let clock_record = self.read_clock_record(config).await;
        let disk = FileDisk::open(&config.data_directory)?;
        // A confirmation holds for the next run, which follows the upgrade. The new store is complete without it.
        let is_clock_confirmed = rubicon_store::contains_old_store(&disk)?
            && ([Confirmation::Clock, Confirmation::Start].iter()).any(|confirmation| {
                config
                    .data_directory
                    .join(confirmation.file_name())
                    .exists()
            });
        retire_store(runtime, &disk)?;
        let store = create_store(
            runtime,
            disk,
            &self.deployment.genesis,
            config.disk_budget_bytes(),
        )?;
        rubicon_consensus::append_epoch_starts(&store, starts, self.previous.number());
        store.sync().await?;
        content.write_store(config, &store, shards).await?;
        if let Some(record) = clock_record {
            record.append_to(&store);
        }
        // The process has lost the plan's store since an earlier run, and with it perhaps some votes.
        if !self.get_applied_store_path(&config.name).exists() {
            store.mark_complete().await?;
        }
        rubicon_consensus::append_epoch_starts(&store, starts, self.start.config.epoch);
        store.close().await?;
        if is_clock_confirmed {
            rubicon_deploy::write_confirmation(&config.data_directory, Confirmation::Clock)?;
        }
        Ok(())
    }

    /// The last one in the store of the process with `config`, which may be of an earlier release.
    async fn read_clock_record(&self, config: &NodeConfig) -> Option<ClockRecord> {
        let mut disk: Arc<dyn Disk> =
            Arc::new(FileDisk::open_read_only(&config.data_directory).ok()?);
        if has_old_store(&config.data_directory) {
            disk = Arc::new(OldDisk(disk));
        }
        let chain_id = self.deployment.genesis.compute_chain_id();
        let (store, records) = Store::open_read_only(disk, chain_id).ok()?;
        ClockRecord::read_last(&store, &records).await
    }
}

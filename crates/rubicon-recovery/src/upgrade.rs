//! Moving a stopped chain to protocol version 3. `docs/upgrade.md` is the runbook.
//!
//! The new epoch follows a notarized block, and a validator approves only if its log has no
//! notarization of a higher view. A quorum logs a notarization before it finalizes the block, so
//! every quorum of approvals includes an honest validator that has logged each final block's.
//! Simplex notarizes only descendants of a final block in higher views, so none is dropped.

use std::{cmp::Reverse, collections::BTreeMap, fs, iter, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use rubicon_consensus::APPROVAL_MARKER_FILE;
use rubicon_deploy::{Deployment, NodeConfig, files};
use rubicon_engine::Application;
use rubicon_master::{ConsensusVerifier, FinalMasterBlock, Finality, FinalityProof, MasterBlock};
use rubicon_runtime::Runtime;
use rubicon_store::{FileDisk, Store};
use rubicon_types::{
    EpochStart, Genesis, RECONFIGURABLE_VERSION, SecretKey, StartReason, decode, encode,
};

use crate::{
    Plan, Sources,
    notarized::{LastBlocks, get_proposal, verify_last_blocks},
    plan::{PLAN_FILE, create_store},
    read_validator_keys,
    sources::{DataDirectory, check_stopped, list_local_replicas},
};

/// Holds the [`LastBlocks`]. The format version of the plan file covers it.
const LAST_BLOCKS_FILE: &str = "last_blocks";
/// The final blocks that a plan includes. A process that lags by more syncs from its peers.
const FINAL_BLOCK_COUNT: u64 = 16;
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(1);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(60);

/// Upgrades a stopped chain whose directory holds the keys of a quorum, or completes an interrupted
/// upgrade. Returns `false` if the chain is past version 2, is still to migrate from
/// version 1, or has no block in its epoch.
pub async fn upgrade_local_chain(
    application: &impl Application,
    runtime: &Runtime,
    deployment: &Deployment,
) -> Result<bool> {
    let directory = (deployment.directory).join(format!("upgrade-{RECONFIGURABLE_VERSION}"));
    let open_plan = || Plan::open(deployment, &directory, StartReason::Migration);
    let plan = match directory
        .join(PLAN_FILE)
        .exists()
        .then(open_plan)
        .transpose()?
    {
        Some(plan) if plan.read_approvals().len() >= plan.quorum() => Some(plan),
        // Without a quorum of approvals, the chain may have run since that plan.
        _ => Plan::create_upgrade(application, deployment, &directory).await?,
    };
    let Some(plan) = plan else {
        return Ok(false);
    };
    if plan.read_approvals().len() < plan.quorum() {
        let keys = read_validator_keys(deployment, &[])?;
        plan.approve_upgrade(application, runtime, &keys).await?;
    }
    plan.apply_upgrade(application, runtime).await?;
    fs::remove_file(directory.join(PLAN_FILE))?;
    files::remove_directory(&directory)?;
    Ok(true)
}

impl Plan {
    /// Writes the plan of an upgrade to `directory`. Returns `None` if the chain is past
    /// version 2, is still to migrate from version 1, or has no block in its epoch.
    pub async fn create_upgrade(
        application: &impl Application,
        deployment: &Deployment,
        directory: &Path,
    ) -> Result<Option<Self>> {
        if deployment.genesis.config.protocol_version >= RECONFIGURABLE_VERSION {
            return Ok(None);
        }
        let sources = open_local_logs(application, deployment).await?;
        let previous = sources.finality.latest_epoch();
        if !(2..RECONFIGURABLE_VERSION).contains(&previous.config.protocol_version) {
            return Ok(None);
        }
        let Some(last_blocks) = find_last_blocks(&sources).await? else {
            return Ok(None);
        };
        let parent = (last_blocks.1.last()).context("no log has the last notarized block")?;
        let start = EpochStart {
            previous_id: previous.id,
            reason: StartReason::Migration,
            config: Arc::new(previous.config.create_successor()),
            parent_height: parent.height,
            parent_hash: parent.hash(),
            dropped_blocks: Vec::new(),
        };
        files::write_atomically(&directory.join(LAST_BLOCKS_FILE), |writer| {
            writer.write_all(&encode(&last_blocks))
        })?;
        Self::write_start(deployment, directory, start, &sources.finality).map(Some)
    }

    /// Signs with each of `keys`, if its validator's log shows that the plan keeps every final block.
    pub async fn approve_upgrade(
        &self,
        application: &impl Application,
        runtime: &Runtime,
        keys: &[SecretKey],
    ) -> Result<()> {
        let sources = open_local_logs(application, &self.deployment).await?;
        self.check_epoch(&sources)?;
        let view = self.read_last_blocks()?.0.subject.view();
        let local_view = (find_last_blocks(&sources).await?)
            .map_or(0, |(certificate, _)| certificate.subject.view());
        ensure!(
            local_view <= view,
            "the plan ends at consensus view {view}, but this machine has a block of view {local_view} that may be final; propose the upgrade on this machine"
        );
        // Release 0.4.0 could drop a notarization from its log, and still vote to finalize that block.
        for DataDirectory {
            path,
            store,
            records,
            ..
        } in &sources.directories
        {
            let vote_view =
                rubicon_consensus::read_finalize_vote_view(store, records, self.previous.id).await;
            ensure!(
                vote_view <= view,
                "the plan ends at consensus view {view}, but {} has a vote to finalize view {vote_view}; run the chain until it finalizes a block, and propose again",
                path.display()
            );
        }
        for key in keys {
            let validator = self.find_validator(key)?;
            let config = self.find_consensus_config(validator)?.with_context(|| {
                format!(
                    "validator {validator} must approve on the machine that has its data directory"
                )
            })?;
            let check_log = async |store: &Store| {
                ensure!(
                    !store.is_incomplete(),
                    "the data directory of {} is empty, restored or damaged; let it sync with the running chain first",
                    config.name
                );
                Ok(())
            };
            access_store(runtime, &self.deployment.genesis, &config, check_log).await?;
        }
        keys.iter().try_for_each(|key| self.write_approval(key))
    }

    /// Logs the epoch start, and the blocks up to its parent, in each data directory on this
    /// machine. It can be run again.
    pub async fn apply_upgrade(
        &self,
        application: &impl Application,
        runtime: &Runtime,
    ) -> Result<()> {
        let starts = self.list_approved_starts()?;
        let (_, blocks) = self.read_last_blocks()?;
        let sources = open_local_logs(application, &self.deployment).await?;
        (sources.finality.add_epoch_starts(&starts))
            .context("this machine follows another plan")?;
        let epoch = sources.finality.latest_epoch().number();
        ensure!(
            epoch == self.start.config.epoch,
            "the chain is already in epoch {epoch}"
        );
        for config in list_local_replicas(&self.deployment)? {
            let mut directories = sources.directories.iter();
            let Some(DataDirectory {
                path,
                store,
                records,
                tip,
                ..
            }) = directories.find(|directory| directory.path == config.data_directory)
            else {
                continue;
            };
            // The process retires such a log when it starts, and learns the epoch from its peers.
            let logged =
                rubicon_consensus::read_epoch_starts(store, records, &sources.genesis).await;
            let mut missed_starts = sources
                .finality
                .iter_starts_after(logged.finality.latest_epoch().number());
            if logged.is_log_obsolete
                || missed_starts.any(|approved| approved.start.reason == StartReason::Recovery)
            {
                continue;
            }
            let append_records = async |store: &Store| {
                rubicon_consensus::append_epoch_starts(store, &starts, epoch);
                let tip = tip.unwrap_or(sources.chain_id);
                let mut missing = blocks.iter().skip_while(|block| block.parent_hash != tip);
                while let Some(block) = missing.next().cloned() {
                    let descendants = missing.clone().map(MasterBlock::summarize).collect();
                    let proof = FinalityProof::from_epoch_start(descendants);
                    rubicon_consensus::append_final_block(
                        store,
                        &FinalMasterBlock { block, proof },
                    );
                }
                Ok(())
            };
            access_store(runtime, &self.deployment.genesis, &config, append_records).await?;
            let marker_path = path.join(APPROVAL_MARKER_FILE);
            if marker_path.exists() {
                fs::remove_file(&marker_path)?;
                rubicon_api::sync_parent_directory(&marker_path)?;
            }
        }
        Ok(())
    }

    /// Checks that the blocks lead to the parent, and that a quorum has notarized it.
    fn read_last_blocks(&self) -> Result<LastBlocks> {
        let path = self.directory.join(LAST_BLOCKS_FILE);
        let read = || anyhow::Ok(decode::<LastBlocks>(&fs::read(&path)?)?);
        let last_blocks = read().with_context(|| format!("cannot read {}", path.display()))?;
        let (height, hash) = (self.start.parent_height, self.start.parent_hash);
        ensure!(
            verify_last_blocks(&self.previous, &last_blocks)
                && (last_blocks.1.last())
                    .is_some_and(|block| (block.height, block.hash()) == (height, hash)),
            "{} does not lead to a notarized master block {hash} at height {height}",
            path.display()
        );
        Ok(last_blocks)
    }
}

/// Opens the store of a stopped process for writing, which also detects a restored directory.
async fn access_store(
    runtime: &Runtime,
    genesis: &Genesis,
    config: &NodeConfig,
    access: impl AsyncFnOnce(&Store) -> Result<()>,
) -> Result<()> {
    let disk = Arc::new(FileDisk::open(&config.data_directory)?);
    let store = create_store(runtime, disk.clone(), genesis, config.disk_budget_bytes())?;
    // It releases no segment, so nothing is pruned.
    let pruner = store.register_pruner("upgrade");
    let result = access(&store).await;
    store.close().await?;
    drop((store, pruner));
    release_disk(runtime, disk).await?;
    result
}

/// Returns once the directory is unlocked. The tasks of a closed store hold `disk` until they end.
async fn release_disk(runtime: &Runtime, disk: Arc<FileDisk>) -> Result<()> {
    let wait_for_tasks = async {
        while Arc::strong_count(&disk) > 1 {
            runtime.sleep(RELEASE_POLL_INTERVAL).await;
        }
    };
    (runtime.timeout(RELEASE_TIMEOUT, wait_for_tasks).await)
        .with_context(|| format!("a closed store still holds {disk:?} after {RELEASE_TIMEOUT:?}"))
}

async fn open_local_logs<A: Application>(
    application: &A,
    deployment: &Deployment,
) -> Result<Sources<A>> {
    check_stopped(deployment)?;
    let paths: Vec<_> = (list_local_replicas(deployment)?.into_iter())
        .map(|config| config.data_directory)
        .filter(|path| path.is_dir())
        .collect();
    Sources::read(application, &deployment.genesis, &paths).await
}

/// The notarized or finalized block of the highest view in the latest epoch, with its ancestors.
async fn find_last_blocks(sources: &Sources<impl Application>) -> Result<Option<LastBlocks>> {
    let (mut certificates, mut blocks, mut final_height) = (Vec::new(), BTreeMap::new(), 0);
    for directory in &sources.directories {
        if directory.has_fork_evidence {
            bail!(
                "{} shows a fork; run `rubicon recover`",
                directory.path.display()
            );
        }
        let (logged, notarized) =
            rubicon_consensus::read_stored_notarizations(&directory.store, &directory.records)
                .await;
        certificates.extend(logged);
        blocks.extend(notarized.into_iter().map(|block| (block.hash(), block)));
    }
    for block in sources
        .blocks
        .values()
        .filter_map(|known| known.full.as_ref())
    {
        certificates.extend(Finality::decode(&block.proof).map(|finality| finality.finalization));
        final_height = final_height.max(block.block.height);
    }
    certificates.sort_by_key(|certificate| Reverse(certificate.subject.view()));
    let verifier = ConsensusVerifier::new(sources.finality.latest_epoch());
    let find_block = |hash| {
        (blocks.get(&hash)).or_else(|| Some(&sources.blocks.get(&hash)?.full.as_ref()?.block))
    };
    Ok(certificates.into_iter().find_map(|certificate| {
        let proposal =
            get_proposal(&certificate).filter(|_| verifier.verify_certificate(&certificate))?;
        let mut ancestry: Vec<_> = iter::successors(find_block(proposal.block_hash), |block| {
            find_block(block.parent_hash)
        })
        .take_while(|block| block.height + FINAL_BLOCK_COUNT > final_height)
        .cloned()
        .collect();
        ancestry.reverse();
        Some((certificate, ancestry))
    }))
}

#[cfg(test)]
mod tests {
    use rubicon_runtime::RuntimeConfig;
    use rubicon_types::EpochConfig;
    use serde_json::json;

    use super::*;

    #[test]
    fn directory_is_unlocked_only_after_its_last_user_ends() {
        let directory = tempfile::tempdir().unwrap();
        let genesis = Genesis {
            name: "test".into(),
            is_test_chain: true,
            config: EpochConfig::new(0),
            shards: Vec::new(),
        };
        let fields = json!({
            "name": "verifier", "role": "verifier", "data_directory": directory.path(),
            "genesis_file": "", "topology_file": "", "key_file": "",
        });
        let config: NodeConfig = serde_json::from_value(fields).unwrap();
        let result = rubicon_runtime::run(RuntimeConfig::default(), async |runtime| {
            let hold_store = async |store: &Store| {
                let (held_store, delay) = (store.clone(), runtime.clone());
                runtime.spawn("store_task", async move {
                    delay.sleep(Duration::from_secs(1)).await;
                    drop(held_store);
                });
                Ok(())
            };
            access_store(&runtime, &genesis, &config, hold_store)
                .await
                .unwrap();
            FileDisk::open(directory.path()).unwrap();
        });
        result.unwrap();
    }
}

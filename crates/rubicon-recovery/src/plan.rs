//! The plan directory, which operators pass from machine to machine.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use rubicon_deploy::{Deployment, files};
use rubicon_master::{BlockSummary, FinalityVerifier, MasterState};
use rubicon_runtime::Runtime;
use rubicon_store::{FileDisk, RETIRED_DIRECTORY_PREFIX, Store, StoreConfig};
use rubicon_types::{
    ApprovedEpochStart, Epoch, EpochConfig, EpochStart, Genesis, ShardSet, SignerKnowledge,
    StartReason, decode, encode,
};
use serde::{Deserialize, Serialize};

use crate::{
    Choice, Recoverable, Sources, Survey,
    approval::{APPROVALS_DIRECTORY, reuse_nonce},
    assembly::Assembly,
    payment_list::{PAYMENTS_FILE, hash_payments},
    resend_rules::add_resend_rules,
    sources::check_stopped,
    survey::Candidate,
};

const FORMAT_VERSION: u32 = 1;
pub(crate) const PLAN_FILE: &str = "plan.json";
pub(crate) const STORE_DIRECTORY: &str = "final_state";
/// Holds the files of a plan until all are written.
const PARTIAL_DIRECTORY: &str = "partial";
/// In the store directory: the Borsh list of the summaries of the parent and its ancestors. With
/// them, an approver compares blocks that are older than the plan's.
const ANCESTORS_FILE: &str = "ancestors";
/// In the store directory: the master height up to which the proposer found the branch archived.
const ARCHIVED_HEIGHT_FILE: &str = "archived_height.json";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PlanFile {
    format_version: u32,
    start: EpochStart,
    earlier_starts: Vec<ApprovedEpochStart>,
}

/// A proposed recovery or upgrade: an epoch start, and the verified data from which the new epoch begins.
pub struct Plan {
    /// The plan directory.
    pub directory: PathBuf,
    /// What the validators approve.
    pub start: EpochStart,
    /// The epoch that ends.
    pub(crate) previous: Epoch,
    pub(crate) earlier_starts: Vec<ApprovedEpochStart>,
    pub(crate) deployment: Deployment,
}

impl Plan {
    /// Writes the plan for `choice` to `directory`, in place of any plan that is there.
    pub async fn create(
        runtime: &Runtime,
        deployment: &Deployment,
        survey: &Survey<'_, impl Recoverable>,
        choice: Choice,
        directory: &Path,
    ) -> Result<Self> {
        check_stopped(deployment)?;
        let candidate = survey.select_candidate(choice)?;
        let finality = &candidate.branch.sources.finality;
        // If that block ends its epoch, the next epoch's validators approve.
        if let Some(block) = candidate.branch.read_block(candidate.state.height).await? {
            finality.add_epoch_end(&block)?;
        }
        let previous = finality.latest_epoch();
        check_known_members(deployment, previous)?;
        ensure!(
            !candidate.state.config.has_old_version(),
            "the newest state that has survived, at master block {}, has the protocol version of an earlier release; apply the plan of `rubicon upgrade` again, or recover with that release and then upgrade",
            candidate.state.height
        );
        // An earlier plan in `directory` may be a source, so it stays until this one is complete.
        let partial_directory = directory.join(PARTIAL_DIRECTORY);
        files::remove_directory(&partial_directory)?;
        let store_directory = partial_directory.join(STORE_DIRECTORY);
        let disk = FileDisk::open(&store_directory)?;
        let store = create_store(
            runtime,
            disk,
            &deployment.genesis,
            StoreConfig::default().budget_bytes,
        )?;
        rubicon_consensus::append_epoch_starts(
            &store,
            &finality.list_epoch_starts(),
            previous.number(),
        );
        let shards = ShardSet::all(deployment.genesis.shard_count());
        let archived_height = candidate.branch.find_archived_height().await?;
        Assembly::write(
            &candidate.branch,
            &candidate.state,
            &store,
            shards,
            archived_height,
        )
        .await?;
        store.close().await?;
        files::write_json(
            &store_directory.join(ARCHIVED_HEIGHT_FILE),
            &archived_height,
        )?;
        (candidate.branch.sources)
            .write_notarized_blocks(&candidate.state.block_hash, &store_directory)?;
        let ancestors = candidate
            .branch
            .list_ancestors(candidate.state.height)
            .await?;
        files::write_atomically(&store_directory.join(ANCESTORS_FILE), |writer| {
            writer.write_all(&encode(&ancestors))
        })?;
        let externals = (candidate.dropped)
            .write_payments(candidate.branch.sources, &partial_directory)
            .await?;
        let mut start = create_start(finality, candidate);
        start.recovery.ancestor_times = candidate.state.outages.select_ancestor_times(&ancestors);
        start.recovery.resumptions = list_resumptions(&candidate.state).into_iter().collect();
        start.recovery.payments_hash = Some(hash_payments(&partial_directory)?);
        start.recovery.nonce =
            Some(u128::from(runtime.random_u64()) << 64 | u128::from(runtime.random_u64()));
        let known_until_ms = survey.report.known_until_ms.unwrap_or(0);
        start.recovery.knowledge = Some(SignerKnowledge {
            known_until_ms,
            proposed_at_ms: known_until_ms.max(runtime.read_wall_clock_us() / 1000),
        });
        add_resend_rules(&mut start, externals, candidate.state.time_ms);
        if choice.reuses_nonce {
            reuse_nonce(deployment, &mut start)?;
        }
        install_files(runtime, candidate.branch.sources, directory)?;
        Self::write_start(deployment, directory, start, finality)
    }

    /// Completes the plan in `directory` with `start`, which follows the epochs of `finality`.
    pub(crate) fn write_start(
        deployment: &Deployment,
        directory: &Path,
        start: EpochStart,
        finality: &FinalityVerifier,
    ) -> Result<Self> {
        let file = PlanFile {
            format_version: FORMAT_VERSION,
            start,
            earlier_starts: finality.list_epoch_starts(),
        };
        files::write_json(&directory.join(PLAN_FILE), &file)?;
        Self::open(deployment, directory, file.start.reason)
    }

    /// Reads the plan in `directory`, and checks that it changes nothing but the epoch and its version.
    pub fn open(deployment: &Deployment, directory: &Path, reason: StartReason) -> Result<Self> {
        let PlanFile {
            format_version,
            start,
            earlier_starts,
        } = files::read_json(&directory.join(PLAN_FILE))?;
        ensure!(
            format_version == FORMAT_VERSION,
            "the plan has format_version {format_version}; expected {FORMAT_VERSION}"
        );
        let finality = FinalityVerifier::new(&deployment.genesis);
        finality.add_epoch_starts(&earlier_starts)?;
        let previous = finality.latest_epoch().clone();
        start.validate(&previous)?;
        ensure!(
            start.reason == reason,
            "the plan's reason is {:?}; expected {reason:?}",
            start.reason
        );
        let expected_config = EpochConfig {
            protocol_version: start.config.protocol_version,
            ..create_config(&finality, start.parent_height)
        };
        ensure!(
            *start.config == expected_config,
            "the plan changes the configuration of epoch {}",
            previous.number()
        );
        Ok(Self {
            directory: directory.to_owned(),
            start,
            previous,
            earlier_starts,
            deployment: deployment.clone(),
        })
    }

    /// It is 0 if the proposer read no archive, or the plan does not say.
    pub(crate) fn read_archived_height(&self) -> Result<u64> {
        let path = self.get_store_directory().join(ARCHIVED_HEIGHT_FILE);
        match path.exists() {
            true => files::read_json(&path),
            false => Ok(0),
        }
    }

    pub(crate) fn get_store_directory(&self) -> PathBuf {
        self.directory.join(STORE_DIRECTORY)
    }
}

/// Moves the partial plan in `directory` to its final paths. An earlier plan that is a source, or that
/// has approvals, may hold the chain's only state or list of dropped payments, so it is retired.
fn install_files(
    runtime: &Runtime,
    sources: &Sources<impl Recoverable>,
    directory: &Path,
) -> Result<()> {
    let (partial_directory, store_directory) = (
        directory.join(PARTIAL_DIRECTORY),
        directory.join(STORE_DIRECTORY),
    );
    let rename_path = |from: &Path, to: &Path| {
        fs::rename(from, to)
            .with_context(|| format!("cannot rename {} to {}", from.display(), to.display()))
    };
    let is_source = store_directory.canonicalize().is_ok_and(|old_path| {
        (sources.directories.iter()).any(|source| {
            source
                .path
                .canonicalize()
                .is_ok_and(|path| path == old_path)
        })
    });
    if is_source || directory.join(APPROVALS_DIRECTORY).exists() {
        let time_ms = runtime.read_wall_clock_us() / 1000;
        let retired_directory = directory.join(format!("{RETIRED_DIRECTORY_PREFIX}{time_ms}"));
        fs::create_dir(&retired_directory)
            .with_context(|| format!("cannot create {}", retired_directory.display()))?;
        // Without its `plan.json`, the directory is no plan.
        for name in [PLAN_FILE, PAYMENTS_FILE, STORE_DIRECTORY] {
            if directory.join(name).exists() {
                rename_path(&directory.join(name), &retired_directory.join(name))?;
            }
        }
        // If `directory` is the deployment's, the approvals are also the record of what its keys signed.
        let approvals = directory.join(APPROVALS_DIRECTORY);
        if approvals.exists() && !Deployment::exists(directory) {
            rename_path(&approvals, &retired_directory.join(APPROVALS_DIRECTORY))?;
        }
    }
    files::remove_directory(&store_directory)?;
    for name in files::list_directory(&partial_directory)? {
        rename_path(&partial_directory.join(&name), &directory.join(&name))?;
    }
    files::remove_directory(&partial_directory)
}

/// Fails unless `members.json` is absent, or shows no epoch after `previous`.
pub(crate) fn check_known_members(deployment: &Deployment, previous: &Epoch) -> Result<()> {
    deployment.get_members_file().check_integrity().context(
        "members.json may show later final blocks; replace it with another host's, or delete it if none has one",
    )?;
    let known_epoch = (deployment.topology.get_membership()).map_or(0, |known| known.epoch);
    ensure!(
        known_epoch <= previous.number(),
        "members.json shows epoch {known_epoch}, but the sources end in epoch {}, so later final blocks exist; add newer sources. \
         If they are lost, delete members.json and checkpoint.json on every host, and each indexer's data",
        previous.number()
    );
    Ok(())
}

/// The unverified summaries in `store_directory`, if it belongs to a plan that has them.
pub(crate) fn read_ancestors(store_directory: &Path) -> Result<Vec<BlockSummary>> {
    let path = store_directory.join(ANCESTORS_FILE);
    if !path.exists() {
        return Ok(Vec::new());
    }
    let read = || anyhow::Ok(decode(&fs::read(&path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// Creates a store on an empty `disk`. Nothing else uses the disk, so snapshots have no rate limit.
pub(crate) fn create_store(
    runtime: &Runtime,
    disk: impl Into<Arc<FileDisk>>,
    genesis: &Genesis,
    budget_bytes: u64,
) -> Result<Store> {
    let config = StoreConfig {
        budget_bytes,
        snapshot_bytes_per_s: u64::MAX,
        ..StoreConfig::default()
    };
    Ok(Store::open(
        runtime.clone(),
        disk.into(),
        genesis.compute_chain_id(),
        config,
    )?
    .0)
}

/// The configuration of an epoch that follows the master block at `parent_height`. If that undoes
/// a change of members, the members are those of the parent's state.
fn create_config(finality: &FinalityVerifier, parent_height: u64) -> EpochConfig {
    let latest = finality.latest_epoch().config.create_successor();
    EpochConfig {
        epoch: latest.epoch,
        protocol_version: latest.protocol_version,
        ..(finality
            .find_epoch_at(parent_height.saturating_add(1))
            .config)
            .create_successor()
    }
}

/// The resumptions of a start whose parent has `state`.
pub(crate) fn list_resumptions(state: &MasterState) -> Vec<(u64, u64)> {
    state.outages.iter_resumptions().collect()
}

fn create_start(
    finality: &FinalityVerifier,
    Candidate { state, dropped, .. }: &Candidate<impl Recoverable>,
) -> EpochStart {
    EpochStart {
        previous_id: finality.latest_epoch().id,
        reason: StartReason::Recovery,
        config: Arc::new(create_config(finality, state.height)),
        parent_height: state.height,
        parent_hash: state.block_hash,
        dropped_blocks: dropped.list_abandoned_hashes(),
        recovery: Default::default(),
        upgrade: None,
    }
}

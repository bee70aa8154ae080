//! Checking a plan on an operator's own machine, and signing it.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use rubicon_consensus::APPROVAL_MARKER_FILE;
use rubicon_deploy::{Deployment, NodeConfig, RoleKind, files};
use rubicon_engine::Application;
use rubicon_master::{FinalityVerifier, MasterState};
use rubicon_types::{Approval, ApprovedEpochStart, EpochStart, Hash, SecretKey, compute_quorum};

use crate::{
    Loss, Plan, Recoverable, SourceOptions, Sources,
    assembly::Assembly,
    branch::Branch,
    loss::DroppedHistory,
    plan::{check_known_members, list_resumptions},
    sources::{check_stopped, list_local_replicas},
    survey::list_branches,
};

/// In a plan directory, and in a deployment directory as the record of what its keys have signed.
pub(crate) const APPROVALS_DIRECTORY: &str = "approvals";

/// The record of the chain's epoch starts up to the last recovery that was applied on this machine.
fn get_applied_starts_path(deployment_directory: &Path) -> PathBuf {
    (deployment_directory.join(APPROVALS_DIRECTORY)).join("applied_starts.json")
}

/// The unverified epoch starts up to the last recovery that was applied in `deployment_directory`.
pub fn read_applied_starts(deployment_directory: &Path) -> Result<Vec<ApprovedEpochStart>> {
    let path = get_applied_starts_path(deployment_directory);
    match path.exists() {
        true => files::read_json(&path),
        false => Ok(Vec::new()),
    }
}

/// Adds the recorded starts to `finality`. They may have no other source after a second disaster.
pub(crate) fn add_applied_starts(
    deployment: &Deployment,
    finality: &FinalityVerifier,
) -> Result<()> {
    let path = get_applied_starts_path(&deployment.directory);
    (finality.add_epoch_starts(&read_applied_starts(&deployment.directory)?))
        .with_context(|| format!("in {}", path.display()))
}

/// Adds `starts`, which end with that of `epoch`, to the record. Its nonce is never proposed again.
pub(crate) fn record_applied_starts(
    deployment: &Deployment,
    starts: &[ApprovedEpochStart],
    epoch: u32,
) -> Result<()> {
    let finality = FinalityVerifier::new(&deployment.genesis);
    finality.add_epoch_starts(starts)?;
    add_applied_starts(deployment, &finality).context("this machine follows another plan")?;
    files::write_json(
        &get_applied_starts_path(&deployment.directory),
        &finality.list_epoch_starts(),
    )?;
    let path = get_signed_start_path(deployment, epoch);
    if path.exists() {
        std::fs::remove_file(path)?;
    }
    Ok(())
}

fn get_signed_start_path(deployment: &Deployment, epoch: u32) -> PathBuf {
    (deployment.directory.join(APPROVALS_DIRECTORY)).join(format!("epoch-{epoch}-start.json"))
}

/// Gives `start` the nonce and proposal time of an interrupted `resume`, or records them for the next one.
pub(crate) fn reuse_nonce(deployment: &Deployment, start: &mut EpochStart) -> Result<()> {
    let path = get_signed_start_path(deployment, start.config.epoch);
    if path.exists() {
        let earlier: EpochStart = files::read_json(&path)?;
        if let Some(nonce) = earlier.recovery.nonce {
            start.recovery.nonce = Some(nonce);
        }
        if let (Some(earlier), Some(current)) =
            (earlier.recovery.knowledge, start.recovery.knowledge)
            && earlier.known_until_ms == current.known_until_ms
        {
            start.recovery.knowledge = Some(earlier);
        }
    }
    files::write_json(&path, start)
}

/// A false time or resumption would drop blocks of the kept chain, and a missing one would keep those of a fork.
async fn check_ancestry(
    start: &EpochStart,
    kept: &Branch<'_, impl Application>,
    state: &MasterState,
) -> Result<()> {
    let outage_times = state.outages.select_ancestor_times(&[]);
    for (height, time_ms) in start.recovery.ancestor_times.iter().copied() {
        ensure!(
            outage_times.contains(&(height, time_ms))
                || (kept.read_summary(height).await?)
                    .is_some_and(|summary| summary.time_ms == time_ms),
            "the plan's recovery gives master block {height} the time_ms {time_ms}, which the kept branch does not show"
        );
    }
    let (resumptions, expected) = (
        Vec::from_iter(start.recovery.resumptions.iter().copied()),
        list_resumptions(state),
    );
    ensure!(
        resumptions == expected,
        "the plan's recovery has the resumptions {resumptions:?}; expected {expected:?}"
    );
    let terms = &start.recovery;
    ensure!(
        terms.nonce.is_some()
            && terms.payments_hash.is_some()
            && terms.ancestor_times.is_superset(&outage_times),
        "the plan's recovery lacks its nonce, its payments hash or the time of an outage; propose it again"
    );
    Ok(())
}

/// Reads `key_files` or, if there are none, the validator keys of `deployment` on this machine.
pub fn read_validator_keys(
    deployment: &Deployment,
    key_files: &[PathBuf],
) -> Result<Vec<SecretKey>> {
    let mut paths = key_files.to_vec();
    if paths.is_empty() {
        let configs = list_local_replicas(deployment)?.into_iter();
        let verifiers =
            configs.filter(|config| config.role == RoleKind::Verifier && config.key_file.exists());
        paths.extend(verifiers.map(|config| config.validator_key_file.unwrap_or(config.key_file)));
    }
    ensure!(
        !paths.is_empty(),
        "{} holds no validator key; name one with --key",
        deployment.directory.display()
    );
    paths
        .iter()
        .map(|path| Ok(rubicon_api::read_key_file(path)?))
        .collect()
}

impl Plan {
    /// Like [`read_validator_keys`]. Of this machine's keys, it takes only those of the epoch that ends.
    pub fn read_keys(&self, key_files: &[PathBuf]) -> Result<Vec<SecretKey>> {
        let mut keys = read_validator_keys(&self.deployment, key_files)?;
        if key_files.is_empty() && keys.iter().any(|key| self.find_validator(key).is_ok()) {
            keys.retain(|key| self.find_validator(key).is_ok());
        }
        Ok(keys)
    }

    /// Verifies that the plan's data is complete, and compares it with this machine's sources.
    /// Then signs with each of `keys`. Returns what the plan drops of those sources, and the number
    /// of lines in its list of dropped payments that they do not confirm.
    pub async fn approve(
        &self,
        application: &impl Recoverable,
        keys: &[SecretKey],
        options: &SourceOptions,
        drops_final_blocks: bool,
    ) -> Result<(Loss, usize)> {
        ensure!(
            !self.previous.config.has_old_version(),
            "the plan recovers a chain of an earlier release, so that release must approve it"
        );
        check_stopped(&self.deployment)?;
        let state = self
            .verify_data(&self.open_data(application).await?)
            .await?;
        let review = self
            .review_loss(application, &state, options, drops_final_blocks)
            .await?;
        check_known_members(&self.deployment, &self.previous)?;
        keys.iter().try_for_each(|key| self.write_approval(key))?;
        Ok(review)
    }

    /// The valid approvals in the plan directory, in validator order.
    pub fn read_approvals(&self) -> Vec<Approval> {
        (0..self.previous.config.validators.len() as u16)
            .filter_map(|validator| {
                let approval: Approval =
                    files::read_json(&self.get_approval_path(&self.directory, validator)).ok()?;
                (approval.validator == validator
                    && self.start.verify_approval(&self.previous, &approval))
                .then_some(approval)
            })
            .collect()
    }

    /// The number of approvals that the plan needs.
    pub fn quorum(&self) -> usize {
        compute_quorum(self.previous.config.validators.len())
    }

    pub(crate) async fn open_data<A: Application>(&self, application: &A) -> Result<Sources<A>> {
        Sources::read(
            application,
            &self.deployment.genesis,
            &[self.get_store_directory()],
        )
        .await
    }

    /// Checks that the chain can continue from `sources`. Returns the parent's state.
    pub(crate) async fn verify_data(
        &self,
        sources: &Sources<impl Application>,
    ) -> Result<Arc<MasterState>> {
        let verify = async {
            let branch = self.trace_parent(sources).await?;
            let state = sources.blocks[&self.start.parent_hash].proven.state.clone();
            let state = state.context("it has no master state")?;
            Assembly::verify(&branch, &state).await?;
            anyhow::Ok(state)
        };
        verify
            .await
            .with_context(|| format!("the plan in {} is incomplete", self.directory.display()))
    }

    async fn review_loss(
        &self,
        application: &impl Recoverable,
        state: &Arc<MasterState>,
        options: &SourceOptions,
        drops_final_blocks: bool,
    ) -> Result<(Loss, usize)> {
        let mut options = options.clone();
        // The proposer has read such an archive, or has passed `--no-archive`.
        options.is_indexer_archive_optional = true;
        options.data_directories.push(self.get_store_directory());
        let sources = Sources::open(application, &self.deployment, &options).await?;
        self.check_epoch(&sources)?;
        let (branches, chosen) = (
            list_branches(&sources).await?,
            self.trace_parent(&sources).await?,
        );
        for branch in &branches {
            self.check_stopped_chain(branch.tip.height, branch.tip.time_ms)?;
        }
        let dropped = DroppedHistory::find(&branches, &chosen, state).await?;
        let loss = dropped.measure_loss();
        loss.check_consent(drops_final_blocks)?;
        dropped.check_start(&self.start)?;
        check_ancestry(&self.start, &chosen, state).await?;
        let unconfirmed_count = dropped
            .check_payments(&sources, &self.directory, &self.start)
            .await?;
        self.check_payments_hash()?;
        Ok((loss, unconfirmed_count))
    }

    /// Fails if the final master block with `height` and `time_ms` is later than the proposal.
    pub(crate) fn check_stopped_chain(&self, height: u64, time_ms: u64) -> Result<()> {
        ensure!(
            !self.start.is_proposed_before(time_ms),
            "final master block {height} with time_ms {time_ms} is later than the plan, so the chain has continued without              it, as after a drill; stop the chain and propose again, or move that data away if its branch is abandoned"
        );
        Ok(())
    }

    pub(crate) fn check_epoch(&self, sources: &Sources<impl Application>) -> Result<()> {
        let latest = sources.finality.latest_epoch();
        ensure!(
            latest.id == self.previous.id,
            "the plan ends epoch {}, but the chain is in epoch {}",
            self.previous.number(),
            latest.number()
        );
        Ok(())
    }

    /// The chain's epoch starts, up to this plan's. Fails unless a quorum has approved it.
    pub(crate) fn list_approved_starts(&self) -> Result<Vec<ApprovedEpochStart>> {
        let approvals = self.read_approvals();
        ensure!(
            approvals.len() >= self.quorum(),
            "the plan has {} valid approvals; it needs {}",
            approvals.len(),
            self.quorum()
        );
        let mut starts = self.earlier_starts.clone();
        starts.push(ApprovedEpochStart::new(self.start.clone(), approvals));
        Ok(starts)
    }

    pub(crate) async fn trace_parent<'a, A: Application>(
        &self,
        sources: &'a Sources<A>,
    ) -> Result<Branch<'a, A>> {
        let (height, hash) = (self.start.parent_height, self.start.parent_hash);
        let parent = (sources.blocks.get(&hash).map(|known| &known.proven.summary))
            .filter(|summary| summary.height == height)
            .with_context(|| format!("it has no final master block {hash} at height {height}"))?;
        Branch::trace(sources, parent.clone()).await
    }

    pub(crate) fn find_validator(&self, key: &SecretKey) -> Result<u16> {
        let validator = (self.previous.config.validators.iter())
            .position(|keys| keys.signing_key == key.public_key())
            .with_context(|| {
                format!(
                    "{} is not a validator key of epoch {}",
                    Hash(key.public_key().0),
                    self.previous.number()
                )
            })?;
        Ok(validator as u16)
    }

    /// Two approved starts of one epoch would be a fork, so a key signs only one.
    pub(crate) fn write_approval(&self, key: &SecretKey) -> Result<()> {
        let validator = self.find_validator(key)?;
        let approval = self.start.approve(validator, key);
        let record_path = self.get_approval_path(&self.deployment.directory, validator);
        ensure!(
            !record_path.exists() || files::read_json::<Approval>(&record_path)? == approval,
            "validator {validator} has approved another start of epoch {}; delete {} only if no operator has applied that plan or ever will",
            self.start.config.epoch,
            record_path.display()
        );
        files::write_json(&record_path, &approval)?;
        self.write_marker(validator)?;
        files::write_json(
            &self.get_approval_path(&self.directory, validator),
            &approval,
        )
    }

    /// Keeps `validator`, if it runs on this machine, from voting again in the epoch that ends.
    fn write_marker(&self, validator: u16) -> Result<()> {
        match self.find_consensus_config(validator)? {
            Some(config) => files::write_json(
                &config.data_directory.join(APPROVAL_MARKER_FILE),
                &self.start.hash(),
            ),
            None => Ok(()),
        }
    }

    /// The configuration of the consensus process of `validator`, if it runs on this machine.
    pub(crate) fn find_consensus_config(&self, validator: u16) -> Result<Option<NodeConfig>> {
        let Deployment {
            genesis, topology, ..
        } = &self.deployment;
        let topology = topology.select_members(genesis, &self.previous.config);
        let entry =
            (topology.find_consensus_node(validator)).and_then(|node| topology.get_node(node));
        let mut configs = list_local_replicas(&self.deployment)?.into_iter();
        Ok(entry.and_then(|entry| configs.find(|config| config.name == entry.name)))
    }

    pub(crate) fn get_approval_path(&self, directory: &Path, validator: u16) -> PathBuf {
        let name = format!(
            "epoch-{}-validator-{validator}.json",
            self.start.config.epoch
        );
        directory.join(APPROVALS_DIRECTORY).join(name)
    }
}

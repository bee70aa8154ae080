//! Finds the branches of the final chain, how far each can be restored, and what choosing it drops.

use std::{ops::RangeInclusive, sync::Arc};

use anyhow::{Context, Result, ensure};
use rubicon_engine::Application;
use rubicon_master::{BlockSummary, MasterState, ProvenBlock};
use rubicon_types::Hash;
use serde::Serialize;

use crate::{
    Sources,
    assembly::{Assembly, MissingData},
    branch::Branch,
    loss::{DroppedHistory, Loss},
};

const START_HINT: &str =
    "a source holds that start (see \"Limits\" in docs/operations/recovery.md)";

/// What the sources hold.
#[derive(Debug, Serialize)]
pub struct Report {
    /// The latest epoch that any source knows. A recovery starts the next one.
    pub epoch: u32,
    /// Each replica's data directory, then each indexer's, then the archive.
    pub sources: Vec<SourceReport>,
    /// The chain time of the newest known final block. No source shows whether later ones existed.
    pub known_until_ms: Option<u64>,
    /// Whether two of the branches hold conflicting final blocks.
    pub is_forked: bool,
    /// The branches, highest first. Without a fork, there are several only if history has a gap.
    pub branches: Vec<BranchReport>,
}

/// One data directory, or the archive.
#[derive(Debug, Serialize)]
pub struct SourceReport {
    /// The directory's path, or `archive`.
    pub name: String,
    /// The highest final master block.
    pub tip: Option<BlockReport>,
    /// The tip hash of each branch that contains `tip`.
    pub branches: Vec<Hash>,
    /// Whether the process halted with the evidence of a fork.
    pub has_fork_evidence: bool,
}

/// A final master block.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct BlockReport {
    /// Its height.
    pub height: u64,
    /// Its hash.
    pub hash: Hash,
    /// Its chain time.
    pub time_ms: u64,
}

impl From<&BlockSummary> for BlockReport {
    fn from(summary: &BlockSummary) -> Self {
        Self {
            height: summary.height,
            hash: summary.hash(),
            time_ms: summary.time_ms,
        }
    }
}

/// A final master block without a known descendant, and the result of choosing it.
#[derive(Debug, Serialize)]
pub struct BranchReport {
    /// That block.
    pub tip: BlockReport,
    /// The branch's newest block from which the chain can continue.
    pub restorable: Option<BlockReport>,
    /// Why it cannot continue from a later block.
    pub missing_data: Vec<String>,
    /// What continuing from `restorable` drops, of this branch and of the others.
    pub loss: Loss,
}

/// The operator's decisions.
#[derive(Clone, Copy, Debug, Default)]
pub struct Choice {
    /// The tip hash of the branch to continue. A fork requires it.
    pub branch: Option<Hash>,
    /// Consents to dropping final blocks.
    pub drops_final_blocks: bool,
    /// Repeats the start of an interrupted `resume`, because a key signs only one per epoch.
    pub reuses_nonce: bool,
}

/// A branch with the newest state from which it can continue.
pub(crate) struct Candidate<'a, A: Application> {
    pub branch: Branch<'a, A>,
    pub state: Arc<MasterState>,
    pub dropped: DroppedHistory,
}

/// The result of examining [`Sources`].
pub struct Survey<'a, A: Application> {
    /// What it found.
    pub report: Report,
    candidates: Vec<Candidate<'a, A>>,
}

impl<'a, A: Application> Survey<'a, A> {
    /// Restores each branch in memory, one shard at a time, to prove that its data is intact.
    pub async fn run(sources: &'a Sources<A>) -> Result<Self> {
        let branches = list_branches(sources).await?;
        let mut report = Report {
            epoch: sources.finality.latest_epoch().number(),
            sources: describe_sources(sources, &branches).await?,
            known_until_ms: branches.iter().map(|branch| branch.tip.time_ms).max(),
            is_forked: detect_fork(&branches).await?,
            branches: Vec::new(),
        };
        report.is_forked |= report.sources.iter().any(|source| source.has_fork_evidence);
        report.is_forked |= branches
            .iter()
            .any(|branch| sources.finality.is_dropped(&branch.tip));
        let mut candidates = Vec::new();
        for (branch, (state, missing_data)) in branches
            .iter()
            .zip(find_restorable_states(sources, &branches).await?)
        {
            let mut entry = BranchReport {
                tip: (&branch.tip).into(),
                restorable: None,
                missing_data,
                loss: Loss::default(),
            };
            if let Some(state) = state {
                let dropped = DroppedHistory::find(&branches, branch, &state).await?;
                entry.restorable = Some(BlockReport {
                    height: state.height,
                    hash: state.block_hash,
                    time_ms: state.time_ms,
                });
                entry.loss = dropped.measure_loss();
                candidates.push(Candidate {
                    branch: branch.clone(),
                    state,
                    dropped,
                });
            }
            report.branches.push(entry);
        }
        Ok(Self { report, candidates })
    }

    /// Never decides between conflicting blocks, or drops a final one, by itself.
    pub(crate) fn select_candidate(&self, choice: Choice) -> Result<&Candidate<'a, A>> {
        ensure!(
            choice.branch.is_some() || !self.report.is_forked,
            "the chain has forked; name the branch to continue with --branch"
        );
        let candidate = (self.candidates.iter())
            .filter(|candidate| {
                choice
                    .branch
                    .is_none_or(|hash| hash == candidate.branch.tip.hash())
            })
            .max_by_key(|candidate| candidate.state.height)
            .with_context(|| match choice.branch {
                Some(hash) => format!("no restorable branch has the tip {hash}"),
                None => "no final state can be restored; add data with --disk or --archive".into(),
            })?;
        (candidate.dropped.measure_loss()).check_consent(choice.drops_final_blocks)?;
        Ok(candidate)
    }
}

/// One branch for each final master block that has no known descendant, highest first.
pub(crate) async fn list_branches<A: Application>(
    sources: &Sources<A>,
) -> Result<Vec<Branch<'_, A>>> {
    let mut branches = Vec::new();
    for tip in sources.list_tips() {
        if list_containing_branches(&branches, &tip).await?.is_empty() {
            branches.push(Branch::trace(sources, tip).await?);
        }
    }
    Ok(branches)
}

async fn list_containing_branches<A: Application>(
    branches: &[Branch<'_, A>],
    block: &BlockSummary,
) -> Result<Vec<Hash>> {
    let mut tip_hashes = Vec::new();
    for branch in branches {
        if branch.read_hash(block.height).await? == Some(block.hash()) {
            tip_hashes.push(branch.tip.hash());
        }
    }
    Ok(tip_hashes)
}

async fn describe_sources<A: Application>(
    sources: &Sources<A>,
    branches: &[Branch<'_, A>],
) -> Result<Vec<SourceReport>> {
    let mut entries = Vec::new();
    for directory in &sources.directories {
        let tip = directory
            .tip
            .map(|hash| sources.blocks[&hash].proven.summary.clone());
        entries.push((
            directory.path.display().to_string(),
            tip,
            directory.has_fork_evidence,
        ));
    }
    for index in &sources.indexes {
        let tip = index.find_final_block(u64::MAX).await?;
        let name = index.path.display().to_string();
        entries.push((
            name,
            tip.map(|block| block.proven.summary),
            index.fork_evidence.is_some(),
        ));
    }
    if sources.archive.is_some() {
        let excluded = sources.excluded_blocks.values().map(|block| &block.summary);
        let tip = (excluded.chain(&sources.archive_tip)).max_by_key(|summary| summary.height);
        entries.push(("archive".into(), tip.cloned(), false));
    }
    let mut reports = Vec::new();
    for (name, tip, has_fork_evidence) in entries {
        let branches = match &tip {
            Some(tip) => list_containing_branches(branches, tip).await?,
            None => Vec::new(),
        };
        reports.push(SourceReport {
            name,
            tip: tip.as_ref().map(Into::into),
            branches,
            has_fork_evidence,
        });
    }
    Ok(reports)
}

/// No branch contains the tip of a lower one. They conflict if it has another block at that height
/// or, across a gap in history, if their times or states cannot be those of one chain.
async fn detect_fork<A: Application>(branches: &[Branch<'_, A>]) -> Result<bool> {
    let mut higher: Vec<(&Branch<A>, ProvenBlock)> = Vec::new();
    for branch in branches {
        let height = branch.tip.height;
        let tip = ProvenBlock {
            summary: branch.tip.clone(),
            finality: Default::default(),
            state: Some(branch.compute_state(height).await?).filter(|state| state.height == height),
        };
        for (other, other_tip) in &higher {
            if other.read_hash(height).await?.is_some() || other_tip.conflicts_with(&tip) {
                return Ok(true);
            }
        }
        higher.push((branch, tip));
    }
    Ok(false)
}

/// A branch's newest restorable state, and what is missing for each later one.
type RestorableState = (Option<Arc<MasterState>>, Vec<String>);

/// Goes below the parent of the latest epoch only if no branch can continue from there.
async fn find_restorable_states<A: Application>(
    sources: &Sources<A>,
    branches: &[Branch<'_, A>],
) -> Result<Vec<RestorableState>> {
    let epoch = sources.finality.latest_epoch();
    let mut states = Vec::new();
    for branch in branches {
        states.push(find_restorable_state(branch).await?);
    }
    if epoch.parent_height > 1 && states.iter().all(|(state, _)| state.is_none()) {
        // No recovery undoes the migration from protocol version 1.
        let migration = (sources.finality.get_epoch(1)).map_or(0, |epoch| epoch.parent_height);
        for (branch, (state, missing_data)) in branches.iter().zip(&mut states) {
            if !sources.finality.is_dropped(&branch.tip) {
                let heights = migration.max(1)..=branch.tip.height.min(epoch.parent_height - 1);
                *state = search_states(branch, heights, missing_data).await?;
            }
        }
    }
    Ok(states)
}

/// Searches the states from the parent of the latest epoch.
async fn find_restorable_state<A: Application>(branch: &Branch<'_, A>) -> Result<RestorableState> {
    let finality = &branch.sources.finality;
    let epoch = finality.latest_epoch();
    let (number, min_height) = (epoch.number(), epoch.parent_height.max(1));
    let (mut height, mut missing_data) = (branch.tip.height, Vec::new());
    if finality.is_dropped(&branch.tip) {
        if branch.read_hash(min_height).await? != Some(epoch.parent_hash) {
            let reason = format!(
                "the parent of epoch {number}, which started on another branch; {START_HINT}"
            );
            return Ok((None, vec![reason]));
        }
        if finality.is_abandoned(&branch.tip) {
            missing_data.push(format!(
                "nothing, but the recovery that started epoch {number} did not know this branch, as in a drill; {START_HINT}"
            ));
        }
        height = min_height;
    }
    let state = search_states(branch, min_height..=height, &mut missing_data).await?;
    if state.is_none() && epoch.parent_height > 0 {
        missing_data.push(format!(
            "a complete state from master block {min_height} on, where epoch {number} started; an older state undoes that start"
        ));
    }
    Ok((state, missing_data))
}

/// The newest complete state at `heights`. Adds what each later one lacks to `missing_data`.
async fn search_states<A: Application>(
    branch: &Branch<'_, A>,
    heights: RangeInclusive<u64>,
    missing_data: &mut Vec<String>,
) -> Result<Option<Arc<MasterState>>> {
    let (min_height, mut height) = heights.into_inner();
    while height >= min_height {
        let state = branch.compute_state(height).await?;
        let reason = if state.height < height {
            let reason = format!("no surviving checkpoint leads to master block {height}");
            height = state.height;
            reason
        } else if let Err(error) = Assembly::verify(branch, &state).await {
            let missing = error.downcast::<MissingData>()?;
            height = missing.master_height.saturating_sub(1);
            missing.to_string()
        } else {
            return Ok(Some(state));
        };
        if !missing_data.contains(&reason) {
            missing_data.push(reason);
        }
    }
    Ok(None)
}

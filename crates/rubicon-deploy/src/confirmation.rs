//! The operators' confirmation that a deployment's validators have their newest data.

use std::sync::Arc;

use anyhow::{Result, ensure};
use rubicon_archive::{Archive, ArchiveReader};
use rubicon_ledger::PaymentsApplication;
use rubicon_node::{
    Confirmation, FIRST_START_FILE, NodeConfig, RoleKind, read_stored_chain, write_confirmation,
};
use rubicon_types::{ApprovedEpochStart, Genesis, NodeId, Role, compute_quorum};

use crate::Deployment;

/// Confirms the current or next start of each validator among `nodes`. Returns their number.
pub fn confirm_start(deployment: &Deployment, nodes: &[NodeId]) -> Result<usize> {
    write_confirmations(deployment, nodes, Confirmation::Start)
}

/// Like [`confirm_start`], but confirms only the wall clock, and not the data.
pub fn confirm_clock(deployment: &Deployment, nodes: &[NodeId]) -> Result<usize> {
    write_confirmations(deployment, nodes, Confirmation::Clock)
}

fn write_confirmations(
    deployment: &Deployment,
    nodes: &[NodeId],
    confirmation: Confirmation,
) -> Result<usize> {
    let validators = (nodes.iter()).filter(|&&node| runs_consensus(deployment, node));
    validators.clone().try_for_each(|&node| {
        let config = NodeConfig::load(&deployment.get_config_path(node))?;
        write_confirmation(&config.data_directory, confirmation)
    })?;
    Ok(validators.count())
}

/// Confirms the start of a stopped chain of which this machine has every data directory. It confirms
/// only the clock once a host has joined, because that host may be running or have newer data.
///
/// # Errors
///
/// Fails unless over a third of the validators hold the newest final block of any log or archive.
/// Every quorum then includes one of them, and continues from that block.
pub fn confirm_local_start(deployment: &Deployment) -> Result<()> {
    if (deployment.topology.iter_all()).any(|(node, ..)| node >= NodeId::FIRST_JOINED) {
        let nodes = deployment.topology.iter().map(|(node, _)| node);
        let local_nodes = nodes.filter(|node| deployment.get_config_path(*node).exists());
        return confirm_clock(deployment, &Vec::from_iter(local_nodes)).map(drop);
    }
    let (runtime, genesis) = (tokio::runtime::Runtime::new()?, &deployment.genesis);
    let (mut configs, mut starts) = (Vec::new(), Vec::new());
    let nodes: Vec<_> = deployment.topology.iter().map(|(node, _)| node).collect();
    let (mut final_height, mut validator_heights) = (0, Vec::new());
    for &node in &nodes {
        let config_path = deployment.get_config_path(node);
        let config = NodeConfig::load(&config_path)?;
        let (heights, log_starts) = runtime
            .block_on(read_stored_chain(&config, genesis))?
            .unzip();
        starts = std::cmp::max_by_key(starts, log_starts.unwrap_or_default(), Vec::len);
        final_height = final_height.max(heights.unwrap_or_default().final_height);
        if runs_consensus(deployment, node) {
            let is_unstarted = config_path.with_file_name(FIRST_START_FILE).exists();
            validator_heights.push(heights.or(is_unstarted.then(Default::default)));
        }
        configs.push(config);
    }
    for config in &configs {
        let archived_height = runtime.block_on(read_archived_height(config, genesis, &starts));
        final_height = final_height.max(archived_height.unwrap_or(0));
    }
    let validator_count = validator_heights.len();
    let holder_count = (validator_heights.iter().flatten())
        .filter(|heights| heights.notarized_height >= final_height)
        .count();
    ensure!(
        holder_count > validator_count - compute_quorum(validator_count),
        "only {holder_count} of {validator_count} validators in {} hold the newest final master \
         block, at height {final_height}. The others were wiped or restored, and starting them \
         could fork the chain; put back their newest data, or run `rubicon recover`",
        deployment.directory.display()
    );
    confirm_start(deployment, &nodes).map(drop)
}

fn runs_consensus(deployment: &Deployment, node: NodeId) -> bool {
    let role = &deployment.get_entry(node).role;
    matches!(role, Role::Verifier { runs_consensus, .. } if *runs_consensus)
}

/// The archived master height that `starts` have not dropped. The archive lacks a recovery's start until
/// its archiver has run again. Returns `None` if it is unreadable, which must not keep the chain from starting.
async fn read_archived_height(
    config: &NodeConfig,
    genesis: &Genesis,
    starts: &[ApprovedEpochStart],
) -> Option<u64> {
    let archive_config = (config.archive.as_ref()).filter(|_| config.role == RoleKind::Archiver)?;
    let archive = Archive::open(archive_config, genesis.compute_chain_id()).ok()?;
    // Progress markers are the same for every application.
    let reader = ArchiveReader::new(PaymentsApplication, archive, Arc::new(genesis.clone()));
    reader.verifier().add_epoch_starts(starts).ok()?;
    reader.read_progress().await.ok()?.into_iter().max()
}

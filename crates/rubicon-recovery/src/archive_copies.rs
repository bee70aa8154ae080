//! The choice among the copies of the archive on one machine.

use std::{cmp::Reverse, sync::Arc};

use rubicon_archive::{Archive, ArchiveConfig, ArchiveReader};
use rubicon_deploy::{Deployment, NodeConfig};
use rubicon_engine::Application;

/// The newest of the most complete copies that `configs` name. `None` if the chain has only one
/// copy, or none is readable.
pub(crate) async fn select_copy(
    application: &impl Application,
    deployment: &Deployment,
    configs: &[NodeConfig],
) -> Option<ArchiveConfig> {
    if deployment.topology.list_archive_copies().len() < 2 {
        return None;
    }
    let (genesis, mut ranked) = (Arc::new(deployment.genesis.clone()), Vec::new());
    for config in configs.iter().filter_map(|config| config.archive.as_ref()) {
        // Opening an absent directory would create it.
        if !matches!(config, ArchiveConfig::Directory(path) if !path.is_dir())
            && let Ok(archive) = Archive::open(config, genesis.compute_chain_id())
            && let reader = ArchiveReader::new(application.clone(), archive, genesis.clone())
            && let Some((height, missing_count)) = reader.measure_copy().await
        {
            ranked.push(((Reverse(missing_count), height), config));
        }
    }
    (ranked.into_iter().max_by_key(|(rank, _)| *rank)).map(|(_, config)| config.clone())
}

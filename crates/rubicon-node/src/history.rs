//! Connects an archiver or indexer process to the peer network and the archive.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use rubicon_archive::{Archive, ArchiveConfig, Archiver, History};
use rubicon_deploy::NodeSetup;
use rubicon_indexer::{Indexer, IndexerConfig};
use rubicon_network::Network;
use rubicon_runtime::Runtime;
use rubicon_types::{Role, Topology};
use tokio::sync::oneshot;

use crate::{
    api::open_grpc_port,
    lifecycle::Service,
    process::{bind_network, create_genesis_loader},
};

/// How long a stopping indexer may take for its last checkpoint, which only saves work at its restart.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(3);

fn open_archive(setup: &NodeSetup) -> Result<Option<Archive>> {
    let open = |config| Archive::open(config, setup.genesis.compute_chain_id());
    setup
        .config
        .archive
        .as_ref()
        .map(open)
        .transpose()
        .context("archive")
}

fn spawn_archiver(
    runtime: &Runtime,
    network: Network,
    setup: &NodeSetup,
    topology: Topology,
    archive: Archive,
) -> Archiver {
    Archiver::start(
        runtime.clone(),
        network,
        Arc::new(setup.genesis.clone()),
        Arc::new(topology),
        archive,
        create_genesis_loader(setup.config.clone()),
    )
}

pub(crate) fn start_archiver(runtime: &Runtime, setup: &NodeSetup) -> Result<Service> {
    let archive = open_archive(setup)?.expect("NodeSetup requires an archiver's archive");
    let network = bind_network(runtime, setup)?;
    let archiver = spawn_archiver(runtime, network, setup, setup.topology.clone(), archive);
    let stopped_archiver = archiver.clone();
    Ok(Service {
        flush: Some(Box::pin(async move { stopped_archiver.stop().await })),
        node: None,
        api: None,
        check_readiness: Arc::new(move || archiver.check_readiness()),
        task: Box::pin(std::future::pending()),
    })
}

/// In a topology without an archiver, such as one of version 0.3.0, an indexer archives to its own
/// data directory. It goes on doing so while that archive exists, which may be the only copy.
fn start_private_archiver(
    runtime: &Runtime,
    network: &Network,
    setup: &NodeSetup,
) -> Result<Option<(Archive, Archiver)>> {
    let directory = setup.config.data_directory.join("archive");
    let has_shared_archive =
        setup.config.archive.is_some() || !setup.topology.list_archivers().is_empty();
    if has_shared_archive && !directory.try_exists()? {
        return Ok(None);
    }
    let archive = Archive::open(
        &ArchiveConfig::Directory(directory),
        setup.genesis.compute_chain_id(),
    )?;
    let mut topology = setup.topology.clone();
    topology.nodes[setup.node_id.index()].role = Role::Archiver { shards: None };
    let archiver = spawn_archiver(runtime, network.clone(), setup, topology, archive.clone());
    Ok(Some((archive, archiver)))
}

pub(crate) fn start_indexer(runtime: &Runtime, setup: &NodeSetup) -> Result<Service> {
    let NodeSetup {
        config,
        genesis,
        topology,
        ..
    } = setup;
    let network = bind_network(runtime, setup)?;
    let (archive, archiver) = match start_private_archiver(runtime, &network, setup)? {
        Some((archive, archiver)) => (Some(archive), Some(archiver)),
        None => (open_archive(setup)?, None),
    };
    let history = History::new(
        runtime.clone(),
        network,
        Arc::new(genesis.clone()),
        Arc::new(topology.clone()),
        archive,
    );
    let indexer_config = IndexerConfig {
        runtime: runtime.clone(),
        data_directory: config.data_directory.clone(),
        shards: topology.list_indexed_shards(setup.node_id, genesis.shard_count()),
        retention: (config.retention_hours)
            .map(|hours| Duration::from_secs(hours.get().saturating_mul(3600))),
        load_opening_state: create_genesis_loader(config.clone()),
    };
    let indexer = Indexer::open(indexer_config, history)
        .with_context(|| format!("data_directory {}", config.data_directory.display()))?;
    let (api, api_task) = open_grpc_port(setup, indexer.clone())?;
    let (ready_indexer, (shutdown, stopped)) = (indexer.clone(), oneshot::channel());
    let task = async move {
        tokio::select! {
            result = indexer.follow_chain(async { stopped.await.unwrap_or(()) }) => Ok(result?),
            Err(error) = api_task => Err(error),
        }
    };
    // The end of `task` stops the process earlier.
    let flush = async move {
        if let Some(archiver) = archiver {
            archiver.stop().await;
        }
        let _ = shutdown.send(());
        tokio::time::sleep(CHECKPOINT_TIMEOUT).await;
    };
    Ok(Service {
        flush: Some(Box::pin(flush)),
        node: None,
        api: Some(api),
        check_readiness: Arc::new(move || ready_indexer.check_readiness()),
        task: Box::pin(task),
    })
}

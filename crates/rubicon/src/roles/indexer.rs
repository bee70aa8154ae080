//! Starts an indexer process.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use rubicon_archive::{Archive, ArchiveConfig, Archiver, History};
use rubicon_indexer::{DEFAULT_PARTITION_DURATION, Indexer, IndexerConfig, IndexerError};
use rubicon_ledger::PaymentsApplication;
use rubicon_network::Network;
use rubicon_node::{EpochEnded, NodeSetup, Service};
use rubicon_runtime::Runtime;
use rubicon_types::Role;
use tokio::sync::oneshot;

/// How long a stopping indexer may take for its last checkpoint, which only saves work at its restart.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(3);

/// In a topology without an archiver, such as one of version 0.3.0, an indexer archives to its own
/// data directory. It goes on doing so while that archive exists, which may be the only copy.
fn start_private_archiver(
    runtime: &Runtime,
    network: &Network,
    setup: &NodeSetup,
) -> Result<Option<(Archive, Archiver<PaymentsApplication>)>> {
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
    let archiver = Archiver::start(
        PaymentsApplication,
        runtime.clone(),
        network.clone(),
        Arc::new(setup.genesis.clone()),
        Arc::new(topology),
        archive.clone(),
        setup.config.create_genesis_loader(),
    );
    Ok(Some((archive, archiver)))
}

pub fn start_indexer(runtime: &Runtime, setup: &NodeSetup) -> Result<Service> {
    let NodeSetup {
        config,
        genesis,
        topology,
        ..
    } = setup;
    let network = setup.bind_network(runtime)?;
    let topologies = network.watch_topology();
    let (archive, archiver) = match start_private_archiver(runtime, &network, setup)? {
        Some((archive, archiver)) => (Some(archive), Some(archiver)),
        None => (setup.open_archive()?, None),
    };
    let history = History::new(
        PaymentsApplication,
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
        partition_duration: (config.partition_duration_s)
            .map_or(DEFAULT_PARTITION_DURATION, |seconds| {
                Duration::from_secs(seconds.get())
            }),
        load_opening_state: config.create_genesis_loader(),
    };
    let indexer = Indexer::open(indexer_config, history)
        .with_context(|| format!("data_directory {}", config.data_directory.display()))?;
    let (api, api_task) = setup.open_grpc_port(indexer.clone(), topologies)?;
    let (ready_indexer, (shutdown, stopped)) = (indexer.clone(), oneshot::channel());
    let runtime = runtime.clone();
    let task = async move {
        tokio::select! {
            result = indexer.follow_chain(async { stopped.await.unwrap_or(()) }) => match result {
                Err(IndexerError::EpochReplaced) => Err(EpochEnded.into()),
                result => Ok(result?),
            },
            never = indexer.correct_clock(&runtime) => match never {},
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
    Ok(Service::new(task, move || ready_indexer.check_readiness())
        .with_api(api)
        .with_flush(flush))
}

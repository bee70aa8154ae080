//! Connects an archiver or indexer process to the peer network and the archive.

use std::sync::Arc;

use anyhow::{Context, Result};
use rubicon_archive::{Archive, Archiver};
use rubicon_deploy::NodeSetup;
use rubicon_runtime::Runtime;

use crate::{
    lifecycle::Service,
    process::{bind_network, create_genesis_loader},
};

pub(crate) fn open_archive(setup: &NodeSetup) -> Result<Option<Archive>> {
    let open = |config| Archive::open(config, setup.genesis.compute_chain_id());
    setup
        .config
        .archive
        .as_ref()
        .map(open)
        .transpose()
        .context("archive")
}

pub(crate) fn start_archiver(runtime: &Runtime, setup: &NodeSetup) -> Result<Service> {
    let archiver = Archiver::start(
        runtime.clone(),
        bind_network(runtime, setup)?,
        Arc::new(setup.genesis.clone()),
        Arc::new(setup.topology.clone()),
        open_archive(setup)?.expect("NodeSetup requires an archiver's archive"),
        create_genesis_loader(setup.config.clone()),
    );
    Ok(Service {
        archiver: Some(archiver.clone()),
        node: None,
        api: None,
        check_readiness: Arc::new(move || archiver.check_readiness()),
        task: Box::pin(std::future::pending()),
    })
}

//! Connects an archiver process to the peer network and the archive.

use std::sync::Arc;

use anyhow::{Context, Result};
use rubicon_archive::{Archive, ArchiveReader, Archiver};
use rubicon_engine::Application;
use rubicon_runtime::Runtime;

use crate::{NodeSetup, Service};

impl NodeSetup {
    /// Opens the archive that the configuration names, if any.
    pub fn open_archive(&self) -> Result<Option<Archive>> {
        let open = |config| Archive::open(config, self.genesis.compute_chain_id());
        (self.config.archive.as_ref().map(open).transpose()).context("archive")
    }
}

pub(crate) fn start_archiver(
    application: impl Application,
    runtime: &Runtime,
    setup: &NodeSetup,
) -> Result<Service> {
    let archive = (setup.open_archive()?).expect("NodeSetup requires an archiver's archive");
    let (network, genesis) = (
        setup.bind_network(runtime)?,
        Arc::new(setup.genesis.clone()),
    );
    let reader = ArchiveReader::new(application.clone(), archive.clone(), genesis.clone());
    rubicon_replica::start_archive_provider(runtime, &network, reader);
    let archiver = Archiver::start(
        application,
        runtime.clone(),
        network,
        genesis,
        Arc::new(setup.topology.clone()),
        archive,
        setup.config.create_genesis_loader(),
    );
    let ready_archiver = archiver.clone();
    let service = Service::new(std::future::pending(), move || {
        ready_archiver.check_readiness()
    });
    Ok(service.with_flush(async move { archiver.stop().await }))
}

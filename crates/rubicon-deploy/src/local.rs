//! A whole chain on one machine.

use std::{
    fs::File,
    num::{NonZeroU64, NonZeroUsize},
    path::Path,
    thread,
};

use anyhow::{Context, Result};
use rayon::prelude::*;

use crate::{
    ChainSpec, Deployment, Host, HostList, NodeConfig, OutputOptions, Supervisor,
    SupervisorOptions, create_deployment,
    deployment::TOPOLOGY_FILE,
    files,
    ports::{NodePorts, PortReservations},
};

/// Settings of a [`LocalCluster`].
#[derive(Clone, Debug, Default)]
pub struct LocalOptions {
    /// The first gateway's port. `None` picks a free one.
    pub api_port: Option<u16>,
    /// Sets [`NodeConfig::enable_fault_hooks`] in a new chain.
    pub enable_fault_hooks: bool,
    /// Sets [`NodeConfig::disk_budget_mib`] in a new chain.
    pub disk_budget_mib: Option<NonZeroU64>,
    /// How to run the processes.
    pub supervisor: SupervisorOptions,
}

/// Every process of a chain, on loopback ports. Dropping it kills them.
pub struct LocalCluster {
    /// Controls the processes. None runs until it is started.
    pub supervisor: Supervisor,
    _ports: PortReservations,
    _directory_lock: File,
}

impl LocalCluster {
    /// Generates a new chain in `directory`.
    pub fn create(spec: &ChainSpec, directory: &Path, options: LocalOptions) -> Result<Self> {
        let lock = lock_directory(directory)?;
        let pinned_count = NonZeroUsize::new(options.supervisor.pinned_cpus.len());
        let host = Host {
            cores: pinned_count.or(thread::available_parallelism().ok()),
            disk_budget_mib: options.disk_budget_mib,
            ..create_loopback_host()
        };
        let output = OutputOptions {
            enable_fault_hooks: options.enable_fault_hooks,
            ..OutputOptions::default()
        };
        let deployment = create_deployment(
            spec,
            &HostList {
                hosts: vec![host],
                archive: None,
            },
            &output,
            directory,
        )?;
        Self::assemble(deployment, lock, options)
    }

    /// Opens the chain that [`create`](Self::create) left in `directory`, on newly chosen ports
    /// unless its members have changed.
    /// A chain of version 0.3.0 gains an archiver.
    pub fn resume(directory: &Path, options: LocalOptions) -> Result<Self> {
        let lock = lock_directory(directory)?;
        let mut deployment = Deployment::open(directory)?;
        let host = create_loopback_host();
        if deployment.genesis.config.protocol_version == 1
            && deployment.topology.list_archivers().is_empty()
            && deployment.get_host_path(&host.name).exists()
        {
            deployment.add_archiver(&host.name)?;
        }
        Self::assemble(deployment, lock, options)
    }

    fn assemble(mut deployment: Deployment, lock: File, options: LocalOptions) -> Result<Self> {
        let nodes = deployment
            .list_host_nodes(&create_loopback_host().name)
            .with_context(|| format!("{} is not a local chain", deployment.directory.display()))?;
        let ports = assign_free_ports(&mut deployment, options.api_port)?;
        Ok(Self {
            supervisor: Supervisor::new(deployment, &nodes, options.supervisor)?,
            _ports: ports,
            _directory_lock: lock,
        })
    }
}

fn create_loopback_host() -> Host {
    Host {
        name: "local".into(),
        address: Some("127.0.0.1".into()),
        ..Host::default()
    }
}

fn lock_directory(directory: &Path) -> Result<File> {
    files::create_directory(directory)?;
    let path = directory.join("lock");
    let file = File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
    file.try_lock()
        .with_context(|| format!("another cluster is running in {}", directory.display()))?;
    Ok(file)
}

/// Rewrites the topology with free ports, and makes each configuration take its ports from there.
fn assign_free_ports(
    deployment: &mut Deployment,
    mut api_port: Option<u16>,
) -> Result<PortReservations> {
    let mut reservations = PortReservations::new();
    // Hosts that have joined know these ports, and may be running.
    if deployment.topology.get_membership().is_some() {
        return Ok(reservations);
    }
    if let Some(port) = api_port {
        reservations
            .reserve_port(port)
            .context("the API port is not available")?;
    }
    for entry in &mut deployment.topology.nodes {
        NodePorts::allocate(entry.role.into(), &mut api_port, || {
            reservations.reserve_free_port()
        })
        .context("no free loopback port; check the open-file limit")?
        .advertise(&create_loopback_host(), entry);
    }
    let paths: Vec<_> = deployment
        .topology
        .iter()
        .map(|(id, _)| deployment.get_config_path(id))
        .collect();
    paths.par_iter().try_for_each(|path| {
        let config: NodeConfig = files::read_toml(path)?;
        let updated = NodeConfig {
            peer_listen_address: None,
            admin_listen_address: None,
            api_listen_address: None,
            ..config.clone()
        };
        if updated == config {
            Ok(())
        } else {
            files::write_toml(path, &updated)
        }
    })?;
    files::write_json(
        &deployment.directory.join(TOPOLOGY_FILE),
        &deployment.topology,
    )?;
    Ok(reservations)
}

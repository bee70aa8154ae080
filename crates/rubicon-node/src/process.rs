//! Runs one role from its configuration file until a signal or a failure.

use std::{
    num::NonZeroUsize,
    sync::{Arc, atomic::Ordering},
};

use anyhow::{Context, Result};
use futures::future::OptionFuture;
use rubicon_admission::CollatorService;
use rubicon_api::credential::set_process_key;
use rubicon_engine::{Application, SlotPool};
use rubicon_runtime::{Runtime, RuntimeConfig};
use rubicon_store::{FileDisk, StoreConfig};

use crate::{
    Node, NodeParts, NodeSetup, RoleKind,
    admin::Admin,
    checkpoint_file::{read_checkpoint_starts, save_checkpoint},
    disk_monitor::DiskMonitor,
    lifecycle::{self, Service},
    membership_refresh::{MembershipFetcher, refresh_membership},
    save_changes, telemetry,
    warm_up::warm_up,
};

/// Runs the role that `start_service` starts, with logs, the admin port and signal handling.
/// Returns after SIGINT or SIGTERM.
pub(crate) fn run_process(
    setup: NodeSetup,
    start_service: impl AsyncFnOnce(&Runtime, &NodeSetup, &DiskMonitor) -> Result<Service>,
) -> Result<()> {
    lifecycle::prepare_process()?;
    let setup = Arc::new(setup);
    let config_path = &setup.config_path;
    set_process_key(setup.genesis.compute_chain_id(), setup.key.clone());
    crate::memory::reserve_memory(&setup.config);
    let defaults = RuntimeConfig::default();
    let runtime_config = RuntimeConfig {
        worker_thread_count: setup
            .config
            .worker_thread_count
            .map_or(defaults.worker_thread_count, NonZeroUsize::get),
        compute_thread_count: setup
            .config
            .compute_thread_count
            .map_or(defaults.compute_thread_count, NonZeroUsize::get),
    };
    let metrics = telemetry::install_telemetry(setup.config.log_format)?;
    let result = rubicon_runtime::run(runtime_config, async |runtime| {
        crate::confirmation::consume_first_start(config_path, &setup.config.data_directory)?;
        if setup.config.enable_fault_hooks {
            crate::clock_fault::watch_clock_offset(&runtime, config_path);
        }
        let admin = Admin::new(runtime.clone(), setup.clone(), metrics);
        let disk = admin.disk.clone();
        runtime.spawn("disk_stalls", disk.clone().log_stalls());
        lifecycle::run_service(admin, start_service(&runtime, &setup, &disk)).await
    })?;
    if !telemetry::flush_logs() && result.is_err() {
        // The caller would block while it prints the error, so no supervisor would restart the process.
        std::process::exit(1);
    }
    result
}

impl NodeSetup {
    /// Opens the data directory and the peer port of a collator or verifier.
    pub fn open_node_parts(&self, runtime: &Runtime) -> Result<NodeParts> {
        let (config, genesis) = (&self.config, &self.genesis);
        let disk = FileDisk::open(&config.data_directory)?;
        let network = self.bind_network(runtime)?;
        Ok(NodeParts {
            runtime: runtime.clone(),
            network,
            disk: Arc::new(disk),
            store_config: StoreConfig {
                budget_bytes: config.disk_budget_bytes(),
                ..StoreConfig::default()
            },
            genesis: Arc::new(genesis.clone()),
            signing_key: self.validator_key.as_ref().unwrap_or(&self.key).clone(),
            trusted_starts: read_checkpoint_starts(&self.get_checkpoint_path()),
            load_genesis_state: config.create_genesis_loader(),
            inbound_cache_bytes: rubicon_replica::DEFAULT_INBOUND_CACHE_BYTES,
            recent_block_count: rubicon_replica::RECENT_BLOCK_COUNT,
            slot_pool: Some(Arc::new(SlotPool::new(
                runtime.build_thread_count(),
                rubicon_runtime::set_helper_thread_priority,
            )?)),
        })
    }
}

pub(crate) async fn start_node(
    application: &impl Application,
    runtime: &Runtime,
    setup: &NodeSetup,
    disk_monitor: &DiskMonitor,
    fetch_membership: Option<MembershipFetcher>,
) -> Result<Service> {
    let NodeSetup {
        config, genesis, ..
    } = setup;
    let mut parts = setup.open_node_parts(runtime)?;
    parts.disk = disk_monitor.wrap_disk(parts.disk);
    let node = Node::start(application, parts)
        .await
        .with_context(|| format!("data_directory {}", config.data_directory.display()))?;
    node.is_warming_up.store(true, Ordering::Relaxed);
    tokio::spawn(warm_up(runtime.clone(), node.clone(), config.role));
    let (finality, path) = (node.master.finality().clone(), setup.get_checkpoint_path());
    let save = move |_: &_| save_checkpoint(&finality, &path);
    // A process that restarts may know epochs that the file lacks.
    let mut topologies = node.network.watch_topology();
    topologies.mark_changed();
    runtime.spawn(
        "checkpoint_file",
        save_changes(runtime.clone(), topologies, save),
    );
    if let Some(fetch) = fetch_membership {
        let urls = config.join_api_urls.clone();
        tokio::spawn(refresh_membership(
            node.clone(),
            genesis.clone(),
            urls,
            fetch,
        ));
    }
    let (api, api_task) = match config.role {
        RoleKind::Collator => {
            let service = CollatorService::new(
                genesis,
                node.network.watch_topology(),
                node.master.clone(),
                node.admissions.clone(),
            )
            .with_test_accounts(setup.read_test_accounts_json());
            Some(setup.open_grpc_port(service, node.network.watch_topology())?).unzip()
        }
        _ => (None, None),
    };
    let (ready_node, task_node) = (node.clone(), node.clone());
    let members_file = setup.create_members_file();
    let task = async move {
        tokio::select! {
            error = task_node.wait_for_failure() => Err(error),
            () = task_node.wait_for_release() => {
                members_file.save_topology(&task_node.network.get_topology());
                tracing::info!("this process has left the chain, and no shard needs its data; its machine can be switched off");
                Ok(())
            }
            Some(result) = OptionFuture::from(api_task) => result,
        }
    };
    let mut service = Service::new(task, move || {
        ready_node.check_readiness()?;
        ready_node.check_warm_up()
    });
    service.node = Some(Arc::new(node));
    service.api = api;
    Ok(service)
}

//! Runs one role from its configuration file until a signal or a failure.

use std::{num::NonZeroUsize, path::Path, sync::Arc};

use anyhow::{Context, Result};
use futures::{FutureExt, future::OptionFuture};
use rubicon_admission::{CollatorService, describe_chain};
use rubicon_api::credential::set_process_key;
use rubicon_deploy::{NodeConfig, NodeSetup, RoleKind};
use rubicon_engine::SlotPool;
use rubicon_gateway::{Gateway, GatewayConfig};
use rubicon_network::{Identity, Network};
use rubicon_replica::GenesisStateLoader;
use rubicon_runtime::{Runtime, RuntimeConfig};
use rubicon_store::{FileDisk, StoreConfig};

use crate::{
    Node, NodeParts,
    admin::Admin,
    api::{bind_api_listener, create_port_config, open_grpc_port},
    lifecycle::{self, Service},
    telemetry,
};

/// Runs `role` from the file at `config_path`. Returns after SIGINT or SIGTERM.
pub fn run_process(config_path: &Path, role: RoleKind) -> Result<()> {
    lifecycle::prepare_process()?;
    let setup = Arc::new(NodeSetup::load(config_path, role)?);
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
    crate::confirmation::consume_first_start(config_path, &setup.config.data_directory)?;
    rubicon_runtime::run(runtime_config, async |runtime| {
        if setup.config.enable_fault_hooks {
            crate::clock_fault::watch_clock_offset(&runtime, config_path);
        }
        let start = async {
            match role {
                RoleKind::Collator | RoleKind::Verifier => start_node(&runtime, &setup).await,
                RoleKind::Gateway => start_gateway(&setup, config_path),
                RoleKind::Indexer => crate::history::start_indexer(&runtime, &setup),
                RoleKind::Archiver => crate::history::start_archiver(&runtime, &setup),
            }
        };
        lifecycle::run_service(Admin::new(runtime.clone(), setup.clone(), metrics), start).await
    })?
}

pub(crate) fn bind_network(runtime: &Runtime, setup: &NodeSetup) -> Result<Network> {
    let identity = Identity {
        chain_id: setup.genesis.compute_chain_id(),
        local_id: setup.node_id,
        secret_key: setup.key.clone(),
    };
    let peer_address = setup.peer_listen_address;
    Network::bind(runtime, identity, &setup.topology, peer_address)
        .with_context(|| format!("peer_listen_address: cannot listen on {peer_address}"))
}

pub(crate) fn create_genesis_loader(config: NodeConfig) -> GenesisStateLoader {
    Arc::new(move |shard| config.read_genesis_state(shard).map(Into::into))
}

async fn start_node(runtime: &Runtime, setup: &NodeSetup) -> Result<Service> {
    let NodeSetup {
        config,
        genesis,
        topology,
        ..
    } = setup;
    let disk = FileDisk::open(&config.data_directory)?;
    let network = bind_network(runtime, setup)?;
    let node = Node::start(NodeParts {
        runtime: runtime.clone(),
        network,
        disk: Arc::new(disk),
        store_config: StoreConfig {
            budget_bytes: config.disk_budget_bytes(),
            ..StoreConfig::default()
        },
        genesis: Arc::new(genesis.clone()),
        topology: Arc::new(topology.clone()),
        signing_key: setup.validator_key.as_ref().unwrap_or(&setup.key).clone(),
        load_genesis_state: create_genesis_loader(config.clone()),
        inbound_cache_bytes: rubicon_replica::DEFAULT_INBOUND_CACHE_BYTES,
        slot_pool: Some(Arc::new(SlotPool::new(
            runtime.build_thread_count(),
            rubicon_runtime::set_helper_thread_priority,
        )?)),
    })
    .await
    .with_context(|| format!("data_directory {}", config.data_directory.display()))?;
    let (api, api_task) = match config.role {
        RoleKind::Collator => {
            let service = CollatorService::new(
                genesis,
                topology,
                node.master.clone(),
                node.admissions.clone(),
            )
            .with_test_accounts(setup.read_test_accounts_json());
            Some(open_grpc_port(setup, service)?).unzip()
        }
        _ => (None, None),
    };
    let (ready_node, task_node) = (node.clone(), node.clone());
    let task = async move {
        tokio::select! {
            error = task_node.wait_for_failure() => Err(error),
            Some(result) = OptionFuture::from(api_task) => result,
        }
    };
    Ok(Service {
        flush: None,
        node: Some(node),
        api,
        check_readiness: Arc::new(move || ready_node.check_readiness()),
        task: task.boxed(),
    })
}

fn start_gateway(setup: &NodeSetup, config_path: &Path) -> Result<Service> {
    let mut config: GatewayConfig = setup
        .config
        .gateway
        .clone()
        .try_into()
        .with_context(|| format!("in {}: gateway", config_path.display()))?;
    let port = create_port_config(setup);
    (config.tls, config.peers) = (port.tls, port.peers);
    let listener = bind_api_listener(setup)?;
    let mut chain_info = describe_chain(&setup.genesis, &setup.topology);
    chain_info.test_accounts_json = setup.read_test_accounts_json();
    let gateway = Gateway::new(chain_info, config)?;
    let ready_gateway = gateway.clone();
    let task = async move {
        gateway.serve(listener).await;
        Ok(())
    };
    Ok(Service {
        flush: None,
        node: None,
        api: Some(ready_gateway.acceptor().clone()),
        check_readiness: Arc::new(move || ready_gateway.check_readiness()),
        task: task.boxed(),
    })
}

//! Runs one role from its configuration file until a signal or a failure.

use std::{net::SocketAddr, num::NonZeroUsize, path::Path, sync::Arc};

use anyhow::{Context, Result};
use futures::{FutureExt, future::BoxFuture};
use rubicon_admission::{CollatorService, describe_chain, serve_api};
use rubicon_collator::SlotPool;
use rubicon_deploy::{NodeConfig, NodeSetup, RoleKind};
use rubicon_gateway::{Gateway, GatewayConfig, TlsConfig};
use rubicon_indexer::Indexer;
use rubicon_master::Committees;
use rubicon_network::{Identity, Network};
use rubicon_replica::GenesisStateLoader;
use rubicon_runtime::{Runtime, RuntimeConfig};
use rubicon_store::{FileDisk, StoreConfig};
use rubicon_types::VoteScheme;
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
};

use crate::{
    Node, NodeParts,
    admin::{Admin, serve_admin},
    telemetry,
};

/// A started role.
struct Service {
    node: Option<Node>,
    is_ready: Box<dyn Fn() -> bool + Send + Sync>,
    /// Serves until the role fails.
    task: BoxFuture<'static, Result<()>>,
}

/// Runs `role` from the file at `config_path`. Returns after SIGINT or SIGTERM.
pub fn run_process(config_path: &Path, role: RoleKind) -> Result<()> {
    let setup = Arc::new(NodeSetup::load(config_path, role)?);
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
    rubicon_runtime::run(runtime_config, async |runtime| {
        let (mut interrupt, mut terminate) = (
            signal(SignalKind::interrupt())?,
            signal(SignalKind::terminate())?,
        );
        let admin_listener =
            bind_listener("admin_listen_address", Some(setup.admin_listen_address)).await?;
        let Service {
            node,
            is_ready,
            task,
        } = match role {
            RoleKind::Collator | RoleKind::Verifier => start_node(&runtime, &setup).await?,
            RoleKind::Gateway => start_gateway(&setup, config_path).await?,
            RoleKind::Indexer => start_indexer(&setup).await?,
        };
        let chain_id = setup.genesis.compute_chain_id();
        tracing::info!(name = setup.config.name, %chain_id, "started");
        let admin = Admin {
            runtime,
            setup,
            chain_id,
            metrics,
            node: node.clone(),
            is_ready,
        };
        tokio::select! {
            result = tokio::spawn(task) => return result?,
            result = serve_admin(admin_listener, admin) => return result.context("the admin server failed"),
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        if let Some(node) = node {
            node.store.close().await?;
        }
        tracing::info!("stopped");
        Ok(())
    })?
}

async fn bind_listener(key: &str, address: Option<SocketAddr>) -> Result<TcpListener> {
    let address =
        address.with_context(|| format!("{key}: the topology has no api_url for this process"))?;
    TcpListener::bind(address)
        .await
        .with_context(|| format!("{key}: cannot listen on {address}"))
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
    if genesis.config.vote_scheme == VoteScheme::Bls && !genesis.is_test_chain {
        Committees::verify_possession(&genesis.config)?;
    }
    let disk = FileDisk::open(&config.data_directory)?;
    let identity = Identity {
        chain_id: genesis.compute_chain_id(),
        local_id: setup.node_id,
        secret_key: setup.key.clone(),
    };
    let peer_address = setup.peer_listen_address;
    let network = Network::bind(runtime, identity, topology, peer_address)
        .with_context(|| format!("peer_listen_address: cannot listen on {peer_address}"))?;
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
    let api = match config.role {
        RoleKind::Collator => {
            let listener = bind_listener("api_listen_address", setup.api_listen_address).await?;
            let service = CollatorService::new(
                genesis,
                topology,
                node.master.clone(),
                node.admissions.clone(),
            )
            .with_test_accounts(setup.read_test_accounts_json());
            let tls = get_tls_config(config);
            async move { Ok(serve_api(listener, service, tls).await?) }.boxed()
        }
        _ => std::future::pending().boxed(),
    };
    let (ready_node, task_node) = (node.clone(), node.clone());
    let task = async move {
        tokio::select! {
            error = task_node.wait_for_failure() => Err(error),
            result = api => result,
        }
    };
    Ok(Service {
        node: Some(node),
        is_ready: Box::new(move || ready_node.is_ready()),
        task: task.boxed(),
    })
}

fn get_tls_config(config: &NodeConfig) -> Option<TlsConfig> {
    config.api_tls.clone().map(|files| TlsConfig {
        certificate_file: files.certificate_file,
        key_file: files.key_file,
    })
}

async fn start_gateway(setup: &NodeSetup, config_path: &Path) -> Result<Service> {
    let mut config: GatewayConfig = setup
        .config
        .gateway
        .clone()
        .try_into()
        .with_context(|| format!("in {}: gateway", config_path.display()))?;
    config.tls = get_tls_config(&setup.config);
    let listener = bind_listener("api_listen_address", setup.api_listen_address).await?;
    let mut chain_info = describe_chain(&setup.genesis, &setup.topology);
    chain_info.test_accounts_json = setup.read_test_accounts_json();
    let gateway = Gateway::new(chain_info, config)?;
    let ready_gateway = gateway.clone();
    let task = async move {
        gateway.serve(listener).await;
        Ok(())
    };
    Ok(Service {
        node: None,
        is_ready: Box::new(move || ready_gateway.is_ready()),
        task: task.boxed(),
    })
}

async fn start_indexer(setup: &NodeSetup) -> Result<Service> {
    let directory = setup.config.data_directory.join("history");
    let indexer = Indexer::open(&directory, describe_chain(&setup.genesis, &setup.topology))
        .with_context(|| format!("data_directory {}", directory.display()))?;
    let listener = bind_listener("api_listen_address", setup.api_listen_address).await?;
    let api = serve_api(listener, indexer.clone(), get_tls_config(&setup.config));
    let ready_indexer = indexer.clone();
    let task = async move {
        tokio::select! {
            result = indexer.follow_chain() => Ok(result?),
            result = api => Ok(result?),
        }
    };
    Ok(Service {
        node: None,
        is_ready: Box::new(move || ready_indexer.is_ready()),
        task: task.boxed(),
    })
}

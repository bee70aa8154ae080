//! The admin HTTP endpoints: `/health`, `/ready`, `/status`, `/metrics`, `/profile` and, on a test chain, `/faults`.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Context;
use axum::{
    Json, Router,
    extract::{Query, State},
    http::StatusCode,
    routing::{get, post},
};
use metrics_exporter_prometheus::PrometheusHandle;
use rubicon_listener::{Acceptor, PortConfig, bind_listener};
use rubicon_runtime::Runtime;
use rubicon_types::Hash;

use crate::{
    FaultSettings, NodeSetup, NodeStatus, ProcessUsage, RoleKind, disk_monitor::DiskMonitor,
    lifecycle::ReadinessCheck, node_control::NodeControl, profile, telemetry,
};

/// How often recorded samples are folded into their histograms, which bounds their memory.
const METRICS_UPKEEP_INTERVAL: Duration = Duration::from_secs(5);

const MAX_CONNECTIONS: u32 = 128;
const MAX_BUFFERED_MIB: u32 = 32;

/// What the endpoints report on.
#[derive(Clone)]
pub(crate) struct Admin {
    pub runtime: Runtime,
    pub setup: Arc<NodeSetup>,
    pub chain_id: Hash,
    pub metrics: PrometheusHandle,
    pub disk: DiskMonitor,
    /// `None` on a gateway, indexer or archiver.
    pub node: Option<Arc<dyn NodeControl>>,
    pub api: Option<Acceptor>,
    pub check_role: ReadinessCheck,
}

impl Admin {
    /// Describes a process whose role has not started yet.
    pub fn new(runtime: Runtime, setup: Arc<NodeSetup>, metrics: PrometheusHandle) -> Self {
        profile::start_profile(&runtime);
        Self {
            runtime,
            chain_id: setup.genesis.compute_chain_id(),
            disk: DiskMonitor::new(setup.config.get_storage_directory()),
            setup,
            metrics,
            node: None,
            api: None,
            check_role: Arc::new(|| Err("the process is starting".to_owned())),
        }
    }

    pub async fn check_disk_space(&self) -> Result<(), String> {
        match self.setup.config.role {
            RoleKind::Gateway => Ok(()),
            _ => self.disk.check_space().await,
        }
    }

    async fn check_readiness(&self) -> Result<(), String> {
        if self.api.as_ref().is_some_and(Acceptor::is_draining) {
            return Err("the process is stopping".to_owned());
        }
        // A gateway serves without its disk.
        if self.setup.config.role != RoleKind::Gateway {
            self.disk.check_stall()?;
        }
        self.check_disk_space().await?;
        (self.check_role)()?;
        (self.node.iter()).try_for_each(|node| node.check_progress(self.runtime.now_ms()))
    }
}

type AdminState = State<Arc<Admin>>;

/// Serves the admin port until the future is dropped.
pub(crate) async fn serve_admin(admin: Admin) -> anyhow::Result<()> {
    let server = open_admin_port(
        admin.setup.admin_listen_address,
        create_router(admin.clone()),
    )?;
    let run_upkeep = async {
        loop {
            admin.runtime.sleep(METRICS_UPKEEP_INTERVAL).await;
            admin.metrics.run_upkeep();
            profile::report_slow_ticks(admin.runtime.now_ms());
        }
    };
    tokio::join!(server, run_upkeep).1
}

/// Opens the admin port of the process `name`, which waits for its admission. The future serves it.
pub fn open_waiting_admin_port(
    address: SocketAddr,
    name: String,
    chain_id: Hash,
) -> anyhow::Result<impl Future<Output = ()>> {
    const REASON: &str = "the process waits for a change that adds it";
    let status = NodeStatus {
        name,
        chain_id,
        not_ready_reason: Some(REASON.to_owned()),
        ..NodeStatus::default()
    };
    let router = Router::new()
        .route("/health", get(async || "ok\n"))
        .route(
            "/ready",
            get((StatusCode::SERVICE_UNAVAILABLE, format!("{REASON}\n"))),
        )
        .route("/status", get(Json(status)));
    open_admin_port(address, router)
}

/// Starts the log and metrics of a process that is in no topology. The future serves `/health` and
/// `/metrics` at `address`, if there is one.
pub fn start_tool_telemetry(
    address: Option<SocketAddr>,
) -> anyhow::Result<impl Future<Output = ()>> {
    let metrics = telemetry::install_telemetry(crate::LogFormat::Text)?;
    let rendered = metrics.clone();
    let router = Router::new()
        .route("/health", get(async || "ok\n"))
        .route("/metrics", get(async move || rendered.render()));
    let server = (address.map(|address| open_admin_port(address, router))).transpose()?;
    Ok(async move {
        let run_upkeep = async {
            loop {
                tokio::time::sleep(METRICS_UPKEEP_INTERVAL).await;
                metrics.run_upkeep();
            }
        };
        tokio::join!(futures::future::OptionFuture::from(server), run_upkeep).1
    })
}

fn open_admin_port(
    address: SocketAddr,
    router: Router,
) -> anyhow::Result<impl Future<Output = ()>> {
    let listener = bind_listener(address)
        .with_context(|| format!("admin_listen_address: cannot listen on {address}"))?;
    let acceptor = Acceptor::new(PortConfig {
        limit_names: ["max_admin_connections", "max_admin_buffered_mib"],
        max_connections: MAX_CONNECTIONS,
        max_buffered_mib: MAX_BUFFERED_MIB,
        ..PortConfig::default()
    })?;
    Ok(async move { acceptor.serve_connections(listener, router).await })
}

fn create_router(admin: Admin) -> Router {
    let mut router = Router::new()
        .route("/health", get(async || "ok\n"))
        .route("/ready", get(get_readiness))
        .route(
            "/status",
            get(async |admin: AdminState| Json(collect_status(&admin).await)),
        )
        .route("/metrics", get(render_metrics))
        .route("/profile", get(collect_profile));
    if admin.setup.config.enable_fault_hooks {
        router = router.route("/faults", post(set_faults));
    }
    router.with_state(Arc::new(admin))
}

async fn get_readiness(admin: AdminState) -> (StatusCode, String) {
    match admin.check_readiness().await {
        Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}

async fn collect_status(admin: &Admin) -> NodeStatus {
    let (readiness, disk_bytes) = tokio::join!(
        admin.check_readiness(),
        admin.disk.measure_directory_bytes()
    );
    let mut status = NodeStatus {
        name: admin.setup.config.name.clone(),
        chain_id: admin.chain_id,
        is_ready: readiness.is_ok(),
        not_ready_reason: readiness.err(),
        usage: ProcessUsage::read(std::process::id()),
        disk_bytes,
        ..NodeStatus::default()
    };
    if let Some(node) = &admin.node {
        node.fill_status(&mut status);
    }
    status
}

async fn render_metrics(admin: AdminState) -> String {
    let (status, disk_space) = tokio::join!(collect_status(&admin), admin.disk.measure_space());
    telemetry::update_process_gauges(&admin, &status, disk_space);
    let node_text = (admin.node.as_ref()).map(|node| node.collect_metrics(admin.runtime.now_ms()));
    admin.metrics.render() + &node_text.unwrap_or_default()
}

#[derive(serde::Deserialize)]
struct ProfileQuery {
    /// The first tick to list.
    #[serde(default)]
    from_ms: u64,
}

async fn collect_profile(admin: AdminState, query: Query<ProfileQuery>) -> Json<profile::Profile> {
    let read = move || profile::read_profile(query.from_ms);
    let mut profile = admin.runtime.run_blocking(read).await;
    if let Some(node) = &admin.node {
        profile.counters.sent_bytes = node.count_sent_bytes();
    }
    Json(profile)
}

async fn set_faults(admin: AdminState, Json(settings): Json<FaultSettings>) -> StatusCode {
    let Some(node) = &admin.node else {
        return StatusCode::NOT_IMPLEMENTED;
    };
    tracing::warn!(?settings, "fault hooks changed");
    node.set_faults(&settings);
    StatusCode::NO_CONTENT
}

//! The admin HTTP endpoints: `/health`, `/ready`, `/status`, `/metrics` and, on a test chain, `/faults`.

use std::{sync::Arc, time::Duration};

use axum::{
    Json, Router,
    extract::State,
    http::StatusCode,
    routing::{get, post},
};
use metrics_exporter_prometheus::PrometheusHandle;
use rubicon_deploy::{
    FaultSettings, NodeSetup, NodeStatus, ProcessUsage, ReplicaStatus, SliceFault,
    measure_directory_bytes,
};
use rubicon_runtime::Runtime;
use rubicon_types::Hash;
use tokio::net::TcpListener;

use crate::{Node, telemetry};

/// How often recorded samples are folded into their histograms, which bounds their memory.
const METRICS_UPKEEP_INTERVAL: Duration = Duration::from_secs(5);

/// What the endpoints report on.
pub(crate) struct Admin {
    pub runtime: Runtime,
    pub setup: Arc<NodeSetup>,
    pub chain_id: Hash,
    pub metrics: PrometheusHandle,
    /// `None` on a gateway or indexer.
    pub node: Option<Node>,
    pub is_ready: Box<dyn Fn() -> bool + Send + Sync>,
}

type AdminState = State<Arc<Admin>>;

pub(crate) async fn serve_admin(listener: TcpListener, admin: Admin) -> std::io::Result<()> {
    let (runtime, metrics) = (admin.runtime.clone(), admin.metrics.clone());
    admin.runtime.spawn("metrics_upkeep", async move {
        loop {
            runtime.sleep(METRICS_UPKEEP_INTERVAL).await;
            metrics.run_upkeep();
        }
    });
    let mut router = Router::new()
        .route("/health", get(async || "ok\n"))
        .route("/ready", get(get_readiness))
        .route(
            "/status",
            get(async |admin: AdminState| Json(collect_status(&admin).await)),
        )
        .route("/metrics", get(render_metrics));
    if admin.setup.config.enable_fault_hooks {
        router = router.route("/faults", post(set_faults));
    }
    axum::serve(listener, router.with_state(Arc::new(admin))).await
}

async fn get_readiness(admin: AdminState) -> (StatusCode, &'static str) {
    match (admin.is_ready)() {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "catching up\n"),
    }
}

async fn collect_status(admin: &Admin) -> NodeStatus {
    let data_directory = admin.setup.config.data_directory.clone();
    let mut status = NodeStatus {
        name: admin.setup.config.name.clone(),
        chain_id: admin.chain_id,
        is_ready: (admin.is_ready)(),
        usage: ProcessUsage::read(std::process::id()),
        disk_bytes: admin
            .runtime
            .run_blocking(move || measure_directory_bytes(&data_directory))
            .await,
        ..NodeStatus::default()
    };
    if let Some(node) = &admin.node {
        let state = node.master.get_state();
        status.master_height = state.height;
        status.master_leader = node.master.get_leader();
        status.shard_owners = state.shards.iter().map(|entry| entry.owner).collect();
        for handle in node.replicas.handles() {
            let replica = handle.watch_status().borrow().clone();
            status.shards.push(ReplicaStatus {
                shard: handle.shard(),
                is_synced: replica.is_synced,
                owner_term: replica.owner_term,
                final_height: replica.final_height,
            });
        }
    }
    status
}

async fn render_metrics(admin: AdminState) -> String {
    telemetry::update_process_gauges(&collect_status(&admin).await);
    let Some(node) = &admin.node else {
        return admin.metrics.render();
    };
    telemetry::update_shard_gauges(node, admin.runtime.now_ms());
    admin.metrics.render() + &telemetry::render_hottest_accounts(node)
}

async fn set_faults(admin: AdminState, Json(settings): Json<FaultSettings>) -> StatusCode {
    let Some(node) = &admin.node else {
        return StatusCode::NOT_IMPLEMENTED;
    };
    tracing::warn!(?settings, "fault hooks changed");
    node.network.set_partitioned(settings.partitioned);
    node.replicas
        .set_ignores_back_pressure(settings.ignores_back_pressure);
    let slice_faults = settings.slices.iter().filter_map(|fault| match *fault {
        SliceFault::None => None,
        SliceFault::Delay {
            shards,
            from_shards,
        }
        | SliceFault::Drop {
            shards,
            from_shards,
        } => Some(rubicon_replica::SliceFault {
            destinations: shards,
            sources: from_shards,
            discards: matches!(fault, SliceFault::Drop { .. }),
        }),
    });
    node.replicas.set_slice_faults(slice_faults.collect());
    StatusCode::NO_CONTENT
}

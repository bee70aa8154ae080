//! Runs one node of the local chain inside this process, so that a flood can use its connections.

use anyhow::Result;
use rubicon_admission::CollatorService;
use rubicon_deploy::{Deployment, RoleKind};
use rubicon_ledger::PaymentsApplication;
use rubicon_node::{Node, NodeSetup};
use rubicon_runtime::Runtime;
use rubicon_simulation::TestPeer;
use rubicon_types::NodeId;

const COMPUTE_THREAD_COUNT: usize = 4;

pub async fn start_peer(deployment: &Deployment, id: NodeId) -> Result<TestPeer> {
    let role = RoleKind::from(deployment.topology.nodes[id.index()].role);
    let setup = NodeSetup::load(&deployment.get_config_path(id), role)?;
    let runtime = Runtime::for_tokio(COMPUTE_THREAD_COUNT);
    let parts = setup.open_node_parts(&runtime)?;
    let (topology, signing_key) = (parts.network.get_topology(), parts.signing_key.clone());
    let node = Node::start(&PaymentsApplication, parts).await?;
    if role == RoleKind::Collator {
        let service = CollatorService::new(
            &setup.genesis,
            node.network.watch_topology(),
            node.master.clone(),
            node.admissions.clone(),
        );
        tokio::spawn(
            setup
                .open_grpc_port(service, node.network.watch_topology())?
                .1,
        );
    }
    Ok(TestPeer {
        runtime,
        node,
        chain_id: setup.genesis.compute_chain_id(),
        topology,
        signing_key,
    })
}

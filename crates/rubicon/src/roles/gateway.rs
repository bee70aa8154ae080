//! Starts a gateway process.

use anyhow::{Context, Result};
use rubicon_client::Client;
use rubicon_gateway::{Gateway, GatewayConfig};
use rubicon_node::{MembersFile, NodeSetup, Service};
use rubicon_runtime::Runtime;
use rubicon_types::Membership;

pub fn start_gateway(_: &Runtime, setup: &NodeSetup) -> Result<Service> {
    let mut config: GatewayConfig = (setup.config.gateway.clone().try_into())
        .with_context(|| format!("in {}: gateway", setup.config_path.display()))?;
    let port = setup.create_port_config();
    (config.tls, config.peers) = (port.tls, port.peers);
    let listener = setup.bind_api_listener()?;
    let gateway = Gateway::new(setup.describe_chain(), config)?;
    let (api, ready_gateway) = (gateway.acceptor().clone(), gateway.clone());
    let members_file = setup.create_members_file();
    let task = async move {
        tokio::join!(
            gateway.serve(listener),
            save_memberships(gateway.client(), members_file)
        );
        Ok(())
    };
    Ok(Service::new(task, move || ready_gateway.check_readiness()).with_api(api))
}

/// Keeps `members.json` current, so that the gateway finds the collators after a restart.
async fn save_memberships(client: &Client, file: MembersFile) {
    let mut saved = Membership::new(&client.genesis().config);
    let mut summaries = client.watch_routing();
    while summaries.changed().await.is_ok() {
        let membership = client.wait_for_master_state(0).await.get_membership();
        if membership.supersedes(&saved) {
            saved = membership.clone();
            let file = file.clone();
            let _ = tokio::task::spawn_blocking(move || file.save_membership(&membership)).await;
        }
    }
}

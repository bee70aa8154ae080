//! Starts a gateway process.

use std::path::Path;

use anyhow::{Context, Result};
use rubicon_client::Client;
use rubicon_gateway::{Gateway, GatewayConfig};
use rubicon_node::{MembersFile, NodeSetup, Service};
use rubicon_runtime::Runtime;
use rubicon_types::{Membership, Topology};

use crate::checkpoint_file::{load_checkpoint, save_checkpoint};

/// Beside `topology.json`.
const CHECKPOINT_FILE: &str = "checkpoint.json";

pub fn start_gateway(_: &Runtime, setup: &NodeSetup) -> Result<Service> {
    let mut config: GatewayConfig = (setup.config.gateway.clone().try_into())
        .with_context(|| format!("in {}: gateway", setup.config_path.display()))?;
    let port = setup.create_port_config();
    (config.tls, config.peers) = (port.tls, port.peers);
    let listener = setup.bind_api_listener()?;
    let gateway = Gateway::new(setup.describe_chain(), config)?;
    let checkpoint_path = setup.config.topology_file.with_file_name(CHECKPOINT_FILE);
    load_checkpoint(gateway.client().verifier(), &checkpoint_path)?;
    let (api, ready_gateway) = (gateway.acceptor().clone(), gateway.clone());
    let members_file = setup.create_members_file();
    let topology = setup.topology.clone();
    let task = async move {
        tokio::join!(
            gateway.serve(listener),
            follow_members(&gateway, topology),
            save_memberships(gateway.client(), members_file, &checkpoint_path)
        );
        Ok(())
    };
    Ok(Service::new(task, move || ready_gateway.check_readiness()).with_api(api))
}

/// Keeps the reserved capacity of the API port with the current members.
async fn follow_members(gateway: &Gateway, mut topology: Topology) {
    let client = gateway.client();
    let mut summaries = client.watch_routing();
    while summaries.changed().await.is_ok() {
        let membership = client.wait_for_master_state(0).await.get_membership();
        if (topology.get_membership()).is_none_or(|known| membership.supersedes(known)) {
            topology = topology.apply_membership(client.genesis(), &membership);
            gateway.acceptor().set_topology(&topology);
        }
    }
}

/// Keeps `members.json` and the checkpoint current, so that after a restart the gateway finds the
/// collators, and knows which validators have been replaced.
async fn save_memberships(client: &Client, file: MembersFile, checkpoint_path: &Path) {
    let mut saved = Membership::new(&client.genesis().config);
    let mut summaries = client.watch_routing();
    while summaries.changed().await.is_ok() {
        let membership = client.wait_for_master_state(0).await.get_membership();
        if membership.supersedes(&saved) {
            saved = membership.clone();
            let (file, verifier, path) = (
                file.clone(),
                client.verifier().clone(),
                checkpoint_path.to_owned(),
            );
            let save = move || {
                file.save_membership(&membership);
                if let Err(error) = save_checkpoint(&verifier, &path) {
                    tracing::warn!(
                        error = format!("{error:#}"),
                        "the epochs are not saved for a restart"
                    );
                }
            };
            let _ = tokio::task::spawn_blocking(save).await;
        }
    }
}

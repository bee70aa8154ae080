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
    let mut saver = MembershipSaver::new(Membership::new(&client.genesis().config));
    let mut summaries = client.watch_routing();
    while summaries.changed().await.is_ok() {
        let membership = client.wait_for_master_state(0).await.get_membership();
        let (file, verifier, path) = (
            file.clone(),
            client.verifier().clone(),
            checkpoint_path.to_owned(),
        );
        let write_files = move |membership: &Membership| {
            file.write_membership(membership)?;
            save_checkpoint(&verifier, &path).map(drop)
        };
        saver.save_membership(membership, write_files).await;
    }
}

struct MembershipSaver {
    saved: Membership,
    has_failed: bool,
}

impl MembershipSaver {
    fn new(saved: Membership) -> Self {
        Self {
            saved,
            has_failed: false,
        }
    }

    /// Calls `write_files` unless `membership` is saved, and logs the first of consecutive failures.
    async fn save_membership(
        &mut self,
        membership: Membership,
        write_files: impl FnOnce(&Membership) -> Result<()> + Send + 'static,
    ) {
        if !membership.supersedes(&self.saved) {
            return;
        }
        let save = move || write_files(&membership).map(|()| membership);
        match tokio::task::spawn_blocking(save).await {
            Ok(Ok(membership)) => *self = Self::new(membership),
            Ok(Err(error)) if !self.has_failed => {
                self.has_failed = true;
                tracing::warn!(
                    error = format!("{error:#}"),
                    "the members are not saved for a restart"
                );
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use rubicon_types::EpochConfig;

    use super::*;

    #[tokio::test]
    async fn failed_save_is_repeated() {
        let mut membership = Membership::new(&EpochConfig::new(0));
        let mut saver = MembershipSaver::new(membership.clone());
        membership.master_height += 1;
        membership.next = Some(membership.current.clone());
        let (sender, attempts) = std::sync::mpsc::channel();
        for attempt_index in 0..3 {
            let sender = sender.clone();
            let write_files = move |_: &Membership| {
                sender.send(attempt_index)?;
                anyhow::ensure!(attempt_index > 0, "the disk is full");
                Ok(())
            };
            saver.save_membership(membership.clone(), write_files).await;
        }
        assert_eq!(Vec::from_iter(attempts.try_iter()), [0, 1]);
    }
}

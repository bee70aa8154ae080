//! Starts a gateway process.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::join_all;
use rubicon_client::{Client, Verifier};
use rubicon_gateway::{Gateway, GatewayConfig};
use rubicon_node::{MembersFile, NodeSetup, Service, save_changes};
use rubicon_runtime::Runtime;
use rubicon_types::{Membership, Role, Topology};
use tokio::{sync::watch, time::timeout};

use crate::checkpoint_file::{EpochMismatch, find_mismatch, load_checkpoint, save_new_epochs};

/// Beside the gateway's configuration.
const FORK_FILE: &str = "fork_evidence";
/// Also there. Unlike the host's `checkpoint.json`, it has a recovery even if the members never changed.
const EPOCHS_FILE: &str = "known_epochs.json";
/// How long a gateway waits for a master block before it looks for new collators, and then for their answers.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(3);

pub fn start_gateway(runtime: &Runtime, setup: &NodeSetup) -> Result<Service> {
    let mut config: GatewayConfig = (setup.config.gateway.clone().try_into())
        .with_context(|| format!("in {}: gateway", setup.config_path.display()))?;
    let port = setup.create_port_config();
    (config.tls, config.peers) = (port.tls, port.peers);
    config.fork_file = Some(setup.config_path.with_file_name(FORK_FILE));
    let listener = setup.bind_api_listener()?;
    let gateway = Gateway::new(setup.describe_chain(), config)?;
    let checkpoint_path = setup.get_checkpoint_path();
    load_checkpoint(gateway.client().verifier(), &checkpoint_path)?;
    let epochs_path = setup.config_path.with_file_name(EPOCHS_FILE);
    load_checkpoint(gateway.client().verifier(), &epochs_path)?;
    let saving = keep_epochs(gateway.client().verifier().clone(), epochs_path.clone());
    runtime.spawn("known_epochs", saving);
    let (api, ready_gateway) = (gateway.acceptor().clone(), gateway.clone());
    let members_file = setup.create_members_file();
    let verifier = gateway.client().verifier().clone();
    // After a restart, these files name the collators, and the validators that have been replaced.
    let save = move |topology: &Arc<Topology>| {
        if let Some(membership) = topology.get_membership() {
            members_file.write_membership(membership)?;
        }
        rubicon_node::save_checkpoint(verifier.finality(), &checkpoint_path)
    };
    let (topology, topologies) = watch::channel(Arc::new(setup.topology.clone()));
    runtime.spawn(
        "members_file",
        save_changes(runtime.clone(), topologies.clone(), save),
    );
    let discovery = discover_collators(
        gateway.client().clone(),
        setup.create_members_file(),
        setup.topology.clone(),
        setup.entry().api_url.clone(),
    );
    runtime.spawn("discover_collators", discovery);
    let (conflict_sender, conflict) = watch::channel(None);
    let comparison = report_conflicts(
        gateway.client().clone(),
        [epochs_path, setup.get_checkpoint_path()],
        conflict_sender,
    );
    runtime.spawn("report_conflicts", comparison);
    let task = async move {
        tokio::select! {
            () = gateway.serve(listener) => {}
            () = follow_members(gateway.client(), topology) => {}
            never = gateway.acceptor().follow_topology(topologies) => match never {},
        }
        Ok(())
    };
    let check_readiness = move || {
        (ready_gateway.check_readiness())
            .map_err(|reason| conflict.borrow().clone().unwrap_or(reason))
    };
    Ok(Service::new(task, check_readiness).with_api(api))
}

/// Applies each later membership to `topology`. The first that differs from the genesis always counts
/// as a change, because `members.json` can be current while the checkpoint is not.
async fn follow_members(client: &Client, topology: watch::Sender<Arc<Topology>>) {
    let mut previous = Membership::new(&client.genesis().config);
    let mut summaries = client.watch_routing();
    while summaries.changed().await.is_ok() {
        let membership = client.wait_for_master_state(0).await.get_membership();
        if membership.supersedes(&previous) {
            topology.send_modify(|topology| {
                if (topology.get_membership()).is_none_or(|known| membership.supersedes(known)) {
                    *topology = Arc::new(topology.apply_membership(client.genesis(), &membership));
                }
            });
            previous = membership;
        }
    }
}

/// While no master block arrives, every known collator may have been replaced. Asks the other gateways
/// of `topology`, and the collators that another process of this host has added to `members_file`.
async fn discover_collators(
    client: Client,
    members_file: MembersFile,
    topology: Topology,
    own_url: Option<String>,
) {
    let mut summaries = client.watch_routing();
    loop {
        while let Ok(Ok(())) = timeout(DISCOVERY_TIMEOUT, summaries.changed()).await {}
        let stored = (members_file.read_membership().ok().flatten())
            .map(|membership| topology.apply_membership(client.genesis(), &membership));
        let nodes = stored.as_ref().unwrap_or(&topology).iter();
        let urls = nodes.filter_map(|(_, node)| {
            let is_new = || {
                !topology
                    .iter()
                    .any(|(_, known)| known.api_url == node.api_url)
            };
            (node.api_url.as_ref())
                .filter(|_| node.api_url != own_url && (node.role == Role::Gateway || is_new()))
        });
        let calls = join_all(urls.map(|url| client.discover_collators(url)));
        let _ = timeout(DISCOVERY_TIMEOUT, calls).await;
    }
}

/// While no master block arrives, sets `conflict` if the collators have other epochs than `client`.
async fn report_conflicts(
    client: Client,
    [epochs_path, checkpoint_path]: [PathBuf; 2],
    conflict: watch::Sender<Option<String>>,
) {
    let mut summaries = client.watch_routing();
    loop {
        while let Ok(Ok(())) = timeout(DISCOVERY_TIMEOUT, summaries.changed()).await {
            conflict.send_replace(None);
        }
        let reason = find_mismatch(&client).await.map(|mismatch| {
            let (EpochMismatch::Conflict(conflict) | EpochMismatch::Missing(conflict)) = mismatch;
            format!(
                "{conflict}, stop this gateway, delete {} and any {}, and start it again",
                epochs_path.display(),
                checkpoint_path.display()
            )
        });
        if conflict.send_replace(reason.clone()) != reason
            && let Some(reason) = reason
        {
            tracing::error!(reason, "cannot follow the master chain");
        }
    }
}

/// Saves the epochs to `path` once they include a recovery or an upgrade.
async fn keep_epochs(verifier: Verifier, path: PathBuf) {
    let has_warned = AtomicBool::new(false);
    let save = || {
        if verifier.finality().iter_restart_epochs().count() == 1 {
            return true;
        }
        let outcome = rubicon_node::save_epochs(verifier.finality(), &path);
        if let Err(error) = &outcome
            && !has_warned.swap(true, Ordering::Relaxed)
        {
            tracing::warn!(
                error = format!("{error:#}"),
                "the epochs are not saved for a restart"
            );
        }
        outcome.is_ok()
    };
    match save_new_epochs(&verifier, save).await {}
}

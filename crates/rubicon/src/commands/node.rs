//! `rubicon collator`, `verifier`, `archiver`, `gateway` and `indexer`.

use std::{path::PathBuf, sync::Arc};

use rubicon_client::Client;
use rubicon_ledger::PaymentsApplication;
use rubicon_master::{FinalityVerifier, MasterState};
use rubicon_node::{NodeBuilder, NodeSetup, RoleKind};
use rubicon_types::Hash;

use crate::{
    commands::join::wait_for_admission,
    roles::{gateway::start_gateway, indexer::start_indexer},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The process's config.toml, as `rubicon genesis` writes it.
    #[arg(long)]
    config: PathBuf,
}

pub fn run(arguments: Arguments, role: RoleKind) -> anyhow::Result<()> {
    wait_for_admission(&arguments.config, std::slice::from_ref(&arguments.config))?;
    let builder = NodeBuilder::new(NodeSetup::load(&arguments.config, role)?);
    match role {
        RoleKind::Gateway => builder.launch_service(start_gateway),
        RoleKind::Indexer => builder.launch_service(start_indexer),
        _ => builder
            .with_membership_fetcher(|url, chain_id| Box::pin(fetch_membership(url, chain_id)))
            .with_application(PaymentsApplication)
            .launch(),
    }
}

async fn fetch_membership(
    url: String,
    chain_id: Hash,
) -> Option<(Arc<MasterState>, FinalityVerifier)> {
    let client = Client::connect(&url)
        .await
        .ok()?
        .pin_chain(&chain_id)
        .ok()?;
    let state = client.get_state().await.ok()?;
    Some((state, client.verifier().finality().clone()))
}

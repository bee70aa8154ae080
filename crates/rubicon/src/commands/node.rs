//! `rubicon collator`, `verifier`, `archiver`, `gateway` and `indexer`.

use std::path::PathBuf;

use rubicon_client::Client;
use rubicon_ledger::PaymentsApplication;
use rubicon_node::{NodeBuilder, NodeSetup, RoleKind};
use rubicon_types::{Epoch, Hash, Membership};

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
    wait_for_admission(&arguments.config)?;
    let builder = NodeBuilder::new(NodeSetup::load(&arguments.config, role)?);
    match role {
        RoleKind::Gateway => builder.launch_service(start_gateway),
        RoleKind::Indexer => builder.launch_service(start_indexer),
        _ => builder
            .with_membership_fetcher(|url, chain_id, epoch| {
                Box::pin(fetch_membership(url, chain_id, epoch))
            })
            .with_application(PaymentsApplication)
            .launch(),
    }
}

async fn fetch_membership(url: String, chain_id: Hash, epoch: Epoch) -> Option<Membership> {
    let client = Client::connect(&url)
        .await
        .ok()?
        .pin_chain(&chain_id)
        .ok()?;
    let state = client.get_state().await.ok()?;
    let ancestor = client.verifier().finality().get_epoch(epoch.number())?;
    (ancestor.id == epoch.id).then(|| state.get_membership())
}

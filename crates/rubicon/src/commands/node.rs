//! `rubicon collator`, `verifier`, `archiver`, `gateway` and `indexer`.

use std::path::PathBuf;

use rubicon_ledger::PaymentsApplication;
use rubicon_node::{NodeBuilder, NodeSetup, RoleKind};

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
        _ => builder.with_application(PaymentsApplication).launch(),
    }
}

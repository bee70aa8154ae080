//! `rubicon collator`, `verifier`, `gateway` and `indexer`.

use std::path::PathBuf;

use rubicon_deploy::RoleKind;

#[derive(clap::Args)]
pub struct Arguments {
    /// The process's config.toml, as `rubicon genesis` writes it.
    #[arg(long)]
    config: PathBuf,
}

pub fn run(arguments: Arguments, role: RoleKind) -> anyhow::Result<()> {
    rubicon_node::run_process(&arguments.config, role)
}

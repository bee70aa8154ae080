//! `rubicon checkpoint`: prints the chain's epochs, as a root of trust for other clients.

use crate::{client_arguments::ApiArguments, output::print_json};

/// The arguments of `rubicon checkpoint`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    api: ApiArguments,
}

/// Prints the checkpoint file.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    (arguments.api).run_command(async |client| print_json(&client.fetch_checkpoint().await?))
}

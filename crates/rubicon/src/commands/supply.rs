//! `rubicon supply`: prints how much money exists.

use crate::{client_arguments::ApiArguments, output::OutputArguments};

/// The arguments of `rubicon supply`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    api: ApiArguments,
    #[command(flatten)]
    output: OutputArguments,
}

/// Prints the proved supply.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    arguments.api.run_command(async |client| {
        arguments
            .output
            .print_value(&client.get_supply().await?, |totals| {
                format!(
                    "{} ({} at genesis, {} minted, {} burned)",
                    totals.supply, totals.genesis_supply, totals.minted, totals.burned
                )
            })
    })
}

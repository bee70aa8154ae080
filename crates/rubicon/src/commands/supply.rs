//! `rubicon supply`: prints how much money exists.

use rubicon_types::format_amount;

use crate::{
    client_arguments::{AgeArguments, ApiArguments},
    output::{OutputArguments, format_decimal_amount, format_time},
};

/// The arguments of `rubicon supply`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    age: AgeArguments,
    #[command(flatten)]
    api: ApiArguments,
    #[command(flatten)]
    output: OutputArguments,
}

/// Prints the proved supply.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    arguments.api.run_command(async |client| {
        let client = client.allow_stale(arguments.age.allow_stale);
        let totals = client.get_supply().await?;
        let currency = client.get_revised_config().money.currency;
        let format_total = |total: &str| format_decimal_amount(total, currency.as_ref());
        let block = totals.block.expect("a read names its block");
        arguments.output.print_value(&totals, |totals| {
            format!(
                "{} ({} at genesis, {} minted, {} burned; block {} of shard {}, at {})",
                format_amount(totals.supply.0, currency.as_ref()),
                format_amount(totals.genesis_supply.0, currency.as_ref()),
                format_total(&totals.minted),
                format_total(&totals.burned),
                block.height,
                block.shard,
                format_time(block.chain_time_ms)
            )
        })
    })
}

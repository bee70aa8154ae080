//! `rubicon receipt`: prints the proof of a payment's result.

use rubicon_types::Hash;

use crate::client_arguments::ApiArguments;
use crate::output::print_json;

/// The arguments of `rubicon receipt`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The payment
    payment_id: Hash,
    #[command(flatten)]
    api: ApiArguments,
}

/// Prints the proof file.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    arguments.api.run_command(async |client| {
        print_json(&client.prove_payment(&arguments.payment_id, None).await?)
    })
}

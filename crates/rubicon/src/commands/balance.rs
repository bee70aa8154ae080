//! `rubicon balance`: reads an account.

use rubicon_client::json::AccountJson;
use rubicon_types::Address;

use crate::client_arguments::ApiArguments;
use crate::output::{OutputArguments, print_json};

/// The arguments of `rubicon balance`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The account
    address: Address,
    /// Print a proof for `rubicon verify` instead
    #[arg(long)]
    proof: bool,
    #[command(flatten)]
    api: ApiArguments,
    #[command(flatten)]
    output: OutputArguments,
}

/// Prints the account's final balance.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    arguments.api.run_command(async |client| {
        if arguments.proof {
            return print_json(&client.prove_balance(&arguments.address).await?);
        }
        let account = client.get_account(&arguments.address).await?;
        let account = AccountJson::new(arguments.address, &account);
        arguments.output.print_value(&account, format_account)
    })
}

fn format_account(account: &AccountJson) -> String {
    let AccountJson {
        balance,
        height,
        shard,
        ..
    } = account;
    let note = match (account.exists, account.is_closed) {
        (false, _) => "no such account; ",
        (true, true) => "closed; ",
        (true, false) => "",
    };
    format!("{balance} ({note}block {height} of shard {shard})")
}

//! `rubicon collect-fees`: moves every shard's fees to the chain's fee account.

use anyhow::ensure;
use rubicon_ledger::{Action, Recipient, get_fee_pool};
use rubicon_types::ShardSet;

use crate::send_arguments::SendArguments;

/// The arguments of `rubicon collect-fees`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    send: SendArguments,
}

/// Pays one smallest unit to each shard's fee pool, which forwards it together with the fees.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let shards = arguments.send.session.api.run_command(async |client| {
        ensure!(
            client.fetch_config().await?.money.fee_account.is_some(),
            "the chain names no fee account"
        );
        Ok(ShardSet::all(client.shard_count()))
    })?;
    let recipients = shards.iter().map(|shard| Recipient {
        address: get_fee_pool(shard),
        amount: 1,
    });
    arguments
        .send
        .send_action(Action::Transfers(recipients.collect()), None)
}

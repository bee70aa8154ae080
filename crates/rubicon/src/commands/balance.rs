//! `rubicon balance`: reads an account.

use rubicon_client::json::AccountJson;
use rubicon_types::{Address, Currency, format_amount};

use crate::client_arguments::{AgeArguments, ApiArguments};
use crate::output::{OutputArguments, format_time, print_json};
use crate::send_arguments::format_forwarding;

/// The arguments of `rubicon balance`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The account
    address: Address,
    /// Print a proof for `rubicon verify` instead
    #[arg(long)]
    proof: bool,
    #[command(flatten)]
    age: AgeArguments,
    #[command(flatten)]
    api: ApiArguments,
    #[command(flatten)]
    output: OutputArguments,
}

/// Prints the account's final balance.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    arguments.api.run_command(async |client| {
        let client = client.allow_stale(arguments.age.allow_stale);
        if arguments.proof {
            let proof = client.prove_balance(&arguments.address).await?;
            return print_json(&proof);
        }
        let account = client.get_account(&arguments.address).await?;
        let account = AccountJson::new(arguments.address, &account);
        let currency = arguments.output.fetch_currency(&client).await?;
        arguments.output.print_value(&account, |account| {
            format_account(account, currency.as_ref())
        })
    })
}

fn format_account(account: &AccountJson, currency: Option<&Currency>) -> String {
    let AccountJson {
        balance,
        height,
        shard,
        ..
    } = account;
    let notes = [
        (!account.exists).then(|| "no such account".to_owned()),
        account.is_closed.then(|| "closed".to_owned()),
        account.is_frozen.then(|| "frozen".to_owned()),
        (account.available != *balance)
            .then(|| format!("{} available", format_amount(account.available.0, currency))),
        (!account.grants.is_empty()).then(|| format!("grants: {}", account.grants.len())),
        (account.key_set.as_ref())
            .map(|set| format!("needs {} of {} keys", set.threshold, set.keys.len())),
        (account.forwarding.as_ref()).map(|rule| format!("forwards {}", format_forwarding(rule))),
    ];
    let note = String::from_iter(notes.into_iter().flatten().map(|note| note + "; "));
    let balance = format_amount(balance.0, currency);
    let time = format_time(account.chain_time_ms);
    format!("{balance} ({note}block {height} of shard {shard}, at {time})")
}

#[cfg(test)]
mod tests {
    use rubicon_client::{
        json::{ForwardingJson, KeySetJson},
        proto::GetAccountResponse,
    };

    use super::*;

    #[test]
    fn balance_names_the_keys_and_the_forwarding_rule() {
        let address = Address([1; 32]);
        let account = AccountJson {
            exists: true,
            key_set: Some(KeySetJson {
                threshold: 2,
                keys: vec![address; 3],
            }),
            forwarding: Some(ForwardingJson {
                to: address,
                share_basis_points: 250,
            }),
            ..AccountJson::new(address, &GetAccountResponse::default())
        };
        let text = format_account(&account, None);
        let expected = format!("0 (needs 2 of 3 keys; forwards 2.5% to {address}; block 0");
        assert!(text.starts_with(&expected), "{text}");
    }

    #[test]
    fn balance_has_its_block_time() {
        let response = GetAccountResponse {
            exists: true,
            balance: 5,
            height: 7,
            chain_time_ms: 60_000,
            ..GetAccountResponse::default()
        };
        assert_eq!(
            format_account(&AccountJson::new(Address([1; 32]), &response), None),
            "5 (block 7 of shard 0, at 1970-01-01T00:01:00.000Z)"
        );
    }
}

//! `rubicon balance`: reads an account.

use anstream::eprintln;
use rubicon_client::json::AccountJson;
use rubicon_types::Address;

use crate::client_arguments::ApiArguments;
use crate::output::{OutputArguments, format_time, print_json};

/// A block that is older than this, by the local clock, causes a warning.
const MAX_BLOCK_AGE_MS: u64 = 30_000;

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
            let proof = client.prove_balance(&arguments.address).await?;
            print_age_warning(proof.block.chain_time_ms);
            return print_json(&proof);
        }
        let account = client.get_account(&arguments.address).await?;
        let account = AccountJson::new(arguments.address, &account);
        print_age_warning(account.chain_time_ms);
        arguments.output.print_value(&account, format_account)
    })
}

/// Uses the local clock, because a server that replays old blocks also controls the client's chain time.
fn print_age_warning(chain_time_ms: u64) {
    let now_ms = u64::try_from(jiff::Timestamp::now().as_millisecond()).unwrap_or(0);
    if let Some(warning) = format_age_warning(chain_time_ms, now_ms) {
        eprintln!("{warning}");
    }
}

fn format_age_warning(chain_time_ms: u64, now_ms: u64) -> Option<String> {
    (now_ms.saturating_sub(chain_time_ms) > MAX_BLOCK_AGE_MS).then(|| {
        format!(
            "warning: this balance may be outdated: its block's time is {}, and the local time is {}",
            format_time(chain_time_ms),
            format_time(now_ms)
        )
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
    let time = format_time(account.chain_time_ms);
    format!("{balance} ({note}block {height} of shard {shard}, at {time})")
}

#[cfg(test)]
mod tests {
    use rubicon_client::proto::GetAccountResponse;

    use super::*;

    #[test]
    fn balance_has_its_block_time_and_a_warning_after_30_seconds() {
        let response = GetAccountResponse {
            exists: true,
            balance: 5,
            height: 7,
            chain_time_ms: 60_000,
            ..GetAccountResponse::default()
        };
        assert_eq!(
            format_account(&AccountJson::new(Address([1; 32]), &response)),
            "5 (block 7 of shard 0, at 1970-01-01T00:01:00.000Z)"
        );
        assert_eq!(format_age_warning(60_000, 0), None);
        assert_eq!(format_age_warning(60_000, 90_000), None);
        let warning = format_age_warning(60_000, 91_000).unwrap();
        assert!(warning.contains("00:01:00.000Z") && warning.contains("00:01:31.000Z"));
    }
}

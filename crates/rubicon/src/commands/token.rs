//! `rubicon token`: signs a read token.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use rubicon_api::read_token::{ReadScope, ReadToken};
use rubicon_client::{AccountSet, get_unix_time_ms};
use rubicon_types::Address;

use crate::{
    client_arguments::{ApiArguments, read_keys},
    output::OutputArguments,
};

/// The arguments of `rubicon token`.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("scope").required(true))]
pub struct Arguments {
    /// The file of a key that the topology lists in read_token_keys
    #[arg(long, value_name = "KEY_FILE")]
    key: PathBuf,
    /// An account that the token may read. Repeat it for up to 64
    #[arg(long, value_name = "ADDRESS", group = "scope")]
    account: Vec<Address>,
    /// Allow only the feed of exactly these accounts, one per line
    #[arg(long, value_name = "FILE", group = "scope")]
    feed_accounts: Option<PathBuf>,
    /// Allow every read, as exports and the relay need
    #[arg(long, group = "scope")]
    all_accounts: bool,
    /// How long the token is valid. Only a change of the key revokes it earlier
    #[arg(long, value_name = "S", default_value_t = 86_400, value_parser = clap::value_parser!(u64).range(1..))]
    duration_s: u64,
    #[command(flatten)]
    api: ApiArguments,
    #[command(flatten)]
    format: OutputArguments,
}

/// Prints the token. With `--chain-id`, it needs no network.
pub fn run(arguments: Arguments) -> Result<()> {
    let key = read_keys(&[arguments.key])?.remove(0);
    let scope = match (&arguments.feed_accounts, arguments.all_accounts) {
        (Some(path), _) => {
            let read_set = || -> Result<_> {
                let addresses = AccountSet::parse_lines(&fs::read_to_string(path)?)?;
                Ok(AccountSet::new(addresses)?)
            };
            let accounts = read_set().with_context(|| format!("in {}", path.display()))?;
            ReadScope::for_feed(accounts.addresses().unwrap_or_default())
        }
        (None, true) => ReadScope::All,
        (None, false) => ReadScope::Accounts(arguments.account),
    };
    let chain_id = match arguments.api.chain_id {
        Some(chain_id) => chain_id,
        None => (arguments.api).run_command(async |client| Ok(*client.chain_id()))?,
    };
    let expires_at_ms =
        get_unix_time_ms().saturating_add(arguments.duration_s.saturating_mul(1000));
    let token = ReadToken {
        chain_id,
        expires_at_ms,
        scope,
    };
    let text = token.sign(&key)?;
    let report = serde_json::json!({ "token": text, "expires_at_ms": expires_at_ms });
    arguments.format.print_value(&report, |_| text.clone())
}

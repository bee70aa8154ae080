//! `rubicon grant` and `revoke`: let another key pay from an account, and end that.

use anyhow::{Result, ensure};
use rubicon_ledger::{Action, GrantTerms};
use rubicon_types::Address;

use crate::{
    output::format_time,
    send_arguments::{ReferenceArguments, SendArguments},
};

/// The arguments of `rubicon revoke`.
#[derive(clap::Args)]
pub struct RevokeArguments {
    /// The address of the granted key
    #[arg(long = "key", value_name = "ADDRESS")]
    granted_key: Address,
    #[command(flatten)]
    reference: ReferenceArguments,
    #[command(flatten)]
    send: SendArguments,
}

/// The arguments of `rubicon grant`.
#[derive(clap::Args)]
pub struct GrantArguments {
    /// The most that the key can take per period, fees included: smallest units, or currency units with their code
    #[arg(long, value_name = "N")]
    limit: String,
    /// The length of a period. The first starts with the grant
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    period_s: u32,
    /// The only account that the key may pay [default: any]
    #[arg(long, value_name = "ADDRESS")]
    to: Option<Address>,
    /// The last chain time at which the key may pay, in Unix milliseconds [default: none]
    #[arg(long, value_name = "T")]
    expires_at_ms: Option<u64>,
    #[command(flatten)]
    common: RevokeArguments,
}

/// Creates a grant, or replaces the terms of the key's active one, and waits until that is final.
pub fn grant(arguments: GrantArguments) -> Result<()> {
    let RevokeArguments {
        granted_key,
        reference,
        send,
    } = arguments.common;
    let terms = GrantTerms {
        key: granted_key,
        limit: send.session.api.parse_amount(&arguments.limit)?,
        period_s: arguments.period_s,
        expires_at_ms: arguments.expires_at_ms,
        payee: arguments.to,
    };
    send.send_created_action(reference.text, async |client, earlier| {
        if let (Some(expires_at_ms), None) = (terms.expires_at_ms, earlier) {
            ensure!(
                expires_at_ms > client.estimate_time_ms().await,
                "--expires-at-ms is {expires_at_ms}, which is {}; expected a time in the future",
                format_time(expires_at_ms)
            );
        }
        Ok(Action::Grant(terms))
    })
}

/// Ends a grant and waits until that is final.
pub fn revoke(arguments: RevokeArguments) -> Result<()> {
    let action = Action::Revoke {
        key: arguments.granted_key,
    };
    arguments.send.send_action(action, arguments.reference.text)
}

//! `rubicon authorize`, `capture` and `void`: reserve money for a payee, and end that hold.

use anyhow::{Context, Result};
use rubicon_ledger::{Action, HoldTerms, MAX_HOLD_DURATION_S, Recipient};
use rubicon_types::{Address, Hash};

use crate::send_arguments::{ReferenceArguments, SendArguments};

/// The arguments of `rubicon authorize`.
#[derive(clap::Args)]
pub struct AuthorizeArguments {
    /// The payee, whose current keys can capture the hold
    #[arg(long, value_name = "ADDRESS")]
    to: Address,
    /// The amount: smallest units, such as 1500, or currency units with their code, such as "15.00 USD"
    #[arg(long, value_name = "N")]
    amount: String,
    /// How long the amount stays reserved, up to 31 days
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_HOLD_DURATION_S)))]
    duration_s: u32,
    #[command(flatten)]
    reference: ReferenceArguments,
    #[command(flatten)]
    send: SendArguments,
}

/// The arguments of `rubicon void`.
#[derive(clap::Args)]
pub struct VoidArguments {
    /// The id that `rubicon authorize` printed. --account names its payer
    #[arg(long, value_name = "ID", requires = "account")]
    hold: Hash,
    #[command(flatten)]
    reference: ReferenceArguments,
    #[command(flatten)]
    send: SendArguments,
}

/// The arguments of `rubicon capture`.
#[derive(clap::Args)]
pub struct CaptureArguments {
    /// The amount, up to that of the hold: smallest units, or currency units with their code
    #[arg(long, value_name = "N")]
    amount: String,
    #[command(flatten)]
    hold: VoidArguments,
}

/// Creates a hold and waits until that is final.
pub fn authorize(arguments: AuthorizeArguments) -> Result<()> {
    let AuthorizeArguments {
        to,
        duration_s,
        send,
        ..
    } = &arguments;
    let amount = send.session.api.parse_amount(&arguments.amount)?;
    send.send_created_action(arguments.reference.text.clone(), async |client, earlier| {
        // The payee may have replaced its keys since the earlier command.
        if let Some(Action::Authorize(HoldTerms { capture_keys, .. })) = earlier {
            return Ok(Action::Authorize(HoldTerms {
                payee: *to,
                amount,
                duration_s: *duration_s,
                capture_keys,
            }));
        }
        Ok(client
            .create_authorization(*to, amount, *duration_s)
            .await?)
    })
}

/// Captures a hold and waits until settled.
pub fn capture(arguments: CaptureArguments) -> Result<()> {
    let VoidArguments {
        hold: hold_id,
        reference,
        send,
    } = arguments.hold;
    let amount = send.session.api.parse_amount(&arguments.amount)?;
    let payer = send.key.account.context("--hold requires --account")?;
    send.send_created_action(reference.text, async |client, earlier| {
        // The earlier command may have ended the hold, which names the payee.
        if let Some(Action::Capture { recipient, .. }) = earlier {
            let recipient = Recipient {
                amount,
                ..recipient
            };
            return Ok(Action::Capture { hold_id, recipient });
        }
        Ok(client.create_capture(&payer, hold_id, amount).await?)
    })
}

/// Voids a hold and waits until that is final.
pub fn void(arguments: VoidArguments) -> Result<()> {
    let action = Action::Void {
        hold_id: arguments.hold,
    };
    arguments.send.send_action(action, arguments.reference.text)
}

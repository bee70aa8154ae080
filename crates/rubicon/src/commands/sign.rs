//! `rubicon sign`: prints a signed payment without sending it.

use anyhow::ensure;
use rubicon_client::{json::PaymentJson, select_grant};
use rubicon_ledger::{Action, PaymentContent, Recipient};
use rubicon_types::{Address, Hash};

use crate::client_arguments::{ApiArguments, KeyArguments};
use crate::{output::print_json, send_arguments::parse_max_fee};

/// The arguments of `rubicon sign`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    key: KeyArguments,
    /// The recipient
    #[arg(long, value_name = "ADDRESS")]
    to: Address,
    /// The amount: smallest units, such as 1500, or currency units with their code, such as "15.00 USD"
    #[arg(long, value_name = "N")]
    amount: String,
    /// The sender's next sequence number, as `rubicon balance --json` shows it
    #[arg(long, value_name = "N")]
    sequence: u64,
    /// The last chain time at which the payment may execute, in Unix milliseconds
    #[arg(long, value_name = "T")]
    expires_at_ms: u64,
    /// Also accept a sequence number above the sender's next
    #[arg(long)]
    allow_gaps: bool,
    /// The highest fee, or `unlimited` to sign none, which allows ten times the lowest recent fee. --chain-id signs offline, and so requires it [default: twice the fee in force]
    #[arg(long, value_name = "AMOUNT")]
    max_fee: Option<String>,
    /// The grant under which the key pays from --account; --sequence is then the grant's [default: unless
    /// signing offline, the key's active grant]
    #[arg(long, value_name = "ID", requires = "account")]
    grant: Option<Hash>,
    /// Up to 64 bytes of text for both statements
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    #[command(flatten)]
    api: ApiArguments,
}

/// Prints the body for `POST /v1/payments`.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let signer = arguments.key.read_signer()?;
    let max_fee = (arguments.max_fee.as_deref()).filter(|text| *text != "unlimited");
    let mut content = PaymentContent {
        sender: signer.address(),
        sequence: arguments.sequence,
        allow_gaps: arguments.allow_gaps,
        uses_key_sequence: false,
        nonce: None,
        max_fee: parse_max_fee(max_fee, &arguments.api)?,
        expires_at_ms: arguments.expires_at_ms,
        reference: arguments.reference.unwrap_or_default().into_bytes(),
        action: Action::Transfers(vec![Recipient {
            address: arguments.to,
            amount: arguments.api.parse_amount(&arguments.amount)?,
        }]),
    };
    if let Some(action) = (arguments.grant).and_then(|id| content.action.clone().into_granted(id)) {
        content.action = action;
    }
    content.action.check_public_keys()?;
    let print_signed = |chain_id: &Hash, content: &PaymentContent| {
        print_json(&PaymentJson::new(
            chain_id,
            &signer.sign_content(chain_id, content)?,
        ))
    };
    match &arguments.api.chain_id {
        Some(chain_id) => {
            ensure!(
                arguments.max_fee.is_some(),
                "with --chain-id, the payment is signed offline and the fee in force is unknown; add --max-fee AMOUNT, or --max-fee unlimited"
            );
            print_signed(chain_id, &content)
        }
        None => arguments.api.run_command(async |client| {
            if arguments.key.account.is_some() {
                let proved = client
                    .allow_stale(true)
                    .get_account_state(&content.sender)
                    .await?;
                let (account, time_ms) = (
                    proved.account.unwrap_or_default(),
                    proved.block.chain_time_ms,
                );
                content.action = select_grant(
                    &account,
                    &content.sender,
                    &signer.list_signers(),
                    content.action,
                    time_ms,
                );
            }
            if arguments.max_fee.is_none() {
                let config = client.fetch_config().await?;
                content.max_fee = Some(content.action.compute_default_max_fee(&config));
            }
            print_signed(client.chain_id(), &content)
        }),
    }
}

//! `rubicon refund`: returns money of an earlier payment.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rubicon_client::{
    Client, Code,
    proto::{EntryKind, GetTraceRequest, LedgerEntry, PaymentTrace},
};
use rubicon_ledger::{Action, Recipient};
use rubicon_types::{Address, Hash, format_amount};

use crate::send_arguments::{ReferenceArguments, SendArguments};

const MAX_TRACE_ATTEMPTS: u32 = 50;
const TRACE_RETRY_DELAY: Duration = Duration::from_millis(200);
const MISSING_REFUNDS_REASON: &str =
    "may lack an earlier refund: there are over 1,000, or the indexer is lagging or has a gap";

/// The arguments of `rubicon refund`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The payment or capture to return
    #[arg(long, value_name = "ID")]
    payment: Hash,
    /// The amount: smallest units, such as 1500, or currency units with their code, such as "15.00 USD"
    #[arg(long, value_name = "N")]
    amount: String,
    /// The recipient. With it, no indexer is needed, and earlier refunds are not checked [default: the payment's sender]
    #[arg(long, value_name = "ADDRESS")]
    to: Option<Address>,
    #[command(flatten)]
    reference: ReferenceArguments,
    #[command(flatten)]
    send: SendArguments,
}

/// Refunds and waits until settled.
pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        payment: payment_id,
        to,
        send,
        ..
    } = &arguments;
    let amount = send.session.api.parse_amount(&arguments.amount)?;
    let account = send.read_signature_source()?.0;
    send.send_created_action(arguments.reference.text.clone(), async |client, earlier| {
        let address = match (to, earlier) {
            (Some(address), _) => *address,
            (None, Some(Action::Refund { recipient, .. })) => recipient.address,
            (None, _) => find_payer(client, payment_id, &account, amount).await?,
        };
        Ok(Action::Refund {
            payment_id: *payment_id,
            recipient: Recipient { address, amount },
            grant_id: None,
        })
    })
}

/// The proved sender of the payment `id`. Fails unless `account` has `amount` of it left to refund.
async fn find_payer(client: &Client, id: &Hash, account: &Address, amount: u64) -> Result<Address> {
    let payer = client.fetch_payment(id).await?.sender();
    let trace = fetch_complete_trace(client, id).await.with_context(|| {
        format!("cannot trace payment {id}; to refund it unchecked, name its sender with --to")
    })?;
    let sum_amounts = |entries: &[LedgerEntry], is_counted: fn(&LedgerEntry) -> bool| {
        (entries
            .iter()
            .filter(|entry| entry.account[..] == account.0 && is_counted(entry)))
        .fold(0, |sum: u64, entry| sum.saturating_add(entry.amount))
    };
    let received = sum_amounts(&trace.entries, |entry| {
        entry.kind() == EntryKind::Credit && entry.outcome != "bounced"
    });
    let refunded = sum_amounts(&trace.related_entries, |entry| entry.action == "refund");
    let currency = client.fetch_config().await?.money.currency;
    let format = |amount: u64| format_amount(amount, currency.as_ref());
    ensure!(
        amount <= received.saturating_sub(refunded),
        "--amount is {}, but {account} received {} by payment {id}, and has refunded {}. For a hold, name its capture",
        format(amount),
        format(received),
        format(refunded)
    );
    Ok(payer)
}

/// Waits for an indexer that does not have all of the executed payment `id` and of its refunds yet.
async fn fetch_complete_trace(client: &Client, id: &Hash) -> Result<PaymentTrace> {
    let request = GetTraceRequest {
        id: id.0.to_vec().into(),
        ..GetTraceRequest::default()
    };
    let mut reason = "is incomplete";
    for _ in 0..MAX_TRACE_ATTEMPTS {
        match client.get_trace(&request).await {
            Ok(trace) if trace.may_lack_related_entries => reason = MISSING_REFUNDS_REASON,
            Ok(trace) if trace.is_complete => return Ok(trace),
            Err(error) if error.code != Code::NotFound => return Err(error.into()),
            _ => {}
        }
        tokio::time::sleep(TRACE_RETRY_DELAY).await;
    }
    bail!("after {MAX_TRACE_ATTEMPTS} requests, the trace {reason}")
}

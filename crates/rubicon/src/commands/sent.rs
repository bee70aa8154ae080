//! `rubicon sent`: the results of the payments that commands have stored.

use std::collections::HashSet;

use rubicon_client::{
    Client,
    json::{PaymentJson, ResultJson},
    proto::{PaymentLocator, PaymentResult},
};
use rubicon_types::{Currency, format_amount};
use serde::Serialize;

use crate::{
    client_arguments::ApiArguments,
    output::{OutputArguments, format_table, format_time, print_warning},
    payment_record::{StoredPayment, list_stored_payments},
    state_directory::StateDirectory,
};

/// The arguments of `rubicon sent`.
#[derive(clap::Args)]
pub struct Arguments {
    /// How many payments to list, newest first
    #[arg(long, value_name = "N", default_value_t = 20)]
    limit: usize,
    #[command(flatten)]
    state: StateDirectory,
    #[command(flatten)]
    api: ApiArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    result: ResultJson,
    idempotency_key: String,
    payment: PaymentJson,
}

/// Prints the stored payments with their results. Sends none of them.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    arguments.api.run_command(async |client| {
        let stored_payments = list_stored_payments(&arguments.state, client.chain_id())?;
        let mut reports = Vec::new();
        let get_key =
            |stored: &StoredPayment| (stored.payment.from, stored.idempotency_key.clone());
        let mut seen_keys = HashSet::new();
        let mut keys = stored_payments
            .iter()
            .rev()
            .map(get_key)
            .filter(|key| seen_keys.insert(key.clone()));
        for key in keys.by_ref().take(arguments.limit) {
            let mut attempts = Vec::new();
            for stored in stored_payments
                .iter()
                .filter(|stored| get_key(stored) == key)
            {
                attempts.push(Report {
                    result: (&get_stored_result(&client, stored).await?).into(),
                    idempotency_key: stored.idempotency_key.clone(),
                    payment: stored.payment.clone(),
                });
            }
            // A key is unpaid only if all of its payments are.
            reports.extend(attempts.into_iter().max_by_key(|report| {
                (
                    report.result.is_debited == Some(true),
                    report.result.is_debited.is_none(),
                )
            }));
        }
        let omitted_count = keys.count();
        if omitted_count > 0 {
            print_warning(format_args!(
                "{omitted_count} older payments are not listed; --limit {} lists all",
                arguments.limit + omitted_count
            ));
        }
        let currency = client.fetch_config().await?.money.currency;
        let header = ["ID", "STATUS", "EXPIRES", "IDEMPOTENCY_KEY", "TRANSFERS"];
        (arguments.output).print_value(&reports, |reports| {
            format_table(
                header,
                reports
                    .iter()
                    .map(|report| format_row(report, currency.as_ref())),
            )
        })
    })
}

/// Asks for the result of `stored` without submitting it.
pub async fn get_stored_result(
    client: &Client,
    stored: &StoredPayment,
) -> anyhow::Result<PaymentResult> {
    let locator = PaymentLocator::from_payment(&stored.payment.to_payment()?);
    Ok(client.get_status(&locator).await?)
}

fn format_row(report: &Report, currency: Option<&Currency>) -> [String; 5] {
    let transfers: Vec<_> = (report.payment.list_credits())
        .map(|transfer| {
            format!(
                "{} to {}",
                format_amount(transfer.amount.0, currency),
                transfer.to
            )
        })
        .collect();
    [
        report.result.id.clone(),
        report.result.status.clone(),
        format_time(report.payment.expires_at_ms),
        report.idempotency_key.clone(),
        transfers.join(", "),
    ]
}

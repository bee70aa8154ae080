//! `rubicon sent`: the results of the payments that commands have stored.

use rubicon_client::{
    Client,
    json::{PaymentJson, ResultJson},
    proto::{PaymentLocator, PaymentResult},
};
use serde::Serialize;

use crate::{
    client_arguments::ApiArguments,
    output::{OutputArguments, format_table, format_time},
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
        for stored in stored_payments.into_iter().rev().take(arguments.limit) {
            reports.push(Report {
                result: (&get_stored_result(&client, &stored).await?).into(),
                idempotency_key: stored.idempotency_key,
                payment: stored.payment,
            });
        }
        let header = ["ID", "STATUS", "EXPIRES", "IDEMPOTENCY_KEY", "TRANSFERS"];
        (arguments.output).print_value(&reports, |reports| {
            format_table(header, reports.iter().map(format_row))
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

fn format_row(report: &Report) -> [String; 5] {
    let transfers: Vec<_> = (report.payment.list_credits())
        .map(|transfer| format!("{} to {}", transfer.amount, transfer.to))
        .collect();
    [
        report.result.id.clone(),
        report.result.status.clone(),
        format_time(report.payment.expires_at_ms),
        report.idempotency_key.clone(),
        transfers.join(", "),
    ]
}

//! `rubicon trace`: follows a payment through every credit, forward and bounce.

use rubicon_client::{json::TraceJson, proto::GetTraceRequest};
use rubicon_types::{Currency, Hash, format_amount};

use super::status::format_result;
use crate::client_arguments::ApiArguments;
use crate::output::{OutputArguments, format_decimal_amount, format_table};

/// The arguments of `rubicon trace`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The payment
    payment_id: Hash,
    #[command(flatten)]
    api: ApiArguments,
    #[command(flatten)]
    output: OutputArguments,
}

/// Prints the trace.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    arguments.api.run_command(async |client| {
        let id = arguments.payment_id.0.to_vec().into();
        let trace = client
            .get_trace(&GetTraceRequest {
                id,
                ..Default::default()
            })
            .await?;
        let currency = arguments.output.fetch_currency(&client).await?;
        arguments.output.print_value(&(&trace).into(), |trace| {
            format_trace(trace, currency.as_ref())
        })
    })
}

fn format_trace(trace: &TraceJson, currency: Option<&Currency>) -> String {
    let header = [
        "KIND", "ACCOUNT", "AMOUNT", "CHANGE", "OUTCOME", "SHARD", "HEIGHT",
    ];
    let rows = (trace.entries.iter().chain(&trace.related_entries)).map(|entry| {
        [
            entry.action.as_ref().unwrap_or(&entry.kind).clone(),
            entry.account.unwrap_or_default().to_string(),
            format_amount(entry.amount.0, currency),
            format_decimal_amount(&entry.change, currency),
            entry.outcome.clone(),
            entry.shard.to_string(),
            entry.height.to_string(),
        ]
    });
    let note = match (trace.is_complete, trace.may_lack_related_entries) {
        (false, _) => "More messages are in flight.",
        (true, true) => "Refunds or captures may be missing.",
        (true, false) => "",
    };
    let related = String::from_iter(trace.related_entries.iter().map(|entry| {
        let action = entry.action.as_deref().unwrap_or_default();
        format!(
            "The {action} at height {} is payment {}\n",
            entry.height, entry.payment_id
        )
    }));
    format!(
        "{}\n\n{}\n{related}{note}",
        format_result(&trace.result),
        format_table(header, rows)
    )
}

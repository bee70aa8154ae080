//! `rubicon pay`: pays one recipient, or every row of a CSV file.

use std::path::PathBuf;

use rubicon_ledger::{Action, Recipient};
use rubicon_types::Address;

use crate::{
    batch::{Batch, BatchOptions, select_results_path},
    send_arguments::SendArguments,
};

/// The arguments of `rubicon pay`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The recipient
    #[arg(long, value_name = "ADDRESS", required_unless_present = "batch")]
    to: Option<Address>,
    /// The amount: smallest units, such as 1500, or currency units with their code, such as "15.00 USD"
    #[arg(long, value_name = "N", required_unless_present = "batch")]
    amount: Option<String>,
    /// Up to 64 bytes of text for both statements [default: random]
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// Pay every row of a file with the columns to, amount and optionally reference. A rerun
    /// resumes from CSV_FILE.journal and pays nobody twice
    #[arg(long, value_name = "CSV_FILE", conflicts_with_all = ["to", "amount", "reference", "idempotency_key"])]
    batch: Option<PathBuf>,
    /// Where to write each row's result [default: CSV_FILE without .csv, plus .results.csv]
    #[arg(long, value_name = "FILE", conflicts_with_all = ["to", "amount"])]
    results: Option<PathBuf>,
    /// Check the batch and print its rows and total, without paying
    #[arg(long, conflicts_with_all = ["to", "amount"])]
    dry_run: bool,
    /// Pay the batch although another file has paid the same rows
    #[arg(long, conflicts_with_all = ["to", "amount"])]
    repeat: bool,
    #[command(flatten)]
    send: SendArguments,
}

/// Pays and waits until settled.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match (arguments.batch, arguments.to.zip(arguments.amount)) {
        (Some(path), _) => {
            let batch = Batch::read(&path, arguments.repeat, &arguments.send.session.api)?;
            let send = &arguments.send;
            let (sender, source) = send.read_signature_source()?;
            let options = BatchOptions {
                results_path: select_results_path(&path, arguments.results),
                max_fee: send.parse_max_fee()?,
                input_paths: &send.key.from,
            };
            match arguments.dry_run {
                true => batch.print_preview(sender, &source, &send.session),
                false => batch.pay_rows(sender, &source, &options, &send.session),
            }
        }
        (None, Some((address, amount))) => {
            let amount = arguments.send.session.api.parse_amount(&amount)?;
            let action = Action::Transfers(vec![Recipient { address, amount }]);
            arguments.send.send_action(action, arguments.reference)
        }
        (None, None) => anyhow::bail!("expected --to and --amount, or --batch"),
    }
}

//! `rubicon pay --batch`: pays every row of a CSV file exactly once, across interruptions.

mod journal;
mod payer;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use rubicon_client::proto::PaymentStatus;
use rubicon_types::{Hash, Signature};
use serde::Serialize;

use self::{
    journal::{Attempt, BatchIdentity, Journal},
    payer::{Payer, create_content},
};
use crate::{
    output::{OutputArguments, format_table},
    send_arguments::SendArguments,
    spreadsheet::{PAYOUTS, Row, read_rows},
};

#[derive(Serialize)]
struct Summary {
    row_count: usize,
    settled_count: usize,
    settled_amount: String,
    results_file: PathBuf,
}

/// Checks the file at `path`, and prints what it would pay.
pub fn print_rows(path: &Path, output: &OutputArguments) -> Result<()> {
    let rows = read_rows(path, &PAYOUTS)?;
    let total_amount = sum_amounts(&rows).to_string();
    let report = serde_json::json!({ "row_count": rows.len(), "total_amount": total_amount });
    output.print_value(&report, |_| {
        let cells = rows.iter().map(|row| {
            [
                row.recipient.to_string(),
                row.amount.to_string(),
                row.reference.clone(),
            ]
        });
        let table = format_table(["TO", "AMOUNT", "REFERENCE"], cells);
        format!(
            "{table}\n{} rows, {total_amount} in total, before fees",
            rows.len()
        )
    })
}

/// Pays the rows of the file at `path` that its journal does not show as paid.
pub fn pay_file(
    path: &Path,
    results_path: Option<PathBuf>,
    arguments: &SendArguments,
) -> Result<()> {
    let key = arguments.key.read_key()?;
    let rows = read_rows(path, &PAYOUTS)?;
    let results_path = results_path.unwrap_or_else(|| path.with_extension("results.csv"));
    let journal_path = path.canonicalize()?.with_added_extension("journal");
    arguments.api.run_command(async |client| {
        let identity = BatchIdentity {
            chain_id: *client.chain_id(),
            sender: key.address(),
            rows_hash: hash_rows(&rows),
            row_count: rows.len(),
        };
        let journal = Journal::open(&journal_path, identity)
            .with_context(|| format!("journal {}", journal_path.display()))?;
        // The journal exists by now, so its path can be resolved.
        check_results_path(&results_path, &[path, &journal_path, &arguments.key.from])?;
        // Finds an unwritable path before any money moves, and leaves no stale results after a kill.
        write_results(&results_path, &identity, &rows, journal.attempts())?;
        let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} rows settled, {elapsed}")?;
        let mut payer = Payer {
            client: &client,
            key: &key,
            rows: &rows,
            journal,
            progress: ProgressBar::new(rows.len() as u64).with_style(style),
            timeout: arguments.get_timeout(),
        };
        let outcome = tokio::select! {
            outcome = payer.pay_rows() => outcome,
            _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
        };
        payer.progress.finish_and_clear();
        let summary = write_results(&results_path, &identity, &rows, payer.journal.attempts())?;
        let printed = arguments.output.print_value(&summary, format_summary);
        let cause = match outcome {
            Ok(()) if summary.settled_count == summary.row_count => return printed,
            Ok(()) => anyhow!("some rows failed for lack of funds"),
            Err(error) => error,
        };
        Err(anyhow!(
            "{cause:#}. Run the same command again to finish; it pays nobody twice"
        ))
    })
}

fn check_results_path(results_path: &Path, input_paths: &[&Path]) -> Result<()> {
    if let Ok(resolved_path) = results_path.canonicalize() {
        for input_path in input_paths {
            ensure!(
                input_path.canonicalize().ok().as_ref() != Some(&resolved_path),
                "--results would overwrite {}",
                input_path.display()
            );
        }
    }
    Ok(())
}

fn sum_amounts<'a>(rows: impl IntoIterator<Item = &'a Row>) -> u128 {
    rows.into_iter().map(|row| u128::from(row.amount)).sum()
}

/// Covers the payouts and their order, but not the file's formatting.
fn hash_rows(rows: &[Row]) -> Hash {
    let payouts: Vec<_> = rows
        .iter()
        .map(|row| (row.recipient, row.amount, &row.reference))
        .collect();
    Hash::of_value("rubicon/batch-rows", &payouts)
}

fn write_results(
    path: &Path,
    identity: &BatchIdentity,
    rows: &[Row],
    attempts: &[Option<Attempt>],
) -> Result<Summary> {
    let write = || -> Result<()> {
        let mut writer = csv::Writer::from_path(path)?;
        writer.write_record(["row", "to", "amount", "reference", "status", "payment_id"])?;
        for (row, attempt) in rows.iter().zip(attempts) {
            let (status, id) = match attempt {
                None => ("unsent".to_owned(), None),
                Some(attempt) => {
                    let content = create_content(identity.sender, row, attempt);
                    let unsigned = content.seal(&identity.chain_id, |_| Signature([0; 64]))?;
                    (attempt.status.to_name(), Some(unsigned.id().to_string()))
                }
            };
            writer.serialize((
                row.number,
                row.recipient,
                row.amount,
                &row.reference,
                status,
                id,
            ))?;
        }
        Ok(writer.flush()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))?;
    let settled: Vec<_> = (rows.iter().zip(attempts))
        .filter(|(_, attempt)| {
            attempt.is_some_and(|attempt| attempt.status == PaymentStatus::Settled)
        })
        .map(|(row, _)| row)
        .collect();
    Ok(Summary {
        row_count: rows.len(),
        settled_count: settled.len(),
        settled_amount: sum_amounts(settled).to_string(),
        results_file: path.to_owned(),
    })
}

fn format_summary(summary: &Summary) -> String {
    format!(
        "{} of {} rows settled, {} in total; results are in {}",
        summary.settled_count,
        summary.row_count,
        summary.settled_amount,
        summary.results_file.display()
    )
}

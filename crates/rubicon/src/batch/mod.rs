//! `rubicon pay --batch`: pays every row of a CSV file exactly once, across interruptions.

mod history;
mod journal;
mod payer;
mod results;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use rubicon_client::proto::PaymentStatus;
use rubicon_ledger::AccountSigner;
use rubicon_types::{Address, Hash};
use serde::Serialize;

use self::{
    history::History,
    journal::{BatchIdentity, BatchState, Journal},
    payer::Payer,
    results::{check_results_path, is_results_file, write_results},
};
use crate::{
    client_arguments::ApiArguments,
    interruption::run_until_interrupted,
    output::{format_table, format_time},
    send_arguments::SendArguments,
    spreadsheet::{PAYOUTS, Row, Sheet, read_sheet},
};

const RERUN_ADVICE: &str = "Run the same command again to finish; it pays nobody twice";

/// A checked payout file.
pub struct Batch {
    /// The file's canonical path.
    path: PathBuf,
    sheet: Sheet,
    /// Whether the rows may be paid although another file has paid them.
    is_repeat: bool,
}

/// What earlier runs of the same file did.
#[derive(Serialize)]
struct EarlierRuns {
    /// Unknown for a journal of format version 1.
    started_at_ms: Option<u64>,
    settled_count: usize,
}

#[derive(Serialize)]
struct Summary {
    row_count: usize,
    settled_count: usize,
    settled_amount: String,
    bounced_count: usize,
    results_file: PathBuf,
    earlier_runs: Option<EarlierRuns>,
}

#[derive(Serialize)]
struct Preview {
    row_count: usize,
    total_amount: String,
    earlier_runs: Option<EarlierRuns>,
    /// Set if another file has paid the same rows.
    warning: Option<String>,
}

impl Batch {
    /// Reads and checks the file at `path`.
    pub fn read(path: &Path, is_repeat: bool, api: &ApiArguments) -> Result<Self> {
        let sheet = read_sheet(path, &PAYOUTS, &|| api.fetch_currency())?;
        ensure!(
            is_repeat || !is_results_file(&sheet),
            "{} has the results of a batch that was already run. To pay its rows again, add --repeat",
            path.display()
        );
        Ok(Self {
            path: path.canonicalize()?,
            sheet,
            is_repeat,
        })
    }

    /// Prints the rows, and what is known of earlier runs. Connects to nothing and writes nothing.
    pub fn print_preview(&self, arguments: &SendArguments) -> Result<()> {
        let signer = arguments.key.read_signer()?;
        let (sender, rows) = (signer.address(), &self.sheet.rows);
        let state = BatchState::read(
            &self.get_journal_path(),
            self.compute_identity(None, &signer),
        )
        .with_context(|| self.describe_journal())?;
        let other_file = History::read_last_signing(&arguments.state, &sender, rows)?
            .filter(|_| state.signing_count == 0);
        let preview = Preview {
            row_count: rows.len(),
            total_amount: sum_amounts(rows).to_string(),
            earlier_runs: EarlierRuns::summarize(&state),
            warning: other_file.map(|signing| {
                format!(
                    "{}, on chain {}. Paying them there again needs --repeat",
                    signing.describe(),
                    signing.chain_id
                )
            }),
        };
        (arguments.output).print_value(&preview, |preview| format_preview(preview, rows))
    }

    /// Pays the rows that the journal does not show as paid.
    pub fn pay_rows(&self, results_path: &Path, arguments: &SendArguments) -> Result<()> {
        let (signer, rows) = (arguments.key.read_signer()?, &self.sheet.rows);
        let (sender, journal_path) = (signer.address(), self.get_journal_path());
        arguments.api.run_command(async |client| {
            let chain_id = *client.chain_id();
            let journal = Journal::open(
                &journal_path,
                self.compute_identity(Some(chain_id), &signer),
            )
            .with_context(|| self.describe_journal())?;
            let history = History::open(&arguments.state, chain_id, &sender, rows, &self.path)?;
            history.check_journal(journal.state(), self.is_repeat)?;
            let earlier_runs = EarlierRuns::summarize(journal.state());
            // The journal exists by now, so its path can be resolved.
            let inputs = [&self.path, &journal_path]
                .into_iter()
                .chain(&arguments.key.from);
            check_results_path(results_path, &Vec::from_iter(inputs.map(PathBuf::as_path)))?;
            // Finds an unwritable path before any money moves, and leaves no stale results after a kill.
            write_results(results_path, &chain_id, &signer, rows, journal.attempts())?;
            let style =
                ProgressStyle::with_template("{wide_bar} {pos}/{len} rows settled, {elapsed}")?;
            let mut payer = Payer {
                client: &client,
                signer: &signer,
                rows,
                journal,
                history,
                progress: ProgressBar::new(rows.len() as u64).with_style(style),
                timeout: arguments.get_timeout(),
            };
            let outcome = run_until_interrupted(payer.pay_rows()).await;
            payer.progress.finish_and_clear();
            let state = payer.journal.state();
            write_results(results_path, &chain_id, &signer, rows, &state.attempts)?;
            let summary = Summary::new(rows, state, results_path, earlier_runs);
            let printed = arguments.output.print_value(&summary, format_summary);
            outcome.map_err(|error| anyhow!("{error:#}. {RERUN_ADVICE}"))?;
            summary.check_settled().and(printed)
        })
    }

    fn get_journal_path(&self) -> PathBuf {
        self.path.with_added_extension("journal")
    }

    fn describe_journal(&self) -> String {
        format!("journal {}", self.get_journal_path().display())
    }

    fn compute_identity(&self, chain_id: Option<Hash>, signer: &AccountSigner) -> BatchIdentity {
        let signers = signer.list_signers();
        BatchIdentity {
            chain_id,
            sender: signer.address(),
            signers_hash: (!signers.is_empty())
                .then(|| Hash::of_value("rubicon/batch-signers", &signers)),
            rows_hash: Hash::of_value("rubicon/batch-rows", &list_payouts(&self.sheet.rows)),
            row_count: self.sheet.rows.len(),
            notes_hash: Some(self.sheet.notes_hash),
        }
    }
}

impl EarlierRuns {
    fn summarize(state: &BatchState) -> Option<Self> {
        (state.signing_count > 0).then(|| Self {
            started_at_ms: state.started_at_ms,
            settled_count: state.count_rows(PaymentStatus::Settled),
        })
    }

    fn describe(&self) -> String {
        let time = self
            .started_at_ms
            .map(|time_ms| format!(" at {}", format_time(time_ms)));
        format!(
            "\nThis file was already run{}: {} rows were paid earlier, and are not paid again",
            time.unwrap_or_default(),
            self.settled_count
        )
    }
}

impl Summary {
    fn new(
        rows: &[Row],
        state: &BatchState,
        results_path: &Path,
        earlier_runs: Option<EarlierRuns>,
    ) -> Self {
        let settled_rows = (rows.iter().zip(&state.attempts))
            .filter(|(_, attempt)| {
                attempt.is_some_and(|attempt| attempt.status == PaymentStatus::Settled)
            })
            .map(|(row, _)| row);
        Self {
            row_count: rows.len(),
            settled_count: state.count_rows(PaymentStatus::Settled),
            settled_amount: sum_amounts(settled_rows).to_string(),
            bounced_count: state.count_rows(PaymentStatus::Bounced),
            results_file: results_path.to_owned(),
            earlier_runs,
        }
    }

    fn check_settled(&self) -> Result<()> {
        let failed_count = self.row_count - self.settled_count - self.bounced_count;
        ensure!(
            failed_count == 0,
            "{failed_count} rows failed for lack of funds. {RERUN_ADVICE}"
        );
        ensure!(
            self.bounced_count == 0,
            "{} rows bounced: their amounts return to the sender, and a rerun does not send them again",
            self.bounced_count
        );
        Ok(())
    }
}

fn sum_amounts<'a>(rows: impl IntoIterator<Item = &'a Row>) -> u128 {
    rows.into_iter().map(|row| u128::from(row.amount)).sum()
}

/// The fields of `rows` that determine their payments.
fn list_payouts(rows: &[Row]) -> Vec<(Address, u64, &str)> {
    rows.iter()
        .map(|row| (row.recipient, row.amount, row.reference.as_str()))
        .collect()
}

fn format_preview(preview: &Preview, rows: &[Row]) -> String {
    let cells = rows.iter().map(|row| {
        [
            row.recipient.to_string(),
            row.amount.to_string(),
            row.reference.clone(),
        ]
    });
    let table = format_table(["TO", "AMOUNT", "REFERENCE"], cells);
    let mut text = format!(
        "{table}\n{} rows, {} in total, before fees",
        preview.row_count, preview.total_amount
    );
    text.extend(preview.earlier_runs.as_ref().map(EarlierRuns::describe));
    text.extend(
        preview
            .warning
            .as_ref()
            .map(|warning| format!("\nWarning: {warning}")),
    );
    text
}

fn format_summary(summary: &Summary) -> String {
    let mut text = format!(
        "{} of {} rows settled, {} in total; results are in {}",
        summary.settled_count,
        summary.row_count,
        summary.settled_amount,
        summary.results_file.display()
    );
    text.extend(summary.earlier_runs.as_ref().map(EarlierRuns::describe));
    text
}

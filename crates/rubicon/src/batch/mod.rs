//! `rubicon pay --batch`: pays every row of a CSV file exactly once, across interruptions.

mod history;
mod payer;
mod payments;
mod results;

use std::path::{Path, PathBuf};

use anstream::eprintln;
use anyhow::{Context, Result, anyhow, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use rubicon_client::{ClientError, proto::PaymentStatus};
use rubicon_ledger::RuleError;
use rubicon_types::{Address, Currency, Hash, format_amount};
use serde::Serialize;

pub use self::payments::{SignatureSource, seal_unsigned};
use self::{
    history::{History, Signing},
    payer::Payer,
    payments::RowPayments,
    results::{check_results_path, is_results_file},
};
use crate::{
    client_arguments::ApiArguments,
    interruption::run_until_interrupted,
    journal::{BatchIdentity, Journal, JournalState},
    output::{escape_controls, format_table, format_time, print_warning},
    send_arguments::SessionArguments,
    sender_state::list_recovery_epochs,
    spreadsheet::{
        MissingUnit, PAYOUTS, PAYOUTS_WITH_EXACT_NAMES, Row, Sheet, UncheckedUnits, read_sheet,
    },
    state_directory::StateDirectory,
};

const RERUN_ADVICE: &str = "To finish, run the same file again, with other keys or --max-fee if needed; that pays nobody twice";

/// A checked payout file.
pub struct Batch {
    /// The file's canonical path.
    path: PathBuf,
    sheet: Sheet,
    /// Whether the rows may be paid although another file has paid them.
    is_repeat: bool,
}

/// The settings of [`Batch::pay_rows`].
pub struct BatchOptions<'a> {
    pub results_path: PathBuf,
    /// The highest fee per row. The default is that of the last run, or else the fee in force.
    pub max_fee: Option<u64>,
    /// Further files that the results must not overwrite.
    pub input_paths: &'a [PathBuf],
}

/// The value of `--results`, or else the default for `batch_path`.
pub fn select_results_path(batch_path: &Path, results: Option<PathBuf>) -> PathBuf {
    // Any other extension may be all that tells two batches apart, as in `pay.2026-05`.
    let is_csv = (batch_path.extension()).is_some_and(|text| text.eq_ignore_ascii_case("csv"));
    results.unwrap_or_else(|| match is_csv {
        true => batch_path.with_extension("results.csv"),
        false => batch_path.with_added_extension("results.csv"),
    })
}

/// What earlier runs of the same file did.
#[derive(Serialize)]
struct EarlierRuns {
    /// Unknown for a journal of format version 1.
    started_at_ms: Option<u64>,
    settled_count: usize,
    /// The rows that may be paid.
    unknown_count: usize,
}

#[derive(Serialize)]
struct Summary {
    row_count: usize,
    settled_count: usize,
    #[serde(serialize_with = "serialize_decimal")]
    settled_amount: i128,
    unknown_count: usize,
    bounced_count: usize,
    results_file: PathBuf,
    earlier_runs: Option<EarlierRuns>,
}

#[derive(Serialize)]
struct Preview {
    row_count: usize,
    total_amount: String,
    /// The fee per row, if the API is reachable.
    fee: Option<String>,
    earlier_runs: Option<EarlierRuns>,
    /// Set if another file has paid the same rows.
    warning: Option<String>,
}

/// A batch that an earlier release began without its reference column is finished without it,
/// because the journal identifies each signed payment by its row's content.
fn read_payouts(path: &Path, api: &ApiArguments) -> Result<Sheet> {
    let read_with_schema = |schema| read_sheet(path, schema, &|| api.fetch_currency());
    let sheet = read_with_schema(&PAYOUTS);
    // An unreadable journal is reported when it is opened.
    let identity = (path.canonicalize().ok())
        .and_then(|path| BatchIdentity::read_from_journal(&get_journal_path(&path)));
    if let Some(BatchIdentity { rows_hash, .. }) = identity
        && !(sheet.as_ref()).is_ok_and(|sheet| hash_rows(&sheet.rows) == rows_hash)
        && let Ok(earlier_sheet) = read_with_schema(&PAYOUTS_WITH_EXACT_NAMES)
        && hash_rows(&earlier_sheet.rows) == rows_hash
    {
        return Ok(earlier_sheet);
    }
    sheet
}

fn get_journal_path(batch_path: &Path) -> PathBuf {
    batch_path.with_added_extension("journal")
}

fn hash_rows(rows: &[Row]) -> Hash {
    Hash::of_value("rubicon/batch-rows", &list_payouts(rows))
}

impl Batch {
    /// Reads and checks the file at `path`.
    pub fn read(path: &Path, is_repeat: bool, api: &ApiArguments) -> Result<Self> {
        let mut sheet = read_payouts(path, api)?;
        sheet.print_ignored_columns(path);
        ensure!(
            is_repeat || !is_results_file(&sheet),
            "{} has the results of a batch that was already run. To pay its rows again, add --repeat",
            path.display()
        );
        // The amounts of a results file are in smallest units.
        if is_results_file(&sheet) {
            sheet.ambiguity.take_if(|error| error.is::<MissingUnit>());
        }
        let batch = Self {
            path: path.canonicalize()?,
            sheet,
            is_repeat,
        };
        if !batch.get_journal_path().exists() && !batch.has_unchecked_units() {
            batch.check_ambiguity(&JournalState::default())?;
        }
        Ok(batch)
    }

    fn has_unchecked_units(&self) -> bool {
        (self.sheet.ambiguity.as_ref()).is_some_and(|error| error.is::<UncheckedUnits>())
    }

    /// Fails if the file is ambiguous, unless an earlier release has begun to pay it. The journal in
    /// `state` then shows how that release read the rows.
    fn check_ambiguity(&self, state: &JournalState) -> Result<()> {
        if let Some(error) = &self.sheet.ambiguity {
            let path = self.path.display();
            ensure!(!state.signings.is_empty(), "{path}: {error:#}");
            print_warning(format_args!(
                "{path} keeps the amounts of its first run; do not edit it. A new file like it is refused: {error:#}"
            ));
        }
        Ok(())
    }

    /// The last signing of these rows without their references, which is how an earlier release has
    /// paid this file or a copy of it. With `chain_id`, only that chain counts.
    fn find_signing_without_references(
        &self,
        directory: &StateDirectory,
        sender: &Address,
        chain_id: Option<Hash>,
    ) -> Result<Option<Signing>> {
        if !self.sheet.has_qualified_reference {
            return Ok(None);
        }
        let mut rows = self.sheet.rows.clone();
        rows.iter_mut().for_each(|row| row.reference.clear());
        History::read_last_signing(directory, sender, &rows, chain_id)
    }

    /// Prints the rows, and what is known of earlier runs. Sends nothing and writes nothing.
    pub fn print_preview(
        &self,
        sender: Address,
        source: &SignatureSource,
        arguments: &SessionArguments,
    ) -> Result<()> {
        let rows = &self.sheet.rows;
        let chain = arguments.api.run_command(async |client| {
            Ok((
                client.fetch_config().await?,
                (*client.chain_id(), list_recovery_epochs(&client)),
            ))
        });
        let chain = match chain {
            Err(error) if error.downcast_ref().is_some_and(ClientError::is_retryable) => {
                eprintln!(
                    "warning: amounts are shown in smallest units, their unit is unchecked, and the fee is unknown: {error:#}"
                );
                None
            }
            outcome => Some(outcome?),
        };
        let (config, position) = chain.unzip();
        let (chain_id, recovery_epochs) = position.unzip();
        let identity = self.compute_identity(chain_id, sender);
        let mut state = JournalState::read(
            &self.get_journal_path(),
            Some(identity),
            &source.list_signers(),
        )
        .with_context(|| self.describe_journal())?;
        if config.is_some() || !self.has_unchecked_units() {
            self.check_ambiguity(&state)?;
        }
        if let Some(epochs) = recovery_epochs {
            for epoch in state.list_new_recoveries(&epochs)? {
                state.apply_recovery(epoch);
            }
        }
        let other_file = History::read_last_signing(&arguments.state, &sender, rows, None)?
            .or(self.find_signing_without_references(&arguments.state, &sender, None)?)
            .filter(|_| state.signings.is_empty());
        let fee = config.as_ref().map(|config| config.fee);
        let currency = config.and_then(|config| config.money.currency);
        let preview = Preview {
            row_count: rows.len(),
            total_amount: sum_amounts(rows).to_string(),
            fee: fee.map(|fee| fee.to_string()),
            earlier_runs: EarlierRuns::summarize(&state),
            warning: other_file.map(|signing| {
                format!(
                    "{}, on chain {}. Paying them there again needs --repeat",
                    signing.describe(),
                    signing.chain_id
                )
            }),
        };
        (arguments.output).print_value(&preview, |preview| {
            format_preview(preview, rows, fee, currency.as_ref())
        })
    }

    /// Pays the rows that the journal does not show as paid.
    pub fn pay_rows(
        &self,
        sender: Address,
        source: &SignatureSource,
        options: &BatchOptions,
        arguments: &SessionArguments,
    ) -> Result<()> {
        let (rows, journal_path) = (&self.sheet.rows, self.get_journal_path());
        let results_path = &options.results_path;
        arguments.api.run_command(async |client| {
            let chain_id = *client.chain_id();
            let config = client.fetch_config().await?;
            let currency = config.money.currency.as_ref();
            let mut journal = Journal::open(
                &journal_path,
                Some(self.compute_identity(Some(chain_id), sender)),
                &source.list_signers(),
            )
            .with_context(|| self.describe_journal())?;
            self.check_ambiguity(journal.state())?;
            let payments = RowPayments {
                chain_id,
                sender,
                rows,
                source,
            };
            (payments.check_files(journal.state())).with_context(|| self.describe_journal())?;
            let mut history = History::open(&arguments.state, chain_id, &sender, rows, &self.path)?;
            history.check_journal(journal.state(), self.is_repeat)?;
            if journal.state().signings.is_empty()
                && !self.is_repeat
                && let Some(signing) = self.find_signing_without_references(&arguments.state, &sender, Some(chain_id))?
            {
                return Err(signing.create_repeat_error());
            }
            history.record_signing(journal.state())?;
            journal.record_recoveries(&list_recovery_epochs(&client))?;
            let earlier_runs = EarlierRuns::summarize(journal.state());
            // The journal exists by now, so its path can be resolved.
            let inputs = [&self.path, &journal_path]
                .into_iter()
                .chain(options.input_paths);
            check_results_path(results_path, &Vec::from_iter(inputs.map(PathBuf::as_path)))?;
            let max_fee = (options.max_fee.or(journal.state().get_max_fee())).unwrap_or(config.fee);
            eprintln!(
                "The fee per row is {}, and the batch stops if it exceeds {}",
                format_amount(config.fee, currency),
                format_amount(max_fee, currency)
            );
            let style =
                ProgressStyle::with_template("{wide_bar} {pos}/{len} rows settled, {elapsed}")?;
            let mut payer = Payer {
                client: &client,
                payments,
                results_path,
                max_fee,
                last_progress: tokio::time::Instant::now(),
                last_answer: Default::default(),
                journal,
                history,
                progress: ProgressBar::new(rows.len() as u64).with_style(style),
                timeout: arguments.get_timeout(),
            };
            // Finds an unwritable path before anything is signed.
            payer.write_results()?;
            let outcome = run_until_interrupted(payer.pay_rows()).await;
            payer.progress.finish_and_clear();
            let outcome = outcome.and(payer.write_results());
            let summary = Summary::new(rows, payer.journal.state(), results_path, earlier_runs);
            if let SignatureSource::Deferred { .. } = source {
                match outcome.is_ok() && summary.unknown_count > 0 {
                    true => eprintln!("{}", self.describe_preparation(&summary)),
                    false => eprintln!("{}", format_summary(&summary, currency)),
                }
                return outcome;
            }
            let printed = (arguments.output)
                .print_value(&summary, |summary| format_summary(summary, currency));
            // The exit code reports the payments.
            if let Err(error) = printed {
                let path = results_path.display();
                print_warning(format_args!(
                    "the summary of {path} was not printed: {error:#}"
                ));
            }
            outcome.map_err(|error| match error.downcast_ref() {
                Some(RuleError::SequenceJump(_)) => anyhow!(
                    "{error:#}. A rerun cannot help, because the account has too few sequence numbers left for a batch"
                ),
                _ => anyhow!("{error:#}. {RERUN_ADVICE}"),
            })?;
            summary.check_settled()
        })
    }

    fn describe_preparation(&self, summary: &Summary) -> String {
        format!(
            "{} of {} rows are prepared, and {} are settled. Sign the output with `rubicon cosign`, and \
             run `rubicon submit FILE... --batch {}`. Until then, {} lists the prepared rows as unknown",
            summary.unknown_count,
            summary.row_count,
            summary.settled_count,
            self.path.display(),
            summary.results_file.display()
        )
    }

    fn get_journal_path(&self) -> PathBuf {
        get_journal_path(&self.path)
    }

    fn describe_journal(&self) -> String {
        format!("journal {}", self.get_journal_path().display())
    }

    fn compute_identity(&self, chain_id: Option<Hash>, sender: Address) -> BatchIdentity {
        BatchIdentity {
            chain_id,
            sender,
            signers_hash: None,
            rows_hash: hash_rows(&self.sheet.rows),
            row_count: self.sheet.rows.len(),
            notes_hash: Some(self.sheet.notes_hash),
        }
    }
}

impl EarlierRuns {
    fn summarize(state: &JournalState) -> Option<Self> {
        (!state.signings.is_empty()).then(|| Self {
            started_at_ms: state.started_at_ms,
            settled_count: state.count_rows(PaymentStatus::Settled),
            unknown_count: state.count_rows(PaymentStatus::Unknown),
        })
    }

    fn describe(&self) -> String {
        let time = self
            .started_at_ms
            .map(|time_ms| format!(" at {}", format_time(time_ms)));
        let (time, count) = (time.unwrap_or_default(), self.settled_count);
        let bound = match (count, self.unknown_count) {
            (0, 1..) => {
                return format!(
                    "\nThis file was already run or prepared{time}; no row is paid twice"
                );
            }
            (_, 1..) => "at least ",
            (_, 0) => "",
        };
        format!(
            "\nThis file was already run{time}: {bound}{count} rows were paid earlier, and are not paid again"
        )
    }
}

impl Summary {
    fn new(
        rows: &[Row],
        state: &JournalState,
        results_path: &Path,
        earlier_runs: Option<EarlierRuns>,
    ) -> Self {
        let settled_rows = (rows.iter().zip(state.list_results()))
            .filter(|(_, attempt)| {
                attempt.is_some_and(|attempt| attempt.status == PaymentStatus::Settled)
            })
            .map(|(row, _)| row);
        Self {
            row_count: rows.len(),
            settled_count: state.count_rows(PaymentStatus::Settled),
            unknown_count: state.count_rows(PaymentStatus::Unknown),
            settled_amount: sum_amounts(settled_rows),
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

fn serialize_decimal<S: serde::Serializer>(value: &i128, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(value)
}

fn describe_unknown_rows(count: usize) -> String {
    match count {
        0 => String::new(),
        _ => format!("; {count} more may have been paid, and only a rerun can tell"),
    }
}

fn sum_amounts<'a>(rows: impl IntoIterator<Item = &'a Row>) -> i128 {
    rows.into_iter().map(|row| i128::from(row.amount)).sum()
}

/// The fields of `rows` that determine their payments.
fn list_payouts(rows: &[Row]) -> Vec<(Address, u64, &str)> {
    rows.iter()
        .map(|row| (row.recipient, row.amount, row.reference.as_str()))
        .collect()
}

fn format_preview(
    preview: &Preview,
    rows: &[Row],
    fee: Option<u64>,
    currency: Option<&Currency>,
) -> String {
    let cells = rows.iter().map(|row| {
        [
            row.recipient.to_string(),
            format_amount(row.amount, currency),
            escape_controls(&row.reference),
        ]
    });
    let table = format_table(["TO", "AMOUNT", "REFERENCE"], cells);
    let mut text = format!(
        "{table}\n{} rows, {} in total, before fees",
        preview.row_count,
        format_amount(sum_amounts(rows), currency)
    );
    text.extend(fee.map(|fee| format!(" of {} per row", format_amount(fee, currency))));
    text.extend(
        preview
            .earlier_runs
            .as_ref()
            .map(|runs| runs.describe() + &describe_unknown_rows(runs.unknown_count)),
    );
    text.extend(
        preview
            .warning
            .as_ref()
            .map(|warning| format!("\nWarning: {warning}")),
    );
    text
}

fn format_summary(summary: &Summary, currency: Option<&Currency>) -> String {
    let mut text = format!(
        "{} of {} rows settled, {} in total{}; results are in {}",
        summary.settled_count,
        summary.row_count,
        format_amount(summary.settled_amount, currency),
        describe_unknown_rows(summary.unknown_count),
        summary.results_file.display()
    );
    text.extend(summary.earlier_runs.as_ref().map(EarlierRuns::describe));
    text
}

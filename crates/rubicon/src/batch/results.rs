//! The file that lists each row's result.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use rubicon_client::statement_text::{escape_reference, has_formula_after_separator};
use rubicon_deploy::files::write_atomically;

use super::payments::RowPayments;
use crate::{journal::JournalState, spreadsheet::Sheet};

const COLUMN_NAMES: [&str; 6] = ["row", "to", "amount", "reference", "status", "payment_id"];

/// Whether `sheet` has the columns that [`write_results`] adds to a batch's.
pub fn is_results_file(sheet: &Sheet) -> bool {
    let has_column = |expected: &&str| {
        sheet
            .column_names
            .iter()
            .any(|name| name.eq_ignore_ascii_case(expected))
    };
    COLUMN_NAMES.iter().all(has_column)
}

/// Fails if `results_path` is one of `input_paths`.
pub fn check_results_path(results_path: &Path, input_paths: &[&Path]) -> Result<()> {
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

/// Atomically and durably replaces the file at `path`. Call it before sending new payments, so that
/// the file never lists a row that may be paid as unpaid.
pub fn write_results(path: &Path, payments: &RowPayments, state: &JournalState) -> Result<()> {
    let write = || -> Result<()> {
        let mut writer = csv::Writer::from_writer(Vec::new());
        writer.write_record(COLUMN_NAMES)?;
        for (index, (row, attempt)) in payments.rows.iter().zip(state.list_results()).enumerate() {
            let (status, id) = match attempt {
                None => ("unsent".to_owned(), None),
                Some(attempt) => {
                    let payment = payments.create_unsigned(
                        index,
                        attempt.sequence,
                        state.get_terms(&attempt),
                    )?;
                    (attempt.status.to_name(), Some(payment.id().to_string()))
                }
            };
            let reference = (!has_formula_after_separator(&row.reference))
                .then(|| escape_reference(&row.reference));
            writer.serialize((row.number, row.recipient, row.amount, reference, status, id))?;
        }
        let contents = writer.into_inner()?;
        // A rename would replace a device or a symbolic link itself.
        if path.exists() && !path.is_file() {
            return Ok(std::fs::write(path, contents)?);
        }
        let target = path.canonicalize().unwrap_or_else(|_| path.to_owned());
        write_atomically(&target, |file| file.write_all(&contents))
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

//! The file that lists each row's result.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use rubicon_client::statement_text::escape_reference;
use rubicon_ledger::AccountSigner;
use rubicon_types::{Hash, Signature};

use super::{journal::Attempt, payer::create_content};
use crate::spreadsheet::{Row, Sheet};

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

/// Replaces the file at `path`.
pub fn write_results(
    path: &Path,
    chain_id: &Hash,
    signer: &AccountSigner,
    rows: &[Row],
    attempts: &[Option<Attempt>],
) -> Result<()> {
    let signers = signer.list_signers();
    let placeholders = std::iter::repeat_n(Signature([0; 64]), signers.len().max(1));
    let write = || -> Result<()> {
        let mut writer = csv::Writer::from_path(path)?;
        writer.write_record(COLUMN_NAMES)?;
        for (row, attempt) in rows.iter().zip(attempts) {
            let (status, id) = match attempt {
                None => ("unsent".to_owned(), None),
                Some(attempt) => {
                    let content = create_content(signer.address(), row, attempt);
                    let unsigned =
                        content.seal_with_signers(chain_id, &signers, |_| placeholders.clone())?;
                    (attempt.status.to_name(), Some(unsigned.id().to_string()))
                }
            };
            writer.serialize((
                row.number,
                row.recipient,
                row.amount,
                escape_reference(&row.reference),
                status,
                id,
            ))?;
        }
        Ok(writer.flush()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

//! Finds text, columns and cells that can be read in two ways. [`units`](super::units) does so for units.

use anyhow::{Result, bail, ensure};

use super::{
    Columns, Schema,
    amount::{CurrencySource, fetch_named_currency, is_number, is_split_number},
    map_records,
    records::Record,
    units::select_code,
};

/// Fails if bytes could not be decoded. They may have named a currency.
pub fn check_encoding(records: &[Record]) -> Result<()> {
    match (records.iter()).find(|record| record.text.contains(char::REPLACEMENT_CHARACTER)) {
        Some(record) => bail!(
            "row {} is not UTF-8; save the file as \"CSV UTF-8\"",
            record.number
        ),
        None => Ok(()),
    }
}

/// Fails if another of `column_names` could be the amount column.
pub fn check_amount_columns(
    column_names: &[String],
    columns: &Columns,
    schema: &Schema,
) -> Result<()> {
    for (index, name) in column_names.iter().enumerate() {
        ensure!(
            index == columns.amount || !name.to_lowercase().contains(schema.amount_name),
            "the columns {:?} and {name:?} could both be the {}; rename the one to ignore",
            column_names[columns.amount],
            schema.amount_name
        );
    }
    Ok(())
}

/// Fails if a row's quotes are broken, or another division into cells gives it another amount.
pub fn check_cell_boundaries(
    records: &[Record],
    delimiter: char,
    columns: &Columns,
    get_currency: CurrencySource<'_>,
) -> Result<()> {
    // Where `12,50` is no valid amount, it may still be a mistyped one, unless the next column has
    // numbers of its own.
    let mut next_cells = records
        .iter()
        .map(|record| record.get_cell(columns.amount + 1));
    let is_next_column_numeric = next_cells.clone().all(|cell| cell.parse::<u128>().is_ok())
        && next_cells.any(|cell| cell.len() != 2);
    let check_record = |record: &Record| {
        check_quotes(record.text, delimiter)?;
        let decimals = match select_code(record, columns, get_currency)? {
            Some(code) => fetch_named_currency("the row", code, get_currency)?.decimals,
            None => 0,
        };
        check_commas(record, columns, |digit_count| {
            digit_count <= decimals.into() || (digit_count == 2 && !is_next_column_numeric)
        })
    };
    map_records(records, check_record).map(drop)
}

/// The csv crate closes an open quote at the end of the file, and appends text after a closing one.
fn check_quotes(mut text: &str, delimiter: char) -> Result<()> {
    loop {
        let is_quoted = text.starts_with('"');
        // An escaped quote reads as a closing quote and an opening one.
        while let Some(quoted) = text.strip_prefix('"') {
            let Some((_, rest)) = quoted.split_once('"') else {
                bail!("a quote is not closed; check that the file is complete, and close it");
            };
            text = rest;
        }
        let (unquoted, rest) = text.split_once(delimiter).unwrap_or((text, ""));
        ensure!(
            !is_quoted || unquoted.trim().is_empty(),
            "{unquoted:?} follows a closing quote; quote the whole cell, and double each quote in it"
        );
        if rest.is_empty() {
            return Ok(());
        }
        text = rest;
    }
}

/// A row may omit its last cells, so the number of cells cannot show that an unquoted comma has split
/// a number. Such a comma before the recipient is harmless, because it would displace the address.
fn check_commas(
    record: &Record,
    columns: &Columns,
    is_fraction_length: impl Fn(usize) -> bool,
) -> Result<()> {
    let (amount, next) = (
        record.get_cell(columns.amount),
        record.get_cell(columns.amount + 1),
    );
    let could_next_be_amount = is_number(next);
    let has_unspaced_delimiter =
        could_next_be_amount && record.text.contains(&format!("{amount},{next}"));
    let indexes = (columns.recipient + 1..=columns.amount).rev();
    for index in indexes.filter(|&index| index == columns.amount || could_next_be_amount) {
        let (left, right) = (record.get_cell(index), record.get_cell(index + 1));
        // A comma with a space is punctuation, in a row whose other commas have none.
        let phrase = format!("{left}, {right}");
        ensure!(
            !(has_unspaced_delimiter && record.text.contains(&phrase)),
            "{phrase:?} could be one cell or two; quote one cell, or delete the space between two"
        );
        let joined = format!("{left},{right}");
        ensure!(
            !(is_split_number(left, right, &is_fraction_length) && record.text.contains(&joined)),
            "{joined:?} could be one number or two cells; write one number without the comma, or quote \
             {right:?}. A file with semicolons, or with the address as its last column, needs no quotes"
        );
    }
    Ok(())
}

//! Reads payouts and opening balances as spreadsheets save them. Every line that contains an address
//! is one row, or an error. A file that can be read in two ways has a [`Sheet::ambiguity`].

mod ambiguity;
mod amount;
mod currency_mentions;
mod records;
mod reference_names;
#[cfg(test)]
mod tests;
mod units;

use std::{cell::LazyCell, path::Path};

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::StringRecord;
use rubicon_ledger::{MAX_REFERENCE_BYTES, check_public_key, check_recipient};
use rubicon_types::{Address, Hash};

use self::{
    ambiguity::{check_amount_columns, check_cell_boundaries, check_encoding},
    amount::{CurrencySource, UnknownCurrency, fetch_named_currency, parse_amount_with_default},
    records::{DELIMITERS, Record, read_records, remove_comments},
    reference_names::is_reference_name,
    units::{
        HeaderUnit, check_units, has_declared_unit, is_currency_column, select_code,
        split_header_unit,
    },
};
pub use self::{
    amount::parse_amount,
    units::{MissingUnit, UncheckedUnits},
};
use crate::output::print_warning;

const RECIPIENT_NAMES: &[&str] = &["to", "address", "recipient"];
/// How many title rows may precede the header.
const MAX_TITLE_ROWS: usize = 20;
const MAX_REPORTED_ERRORS: usize = 20;

/// The rules that differ between the kinds of file.
pub struct Schema {
    /// The columns, for error messages.
    description: &'static str,
    amount_name: &'static str,
    reference_names: &'static [&'static str],
    /// Whether a name such as `Payment reference` counts, if no column has one of `reference_names`.
    has_qualified_references: bool,
    min_amount: u64,
    /// Whether a line that starts with `#` and contains no address is a comment.
    has_comments: bool,
}

/// The file of `rubicon pay --batch`.
pub const PAYOUTS: Schema = Schema {
    description: "to, amount and optionally reference",
    amount_name: "amount",
    reference_names: &["reference", "ref", "memo"],
    has_qualified_references: true,
    min_amount: 1,
    has_comments: false,
};

/// [`PAYOUTS`] as releases up to 0.6.0 read it. Their journals and histories hash those rows.
pub const PAYOUTS_WITH_EXACT_NAMES: Schema = Schema {
    has_qualified_references: false,
    ..PAYOUTS
};

/// The file of `rubicon genesis --balances`.
pub const BALANCES: Schema = Schema {
    description: "address and balance",
    amount_name: "balance",
    reference_names: &[],
    has_qualified_references: false,
    min_amount: 0,
    has_comments: true,
};

/// One payout or opening balance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// The row's number in a spreadsheet, from 1.
    pub number: usize,
    pub recipient: Address,
    pub amount: u64,
    pub reference: String,
}

/// A checked file.
#[derive(Debug)]
pub struct Sheet {
    /// The cells of the header row, if there is one.
    pub column_names: Vec<String>,
    /// Whether the references come from a column that [`PAYOUTS_WITH_EXACT_NAMES`] ignores.
    pub has_qualified_reference: bool,
    /// Describes each column that has a name or a value, and is not read.
    pub ignored_columns: Vec<String>,
    pub rows: Vec<Row>,
    /// Covers the text that `rows` omits: titles, the header and the other columns.
    pub notes_hash: Hash,
    /// Why the file may mean other rows than `rows`, or strand money. It must then be refused, unless a
    /// journal shows that payments for exactly `rows` are already signed.
    pub ambiguity: Option<anyhow::Error>,
}

impl Sheet {
    /// Names the ignored columns of the file at `path` on standard error.
    pub fn print_ignored_columns(&self, path: &Path) {
        if !self.ignored_columns.is_empty() {
            let (path, names) = (path.display(), self.ignored_columns.join(", "));
            print_warning(format_args!("{path}: these columns are ignored: {names}"));
        }
    }
}

/// The index of each column.
struct Columns {
    recipient: usize,
    amount: usize,
    reference: Option<usize>,
    currencies: Vec<usize>,
    count: usize,
    /// The amount column's name, without its unit.
    amount_name: String,
    header_unit: Option<HeaderUnit>,
}

impl Columns {
    fn without_header(schema: &Schema) -> Self {
        Self {
            recipient: 0,
            amount: 1,
            reference: None,
            currencies: Vec::new(),
            count: 2,
            amount_name: schema.amount_name.to_owned(),
            header_unit: None,
        }
    }

    fn is_read(&self, index: usize) -> bool {
        [Some(self.recipient), Some(self.amount), self.reference].contains(&Some(index))
    }

    fn describe_ignored_columns(&self, names: &[String], records: &[Record]) -> Vec<String> {
        let has_value = |index| (records.iter()).any(|record| !record.get_cell(index).is_empty());
        (names.iter().enumerate())
            .filter(|(index, _)| !self.is_read(*index) && !self.currencies.contains(index))
            .filter_map(|(index, name)| match name.is_empty() {
                true => has_value(index).then(|| format!("column {} (no name)", index + 1)),
                false => Some(format!("{name:?}")),
            })
            .collect()
    }
}

/// Reads and checks a whole file. The error lists the invalid rows.
pub fn read_sheet(
    path: &Path,
    schema: &Schema,
    fetch_currency: CurrencySource<'_>,
) -> Result<Sheet> {
    let currency = LazyCell::new(fetch_currency);
    let get_currency = || {
        currency
            .as_ref()
            .cloned()
            .map_err(|error| anyhow!("{error:#}"))
    };
    let read = || parse_sheet(&std::fs::read(path)?, schema, &get_currency);
    read().with_context(|| path.display().to_string())
}

fn parse_sheet(bytes: &[u8], schema: &Schema, get_currency: CurrencySource<'_>) -> Result<Sheet> {
    let (mut text, _, _) = encoding_rs::UTF_8.decode(bytes);
    if schema.has_comments {
        text = remove_comments(&text).into();
    }
    let (delimiter, columns, first_index) = find_layout(&text, schema)?;
    let all_records: Vec<_> = read_records(&text, delimiter).collect();
    let (headings, records) = all_records.split_at(first_index);
    let other_cells = (records.iter())
        .flat_map(|record| record.cells.iter().enumerate())
        .filter_map(|(index, cell)| (!columns.is_read(index)).then_some(cell));
    // Declaring the unit that the amounts already had does not make the file another batch.
    let amount_header = headings
        .last()
        .map(|header| header.get_cell(columns.amount));
    let notes = (headings.iter().flat_map(|record| &record.cells))
        .map(|cell| match Some(cell) == amount_header {
            true => &columns.amount_name,
            false => cell,
        })
        .chain(other_cells);
    let notes: Vec<_> = notes.filter(|cell| !cell.is_empty()).collect();
    let header = headings.last().into_iter().flat_map(|record| &record.cells);
    if let Some(HeaderUnit::Currency(code)) = &columns.header_unit {
        let subject = format!("the column {:?}", amount_header.unwrap_or_default());
        fetch_named_currency(subject, code, get_currency)?;
    }
    let column_names = Vec::from_iter(header.map(str::to_owned));
    // Without a declared unit, the rows are in smallest units, as release 0.4.0 paid them.
    let has_unit = has_declared_unit(records, &columns);
    let rows = map_records(records, |record| {
        parse_row(record, &columns, has_unit, schema, get_currency)
    })
    .or_else(|error| check_encoding(&all_records).and(Err(error)))?;
    let ambiguity = check_encoding(&all_records)
        .and_then(|()| check_amount_columns(&column_names, &columns, schema))
        .and_then(|()| check_cell_boundaries(records, delimiter, &columns, get_currency))
        .and_then(|()| {
            rows.iter().try_for_each(|row| {
                check_public_key(&row.recipient).with_context(|| format!("row {}", row.number))
            })
        })
        .and_then(|()| check_units(headings, records, &columns, get_currency));
    Ok(Sheet {
        has_qualified_reference: columns.reference.is_some_and(|index| {
            !(schema.reference_names.iter())
                .any(|name| column_names[index].eq_ignore_ascii_case(name))
        }),
        ignored_columns: columns.describe_ignored_columns(&column_names, records),
        column_names,
        ambiguity: ambiguity.err(),
        rows,
        notes_hash: Hash::of_value("rubicon/sheet-notes", &notes),
    })
}

/// Returns the delimiter, the columns and the index of the first data record.
fn find_layout(text: &str, schema: &Schema) -> Result<(char, Columns, usize)> {
    let mut context = None;
    for delimiter in DELIMITERS {
        for (index, record) in read_records(text, delimiter)
            .take(MAX_TITLE_ROWS + 1)
            .enumerate()
        {
            if record.count_address_lines() > 0 {
                let starts_with_address = record.get_cell(0).to_lowercase().starts_with("rub1");
                if index == 0 && record.cells.len() == 2 && starts_with_address {
                    return Ok((delimiter, Columns::without_header(schema), 0));
                }
                context.get_or_insert(format!("row {} has an address; above it, ", record.number));
                break;
            }
            if let Some(columns) = parse_header(&record.cells, schema)? {
                return Ok((delimiter, columns, index + 1));
            }
        }
    }
    bail!(
        "{}expected a CSV header row with the columns {}",
        context.unwrap_or_default(),
        schema.description
    )
}

fn parse_header(record: &StringRecord, schema: &Schema) -> Result<Option<Columns>> {
    let describe_conflict = |first: usize, second: usize| {
        anyhow!(
            "the columns {:?} and {:?} mean the same; rename the one to ignore",
            &record[first],
            &record[second]
        )
    };
    let find_matching_column = |is_match: &dyn Fn(&str) -> bool| match Vec::from_iter(
        (0..record.len()).filter(|&index| is_match(&record[index])),
    )[..]
    {
        [first, second, ..] => Err(describe_conflict(first, second)),
        ref indexes => Ok(indexes.first().copied()),
    };
    let find_column = |names: &[&str]| {
        find_matching_column(&|cell| names.iter().any(|name| cell.eq_ignore_ascii_case(name)))
    };
    let Some(recipient) = find_column(RECIPIENT_NAMES)? else {
        return Ok(None);
    };
    let mut with_unit = (record.iter().enumerate())
        .filter_map(|(index, cell)| Some((index, split_header_unit(cell, schema.amount_name)?)));
    let (amount, amount_name, header_unit) = match (
        find_column(&[schema.amount_name])?,
        with_unit.next(),
        with_unit.next(),
    ) {
        (Some(index), ..) => (index, &record[index], None),
        (None, Some((index, (name, unit))), None) => (index, name, Some(unit)),
        (None, Some((first, _)), Some((second, _))) => {
            return Err(describe_conflict(first, second));
        }
        (None, None, _) => return Ok(None),
    };
    let currencies =
        (0..record.len()).filter(|&index| index != amount && is_currency_column(&record[index]));
    let reference = match find_column(schema.reference_names)? {
        None if schema.has_qualified_references => find_matching_column(&is_reference_name)?,
        exact_match => exact_match,
    };
    Ok(Some(Columns {
        recipient,
        amount,
        reference,
        currencies: currencies.collect(),
        count: record.len(),
        amount_name: amount_name.to_owned(),
        header_unit,
    }))
}

/// Applies `read_record` to each of `records`. The error lists the rows for which it failed.
fn map_records<T>(
    records: &[Record],
    read_record: impl Fn(&Record) -> Result<T>,
) -> Result<Vec<T>> {
    let (mut rows, mut errors) = (Vec::with_capacity(records.len()), Vec::new());
    for record in records {
        match read_record(record) {
            Ok(row) => rows.push(row),
            Err(error) if error.is::<UnknownCurrency>() => return Err(error),
            Err(error) => errors.push(format!("\n  row {}: {error}", record.number)),
        }
    }
    match errors.len() {
        0 if rows.is_empty() => bail!("the file has no rows below its header"),
        0 => Ok(rows),
        count => bail!(
            "{count} of {} rows are invalid, so none was used:{}",
            records.len(),
            errors[..count.min(MAX_REPORTED_ERRORS)].concat()
        ),
    }
}

fn parse_row(
    record: &Record,
    columns: &Columns,
    has_unit: bool,
    schema: &Schema,
    get_currency: CurrencySource<'_>,
) -> Result<Row> {
    ensure!(
        record.count_address_lines() <= 1,
        "a quoted cell runs on into the next row; check for an unclosed quote"
    );
    ensure!(
        record.cells.len() <= columns.count,
        "found {} cells, expected {}; quote values that contain the delimiter, and delete trailing delimiters",
        record.cells.len(),
        columns.count
    );
    let reference = columns.reference.map_or("", |index| record.get_cell(index));
    if reference.len() > MAX_REFERENCE_BYTES {
        bail!(
            "reference {reference:?} has {} bytes; the limit is {MAX_REFERENCE_BYTES}",
            reference.len()
        );
    }
    Ok(Row {
        number: record.number,
        recipient: parse_recipient(record.get_cell(columns.recipient))?,
        amount: parse_amount_with_default(
            record.get_cell(columns.amount),
            select_code(record, columns, get_currency)?.filter(|_| has_unit),
            schema.min_amount,
            get_currency,
        )?,
        reference: reference.to_owned(),
    })
}

fn parse_recipient(text: &str) -> Result<Address> {
    ensure!(
        text.to_lowercase().starts_with("rub"),
        "the recipient is {text:?}; expected an address (rub1...). Delete totals and notes"
    );
    let address: Address = text.parse().map_err(|error| anyhow!("{text:?}: {error}"))?;
    check_recipient(&address)?;
    Ok(address)
}

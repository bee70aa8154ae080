//! The unit of a file's amounts. A unit is never guessed:
//!
//! - It is *declared* by the amount's own cell, a currency column, or the amount column's name.
//! - It must be declared if the chain has two units: a currency with decimals.
//! - The file must name no other currency than the chain's.

use anyhow::{Context, Result, bail, ensure};
use rubicon_types::Currency;

use super::{
    Columns,
    amount::{CurrencySource, fetch_named_currency, has_code, has_fraction},
    currency_mentions::{is_foreign_currency, list_currency_mentions},
    records::Record,
};

/// A column whose name has one of these words holds each row's currency.
const CURRENCY_WORDS: [&str; 11] = [
    "currency",
    "currencycode",
    "ccy",
    "curr",
    "cur",
    "währung",
    "devise",
    "moneda",
    "moeda",
    "valuta",
    "waluta",
];

const SUBUNITS: [(&str, HeaderUnit); 3] = [
    ("smallest units", HeaderUnit::Smallest),
    ("minor units", HeaderUnit::Minor),
    ("cents", HeaderUnit::Cents),
];

/// The file's only ambiguity is that it names no unit.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct MissingUnit(String);

/// The context of a [`CurrencySource`]'s error, for a file that has passed every other check.
#[derive(Debug, thiserror::Error)]
#[error("cannot check the units without the chain's currency")]
pub struct UncheckedUnits;

/// The unit that the amount column's name declares.
#[derive(Debug, PartialEq)]
pub enum HeaderUnit {
    Smallest,
    Minor,
    Cents,
    Currency(String),
}

/// Splits a column name such as `Amount (EUR)` or `amount_in_cents` after `name`.
pub fn split_header_unit<'a>(cell: &'a str, name: &str) -> Option<(&'a str, HeaderUnit)> {
    let (prefix, suffix) = cell.split_at_checked(name.len())?;
    let is_separator = |character| " _-/:,()[]（）".contains(character);
    if !prefix.eq_ignore_ascii_case(name) || !suffix.starts_with(is_separator) {
        return None;
    }
    let words = (suffix.split(is_separator))
        .filter(|word| !word.is_empty() && !word.eq_ignore_ascii_case("in"));
    let unit = Vec::from_iter(words).join(" ");
    let subunit = (SUBUNITS.into_iter()).find(|(name, _)| name.eq_ignore_ascii_case(&unit));
    Some((
        prefix,
        subunit.map_or(HeaderUnit::Currency(unit), |(_, unit)| unit),
    ))
}

/// Whether the column with the name `cell` holds each row's currency.
pub fn is_currency_column(cell: &str) -> bool {
    let name = cell.to_lowercase();
    (name.split(|character: char| !character.is_alphabetic()))
        .any(|word| CURRENCY_WORDS.contains(&word))
}

/// The currency code that applies to the amount of `record` if its cell has none. `None` means
/// smallest units. Fails if the row declares another currency than the chain's.
pub fn select_code<'a>(
    record: &'a Record,
    columns: &'a Columns,
    get_currency: CurrencySource<'_>,
) -> Result<Option<&'a str>> {
    let mut column_code = None;
    for &index in &columns.currencies {
        let code = record.get_cell(index);
        if !code.is_empty() {
            fetch_named_currency("the row", code, get_currency)?;
            column_code = Some(code);
        }
    }
    Ok(match &columns.header_unit {
        Some(HeaderUnit::Smallest | HeaderUnit::Minor | HeaderUnit::Cents) => None,
        Some(HeaderUnit::Currency(code)) => Some(code),
        None => {
            ensure!(
                columns.currencies.is_empty()
                    || column_code.is_some()
                    || has_code(record.get_cell(columns.amount)),
                "the currency is empty"
            );
            column_code
        }
    })
}

/// Whether the columns declare the unit of the amounts that have no code of their own.
pub fn has_declared_unit(records: &[Record], columns: &Columns) -> bool {
    // Payment processors export `1500,EUR` for 15.00 EUR, and payroll programs for 1500.00 EUR.
    let mut amounts = records.iter().map(|record| record.get_cell(columns.amount));
    columns.header_unit.is_some()
        || (!columns.currencies.is_empty()
            && amounts.any(|amount| !has_code(amount) && has_fraction(amount)))
}

/// Fails if a reader could take an amount to be in another unit or currency.
pub fn check_units(
    headings: &[Record],
    records: &[Record],
    columns: &Columns,
    get_currency: CurrencySource<'_>,
) -> Result<()> {
    let currency = get_currency().context(UncheckedUnits)?;
    let chain_code = currency.as_ref().map(|currency| currency.code.as_str());
    let mentions = list_currency_mentions(headings, records, columns.amount, chain_code);
    let has_own_code = |record: &&Record| has_code(record.get_cell(columns.amount));
    let plain = records.iter().find(|record| !has_own_code(record));
    if let Some(currency) = &currency {
        let is_code_declared =
            plain.is_none() || matches!(columns.header_unit, Some(HeaderUnit::Currency(_)));
        for mention in &mentions {
            let (number, name) = (mention.number, mention.text);
            ensure!(
                !is_foreign_currency(mention, &currency.code, is_code_declared),
                "row {number} names {name}, but the chain's currency is {0}. If every amount is in {0}, delete that text",
                currency.code
            );
        }
        check_subunit(columns, currency)?;
        let is_in_currency_units = match &columns.header_unit {
            Some(unit) => matches!(unit, HeaderUnit::Currency(_)),
            None => !columns.currencies.is_empty(),
        };
        if is_in_currency_units && plain.is_some() && currency.decimals > 0 {
            check_subunit_mentions(headings, records, columns, currency)?;
        }
    }
    let (None, Some(plain)) = (&columns.header_unit, plain) else {
        return Ok(());
    };
    if has_declared_unit(records, columns)
        || (currency.as_ref()).is_some_and(|currency| currency.decimals == 0)
    {
        return Ok(());
    }
    let describe_error = |cause: &str| {
        let (name, code) = (&columns.amount_name, chain_code.unwrap_or("CODE"));
        format!(
            "row {}: amount {:?} could be in currency units or smallest units, because {cause}. In the header row, name its column \"{name} ({code})\" or \"{name} (smallest units)\"",
            plain.number,
            plain.get_cell(columns.amount)
        )
    };
    let cause = if !columns.currencies.is_empty() {
        "the file has a currency column and no amount with decimals".to_owned()
    } else if let Some(other) = records.iter().find(has_own_code) {
        format!(
            "row {} has {:?}",
            other.number,
            other.get_cell(columns.amount)
        )
    } else if let Some(mention) = mentions.first() {
        format!("row {} names {}", mention.number, mention.text)
    } else if currency.is_some() {
        bail!(MissingUnit(describe_error("the file names no unit")));
    } else {
        return Ok(());
    };
    bail!(describe_error(&cause))
}

/// Fails if a title, the header or a whole unread cell names a subunit, in a file whose columns declare
/// units of `currency`.
fn check_subunit_mentions(
    headings: &[Record],
    records: &[Record],
    columns: &Columns,
    currency: &Currency,
) -> Result<()> {
    let normalize_words = |text: &str| {
        let words = text.split(|character: char| !character.is_alphabetic());
        format!(
            " {} ",
            Vec::from_iter(words.filter(|word| !word.is_empty())).join(" ")
        )
        .to_lowercase()
    };
    for name in SUBUNITS
        .map(|(name, _)| name)
        .into_iter()
        .chain(["in cent"])
    {
        let heading = (headings.iter())
            .find(|record| normalize_words(record.text).contains(&format!(" {name} ")));
        let has_cell = |record: &&Record| {
            (record.cells.iter().enumerate())
                .any(|(index, cell)| !columns.is_read(index) && cell.eq_ignore_ascii_case(name))
        };
        if let Some(record) = heading.or(records.iter().find(has_cell)) {
            bail!(
                "row {} names {name}, but the columns say that the amounts are in {}. Correct one of them",
                record.number,
                currency.code
            );
        }
    }
    Ok(())
}

/// Fails if the header names a subunit of `currency` that is not the chain's smallest unit.
fn check_subunit(columns: &Columns, currency: &Currency) -> Result<()> {
    let Currency { code, decimals } = currency;
    let subunit_decimals = match columns.header_unit {
        Some(HeaderUnit::Cents) => Some(2),
        Some(HeaderUnit::Minor) => {
            iso_currency::Currency::from_code(code).and_then(iso_currency::Currency::exponent)
        }
        _ => None,
    };
    let name = &columns.amount_name;
    match subunit_decimals.filter(|&count| count != u16::from(*decimals)) {
        Some(count) => bail!(
            "the unit of the column {name:?} implies {count} decimals, but the chain's {code} has {decimals}. Convert the amounts, and name the column \"{name} ({code})\""
        ),
        None => Ok(()),
    }
}

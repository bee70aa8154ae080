//! The unit of a file's amounts. A unit is never guessed:
//!
//! - It is *declared* by the amount's own cell, a currency column, or the amount column's name.
//! - Without a declaration, an amount is in smallest units, unless the file *implies* a currency.
//!   Such a file is refused.

use anyhow::{Result, bail, ensure};

use super::{
    Columns,
    amount::{CurrencySource, fetch_named_currency, has_code, has_fraction, is_currency_symbol},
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
const SMALLEST_UNIT_NAMES: [&str; 3] = ["smallest units", "minor units", "cents"];

/// The unit that the amount column's name declares.
#[derive(Debug, PartialEq)]
pub enum HeaderUnit {
    Smallest,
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
    Some(match SMALLEST_UNIT_NAMES.contains(&&*unit.to_lowercase()) {
        true => (prefix, HeaderUnit::Smallest),
        false => (prefix, HeaderUnit::Currency(unit)),
    })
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
        Some(HeaderUnit::Smallest) => None,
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

/// Fails if a reader could take the amounts that have no code of their own to be in either unit.
pub fn check_units(
    headings: &[Record],
    records: &[Record],
    columns: &Columns,
    get_currency: CurrencySource<'_>,
) -> Result<()> {
    let has_own_code = |record: &&Record| has_code(record.get_cell(columns.amount));
    let mut plain_records = records.iter().filter(|record| !has_own_code(record));
    let (None, Some(plain)) = (&columns.header_unit, plain_records.clone().next()) else {
        return Ok(());
    };
    let currency = get_currency().ok();
    let chain_code = currency.as_ref().map(|currency| currency.code.as_str());
    let has_one_unit = (currency.as_ref()).is_some_and(|currency| currency.decimals == 0);
    let cause = if !columns.currencies.is_empty() {
        // Payment processors export `1500,EUR` for 15.00 EUR, and payroll programs for 1500.00 EUR.
        if has_one_unit || plain_records.any(|record| has_fraction(record.get_cell(columns.amount)))
        {
            return Ok(());
        }
        "the file has a currency column and no amount with decimals".to_owned()
    } else if let Some(other) = records.iter().find(has_own_code).filter(|_| !has_one_unit) {
        format!(
            "row {} has {:?}",
            other.number,
            other.get_cell(columns.amount)
        )
    } else {
        let is_other_unit =
            |(_, name): &(usize, &str)| !(has_one_unit && Some(*name) == chain_code);
        let mentions = list_currency_mentions(headings, records, columns.count, chain_code);
        match mentions.into_iter().find(is_other_unit) {
            Some((number, name)) => format!("row {number} names {name}"),
            None => return Ok(()),
        }
    };
    let (name, code) = (&columns.amount_name, chain_code.unwrap_or("CODE"));
    bail!(
        "row {}: amount {:?} could be in currency units or smallest units, because {cause}. Name its column \"{name} ({code})\" or \"{name} (smallest units)\"",
        plain.number,
        plain.get_cell(columns.amount)
    )
}

/// The row number and text of each currency that a title or the header names, and of one cell of
/// each column that has only currencies or has `chain_code`.
fn list_currency_mentions<'a>(
    headings: &'a [Record],
    records: &'a [Record],
    column_count: usize,
    chain_code: Option<&str>,
) -> Vec<(usize, &'a str)> {
    let is_currency = |text: &str| {
        Some(text) == chain_code
            || iso_currency::Currency::from_code(text).is_some()
            || (text.chars().count() <= 3 && text.ends_with(is_currency_symbol))
    };
    let mut mentions = Vec::new();
    for record in headings {
        let words = (record.text)
            .split(|character: char| !character.is_alphabetic() && !is_currency_symbol(character));
        let is_chain_code =
            |word: &str| chain_code.is_some_and(|code| code.eq_ignore_ascii_case(word));
        let names = words.filter(|word| is_currency(word) || is_chain_code(word));
        mentions.extend(names.map(|name| (record.number, name)));
    }
    for index in 0..column_count {
        let mut cells = (records.iter())
            .map(|record| (record.number, record.get_cell(index)))
            .filter(|(_, cell)| !cell.is_empty());
        // `Bob` is a name, but `bob` and `BOB` may be the currency of Bolivia.
        let has_only_currencies = cells.clone().all(|(_, cell)| {
            is_currency(cell)
                || (!cell.contains(char::is_uppercase) && is_currency(&cell.to_uppercase()))
        });
        mentions.extend(cells.find(|(_, cell)| {
            has_only_currencies || chain_code.is_some_and(|code| code.eq_ignore_ascii_case(cell))
        }));
    }
    mentions
}

//! Finds the currencies that a file names outside its amounts.

use super::{amount::is_currency_symbol, records::Record};

/// Parts of compound names of currency columns, such as `PayoutCurrency`.
const CURRENCY_NAME_PARTS: [&str; 3] = ["currency", "ccy", "währung"];
/// ISO codes that are also common words of a title in capitals.
const WORD_CODES: [&str; 3] = ["ALL", "CUP", "TOP"];

/// The row number and text of each currency in a title, in the header, or in a column of currencies.
pub fn list_currency_mentions<'a>(
    headings: &'a [Record],
    records: &'a [Record],
    amount_index: usize,
    chain_code: Option<&str>,
) -> Vec<(usize, &'a str)> {
    let is_chain_code = |text: &str| chain_code.is_some_and(|code| code.eq_ignore_ascii_case(text));
    let is_currency = |text: &str| {
        is_chain_code(text)
            || iso_currency::Currency::from_code(text).is_some()
            || (text.chars().count() <= 3 && text.ends_with(is_currency_symbol))
    };
    let mut mentions = Vec::new();
    for record in headings {
        let words = (record.text)
            .split(|character: char| !character.is_alphabetic() && !is_currency_symbol(character));
        let names = words.filter(|word| is_currency(word));
        mentions.extend(names.map(|name| (record.number, name)));
    }
    // `Bob` is a name, but `bob` and `BOB` may be the currency of Bolivia.
    let is_currency_cell = |cell: &str| {
        is_currency(cell)
            || (!cell.contains(char::is_uppercase) && is_currency(&cell.to_uppercase()))
    };
    let column_names = headings.last().into_iter().flat_map(|header| &header.cells);
    for (index, name) in column_names
        .enumerate()
        .filter(|(index, _)| *index != amount_index)
    {
        let cells = (records.iter())
            .map(|record| (record.number, record.get_cell(index)))
            .filter(|(_, cell)| !cell.is_empty());
        let name = name.to_lowercase();
        if CURRENCY_NAME_PARTS.iter().any(|part| name.contains(part)) {
            mentions.extend(cells.filter(|(_, cell)| !cell.contains(char::is_numeric)));
        } else if cells.clone().all(|(_, cell)| is_currency_cell(cell))
            || cells.clone().any(|(_, cell)| is_chain_code(cell))
        {
            mentions.extend(cells.filter(|(_, cell)| is_currency_cell(cell)));
        }
    }
    mentions
}

/// Whether `mention` names another currency than `chain_code`. If the amounts declare that code,
/// text that can also be a word does not.
pub fn is_foreign_currency(mention: &str, chain_code: &str, is_code_declared: bool) -> bool {
    let is_chain_symbol = iso_currency::Currency::from_code(chain_code).is_some_and(|currency| {
        (mention.strip_suffix(&currency.symbol().symbol))
            .is_some_and(|prefix| chain_code.starts_with(prefix))
    });
    let is_word = WORD_CODES.contains(&mention) || mention.chars().all(char::is_lowercase);
    !(mention.eq_ignore_ascii_case(chain_code) || is_chain_symbol || (is_code_declared && is_word))
}

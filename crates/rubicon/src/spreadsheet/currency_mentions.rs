//! Finds the currencies that a file names outside its amounts.

use super::{amount::is_currency_symbol, records::Record};

/// Parts of compound names of currency columns, such as `PayoutCurrency`.
const CURRENCY_NAME_PARTS: [&str; 3] = ["currency", "ccy", "währung"];
/// ISO codes that are also common words of a title in capitals.
const WORD_CODES: [&str; 3] = ["ALL", "CUP", "TOP"];
/// Names of a column that may hold currencies among other text.
const UNIT_NAMES: [&str; 3] = ["unit", "asset", "token"];

/// Text that names a currency.
pub struct Mention<'a> {
    /// The row's number.
    pub number: usize,
    pub text: &'a str,
    /// Whether its column is known to hold currencies, so that it is no ordinary word.
    is_certain: bool,
}

/// Each currency in a title, in the header, or in a column of currencies.
pub fn list_currency_mentions<'a>(
    headings: &'a [Record],
    records: &'a [Record],
    amount_index: usize,
    chain_code: Option<&str>,
) -> Vec<Mention<'a>> {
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
        mentions.extend(names.map(|text| Mention {
            number: record.number,
            text,
            is_certain: false,
        }));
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
        let name = name.to_lowercase().replace("concurrency", "");
        let is_named = CURRENCY_NAME_PARTS.iter().any(|part| name.contains(part));
        let has_chain_code = cells.clone().any(|(_, cell)| is_chain_code(cell));
        let has_only_currencies = cells.clone().all(|(_, cell)| is_currency_cell(cell));
        let is_certain = is_named || has_chain_code || UNIT_NAMES.contains(&&*name);
        let is_mention = |(_, cell): &(usize, &str)| {
            has_only_currencies
                || (is_certain && is_currency(&cell.to_uppercase()))
                || (is_named && !cell.contains(char::is_numeric))
                || (has_chain_code
                    && cell.len() >= 3
                    && cell.bytes().all(|byte| byte.is_ascii_uppercase()))
        };
        mentions.extend(cells.filter(is_mention).map(|(number, text)| Mention {
            number,
            text,
            is_certain,
        }));
    }
    mentions
}

/// Whether `mention` names another currency than `chain_code`. If the amounts declare that code,
/// text that can also be a word does not.
pub fn is_foreign_currency(mention: &Mention, chain_code: &str, is_code_declared: bool) -> bool {
    let text = mention.text;
    let is_chain_symbol = iso_currency::Currency::from_code(chain_code).is_some_and(|currency| {
        (text.strip_suffix(&currency.symbol().symbol))
            .is_some_and(|prefix| chain_code.starts_with(prefix))
    });
    let is_word =
        !mention.is_certain && (WORD_CODES.contains(&text) || text.chars().all(char::is_lowercase));
    !(text.eq_ignore_ascii_case(chain_code) || is_chain_symbol || (is_code_declared && is_word))
}

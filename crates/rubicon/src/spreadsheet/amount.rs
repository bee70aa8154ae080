//! Amounts as people and spreadsheets format them.

use std::fmt::Display;

use anyhow::{Context, Result, bail, ensure};
use rubicon_types::Currency;

const GROUP_SEPARATORS: [char; 7] = ['.', ',', '\'', ' ', '\u{a0}', '\u{202f}', '\u{2019}'];

/// Returns the chain's currency, if it declares one.
pub type CurrencySource<'a> = &'a dyn Fn() -> Result<Option<Currency>>;

/// The context of a [`CurrencySource`]'s error, which is no fault of the amount.
#[derive(Debug, thiserror::Error)]
#[error("an amount in currency units needs the chain's currency")]
pub struct UnknownCurrency;

/// Returns the chain's currency, and fails unless `code` names it. The error names `subject`.
pub fn fetch_named_currency(
    subject: impl Display,
    code: &str,
    get_currency: CurrencySource<'_>,
) -> Result<Currency> {
    let currency = get_currency()
        .and_then(|currency| currency.context("the chain declares no currency"))
        .context(UnknownCurrency)?;
    ensure!(
        code.eq_ignore_ascii_case(&currency.code),
        "{subject} is in {code}; the chain's currency is {}",
        currency.code
    );
    Ok(currency)
}

/// Returns `text` in smallest units. A plain number is in those; with a currency code before or after
/// it, it is in currency units. Digits may be grouped, except where the separator could be a decimal mark.
pub fn parse_amount(text: &str, min_amount: u64, get_currency: CurrencySource<'_>) -> Result<u64> {
    parse_amount_with_default(text, None, min_amount, get_currency)
}

/// Like [`parse_amount`], but a plain number is in the currency `default_code`, if that is given.
pub fn parse_amount_with_default(
    text: &str,
    default_code: Option<&str>,
    min_amount: u64,
    get_currency: CurrencySource<'_>,
) -> Result<u64> {
    if text.contains(['e', 'E']) && text.parse::<f64>().is_ok() {
        bail!(
            "amount {text:?} may have been rounded; format the column as a number and save it again"
        );
    }
    let describe_range = || {
        format!(
            "amount is {text:?}; expected a whole number of the smallest unit from {min_amount} to {}, or a number with the currency's code",
            u64::MAX
        )
    };
    let number = text.trim_matches(|character: char| character.is_ascii_alphabetic());
    let code =
        (text.strip_prefix(number).or(text.strip_suffix(number))).with_context(describe_range)?;
    let number = number.trim();
    ensure!(!number.is_empty(), describe_range());
    let code = Some(code).filter(|code| !code.is_empty()).or(default_code);
    let currency = code
        .map(|code| fetch_named_currency(format_args!("amount {text:?}"), code, get_currency))
        .transpose()?;
    let decimals = currency.map_or(0, |currency| usize::from(currency.decimals));
    // With three decimals, `12.500` is the usual form of an amount, so a point groups no digits.
    let digits = remove_grouping(number).filter(|_| !(decimals == 3 && number.contains('.')));
    let (whole, fraction) = match (digits, split_fraction(number)) {
        (Some(digits), Some(_)) => bail!(
            "amount {text:?} could be a fraction or {digits}; write it in digits only, or end the fraction with another 0"
        ),
        (Some(digits), None) => (digits, ""),
        (None, parts) => parts.with_context(describe_range)?,
    };
    ensure!(
        code.is_some() || fraction.is_empty(),
        "amount {text:?} could be in currency units or smallest units; expected a whole number without a decimal mark, or the currency's code after it"
    );
    let fraction = fraction.trim_end_matches('0');
    ensure!(
        fraction.len() <= decimals,
        "amount {text:?} has more than {decimals} decimals"
    );
    let amount = format!("{whole}{fraction:0<decimals$}").parse().ok();
    amount
        .filter(|amount| *amount >= min_amount)
        .with_context(describe_range)
}

/// Whether the amount `text` has a currency code.
pub fn has_code(text: &str) -> bool {
    text.contains(|character: char| character.is_ascii_alphabetic())
}

/// Whether the plain number `text` has a decimal mark.
pub fn has_fraction(text: &str) -> bool {
    split_fraction(text).is_some()
}

pub fn is_currency_symbol(character: char) -> bool {
    matches!(character, '$' | '¢'..='¥' | '\u{20a0}'..='\u{20cf}')
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// The digits of `text`, if it is a whole number with or without groups of three.
fn remove_grouping(text: &str) -> Option<String> {
    let separator = text
        .chars()
        .find(|character| GROUP_SEPARATORS.contains(character));
    let groups = Vec::from_iter(text.split(|character| Some(character) == separator));
    let is_valid = groups.iter().all(|group| is_digits(group))
        && (separator.is_none() || (groups[0].len() <= 3 && !groups[0].starts_with('0')))
        && groups[1..].iter().all(|group| group.len() == 3);
    is_valid.then(|| groups.concat())
}

/// The digits before and after the decimal mark, if `text` can be read as having one.
fn split_fraction(text: &str) -> Option<(String, &str)> {
    let (whole, fraction) = text
        .rsplit_once(['.', ','])
        .filter(|(_, fraction)| is_digits(fraction))?;
    let decimal_mark = &text[whole.len()..][..1];
    let digits = remove_grouping(whole).filter(|_| !whole.contains(decimal_mark))?;
    Some((digits, fraction))
}

/// Whether `text` looks like a currency's code or symbol. A word such as `May` or `months` does not.
fn is_currency_name(text: &str) -> bool {
    text.ends_with(is_currency_symbol)
        || (text.len() >= 3 && text.bytes().all(|byte| byte.is_ascii_uppercase()))
        || (text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_lowercase()))
}

/// Whether `text` is a whole number or a fraction, apart from a currency before or after it.
pub fn is_number(text: &str) -> bool {
    let number = text.trim_matches(|character: char| !character.is_ascii_digit());
    let is_affix = |affix: &str| affix.is_empty() || is_currency_name(affix.trim());
    (remove_grouping(number).is_some() || has_fraction(number))
        && (text.split_once(number))
            .is_some_and(|(prefix, suffix)| is_affix(prefix) && is_affix(suffix))
}

/// Whether `left,right` can also be read as one number, such as `1,500.00`, `12,50` or `12,5 EUR`.
/// `is_fraction_length` says how many digits can follow the decimal mark of a number without a code.
pub fn is_split_number(
    left: &str,
    right: &str,
    is_fraction_length: impl Fn(usize) -> bool,
) -> bool {
    let suffix = right.trim_start_matches(|character: char| character.is_ascii_digit());
    let whole = left.trim_start_matches(|character: char| !character.is_ascii_digit());
    let has_prefix = whole.len() < left.len();
    match right.len() - suffix.len() {
        0 => false,
        _ if remove_grouping(whole).is_none() => false,
        // With a code, a fraction can have any number of digits.
        _ if is_currency_name(suffix.trim_start()) => true,
        3 if whole.len() <= 3 => !suffix.starts_with(['-', '/']),
        digit_count => suffix.is_empty() && (has_prefix || is_fraction_length(digit_count)),
    }
}

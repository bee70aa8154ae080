//! Amounts as people and spreadsheets format them.

use anyhow::{Context, Result, bail, ensure};
use rubicon_types::Currency;

const GROUP_SEPARATORS: [char; 7] = ['.', ',', '\'', ' ', '\u{a0}', '\u{202f}', '\u{2019}'];

/// Returns the chain's currency. It is called only for an amount that has a currency code.
pub type CurrencySource<'a> = &'a dyn Fn() -> Result<Currency>;

/// Returns `text` in smallest units. A plain number is in those; with a currency code before or after
/// it, it is in currency units. Digits may be grouped, except where the separator could be a decimal mark.
pub fn parse_amount(text: &str, min_amount: u64, get_currency: CurrencySource<'_>) -> Result<u64> {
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
    let (whole, fraction) = match (remove_grouping(number), split_fraction(number)) {
        (Some(digits), Some(_)) => bail!(
            "amount {text:?} could be a fraction or {digits}; write it in digits only, or end the fraction with another 0"
        ),
        (Some(digits), None) => (digits, ""),
        (None, parts) => parts.with_context(describe_range)?,
    };
    let mut decimals = 0;
    if code.is_empty() {
        ensure!(
            fraction.is_empty(),
            "amount {text:?} could be in currency units or smallest units; expected a whole number without a decimal mark, or the currency's code after it"
        );
    } else {
        let currency = get_currency()?;
        ensure!(
            code.eq_ignore_ascii_case(&currency.code),
            "amount {text:?} is in {code}; the chain's currency is {}",
            currency.code
        );
        decimals = currency.decimals.into();
    }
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
        && (separator.is_none() || groups[0].len() <= 3)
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
    let is_symbol = |character| matches!(character, '$' | '¢'..='¥' | '\u{20a0}'..='\u{20cf}');
    text.ends_with(is_symbol)
        || (text.len() >= 3 && text.bytes().all(|byte| byte.is_ascii_uppercase()))
        || (text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_lowercase()))
}

/// Whether `left,right` can also be read as one number, such as `1,500.00`, `12,50` or `12,5 EUR`.
pub fn is_split_number(left: &str, right: &str) -> bool {
    let suffix = right.trim_start_matches(|character: char| character.is_ascii_digit());
    let whole = left.trim_start_matches(|character: char| !character.is_ascii_digit());
    let has_prefix = whole.len() < left.len();
    match right.len() - suffix.len() {
        0 => false,
        // In currency units, a fraction can have any number of digits.
        _ if is_currency_name(suffix.trim_start()) || (has_prefix && suffix.is_empty()) => true,
        2 => suffix.is_empty(),
        3 => whole.len() <= 3 && !suffix.starts_with(['-', '/']),
        _ => false,
    }
}

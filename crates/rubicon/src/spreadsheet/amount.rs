//! Amounts as spreadsheets format them.

use anyhow::{Result, bail};

/// Accepts a zero fraction and digit grouping, except where the separator could be either.
pub fn parse_amount(text: &str, min_amount: u64) -> Result<u64> {
    let (whole, decimal_mark) = match text.rsplit_once(['.', ',']) {
        Some((whole, "0" | "00")) => (whole, text[whole.len()..].chars().next()),
        _ => (text, None),
    };
    let separator = whole
        .chars()
        .find(|character| ".,' \u{a0}\u{202f}\u{2019}".contains(*character));
    let groups: Vec<_> = whole
        .split(|character| Some(character) == separator)
        .collect();
    let is_grouping_valid = separator.is_none()
        || (separator != decimal_mark
            && (1..=3).contains(&groups[0].len())
            && groups[1..].iter().all(|group| group.len() == 3));
    let digits = groups.concat();
    if text.contains(['e', 'E']) && text.parse::<f64>().is_ok() {
        bail!(
            "amount {text:?} may have been rounded; format the column as a number and save it again"
        );
    }
    if matches!(
        (separator, decimal_mark, groups.len()),
        (Some('.' | ','), None, 2)
    ) && is_grouping_valid
    {
        bail!("amount {text:?} could be a fraction or {digits}; write it in digits only");
    }
    match digits.parse() {
        Ok(amount) if amount >= min_amount && is_grouping_valid => Ok(amount),
        _ => bail!(
            "amount is {text:?}; expected a whole number of the smallest unit from {min_amount} to {}, in digits only",
            u64::MAX
        ),
    }
}

/// Whether `left,right` can also be read as one number, such as `1,500.00` or `12,50`.
pub fn is_split_number(left: &str, right: &str) -> bool {
    let suffix = right.trim_start_matches(|character: char| character.is_ascii_digit());
    match right.len() - suffix.len() {
        2 => suffix.is_empty(),
        3 => left.len() <= 3 && !suffix.starts_with(['-', '/']),
        _ => false,
    }
}

//! Statements as CSV and text, shared by the gateway and the command line.

use futures::{Stream, StreamExt, TryStreamExt, stream};
use jiff::{Timestamp, civil::Date, tz::TimeZone};

use crate::{
    ClientError, Code,
    json::{EntryJson, StatementJson},
    proto::StatementPage,
};

/// The page size for reading a whole statement: the largest that an indexer serves.
pub const CSV_PAGE_LENGTH: u32 = 1000;
const CSV_COLUMNS: [&str; 15] = [
    "id",
    "time",
    "kind",
    "outcome",
    "amount",
    "fee",
    "emitted_amount",
    "change",
    "balance",
    "reference",
    "reference_hex",
    "counterparty",
    "transfers",
    "payment_id",
    "action",
];
/// A spreadsheet may parse a cell that starts with one of these, or its abbreviation, as a value. Each
/// line has one language's months and Booleans. Any word with a letter outside ASCII counts too.
const VALUE_KEYWORDS: &str = include_str!("value_keywords.txt");

/// Says which entries before `end_time_ms` an indexer lacks, if its newest block has `chain_time_ms`.
pub fn describe_unindexed_period(chain_time_ms: u64, end_time_ms: u64) -> Option<String> {
    (chain_time_ms.saturating_add(1) < end_time_ms).then(|| {
        format!(
            "The period ends at {}, but entries after {} are not listed yet.",
            format_time(end_time_ms),
            format_time(chain_time_ms)
        )
    })
}

/// Names the `gaps` of `page`, if it has any.
pub fn describe_gaps(page: &StatementJson) -> Option<String> {
    (!page.gaps.is_empty())
        .then(|| format!("History is unavailable at master heights {:?}.", page.gaps))
}

/// Why entries before `end_time_ms`, or without it up to now, may be missing from `page`.
pub fn list_warnings(
    page: &StatementJson,
    end_time_ms: Option<u64>,
) -> impl Iterator<Item = String> + use<> {
    let lag = page.is_lagging.then(|| {
        let time = format_time(page.chain_time_ms);
        format!("The indexer is behind the chain: entries after {time} are not listed yet.")
    });
    let lag = end_time_ms.map_or(lag, |time_ms| {
        describe_unindexed_period(page.chain_time_ms, time_ms)
    });
    describe_gaps(page).into_iter().chain(lag)
}

/// Returns each page with its part of the CSV file. Trailing pages without entries are left out,
/// so `has_more` is false for exactly the page that ends the file.
pub fn encode_pages(
    pages: impl Stream<Item = Result<StatementPage, ClientError>> + Send + Unpin,
) -> impl Stream<Item = Result<(StatementJson, Vec<u8>), ClientError>> + Send + Unpin {
    let state = (pages.fuse(), None::<StatementJson>, true);
    Box::pin(stream::try_unfold(
        state,
        |(mut pages, mut current, has_header)| async move {
            let mut next = None;
            while next.is_none()
                && let Some(page) = pages.try_next().await?
            {
                let page = StatementJson::from(&page);
                match &mut current {
                    None => current = Some(page),
                    Some(current) if page.entries.is_empty() => {
                        current.gaps.extend(page.gaps);
                        current.gaps.sort_unstable();
                        current.gaps.dedup();
                    }
                    Some(_) => next = Some(page),
                }
            }
            Ok(current.map(|mut page| {
                page.has_more = next.is_some();
                let chunk = encode_csv(&page, has_header);
                ((page, chunk), (pages, next, false))
            }))
        },
    ))
}

/// Encodes the entries of `page` as CSV, after the column names if `has_header`.
pub fn encode_csv(page: &StatementJson, has_header: bool) -> Vec<u8> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    let header = has_header.then(|| CSV_COLUMNS.map(str::to_owned));
    for record in header
        .into_iter()
        .chain(page.entries.iter().map(format_csv_record))
    {
        writer
            .write_record(record)
            .expect("all records have the same length");
    }
    writer
        .into_inner()
        .expect("writing to a vector cannot fail")
}

/// Prefixes an apostrophe if a spreadsheet could parse `reference` as a formula, number, date or Boolean.
pub fn escape_reference(reference: &str) -> String {
    let suffix = reference.trim_start_matches(char::is_alphabetic);
    let prefix = reference[..reference.len() - suffix.len()].to_lowercase();
    // `May 5` is a date, but `May salary` is not.
    let is_followed_by_word = (suffix.chars())
        .find(|character| character.is_alphanumeric())
        .is_some_and(char::is_alphabetic);
    let is_keyword = !prefix.is_ascii()
        || (prefix.len() >= 3
            && VALUE_KEYWORDS
                .split_whitespace()
                .any(|keyword| keyword.starts_with(&prefix)));
    match (prefix.is_empty() && !reference.is_empty()) || (is_keyword && !is_followed_by_word) {
        true => format!("'{reference}"),
        false => reference.to_owned(),
    }
}

/// Whether `reference` must not be written to a CSV file. A spreadsheet that splits cells at semicolons
/// or tabs ignores the file's quotes, so it also starts a row at a line break between them.
pub fn has_formula_after_separator(reference: &str) -> bool {
    (reference.split([';', '\t', '\r', '\n']).skip(1)).any(|cell| {
        cell.trim_start_matches([' ', '"'])
            .starts_with(['=', '+', '-', '@'])
    })
}

fn format_csv_record(entry: &EntryJson) -> [String; 15] {
    let transfers = entry
        .transfers
        .iter()
        .map(|transfer| format!("{}:{}", transfer.to, transfer.amount));
    let (reference, reference_hex) = match entry.reference.as_deref() {
        Some(text) if has_formula_after_separator(text) => (None, Some(hex::encode(text))),
        text => (text.map(escape_reference), entry.reference_hex.clone()),
    };
    [
        entry.id.clone(),
        format_time(entry.chain_time_ms),
        entry.kind.clone(),
        entry.outcome.clone(),
        entry.amount.to_string(),
        entry.fee.to_string(),
        entry.emitted_amount.to_string(),
        entry.change.clone(),
        format_optional(entry.balance),
        format_optional(reference),
        format_optional(reference_hex),
        format_optional(entry.counterparty),
        Vec::from_iter(transfers).join(" "),
        entry.payment_id.clone(),
        format_optional(entry.action.as_ref()),
    ]
}

/// Formats `None` as the empty string.
pub fn format_optional(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

/// Formats Unix milliseconds as an RFC 3339 time in UTC.
pub fn format_time(time_ms: u64) -> String {
    let time = i64::try_from(time_ms)
        .ok()
        .and_then(|time_ms| Timestamp::from_millisecond(time_ms).ok());
    time.map_or_else(|| time_ms.to_string(), |time| format!("{time:.3}"))
}

/// Parses an RFC 3339 time, or a date as its first instant in UTC, to Unix milliseconds. It rounds
/// up, which selects the same blocks as the exact time for both ends of a period.
pub fn parse_time(text: &str) -> Result<u64, ClientError> {
    let describe = |message| ClientError::new(Code::InvalidArgument, message);
    let time = match Date::strptime("%Y-%m-%d", text) {
        Ok(date) => date.to_zoned(TimeZone::UTC).map(|time| time.timestamp()),
        Err(_) => text.parse(),
    };
    let time = time.map_err(|error| {
        describe(format!(
            "expected a date such as 2027-01-31, or a time such as 2027-01-31T09:00:00+01:00: {error}"
        ))
    })?;
    (u128::try_from(time.as_nanosecond()).ok())
        .and_then(|time_ns| time_ns.div_ceil(1_000_000).try_into().ok())
        .ok_or_else(|| describe("expected a time from 1970 on".to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formula_after_a_semicolon_is_written_as_hexadecimal() {
        let format_cells = |reference: &'static str| {
            let entry = crate::proto::LedgerEntry {
                reference: reference.into(),
                ..Default::default()
            };
            format_csv_record(&(&entry).into())[9..11].to_vec()
        };
        assert_eq!(format_cells("a;=1"), ["", "613b3d31"]);
        assert_eq!(format_cells("a\n=1"), ["", "610a3d31"]);
        assert_eq!(format_cells("a; b-1"), ["a; b-1", ""]);
    }

    #[test]
    fn reference_is_escaped_if_a_spreadsheet_could_parse_it() {
        for reference in [
            "=A1",
            " +1",
            "-1",
            "@A1",
            "007",
            "1E5",
            "3/4",
            "$5",
            "Mar-7",
            "May 5 3pm",
            "TRUE",
            "Okt 5",
            "janv.-27",
            "ene-5",
            "März 2027",
            "май 5",
            "WAHR",
            "'a",
        ] {
            assert_eq!(escape_reference(reference), format!("'{reference}"));
        }
        for reference in [
            "",
            "inv-7",
            "a1",
            "market 7",
            "May salary",
            "true story",
            "März Miete",
        ] {
            assert_eq!(escape_reference(reference), reference);
        }
    }

    #[test]
    fn fraction_of_a_millisecond_is_rounded_up() {
        assert_eq!(parse_time("1970-01-01T00:00:01.0005Z").unwrap(), 1001);
        assert_eq!(parse_time("1970-01-01T00:00:01.001Z").unwrap(), 1001);
    }

    #[test]
    fn time_needs_an_offset_unless_it_is_a_date() {
        assert_eq!(parse_time("1970-01-02").unwrap(), 86_400_000);
        assert_eq!(parse_time("1970-01-01T02:00:00+01:00").unwrap(), 3_600_000);
        for text in ["1970-01-02T09:00:00", "01/02/2027", "1969-12-31", ""] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}

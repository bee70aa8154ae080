//! Reads payouts and opening balances as spreadsheets save them. Anything ambiguous is an error,
//! never a guess.

use std::path::Path;

use anyhow::{Context, Result, bail};
use csv::StringRecord;
use rubicon_types::{Address, MAX_REFERENCE_BYTES};

const DELIMITERS: [u8; 4] = *b",;\t|";
const LINE_ENDS: [char; 2] = ['\r', '\n'];
const RECIPIENT_NAMES: &[&str] = &["to", "address", "recipient"];
/// How many title rows may precede the header.
const MAX_TITLE_ROWS: usize = 20;
const MAX_REPORTED_ERRORS: usize = 20;

/// The rules that differ between the kinds of file.
pub struct Schema {
    /// The columns, for error messages.
    description: &'static str,
    amount_names: &'static [&'static str],
    reference_names: &'static [&'static str],
    min_amount: u64,
    /// Whether a line that starts with `#` is a comment.
    has_comments: bool,
}

/// The file of `rubicon pay --batch`.
pub const PAYOUTS: Schema = Schema {
    description: "to, amount and optionally reference",
    amount_names: &["amount"],
    reference_names: &["reference", "ref", "memo"],
    min_amount: 1,
    has_comments: false,
};

/// The file of `rubicon genesis --balances`.
pub const BALANCES: Schema = Schema {
    description: "address and balance",
    amount_names: &["balance"],
    reference_names: &[],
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

/// The index of each column.
struct Columns {
    recipient: usize,
    amount: usize,
    reference: Option<usize>,
    count: usize,
}

/// Reads and checks a whole file. The error lists the invalid rows.
pub fn read_rows(path: &Path, schema: &Schema) -> Result<Vec<Row>> {
    let read = || parse_rows(&std::fs::read(path)?, schema);
    read().with_context(|| path.display().to_string())
}

fn parse_rows(bytes: &[u8], schema: &Schema) -> Result<Vec<Row>> {
    let (mut text, _, _) = encoding_rs::UTF_8.decode(bytes);
    if schema.has_comments {
        text = remove_comments(&text).into();
    }
    let (delimiter, columns, first_number) = find_layout(&text, schema)?;
    let records: Vec<_> = read_records(&text, delimiter)
        .filter(|(number, record)| *number >= first_number && !is_blank(record))
        .collect();
    // A spreadsheet pads every row alike. One longer row has a delimiter in an unquoted value.
    let padded_count = records.iter().map(|(_, record)| record.len()).min();
    let max_cell_count = columns.count.max(padded_count.unwrap_or(0));
    let (mut rows, mut errors) = (Vec::with_capacity(records.len()), Vec::new());
    for (number, record) in &records {
        match parse_row(*number, record, &columns, max_cell_count, schema) {
            Ok(row) => rows.push(row),
            Err(error) => errors.push(format!("\n  row {number}: {error}")),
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

/// Keeps the line ends, and thus the row numbers.
fn remove_comments(text: &str) -> String {
    let lines =
        text.split_inclusive(LINE_ENDS)
            .map(|line| match line.trim_start().starts_with('#') {
                true => line.trim_start_matches(|character| !LINE_ENDS.contains(&character)),
                false => line,
            });
    lines.collect()
}

/// The records, each with its row number. The parser skips empty lines, which a spreadsheet counts.
fn read_records(text: &str, delimiter: u8) -> impl Iterator<Item = (usize, StringRecord)> {
    let reader = csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .trim(csv::Trim::All)
        .from_reader(text.as_bytes());
    let line_end = if text.contains('\n') { b'\n' } else { b'\r' };
    let mut number = 0;
    reader.into_records().map(move |record| {
        let record = record.expect("a flexible reader of valid UTF-8 in memory cannot fail");
        let start = record
            .position()
            .map_or(0, |position| position.byte() as usize);
        let bytes = text.as_bytes();
        let gap_start = bytes[..start]
            .iter()
            .rposition(|byte| !b"\r\n".contains(byte));
        let gap = bytes[gap_start.map_or(0, |index| index + 1)..]
            .iter()
            .take_while(|byte| b"\r\n".contains(byte));
        number += gap.filter(|&&byte| byte == line_end).count() + usize::from(number == 0);
        (number, record)
    })
}

fn is_blank(record: &StringRecord) -> bool {
    record.iter().all(str::is_empty)
}

/// Returns the delimiter, the columns and the number of the first data row.
fn find_layout(text: &str, schema: &Schema) -> Result<(u8, Columns, usize)> {
    for delimiter in DELIMITERS {
        for (number, record) in read_records(text, delimiter).take(MAX_TITLE_ROWS + 1) {
            if let Some(columns) = parse_header(&record, schema)? {
                return Ok((delimiter, columns, number + 1));
            }
            if record.len() == 2
                && record[0].parse::<Address>().is_ok()
                && is_first_row(text, delimiter, number)
            {
                let columns = Columns {
                    recipient: 0,
                    amount: 1,
                    reference: None,
                    count: 2,
                };
                return Ok((delimiter, columns, number));
            }
            if is_data_row(&record) {
                break;
            }
        }
    }
    bail!(
        "expected a CSV header row with the columns {}, above the first address",
        schema.description
    )
}

/// Whether `record` must not be skipped as a title. Sorting a sheet can move data above its header.
fn is_data_row(record: &StringRecord) -> bool {
    let has_amount = record.iter().any(|cell| parse_amount(cell, 0).is_ok());
    let address_index = record
        .iter()
        .position(|cell| cell.parse::<Address>().is_ok());
    record.len() > 1 && address_index.is_some_and(|index| index == 0 || has_amount)
}

fn is_first_row(text: &str, delimiter: u8, number: usize) -> bool {
    let first = read_records(text, delimiter).find(|(_, record)| !is_blank(record));
    first.is_some_and(|(first_number, _)| first_number == number)
}

fn parse_header(record: &StringRecord, schema: &Schema) -> Result<Option<Columns>> {
    let find_column = |names: &[&str]| {
        let is_named = |index: &usize| {
            names
                .iter()
                .any(|name| record[*index].eq_ignore_ascii_case(name))
        };
        match (0..record.len()).filter(is_named).collect::<Vec<_>>()[..] {
            [first, second, ..] => bail!(
                "the columns {:?} and {:?} mean the same; rename the one to ignore",
                &record[first],
                &record[second]
            ),
            ref indexes => Ok(indexes.first().copied()),
        }
    };
    let (Some(recipient), Some(amount)) = (
        find_column(RECIPIENT_NAMES)?,
        find_column(schema.amount_names)?,
    ) else {
        return Ok(None);
    };
    Ok(Some(Columns {
        recipient,
        amount,
        reference: find_column(schema.reference_names)?,
        count: record.len(),
    }))
}

fn parse_row(
    number: usize,
    record: &StringRecord,
    columns: &Columns,
    max_cell_count: usize,
    schema: &Schema,
) -> Result<Row> {
    if record.len() > max_cell_count
        || record
            .iter()
            .skip(columns.count)
            .any(|cell| !cell.is_empty())
    {
        bail!(
            "found {} cells, expected {}; quote values that contain the delimiter",
            record.len(),
            columns.count
        );
    }
    if record
        .iter()
        .any(|cell| cell.contains(LINE_ENDS) && cell.contains("rub1"))
    {
        bail!("a quoted cell runs on into the next row; check for an unclosed quote");
    }
    let get_cell = |index| record.get(index).unwrap_or_default();
    let recipient = get_cell(columns.recipient);
    let reference = columns.reference.map_or("", get_cell);
    if reference.contains(char::REPLACEMENT_CHARACTER) {
        bail!("reference {reference:?} is not UTF-8; save the file as \"CSV UTF-8\"");
    }
    if reference.len() > MAX_REFERENCE_BYTES {
        bail!(
            "reference {reference:?} has {} bytes; the limit is {MAX_REFERENCE_BYTES}",
            reference.len()
        );
    }
    Ok(Row {
        number,
        recipient: match recipient.parse() {
            Ok(address) => address,
            Err(error) if recipient.to_lowercase().starts_with("rub") => {
                bail!("{recipient:?}: {error}")
            }
            Err(_) => bail!(
                "the recipient is {recipient:?}; expected an address (rub1...). Delete totals and notes"
            ),
        },
        amount: parse_amount(get_cell(columns.amount), schema.min_amount)?,
        reference: reference.to_owned(),
    })
}

/// Accepts a zero fraction and digit grouping, except where the separator could be either.
fn parse_amount(text: &str, min_amount: u64) -> Result<u64> {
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

#[cfg(test)]
mod tests {
    use super::*;

    const RECIPIENT: Address = Address([7; 32]);

    fn parse_template(template: &str) -> Result<Vec<(usize, u64, String)>> {
        parse_with_schema(template, &PAYOUTS)
    }

    fn parse_with_schema(template: &str, schema: &Schema) -> Result<Vec<(usize, u64, String)>> {
        let rows = parse_rows(
            template.replace('@', &RECIPIENT.to_string()).as_bytes(),
            schema,
        )?;
        assert!(rows.iter().all(|row| row.recipient == RECIPIENT));
        Ok(rows
            .into_iter()
            .map(|row| (row.number, row.amount, row.reference))
            .collect())
    }

    #[test]
    fn spreadsheet_layouts_give_the_same_payout() {
        for (template, number) in [
            ("to,amount,reference\n@,1500,May", 2),
            (
                "\u{feff}Address;Amount;Memo;;\r\n@;1.500,00;May;;\r\n;;;;\r\n",
                2,
            ),
            (
                "sep=\t\r\nPayouts\r\n\r\n name \t REFERENCE \tamount\tto\r\n\r\nAda\tMay\t1 500\t @ ",
                6,
            ),
            ("Paid from,@\nto,amount,reference\n@,1500,May", 3),
            ("to,amount,reference\r\r\"@\",\"1,500.00\",\"May\"\r", 3),
        ] {
            let expected = [(number, 1500, "May".to_owned())];
            assert_eq!(parse_template(template).unwrap(), expected, "{template:?}");
        }
        assert_eq!(parse_template("@,5\n@,6").unwrap().len(), 2);
    }

    #[test]
    fn balances_may_be_zero_and_have_comments_but_not_be_absent() {
        for (template, number, balance) in [
            ("address,balance\r\n# treasury, \"main\r\n@, 7\n", 3, 7),
            ("# reserved\n@,0", 2, 0),
            (
                "\u{feff}Balance;Memo;Address\r\n1 500;unused;@\r\n;;\r\n",
                2,
                1500,
            ),
        ] {
            let expected = [(number, balance, String::new())];
            assert_eq!(
                parse_with_schema(template, &BALANCES).unwrap(),
                expected,
                "{template:?}"
            );
        }
        for (template, expected) in [
            ("@,7\n@,-1", "row 2"),
            ("address,balance\n", "no rows"),
            ("", "address and balance"),
        ] {
            let message = parse_with_schema(template, &BALANCES)
                .unwrap_err()
                .to_string();
            assert!(message.contains(expected), "{template:?}: {message}");
        }
    }

    #[test]
    fn utf16_with_byte_order_mark_is_decoded() {
        let text = format!("\u{feff}to\tamount\treference\r\n{RECIPIENT}\t9\tZoë\r\n");
        let bytes: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(parse_rows(&bytes, &PAYOUTS).unwrap()[0].reference, "Zoë");
    }

    #[test]
    fn ambiguous_or_invalid_files_name_the_cause() {
        for (template, expected) in [
            (
                "to,amount\n@,5\n@,\"1,234\"",
                "row 3: amount \"1,234\" could be a fraction",
            ),
            ("to,amount\n@,1.000", "could be a fraction"),
            ("to,amount\n@,12.50", "expected a whole number"),
            ("to,amount\n@,1.2E+15", "may have been rounded"),
            ("to,amount,name\n@,5,\"Ada\n@,6,Bob", "unclosed quote"),
            ("to,amount\n@,5\nTotal,5", "Delete totals"),
            ("to,amount\n@,-5", "expected a whole number"),
            ("to,amount\n@,0", "expected a whole number"),
            ("to,amount\n@,1,000", "found 3 cells"),
            ("to,amount,reference\n@,5,\n@,1,000,", "found 4 cells"),
            ("to,amount\n@x,5", "checksum"),
            ("@x,5\n@,6", "expected a CSV header"),
            (
                "@,5,May\nto,amount,reference\n@,6,June",
                "expected a CSV header",
            ),
            ("Ada,@,5\nname,to,amount\nZoe,@,6", "expected a CSV header"),
            ("to,address,amount\n@,@,5", "mean the same"),
            ("to,amount\n", "no rows below its header"),
        ] {
            let message = parse_template(template).unwrap_err().to_string();
            assert!(message.contains(expected), "{template:?}: {message}");
        }
    }
}

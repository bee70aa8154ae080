//! Splits text into CSV records, with the row numbers that a spreadsheet shows.

use csv::StringRecord;

pub const DELIMITERS: [char; 4] = [',', ';', '\t', '|'];
const LINE_ENDS: [char; 2] = ['\r', '\n'];
/// Half of an address's length, so that a mistyped or truncated one is recognized too.
const MIN_ADDRESS_LENGTH: usize = 31;

/// One row of a spreadsheet.
pub struct Record<'a> {
    /// The row number, from 1.
    pub number: usize,
    pub cells: StringRecord,
    /// The row as it stands in the file, with its quotes and spaces.
    pub text: &'a str,
}

impl Record<'_> {
    /// The trimmed cell at `index`, or the empty string.
    pub fn get_cell(&self, index: usize) -> &str {
        self.cells.get(index).unwrap_or_default()
    }

    /// The number of the record's lines that contain an address.
    pub fn count_address_lines(&self) -> usize {
        let lines = self.text.split(LINE_ENDS);
        lines.filter(|line| contains_address(line)).count()
    }
}

fn contains_address(line: &str) -> bool {
    line.split(|character: char| !character.is_ascii_alphanumeric())
        .any(|word| word.len() >= MIN_ADDRESS_LENGTH && word.to_ascii_lowercase().contains("rub1"))
}

/// Empties the lines that start with `#`, unless they contain an address or `#` is a whole cell.
pub fn remove_comments(text: &str) -> String {
    let is_comment = |line: &str| {
        let rest = line.trim_start().strip_prefix('#');
        rest.is_some_and(|rest| !rest.starts_with(DELIMITERS) && !contains_address(rest))
    };
    let lines = text
        .split_inclusive(LINE_ENDS)
        .map(|line| match is_comment(line) {
            true => line.trim_start_matches(|character| !LINE_ENDS.contains(&character)),
            false => line,
        });
    lines.collect()
}

/// Reads the records that have a non-empty cell.
pub fn read_records(text: &str, delimiter: char) -> impl Iterator<Item = Record<'_>> {
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(delimiter as u8)
        .has_headers(false)
        .flexible(true)
        .trim(csv::Trim::All)
        .from_reader(text.as_bytes());
    let (mut number, mut offset) = (1, 0);
    let records = std::iter::from_fn(move || {
        let mut cells = StringRecord::new();
        let has_record = (reader.read_record(&mut cells))
            .expect("a flexible reader of valid UTF-8 in memory cannot fail");
        let span = text[offset..reader.position().byte() as usize].trim_end_matches(LINE_ENDS);
        offset += span.len();
        // The parser skips empty lines, which a spreadsheet counts.
        let text = span.trim_start_matches(LINE_ENDS);
        number += span[..span.len() - text.len()].replace("\r\n", "\n").len();
        has_record.then_some(Record {
            number,
            cells,
            text,
        })
    });
    records.filter(|record| record.cells.iter().any(|cell| !cell.is_empty()))
}

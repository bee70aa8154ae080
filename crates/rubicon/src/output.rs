//! Prints results as text, tables or JSON.
//!
//! A reader such as `head` may close the pipe early. The functions here then fail with
//! [`OutputClosed`], which ends a stream. Commands that must continue use `anstream::println`,
//! which discards the line.

use std::io::{self, Write};

use anyhow::Result;
pub use rubicon_client::statement_text::format_time;
use serde::Serialize;

/// The reader closed standard output. The process exits with status 0.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct OutputClosed;

/// The output format.
#[derive(clap::Args)]
pub struct OutputArguments {
    /// Print JSON instead of text
    #[arg(long)]
    json: bool,
}

/// Formats an amount that JSON holds as a signed or 128-bit decimal string.
pub fn format_decimal_amount(digits: &str, currency: Option<&rubicon_types::Currency>) -> String {
    (digits.parse::<i128>()).map_or_else(
        |_| digits.to_owned(),
        |amount| rubicon_types::format_amount(amount, currency),
    )
}

impl OutputArguments {
    /// The currency in which text shows amounts. JSON needs none, which saves a call.
    pub async fn fetch_currency(
        &self,
        client: &rubicon_client::Client,
    ) -> anyhow::Result<Option<rubicon_types::Currency>> {
        Ok(match self.json {
            true => None,
            false => client.fetch_config().await?.money.currency,
        })
    }

    /// Prints `value` as one line of JSON, or else the text that `format_text` makes of it.
    pub fn print_value<T: Serialize>(
        &self,
        value: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        match self.json {
            true => print_json(value),
            false => print_line(format_text(value).trim_end()),
        }
    }
}

/// Prints `value` as one line of JSON.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line(&serde_json::to_string(value)?)
}

/// Prints a warning. Unlike `eprintln`, it cannot change the exit code if standard error is on a
/// full disk, so it may follow a payment.
pub fn print_warning(message: impl std::fmt::Display) {
    let _ = writeln!(io::stderr(), "warning: {message}");
}

/// Prints `line`. Unlike `println`, it does not panic on a full disk.
pub fn print_line(line: &str) -> Result<()> {
    writeln!(io::stdout(), "{line}").map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => OutputClosed.into(),
        _ => error.into(),
    })
}

/// Escapes the characters of `text` that would move a terminal's cursor or reverse the rest of its line.
pub fn escape_controls(text: &str) -> String {
    let escape = |character: char| match character {
        '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => character.escape_unicode().to_string(),
        _ if character.is_control() => character.escape_default().to_string(),
        _ => character.to_string(),
    };
    text.chars().map(escape).collect()
}

/// Aligns `rows` in columns under `header`.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = comfy_table::Table::new();
    table
        .load_preset(comfy_table::presets::NOTHING)
        .set_header(header)
        .add_rows(rows);
    table.column_iter_mut().for_each(|column| {
        column.set_padding((0, 2));
    });
    table.trim_fmt()
}

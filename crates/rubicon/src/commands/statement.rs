//! `rubicon statement`: an account's debits and credits.

use std::{io::Write, time::Duration};

use anyhow::{Context, ensure};
use jiff::{civil::Date, tz::TimeZone};
use rubicon_client::{
    Client, ClientError,
    json::StatementJson,
    proto::{GetStatementRequest, StatementPage, WatchAccountRequest},
    statement_text::{encode_csv, format_optional, format_time, list_warnings},
};
use rubicon_types::Address;

use crate::client_arguments::ApiArguments;
use crate::output::{OutputArguments, format_table};

/// How long the indexer may take to reach the account's final height.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The arguments of `rubicon statement`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The account
    address: Address,
    /// Resume after the page that printed this cursor
    #[arg(long, value_name = "HEX")]
    cursor: Option<String>,
    /// The page size, at most 1,000
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: u32,
    /// Start at the newest entry
    #[arg(long)]
    newest_first: bool,
    /// Only entries at or after this time: a date in UTC, or an RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<u64>,
    /// Only entries before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    before: Option<u64>,
    /// Only entries with exactly this reference
    #[arg(long, value_name = "TEXT", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    reference: Option<String>,
    /// Print every page as CSV. The exit code is 1 if entries may be missing
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// Print every page, and then new entries as they become final
    #[arg(long, conflicts_with_all = ["limit", "newest_first", "since", "before", "reference", "csv"])]
    follow: bool,
    #[command(flatten)]
    api: ApiArguments,
    #[command(flatten)]
    output: OutputArguments,
}

/// Prints one page, or follows the account.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let address = arguments.address.0.to_vec().into();
    let cursor = hex::decode(arguments.cursor.as_deref().unwrap_or_default())
        .map_err(|error| anyhow::anyhow!("invalid --cursor: {error}"))?
        .into();
    arguments.api.run_command(async |client| {
        if arguments.follow {
            let mut pages = client.watch_account(WatchAccountRequest {
                address,
                cursor,
                send_heartbeats: false,
            });
            while let Some(page) = pages.recv().await? {
                arguments.output.print_value(&(&page).into(), format_page)?;
            }
            return Ok(());
        }
        let request = GetStatementRequest {
            address,
            cursor,
            limit: arguments.limit,
            newest_first: arguments.newest_first,
            from_time_ms: arguments.since,
            to_time_ms: arguments.before,
            reference: arguments.reference.clone().unwrap_or_default().into(),
        };
        if arguments.csv {
            return write_csv(&client, &arguments.address, request).await;
        }
        let page = get_current_page(&client, &arguments.address, &request).await?;
        arguments.output.print_value(&(&page).into(), format_page)
    })
}

/// Reads a page that covers the payments that have settled by now. If the indexer stays behind or no
/// collator answers, the page's `height` says what it covers.
async fn get_current_page(
    client: &Client,
    address: &Address,
    request: &GetStatementRequest,
) -> Result<StatementPage, ClientError> {
    let mut page = client.get_statement(request).await?;
    let catch_up = async {
        let final_height = client.get_account(address).await?.height;
        while page.height < final_height {
            tokio::time::sleep(POLL_INTERVAL).await;
            page = client.get_statement(request).await?;
        }
        Ok::<_, ClientError>(())
    };
    let _ = tokio::time::timeout(CATCH_UP_TIMEOUT, catch_up).await;
    Ok(page)
}

fn format_page(page: &StatementJson) -> String {
    let header = [
        "TIME",
        "HEIGHT",
        "KIND",
        "OUTCOME",
        "AMOUNT",
        "FEE",
        "SENT_ON",
        "CHANGE",
        "BALANCE",
        "REFERENCE",
        "COUNTERPARTY",
        "PAYMENT",
    ];
    let rows = page.entries.iter().map(|entry| {
        let counterparty = match entry.transfers.len() {
            0 => format_optional(entry.counterparty),
            count => format!("{count} transfers"),
        };
        [
            format_time(entry.chain_time_ms),
            entry.height.to_string(),
            entry.kind.clone(),
            entry.outcome.clone(),
            entry.amount.to_string(),
            entry.fee.to_string(),
            entry.emitted_amount.to_string(),
            entry.change.clone(),
            format_optional(entry.balance),
            format_optional(entry.reference.as_ref().or(entry.reference_hex.as_ref())),
            counterparty,
            entry.payment_id.clone(),
        ]
    });
    let mut lines = vec![format_table(header, rows)];
    if let (Some(opening), Some(closing)) = (page.opening_balance, page.closing_balance) {
        lines.push(format!(
            "Opening balance {opening}, closing balance {closing}."
        ));
    }
    lines.extend(list_warnings(page));
    lines.push(match page.has_more {
        true => format!("More entries: --cursor {}", page.next_cursor),
        false if page.gaps.is_empty() => format!("Complete up to height {}.", page.height),
        false => format!("Up to height {}.", page.height),
    });
    lines.join("\n")
}

/// Writes every page as CSV. Fails afterwards if entries may be missing.
async fn write_csv(
    client: &Client,
    address: &Address,
    mut request: GetStatementRequest,
) -> anyhow::Result<()> {
    let mut has_header = true;
    let mut page = get_current_page(client, address, &request).await?;
    loop {
        let json = StatementJson::from(&page);
        std::io::stdout().write_all(&encode_csv(&json, std::mem::take(&mut has_header)))?;
        if !page.has_more {
            let warnings = Vec::from_iter(list_warnings(&json));
            ensure!(warnings.is_empty(), "{}", warnings.join(" "));
            return Ok(());
        }
        request.cursor = page.next_cursor;
        page = client.get_statement(&request).await?;
    }
}

/// Parses an RFC 3339 time, or a date as its first instant in UTC, to Unix milliseconds.
fn parse_time(text: &str) -> anyhow::Result<u64> {
    let time = match Date::strptime("%Y-%m-%d", text) {
        Ok(date) => date.to_zoned(TimeZone::UTC)?.timestamp(),
        Err(_) => text.parse().context(
            "expected a date such as 2027-01-31, or a time such as 2027-01-31T09:00:00+01:00",
        )?,
    };
    u64::try_from(time.as_millisecond()).context("expected a time from 1970 on")
}

#[cfg(test)]
mod tests {
    use rubicon_client::proto::{EntryKind, LedgerEntry};

    use super::*;

    fn create_forwarded_credit(reference: &'static str) -> LedgerEntry {
        LedgerEntry {
            kind: EntryKind::Credit.into(),
            outcome: "forwarded".to_owned(),
            amount: 1000,
            emitted_amount: 250,
            balance: Some(760),
            reference: reference.into(),
            ..LedgerEntry::default()
        }
    }

    #[test]
    fn text_shows_the_forwarded_share_the_change_and_the_balance() {
        let page = StatementPage {
            entries: vec![create_forwarded_credit("")],
            opening_balance: Some(10),
            closing_balance: Some(760),
            ..StatementPage::default()
        };
        let text = format_page(&(&page).into());
        let cells = Vec::from_iter(text.lines().nth(1).unwrap().split_whitespace());
        assert_eq!(
            cells[2..],
            ["credit", "forwarded", "1000", "0", "250", "750", "760"]
        );
        assert!(text.contains("Opening balance 10, closing balance 760."));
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

//! `rubicon statement`: an account's debits and credits.

use std::{io::Write, time::Duration};

use anstream::eprintln;
use anyhow::bail;
use futures::TryStreamExt;
use rubicon_client::{
    Client,
    json::{Amount, StatementJson},
    proto::{GetStatementRequest, StatementPage, WatchAccountRequest},
    statement_text::{
        CSV_PAGE_LENGTH, describe_gaps, encode_pages, format_optional, format_time, list_warnings,
        parse_time,
    },
};
use rubicon_types::{Address, Currency, format_amount};
use tokio::time::timeout;

use crate::client_arguments::{AgeArguments, ApiArguments};
use crate::output::{OutputArguments, escape_controls, format_decimal_amount, format_table};

/// How long a page waits for the account's final block, and for the currency.
const COLLATOR_TIMEOUT: Duration = Duration::from_secs(2);

/// The arguments of `rubicon statement`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The account
    address: Address,
    /// Resume after the page that printed this cursor
    #[arg(long, value_name = "HEX")]
    cursor: Option<String>,
    /// The page size, at most 1,000 [default: 100; with --csv, 1,000]
    #[arg(long, value_name = "N")]
    limit: Option<u32>,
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
    age: AgeArguments,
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
        let client = client.allow_stale(arguments.age.allow_stale);
        let currency = timeout(COLLATOR_TIMEOUT, arguments.output.fetch_currency(&client)).await;
        let currency =
            currency.unwrap_or_else(|_| Ok(client.get_revised_config().money.currency))?;
        let print_page = |page: &StatementPage, end_time_ms| {
            arguments
                .output
                .print_value(&StatementJson::new(page, end_time_ms), |page| {
                    format_page(page, end_time_ms, currency.as_ref())
                })
        };
        if arguments.follow {
            let mut pages = client.watch_account(WatchAccountRequest {
                address,
                cursor,
                send_heartbeats: false,
            });
            while let Some(page) = pages.recv().await? {
                print_page(&page, None)?;
            }
            return Ok(());
        }
        let request = GetStatementRequest {
            address,
            cursor,
            limit: (arguments.limit).unwrap_or(if arguments.csv { CSV_PAGE_LENGTH } else { 0 }),
            newest_first: arguments.newest_first,
            from_time_ms: arguments.since,
            to_time_ms: arguments.before,
            reference: arguments.reference.clone().unwrap_or_default().into(),
        };
        if arguments.csv {
            return write_csv(&client, request).await;
        }
        // Without a collator's answer, the page still says how far it is complete.
        let end = timeout(COLLATOR_TIMEOUT, client.resolve_statement_end(&request)).await;
        let end_time_ms = end.ok().and_then(Result::ok);
        let page = (client.wait_for_statement(&request, end_time_ms.unwrap_or(0))).await?;
        print_page(&page, end_time_ms)
    })
}

fn format_page(
    page: &StatementJson,
    end_time_ms: Option<u64>,
    currency: Option<&Currency>,
) -> String {
    let format_money = |amount: Amount| format_amount(amount.0, currency);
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
            entry.action.as_ref().unwrap_or(&entry.kind).clone(),
            entry.outcome.clone(),
            format_money(entry.amount),
            format_money(entry.fee),
            format_money(entry.emitted_amount),
            format_decimal_amount(&entry.change, currency),
            format_optional(entry.balance.map(format_money)),
            escape_controls(&format_optional(
                entry.reference.as_ref().or(entry.reference_hex.as_ref()),
            )),
            counterparty,
            entry.payment_id.clone(),
        ]
    });
    let mut lines = vec![format_table(header, rows)];
    if let (Some(opening), Some(closing)) = (page.opening_balance, page.closing_balance) {
        let [opening, closing] = [opening, closing].map(format_money);
        lines.push(format!(
            "Opening balance {opening}, closing balance {closing}."
        ));
    }
    let warnings = Vec::from_iter(list_warnings(page, end_time_ms));
    let block = format!(
        "height {}, at {}",
        page.height,
        format_time(page.chain_time_ms)
    );
    let last_line = match page.has_more {
        true => format!("More entries: --cursor {}", page.next_cursor),
        false if warnings.is_empty() => format!("Complete up to {block}."),
        false => format!("Incomplete. Indexed up to {block}."),
    };
    lines.extend(warnings.into_iter().chain([last_line]));
    lines.join("\n")
}

/// Writes every page as CSV. Fails if entries may be missing: afterwards if they are in a gap.
async fn write_csv(client: &Client, request: GetStatementRequest) -> anyhow::Result<()> {
    let end_time_ms = client.resolve_statement_end(&request).await?;
    let (mut pages, mut gaps) = (
        encode_pages(client.stream_statement(request, end_time_ms)),
        None,
    );
    while let Some((page, chunk)) = pages.try_next().await? {
        std::io::stdout().write_all(&chunk)?;
        gaps = describe_gaps(&page).or(gaps);
    }
    if let Some(message) = gaps {
        bail!(message);
    }
    eprintln!("Complete for the time before {}.", format_time(end_time_ms));
    Ok(())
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
        let text = format_page(&(&page).into(), None, None);
        let cells = Vec::from_iter(text.lines().nth(1).unwrap().split_whitespace());
        assert_eq!(
            cells[2..],
            ["credit", "forwarded", "1000", "0", "250", "750", "760"]
        );
        assert!(text.contains("Opening balance 10, closing balance 760."));
    }

    #[test]
    fn text_is_complete_only_if_the_indexer_has_reached_the_end_of_the_period() {
        let page = StatementJson::from(&StatementPage {
            height: 9,
            chain_time_ms: 6000,
            ..StatementPage::default()
        });
        let text = format_page(&page, Some(6001), None);
        assert!(text.ends_with("Complete up to height 9, at 1970-01-01T00:00:06.000Z."));
        let text = format_page(&page, Some(6002), None);
        assert!(text.contains("not listed yet.\nIncomplete."), "{text}");
    }

    #[test]
    fn reference_cannot_reverse_its_line() {
        let page = StatementPage {
            entries: vec![create_forwarded_credit("ü\u{202e}1")],
            ..StatementPage::default()
        };
        assert!(format_page(&(&page).into(), None, None).contains(r"ü\u{202e}1"));
    }
}

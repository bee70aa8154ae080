//! `rubicon statement`: an account's debits and credits.

use std::time::Duration;

use rubicon_client::{
    Client, ClientError,
    json::StatementJson,
    proto::{GetStatementRequest, StatementPage, WatchAccountRequest},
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
    /// Print every page, and then new entries as they become final
    #[arg(long, conflicts_with_all = ["limit", "newest_first"])]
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
            let mut pages = client.watch_account(WatchAccountRequest { address, cursor });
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
        };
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
        let final_height = client.get_account(address, false).await?.height;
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
        "HEIGHT",
        "KIND",
        "AMOUNT",
        "FEE",
        "OUTCOME",
        "REFERENCE",
        "COUNTERPARTY",
        "PAYMENT",
    ];
    let rows = page.entries.iter().map(|entry| {
        [
            entry.height.to_string(),
            entry.kind.clone(),
            entry.amount.to_string(),
            entry.fee.to_string(),
            entry.outcome.clone(),
            (entry.reference.clone().or(entry.reference_hex.clone())).unwrap_or_default(),
            entry
                .counterparty
                .map(|address| address.to_string())
                .unwrap_or_default(),
            entry.payment_id.clone(),
        ]
    });
    let footer = match page.has_more {
        true => format!("More entries: --cursor {}", page.next_cursor),
        false if page.gaps.is_empty() => format!("Complete up to height {}.", page.height),
        false => format!(
            "Up to height {}, without the master heights that the indexer lacks: {:?}.",
            page.height, page.gaps
        ),
    };
    format!("{}\n{footer}", format_table(header, rows))
}

//! The relay: delivers the feed as signed webhooks and as PostgreSQL rows. `docs/integration/feed.md` describes it.
//!
//! Each receiver has its own feed, cursor and task, so a slow one delays only itself. The client
//! derives every entry from verified blocks, so the relay trusts no server.

mod config;
mod delivery;
mod entry_arrays;
mod postgres;
mod webhook;

use anyhow::{Context, Result};
pub use config::RelayConfig;
use rubicon_client::Client;
use tokio::task::JoinSet;

use crate::{config::SinkConfig, delivery::Delivery};

/// Delivers to every receiver of `config`, and retries each failure. It fails only at its start.
pub async fn run_relay(client: Client, config: RelayConfig) -> Result<()> {
    let start_time_ms = client.get_state().await?.time_ms;
    let mut tasks = JoinSet::new();
    for receiver in config.receivers {
        let name = receiver.name;
        let delivery = Delivery {
            client: client.clone(),
            name: name.clone(),
            accounts: receiver.accounts,
            from_time_ms: receiver.since_ms.unwrap_or(start_time_ms),
        };
        let describe_receiver = || format!("receiver {name}");
        match receiver.sink {
            SinkConfig::Webhook(webhook) => {
                let cursor_path = config.state_directory.join(format!("{name}.cursor"));
                let sink = webhook::WebhookSink::new(&name, webhook, cursor_path);
                tasks.spawn(delivery.run_forever(sink.with_context(describe_receiver)?))
            }
            SinkConfig::Postgres(postgres) => {
                let sink = postgres::PostgresSink::new(*postgres);
                tasks.spawn(delivery.run_forever(sink.with_context(describe_receiver)?))
            }
        };
    }
    match tasks.join_next().await.context("there is no receiver")?? {}
}

//! Passes one feed to one sink, and starts again from the sink's cursor after any failure.

use std::{convert::Infallible, time::Duration};

use anyhow::{Context, Result};
use futures::StreamExt;
use rubicon_client::{
    AccountSet, Bytes, Client, ClientError, FeedRequest, get_unix_time_ms, proto::FeedPage,
};
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

use crate::entry_arrays::{EntryArray, encode_arrays};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The pages that are encoded while one is delivered.
const MAX_CONCURRENT_ENCODINGS: usize = 4;
const METRICS_INTERVAL: Duration = Duration::from_secs(1);

/// Where a receiver's pages and cursor go.
pub(crate) trait Sink: Send + 'static {
    /// Returns the stored cursor, which is empty for a new receiver.
    fn load_cursor(&mut self) -> impl Future<Output = Result<Bytes>> + Send;
    /// The size up to which entries share a JSON array.
    fn get_max_array_bytes(&self) -> usize;
    /// Delivers `page`, whose entries are in `arrays`. Even after a crash, the stored cursor must cover
    /// what the receiver has got.
    fn deliver_page(
        &mut self,
        page: FeedPage,
        arrays: Vec<EntryArray>,
    ) -> impl Future<Output = Result<()>> + Send;
}

/// Reports a receiver's failures, and waits longer after each consecutive one.
pub(crate) struct Retries {
    receiver: String,
    delay: Duration,
}

impl Retries {
    pub fn new(receiver: &str) -> Self {
        Self {
            receiver: receiver.to_owned(),
            delay: MIN_RETRY_DELAY,
        }
    }

    /// Waits at least `min_delay`, up to the longest delay.
    pub async fn wait_after_failure(&mut self, error: &anyhow::Error, min_delay: Duration) {
        let (receiver, delay) = (
            &self.receiver,
            self.delay.max(min_delay).min(MAX_RETRY_DELAY),
        );
        let error = format!("{error:#}");
        tracing::warn!(receiver, error, ?delay, "delivery failed; retrying");
        metrics::counter!("rubicon_relay_failures_total", "receiver" => receiver.clone())
            .increment(1);
        sleep(delay).await;
        self.delay = delay * 2;
    }
}

pub(crate) struct Delivery {
    pub client: Client,
    pub name: String,
    pub accounts: AccountSet,
    /// Where a receiver without a cursor starts.
    pub from_time_ms: u64,
}

impl Delivery {
    pub async fn run_forever(self, mut sink: impl Sink) -> Infallible {
        let complete_before_ms = watch::Sender::new(self.from_time_ms);
        let deliver = async {
            let mut retries = Retries::new(&self.name);
            loop {
                let mut page_count = 0;
                let Err(error) =
                    (self.deliver_feed(&mut sink, &complete_before_ms, &mut page_count)).await;
                // A feed that a gap stops still sends a first and a last page.
                if page_count > 2 {
                    retries = Retries::new(&self.name);
                }
                retries.wait_after_failure(&error, Duration::ZERO).await;
            }
        };
        let lag = metrics::gauge!("rubicon_relay_lag_seconds", "receiver" => self.name.clone());
        let report_lag = async {
            loop {
                let lag_ms = get_unix_time_ms().saturating_sub(*complete_before_ms.borrow());
                lag.set(Duration::from_millis(lag_ms));
                sleep(METRICS_INTERVAL).await;
            }
        };
        tokio::select! {
            never = deliver => never,
            never = report_lag => never,
        }
    }

    async fn deliver_feed(
        &self,
        sink: &mut impl Sink,
        complete_before_ms: &watch::Sender<u64>,
        page_count: &mut u64,
    ) -> Result<Infallible> {
        let receiver = &self.name;
        let entry_count =
            metrics::counter!("rubicon_relay_entries_total", "receiver" => receiver.clone());
        let pages = self.client.watch_feed(FeedRequest {
            accounts: self.accounts.clone(),
            cursor: sink.load_cursor().await?,
            from_time_ms: self.from_time_ms,
        });
        let max_bytes = sink.get_max_array_bytes();
        let encode_page = |page: Result<FeedPage, ClientError>| {
            spawn_blocking(move || {
                let mut page = page.context("the feed has stopped")?;
                let entries = std::mem::take(&mut page.entries);
                anyhow::Ok((page, encode_arrays(&entries, max_bytes)?, entries.len()))
            })
        };
        let mut pages = (pages.into_stream().map(encode_page)).buffered(MAX_CONCURRENT_ENCODINGS);
        loop {
            let (page, arrays, page_length) =
                pages.next().await.context("the feed has ended")???;
            if let Some(master_height) = page.retract_above_master_height {
                tracing::warn!(receiver, master_height, "retracting the entries above");
            }
            let time_ms = page.complete_before_ms;
            sink.deliver_page(page, arrays).await?;
            if *page_count == 0 {
                tracing::info!(receiver, complete_before_ms = time_ms, "delivering");
            }
            *page_count += 1;
            entry_count.increment(page_length as u64);
            complete_before_ms.send_replace(time_ms);
        }
    }
}

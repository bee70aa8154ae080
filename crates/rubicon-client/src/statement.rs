//! Reads statements that have every entry of a period.

use std::time::Duration;

use futures::{Stream, stream};
use rubicon_types::Address;
use tokio::time::{Instant, sleep};

use crate::{
    Client, ClientError, Code, parse_field,
    proto::{GetStatementRequest, StatementPage},
    statement_text::{describe_unindexed_period, format_time},
};

/// How long the indexer may take to reach the end of a period.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// The exclusive end of the period of `request`: its `to_time_ms`, or else a time after every
    /// block of the account's shard that is final now.
    pub async fn resolve_statement_end(
        &self,
        request: &GetStatementRequest,
    ) -> Result<u64, ClientError> {
        if let Some(to_time_ms) = request.to_time_ms {
            return Ok(to_time_ms);
        }
        let address = Address(parse_field("address", &request.address)?);
        let final_time_ms = self.get_account(&address).await?.chain_time_ms;
        Ok((final_time_ms.max(request.from_time_ms())).saturating_add(1))
    }

    /// Like [`get_statement`](Self::get_statement), but waits up to 5 s for the indexer to have
    /// every block before `end_time_ms`. The page's `chain_time_ms` shows whether it does.
    pub async fn wait_for_statement(
        &self,
        request: &GetStatementRequest,
        end_time_ms: u64,
    ) -> Result<StatementPage, ClientError> {
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        loop {
            let page = self.get_statement(request).await?;
            if describe_unindexed_period(page.chain_time_ms, end_time_ms).is_none()
                || self.is_period_open(end_time_ms)
                || Instant::now() >= deadline
            {
                return Ok(page);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Streams every page of `request`, up to the exclusive `end_time_ms`. It fails instead of
    /// returning a page of an indexer that has not reached that time. The caller checks `gaps`.
    pub fn stream_statement(
        &self,
        mut request: GetStatementRequest,
        end_time_ms: u64,
    ) -> impl Stream<Item = Result<StatementPage, ClientError>> + Send + Unpin + use<> {
        request.to_time_ms = Some(end_time_ms);
        let pages = stream::try_unfold((self.clone(), Some(request)), |(client, request)| async {
            let Some(mut request) = request else {
                return Ok(None);
            };
            let page = client.get_complete_page(&request).await?;
            request.cursor = page.next_cursor.clone();
            let next_request = page.has_more.then_some(request);
            Ok(Some((page, (client, next_request))))
        });
        Box::pin(pages)
    }

    async fn get_complete_page(
        &self,
        request: &GetStatementRequest,
    ) -> Result<StatementPage, ClientError> {
        let end_time_ms = request.to_time_ms();
        let page = self.wait_for_statement(request, end_time_ms).await?;
        match describe_unindexed_period(page.chain_time_ms, end_time_ms) {
            None => Ok(page),
            Some(_) if self.is_period_open(end_time_ms) => {
                let message = format!(
                    "the period is still open: it ends at {}, and the chain's time is {}. To get \
                     the entries so far, omit --before or to_time_ms",
                    format_time(end_time_ms),
                    format_time(self.get_time_ms())
                );
                Err(ClientError::new(Code::InvalidArgument, message))
            }
            Some(message) => Err(ClientError::new(Code::Unavailable, message)),
        }
    }

    /// Whether `end_time_ms` is too far in the future to wait for.
    fn is_period_open(&self, end_time_ms: u64) -> bool {
        Duration::from_millis(end_time_ms.saturating_sub(self.get_time_ms())) > CATCH_UP_TIMEOUT
    }
}

//! Feeds, with their account sets charged to the port's byte budget.

use futures::{StreamExt, stream::BoxStream};
use rubicon_client::{
    AccountSet, ClientError, Code, FeedRequest, MAX_FEED_ACCOUNTS,
    proto::{FeedPage, WatchFeedRequest},
};
use rubicon_listener::{Caller, Permit, ReadAccess};
use rubicon_types::Address;
use tonic::{Status, Streaming};

use crate::Gateway;

/// A vector grows by doubling.
const BYTES_PER_ACCOUNT: usize = 2 * size_of::<Address>();

/// The set that the request fields `accounts` and `all_accounts` select.
pub(crate) fn select_accounts(
    addresses: Vec<Address>,
    all_accounts: bool,
) -> Result<AccountSet, ClientError> {
    match (all_accounts, addresses.len()) {
        (false, _) => AccountSet::new(addresses),
        (true, 0) => Ok(AccountSet::ALL),
        (true, count) => {
            let message = format!("all_accounts is set, and accounts has {count} addresses");
            Err(ClientError::new(Code::InvalidArgument, message))
        }
    }
}

/// Joins the messages of a `WatchFeed` call.
pub(crate) async fn read_request(
    mut messages: Streaming<WatchFeedRequest>,
) -> Result<FeedRequest, Status> {
    let first = messages.message().await?.unwrap_or_default();
    let (mut addresses, mut permits, mut next) = (Vec::new(), Vec::new(), Some(first.clone()));
    while let Some(message) = next {
        let (chunks, []) = message.accounts.as_chunks() else {
            return Err(Status::invalid_argument(format!(
                "accounts has {} bytes; expected a multiple of 32",
                message.accounts.len()
            )));
        };
        if addresses.len() + chunks.len() > MAX_FEED_ACCOUNTS {
            AccountSet::check_count(addresses.len() + chunks.len())?;
        }
        if !chunks.is_empty() {
            let byte_count = chunks.len() * BYTES_PER_ACCOUNT + 2 * size_of::<Permit>();
            permits.push(Caller::current().reserve_bytes(byte_count)?);
        }
        addresses.extend(chunks.iter().copied().map(Address));
        next = messages.message().await?;
    }
    let selection =
        tokio::task::spawn_blocking(move || select_accounts(addresses, first.all_accounts));
    Ok(FeedRequest {
        accounts: (selection.await).map_err(|error| Status::internal(error.to_string()))??,
        cursor: first.cursor,
        from_time_ms: first.from_time_ms,
    })
}

impl Gateway {
    /// Streams the pages of `request` for the current caller.
    pub(crate) fn open_feed(
        &self,
        request: FeedRequest,
        access: ReadAccess,
    ) -> Result<BoxStream<'static, Result<FeedPage, ClientError>>, Status> {
        access.check_feed(request.accounts.addresses())?;
        let feed_permit = self.0.limits.feeds.acquire_subscription()?;
        let set_bytes = size_of_val(request.accounts.addresses().unwrap_or_default());
        let byte_permit = Caller::current().reserve_bytes(set_bytes)?;
        let pages = (self.0.client.watch_feed(request).into_stream()).inspect(move |_| {
            let _permit = &byte_permit;
        });
        Ok(feed_permit.attach(access.limit_stream(pages)))
    }
}

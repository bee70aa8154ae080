//! The feed, as JSON Lines.

use axum::{
    body::{Body, Bytes},
    extract::{FromRequest, Request, State},
    http::header::CONTENT_TYPE,
    response::IntoResponse,
};
use futures::{StreamExt, TryStreamExt, stream};
use rubicon_client::{
    ClientError, Code, FeedRequest, MAX_FEED_ACCOUNTS, json::FeedPageJson, proto::FeedPage,
};
use rubicon_listener::ReadAccess;
use rubicon_types::Address;
use serde::Deserialize;
use tokio::task::spawn_blocking;
use utoipa::ToSchema;

use super::{ApiError, UNBUFFERED_HEADER, chain::encode_line, statements::parse_hex};
use crate::{Gateway, feed::select_accounts};

/// Room for the largest set, with white space.
pub(super) const MAX_BODY_BYTES: usize = MAX_FEED_ACCOUNTS * 80;

/// Encoding a page takes longer than verifying its entries.
const MAX_CONCURRENT_ENCODINGS: usize = 8;

/// Selects the entries of a feed.
#[derive(Default, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct FeedRequestJson {
    /// Up to 1,048,576 addresses.
    #[schema(value_type = Vec<String>)]
    accounts: Vec<Address>,
    /// Selects every account instead.
    all_accounts: bool,
    /// The `next_cursor` or `retry_cursor` of a page.
    cursor: String,
    /// Without `cursor`: the chain time at which the feed starts, in Unix milliseconds.
    from_time_ms: u64,
}

fn parse_request(body: &[u8]) -> Result<FeedRequest, ApiError> {
    let json: FeedRequestJson = serde_json::from_slice(body)
        .map_err(|error| ApiError::from_invalid_request(format!("invalid body: {error}")))?;
    Ok(FeedRequest {
        accounts: select_accounts(json.accounts, json.all_accounts)?,
        cursor: parse_hex("cursor", json.cursor.as_bytes())?,
        from_time_ms: json.from_time_ms,
    })
}

/// Streams the statement entries of many accounts, in order and without gaps
#[utoipa::path(post, path = "/v1/feed", tag = "accounts", request_body = FeedRequestJson, responses(
    (status = 200, description = "One page per line, without end. A failure ends it with a line that is an ApiError", content_type = "application/jsonl", body = FeedPageJson),
    (status = "default", description = "No answer", body = ApiError),
))]
pub(super) async fn watch_feed(
    State(gateway): State<Gateway>,
    request: Request,
) -> Result<impl IntoResponse, ApiError> {
    let access = ReadAccess::authenticate_caller()?;
    let body = Bytes::from_request(request, &()).await;
    let body = body.map_err(|rejection| ApiError::from_invalid_request(rejection.body_text()))?;
    let request = (spawn_blocking(move || parse_request(&body)).await)
        .map_err(|error| ClientError::new(Code::Internal, error.to_string()))??;
    let mut pages = gateway.open_feed(request, access)?;
    // A bad cursor can still set the status code.
    let first_page = pages.try_next().await?;
    let encode_page = |page: Result<FeedPage, ClientError>| {
        spawn_blocking(move || match page {
            Ok(page) => encode_line(&FeedPageJson::from(&page)),
            Err(error) => encode_line(&ApiError::from(error)),
        })
    };
    let pages = stream::iter(first_page.map(Ok)).chain(pages);
    let lines = pages.map(encode_page).buffered(MAX_CONCURRENT_ENCODINGS);
    Ok((
        [(CONTENT_TYPE, "application/jsonl")],
        [UNBUFFERED_HEADER],
        Body::from_stream(lines),
    ))
}

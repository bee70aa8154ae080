//! An account's statement, as pages and as a stream of events.

use std::collections::BTreeSet;

use axum::{
    Json,
    body::Body,
    extract::State,
    http::{
        HeaderMap, HeaderName,
        header::{CONTENT_LENGTH, CONTENT_TYPE},
    },
    response::{
        IntoResponse, Sse,
        sse::{Event, KeepAlive},
    },
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use rubicon_client::{
    ClientError, Code,
    json::StatementJson,
    proto::{GetStatementRequest, WatchAccountRequest},
    statement_text::{CSV_PAGE_LENGTH, describe_gaps, encode_pages},
};
use rubicon_listener::ReadAccess;
use rubicon_types::Address;
use serde::Deserialize;
use utoipa::IntoParams;

use super::{ApiError, Path, Query, UNBUFFERED_HEADER};
use crate::Gateway;

/// Carries a statement's `gaps` beside its CSV form.
pub(super) const GAPS_HEADER: HeaderName = HeaderName::from_static("rubicon-gaps");
/// The exclusive end of the period that a CSV statement covers.
pub(super) const END_TIME_HEADER: HeaderName = HeaderName::from_static("rubicon-to-time-ms");

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub(super) struct StatementQuery {
    /// The `next_cursor` of the previous page.
    cursor: String,
    /// The page size: 100 by default, at most 1,000.
    limit: u32,
    /// Whether to start at the newest entry.
    newest_first: bool,
    /// Only entries at or after this chain time, in Unix milliseconds.
    from_time_ms: Option<u64>,
    /// Only entries before this chain time, in Unix milliseconds.
    to_time_ms: Option<u64>,
    /// Only entries with exactly this reference.
    reference: Option<String>,
    /// The same, for a reference that is not text.
    reference_hex: Option<String>,
    /// CSV only: whether to accept a period in which some history is unavailable.
    allow_gaps: bool,
    /// CSV without `to_time_ms`: whether it may end at a block that is over 30 s old.
    allow_stale: bool,
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub(super) struct CursorQuery {
    /// The `next_cursor` of the last page received. A `Last-Event-ID` header overrides it.
    cursor: String,
}

/// Returns one page of an account's statement
#[utoipa::path(get, path = "/v1/accounts/{address}/statement", tag = "accounts", params(("address" = String, Path), StatementQuery), responses(
    (status = 200, description = "The page", body = StatementJson),
    (status = "default", description = "No answer", body = ApiError),
))]
pub(super) async fn get_statement(
    State(gateway): State<Gateway>,
    Path(address): Path<Address>,
    Query(query): Query<StatementQuery>,
) -> Result<Json<StatementJson>, ApiError> {
    ReadAccess::authorize_account(&address.0)?;
    let request = create_request(&address, query)?;
    let client = &gateway.0.client;
    let page = (client.wait_for_statement(&request, request.to_time_ms())).await?;
    Ok(Json(StatementJson::new(&page, request.to_time_ms)))
}

/// Returns every page of an account's statement as CSV
#[utoipa::path(get, path = "/v1/accounts/{address}/statement.csv", tag = "accounts", params(("address" = String, Path), StatementQuery), responses(
    (status = 200, description = "All entries before the time in the Rubicon-To-Time-Ms header. A body that is shorter than its Content-Length was cut off", content_type = "text/csv", body = String),
    (status = "default", description = "No answer, or entries may be missing", body = ApiError),
))]
pub(super) async fn get_statement_csv(
    State(gateway): State<Gateway>,
    Path(address): Path<Address>,
    Query(query): Query<StatementQuery>,
) -> Result<impl IntoResponse, ApiError> {
    ReadAccess::authorize_account(&address.0)?;
    let client = gateway.0.client.allow_stale(query.allow_stale);
    let allow_gaps = query.allow_gaps;
    let mut request = create_request(&address, query)?;
    if request.limit == 0 {
        request.limit = CSV_PAGE_LENGTH;
    }
    let permit = gateway.0.limits.subscriptions.acquire_subscription()?;
    let end_time_ms = client.resolve_statement_end(&request).await?;
    // HTTP/1.0, which proxies use, shows a cut-off body only by its length. A first pass measures
    // that, so that the gateway need not store the statement.
    let mut first_pass = encode_pages(client.stream_statement(request.clone(), end_time_ms));
    let (mut body_bytes, mut gaps) = (0, BTreeSet::new());
    while let Some((page, chunk)) = first_pass.try_next().await? {
        if let Some(message) = describe_gaps(&page).filter(|_| !allow_gaps) {
            let message = format!("{message} To get the other entries, set allow_gaps=true");
            return Err(ClientError::new(Code::OutOfRange, message).into());
        }
        gaps.extend(page.gaps);
        body_bytes += chunk.len();
    }
    let second_pass = encode_pages(client.stream_statement(request, end_time_ms));
    let mut remaining_bytes = Some(body_bytes);
    let chunks = second_pass.map(move |item| {
        let (page, chunk) = item?;
        remaining_bytes = remaining_bytes.and_then(|bytes| bytes.checked_sub(chunk.len()));
        match remaining_bytes.is_some_and(|bytes| (bytes > 0) == page.has_more) {
            true => Ok(chunk),
            false => Err(ClientError::from_response(
                "the statement changed during the download",
            )),
        }
    });
    Ok((
        [(CONTENT_TYPE, "text/csv; charset=utf-8")],
        [
            (CONTENT_LENGTH, body_bytes as u64),
            (END_TIME_HEADER, end_time_ms),
        ],
        [(GAPS_HEADER, serde_json::json!(gaps).to_string())],
        Body::from_stream(permit.attach(chunks)),
    ))
}

fn create_request(
    address: &Address,
    query: StatementQuery,
) -> Result<GetStatementRequest, ApiError> {
    let reference = match (query.reference, query.reference_hex) {
        (None, None) => Bytes::new(),
        (Some(text), None) if !text.is_empty() => text.into(),
        (None, Some(digits)) if !digits.is_empty() => {
            parse_hex("reference_hex", digits.as_bytes())?
        }
        _ => {
            let message =
                "expected at most one of reference and reference_hex, and not an empty one";
            return Err(ApiError::from_invalid_request(message.to_owned()));
        }
    };
    Ok(GetStatementRequest {
        address: Bytes::copy_from_slice(&address.0),
        cursor: parse_hex("cursor", query.cursor.as_bytes())?,
        limit: query.limit,
        newest_first: query.newest_first,
        from_time_ms: query.from_time_ms,
        to_time_ms: query.to_time_ms,
        reference,
    })
}

/// Streams an account's statement from a cursor, without gaps
#[utoipa::path(get, path = "/v1/accounts/{address}/events", tag = "accounts", params(("address" = String, Path), CursorQuery), responses(
    (status = 200, description = "Server-sent events, each a page whose cursor is the event id", content_type = "text/event-stream", body = StatementJson),
    (status = "default", description = "No answer", body = ApiError),
))]
pub(super) async fn watch_account(
    State(gateway): State<Gateway>,
    Path(address): Path<Address>,
    Query(query): Query<CursorQuery>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, ApiError> {
    let access = ReadAccess::authorize_account(&address.0)?;
    let last_event_id = headers.get("last-event-id").map(|value| value.as_bytes());
    let request = WatchAccountRequest {
        address: Bytes::copy_from_slice(&address.0),
        cursor: parse_hex("cursor", last_event_id.unwrap_or(query.cursor.as_bytes()))?,
        send_heartbeats: false,
    };
    let permit = gateway.0.limits.subscriptions.acquire_subscription()?;
    let pages = gateway.0.client.watch_account(request).into_stream();
    let events = permit
        .attach(access.limit_stream(pages))
        .map(|page| match page {
            Ok(page) => {
                let page = StatementJson::from(&page);
                Event::default().id(&page.next_cursor).json_data(&page)
            }
            Err(error) => Event::default()
                .event("error")
                .json_data(ApiError::from(error)),
        });
    Ok((
        [UNBUFFERED_HEADER],
        Sse::new(events).keep_alive(KeepAlive::default()),
    ))
}

pub(super) fn parse_hex(name: &str, digits: &[u8]) -> Result<Bytes, ApiError> {
    hex::decode(digits)
        .map(Bytes::from)
        .map_err(|error| ApiError::from_invalid_request(format!("invalid {name}: {error}")))
}

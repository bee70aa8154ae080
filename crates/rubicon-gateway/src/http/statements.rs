//! An account's statement, as pages and as a stream of events.

use axum::{
    Json,
    body::Body,
    extract::State,
    http::{HeaderMap, HeaderName, header::CONTENT_TYPE},
    response::{
        IntoResponse, Sse,
        sse::{Event, KeepAlive},
    },
};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::OptionFuture, stream};
use rubicon_client::{
    ClientError, Code,
    json::StatementJson,
    proto::{GetStatementRequest, WatchAccountRequest},
    statement_text::{encode_csv, list_warnings},
};
use rubicon_types::Address;
use serde::Deserialize;
use utoipa::IntoParams;

use super::{ApiError, Path, Query};
use crate::Gateway;

/// Carries a statement's `gaps` beside its CSV form.
pub(super) const GAPS_HEADER: HeaderName = HeaderName::from_static("rubicon-gaps");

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
    let request = create_request(&address, query)?;
    Ok(Json(
        (&gateway.0.client.get_statement(&request).await?).into(),
    ))
}

/// Returns every page of an account's statement as CSV
#[utoipa::path(get, path = "/v1/accounts/{address}/statement.csv", tag = "accounts", params(("address" = String, Path), StatementQuery), responses(
    (status = 200, description = "All entries outside the master heights in the Rubicon-Gaps header. The response is aborted if a later page fails", content_type = "text/csv", body = String),
    (status = "default", description = "No answer, or the indexer lags", body = ApiError),
))]
pub(super) async fn get_statement_csv(
    State(gateway): State<Gateway>,
    Path(address): Path<Address>,
    Query(query): Query<StatementQuery>,
) -> Result<impl IntoResponse, ApiError> {
    let request = create_request(&address, query)?;
    let permit = gateway.0.limits.subscriptions.acquire_subscription()?;
    let (first_page, next_request) = fetch_page(gateway.clone(), request).await?;
    let later_pages = stream::try_unfold(next_request, move |request| {
        let page = request.map(|request| fetch_page(gateway.clone(), request));
        OptionFuture::from(page).map(Option::transpose)
    });
    let chunks = stream::iter([Ok(encode_csv(&first_page, true))])
        .chain(later_pages.map_ok(|page| encode_csv(&page, false)));
    Ok((
        [(CONTENT_TYPE, "text/csv; charset=utf-8")],
        [(GAPS_HEADER, serde_json::json!(first_page.gaps).to_string())],
        Body::from_stream(permit.attach(chunks.boxed())),
    ))
}

/// Returns one page, and the request for the next. Fails if the indexer lags.
async fn fetch_page(
    gateway: Gateway,
    mut request: GetStatementRequest,
) -> Result<(StatementJson, Option<GetStatementRequest>), ClientError> {
    let page = gateway.0.client.get_statement(&request).await?;
    let json = StatementJson::from(&page);
    if page.is_lagging {
        let message = Vec::from_iter(list_warnings(&json)).join(" ");
        return Err(ClientError::new(Code::Unavailable, message));
    }
    request.cursor = page.next_cursor;
    Ok((json, page.has_more.then_some(request)))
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
    let last_event_id = headers.get("last-event-id").map(|value| value.as_bytes());
    let request = WatchAccountRequest {
        address: Bytes::copy_from_slice(&address.0),
        cursor: parse_hex("cursor", last_event_id.unwrap_or(query.cursor.as_bytes()))?,
        send_heartbeats: false,
    };
    let permit = gateway.0.limits.subscriptions.acquire_subscription()?;
    let pages = gateway.0.client.watch_account(request).into_stream();
    let events = pages.map(|page| match page {
        Ok(page) => {
            let page = StatementJson::from(&page);
            Event::default().id(&page.next_cursor).json_data(&page)
        }
        Err(error) => Event::default()
            .event("error")
            .json_data(ApiError::from(error)),
    });
    // Without the header, nginx holds the events back in its buffer.
    Ok((
        [("x-accel-buffering", "no")],
        Sse::new(permit.attach(events)).keep_alive(KeepAlive::default()),
    ))
}

fn parse_hex(name: &str, digits: &[u8]) -> Result<Bytes, ApiError> {
    hex::decode(digits)
        .map(Bytes::from)
        .map_err(|error| ApiError::from_invalid_request(format!("invalid {name}: {error}")))
}

//! The endpoints under `/v1/accounts`.

use axum::{
    Json,
    extract::State,
    http::HeaderMap,
    response::{
        IntoResponse, Sse,
        sse::{Event, KeepAlive},
    },
};
use bytes::Bytes;
use futures::StreamExt;
use rubicon_client::{
    Proof,
    json::{AccountJson, StatementJson},
    proto::{GetStatementRequest, WatchAccountRequest},
};
use rubicon_types::Address;
use serde::Deserialize;
use utoipa::IntoParams;

use super::{ApiError, Path, Query};
use crate::Gateway;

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
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub(super) struct CursorQuery {
    /// The `next_cursor` of the last page received. A `Last-Event-ID` header overrides it.
    cursor: String,
}

/// Reads an account from the final state
#[utoipa::path(get, path = "/v1/accounts/{address}", tag = "accounts", params(("address" = String, Path)), responses(
    (status = 200, description = "The account, also if it does not exist", body = AccountJson),
    (status = "default", body = ApiError),
))]
pub(super) async fn get_account(
    State(gateway): State<Gateway>,
    Path(address): Path<Address>,
) -> Result<Json<AccountJson>, ApiError> {
    let account = gateway.0.client.get_account(&address, false).await?;
    Ok(Json(AccountJson::new(address, &account)))
}

/// Returns a proof of an account's balance, for `rubicon verify`
#[utoipa::path(get, path = "/v1/accounts/{address}/proof", tag = "accounts", params(("address" = String, Path)), responses(
    (status = 200, description = "The proof", body = Proof),
    (status = "default", body = ApiError),
))]
pub(super) async fn get_balance_proof(
    State(gateway): State<Gateway>,
    Path(address): Path<Address>,
) -> Result<Json<Proof>, ApiError> {
    Ok(Json(gateway.0.client.prove_balance(&address).await?))
}

/// Returns one page of an account's statement
#[utoipa::path(get, path = "/v1/accounts/{address}/statement", tag = "accounts", params(("address" = String, Path), StatementQuery), responses(
    (status = 200, description = "The page", body = StatementJson),
    (status = "default", body = ApiError),
))]
pub(super) async fn get_statement(
    State(gateway): State<Gateway>,
    Path(address): Path<Address>,
    Query(query): Query<StatementQuery>,
) -> Result<Json<StatementJson>, ApiError> {
    let request = GetStatementRequest {
        address: Bytes::copy_from_slice(&address.0),
        cursor: parse_cursor(query.cursor.as_bytes())?,
        limit: query.limit,
        newest_first: query.newest_first,
    };
    Ok(Json(
        (&gateway.0.client.get_statement(&request).await?).into(),
    ))
}

/// Streams an account's statement from a cursor, without gaps
#[utoipa::path(get, path = "/v1/accounts/{address}/events", tag = "accounts", params(("address" = String, Path), CursorQuery), responses(
    (status = 200, description = "Server-sent events, each a page whose cursor is the event id", content_type = "text/event-stream", body = StatementJson),
    (status = "default", body = ApiError),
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
        cursor: parse_cursor(last_event_id.unwrap_or(query.cursor.as_bytes()))?,
    };
    let permit = gateway.0.limits.subscriptions.acquire_permit()?;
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
    Ok(Sse::new(permit.attach(events)).keep_alive(KeepAlive::default()))
}

fn parse_cursor(digits: &[u8]) -> Result<Bytes, ApiError> {
    hex::decode(digits)
        .map(Bytes::from)
        .map_err(|error| ApiError::from_invalid_request(format!("invalid cursor: {error}")))
}

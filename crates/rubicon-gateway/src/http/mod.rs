//! The HTTP/JSON API, its OpenAPI document and the live page.

mod accounts;
mod chain;
mod error;
mod explorer;
mod feed;
mod payments;
mod statements;

use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, FromRequestParts, Request, State},
    http::{
        Method,
        header::{AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER},
    },
    response::{IntoResponse, Response},
    routing::{get, post},
};
use futures::FutureExt;
use rubicon_client::{ClientError, Code};
use tower_http::cors::{AllowOrigin, CorsLayer};
use utoipa::OpenApi;

pub(crate) use self::error::ApiError;
use crate::Gateway;

pub(crate) const SUBMIT_PATH: &str = "/v1/payments";
/// Room for the largest payment with generous white space.
const MAX_BODY_BYTES: usize = 128 << 10;
/// Without it, nginx holds the items of a stream back until its buffer is full.
const UNBUFFERED_HEADER: (&str, &str) = ("x-accel-buffering", "no");

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Rubicon Pay",
        description = "Amounts are decimal strings, addresses are Bech32m, and other bytes are hexadecimal."
    ),
    paths(
        payments::submit_payment,
        payments::get_status,
        payments::get_trace,
        payments::get_receipt,
        accounts::get_balance_proof,
        accounts::get_account,
        statements::get_statement,
        statements::get_statement_csv,
        statements::watch_account,
        feed::watch_feed,
        chain::get_chain,
        chain::get_genesis,
        chain::get_supply,
        chain::get_chain_status,
        chain::get_activity,
        chain::export_blocks,
        chain::check_readiness,
    )
)]
struct Document;

/// Path parameters, rejected with a JSON error.
#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(ApiError))]
struct Path<T>(T);

/// Query parameters, rejected with a JSON error.
#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(ApiError))]
struct Query<T>(T);

/// Serves `POST /v1/payments` without CORS headers.
pub(crate) fn handle_submission(
    gateway: Gateway,
    mut request: Request,
) -> impl Future<Output = Response> {
    DefaultBodyLimit::max(MAX_BODY_BYTES).apply(&mut request);
    payments::submit_payment(State(gateway), request)
}

/// Serves `request` without CORS headers, if it is a `GET /v1/accounts/ADDRESS` without a query.
pub(crate) fn handle_account_read(
    gateway: &Gateway,
    request: &Request,
) -> Option<impl Future<Output = Response> + use<>> {
    let is_plain_get = request.method() == Method::GET && request.uri().query().is_none();
    let path = request.uri().path().strip_prefix("/v1/accounts/");
    let address = path.filter(|_| is_plain_get)?.parse().ok()?;
    let query = Query(Default::default());
    let account = accounts::get_account(State(gateway.clone()), Path(address), query);
    Some(account.map(IntoResponse::into_response))
}

pub(crate) fn create_router(gateway: Gateway) -> Router {
    let origins = gateway.0.config.allowed_origins.clone();
    let cors = CorsLayer::new()
        .allow_origin(AllowOrigin::predicate(move |origin, _| {
            origins
                .iter()
                .any(|allowed| allowed == "*" || allowed == origin)
        }))
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([AUTHORIZATION, CONTENT_TYPE])
        .expose_headers([
            RETRY_AFTER,
            statements::GAPS_HEADER,
            statements::END_TIME_HEADER,
            chain::LAST_HEIGHT_HEADER,
        ]);
    Router::new()
        .merge(explorer::create_router())
        .route("/openapi.json", get(async || Json(Document::openapi())))
        .route("/health", get("ok\n"))
        .route("/ready", get(chain::check_readiness))
        .route(SUBMIT_PATH, post(payments::submit_payment))
        .route("/v1/payments/{id}", get(payments::get_status))
        .route("/v1/payments/{id}/trace", get(payments::get_trace))
        .route("/v1/payments/{id}/receipt", get(payments::get_receipt))
        .route(
            "/v1/accounts/{address}/proof",
            get(accounts::get_balance_proof),
        )
        .route("/v1/accounts/{address}", get(accounts::get_account))
        .route(
            "/v1/accounts/{address}/statement",
            get(statements::get_statement),
        )
        .route(
            "/v1/accounts/{address}/events",
            get(statements::watch_account),
        )
        .route(
            "/v1/accounts/{address}/statement.csv",
            get(statements::get_statement_csv),
        )
        .route(
            "/v1/feed",
            post(feed::watch_feed).layer(DefaultBodyLimit::max(feed::MAX_BODY_BYTES)),
        )
        .route("/v1/chain", get(chain::get_chain))
        .route("/v1/genesis", get(chain::get_genesis))
        .route("/v1/supply", get(chain::get_supply))
        .route("/v1/status", get(chain::get_chain_status))
        .route("/v1/activity", get(chain::get_activity))
        .route("/v1/shards/{shard}/blocks", get(chain::export_blocks))
        .fallback(async || {
            let message = "no such endpoint; see /openapi.json";
            ApiError::from(ClientError::new(Code::NotFound, message))
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(cors)
        .with_state(gateway)
}

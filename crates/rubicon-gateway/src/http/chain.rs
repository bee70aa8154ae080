//! The endpoints about the chain as a whole.

use axum::{
    Json,
    body::Body,
    extract::State,
    http::{HeaderName, Version, header::CONTENT_TYPE},
    response::IntoResponse,
};
use futures::{StreamExt, TryStreamExt, stream};
use rubicon_client::{
    Client, ClientError, Code,
    json::{Amount, BlockJson, ChainStatusJson, SupplyJson},
    proto::{ExportBlocksRequest, ExportedBlock},
};
use rubicon_listener::produce_in_task;
use rubicon_types::{Hash, MoneyConfig};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use utoipa::{IntoParams, ToSchema};

use super::{ApiError, Path, Query, UNBUFFERED_HEADER, accounts::StateQuery};
use crate::{Gateway, activity::Sample};

/// Converting a large block takes a core for a noticeable time, so few do so at once.
static CONVERSION_PERMITS: Semaphore = Semaphore::const_new(2);

/// The height of an export's last block, by which a reader can tell that it has every line.
pub(super) const LAST_HEIGHT_HEADER: HeaderName = HeaderName::from_static("rubicon-last-height");

/// What a client needs in order to sign.
#[derive(Serialize, ToSchema)]
pub(super) struct ChainJson {
    #[schema(value_type = String)]
    chain_id: Hash,
    name: String,
    shard_count: u8,
    /// The version of the rules in force.
    protocol_version: u32,
    /// The fee per transfer.
    fee: Amount,
    /// `issuer` (`address`, `genesis_supply`), `fee_account` and `currency` (`code`, `decimals`). Each may be null.
    #[schema(value_type = Object)]
    money: MoneyConfig,
    /// How far `expires_at_ms` may be ahead of chain time.
    max_payment_lifetime_ms: u64,
    /// How long collators know outcomes by id. Older ones come from the indexer.
    outcome_window_ms: u64,
    /// The master block after which these were the rules; 0 until the gateway has seen one.
    master_height: u64,
    /// The time of that block, in Unix milliseconds.
    chain_time_ms: u64,
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub(super) struct ExportQuery {
    /// The first height; 1 by default.
    from: u64,
    /// The last height.
    to: Option<u64>,
    /// Whether to keep sending new blocks.
    follow: bool,
    /// Whether to leave out `position` and `groups`.
    headers_only: bool,
}

/// Returns the chain id and the rules for payments
#[utoipa::path(get, path = "/v1/chain", tag = "chain", responses((status = 200, description = "The parameters", body = ChainJson)))]
pub(super) async fn get_chain(State(gateway): State<Gateway>) -> Json<ChainJson> {
    let client = &gateway.0.client;
    let summary = client.watch_routing().borrow().clone().unwrap_or_default();
    let config = client.get_revised_config();
    Json(ChainJson {
        chain_id: *client.chain_id(),
        name: client.genesis().name.clone(),
        shard_count: client.shard_count(),
        protocol_version: config.protocol_version,
        fee: Amount(config.fee),
        money: config.money,
        max_payment_lifetime_ms: config.max_payment_lifetime_ms,
        outcome_window_ms: client.chain_info().outcome_window_ms,
        master_height: summary.master_height,
        chain_time_ms: summary.time_ms,
    })
}

/// Returns how much money exists
#[utoipa::path(get, path = "/v1/supply", tag = "chain", params(StateQuery), responses(
    (status = 200, description = "The supply. The issuer's balance proof shows it", body = SupplyJson),
    (status = "default", description = "No answer", body = ApiError),
))]
pub(super) async fn get_supply(
    State(gateway): State<Gateway>,
    Query(query): Query<StateQuery>,
) -> Result<Json<SupplyJson>, ApiError> {
    let client = gateway.0.client.allow_stale(query.allow_stale);
    Ok(Json(client.get_supply().await?))
}

/// Returns the genesis file
#[utoipa::path(get, path = "/v1/genesis", tag = "chain", responses((status = 200, description = "The file", body = Object)))]
pub(super) async fn get_genesis(State(gateway): State<Gateway>) -> impl IntoResponse {
    let genesis = gateway.0.client.chain_info().genesis_json.clone();
    ([(CONTENT_TYPE, "application/json")], genesis)
}

/// Returns each shard's height, owner and backlog
#[utoipa::path(get, path = "/v1/status", tag = "chain", responses(
    (status = 200, description = "The newest final master state", body = ChainStatusJson),
    (status = "default", description = "No answer", body = ApiError),
))]
pub(super) async fn get_chain_status(
    State(gateway): State<Gateway>,
) -> Result<Json<ChainStatusJson>, ApiError> {
    let client = &gateway.0.client;
    let indexers = client.get_indexer_statuses().await?;
    let summary = client.get_summary().await?;
    Ok(Json(ChainStatusJson::new(
        client,
        &summary,
        &indexers,
        client.get_time_ms(),
    )))
}

/// Returns the rates and finality times of the last five minutes
#[utoipa::path(get, path = "/v1/activity", tag = "chain", responses((status = 200, description = "The samples, oldest first", body = Vec<Sample>)))]
pub(super) async fn get_activity(State(gateway): State<Gateway>) -> Json<Vec<Sample>> {
    Json(gateway.0.activity.list_samples())
}

/// Succeeds while the gateway sees the chain advance
#[utoipa::path(get, path = "/ready", tag = "chain", responses((status = 200, description = "Ready"), (status = 503, description = "Not ready", body = ApiError)))]
pub(super) async fn check_readiness(
    State(gateway): State<Gateway>,
) -> Result<&'static str, ApiError> {
    (gateway.check_readiness()).map_err(|reason| ClientError::new(Code::Unavailable, reason))?;
    Ok("ready\n")
}

/// Streams a shard's final blocks as JSON Lines, without gaps
#[utoipa::path(get, path = "/v1/shards/{shard}/blocks", tag = "chain", params(("shard" = u32, Path), ExportQuery), responses(
    (status = 200, description = "One block per line, up to the Rubicon-Last-Height header. A failure aborts the response; resume by height", content_type = "application/jsonl", body = BlockJson),
    (status = "default", description = "No answer", body = ApiError),
))]
pub(super) async fn export_blocks(
    State(gateway): State<Gateway>,
    Path(shard): Path<u32>,
    Query(query): Query<ExportQuery>,
    version: Version,
) -> Result<impl IntoResponse, ApiError> {
    let client = gateway.0.client.clone();
    let mut to_height = query.to;
    if !query.follow {
        let end = client.resolve_export_end(client.parse_shard(shard)?, to_height);
        to_height = Some(end.await?);
    }
    let request = ExportBlocksRequest {
        shard,
        from_height: query.from,
        to_height,
        follow: query.follow,
        headers_only: query.headers_only,
        ..ExportBlocksRequest::default()
    };
    let mut blocks = gateway.open_export(request)?;
    // An early failure, such as a pruned height, can still set the status code. A follower above
    // the newest block gets its response at once, and so does not count as waiting for an answer.
    let first_block = match query.follow && is_above_tip(&client, shard, query.from) {
        true => None,
        false => blocks.try_next().await?,
    };
    let lines = stream::iter(first_block.map(Ok))
        .chain(blocks)
        .and_then(move |block| convert_block(client.clone(), block));
    // HTTP/1.0, which proxies use, ends an aborted body like a complete one.
    let lines = lines.scan(false, move |has_failed, line| {
        let is_ended = std::mem::replace(has_failed, line.is_err());
        let line = line.or_else(|error| match version {
            Version::HTTP_10 => Ok(encode_line(&ApiError::from(error))),
            _ => Err(error),
        });
        std::future::ready((!is_ended).then_some(line))
    });
    Ok((
        [(CONTENT_TYPE, "application/jsonl")],
        query.follow.then_some([UNBUFFERED_HEADER]),
        to_height.map(|height| [(LAST_HEIGHT_HEADER, height)]),
        Body::from_stream(produce_in_task(lines)),
    ))
}

fn is_above_tip(client: &Client, shard: u32, height: u64) -> bool {
    let summary = client.watch_routing().borrow().clone();
    (summary.as_ref())
        .and_then(|summary| summary.shards.get(shard as usize))
        .is_some_and(|shard| height > shard.height)
}

pub(super) fn encode_line(value: &impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(value).expect("the value has only string keys");
    line.push(b'\n');
    line
}

async fn convert_block(client: Client, block: ExportedBlock) -> Result<Vec<u8>, ClientError> {
    let permit = CONVERSION_PERMITS.acquire().await;
    let conversion = tokio::task::spawn_blocking(move || {
        let json = BlockJson::new(client.chain_id(), client.shard_count(), &block)?;
        let line = encode_line(&json);
        drop(permit);
        Ok(line)
    });
    conversion
        .await
        .map_err(|error| ClientError::new(Code::Internal, error.to_string()))?
}

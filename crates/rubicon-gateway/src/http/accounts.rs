//! The endpoints under `/v1/accounts`.

use axum::{Json, extract::State};
use rubicon_client::{Proof, json::AccountJson};
use rubicon_listener::ReadAccess;
use rubicon_types::Address;

use super::{ApiError, Path, Query};
use crate::Gateway;

/// Refuses a parameter such as `height`, since the answer is always about the newest block.
#[derive(Default, serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub(super) struct StateQuery {
    /// Whether to accept a state that is over 30 s old by the gateway's clock.
    pub allow_stale: bool,
}

/// Reads an account from the final state
#[utoipa::path(get, path = "/v1/accounts/{address}", tag = "accounts", params(("address" = String, Path), StateQuery), responses(
    (status = 200, description = "The account, also if it does not exist", body = AccountJson),
    (status = "default", description = "No answer", body = ApiError),
))]
pub(super) async fn get_account(
    State(gateway): State<Gateway>,
    Path(address): Path<Address>,
    Query(query): Query<StateQuery>,
) -> Result<Json<AccountJson>, ApiError> {
    ReadAccess::authorize_account(&address.0)?;
    let client = gateway.0.client.allow_stale(query.allow_stale);
    let account = client.get_account(&address).await?;
    Ok(Json(AccountJson::new(address, &account)))
}

/// Returns a proof of an account's balance, for `rubicon verify`
#[utoipa::path(get, path = "/v1/accounts/{address}/proof", tag = "accounts", params(("address" = String, Path), StateQuery), responses(
    (status = 200, description = "The proof", body = Proof),
    (status = "default", description = "No answer", body = ApiError),
))]
pub(super) async fn get_balance_proof(
    State(gateway): State<Gateway>,
    Path(address): Path<Address>,
    Query(query): Query<StateQuery>,
) -> Result<Json<Proof>, ApiError> {
    ReadAccess::authorize_account(&address.0)?;
    let client = gateway.0.client.allow_stale(query.allow_stale);
    Ok(Json(client.prove_balance(&address).await?))
}

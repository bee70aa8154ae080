//! The endpoints under `/v1/payments`.

use axum::{
    Json,
    extract::{FromRequest, Request, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use rubicon_client::{
    Proof,
    json::{PaymentJson, ResultJson, TraceJson},
    proto::{GetTraceRequest, PaymentLocator, PaymentResult, PaymentStatus, Reason, WaitLevel},
};
use rubicon_ledger::SignedPayment;
use rubicon_listener::ReadAccess;
use rubicon_types::{Address, Hash};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{ApiError, Path, Query, error::create_response};
use crate::Gateway;

#[derive(Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Wait {
    #[default]
    Settled,
    Debited,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct SubmitQuery {
    /// How far a successful payment must get before the response.
    #[serde(default)]
    #[param(inline)]
    wait: Wait,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct SenderQuery {
    /// The payment's sender. With it, only one shard has to be asked.
    #[param(value_type = Option<String>)]
    from: Option<Address>,
}

/// Submits a signed payment and waits for its result
///
/// Resending the same body is always safe, and returns the original result.
#[utoipa::path(post, path = "/v1/payments", tag = "payments", params(SubmitQuery), request_body = PaymentJson, responses(
    (status = 200, description = "Reached the wait level", body = ResultJson),
    (status = 400, description = "Refused; a resend cannot help", body = ResultJson),
    (status = 409, description = "Refused; resend after `retry_after_ms`", body = ResultJson),
    (status = 410, description = "The outcome is older than the servers remember", body = ResultJson),
    (status = 413, description = "Refused; the body exceeds 128 KiB", body = ResultJson),
    (status = 422, description = "Final, and not paid in full: bounced, failed, expired or superseded", body = ResultJson),
    (status = 429, description = "Refused for load; resend after `retry_after_ms`", body = ResultJson),
    (status = 504, description = "No proved result reached the wait level in time; resend", body = ResultJson),
    (status = "default", description = "No answer", body = ApiError),
))]
pub(super) fn submit_payment(
    State(gateway): State<Gateway>,
    request: Request,
) -> impl Future<Output = Response> {
    // Boxed, so that its state is freed before the payment waits.
    let submission = Box::pin(read_submission(*gateway.0.client.chain_id(), request));
    async move {
        let (payment, wait_level) = match submission.await {
            Ok(submission) => submission,
            Err(refusal) => return *refusal,
        };
        let result = gateway.submit_payment(&payment, wait_level).await;
        let (status, mut body) = (
            select_status_code(&result, wait_level),
            ResultJson::new(&result, &payment.action()),
        );
        if status == StatusCode::GATEWAY_TIMEOUT {
            body.retry_after_ms = Some(0);
        }
        create_response(status, body.retry_after_ms, &body)
    }
}

async fn read_submission(
    chain_id: Hash,
    request: Request,
) -> Result<(SignedPayment, WaitLevel), Box<Response>> {
    let query = axum::extract::Query::<SubmitQuery>::try_from_uri(request.uri())
        .map_err(|rejection| ApiError::from(rejection).into_response())?;
    let wait_level = match query.wait {
        Wait::Settled => WaitLevel::Settled,
        Wait::Debited => WaitLevel::Debited,
    };
    let (status, parsed) = match Bytes::from_request(request, &()).await {
        Ok(body) => (StatusCode::BAD_REQUEST, parse_payment(&chain_id, &body)),
        Err(rejection) => (
            rejection.status(),
            Err((Reason::Malformed, rejection.body_text())),
        ),
    };
    let payment = parsed.map_err(|(reason, message)| {
        let refusal = ResultJson {
            message,
            ..ResultJson::from(&PaymentResult::from_refusal(reason))
        };
        create_response(status, None, &refusal)
    })?;
    Ok((payment, wait_level))
}

fn parse_payment(chain_id: &Hash, body: &[u8]) -> Result<SignedPayment, (Reason, String)> {
    let json: PaymentJson =
        serde_json::from_slice(body).map_err(|error| (Reason::Malformed, error.to_string()))?;
    if json.chain_id != *chain_id {
        let message = format!("chain_id is {}; this chain is {chain_id}", json.chain_id);
        return Err((Reason::WrongChain, message));
    }
    let payment = json
        .to_payment()
        .map_err(|error| (Reason::Malformed, error.0))?;
    match json.id {
        Some(id) if id != *payment.id() => {
            let message = format!("id is {id}, but the signed fields hash to {}", payment.id());
            Err((Reason::BadSignature, message))
        }
        _ => Ok(payment),
    }
}

fn select_status_code(result: &PaymentResult, wait_level: WaitLevel) -> StatusCode {
    match result.status() {
        PaymentStatus::Settled => StatusCode::OK,
        PaymentStatus::Debited if wait_level == WaitLevel::Debited => StatusCode::OK,
        PaymentStatus::Debited | PaymentStatus::Pending | PaymentStatus::Unknown => {
            StatusCode::GATEWAY_TIMEOUT
        }
        PaymentStatus::Bounced
        | PaymentStatus::Failed
        | PaymentStatus::Expired
        | PaymentStatus::Superseded => StatusCode::UNPROCESSABLE_ENTITY,
        PaymentStatus::Pruned => StatusCode::GONE,
        PaymentStatus::Refused => match result.reason() {
            Reason::DestinationCongested | Reason::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Reason::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            _ if result.is_retryable_refusal() => StatusCode::CONFLICT,
            _ => StatusCode::BAD_REQUEST,
        },
    }
}

/// What is known about a payment, with its fields.
#[derive(Serialize, ToSchema)]
pub(super) struct StatusJson {
    #[serde(flatten)]
    result: ResultJson,
    /// The payment, without its signatures. Absent unless a block has it, or it was recently
    /// submitted to this gateway outside a stream.
    #[serde(skip_serializing_if = "Option::is_none")]
    payment: Option<PaymentJson>,
    /// With the status `unknown`: the reason for which its last submission to this gateway was refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    last_refusal: Option<String>,
}

/// Returns what is known about a payment now
#[utoipa::path(get, path = "/v1/payments/{id}", tag = "payments", params(("id" = String, Path), SenderQuery), responses(
    (status = 200, description = "The status, which may be `unknown`", body = StatusJson),
    (status = "default", description = "No answer", body = ApiError),
))]
pub(super) async fn get_status(
    State(gateway): State<Gateway>,
    Path(id): Path<Hash>,
    Query(query): Query<SenderQuery>,
) -> Result<Json<StatusJson>, ApiError> {
    let client = &gateway.0.client;
    let decode_payment = |bytes| SignedPayment::decode(client.chain_id(), bytes).ok();
    let submitted_bytes = gateway.0.unexecuted.lock_stripe(&id).get_payment(&id);
    let submitted = submitted_bytes.and_then(decode_payment);
    let locator = match &submitted {
        Some(payment) => PaymentLocator::from_payment(payment),
        None => PaymentLocator::from_id(&id, query.from.as_ref()),
    };
    let (result, payment) = gateway.read_status(&locator).await?;
    let refusal = gateway.0.unexecuted.lock_stripe(&id).get_refusal(&id);
    Ok(Json(StatusJson {
        last_refusal: (refusal.filter(|_| result.status() == PaymentStatus::Unknown))
            .map(|reason| reason.to_name()),
        result: match &payment {
            Some(payment) => ResultJson::new(&result, &payment.action()),
            None => ResultJson::from(&result),
        },
        payment: payment.map(|payment| describe_unsigned(client.chain_id(), &payment)),
    }))
}

/// With the signatures, anyone who knows the id could submit a payment that was refused.
fn describe_unsigned(chain_id: &Hash, payment: &SignedPayment) -> PaymentJson {
    let mut json = PaymentJson::new(chain_id, payment);
    json.signature = None;
    for signer in &mut json.signers {
        signer.signature = None;
    }
    json
}

/// Follows a payment through every credit, forward and bounce
#[utoipa::path(get, path = "/v1/payments/{id}/trace", tag = "payments", params(("id" = String, Path)), responses(
    (status = 200, description = "The trace so far", body = TraceJson),
    (status = "default", description = "No answer", body = ApiError),
))]
pub(super) async fn get_trace(
    State(gateway): State<Gateway>,
    Path(id): Path<Hash>,
) -> Result<Json<TraceJson>, ApiError> {
    let request = GetTraceRequest {
        id: Bytes::copy_from_slice(&id.0),
        ..Default::default()
    };
    let access = ReadAccess::authenticate_caller()?;
    let trace = gateway.0.client.get_trace(&request).await?;
    Ok(Json((&access.filter_trace(trace)?).into()))
}

/// Returns a proof of a payment's result, for `rubicon verify`
#[utoipa::path(get, path = "/v1/payments/{id}/receipt", tag = "payments", params(("id" = String, Path), SenderQuery), responses(
    (status = 200, description = "The proof", body = Proof),
    (status = "default", description = "No answer", body = ApiError),
))]
pub(super) async fn get_receipt(
    State(gateway): State<Gateway>,
    Path(id): Path<Hash>,
    Query(query): Query<SenderQuery>,
) -> Result<Json<Proof>, ApiError> {
    let locator = PaymentLocator::from_id(&id, query.from.as_ref());
    let receipt = gateway.read_receipt(&locator).await?;
    let proof = gateway.0.client.verifier().verify_receipt(&receipt);
    Ok(Json(proof.map_err(rubicon_client::ClientError::from)?))
}

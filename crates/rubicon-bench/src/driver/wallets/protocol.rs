//! A wallet's requests and responses, as JSON or gRPC.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use http::{Request, Response, StatusCode, header::CONTENT_TYPE};
use prost::Message;
use rubicon_client::Code;
use rubicon_client::json::PaymentJson;
use rubicon_client::proto::{
    GetAccountRequest, GetAccountResponse, PaymentResult, PaymentStatus, Reason,
    SubmitPaymentRequest,
};
use rubicon_ledger::SignedPayment;
use rubicon_types::{Address, Hash};
use serde::Deserialize;

/// A compression flag and a big-endian length.
const GRPC_HEADER_BYTES: usize = 5;

/// How wallets reach a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum WalletProtocol {
    /// JSON over HTTP/1.1, on which a connection carries one request at a time.
    Http1,
    /// JSON over HTTP/2.
    Http2,
    /// `SubmitPayment` calls.
    Grpc,
}

/// The fields of a result or an error that the benchmark records.
#[derive(Deserialize)]
struct AnswerJson<'a> {
    status: Option<&'a str>,
    reason: Option<&'a str>,
}

impl WalletProtocol {
    pub(super) fn create_submission(
        self,
        chain_id: &Hash,
        payment: &SignedPayment,
    ) -> Request<Bytes> {
        if self == Self::Grpc {
            let message = SubmitPaymentRequest {
                payment: payment.as_bytes().clone(),
                ..SubmitPaymentRequest::default()
            };
            return create_grpc_request("/rubicon.v1.Rubicon/SubmitPayment", &message);
        }
        let body = serde_json::to_vec(&PaymentJson::new(chain_id, payment));
        (Request::post("/v1/payments").header(CONTENT_TYPE, "application/json"))
            .body(body.expect("a payment has only string keys").into())
            .expect("the head is constant")
    }

    pub(super) fn create_read(self, address: &Address) -> Request<Bytes> {
        if self == Self::Grpc {
            let message = GetAccountRequest {
                address: Bytes::copy_from_slice(&address.0),
                ..GetAccountRequest::default()
            };
            return create_grpc_request("/rubicon.v1.Rubicon/GetAccount", &message);
        }
        (Request::get(format!("/v1/accounts/{address}")).body(Bytes::new()))
            .expect("an address is a path segment")
    }

    /// A request that exceeded a limit of the gateway counts as refused for load.
    pub(super) fn parse_result(self, response: &Response<Bytes>) -> Result<PaymentResult> {
        let overloaded = PaymentResult::from_refusal(Reason::Overloaded);
        if self == Self::Grpc {
            return match get_grpc_code(response) {
                Code::ResourceExhausted => Ok(overloaded),
                _ => decode_grpc_response(response),
            };
        }
        let answer: AnswerJson = serde_json::from_slice(response.body())?;
        let Some(status) = answer.status else {
            ensure!(
                response.status() == StatusCode::TOO_MANY_REQUESTS,
                "a submission got {response:?}"
            );
            return Ok(overloaded);
        };
        let status = format!("PAYMENT_STATUS_{}", status.to_uppercase());
        let reason = format!("REASON_{}", answer.reason.unwrap_or("none").to_uppercase());
        match (
            PaymentStatus::from_str_name(&status),
            Reason::from_str_name(&reason),
        ) {
            (Some(status), Some(reason)) => Ok(PaymentResult {
                status: status.into(),
                reason: reason.into(),
                ..PaymentResult::default()
            }),
            _ => bail!("a submission got the unknown {status} or {reason}"),
        }
    }

    /// Fails unless `response` is an account.
    pub(super) fn check_account(self, response: &Response<Bytes>) -> Result<()> {
        if self == Self::Grpc {
            return decode_grpc_response::<GetAccountResponse>(response).map(drop);
        }
        ensure!(
            response.status() == StatusCode::OK,
            "a read got {response:?}"
        );
        Ok(())
    }
}

fn create_grpc_request(path: &'static str, message: &impl Message) -> Request<Bytes> {
    let length = (message.encoded_len() as u32).to_be_bytes();
    let body = [&[0][..], &length, &message.encode_to_vec()].concat();
    (Request::post(path).header(CONTENT_TYPE, "application/grpc"))
        .header("te", "trailers")
        .body(body.into())
        .expect("the head is constant")
}

fn get_grpc_code(response: &Response<Bytes>) -> Code {
    (response.headers().get("grpc-status"))
        .map_or(Code::Unknown, |value| Code::from_bytes(value.as_bytes()))
}

fn decode_grpc_response<T: Message + Default>(response: &Response<Bytes>) -> Result<T> {
    let message = (response.body().get(GRPC_HEADER_BYTES..))
        .filter(|_| get_grpc_code(response) == Code::Ok)
        .with_context(|| format!("a call got {response:?}"))?;
    Ok(T::decode(message)?)
}

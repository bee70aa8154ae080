//! Payment results in JSON.

use rubicon_ledger::Action;
use serde::Serialize;
use utoipa::ToSchema;

use super::Amount;
use crate::proto::{PaymentResult, PaymentStatus, Reason};

/// What is known about a payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct ResultJson {
    /// The payment id. Absent if the request was not a payment of this chain.
    #[serde(skip_serializing_if = "String::is_empty")]
    #[schema(required = false)]
    pub id: String,
    /// Final: `settled`, `bounced`, `debited` (becomes one of those), `failed`, `expired`, `superseded`.
    /// Not final: `pending`, `refused`, `unknown`, `pruned`.
    pub status: String,
    /// Whether the amounts left the sender. `false` means that they never will, so a replacement
    /// is safe. `null` means not decided: resend the same payment, never a replacement.
    #[schema(required)]
    pub is_debited: Option<bool>,
    /// With `bounced`: the indexes of the transfers that were returned, from 0. The others are settled.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(required = false)]
    pub bounced_transfers: Vec<u32>,
    /// With `settled`, for a debit under protocol version 1: a credit may have bounced.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub is_credit_unproved: bool,
    /// The fee that an executed payment was charged. Absent under protocol version 1, which cannot prove it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fee: Option<Amount>,
    /// With `superseded`: the payment that took or skipped the sequence number. It may be the same
    /// transfer with other signers or another `max_fee`.
    #[serde(skip_serializing_if = "String::is_empty")]
    #[schema(required = false)]
    pub superseding_id: String,
    /// Why the payment is refused, failed or unknown.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// The status and reason in words.
    pub message: String,
    /// Present if resending the same payment can help: the delay before doing so.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u32>,
    /// The sender's shard.
    pub shard: u32,
    /// The block of `shard` that executed the payment or rules it out; 0 unless the status is final.
    pub height: u64,
    /// The master block that made `height` final.
    pub master_height: u64,
    /// A master height at which every credit was final.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub settled_master_height: Option<u64>,
}

impl ResultJson {
    /// Describes the result of a payment with `action`, which makes `message` specific.
    pub fn new(result: &PaymentResult, action: &Action) -> Self {
        let mut json = Self::from(result);
        if let Some(message) = describe_execution(result, action) {
            json.message = message.to_owned();
        }
        json
    }
}

impl From<&PaymentResult> for ResultJson {
    fn from(result: &PaymentResult) -> Self {
        let (status, reason) = (result.status(), result.reason());
        Self {
            id: const_hex::encode(&result.id),
            status: status.to_name(),
            is_debited: status.is_final().then_some(status.is_debited()),
            bounced_transfers: result.bounced_transfers.clone(),
            is_credit_unproved: result.is_credit_unproved,
            fee: get_proved_fee(result),
            superseding_id: const_hex::encode(&result.superseding_id),
            reason: (reason != Reason::None).then(|| reason.to_name()),
            message: describe_reason(reason)
                .unwrap_or(describe_status(result))
                .to_owned(),
            retry_after_ms: result
                .is_retryable_refusal()
                .then_some(result.retry_after_ms),
            shard: result.shard,
            height: result.height,
            master_height: result.master_height,
            settled_master_height: matches!(
                status,
                PaymentStatus::Settled | PaymentStatus::Bounced
            )
            .then_some(result.settled_master_height),
        }
    }
}

/// A leaf of protocol version 1 has neither a fee nor a logical time.
fn get_proved_fee(result: &PaymentResult) -> Option<Amount> {
    (result.status().is_executed() && result.logical_time != 0).then_some(Amount(result.fee))
}

fn describe_execution(result: &PaymentResult, action: &Action) -> Option<&'static str> {
    let fee_failure = "the available balance is below the fee";
    let (success, failure) = match action {
        Action::Transfers(_) | Action::GrantedTransfers { .. } | Action::Refund { .. } => (
            "the debit is final, and every recipient took its amount",
            "the available balance is below the amounts plus the fee",
        ),
        Action::Mint(_) => (
            "the money was created, and the recipient took it",
            "the sender may not mint: it is not the issuer, or the supply would reach 2^64 smallest units",
        ),
        Action::Burn(_) => (
            "the money was destroyed",
            "the sender may not burn: it is not the issuer, or its balance is below the amount",
        ),
        Action::Close => (
            "the account was closed, so later credits bounce",
            fee_failure,
        ),
        Action::SetForwarding { .. } => ("the forwarding rule was changed", fee_failure),
        Action::SetKeys(_) => ("the account's keys were replaced", fee_failure),
        Action::Authorize(_) => (
            "the amount is held for the payee",
            "the available balance is below the amount plus the fees",
        ),
        Action::Capture { .. } => (
            "the payee took the amount, and the rest of the hold was released",
            "a seizure has left less than the amount, and the hold has ended",
        ),
        Action::Void { .. } => ("the hold was released", fee_failure),
        Action::Grant(_) => ("the key may pay up to the limit", fee_failure),
        Action::Revoke { .. } => ("the grant has ended", fee_failure),
        Action::Freeze => ("the account is frozen", fee_failure),
        Action::Unfreeze => ("the account is not frozen", fee_failure),
        Action::Seize(_) => (
            "the amount was seized, and the recipient took it",
            "the balance is below the amount",
        ),
    };
    match (result.status(), result.reason()) {
        (PaymentStatus::Settled, _) if !result.is_credit_unproved => Some(success),
        (PaymentStatus::Failed, Reason::InsufficientFunds) => Some(failure),
        _ => None,
    }
}

fn describe_status(result: &PaymentResult) -> &'static str {
    match result.status() {
        PaymentStatus::Unknown => "no result is known; the payment may still execute",
        PaymentStatus::Pending => {
            "received by the shard's owner, which may still execute or refuse it"
        }
        PaymentStatus::Debited => "the debit is final, and the credits will follow",
        PaymentStatus::Settled if result.is_credit_unproved => {
            "an indexer reports that every credit arrived, which protocol version 1 cannot prove"
        }
        PaymentStatus::Settled => "the payment is final, and its transfers, if any, have arrived",
        PaymentStatus::Bounced => {
            "a recipient's account is closed, its address is no public key, or the amount is too small to open it; that amount returns to the sender"
        }
        PaymentStatus::Failed => "executed without moving the amounts",
        PaymentStatus::Expired => "expires_at_ms passed before the payment was executed",
        PaymentStatus::Superseded => "the sequence number went to another payment or was skipped",
        PaymentStatus::Refused => "this copy was not accepted",
        PaymentStatus::Pruned => {
            "history unavailable: the result is older than the blocks that the servers keep"
        }
    }
}

fn describe_reason(reason: Reason) -> Option<&'static str> {
    Some(match reason {
        Reason::None => return None,
        Reason::Malformed => "the payment is not well formed",
        Reason::WrongChain => "chain_id names another chain",
        Reason::WrongShard => "the sender belongs to another shard",
        Reason::SequenceTooHigh => "with allow_gaps, sequence must be below 2^63",
        Reason::UnsafeAddress => {
            "a recipient or the forwarding target is a key of small order, so anyone could take the money"
        }
        Reason::BadSignature => {
            "a signature does not match the signed fields, or the signers are not enough of the sender's current keys"
        }
        Reason::UnknownSender => "the sender's account does not exist",
        Reason::LifetimeTooLong => "expires_at_ms is more than max_payment_lifetime_ms ahead",
        Reason::Expiring => {
            "expires_at_ms is before the next block, but has not passed in final chain time"
        }
        Reason::SequenceGap => "sequence is above the sender's next, and allow_gaps is not set",
        Reason::SequencePending => "another payment with this or a higher sequence is pending",
        Reason::DestinationCongested => "a recipient has a backlog of credits",
        Reason::Overloaded => "the sender's shard is at capacity",
        Reason::Unavailable => "no evidence of the payment's result arrived in time",
        Reason::HistoryUnavailable => {
            "history unavailable: no recent block has the payment, and no indexer answered"
        }
        Reason::InsufficientFunds => {
            "the available balance is below the amounts plus the fee, or the sender may not mint or burn the amount"
        }
        Reason::Dropped => {
            "a recovery dropped this payment or one that it resembles, and it could now pay twice; it is void once it has expired"
        }
        Reason::FeeTooHigh => {
            "the chain's fee exceeds the payment's max_fee, or, if it has none, ten times the lowest fee of the last 24 hours"
        }
        Reason::NotPermitted => {
            "the hold or grant has ended or is unknown, or it does not cover the recipient or the amount"
        }
        Reason::AccountFrozen => {
            "the account is frozen; if it is unfrozen before expires_at_ms, the payment can still execute"
        }
        Reason::HoldExpired => "the hold had expired, so nothing was captured",
        Reason::LimitExceeded => {
            "the amounts plus the fee exceed what is left of the grant's limit in this period"
        }
        Reason::TooManyHolds => "the account has 64 unexpired holds, which is the limit",
        Reason::TooManyGrants => "the account has 32 active grants, which is the limit",
        Reason::NoActiveGrant => "the key has no active grant",
        Reason::NotFrozen => "only a frozen account can be seized from",
        Reason::SenderClosed => "the sender's account is closed",
        Reason::InvalidOperation => "the action is not allowed on this account",
    })
}

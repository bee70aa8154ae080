//! Holds, refunds, grants and freezes in JSON.

use rubicon_ledger::{Account, Freeze, Grant, GrantTerms, Hold, HoldTerms, KeySet};
use rubicon_types::{Address, Hash};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Amount, KeySetJson, format_reference};

/// Reserves an amount for a payee. The payment's id names the hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AuthorizeJson {
    /// The payee.
    #[schema(value_type = String)]
    pub to: Address,
    /// At least 1.
    pub amount: Amount,
    /// 1 to 2,678,400, which is 31 days.
    pub duration_s: u32,
    /// The keys that capture or void, usually the payee's `key_set`. Without them, that is the address `to`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capture_keys: Option<KeySetJson>,
}

impl From<HoldTerms> for AuthorizeJson {
    fn from(terms: HoldTerms) -> Self {
        Self {
            to: terms.payee,
            amount: Amount(terms.amount),
            duration_s: terms.duration_s,
            capture_keys: terms.capture_keys.map(KeySetJson::from),
        }
    }
}

impl From<&AuthorizeJson> for HoldTerms {
    fn from(json: &AuthorizeJson) -> Self {
        Self {
            payee: json.to,
            amount: json.amount.0,
            duration_s: json.duration_s,
            capture_keys: json.capture_keys.as_ref().map(KeySet::from),
        }
    }
}

/// Takes up to the amount of a hold, and ends it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CaptureJson {
    /// The id of the authorization.
    #[schema(value_type = String)]
    pub hold_id: Hash,
    /// The hold's payee.
    #[schema(value_type = String)]
    pub to: Address,
    /// From 1 to the hold's amount.
    pub amount: Amount,
}

/// Ends a hold without a payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VoidJson {
    /// The id of the authorization.
    #[schema(value_type = String)]
    pub hold_id: Hash,
}

/// A transfer that names the payment which it returns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RefundJson {
    /// The returned payment or capture.
    #[schema(value_type = String)]
    pub payment_id: Hash,
    /// The account to credit.
    #[schema(value_type = String)]
    pub to: Address,
    /// At least 1.
    pub amount: Amount,
}

/// What a granted key may pay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GrantTermsJson {
    /// The address of the key.
    #[schema(value_type = String)]
    pub key: Address,
    /// The most that it can take in one period, fees included. At least 1.
    pub limit: Amount,
    /// The length of a period, at least 1.
    pub period_s: u32,
    /// The only account that it may pay.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub to: Option<Address>,
    /// The last chain time at which it may pay, in Unix milliseconds, below 2^53.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at_ms: Option<u64>,
}

impl From<GrantTerms> for GrantTermsJson {
    fn from(terms: GrantTerms) -> Self {
        Self {
            key: terms.key,
            limit: Amount(terms.limit),
            period_s: terms.period_s,
            to: terms.payee,
            expires_at_ms: terms.expires_at_ms,
        }
    }
}

impl From<&GrantTermsJson> for GrantTerms {
    fn from(json: &GrantTermsJson) -> Self {
        Self {
            key: json.key,
            limit: json.limit.0,
            period_s: json.period_s,
            payee: json.to,
            expires_at_ms: json.expires_at_ms,
        }
    }
}

/// Ends the grant of a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevokeJson {
    /// The address of the key.
    #[schema(value_type = String)]
    pub key: Address,
}

/// A hold that has neither ended nor expired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct HoldJson {
    /// The id of its authorization.
    #[schema(value_type = String)]
    pub id: Hash,
    /// The payee.
    #[schema(value_type = String)]
    pub to: Address,
    /// The reserved amount.
    pub amount: Amount,
    /// The last chain time at which it can be captured, in Unix milliseconds.
    pub expires_at_ms: u64,
    /// The keys that capture or void it.
    pub capture_keys: KeySetJson,
}

impl HoldJson {
    pub(super) fn new(account: &Account, hold: &Hold) -> Option<Self> {
        Some(Self {
            id: hold.id,
            to: hold.payee,
            amount: Amount(hold.amount),
            expires_at_ms: hold.expires_at_ms,
            capture_keys: account.find_capture_keys(&hold.id)?.into(),
        })
    }
}

/// An active grant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct GrantJson {
    /// The `grant_id` of its payments.
    #[schema(value_type = String)]
    pub id: Hash,
    /// The address of the granted key.
    #[schema(value_type = String)]
    pub key: Address,
    /// The most that it can take in one period, fees included.
    pub limit: Amount,
    /// The length of a period.
    pub period_s: u32,
    /// The only account that it may pay.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub to: Option<Address>,
    /// The last chain time at which it may pay, in Unix milliseconds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at_ms: Option<u64>,
    /// What is left of `limit` in the current period.
    pub remaining: Amount,
    /// The chain time at which the next period starts.
    pub renews_at_ms: u64,
    /// The sequence number of its next payment.
    pub next_sequence: u64,
    /// `next_sequence` as a string, if it is 2^53 or more.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_sequence_decimal: Option<Amount>,
}

impl From<Grant> for GrantJson {
    fn from(grant: Grant) -> Self {
        let Grant { scope, usage, .. } = grant;
        Self {
            id: scope.id,
            key: scope.key,
            limit: Amount(scope.limit),
            period_s: scope.period_s,
            to: scope.payee,
            expires_at_ms: (usage.expires_at_ms < u64::MAX).then_some(usage.expires_at_ms),
            remaining: Amount(grant.compute_allowance()),
            renews_at_ms: grant.compute_renewal_ms(),
            next_sequence: usage.next_sequence,
            next_sequence_decimal: super::integer::to_decimal(usage.next_sequence),
        }
    }
}

/// The order that keeps an account frozen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FreezeJson {
    /// The id of the order.
    #[schema(value_type = String)]
    pub id: Hash,
    /// The chain time of its execution, in Unix milliseconds.
    pub frozen_at_ms: u64,
    /// Its reference, if that is text.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// Its reference, if that is not text.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference_hex: Option<String>,
}

impl From<Freeze> for FreezeJson {
    fn from(freeze: Freeze) -> Self {
        let (reference, reference_hex) = format_reference(&freeze.reference);
        Self {
            id: freeze.id,
            frozen_at_ms: freeze.frozen_at_ms,
            reference,
            reference_hex,
        }
    }
}

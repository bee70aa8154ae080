//! Signed payments in JSON.

use std::{fmt, str::FromStr};

use rubicon_ledger::{Action, PaymentContent, Recipient, SignedPayment};
use rubicon_types::{Address, DecodeError, Hash, Signature};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::ToSchema;

use super::integer;

/// A whole number of the smallest unit, as a decimal string.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9]+$", example = "250")]
pub struct Amount(pub u64);

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for Amount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.parse().map(Self).map_err(|_| {
            format!(
                "amount is {text:?}; expected a whole number up to {}, in digits only",
                u64::MAX
            )
        })
    }
}

impl Serialize for Amount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Amount {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?
            .parse()
            .map_err(de::Error::custom)
    }
}

/// One transfer of a payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransferJson {
    /// The account to credit.
    #[schema(value_type = String)]
    pub to: Address,
    /// At least 1.
    pub amount: Amount,
}

/// A rule that sends a share of each credit on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ForwardingJson {
    /// The account that receives the share.
    #[schema(value_type = String)]
    pub to: Address,
    /// The share in hundredths of a percent, at most 10,000. Zero removes the rule.
    pub share_basis_points: u16,
}

/// A signed payment. It has exactly one of `transfers`, `close` and `forwarding`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentJson {
    /// The chain that the payment is signed for.
    #[schema(value_type = String)]
    pub chain_id: Hash,
    /// The payment id. Optional in a request, where it is checked against the other fields.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub id: Option<Hash>,
    /// The paying account.
    #[schema(value_type = String)]
    pub from: Address,
    /// The sender's next sequence number; an account starts at 0.
    #[serde(deserialize_with = "integer::deserialize")]
    pub sequence: u64,
    /// `sequence` as a string, if it is 2^53 or more. In a request, `sequence` may be a string itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sequence_decimal: Option<Amount>,
    /// Whether any sequence number from the sender's next upwards is accepted.
    #[serde(default)]
    pub allow_gaps: bool,
    /// The last chain time at which the payment may execute, in Unix milliseconds.
    #[serde(deserialize_with = "integer::deserialize")]
    pub expires_at_ms: u64,
    /// Like `sequence_decimal`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at_ms_decimal: Option<Amount>,
    /// The reference, if it is UTF-8 text; at most 32 bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The reference, if it is not text.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference_hex: Option<String>,
    /// 1 to 255 transfers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transfers: Option<Vec<TransferJson>>,
    /// Closes the sender for good: later credits bounce.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub close: bool,
    /// Sets the sender's forwarding rule.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forwarding: Option<ForwardingJson>,
    /// The Ed25519 signature.
    #[schema(value_type = String)]
    pub signature: Signature,
}

impl PaymentJson {
    /// Describes `payment`, which belongs to the chain `chain_id`.
    pub fn new(chain_id: &Hash, payment: &SignedPayment) -> Self {
        let (reference, reference_hex) = format_reference(payment.reference());
        let mut json = Self {
            chain_id: *chain_id,
            id: Some(*payment.id()),
            from: payment.sender(),
            sequence: payment.sequence(),
            sequence_decimal: integer::to_decimal(payment.sequence()),
            allow_gaps: payment.allow_gaps(),
            expires_at_ms: payment.expires_at_ms(),
            expires_at_ms_decimal: integer::to_decimal(payment.expires_at_ms()),
            reference,
            reference_hex,
            transfers: None,
            close: false,
            forwarding: None,
            signature: payment.signature(),
        };
        match payment.action() {
            Action::Transfers(recipients) => {
                let transfers = recipients.into_iter().map(|recipient| TransferJson {
                    to: recipient.address,
                    amount: Amount(recipient.amount),
                });
                json.transfers = Some(transfers.collect());
            }
            Action::Close => json.close = true,
            Action::SetForwarding {
                target,
                share_basis_points,
            } => {
                json.forwarding = Some(ForwardingJson {
                    to: target,
                    share_basis_points,
                });
            }
        }
        json
    }

    /// Encodes the payment. Neither the signature nor `id` is checked.
    pub fn to_payment(&self) -> Result<SignedPayment, DecodeError> {
        let content = PaymentContent {
            sender: self.from,
            sequence: integer::select_exact("sequence", self.sequence, self.sequence_decimal)?,
            allow_gaps: self.allow_gaps,
            expires_at_ms: integer::select_exact(
                "expires_at_ms",
                self.expires_at_ms,
                self.expires_at_ms_decimal,
            )?,
            reference: self.parse_reference()?,
            action: self.parse_action()?,
        };
        content.seal(&self.chain_id, |_| self.signature)
    }

    /// Restores the numbers that a JSON parser may have rounded, and adds their missing strings.
    pub(crate) fn restore_integers(&mut self) -> Result<(), DecodeError> {
        integer::restore_pair("sequence", &mut self.sequence, &mut self.sequence_decimal)?;
        integer::restore_pair(
            "expires_at_ms",
            &mut self.expires_at_ms,
            &mut self.expires_at_ms_decimal,
        )
    }

    fn parse_reference(&self) -> Result<Vec<u8>, DecodeError> {
        match (&self.reference, &self.reference_hex) {
            (text, None) => Ok(text.clone().unwrap_or_default().into_bytes()),
            (None, Some(digits)) => {
                hex::decode(digits).map_err(|error| DecodeError(format!("reference_hex: {error}")))
            }
            _ => Err(DecodeError(
                "expected at most one of reference and reference_hex".to_owned(),
            )),
        }
    }

    fn parse_action(&self) -> Result<Action, DecodeError> {
        match (&self.transfers, self.close, &self.forwarding) {
            (Some(transfers), false, None) => {
                let recipients = transfers.iter().map(|transfer| Recipient {
                    address: transfer.to,
                    amount: transfer.amount.0,
                });
                Ok(Action::Transfers(recipients.collect()))
            }
            (None, true, None) => Ok(Action::Close),
            (None, false, Some(rule)) => Ok(Action::SetForwarding {
                target: rule.to,
                share_basis_points: rule.share_basis_points,
            }),
            _ => Err(DecodeError(
                "expected exactly one of transfers, close and forwarding".to_owned(),
            )),
        }
    }
}

/// Returns the fields `reference` and `reference_hex`.
pub(super) fn format_reference(reference: &[u8]) -> (Option<String>, Option<String>) {
    match std::str::from_utf8(reference) {
        Ok("") => (None, None),
        Ok(text) if !text.contains(char::is_control) => (Some(text.to_owned()), None),
        _ => (None, Some(hex::encode(reference))),
    }
}

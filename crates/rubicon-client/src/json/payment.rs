//! Signed payments in JSON.

#![deny(
    clippy::wildcard_enum_match_arm,
    clippy::match_wildcard_for_single_variants
)]

use std::{fmt, str::FromStr};

use rubicon_ledger::{Action, Counter, KeySet, PaymentContent, Recipient, SignedPayment};
use rubicon_types::{Address, DecodeError, Hash, Signature};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::ToSchema;

use super::{
    AuthorizeJson, CaptureJson, GrantTermsJson, RefundJson, RevokeJson, VoidJson, integer,
};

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

impl From<Recipient> for TransferJson {
    fn from(recipient: Recipient) -> Self {
        Self {
            to: recipient.address,
            amount: Amount(recipient.amount),
        }
    }
}

impl From<&TransferJson> for Recipient {
    fn from(transfer: &TransferJson) -> Self {
        Self {
            address: transfer.to,
            amount: transfer.amount.0,
        }
    }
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

/// The keys that control an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KeySetJson {
    /// How many of `keys` must sign.
    pub threshold: u8,
    /// The addresses of 1 to 8 keys. The signed content has them in ascending order of their bytes.
    #[schema(value_type = Vec<String>)]
    pub keys: Vec<Address>,
}

impl From<KeySet> for KeySetJson {
    fn from(KeySet { threshold, keys }: KeySet) -> Self {
        Self { threshold, keys }
    }
}

impl From<&KeySetJson> for KeySet {
    fn from(json: &KeySetJson) -> Self {
        Self::new(json.threshold, json.keys.clone())
    }
}

/// One signer of a payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignerJson {
    /// The address of the key.
    #[schema(value_type = String)]
    pub key: Address,
    /// The Ed25519 signature. Only a payment that is still being signed lacks it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub signature: Option<Signature>,
}

/// A signed payment. It has exactly one of `transfers`, `close`, `forwarding`, `mint`, `burn`, `set_keys`,
/// `authorize`, `capture`, `void`, `refund`, `grant`, `revoke`, `freeze`, `unfreeze` and `seize`,
/// and one of `signature` and `signers`.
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
    /// The account on which the payment runs: the payer of a capture, and the subject of a controller's order.
    #[schema(value_type = String)]
    pub from: Address,
    /// The next number of the sender, of its grant or of its controllers; each starts at 0. In a capture or void, 0.
    #[serde(deserialize_with = "integer::deserialize")]
    pub sequence: u64,
    /// `sequence` as a string, if it is 2^53 or more. In a request, `sequence` may be a string itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sequence_decimal: Option<Amount>,
    /// Whether any sequence number from the sender's next upwards is accepted.
    #[serde(default)]
    pub allow_gaps: bool,
    /// With `set_keys`, or once `next_sequence` is 2^64 - 1: whether `sequence` is the account's `next_key_sequence`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub uses_key_sequence: bool,
    /// The highest total fee at which the payment may execute. Without it, the limit is ten times the lowest recent fee.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_fee: Option<Amount>,
    /// A random number that only changes the id, so that equal payments of different callers stay distinct.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nonce: Option<Amount>,
    /// The last chain time at which the payment may execute, in Unix milliseconds.
    #[serde(deserialize_with = "integer::deserialize")]
    pub expires_at_ms: u64,
    /// Like `sequence_decimal`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at_ms_decimal: Option<Amount>,
    /// The reference, if it is UTF-8 text; at most 64 bytes.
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
    /// Creates money. Only the issuer may.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mint: Option<TransferJson>,
    /// Destroys this amount of the sender's balance. Only the issuer may.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub burn: Option<Amount>,
    /// Replaces the keys that control the sender.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub set_keys: Option<KeySetJson>,
    /// Creates a hold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authorize: Option<AuthorizeJson>,
    /// Pays from a hold. Its capture keys sign.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capture: Option<CaptureJson>,
    /// Ends a hold. Its capture keys sign.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub void: Option<VoidJson>,
    /// Returns money of an earlier payment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refund: Option<RefundJson>,
    /// Lets another key pay.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grant: Option<GrantTermsJson>,
    /// Ends a grant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revoke: Option<RevokeJson>,
    /// With `transfers` or `refund`: the grant whose key signs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub grant_id: Option<Hash>,
    /// Stops the sender's debits. The controllers sign.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub freeze: bool,
    /// Ends a freeze. The controllers sign.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unfreeze: bool,
    /// Transfers from a frozen sender. The controllers sign.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seize: Option<TransferJson>,
    /// The Ed25519 signature of the key whose address is `from`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub signature: Option<Signature>,
    /// 1 to 8 signers, in ascending order of their keys' bytes. The id covers their keys.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signers: Vec<SignerJson>,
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
            uses_key_sequence: payment.uses_key_sequence(),
            max_fee: payment.max_fee().map(Amount),
            nonce: payment.nonce().map(Amount),
            expires_at_ms: payment.expires_at_ms(),
            expires_at_ms_decimal: integer::to_decimal(payment.expires_at_ms()),
            reference,
            reference_hex,
            transfers: None,
            close: false,
            forwarding: None,
            mint: None,
            burn: None,
            set_keys: None,
            authorize: None,
            capture: None,
            void: None,
            refund: None,
            grant: None,
            revoke: None,
            grant_id: match payment.counter() {
                Counter::Grant(id) => Some(id),
                Counter::Payments | Counter::Keys | Counter::Hold(_) | Counter::Control => None,
            },
            freeze: false,
            unfreeze: false,
            seize: None,
            signature: None,
            signers: Vec::new(),
        };
        let signers =
            (payment.signers().iter().zip(payment.signatures())).map(|(key, signature)| {
                SignerJson {
                    key: Address(*key),
                    signature: Some(Signature(*signature)),
                }
            });
        match payment.has_signer_list() {
            true => json.signers.extend(signers),
            false => json.signature = Some(payment.signature()),
        }
        match payment.action() {
            Action::Transfers(recipients) | Action::GrantedTransfers { recipients, .. } => {
                json.transfers = Some(recipients.into_iter().map(TransferJson::from).collect());
            }
            Action::Authorize(terms) => json.authorize = Some(terms.into()),
            Action::Capture { hold_id, recipient } => {
                let TransferJson { to, amount } = recipient.into();
                json.capture = Some(CaptureJson {
                    hold_id,
                    to,
                    amount,
                });
            }
            Action::Void { hold_id } => json.void = Some(VoidJson { hold_id }),
            Action::Refund {
                payment_id,
                recipient,
                ..
            } => {
                let TransferJson { to, amount } = recipient.into();
                json.refund = Some(RefundJson {
                    payment_id,
                    to,
                    amount,
                });
            }
            Action::Grant(terms) => json.grant = Some(terms.into()),
            Action::Revoke { key } => json.revoke = Some(RevokeJson { key }),
            Action::Freeze => json.freeze = true,
            Action::Unfreeze => json.unfreeze = true,
            Action::Seize(recipient) => json.seize = Some(recipient.into()),
            Action::Close => json.close = true,
            Action::Mint(recipient) => json.mint = Some(recipient.into()),
            Action::Burn(amount) => json.burn = Some(Amount(amount)),
            Action::SetKeys(key_set) => json.set_keys = Some(key_set.into()),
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
        let get_signature = |signer: &SignerJson| {
            (signer.signature)
                .ok_or_else(|| DecodeError(format!("signer {} has not signed", signer.key)))
        };
        self.attach_signatures(match (self.signature, &self.signers[..]) {
            (Some(signature), []) => vec![signature],
            (None, [_, ..]) => self
                .signers
                .iter()
                .map(get_signature)
                .collect::<Result<_, _>>()?,
            _ => {
                return Err(DecodeError(
                    "expected exactly one of signature and signers".to_owned(),
                ));
            }
        })
    }

    /// The id that the fields give, whatever `id` says. It needs no signature.
    pub fn compute_id(&self) -> Result<Hash, DecodeError> {
        let placeholders = vec![Signature([0; 64]); self.signers.len().max(1)];
        Ok(*self.attach_signatures(placeholders)?.id())
    }

    /// Describes `content` as a payment that each of `signers` has yet to sign.
    pub fn prepare_content(
        chain_id: &Hash,
        content: &PaymentContent,
        mut signers: Vec<Address>,
    ) -> Result<Self, DecodeError> {
        signers.sort_unstable();
        let placeholders = vec![Signature([0; 64]); signers.len()];
        let payment = content.seal_with_signers(chain_id, &signers, |_| placeholders)?;
        let mut json = Self::new(chain_id, &payment);
        json.signers
            .iter_mut()
            .for_each(|signer| signer.signature = None);
        Ok(json)
    }

    /// The credits that the payment emits if it is executed.
    pub fn list_credits(&self) -> impl Iterator<Item = TransferJson> {
        let captured = (self.capture.iter()).map(|capture| (capture.to, capture.amount));
        let refunded = self.refund.iter().map(|refund| (refund.to, refund.amount));
        let others = self
            .transfers
            .iter()
            .flatten()
            .chain(&self.mint)
            .chain(&self.seize);
        (captured.chain(refunded))
            .map(|(to, amount)| TransferJson { to, amount })
            .chain(others.cloned())
    }

    fn attach_signatures(&self, signatures: Vec<Signature>) -> Result<SignedPayment, DecodeError> {
        let content = PaymentContent {
            sender: self.from,
            sequence: integer::select_exact("sequence", self.sequence, self.sequence_decimal)?,
            allow_gaps: self.allow_gaps,
            uses_key_sequence: self.uses_key_sequence,
            max_fee: self.max_fee.map(|max_fee| max_fee.0),
            nonce: self.nonce.map(|nonce| nonce.0),
            expires_at_ms: integer::select_exact(
                "expires_at_ms",
                self.expires_at_ms,
                self.expires_at_ms_decimal,
            )?,
            reference: self.parse_reference()?,
            action: self.parse_action()?,
        };
        if self.uses_key_sequence && content.action.get_delegated_counter().is_some() {
            return Err(DecodeError(
                "uses_key_sequence excludes capture, void, grant_id, freeze, unfreeze and seize"
                    .to_owned(),
            ));
        }
        let signers = Vec::from_iter(self.signers.iter().map(|signer| signer.key));
        content.seal_with_signers(&self.chain_id, &signers, |_| signatures)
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
        let actions = [
            (self.transfers.as_ref()).map(|transfers| {
                Action::Transfers(transfers.iter().map(Recipient::from).collect())
            }),
            self.close.then_some(Action::Close),
            self.forwarding.as_ref().map(|rule| Action::SetForwarding {
                target: rule.to,
                share_basis_points: rule.share_basis_points,
            }),
            self.mint.as_ref().map(|mint| Action::Mint(mint.into())),
            self.burn.map(|amount| Action::Burn(amount.0)),
            (self.set_keys.as_ref()).map(|set| Action::SetKeys(set.into())),
            (self.authorize.as_ref()).map(|terms| Action::Authorize(terms.into())),
            self.capture.as_ref().map(|capture| Action::Capture {
                hold_id: capture.hold_id,
                recipient: Recipient {
                    address: capture.to,
                    amount: capture.amount.0,
                },
            }),
            (self.void.as_ref()).map(|void| Action::Void {
                hold_id: void.hold_id,
            }),
            self.refund.as_ref().map(|refund| Action::Refund {
                payment_id: refund.payment_id,
                recipient: Recipient {
                    address: refund.to,
                    amount: refund.amount.0,
                },
                grant_id: None,
            }),
            self.grant.as_ref().map(|terms| Action::Grant(terms.into())),
            (self.revoke.as_ref()).map(|revoke| Action::Revoke { key: revoke.key }),
            self.freeze.then_some(Action::Freeze),
            self.unfreeze.then_some(Action::Unfreeze),
            self.seize.as_ref().map(|seize| Action::Seize(seize.into())),
        ];
        let mut actions = actions.into_iter().flatten();
        match (actions.next(), actions.next(), self.grant_id) {
            (Some(action), None, None) => Ok(action),
            (Some(action), None, Some(grant_id)) => (action.into_granted(grant_id))
                .ok_or_else(|| DecodeError("grant_id requires transfers or refund".to_owned())),
            _ => Err(DecodeError(
                "expected exactly one of transfers, close, forwarding, mint, burn, set_keys, authorize, \
                 capture, void, refund, grant, revoke, freeze, unfreeze and seize"
                    .to_owned(),
            )),
        }
    }
}

/// Returns the fields `reference` and `reference_hex`.
pub fn format_reference(reference: &[u8]) -> (Option<String>, Option<String>) {
    match std::str::from_utf8(reference) {
        Ok("") => (None, None),
        Ok(text) if !text.contains(char::is_control) => (Some(text.to_owned()), None),
        _ => (None, Some(hex::encode(reference))),
    }
}

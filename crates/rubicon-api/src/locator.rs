//! Naming a payment in a request, and reading its result.

use bytes::Bytes;
#[cfg(feature = "payments")]
use rubicon_ledger::SignedPayment;
use rubicon_types::{Address, Hash};
use tonic::Code;

use crate::{
    ClientError,
    proto::{PaymentLocator, PaymentResult, PaymentStatus, Reason, payment_locator::Hint},
};

const UNPROVED_RETRY_AFTER_MS: u32 = 1000;

impl PaymentLocator {
    /// Names a payment by id. With `sender`, only one shard has to be asked.
    pub fn from_id(id: &Hash, sender: Option<&Address>) -> Self {
        Self {
            id: Bytes::copy_from_slice(&id.0),
            hint: sender.map(|sender| Hint::Sender(Bytes::copy_from_slice(&sender.0))),
        }
    }
}

#[cfg(feature = "payments")]
impl PaymentLocator {
    /// Names a payment by its bytes, which also lets a server report it as expired or superseded.
    pub fn from_payment(payment: &SignedPayment) -> Self {
        Self {
            id: Bytes::copy_from_slice(&payment.id().0),
            hint: Some(Hint::Payment(payment.as_bytes().clone())),
        }
    }

    /// The id that this locator names, and the payment if it carries one.
    pub fn parse(&self, chain_id: &Hash) -> Result<(Hash, Option<SignedPayment>), ClientError> {
        let Some(Hint::Payment(bytes)) = &self.hint else {
            return Ok((Hash(parse_field("id", &self.id)?), None));
        };
        let payment = SignedPayment::decode(chain_id, bytes.clone())?;
        if !self.id.is_empty() && self.id != payment.id().0[..] {
            let message = format!("id differs from the payment's id {}", payment.id());
            return Err(ClientError::new(Code::InvalidArgument, message));
        }
        Ok((*payment.id(), Some(payment)))
    }
}

impl PaymentStatus {
    /// Whether final blocks decide this status.
    pub fn is_final(self) -> bool {
        self.is_debited() || self.is_unpaid()
    }

    /// Whether this status says that the amounts left the sender.
    pub fn is_debited(self) -> bool {
        matches!(self, Self::Debited | Self::Settled | Self::Bounced)
    }

    /// Whether this status says that a block executed the payment.
    pub fn is_executed(self) -> bool {
        self.is_debited() || self == Self::Failed
    }

    /// Whether this status says that the amounts will never move, so a replacement is safe.
    pub fn is_unpaid(self) -> bool {
        matches!(self, Self::Failed | Self::Expired | Self::Superseded)
    }

    /// The lower-case name, as in JSON.
    pub fn to_name(self) -> String {
        let name = self.as_str_name().trim_start_matches("PAYMENT_STATUS_");
        name.to_lowercase()
    }
}

impl Reason {
    /// The lower-case name, as in JSON.
    pub fn to_name(self) -> String {
        self.as_str_name()
            .trim_start_matches("REASON_")
            .to_lowercase()
    }
}

impl PaymentResult {
    /// A refusal that no resend can change.
    pub fn from_refusal(reason: Reason) -> Self {
        Self {
            status: PaymentStatus::Refused.into(),
            reason: reason.into(),
            ..Self::default()
        }
    }

    /// Whether this is a refusal after which the same bytes may be accepted.
    pub fn is_retryable_refusal(&self) -> bool {
        self.status() == PaymentStatus::Refused
            && !matches!(
                self.reason(),
                Reason::Malformed
                    | Reason::WrongChain
                    | Reason::WrongShard
                    | Reason::BadSignature
                    | Reason::SequenceTooHigh
                    | Reason::UnsafeAddress
                    | Reason::Dropped
                    | Reason::FeeTooHigh
                    | Reason::NotPermitted
                    | Reason::AccountFrozen
            )
    }

    /// This result with its `id` set.
    #[must_use]
    pub fn with_id(self, id: &Hash) -> Self {
        Self {
            id: Bytes::copy_from_slice(&id.0),
            ..self
        }
    }

    /// Counts a submission whose reported result has no evidence, and returns its result.
    pub fn report_unproved() -> Self {
        metrics::counter!("rubicon_unconfirmed_results_total").increment(1);
        Self {
            reason: Reason::Unavailable.into(),
            retry_after_ms: UNPROVED_RETRY_AFTER_MS,
            ..Self::default()
        }
    }

    /// The refusal, if this result is one.
    pub fn to_refusal(&self) -> Option<Refusal> {
        (self.status() == PaymentStatus::Refused).then(|| Refusal {
            reason: self.reason(),
            retry_after_ms: self.retry_after_ms,
            shard: self.shard,
        })
    }
}

/// The only part of a server's answer that is passed on without evidence. It decides nothing.
#[derive(Clone, Copy, Debug)]
pub struct Refusal {
    reason: Reason,
    retry_after_ms: u32,
    shard: u32,
}

impl From<Refusal> for PaymentResult {
    fn from(refusal: Refusal) -> Self {
        Self {
            retry_after_ms: refusal.retry_after_ms,
            shard: refusal.shard,
            ..Self::from_refusal(refusal.reason)
        }
    }
}

/// Converts the 32-byte request field `name`.
pub fn parse_field(name: &str, bytes: &[u8]) -> Result<[u8; 32], ClientError> {
    bytes.try_into().map_err(|_| {
        let message = format!("{name} has {} bytes; expected 32", bytes.len());
        ClientError::new(Code::InvalidArgument, message)
    })
}

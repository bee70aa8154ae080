//! What executing one message did.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use rubicon_types::DecodeError;

use crate::Verdict;

/// The outcome of one message in one block.
///
/// A payment is checked in this order: [`Invalid`](Self::Invalid), [`Expired`](Self::Expired),
/// [`LifetimeTooLong`](Self::LifetimeTooLong), [`UnknownSender`](Self::UnknownSender),
/// [`Unauthorized`](Self::Unauthorized), [`Frozen`](Self::Frozen), [`StaleSequence`](Self::StaleSequence),
/// [`SequenceGap`](Self::SequenceGap), [`FeeTooHigh`](Self::FeeTooHigh). These change no state.
/// Otherwise the sender's next sequence becomes `sequence + 1`, and the outcome is
/// [`Executed`](Self::Executed) or a failure, which is charged like [`InsufficientFunds`](Self::InsufficientFunds).
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Outcome {
    /// The amounts and the fee were debited, and the action applied.
    Executed = 0,
    /// The available balance is below the amounts plus the fee, or the sender may not mint or burn the amount.
    /// The sequence number is consumed, and the fee is charged up to what the payment can spend.
    InsufficientFunds = 1,
    /// `expires_at_ms < chain_time_ms`.
    Expired = 2,
    /// `expires_at_ms > chain_time_ms + max_payment_lifetime_ms`.
    LifetimeTooLong = 3,
    /// The sender's account does not exist.
    UnknownSender = 4,
    /// `sequence` is below the sender's next sequence.
    StaleSequence = 5,
    /// `sequence` is above the sender's next sequence, and `allow_gaps` is not set.
    SequenceGap = 6,
    /// The whole amount of a credit or bounce was added to the account, which was created if missing.
    Credited = 7,
    /// A share of a credit was sent on under the account's forwarding rule, and the rest was added.
    Forwarded = 8,
    /// The account is closed or cannot be opened, and the whole amount was sent back as a bounce.
    Bounced = 9,
    /// The payment fails [`check_rules`](crate::SignedPayment::check_rules).
    Invalid = 10,
    /// The signers are not enough of the keys of the payment's counter, or its hold or grant does not cover it.
    Unauthorized = 11,
    /// The fee exceeds the payment's `max_fee`; or, without one, ten times a fee at which it can have been sent.
    FeeTooHigh = 12,
    /// The sender is frozen.
    Frozen = 13,
    /// A failure: the capture is later than the hold's expiry.
    HoldExpired = 14,
    /// A failure: the amounts and the fee exceed what is left of the grant's limit.
    LimitExceeded = 15,
    /// A failure: the sender has [`MAX_HOLDS`](crate::MAX_HOLDS).
    TooManyHolds = 16,
    /// A failure: the sender has [`MAX_GRANTS`](crate::MAX_GRANTS).
    TooManyGrants = 17,
    /// A failure: the revoked key has no active grant.
    NoActiveGrant = 18,
    /// A failure: the sender of a seizure is not frozen.
    NotFrozen = 19,
}

impl Outcome {
    /// Whether a payment with this outcome consumed its sequence number, and so can never run again.
    pub fn consumes_sequence(self) -> bool {
        self.to_verdict().is_some()
    }

    /// The verdict on a payment with this outcome, if that consumed its sequence number.
    #[inline]
    pub(crate) fn to_verdict(self) -> Option<Verdict> {
        match self {
            Self::Executed => Some(Verdict::Executed),
            Self::InsufficientFunds
            | Self::HoldExpired
            | Self::LimitExceeded
            | Self::TooManyHolds
            | Self::TooManyGrants
            | Self::NoActiveGrant
            | Self::NotFrozen => Some(Verdict::Failed),
            Self::Expired
            | Self::LifetimeTooLong
            | Self::UnknownSender
            | Self::StaleSequence
            | Self::SequenceGap
            | Self::Credited
            | Self::Forwarded
            | Self::Bounced
            | Self::Invalid
            | Self::Unauthorized
            | Self::Frozen
            | Self::FeeTooHigh => None,
        }
    }
}

impl From<Outcome> for u8 {
    fn from(outcome: Outcome) -> Self {
        outcome as u8
    }
}

impl TryFrom<u8> for Outcome {
    type Error = DecodeError;

    #[inline]
    fn try_from(code: u8) -> Result<Self, DecodeError> {
        rubicon_types::decode(&[code])
    }
}

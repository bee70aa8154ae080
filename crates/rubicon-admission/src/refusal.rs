//! Refusals, which are never final.

use rubicon_api::proto::Reason;
use rubicon_engine::{RuleViolation, SenderDenial};
use rubicon_master::Congested;
use rubicon_shard::mempool::Rejection;
use rubicon_types::TICK_MS;

pub(crate) const OVERLOADED: Refusal = Refusal::new(Reason::Overloaded, 2 * TICK_MS);
pub(crate) const UNFUNDED: Refusal = Refusal::new(Reason::InsufficientFunds, 2 * TICK_MS);
pub(crate) const BAD_SIGNATURE: Refusal = Refusal::new(Reason::BadSignature, 0);
pub(crate) const FEE_TOO_HIGH: Refusal = Refusal::new(Reason::FeeTooHigh, 0);
pub(crate) const DROPPED: Refusal = Refusal::new(Reason::Dropped, 0);
pub(crate) const MALFORMED: Refusal = Refusal::new(Reason::Malformed, 0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Refusal {
    pub reason: Reason,
    pub retry_after_ms: u32,
}

impl Refusal {
    pub const fn new(reason: Reason, retry_after_ms: u64) -> Self {
        Self {
            reason,
            retry_after_ms: retry_after_ms as u32,
        }
    }
}

impl From<Rejection> for Refusal {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::Overloaded => OVERLOADED,
            Rejection::SequenceGap => Self::new(Reason::SequenceGap, TICK_MS),
            Rejection::SequencePending => Self::new(Reason::SequencePending, TICK_MS),
            Rejection::Unfunded => UNFUNDED,
            Rejection::TooLarge => MALFORMED,
            Rejection::FeeTooHigh => FEE_TOO_HIGH,
        }
    }
}

impl From<RuleViolation> for Refusal {
    fn from(violation: RuleViolation) -> Self {
        match violation {
            RuleViolation::SequenceTooHigh => Self::new(Reason::SequenceTooHigh, 0),
            RuleViolation::UnsafeAddress => Self::new(Reason::UnsafeAddress, 0),
        }
    }
}

impl From<SenderDenial> for Refusal {
    fn from(denial: SenderDenial) -> Self {
        match denial {
            SenderDenial::WrongSigners => BAD_SIGNATURE,
            SenderDenial::OutOfScope => Self::new(Reason::NotPermitted, 0),
            SenderDenial::Frozen => Self::new(Reason::AccountFrozen, 0),
        }
    }
}

impl From<Congested> for Refusal {
    fn from(congested: Congested) -> Self {
        Self::new(Reason::DestinationCongested, congested.retry_after_ms)
    }
}

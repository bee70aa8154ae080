//! The commitments of a payments block, derived from its trace.

use rubicon_types::{
    BlockTrace, Bounce, BounceList, Charge, DecodeError, OutcomeLeaf, TraceEvent, TracedMessage,
    TracedSource,
};

use crate::{Outcome, SignedPayment};

impl SignedPayment {
    /// The leaf of this payment's execution at logical time `lt`.
    #[inline]
    pub fn to_leaf(&self, lt: u64, outcome: u8, charge: Charge) -> OutcomeLeaf {
        let (id, sender, sequence) = (*self.id(), self.sequence_owner(), self.sequence());
        OutcomeLeaf::new(id, sender, sequence, lt, outcome, charge)
    }
}

/// The leaf of the external `message`, which is `payment`.
#[inline]
pub fn create_outcome_leaf(message: &TracedMessage<'_>, payment: &SignedPayment) -> OutcomeLeaf {
    payment.to_leaf(message.lt, message.outcome, message.charge)
}

/// The bounces of a payments block.
pub fn list_bounces(trace: &BlockTrace) -> Result<BounceList, DecodeError> {
    let mut bounces = Vec::new();
    for event in trace.events() {
        if let TraceEvent::Message(message) = event?
            && let TracedSource::Internal {
                key, emitted_lt, ..
            } = message.source
            && message.outcome == u8::from(Outcome::Bounced)
        {
            bounces.push(Bounce {
                source_shard: key.source_shard,
                lt: emitted_lt,
            });
        }
    }
    Ok(BounceList::new(bounces))
}

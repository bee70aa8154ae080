//! The commitments of a payments block, derived from its trace.

use rubicon_types::{
    BlockTrace, Bounce, BounceList, Charge, DecodeError, OutcomeLeaf, TraceEvent, TracedMessage,
    TracedSource, v1,
};

use crate::{Outcome, SignedPayment};

impl SignedPayment {
    /// The leaf of this payment's execution at logical time `lt`, in a block of `epoch`.
    #[inline]
    pub fn to_leaf(&self, epoch: u32, lt: u64, outcome: u8, charge: Charge) -> OutcomeLeaf {
        let (id, sender, sequence) = (*self.id(), self.sequence_owner(), self.sequence());
        OutcomeLeaf::new(epoch, id, sender, sequence, lt, outcome, charge)
    }
}

/// The leaf of the external `message`, which is `payment`, in a block of `epoch`.
#[inline]
pub fn create_outcome_leaf(
    message: &TracedMessage<'_>,
    epoch: u32,
    payment: &SignedPayment,
) -> OutcomeLeaf {
    payment.to_leaf(epoch, message.lt, message.outcome, message.charge)
}

/// The bounces of a payments block. Empty in epoch 0, whose headers commit to none.
pub fn list_bounces(trace: &BlockTrace) -> Result<BounceList, DecodeError> {
    let mut bounces = Vec::new();
    for event in trace
        .events()
        .take_while(|_| trace.header.epoch != v1::EPOCH)
    {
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

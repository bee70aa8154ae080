//! The inputs of the machine.

use std::collections::BTreeSet;

use bytes::Bytes;
use rubicon_master::{CertifiedHeader, Readiness, VoteCollector, VoteSigner};
use rubicon_network::Channel;
use rubicon_types::{Hash, Header, NodeId, ShardId};

use crate::head::Head;

/// A reading of the process's clocks.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Now {
    /// The chain clock, which defines ticks. It can step.
    pub chain_ms: u64,
    /// The clock of timeouts.
    pub monotonic_ms: u64,
}

pub(crate) enum Event {
    /// The machine's deadline may have passed.
    Timeout,
    /// A message with its authenticated origin.
    MessageReceived(Channel, NodeId, Bytes),
    /// The validators whose connections have recently failed.
    ReachabilityChanged(BTreeSet<u16>),
    HeadChanged(Head),

    /// This verifier process votes for shard blocks from now on.
    VoterStarted(Box<VoteSigner>),
    /// This verifier has re-executed and stored a block of the given owner.
    BlockStored(Box<Header>, NodeId),
    /// Each encoded acknowledgement with its recipient.
    AcknowledgementsSigned(Vec<(NodeId, Bytes)>),

    /// This collator has stored a block that it built.
    HeaderSubmitted(Box<Header>),
    /// A job returns the `collector` of a submitted block, and the certificate if it has a quorum.
    VotesCollected {
        shard: ShardId,
        block_hash: Hash,
        collector: Box<VoteCollector>,
        certified: Option<Box<CertifiedHeader>>,
    },
    CertificateSubmitted(Box<CertifiedHeader>),
    ReadinessSubmitted(Readiness),
}

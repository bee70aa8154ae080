//! The errors of sessions, queries and evidence.

use rubicon_types::ShardId;

/// Why a session ended or a query has no answer. Unanswered payments may be resent, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdmissionError {
    /// This collator is not the owner, or its term has ended.
    #[error("this collator does not own shard {0}; resend to the current owner")]
    NotOwner(ShardId),
    /// The replica or its outcome window is catching up.
    #[error("this collator is catching up with shard {0}")]
    NotSynced(ShardId),
    /// The client did not read its results.
    #[error("the session had {0} unread results and was closed")]
    SlowReader(usize),
    /// The session's receiver was dropped.
    #[error("the session is closed")]
    Closed,
}

/// Evidence cannot be served.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    /// Other long absence proofs were being built for the whole timeout.
    #[error("shard {0} is busy with other long absence proofs; retry later")]
    Busy(ShardId),
    /// The credits have not all been executed.
    #[error("shard {0} has not executed all of these credits")]
    Incomplete(ShardId),
    /// The blocks are too old for a collator.
    #[error("this collator no longer serves these blocks of shard {0}; ask an indexer")]
    Pruned(ShardId),
    /// Another server, or a later request, may succeed.
    #[error("{0}")]
    Unavailable(String),
}

impl From<AdmissionError> for EvidenceError {
    fn from(error: AdmissionError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

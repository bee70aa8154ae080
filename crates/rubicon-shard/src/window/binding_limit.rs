//! The name of the limit that ended a block.

/// What kept further externals out of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BindingLimit {
    /// Nothing: no external was waiting.
    None,
    /// `max_external_work` or `max_block_work`.
    BlockWork,
    /// `max_external_bytes`, or the number of batches.
    BlockBytes,
    /// The grant of a quorum of the verifiers.
    QuorumGrant,
    /// The grant of the owner's process.
    OwnerGrant,
    /// The growth since the previous block, which left a backlog.
    Growth,
    /// The decay after late or missing votes.
    Decay,
    /// The speed of the owner's own signature checks.
    OwnerChecks,
    /// The rate of the owner's own link.
    OwnerLink,
}

impl BindingLimit {
    /// The name in logs and metrics.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::BlockWork => "block_work",
            Self::BlockBytes => "block_bytes",
            Self::QuorumGrant => "quorum_grant",
            Self::OwnerGrant => "owner_grant",
            Self::Growth => "growth",
            Self::Decay => "decay",
            Self::OwnerChecks => "owner_checks",
            Self::OwnerLink => "owner_link",
        }
    }
}

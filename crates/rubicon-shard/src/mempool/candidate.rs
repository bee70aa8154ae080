//! An external on its way from a client's session into a block.

use std::collections::VecDeque;

use derive_where::derive_where;
use rubicon_engine::ExternalSummary;
use rubicon_types::{Address, MonotonicMs};

use crate::window::Size;

/// Names one ordered stream of submissions.
pub type SessionId = u64;
/// Sessions with the same value get one fair share together. The upper 32 bits identify the client.
pub type ConnectionId = u64;

/// Names one submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SubmissionId {
    /// The session that made it.
    pub session: SessionId,
    /// Its index in that session, from 0.
    pub index: u64,
}

/// Why the mempool dropped a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// It waited too long, or did not fit in memory.
    Overloaded,
    /// Its sequence number leaves a gap that it does not allow.
    SequenceGap,
    /// Another external of the sender with this or a higher sequence number is pending, or an earlier
    /// one has just replaced the keys against which this one was checked.
    SequencePending,
    /// The sender's balance does not cover its fee.
    Unfunded,
    /// It exceeds the limits of a whole block.
    TooLarge,
    /// The fee exceeds the maximum that it allows.
    FeeTooHigh,
}

/// How a connection's signatures are checked. A batch gives one verdict, so forged signatures are
/// kept out of other connections' batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Batching {
    /// In one batch with those of other connections.
    Shared,
    /// In a batch from which a search has removed the forgeries.
    Screened,
    /// One at a time.
    Single,
}

impl Batching {
    /// The cheapest choice for a connection with this share of bad signatures.
    pub(super) fn from_bad_share(bad_share: f32) -> Self {
        match bad_share {
            ..0.0004 => Self::Shared,
            ..0.1 => Self::Screened,
            _ => Self::Single,
        }
    }

    /// The approximate CPU time per external, in units of one signature in a shared batch.
    pub(super) fn get_cost(self) -> u64 {
        match self {
            Self::Shared => 1,
            Self::Screened => 3,
            Self::Single => 4,
        }
    }
}

/// A well-formed external of this shard. The mempool never reads the external `X` itself.
pub struct Candidate<X> {
    /// The external.
    pub external: X,
    /// Its id, sender and sequence number.
    pub summary: ExternalSummary,
    /// What it counts against a block.
    pub size: Size,
    /// See [`Application::estimate_parallel_work`](rubicon_engine::Application::estimate_parallel_work).
    pub parallel_work: u64,
    /// The number of messages that it may emit.
    pub emitted_count: u8,
    /// See [`Application::changes_keys`](rubicon_engine::Application::changes_keys).
    pub changes_keys: bool,
    /// Who waits for its result.
    pub submission: SubmissionId,
    /// The connection whose share it uses. Before it is queued, 0 means that of its session.
    pub connection: ConnectionId,
    /// It skips no sequence number below this one, even if it allows gaps.
    pub min_next_sequence: u64,
    /// When it was queued, on the monotonic clock.
    pub arrived_ms: MonotonicMs,
    /// The number of externals that were queued before it.
    pub arrival_index: u64,
    /// How its signature is to be checked. It is set when the candidate leaves the queue.
    pub batching: Batching,
    /// Whether it has waited long enough for a gap, and no later one of its batch can fill it.
    pub is_gap_wait_over: bool,
    /// Whether it has left a short queue beside a backlog, in a small batch of such candidates. It then
    /// overtakes other senders' running checks and ready externals (`journal/decisions/admission/express-checks.md`).
    pub is_express: bool,
}

impl<X> Candidate<X> {
    /// Creates a candidate of the session's own connection, which emits one message.
    pub fn new(
        external: X,
        summary: ExternalSummary,
        size: Size,
        submission: SubmissionId,
    ) -> Self {
        Self {
            external,
            summary,
            size,
            parallel_work: 0,
            emitted_count: 1,
            changes_keys: false,
            submission,
            connection: 0,
            min_next_sequence: 0,
            arrived_ms: MonotonicMs::ZERO,
            arrival_index: 0,
            batching: Batching::Shared,
            is_gap_wait_over: false,
            is_express: false,
        }
    }

    /// The work that runs in its sender's slot, and so counts against that sender's limit.
    pub(super) fn get_slot_work(&self) -> u64 {
        self.size.declared_work.saturating_sub(self.parallel_work)
    }
}

/// An accepted external that no longer waits for anything but a block.
pub(super) struct Released<X> {
    pub external: X,
    pub size: Size,
    /// See [`get_sender_key`].
    pub sender_key: u64,
    pub is_express: bool,
}

/// A short name of `sender`, which tells whether an express external may overtake another one. A collision
/// only prevents that. The first bytes of an address select its shard.
pub fn get_sender_key(sender: &Address) -> u64 {
    u64::from_le_bytes(sender.0.as_chunks().0[1])
}

/// Consecutive externals of one session.
#[derive_where(Default)]
pub struct Chunk<X> {
    /// In the order of submission.
    pub candidates: VecDeque<Candidate<X>>,
    /// The size of the buffer that the candidates share.
    pub byte_count: usize,
}

/// A candidate with one unit of each size, which allows gaps. Its external is its sequence number.
#[cfg(test)]
pub(super) fn create_candidate(
    sender: u64,
    sequence: u64,
    session: u64,
    index: u64,
) -> Candidate<u64> {
    use rubicon_types::{Hash, encode};
    let summary = ExternalSummary {
        id: Hash::of(&encode(&(sender, sequence))),
        sender: Address(Hash::of(&encode(&sender)).0),
        sequence,
        allows_gaps: true,
        expires_at_ms: u64::MAX,
    };
    let size = Size {
        count: 1,
        bytes: 1,
        declared_work: 1,
        total_work: 1,
    };
    Candidate::new(sequence, summary, size, SubmissionId { session, index })
}

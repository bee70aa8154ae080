//! Keeps an external that can no longer execute from holding back its sender's next one.
//!
//! A client names each external's predecessor in `min_next_sequence`, and learns of an expiry only
//! from a final block. The oldest external of a long queue is therefore always expiring.

use std::collections::BTreeMap;

use rubicon_shard::mempool::{Candidate, ConnectionId, SessionId};
use rubicon_types::Address;

const MAX_RUN_COUNT: usize = 1 << 16;

/// Consecutive externals of one sender that were refused as expiring.
struct Run {
    last_sequence: u64,
    /// The `min_next_sequence` of the first one.
    min_next_sequence: u64,
}

/// Each run applies only to the client that submitted it, so its signatures need no check.
#[derive(Default)]
pub(crate) struct ExpiringRuns(BTreeMap<(SessionId, ConnectionId, Address), Run>);

impl ExpiringRuns {
    /// If `candidate` waits for the end of a run, makes it wait for that run's predecessor instead.
    /// Call it for every candidate of a session, in order.
    #[inline]
    pub fn relink_candidate<X>(&mut self, candidate: &mut Candidate<X>, is_expiring: bool) {
        if self.0.is_empty() && !is_expiring {
            return;
        }
        let key = (
            candidate.submission.session,
            candidate.connection,
            candidate.summary.sender,
        );
        if let Some(run) = self.0.remove(&key)
            && run.last_sequence.checked_add(1) == Some(candidate.min_next_sequence)
        {
            candidate.min_next_sequence = run.min_next_sequence;
        }
        if is_expiring && self.0.len() < MAX_RUN_COUNT {
            let run = Run {
                last_sequence: candidate.summary.sequence,
                min_next_sequence: candidate.min_next_sequence,
            };
            self.0.insert(key, run);
        }
    }
}

//! Divides the connections between express batches and the others.

use rubicon_types::MonotonicMs;

use super::Connection;

/// Which connections get their turns in a batch. A *short* queue has at most `max_length` externals.
#[derive(Clone, Copy, Debug)]
pub(in crate::mempool) enum Selection {
    All,
    ShortQueues {
        max_length: u64,
    },
    /// Leaves short queues that arrived after `after_ms`, with up to `total_length` externals together.
    ExceptShortQueues {
        max_length: u64,
        total_length: u64,
        after_ms: MonotonicMs,
    },
}

impl Selection {
    /// Whether `connection`, whose turn it is, gets no turn in this batch.
    pub(super) fn excludes_connection<X>(&mut self, connection: &Connection<X>) -> bool {
        let length = connection.external_count as u64;
        match self {
            Self::All => false,
            Self::ShortQueues { max_length } => length > *max_length,
            Self::ExceptShortQueues {
                max_length,
                total_length,
                after_ms,
            } => {
                let is_excluded = length <= (*max_length).min(*total_length)
                    && (connection.sessions.front())
                        .is_some_and(|(_, chunks)| chunks[0].candidates[0].arrived_ms > *after_ms);
                *total_length -= u64::from(is_excluded) * length;
                is_excluded
            }
        }
    }
}

//! Divides the connections between express batches and the others.

use rubicon_types::MonotonicMs;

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
    /// Whether a connection with `length` externals, of which the next arrived at `arrived_ms`, loses its turn.
    pub(super) fn excludes_queue(&mut self, length: u64, arrived_ms: Option<MonotonicMs>) -> bool {
        match self {
            Self::All => false,
            Self::ShortQueues { max_length } => length > *max_length,
            Self::ExceptShortQueues {
                max_length,
                total_length,
                after_ms,
            } => {
                let is_excluded =
                    length <= (*max_length).min(*total_length) && arrived_ms > Some(*after_ms);
                *total_length -= u64::from(is_excluded) * length;
                is_excluded
            }
        }
    }
}

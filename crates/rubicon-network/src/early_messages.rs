//! Holds the messages of peers that have entered the next epoch a moment before this process.

use std::collections::VecDeque;

use rubicon_types::{MonotonicUs, NodeId};

use crate::channel::count_dropped_message;
use crate::frame::Frame;

const MAX_AGE_US: u64 = 1_000_000;
const MAX_TOTAL_BYTES: usize = 32 << 20;
const MAX_MESSAGE_COUNT: usize = 8192;

/// Messages with their arrival times and origins, oldest first.
#[derive(Default)]
pub(crate) struct EarlyMessages {
    messages: VecDeque<(MonotonicUs, NodeId, Frame)>,
    total_bytes: usize,
}

impl EarlyMessages {
    /// Adds `frame`, and drops the oldest messages beyond the limits.
    pub(crate) fn push_message(&mut self, now_us: MonotonicUs, origin: NodeId, frame: Frame) {
        self.total_bytes += frame.payload.len();
        self.messages.push_back((now_us, origin, frame));
        self.enforce_limits(now_us);
    }

    /// Removes every message, and returns those that have not expired.
    pub(crate) fn take_messages(
        &mut self,
        now_us: MonotonicUs,
    ) -> impl Iterator<Item = (NodeId, Frame)> + use<> {
        self.enforce_limits(now_us);
        (std::mem::take(self).messages.into_iter()).map(|(_, origin, frame)| (origin, frame))
    }

    fn enforce_limits(&mut self, now_us: MonotonicUs) {
        while let Some((arrived_at_us, _, frame)) = self.messages.front()
            && (*arrived_at_us + MAX_AGE_US < now_us
                || self.total_bytes > MAX_TOTAL_BYTES
                || self.messages.len() > MAX_MESSAGE_COUNT)
        {
            self.total_bytes -= frame.payload.len();
            self.messages.pop_front();
            count_dropped_message("other_epoch");
        }
    }
}

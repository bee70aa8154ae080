//! Holds the messages of peers that have entered the next epoch a moment before this process.

use std::collections::{BTreeMap, VecDeque};

use rubicon_types::{MonotonicUs, NodeId};

use crate::channel::count_dropped_message;
use crate::frame::Frame;

const MAX_AGE_US: u64 = 1_000_000;
const MAX_TOTAL_BYTES: usize = 32 << 20;
/// Charged per message in addition to its payload, which also bounds their number.
const MESSAGE_OVERHEAD_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct EarlyMessages {
    queues: BTreeMap<NodeId, OriginQueue>,
    total_bytes: usize,
}

#[derive(Default)]
struct OriginQueue {
    /// With their arrival times, oldest first.
    messages: VecDeque<(MonotonicUs, Frame)>,
    byte_count: usize,
}

fn measure_frame(frame: &Frame) -> usize {
    frame.payload.len() + MESSAGE_OVERHEAD_BYTES
}

impl EarlyMessages {
    /// Adds `frame`. Beyond the limit, the origin with the most bytes loses its oldest messages.
    pub(crate) fn push_message(&mut self, now_us: MonotonicUs, origin: NodeId, frame: Frame) {
        let queue = self.queues.entry(origin).or_default();
        queue.byte_count += measure_frame(&frame);
        self.total_bytes += measure_frame(&frame);
        queue.messages.push_back((now_us, frame));
        while self.total_bytes > MAX_TOTAL_BYTES
            && let Some(largest) = self
                .queues
                .values_mut()
                .max_by_key(|queue| queue.byte_count)
            && let Some((_, dropped)) = largest.messages.pop_front()
        {
            largest.byte_count -= measure_frame(&dropped);
            self.total_bytes -= measure_frame(&dropped);
            count_dropped_message("other_epoch");
        }
    }

    /// Removes every message, and returns those that have not expired.
    pub(crate) fn take_messages(
        &mut self,
        now_us: MonotonicUs,
    ) -> impl Iterator<Item = (NodeId, Frame)> + use<> {
        (std::mem::take(self).queues.into_iter()).flat_map(move |(origin, queue)| {
            (queue.messages.into_iter())
                .filter(move |(arrived_at_us, _)| now_us <= *arrived_at_us + MAX_AGE_US)
                .map(move |(_, frame)| (origin, frame))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Channel, frame::FrameKind};

    #[test]
    fn flood_displaces_only_the_messages_of_its_own_origin() {
        let (mut messages, now_us) = (EarlyMessages::default(), MonotonicUs::default());
        let frame = Frame::new(
            FrameKind::Message,
            Channel::Consensus,
            vec![0; 1 << 20].into(),
        );
        for origin in [0].into_iter().chain([1; 100]) {
            messages.push_message(now_us, NodeId(origin), frame.clone());
        }
        let origins = Vec::from_iter(messages.take_messages(now_us).map(|(origin, _)| origin.0));
        assert_eq!(origins, [&[0][..], &[1; 30]].concat());
    }
}

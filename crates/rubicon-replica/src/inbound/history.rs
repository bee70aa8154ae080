//! Keeps consumed segments while an export is running, so that it may lag by several blocks.
//!
//! A block's trace needs the slices that it read. Without them, each source must decode an old block,
//! which is slower than the chain grows, so an export that fell behind would never catch up.

use std::{collections::BTreeMap, sync::Arc};

use rubicon_engine::{InboundQueue, Segment};
use rubicon_types::Header;

use crate::segments::merge_segment;

const MAX_BYTES: usize = 256 << 20;
/// The number of master heights that are kept, and of blocks by which an export may lag.
const MAX_LAG: u64 = 48;

#[derive(Default)]
pub(super) struct History {
    segments: BTreeMap<u64, Arc<Segment>>,
    /// The highest block that was traced.
    traced_height: Option<u64>,
}

impl History {
    pub fn record_trace(&mut self, height: u64) {
        self.traced_height = self.traced_height.max(Some(height));
    }

    /// Keeps what `queue` holds of the segments up to the new final block `header`.
    pub fn record_block(&mut self, header: &Header, queue: &InboundQueue) {
        if (self.traced_height).is_none_or(|height| height + MAX_LAG < header.height) {
            return self.segments.clear();
        }
        let kept_heights = header.master_ref.saturating_sub(MAX_LAG)..=header.master_ref;
        for (height, segment) in queue
            .iter()
            .filter(|(height, _)| kept_heights.contains(height))
        {
            let merged = merge_segments(segment, self.segments.get(&height));
            self.segments.insert(height, merged);
        }
        self.segments = self.segments.split_off(kept_heights.start());
        let sizes = self.segments.values().map(|segment| segment.count_bytes());
        let mut byte_count: usize = sizes.sum();
        while byte_count > MAX_BYTES
            && let Some((_, oldest)) = self.segments.pop_first()
        {
            byte_count -= oldest.count_bytes();
        }
    }

    /// Adds the kept slices to `queue`.
    pub fn complete_queue(&self, queue: &mut InboundQueue) {
        for (&height, segment) in &self.segments {
            queue.insert(height, merge_segments(segment, queue.get(height)));
        }
    }
}

/// Returns the slices that either copy of a segment has.
fn merge_segments(segment: &Arc<Segment>, other: Option<&Arc<Segment>>) -> Arc<Segment> {
    let Some(other) = other.filter(|other| !Arc::ptr_eq(segment, other)) else {
        return segment.clone();
    };
    let mut merged = Segment::clone(segment);
    for (inbound, other) in merged.slices.iter_mut().zip(&other.slices) {
        if other.get_slice().is_some() {
            inbound.content = other.content.clone();
        }
    }
    merge_segment(&mut merged, other);
    Arc::new(merged)
}

//! Chooses the `master_ref` of a block that is sealed before the newest slices are here.
//!
//! Where finality takes about a tick, the last tick's credits would otherwise miss every block. A
//! proposal names only a height, and replicas read its slices once that height is final, whichever
//! master block that is. So a wrong forecast costs time, and never changes a block's content.

use std::collections::VecDeque;

use rubicon_master::TIMING;
use rubicon_types::MonotonicMs;

use crate::context::Context;

/// The forecast is the median of this many delays.
const DELAY_SAMPLE_COUNT: usize = 5;
/// An owner that lacks more heights than this is catching up.
const MAX_PENDING_HEIGHTS: u64 = 4;

/// A master height whose slices are not all here.
struct PendingHeight {
    height: u64,
    seen_at_ms: MonotonicMs,
    /// Whether it was first seen as a proposal, and not as a final block.
    is_proposal: bool,
}

#[derive(Default)]
pub(super) struct SliceForecast {
    /// Ascending.
    pending: VecDeque<PendingHeight>,
    newest_height: u64,
    /// The last times from the arrival of a master proposal until its slices were here.
    delays_ms: VecDeque<u64>,
}

impl SliceForecast {
    /// Records the heights that have been proposed, finalized or completed since the last call.
    pub fn update<B>(&mut self, context: &Context<B>) {
        let (now_ms, final_height) = (context.now.monotonic_ms, context.master.height);
        let newest_height = context.proposed_master_height.max(final_height);
        let first_height =
            (self.newest_height).max(newest_height.saturating_sub(MAX_PENDING_HEIGHTS));
        (self.pending).extend(
            (first_height + 1..=newest_height).map(|height| PendingHeight {
                height,
                seen_at_ms: now_ms,
                is_proposal: height > final_height,
            }),
        );
        self.newest_height = self.newest_height.max(newest_height);
        (self.pending).retain(|entry| entry.height + MAX_PENDING_HEIGHTS > newest_height);
        let complete_height = context.inbound.complete_master_height;
        while let Some(entry) = (self.pending).pop_front_if(|entry| entry.height <= complete_height)
        {
            if entry.is_proposal {
                self.delays_ms.push_front(now_ms - entry.seen_at_ms);
                self.delays_ms.truncate(DELAY_SAMPLE_COUNT);
            }
        }
    }

    /// The highest master height up to which every slice is here, or is expected about now.
    pub fn choose_master_ref<B>(&self, context: &Context<B>) -> u64 {
        let mut master_ref = context.inbound.complete_master_height;
        for entry in &self.pending {
            let is_due = self.predict_arrival_ms(entry).is_some_and(|at_ms| {
                let now_ms = context.now.monotonic_ms;
                at_ms.max(now_ms) - at_ms.min(now_ms) <= TIMING.max_forecast_distance_ms
            });
            if entry.height != master_ref + 1 || !is_due {
                break;
            }
            master_ref = entry.height;
        }
        master_ref
    }

    fn predict_arrival_ms(&self, entry: &PendingHeight) -> Option<MonotonicMs> {
        if !entry.is_proposal {
            return Some(entry.seen_at_ms);
        }
        let mut delays_ms = Vec::from(self.delays_ms.clone());
        delays_ms.sort_unstable();
        Some(entry.seen_at_ms + *delays_ms.get(delays_ms.len().saturating_sub(1) / 2)?)
    }
}

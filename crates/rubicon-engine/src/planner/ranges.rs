//! Divides the work that the reader left among the open ranges.

use rubicon_types::{Address, QueueKey};

use super::{Planner, SEARCH_WORK};
use crate::{Executor, PlanError};

impl<E: Executor> Planner<'_, E> {
    /// Serves the ranges in passes, each of which shares the remaining work evenly among those
    /// that can still advance. Leaves them in account order, and returns the next cursor.
    pub(super) fn serve_ranges(&mut self, queue_work: u64) -> Result<Address, PlanError> {
        let limits = self.inputs.limits;
        let cursor = self.inputs.position.cursor;
        // The first range advances even if the reader's last step exceeded the budget.
        let end_work = queue_work.max(self.used_work.saturating_add(1));
        self.segments.start_step();
        self.ranges.sort_unstable_by_key(|(range, _)| range.account);
        let first = self
            .ranges
            .partition_point(|(range, _)| range.account < cursor);
        let mut active: Vec<usize> = (first..self.ranges.len()).chain(0..first).collect();
        active.retain(|&index| !self.is_at_cap(self.ranges[index].1));

        let mut first_unserved = None;
        let mut is_first_pass = true;
        while !active.is_empty() && self.used_work < end_work {
            let even_share = (end_work - self.used_work).div_ceil(active.len() as u64);
            let share_work = even_share.max(limits.account_quota_work);
            let mut still_active = Vec::new();
            for index in active {
                let start_work = self.used_work;
                self.drain_range(index, end_work.min(start_work.saturating_add(share_work)))?;
                let (range, buffer) = self.ranges[index];
                if self.used_work == start_work {
                    first_unserved = first_unserved.or(is_first_pass.then_some(range.account));
                } else if range.pending_count > 0 && !self.is_at_cap(buffer) {
                    still_active.push(index);
                }
            }
            active = still_active;
            is_first_pass = false;
        }
        Ok(first_unserved.unwrap_or_default())
    }

    /// Takes messages of the range at `range_index` until it is drained, its account is at the
    /// cap, or the used work reaches `end_work`. The used work rises if and only if it advances.
    fn drain_range(&mut self, range_index: usize, end_work: u64) -> Result<(), PlanError> {
        let (mut range, buffer) = self.ranges[range_index];
        let max_scanned_count = self.inputs.limits.max_scanned_messages;
        let can_continue = |planner: &Self, pending_count: u64| {
            pending_count > 0 && planner.used_work < end_work && !planner.is_at_cap(buffer)
        };
        'segments: while can_continue(self, range.pending_count) {
            let master_height = range.from.master_height;
            if master_height > self.inputs.master_ref {
                let (account, pending_count) = (range.account, range.pending_count);
                return Err(PlanError::InconsistentRange {
                    account,
                    pending_count,
                });
            }
            let Some((first_slice_number, segment)) =
                self.segments.open(master_height, max_scanned_count)?
            else {
                break;
            };
            for (slice_index, inbound, start) in segment.iterate_from(range.from) {
                if !can_continue(self, range.pending_count) {
                    break 'segments;
                }
                let run = match inbound.get_slice() {
                    None if inbound.may_contain(&[range.account]) == Some(false) => 0..0,
                    _ => (inbound.require_slice(master_height)?).find_run(&range.account),
                };
                for index in run.start.max(start)..run.end {
                    if !can_continue(self, range.pending_count) {
                        range.from = inbound.get_key(master_height, index);
                        break 'segments;
                    }
                    let slice = inbound.require_slice(master_height)?;
                    self.take_message(
                        buffer,
                        first_slice_number + slice_index as u32,
                        slice,
                        index,
                    );
                    range.pending_count -= 1;
                }
                self.charge(SEARCH_WORK);
                range.from = QueueKey {
                    source_height: inbound.source_height.saturating_add(1),
                    ..inbound.get_key(master_height, 0)
                };
            }
            self.charge(SEARCH_WORK);
            range.from = QueueKey::start_of(master_height.saturating_add(1));
        }
        self.ranges[range_index].0 = range;
        Ok(())
    }
}

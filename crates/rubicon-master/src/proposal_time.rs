//! When a leader proposes.

use rubicon_types::TICK_MS;

use crate::{
    CertifiedHeader, MasterState, Mempool, ShardEntry, TIMING, pending_shard::PendingShard,
};

impl Mempool {
    /// The time at which to propose the child of `parent`; at or before `now_ms` means now.
    /// Ask again after each insertion and when that time comes. `parent_time_ms` is the parent's time,
    /// or its arrival if that was earlier: a leader must not delay its successor by dating a block ahead.
    pub fn get_proposal_time_ms(
        &self,
        parent: &MasterState,
        parent_time_ms: u64,
        round_trip_ms: u64,
        now_ms: u64,
    ) -> u64 {
        let mut tick_ms = now_ms - now_ms % TICK_MS;
        // The wait for a tick's first block can outlast that tick.
        if !has_block_of_tick(parent, parent_time_ms, tick_ms.saturating_sub(TICK_MS)) {
            tick_ms = tick_ms.saturating_sub(TICK_MS);
        }
        let (mut has_headers, mut arrivals_ms) = (false, Vec::new());
        let (mut awaited_count, mut backlogged_count, mut overdue_count) = (0, 0, 0);
        for (shard, entry) in self.shards.iter().zip(&parent.shards) {
            let pending_tip = shard.select_chain(entry, parent.height).pop();
            has_headers |= pending_tip.is_some();
            let tip = pending_tip.map_or(&entry.header, |pending| &pending.header);
            overdue_count += usize::from(pending_tip.is_some() && tip.chain_time_ms < tick_ms);
            if tip.chain_time_ms >= tick_ms {
                arrivals_ms.push(pending_tip.and_then(|pending| pending.value).unwrap_or(0));
            } else if tip.chain_time_ms >= tick_ms.saturating_sub(TICK_MS)
                || (tip.chain_time_ms >= tick_ms.saturating_sub(2 * TICK_MS)
                    && shard.has_header_after(tip))
            {
                // Any other shard has stopped, and is in neither count.
                match tip.progress.backlog_count {
                    0 => awaited_count += 1,
                    _ => backlogged_count += 1,
                }
            }
        }
        // A shard with a backlog builds a full block or a longest slot, which must not delay the
        // others. It is awaited only until three quarters of the shards are in.
        if 4 * backlogged_count > arrivals_ms.len() + awaited_count + backlogged_count {
            awaited_count += std::mem::take(&mut backlogged_count);
        }
        let scheduled_ms = match (
            has_headers,
            !has_block_of_tick(parent, parent_time_ms, tick_ms),
        ) {
            // Many blocks of an earlier tick must not also wait for this tick's.
            _ if 4 * overdue_count > self.shards.len() => tick_ms,
            (true, true) if awaited_count == 0 => tick_ms,
            (true, false) if awaited_count + backlogged_count == 0 => tick_ms,
            (_, true) => compute_deadline_ms(tick_ms, round_trip_ms, awaited_count, arrivals_ms),
            (true, false) => parent_time_ms + TIMING.follow_up_interval_ms,
            (false, false) => tick_ms + TICK_MS + TIMING.proposal_deadline_ms,
        };
        let failover_ms = self
            .find_failover_time_ms(parent)
            .unwrap_or(u64::MAX)
            .max(parent.time_ms + TIMING.follow_up_interval_ms);
        scheduled_ms
            .min(failover_ms)
            .min(parent_time_ms + TIMING.max_block_gap_ms)
            .max(parent_time_ms + TIMING.min_block_interval_ms)
    }

    /// Shard blocks that are not final when their epoch ends must be built again. So the end waits for
    /// a block whose `headers` complete the tick, early enough to be final before the next one.
    pub(crate) fn is_epoch_end_due(
        &self,
        parent: &MasterState,
        headers: &[CertifiedHeader],
        now_ms: u64,
    ) -> bool {
        let tick_ms = now_ms - now_ms % TICK_MS;
        let elapsed_ms = (self.statements.sufficient_since_ms)
            .map_or(0, |since_ms| now_ms.saturating_sub(since_ms));
        let is_awaited = |entry: &ShardEntry| {
            let last = (headers.iter()).rfind(|last| last.header.shard == entry.header.shard);
            let tip = last.map_or(&entry.header, |last| &last.header);
            (tick_ms.saturating_sub(2 * TICK_MS)..tick_ms).contains(&tip.chain_time_ms)
        };
        elapsed_ms >= TIMING.epoch_end_timeout_ms
            || (elapsed_ms >= TIMING.epoch_end_delay_ms
                && now_ms <= tick_ms + TIMING.max_epoch_end_offset_ms
                && !parent.shards.iter().any(is_awaited))
    }

    /// The chain time at which the first owner is replaced, if any has a claim against it.
    fn find_failover_time_ms(&self, parent: &MasterState) -> Option<u64> {
        let find_deadline = |(shard, entry): (&PendingShard, &ShardEntry)| {
            let effect = shard.select_readiness(parent).map(|(_, effect)| effect);
            entry
                .find_replacement_time_ms(&parent.get_ownership_context(entry.header.shard), effect)
        };
        let deadlines_ms = (self.shards.iter().zip(&parent.shards)).filter_map(find_deadline);
        Some(parent.time_ms + deadlines_ms.min()?.saturating_sub(parent.clock.now_ms()))
    }
}

/// Whether the chain has a block for the tick at `tick_ms`, or a later one. A block that only has the
/// stragglers of an earlier tick does not count, or each late tick would split the next.
fn has_block_of_tick(state: &MasterState, time_ms: u64, tick_ms: u64) -> bool {
    time_ms >= tick_ms + TIMING.proposal_deadline_ms
        || (time_ms >= tick_ms
            && (state.shards.iter()).any(|entry| entry.header.chain_time_ms >= tick_ms))
}

/// The time of a tick's first block while `awaited_count` shards stay out. A fixed deadline splits
/// a loaded cluster's tick over three blocks (`journal/measurements/rated-load.md`), and on a fast cluster makes
/// every shard wait for a slow one (`journal/decisions/admission/isolation.md`). The wait grows with
/// `round_trip_ms`, because a straggler's own master block comes a round of votes later
/// (`journal/decisions/consensus/early-master-ref.md`).
fn compute_deadline_ms(
    tick_ms: u64,
    round_trip_ms: u64,
    awaited_count: usize,
    mut arrivals_ms: Vec<u64>,
) -> u64 {
    let Some(majority_index) = ((arrivals_ms.len() + awaited_count) * 3 / 4).checked_sub(1) else {
        return tick_ms + TIMING.proposal_deadline_ms;
    };
    let latest_ms = tick_ms + TIMING.max_proposal_deadline_ms;
    arrivals_ms.sort_unstable();
    arrivals_ms
        .get(majority_index)
        .map_or(latest_ms, |majority_ms| {
            let timeout_ms = (2 * (majority_ms - arrivals_ms[0]))
                .clamp(
                    TIMING.min_straggler_timeout_ms,
                    TIMING.max_straggler_timeout_ms,
                )
                .max(round_trip_ms / 3);
            (majority_ms + timeout_ms).clamp(tick_ms, latest_ms)
        })
}

//! An owner's limits on its next block.

mod decay;
mod growth;

use rubicon_types::Limits;

use super::{BindingLimit, allocator::SHARDS_PER_INBOUND_SHARE, grant::Grant, size::Size};
use decay::Decay;
use growth::{EXTERNAL_GROWTH_FACTOR, INBOUND_GROWTH_FACTOR, grow_work};

/// A window is at least this part of `max_block_work`. Less work costs about as much as an empty block.
const MIN_WINDOW_DIVISOR: u64 = 500;
/// After an outage of several shards, their clients' backlogs arrive and are spent during this many blocks.
const RESUME_BLOCK_COUNT: u64 = 16;
/// What the inbound messages of one block took.
#[derive(Clone, Copy, Debug, Default)]
pub struct InboundUsage {
    /// The block's tick.
    pub chain_time_ms: u64,
    /// Their work.
    pub work: u64,
    /// The part of `work` that opened accounts, and that their budget did not count.
    pub opening_work: u64,
    /// Whether they used up their budget.
    pub is_saturated: bool,
    /// Whether more messages remain than the block executed.
    pub is_congested: bool,
}

impl InboundUsage {
    fn get_work_at(self, chain_time_ms: u64) -> u64 {
        if self.chain_time_ms == chain_time_ms {
            self.work
        } else {
            0
        }
    }
}

/// The window of one ownership term. Times are on the chain clock.
///
/// It follows the grants. They do not cover the network or the disks, so it also decays while votes
/// are late or missing.
pub struct Window {
    block_limit: Size,
    min_work: u64,
    min_inbound_work: u64,
    owner_grant: Grant,
    quorum_grant: Grant,
    uplink_work: u64,
    shard_count: u64,
    /// The number of shards that may start to spend a backlog at the same time as this one.
    contender_count: u64,
    /// The remaining blocks of [`RESUME_BLOCK_COUNT`].
    resume_block_count: u64,
    /// The external work of the last block, if it left a backlog.
    saturated_external_work: Option<u64>,
    inbound_usage: InboundUsage,
    decay: Decay,
    /// The external work of the last block that the owner's own checks did not cut short.
    proven_external_work: u64,
    /// See [`Self::set_failed_term_count`].
    failed_term_count: u32,
}

impl Window {
    /// Creates the window of a term that starts while `stalled_shard_count` shards have missed blocks.
    pub fn new(limits: &Limits, shard_count: u8, stalled_shard_count: usize) -> Self {
        Self {
            block_limit: Size {
                bytes: limits.max_external_bytes,
                declared_work: limits.max_external_work,
                ..Size::MAX
            },
            min_work: limits.max_block_work.div_ceil(MIN_WINDOW_DIVISOR),
            min_inbound_work: limits.get_min_inbound_work(),
            owner_grant: Grant::MAX,
            quorum_grant: Grant::MAX,
            uplink_work: u64::MAX,
            shard_count: shard_count.into(),
            contender_count: stalled_shard_count.max(1) as u64,
            resume_block_count: u64::from(stalled_shard_count > 1) * RESUME_BLOCK_COUNT,
            saturated_external_work: Some(0),
            inbound_usage: InboundUsage::default(),
            decay: Decay::default(),
            proven_external_work: 0,
            failed_term_count: 0,
        }
    }

    /// Replaces the block limits, and keeps what the window has measured.
    pub fn set_limits(&mut self, limits: &Limits) {
        Self {
            block_limit: self.block_limit,
            min_work: self.min_work,
            min_inbound_work: self.min_inbound_work,
            ..
        } = Self::new(limits, 0, 0);
    }

    /// Sets the current grants of the owner's process and of the quorum.
    pub fn set_grants(&mut self, owner_grant: Grant, quorum_grant: Grant) {
        (self.owner_grant, self.quorum_grant) = (owner_grant, quorum_grant);
    }

    /// Sets the current [limit](super::UplinkMeter::get_limit) of the owner's link.
    pub fn set_uplink_limit(&mut self, work: u64) {
        self.uplink_work = work;
    }

    /// Records how many earlier terms of this owner ended without a block at the current height. Each
    /// quarters the first block's inbound budget: a term is too short for the decay to find a size that fits.
    pub fn set_failed_term_count(&mut self, count: u32) {
        self.failed_term_count = count;
    }

    /// The work of the block whose certificate has timed out or is overdue, unless it is too small to be the cause.
    pub fn get_timed_out_work(&self, now_ms: u64) -> Option<u64> {
        (self.decay.get_timed_out_work(now_ms)).filter(|work| *work > self.min_work)
    }

    /// Starts far below the `timed_out_work` of this owner's previous term. One block that is far too
    /// large for the link ends a term, and a block without a backlog lifts the decay.
    /// It still has room for the `external_count` of the shard's last block, which another owner has sent.
    pub fn begin_slow_start(&mut self, timed_out_work: u64, external_count: u32) {
        self.decay.begin_slow_start(timed_out_work, external_count);
    }

    /// Lets the unfinished block only grow as after a backlog, because a flood has begun. All shards
    /// may get it at once, and would each admit several blocks of it before their grants fall.
    pub fn limit_growth(&mut self) {
        (self.saturated_external_work).get_or_insert(self.proven_external_work);
    }

    /// The limit on the externals of a block.
    pub fn get_limit(&self) -> Size {
        Size {
            total_work: self.find_external_limit().0,
            ..self.block_limit
        }
    }

    /// The limit that leaves the least room for externals like `sample`, in `free_space`.
    pub fn find_binding_limit(&self, free_space: Size, sample: Size) -> BindingLimit {
        let compute_room = |free: u64, sum: u64| free.saturating_mul(sample.count) / sum.max(1);
        let rooms = [
            (
                compute_room(free_space.declared_work, sample.declared_work),
                BindingLimit::BlockWork,
            ),
            (
                compute_room(free_space.bytes, sample.bytes).min(free_space.count),
                BindingLimit::BlockBytes,
            ),
            (
                compute_room(free_space.total_work, sample.total_work),
                self.find_external_limit().1,
            ),
        ];
        rooms[0].min(rooms[1]).min(rooms[2]).1
    }

    fn find_external_limit(&self) -> (u64, BindingLimit) {
        let granted = (
            u64::from(self.quorum_grant.external_work),
            BindingLimit::QuorumGrant,
        )
            .min((
                self.owner_grant.external_work.into(),
                BindingLimit::OwnerGrant,
            ));
        let resumed_work = (self.resume_block_count > 0).then_some(self.proven_external_work);
        let grown_work = grow_work(
            self.saturated_external_work.or(resumed_work),
            EXTERNAL_GROWTH_FACTOR,
        );
        let (work, limit) = granted
            .min((
                grown_work.max(granted.0 / self.contender_count),
                BindingLimit::Growth,
            ))
            .min((self.decay.get_external_limit(), BindingLimit::Decay));
        (work.max(self.min_work), limit).min((self.uplink_work.max(1), BindingLimit::OwnerLink))
    }

    /// The work budget for the inbound messages of the next block.
    /// They are expected to open as many accounts as those of the last block.
    pub fn get_inbound_budget(&self) -> u64 {
        let work = self.compute_inbound_work();
        (work - self.inbound_usage.opening_work.min(work / 2)).max(self.min_inbound_work)
    }

    fn compute_inbound_work(&self) -> u64 {
        let granted_work = u64::from(
            self.quorum_grant
                .inbound_work
                .min(self.owner_grant.inbound_work),
        );
        let granted_work = granted_work >> (2 * self.failed_term_count.min(16));
        // The first blocks are late whatever their size, and their credits arrive together.
        if self.resume_block_count > 0 {
            return granted_work;
        }
        let InboundUsage {
            work,
            is_saturated,
            is_congested,
            ..
        } = self.inbound_usage;
        // A shorter backlog must be executed at once, or it grows until the sources refuse payments.
        grow_work(
            (is_saturated && is_congested).then_some(work),
            INBOUND_GROWTH_FACTOR,
        )
        .clamp(granted_work / SHARDS_PER_INBOUND_SHARE as u64, granted_work)
        .min(self.decay.get_inbound_limit())
    }

    /// Records what the inbound messages of the newest block took, before or after it was finished.
    pub fn record_inbound_usage(&mut self, usage: InboundUsage) {
        self.inbound_usage = usage;
        self.decay.raise_work(usage.chain_time_ms, usage.work);
    }

    /// Records that the block at `chain_time_ms` has externals of `size`, and was bound by `limit`.
    pub fn finish_block(&mut self, chain_time_ms: u64, size: Size, limit: BindingLimit) {
        self.proven_external_work = match limit {
            BindingLimit::OwnerChecks => self.proven_external_work.max(size.total_work),
            _ => size.total_work,
        };
        self.resume_block_count = self.resume_block_count.saturating_sub(1);
        self.saturated_external_work =
            (limit != BindingLimit::None).then_some(self.proven_external_work);
        let is_near_grant = u64::from(self.quorum_grant.external_work) / 2 <= size.total_work;
        if self.resume_block_count == 0 {
            self.contender_count = self.shard_count;
        }
        let work = (size.total_work).max(self.inbound_usage.get_work_at(chain_time_ms));
        self.decay.add_block(chain_time_ms, work, is_near_grant);
    }

    /// Records that a quorum had stored the block at `chain_time_ms` by `stored_at_ms`.
    pub fn record_certificate(&mut self, stored_at_ms: u64, chain_time_ms: u64) {
        let has_backlog = self.saturated_external_work.is_some() || self.inbound_usage.is_saturated;
        if (self.decay).record_certificate(stored_at_ms, chain_time_ms, self.min_work, has_backlog)
        {
            self.failed_term_count = 0;
        }
    }

    /// Records that the oldest block without a certificate has timed out. Call it before [`Self::abandon_blocks`].
    pub fn record_timeout(&mut self) {
        self.decay.record_timeout();
    }

    /// Records that the blocks without a certificate were abandoned. If `is_master_live`, the
    /// validators were running, so the oldest block may have been too large for them.
    pub fn abandon_blocks(&mut self, is_master_live: bool) {
        if self.decay.abandon_blocks(is_master_live) {
            self.resume_block_count = 0;
        }
        self.saturated_external_work = Some(0);
    }
}

#[cfg(test)]
mod tests;

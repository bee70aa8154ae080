//! The timeouts of master consensus, and the relations that must hold among them.
//!
//! No validity rule depends on them, so processes need not agree on them. The times of the state
//! transition are in `ownership` and `live_time`.

use rubicon_types::TICK_MS;

use crate::{live_time::MAX_LIVE_GAP_MS, ownership::IDLE_TIMEOUT_MS};

/// The timeouts at the block interval. They are validated during compilation.
pub const TIMING: Timing = match Timing::new(TICK_MS).validate() {
    Ok(timing) => timing,
    Err(reason) => panic!("{}", reason),
};

/// Each timeout on a network without delay. The machine adds measured round trips to those that wait
/// for a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// The block interval.
    pub tick_ms: u64,

    // When a verifier votes.
    /// Once three quarters of the running shards are stored, a tick vote waits this long for each next one.
    /// Each further vote of a tick waits this much longer, because every vote costs the leader CPU time.
    pub vote_straggler_timeout_ms: u64,
    /// No stored block waits longer for its tick vote.
    pub max_vote_delay_ms: u64,
    /// How long after its tick collectors report a block's support. Most are final by then, and the
    /// owner of any other can still seal its child at the next tick.
    pub support_report_delay_ms: u64,

    // When a leader proposes.
    /// How long after a tick the leader proposes if it has too few shards to tell who is late.
    pub proposal_deadline_ms: u64,
    /// How long it waits at most, when most shards are late. A shard block may name the height of this
    /// proposal as its `master_ref`, and is then stored only after it, so the limit prevents a deadlock.
    pub max_proposal_deadline_ms: u64,
    /// The longest time from a block to the proposal of its child.
    pub max_block_gap_ms: u64,
    /// Once three quarters of the awaited shards are in, the leader waits for the rest twice as long as
    /// their arrivals were spread, but at least this long.
    pub min_straggler_timeout_ms: u64,
    /// The upper bound of that wait.
    pub max_straggler_timeout_ms: u64,
    /// The time between blocks of one tick while further stragglers are expected.
    pub follow_up_interval_ms: u64,
    /// The minimum time between any two blocks.
    pub min_block_interval_ms: u64,
    /// How long a leader waits for the finalization of its parent, plus a round trip. After that, only
    /// a child can make the parent final, or another proposal of an epoch's last block.
    pub parent_finality_timeout_ms: u64,
    /// How long the end of an epoch waits for the statements of the members that it does not need.
    pub epoch_end_delay_ms: u64,
    /// The latest time after a tick at which it is proposed, to be final before the next tick.
    pub max_epoch_end_offset_ms: u64,
    /// How long it waits at most for a master block that leaves no shard block unfinalized.
    pub epoch_end_timeout_ms: u64,

    // Which proposals a validator accepts.
    /// A voter waits until a proposal's time is at most this far ahead of its clock.
    pub max_time_lead_ms: u64,
    /// A voter refuses a proposal whose time is further behind its clock.
    pub max_time_lag_ms: u64,
    /// How long a missing block may still be in transit from the leader, and the delay after a failed
    /// fetch.
    pub fetch_delay_ms: u64,
    /// How long a fetch runs before another peer is asked. A later response is still used.
    pub fetch_retry_ms: u64,

    // When a leader is abandoned.
    /// From the time at which a proposal is due to its arrival.
    pub proposal_margin_ms: u64,
    /// What its notarization may take beyond that.
    pub notarization_margin_ms: u64,
    /// Replaces the timeout of a proposal while the leader is suspected.
    pub suspect_timeout_ms: u64,
    /// The time between the repetitions of a nullify vote.
    pub nullify_interval_ms: u64,
    /// The time between rounds of probes of the next leaders.
    pub probe_interval_ms: u64,
    /// A leader that takes longer to answer is suspected.
    pub probe_timeout_ms: u64,
    /// A validator whose round trip and vote delay exceed the median by this much is reported as late.
    pub lateness_margin_ms: u64,
    /// The longest supported round trip.
    pub max_round_trip_ms: u64,
    /// The most that round trips add to any timeout.
    pub max_round_trip_allowance_ms: u64,
    /// The time between two keepalives, or probes, to a validator that is not about to lead.
    pub keepalive_interval_ms: u64,
    /// A time without finality that suggests to a starting validator that the others lack a quorum.
    pub stall_timeout_ms: u64,
    /// Applies instead while a quorum of the others claims to vote, which a faulty one may not do.
    pub quorum_stall_timeout_ms: u64,

    // When a follower changes its provider.
    /// Without a new block for this long, a follower polls another validator.
    pub provider_timeout_ms: u64,
    /// How long it waits for an update, plus a round trip. A later response still advances the head.
    pub update_timeout_ms: u64,
    /// Applies instead while the response may hold a checkpoint, and bounds that sum.
    pub sync_timeout_ms: u64,
}

impl Timing {
    /// Derives the timeouts from the block interval.
    const fn new(tick_ms: u64) -> Self {
        Self {
            tick_ms,
            vote_straggler_timeout_ms: 25,
            max_vote_delay_ms: tick_ms / 4,
            support_report_delay_ms: tick_ms * 2 / 3,
            proposal_deadline_ms: tick_ms / 4,
            max_proposal_deadline_ms: tick_ms + 50,
            max_block_gap_ms: tick_ms + tick_ms / 4,
            min_straggler_timeout_ms: 20,
            max_straggler_timeout_ms: 60,
            follow_up_interval_ms: 80,
            min_block_interval_ms: 20,
            parent_finality_timeout_ms: 150,
            epoch_end_delay_ms: tick_ms,
            max_epoch_end_offset_ms: tick_ms * 2 / 3,
            epoch_end_timeout_ms: 8 * tick_ms,
            max_time_lead_ms: 1_000,
            max_time_lag_ms: 2_000,
            fetch_delay_ms: 30,
            fetch_retry_ms: 330,
            proposal_margin_ms: 250,
            notarization_margin_ms: 200,
            suspect_timeout_ms: 30,
            nullify_interval_ms: 200,
            probe_interval_ms: 500,
            probe_timeout_ms: 400,
            lateness_margin_ms: 50,
            max_round_trip_ms: 500,
            max_round_trip_allowance_ms: 3_000,
            keepalive_interval_ms: 10_000,
            stall_timeout_ms: 2 * tick_ms + 300,
            quorum_stall_timeout_ms: 5_000,
            provider_timeout_ms: tick_ms + 100,
            update_timeout_ms: 300,
            sync_timeout_ms: 1_000,
        }
    }

    /// Returns the first relation that does not hold.
    const fn validate(self) -> Result<Self, &'static str> {
        let leader_change_ms = self.max_block_gap_ms + self.proposal_margin_ms;
        Err(if self.max_vote_delay_ms >= self.support_report_delay_ms {
            "max_vote_delay_ms must be below support_report_delay_ms"
        } else if self.max_block_gap_ms < self.tick_ms + self.proposal_deadline_ms {
            "max_block_gap_ms must cover tick_ms and proposal_deadline_ms"
        } else if self.max_block_gap_ms > MAX_LIVE_GAP_MS {
            "max_block_gap_ms must not count as a stall of the live clock"
        } else if self.max_proposal_deadline_ms >= self.tick_ms + self.proposal_deadline_ms {
            "max_proposal_deadline_ms must precede the next tick's proposal_deadline_ms"
        } else if self.min_straggler_timeout_ms > self.max_straggler_timeout_ms {
            "min_straggler_timeout_ms must not exceed max_straggler_timeout_ms"
        } else if self.proposal_margin_ms
            <= self.max_straggler_timeout_ms + self.follow_up_interval_ms
        {
            "proposal_margin_ms must exceed max_straggler_timeout_ms and follow_up_interval_ms together"
        } else if self.proposal_margin_ms <= self.parent_finality_timeout_ms {
            "proposal_margin_ms must exceed parent_finality_timeout_ms"
        } else if self.stall_timeout_ms <= leader_change_ms {
            "stall_timeout_ms must outlast a leader change"
        } else if self.tick_ms + leader_change_ms >= IDLE_TIMEOUT_MS {
            "a failed leader must be replaced before the owners are overdue"
        } else {
            return Ok(self);
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_that_breaks_a_relation_is_refused_with_its_name() {
        for (tick_ms, expected) in [
            (200, "max_proposal_deadline_ms"),
            (1_000, "max_block_gap_ms"),
        ] {
            let reason = Timing::new(tick_ms).validate().unwrap_err();
            assert!(reason.starts_with(expected), "{tick_ms} ms: {reason}");
        }
    }
}

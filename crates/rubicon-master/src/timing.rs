//! The timeouts of master consensus and of the shard machine, and the relations that must hold among them.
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

    // When a block is proposed before its tick votes.
    /// A validator sends a receipt only if it stored the shard's previous block this soon after it had the inputs.
    pub max_receipt_lead_ms: u64,
    /// A leader uses a block's receipts until this long after its tick.
    pub receipt_lifetime_ms: u64,
    /// Until this long after its tick, an owner cannot replace a block that a verifier has received but not stored.
    pub receipt_hold_ms: u64,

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

    // How slow disks extend the leader timeouts.
    /// The ordinary timeouts cover a shorter time from a vote to its certificate.
    pub min_slow_vote_ms: u64,
    /// The ordinary timeouts cover shorter syncs.
    pub min_slow_sync_ms: u64,
    /// It bounds what one stall of the local disk adds to the replacement of a leader.
    pub max_disk_stall_allowance_ms: u64,
    /// The same for disks that stay slow.
    pub max_disk_allowance_ms: u64,

    // What a consensus process repeats.
    /// The least time between two support reports that show no quorum.
    pub support_report_interval_ms: u64,
    /// While its head stands still, a validator compares it with a peer's this often.
    pub head_comparison_interval_ms: u64,
    /// The time between the announcements of a fork.
    pub fork_announcement_interval_ms: u64,
    /// How long a subscription to a provider lasts without a renewal.
    pub subscription_duration_ms: u64,
    /// The time between those renewals.
    pub subscription_renewal_interval_ms: u64,
    /// The time between the checks of a provider.
    pub provider_check_interval_ms: u64,

    // How long a request waits.
    /// The shortest timeout after which a response may be discarded.
    pub min_response_timeout_ms: u64,
    /// How long a response with blocks is still used, although another peer may be asked earlier.
    pub block_response_timeout_ms: u64,
    /// How long a recovery query or a clock sample waits for one validator.
    pub query_timeout_ms: u64,
    /// Allows for a connection, its handshake and a request.
    pub dial_timeout_ms: u64,
    /// How long the first conclusive recovery query waits for the remaining peers. It doubles with each
    /// retry, because the fastest responders may include faulty ones.
    pub query_grace_period_ms: u64,
    /// The limit of that doubling.
    pub max_query_grace_period_ms: u64,
    /// The time between recovery queries.
    pub query_retry_interval_ms: u64,

    // When a shard's owner resends a block, and when it gives one up.
    /// From a seal to the first resend. It allows for the support reports.
    pub first_resend_delay_ms: u64,
    /// Without a quorum, the proposal goes again, directly, to those who are not reported to have voted.
    pub resend_interval_ms: u64,
    /// A report may be false, so a block that is not final by then goes to every verifier, and again
    /// in each tick for as long as they would accept it.
    pub full_resend_delay_ms: u64,
    /// A block with a reported quorum is given up once master blocks have omitted it for this much live
    /// time. The report was false, or the verifiers have restarted and lost their votes.
    pub omission_timeout_ms: u64,
    /// An attempt is given up at the last tick at which verifiers would still accept its proposal.
    pub attempt_timeout_ms: u64,
    /// It lasts at least this long after its seal, and after the finality of a `master_ref` that it has waited for.
    pub min_vote_timeout_ms: u64,
    /// A block names a height whose slices are expected at most this long before or after the seal.
    pub max_forecast_distance_ms: u64,
    /// How long an owner goes on with a block that is already final. It recognizes that by the hash.
    pub owner_build_timeout_ms: u64,

    // How long a replica waits for a block.
    /// The maximum difference between a proposal's chain time and the local clock on arrival.
    pub max_proposal_clock_difference_ms: u64,
    /// Relays can reorder batches. A missing one is fetched once none has arrived for this long.
    pub batch_arrival_timeout_ms: u64,
    /// A proposal that is still waiting for data after this long has been abandoned by its owner.
    pub proposal_data_timeout_ms: u64,
    /// How long a verifier that is slower than the quorum goes on with a block that is already final.
    pub verifier_build_timeout_ms: u64,
    /// A block that is not final this long after its proposal may need the vote of a process that is catching up.
    pub overdue_block_ms: u64,
    /// Once no peer has had the next block, or its master block, for this long, it is taken to be pruned.
    pub pruned_timeout_ms: u64,
    /// The delay after a failed step of catching up.
    pub sync_retry_delay_ms: u64,

    // When an owner is replaced.
    /// When in a tick a standby states its readiness. The last master block's slices have arrived by then.
    pub readiness_offset_ms: u64,
    /// The time between probes while the owner answers.
    pub owner_probe_interval_ms: u64,
    /// The time between probes while the owner does not answer.
    pub owner_probe_retry_interval_ms: u64,
    /// An owner is silent once probes have gone unanswered for this long. That exceeds a TCP retransmission.
    pub owner_silence_timeout_ms: u64,
    /// A new standby does not count an owner that answers as overdue for this long. After an outage of both,
    /// that owner has just started too.
    pub standby_start_timeout_ms: u64,
    /// The time between measurements of the round trip to an owner that proposes blocks.
    pub owner_measurement_interval_ms: u64,
    /// How much longer an overdue owner has while this verifier holds one of its blocks. Leaders may have
    /// omitted that block, so further ones get their turn. The wait must end, because the owner may have
    /// given each verifier a different block, or withheld the header.
    pub stored_block_allowance_ms: u64,
}

impl Timing {
    /// Derives the timeouts from the block interval.
    const fn new(tick_ms: u64) -> Self {
        Self {
            tick_ms,
            vote_straggler_timeout_ms: 25,
            max_vote_delay_ms: tick_ms / 4,
            support_report_delay_ms: tick_ms * 2 / 3,
            max_receipt_lead_ms: tick_ms / 2,
            receipt_lifetime_ms: tick_ms,
            receipt_hold_ms: 2 * tick_ms,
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
            min_slow_vote_ms: 500,
            min_slow_sync_ms: 100,
            max_disk_stall_allowance_ms: 3_000,
            max_disk_allowance_ms: 120_000,
            support_report_interval_ms: 200,
            head_comparison_interval_ms: 1_000,
            fork_announcement_interval_ms: 2_000,
            subscription_duration_ms: 3_000,
            subscription_renewal_interval_ms: 1_000,
            provider_check_interval_ms: 100,
            min_response_timeout_ms: 1_000,
            block_response_timeout_ms: 3_000,
            query_timeout_ms: 2_000,
            dial_timeout_ms: 2_500,
            query_grace_period_ms: 150,
            max_query_grace_period_ms: 600,
            query_retry_interval_ms: 100,
            first_resend_delay_ms: tick_ms - 50,
            resend_interval_ms: 250,
            full_resend_delay_ms: 2 * tick_ms - 50,
            omission_timeout_ms: 2 * tick_ms,
            attempt_timeout_ms: 3 * tick_ms,
            min_vote_timeout_ms: 2 * tick_ms,
            max_forecast_distance_ms: 250,
            owner_build_timeout_ms: 2 * tick_ms,
            max_proposal_clock_difference_ms: 2_000,
            batch_arrival_timeout_ms: 50,
            proposal_data_timeout_ms: 10_000,
            verifier_build_timeout_ms: 100,
            overdue_block_ms: tick_ms,
            pruned_timeout_ms: 600,
            sync_retry_delay_ms: 50,
            readiness_offset_ms: tick_ms - tick_ms / 8,
            owner_probe_interval_ms: 100,
            owner_probe_retry_interval_ms: 50,
            owner_silence_timeout_ms: 225,
            standby_start_timeout_ms: 4 * tick_ms,
            owner_measurement_interval_ms: 16 * tick_ms,
            stored_block_allowance_ms: tick_ms + tick_ms / 2,
        }
    }

    /// Returns the first relation that does not hold.
    const fn validate(self) -> Result<Self, &'static str> {
        let leader_change_ms = self.max_block_gap_ms + self.proposal_margin_ms;
        let relations = [
            (
                self.max_vote_delay_ms < self.support_report_delay_ms,
                "max_vote_delay_ms must be below support_report_delay_ms",
            ),
            (
                self.receipt_hold_ms > self.receipt_lifetime_ms + self.max_receipt_lead_ms,
                "receipt_hold_ms must exceed receipt_lifetime_ms and max_receipt_lead_ms together",
            ),
            (
                self.receipt_hold_ms < self.attempt_timeout_ms,
                "receipt_hold_ms must be below attempt_timeout_ms",
            ),
            (
                self.max_block_gap_ms >= self.tick_ms + self.proposal_deadline_ms,
                "max_block_gap_ms must cover tick_ms and proposal_deadline_ms",
            ),
            (
                self.max_block_gap_ms <= MAX_LIVE_GAP_MS,
                "max_block_gap_ms must not count as a stall of the live clock",
            ),
            (
                self.max_proposal_deadline_ms < self.tick_ms + self.proposal_deadline_ms,
                "max_proposal_deadline_ms must precede the next tick's proposal_deadline_ms",
            ),
            (
                self.min_straggler_timeout_ms <= self.max_straggler_timeout_ms,
                "min_straggler_timeout_ms must not exceed max_straggler_timeout_ms",
            ),
            (
                self.proposal_margin_ms
                    > self.max_straggler_timeout_ms + self.follow_up_interval_ms,
                "proposal_margin_ms must exceed max_straggler_timeout_ms and follow_up_interval_ms together",
            ),
            (
                self.proposal_margin_ms > self.parent_finality_timeout_ms,
                "proposal_margin_ms must exceed parent_finality_timeout_ms",
            ),
            (
                self.stall_timeout_ms > leader_change_ms,
                "stall_timeout_ms must outlast a leader change",
            ),
            (
                self.tick_ms + leader_change_ms < IDLE_TIMEOUT_MS,
                "a failed leader must be replaced before the owners are overdue",
            ),
            (
                self.subscription_duration_ms >= 3 * self.subscription_renewal_interval_ms,
                "subscription_duration_ms must outlast two lost renewals",
            ),
            (
                self.min_response_timeout_ms >= 2 * self.max_round_trip_ms,
                "min_response_timeout_ms must cover twice max_round_trip_ms",
            ),
            (
                self.query_timeout_ms >= 4 * self.max_round_trip_ms,
                "query_timeout_ms must cover four times max_round_trip_ms",
            ),
            (
                self.dial_timeout_ms >= 5 * self.max_round_trip_ms,
                "dial_timeout_ms must cover five times max_round_trip_ms",
            ),
            (
                self.max_query_grace_period_ms > self.max_round_trip_ms,
                "max_query_grace_period_ms must exceed max_round_trip_ms",
            ),
            (
                self.block_response_timeout_ms > self.fetch_retry_ms,
                "block_response_timeout_ms must exceed fetch_retry_ms",
            ),
            (
                self.first_resend_delay_ms > self.support_report_delay_ms,
                "first_resend_delay_ms must exceed support_report_delay_ms",
            ),
            (
                self.full_resend_delay_ms < self.attempt_timeout_ms,
                "full_resend_delay_ms must be below attempt_timeout_ms",
            ),
            (
                self.attempt_timeout_ms <= self.max_proposal_clock_difference_ms,
                "attempt_timeout_ms must not exceed max_proposal_clock_difference_ms",
            ),
            (
                self.omission_timeout_ms > self.max_block_gap_ms,
                "omission_timeout_ms must outlast one leader's max_block_gap_ms",
            ),
            (
                self.proposal_data_timeout_ms > self.attempt_timeout_ms,
                "proposal_data_timeout_ms must exceed attempt_timeout_ms",
            ),
            (
                self.owner_silence_timeout_ms
                    > self.owner_probe_interval_ms + self.owner_probe_retry_interval_ms,
                "owner_silence_timeout_ms must outlast a probe and its repetition",
            ),
            (
                self.standby_start_timeout_ms <= IDLE_TIMEOUT_MS,
                "standby_start_timeout_ms must not exceed the timeout of an idle owner",
            ),
        ];
        let mut index = 0;
        while index < relations.len() {
            if let (false, reason) = relations[index] {
                return Err(reason);
            }
            index += 1;
        }
        Ok(self)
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

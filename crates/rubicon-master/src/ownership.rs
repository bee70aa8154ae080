//! Who owns a shard. All times here are live time. Ownership moves in three ways:
//!
//! - **Timeout.** The shard finalizes nothing until its deadline, and passes to its next collator.
//! - **Hand-back.** The preferred owner signs a [`Readiness`] after a hold-off.
//! - **Stale `master_ref`.** A standby attests to inbound data that the owner has not read, and
//!   the owner still has not read it two ticks later.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::TICK_MS;

use crate::{LiveClock, PROPOSAL_DEADLINE_MS, Readiness, ShardEntry};

/// The progress timeout at each back-off level. The first is two ticks and the time for a
/// certificate. The last, plus a tick and a block, stays under the 5 s in which blocks must resume.
const TIMEOUTS_MS: [u64; 3] = [
    2 * TICK_MS + PROPOSAL_DEADLINE_MS,
    3 * TICK_MS + PROPOSAL_DEADLINE_MS,
    5 * TICK_MS,
];

/// The timeout before a shard's first block, while its processes load the genesis state.
const FIRST_BLOCK_TIMEOUT_MS: u64 = 8 * TICK_MS;

/// A gap this long between master blocks means that processes may have restarted.
pub(crate) const OUTAGE_GAP_MS: u64 = 5 * TICK_MS;

/// The minimum time that an owner has for its first block after an outage.
const OUTAGE_TIMEOUT_MS: u64 = 4 * TICK_MS;

/// Progress this long into a term resets the back-off.
const STABLE_TERM_MS: u64 = 6 * TICK_MS;

/// The time before a hand-back. It doubles each time the preferred owner loses a short term.
const HOLD_OFF_MS: u64 = 8 * TICK_MS;
const MAX_HOLD_OFF_DOUBLINGS: u8 = 6;

/// A preferred owner's term of this length resets the hold-off.
const LONG_TERM_MS: u64 = 50 * TICK_MS;

/// The age at which a `master_ref` is stale, so that a standby with newer data may claim the shard.
pub const STALE_MASTER_REF_MS: u64 = 3 * TICK_MS;

/// How far a ready collator may be behind the shard's final tip, for the statement's transit.
const MAX_READINESS_LAG_BLOCKS: u64 = 2;

/// One shard's ownership timers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Failover {
    deadline_ms: u64,
    term_started_ms: u64,
    backoff_level: u8,
    hold_off_doublings: u8,
    claim: Option<Claim>,
}

/// A standby's accepted attestation. It gives the owner time to catch up, because both often
/// receive late slices at the same moment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Claim {
    collator: u16,
    complete_master_height: u64,
    due_ms: u64,
}

impl Default for Failover {
    fn default() -> Self {
        Self {
            deadline_ms: FIRST_BLOCK_TIMEOUT_MS,
            term_started_ms: 0,
            backoff_level: 0,
            hold_off_doublings: 0,
            claim: None,
        }
    }
}

impl Failover {
    /// The live time at which the owner loses the shard unless it makes progress.
    pub fn deadline_ms(&self) -> u64 {
        self.deadline_ms
    }

    /// The live time from which the preferred owner may take the shard back.
    pub fn compute_hand_back_time_ms(&self) -> u64 {
        self.term_started_ms + (HOLD_OFF_MS << self.hold_off_doublings)
    }
}

/// The effect of a readiness statement.
pub(crate) enum ReadinessEffect {
    HandBack,
    Claim,
}

impl ShardEntry {
    /// Restarts the timeout after a block became final.
    pub(crate) fn record_progress(&mut self, now_ms: u64) {
        let failover = &mut self.failover;
        if now_ms - failover.term_started_ms >= STABLE_TERM_MS {
            failover.backoff_level = 0;
        }
        failover.deadline_ms = now_ms + TIMEOUTS_MS[usize::from(failover.backoff_level)];
        let master_ref = self.header.master_ref;
        failover
            .claim
            .take_if(|claim| master_ref >= claim.complete_master_height);
    }

    pub(crate) fn record_outage(&mut self, now_ms: u64) {
        self.failover.deadline_ms = self.failover.deadline_ms.max(now_ms + OUTAGE_TIMEOUT_MS);
        self.failover.claim = None;
    }

    /// What a statement with these values would do. `collators` is the shard's list.
    pub(crate) fn evaluate_readiness(
        &self,
        collators: &[u16],
        clock: &LiveClock,
        collator: u16,
        height: u64,
        complete_master_height: u64,
    ) -> Option<ReadinessEffect> {
        let is_stale = |master_height| clock.is_older_than(master_height, STALE_MASTER_REF_MS);
        let is_caught_up = self.header.height.saturating_sub(height) <= MAX_READINESS_LAG_BLOCKS;
        if collator == self.owner
            || !collators.contains(&collator)
            || !is_caught_up
            || is_stale(complete_master_height)
        {
            return None;
        }
        if collator == collators[0] && clock.now_ms() >= self.failover.compute_hand_back_time_ms() {
            return Some(ReadinessEffect::HandBack);
        }
        let can_claim = self.failover.claim.is_none() && self.header.height > 0;
        (can_claim && is_stale(self.header.master_ref)).then_some(ReadinessEffect::Claim)
    }

    /// Applies `readiness` if it has an effect, and then the timers that have expired.
    pub(crate) fn update_owner(
        &mut self,
        collators: &[u16],
        clock: &LiveClock,
        readiness: Option<&Readiness>,
    ) {
        let now_ms = clock.now_ms();
        if let Some(readiness) = readiness.filter(|readiness| readiness.term == self.term) {
            let Readiness {
                collator,
                height,
                complete_master_height,
                ..
            } = *readiness;
            match self.evaluate_readiness(
                collators,
                clock,
                collator,
                height,
                complete_master_height,
            ) {
                Some(ReadinessEffect::HandBack) => self.start_term(collator, now_ms),
                Some(ReadinessEffect::Claim) => {
                    let due_ms = now_ms + TIMEOUTS_MS[0];
                    self.failover.claim = Some(Claim {
                        collator,
                        complete_master_height,
                        due_ms,
                    });
                }
                None => {}
            }
        }
        if let Some(claim) = self.failover.claim.take_if(|claim| now_ms >= claim.due_ms) {
            self.replace_failed_owner(collators, claim.collator, now_ms);
        } else if now_ms >= self.failover.deadline_ms {
            let index = collators
                .iter()
                .position(|&collator| collator == self.owner);
            let next_index = index.map_or(0, |index| (index + 1) % collators.len());
            self.replace_failed_owner(collators, collators[next_index], now_ms);
        }
    }

    fn replace_failed_owner(&mut self, collators: &[u16], successor: u16, now_ms: u64) {
        let failover = &mut self.failover;
        if self.owner == collators[0] {
            let term_ms = now_ms - failover.term_started_ms;
            if self.term == 0 || term_ms >= LONG_TERM_MS {
                failover.hold_off_doublings = 0;
            } else if usize::from(failover.backoff_level) < TIMEOUTS_MS.len() - 1 {
                // At the last level every collator is timing out, which says nothing about this one.
                failover.hold_off_doublings =
                    (failover.hold_off_doublings + 1).min(MAX_HOLD_OFF_DOUBLINGS);
            }
        }
        failover.backoff_level = (failover.backoff_level + 1).min(TIMEOUTS_MS.len() as u8 - 1);
        self.start_term(successor, now_ms);
    }

    fn start_term(&mut self, owner: u16, now_ms: u64) {
        // A shard's only collator keeps its term, and with it its clients' streams.
        self.term += u64::from(owner != self.owner);
        self.owner = owner;
        let timeout_ms = match self.header.height {
            0 => FIRST_BLOCK_TIMEOUT_MS,
            // A new owner learns of its term after a tick has begun, so level 0 is too short.
            _ => TIMEOUTS_MS[usize::from(self.failover.backoff_level.max(1))],
        };
        self.failover.deadline_ms = now_ms + timeout_ms;
        self.failover.term_started_ms = now_ms;
        self.failover.claim = None;
    }
}

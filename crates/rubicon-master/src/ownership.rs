//! Who owns a shard. All times here are live time.
//!
//! The owner has one deadline, which each final block renews. The leader decides which blocks become
//! final, so a missed deadline proves nothing about the owner. The shard passes to another collator
//! only if a standby's [`Readiness`] has a quorum's failover votes too, and the timeout then backs off.
//! A statement can have three effects:
//!
//! - **Failback.** The preferred owner takes the shard back after a delay. This needs no votes.
//! - **Stale owner.** The standby has inbound data that the owner has not read. Only blocks that
//!   read it renew the deadline.
//! - **Failed owner.** The owner does not answer, or makes no block. The deadline comes a tick sooner,
//!   so an owner that is alive and on time keeps the shard. After a stall, it has already passed.
//!
//! Verifiers vote against an owner that answers only once it is *overdue*, after at least
//! [`IDLE_TIMEOUT_MS`]. While over a third of the shards are late, the verifiers are the likely cause,
//! and that time extends up to [`OVERLOAD_TIMEOUT_MS`].

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::TICK_MS;

use crate::{LiveClock, Readiness, ShardEntry, live_time::MAX_AGE_MS};

/// How much later in its tick than its parent a block may become final without counting as missed.
const FINALITY_JITTER_MS: u64 = 150;

/// The progress timeout at each back-off level. The first allows one missed tick.
/// The last, plus a tick and a block, stays under the 5 s in which blocks must resume.
const TIMEOUTS_MS: [u64; 3] = [
    2 * TICK_MS + FINALITY_JITTER_MS,
    3 * TICK_MS + FINALITY_JITTER_MS,
    5 * TICK_MS,
];

/// The age of a shard's last final block up to which its deadline waits while many shards are late.
pub const OVERLOAD_TIMEOUT_MS: u64 = MAX_AGE_MS;

/// The least timeout of an owner that answers probes, or that has just replaced another.
pub(crate) const IDLE_TIMEOUT_MS: u64 = 5 * TICK_MS + FINALITY_JITTER_MS;

/// An owner is overdue this long before its timeout, so that the failover votes are there by then.
const OVERDUE_LEAD_MS: u64 = TICK_MS / 2;

/// The timeout before a shard's first block, while its processes load the genesis state.
const FIRST_BLOCK_TIMEOUT_MS: u64 = 8 * TICK_MS;

/// A gap this long between master blocks means that processes may have restarted.
pub(crate) const OUTAGE_GAP_MS: u64 = 5 * TICK_MS;

/// The minimum time that an owner has for its first block after an outage.
const OUTAGE_TIMEOUT_MS: u64 = 4 * TICK_MS;

/// Progress this long into a term resets the back-off.
const STABLE_TERM_MS: u64 = 6 * TICK_MS;

/// The time before a failback. It doubles each time the preferred owner loses a short term.
const FAILBACK_DELAY_MS: u64 = 8 * TICK_MS;
const MAX_FAILBACK_DOUBLINGS: u8 = 6;

/// A preferred owner's term of this length resets the failback delay.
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
    failback_doublings: u8,
    claim: Option<Claim>,
}

/// A standby's accepted attestation. It gives the owner time to catch up, because both often
/// receive late slices at the same moment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Claim {
    collator: u16,
    /// The `master_ref` from which a block counts as progress.
    complete_master_height: u64,
}

impl Default for Failover {
    fn default() -> Self {
        Self {
            deadline_ms: FIRST_BLOCK_TIMEOUT_MS,
            term_started_ms: 0,
            backoff_level: 0,
            failback_doublings: 0,
            claim: None,
        }
    }
}

impl Failover {
    /// The live time from which the owner loses the shard, if it makes no progress and the verifiers
    /// vote against it.
    pub fn deadline_ms(&self) -> u64 {
        self.deadline_ms
    }

    /// The live time from which the preferred owner may take the shard back.
    pub fn compute_failback_time_ms(&self) -> u64 {
        self.term_started_ms + (FAILBACK_DELAY_MS << self.failback_doublings)
    }
}

/// The effect of a readiness statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadinessEffect {
    /// The signer is the preferred owner, and takes the shard back.
    Failback,
    /// Blocks that lack the signer's inbound data stop renewing the deadline.
    StaleOwner,
    /// The signer takes the shard unless a block becomes final by the deadline.
    FailedOwner,
}

impl ReadinessEffect {
    /// Whether a statement has this effect only with a [`certificate`](Readiness::certificate).
    pub fn needs_certificate(self) -> bool {
        self != Self::Failback
    }
}

/// What the ownership rules read besides the shard's entry.
pub(crate) struct OwnershipContext<'a> {
    /// The shard's collators, the preferred owner first.
    pub collators: &'a [u16],
    pub clock: &'a LiveClock,
    /// The time of the master block.
    pub time_ms: u64,
}

impl ShardEntry {
    /// Renews the deadline after a block became final, unless the block ignores a claim's data.
    pub(crate) fn record_progress(&mut self, context: &OwnershipContext) {
        let (failover, now_ms, master_ref) = (
            &mut self.failover,
            context.clock.now_ms(),
            self.header.master_ref,
        );
        (failover.claim).take_if(|claim| master_ref >= claim.complete_master_height);
        if failover.claim.is_none() {
            if now_ms - failover.term_started_ms >= STABLE_TERM_MS {
                failover.backoff_level = 0;
            }
            failover.deadline_ms = now_ms + TIMEOUTS_MS[usize::from(failover.backoff_level)];
        }
    }

    pub(crate) fn record_outage(&mut self, now_ms: u64) {
        self.failover.deadline_ms = self.failover.deadline_ms.max(now_ms + OUTAGE_TIMEOUT_MS);
        self.failover.claim = None;
    }

    /// Keeps the deadline a tick ahead, unless the owner is silent or has replaced another recently.
    pub(crate) fn record_overload(&mut self, context: &OwnershipContext) {
        let progress_height = match &self.failover.claim {
            _ if self.failover.backoff_level > 0 => return,
            Some(claim) if claim.complete_master_height == 0 => return,
            Some(_) => self.header.master_ref,
            None => self.finalized_at,
        };
        let remaining_ms = OVERLOAD_TIMEOUT_MS - context.clock.get_age_ms(progress_height);
        let deadline_ms = context.clock.now_ms() + remaining_ms.min(TICK_MS);
        self.failover.deadline_ms = self.failover.deadline_ms.max(deadline_ms);
    }

    /// Whether the shard has missed a tick. Its `master_ref` is then always old. Taking it over would
    /// bypass the back-off, and discard an attempt that only needs longer.
    fn is_late(&self, context: &OwnershipContext) -> bool {
        context.clock.get_age_ms(self.finalized_at) >= 2 * TICK_MS - FINALITY_JITTER_MS
    }

    /// The timeout of an owner that answers probes.
    fn compute_idle_deadline_ms(&self, clock: &LiveClock) -> u64 {
        let progress_ms = (clock.now_ms()).saturating_sub(clock.get_age_ms(self.finalized_at));
        let start_ms = progress_ms.max(self.failover.term_started_ms);
        (self.failover.deadline_ms).max(start_ms + IDLE_TIMEOUT_MS)
    }

    /// See [`MasterState::is_owner_overdue`](crate::MasterState::is_owner_overdue).
    pub(crate) fn is_overdue(&self, clock: &LiveClock) -> bool {
        clock.now_ms() + OVERDUE_LEAD_MS >= self.compute_idle_deadline_ms(clock)
    }

    /// The deadline after a statement with [`ReadinessEffect::FailedOwner`]. Unless the owner is new, a
    /// stall of the master chain counts in full, because the verifiers have observed the owner themselves.
    fn compute_failure_deadline_ms(&self, context: &OwnershipContext) -> u64 {
        if self.header.height == 0 || self.failover.backoff_level > 0 {
            return self.compute_idle_deadline_ms(context.clock);
        }
        let age_ms = context.time_ms.saturating_sub(self.header.chain_time_ms);
        (self.failover.deadline_ms.saturating_sub(TICK_MS))
            .min(context.clock.now_ms() + TIMEOUTS_MS[0].saturating_sub(age_ms))
    }

    /// The live time at which the owner is replaced unless a block comes first, after any statement
    /// with `effect`. `None` without a claim against it.
    pub(crate) fn find_replacement_time_ms(
        &self,
        context: &OwnershipContext,
        effect: Option<ReadinessEffect>,
    ) -> Option<u64> {
        match effect {
            Some(ReadinessEffect::FailedOwner) => Some(self.compute_failure_deadline_ms(context)),
            _ => (self.failover.claim.is_some()).then_some(self.failover.deadline_ms),
        }
    }

    /// What `readiness` would do.
    pub(crate) fn find_effect(
        &self,
        context: &OwnershipContext,
        readiness: &Readiness,
    ) -> Option<ReadinessEffect> {
        let (height, complete_master_height) = (readiness.height, readiness.complete_master_height);
        let effect =
            self.evaluate_readiness(context, readiness.collator, height, complete_master_height)?;
        let has_evidence = readiness.certificate.is_some() || !effect.needs_certificate();
        (readiness.term == self.term && has_evidence).then_some(effect)
    }

    /// What a statement with these values would do, in this term and with any certificate that it needs.
    pub(crate) fn evaluate_readiness(
        &self,
        context: &OwnershipContext,
        collator: u16,
        height: u64,
        complete_master_height: u64,
    ) -> Option<ReadinessEffect> {
        let OwnershipContext {
            collators, clock, ..
        } = *context;
        let is_stale = |master_height| clock.is_older_than(master_height, STALE_MASTER_REF_MS);
        let is_caught_up = self.header.height.saturating_sub(height) <= MAX_READINESS_LAG_BLOCKS;
        let failure = (self.failover.claim.is_none() && height == self.header.height)
            .then_some(ReadinessEffect::FailedOwner);
        if collator == self.owner || !collators.contains(&collator) || !is_caught_up {
            None
        } else if is_stale(complete_master_height) {
            // Such a standby can still run externals, which is better than no block.
            failure.filter(|_| self.is_overdue(clock))
        } else if self.is_late(context) {
            failure
        } else if collator == collators[0]
            && clock.now_ms() >= self.failover.compute_failback_time_ms()
        {
            Some(ReadinessEffect::Failback)
        } else if self.failover.claim.is_some() {
            None
        } else if self.header.height > 0 && is_stale(self.header.master_ref) {
            Some(ReadinessEffect::StaleOwner)
        } else {
            failure
        }
    }

    /// Applies `readiness` if it has an effect, and then a claim whose deadline has passed.
    pub(crate) fn update_owner(
        &mut self,
        context: &OwnershipContext,
        readiness: Option<&Readiness>,
    ) {
        let (collators, now_ms) = (context.collators, context.clock.now_ms());
        if let Some(readiness) = readiness {
            self.apply_readiness(context, readiness);
        }
        let is_expired = now_ms >= self.failover.deadline_ms;
        let Some(claim) = self.failover.claim.take_if(|_| is_expired) else {
            return;
        };
        // Two standbys must not pass the shard to each other for ever, so the rotation decides between them.
        let successor = if [self.owner, claim.collator].contains(&collators[0]) {
            claim.collator
        } else {
            let index = (collators.iter()).position(|&collator| collator == self.owner);
            collators[index.map_or(0, |index| (index + 1) % collators.len())]
        };
        self.replace_failed_owner(collators, successor, now_ms);
    }

    /// Converts the collator indexes to those of the next epoch. `renumber` returns `None` for a
    /// collator that no longer serves the shard. If that is the owner, `successor` takes over.
    pub(crate) fn renumber_collators(
        &mut self,
        renumber: impl Fn(u16) -> Option<u16>,
        successor: u16,
        now_ms: u64,
    ) {
        self.failover.claim = self.failover.claim.take().and_then(|claim| {
            Some(Claim {
                collator: renumber(claim.collator)?,
                ..claim
            })
        });
        if let Some(owner) = renumber(self.owner) {
            self.owner = owner;
        } else {
            (self.owner, self.term) = (successor, self.term + 1);
            self.failover = Failover::default();
            self.start_term(successor, now_ms);
        }
    }

    fn apply_readiness(&mut self, context: &OwnershipContext, readiness: &Readiness) {
        let Readiness {
            collator,
            complete_master_height,
            ..
        } = *readiness;
        let now_ms = context.clock.now_ms();
        let create_claim = |complete_master_height| Claim {
            collator,
            complete_master_height,
        };
        match self.find_effect(context, readiness) {
            Some(ReadinessEffect::Failback) => self.start_term(collator, now_ms),
            Some(ReadinessEffect::StaleOwner) => {
                self.failover.claim = Some(create_claim(complete_master_height))
            }
            Some(ReadinessEffect::FailedOwner) => {
                self.failover.claim = Some(create_claim(0));
                self.failover.deadline_ms = self.compute_failure_deadline_ms(context);
            }
            None => {}
        }
    }

    fn replace_failed_owner(&mut self, collators: &[u16], successor: u16, now_ms: u64) {
        let failover = &mut self.failover;
        if self.owner == collators[0] {
            let term_ms = now_ms - failover.term_started_ms;
            if self.term == 0 || term_ms >= LONG_TERM_MS {
                failover.failback_doublings = 0;
            } else if usize::from(failover.backoff_level) < TIMEOUTS_MS.len() - 1 {
                // At the last level every collator is timing out, which says nothing about this one.
                failover.failback_doublings =
                    (failover.failback_doublings + 1).min(MAX_FAILBACK_DOUBLINGS);
            }
        }
        failover.backoff_level = (failover.backoff_level + 1).min(TIMEOUTS_MS.len() as u8 - 1);
        self.start_term(successor, now_ms);
    }

    fn start_term(&mut self, owner: u16, now_ms: u64) {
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

//! The refusals that need no account state: rules, expiry, full storage and back-pressure.

use std::{collections::BTreeMap, sync::Arc};

use rubicon_api::proto::Reason;
use rubicon_engine::{Application, Executor, ExternalOf};
use rubicon_master::{Congestion, MasterState, Throttle};
use rubicon_shard::{
    Now,
    mempool::{Candidate, Coverage, Mempool},
};
use rubicon_types::{Address, TICK_MS};

use crate::{
    check::Check,
    context::AdmissionContext,
    expiring_runs::ExpiringRuns,
    refusal::{OVERLOADED, Refusal},
    shard_floods::ShardFloods,
};

/// After an outage of its own, a shard refuses nothing as stalled for this long, because the other
/// shards are probably resuming too. An outage is half of this time without a block.
const RESUME_GRACE_MS: u64 = 8 * TICK_MS;

fn list_destinations<A: Application>(
    congestion: &Congestion,
    external: &ExternalOf<A>,
) -> impl Iterator<Item = Address> {
    congestion.add_bounces(
        A::Executor::get_sender(external),
        A::list_destinations(external),
    )
}

pub(crate) struct AdmissionFilter<A: Application> {
    context: Arc<AdmissionContext<A>>,
    /// `None` while no destination is congested.
    congestion: Option<Congestion>,
    throttle: Throttle,
    floods: ShardFloods,
    expiring_runs: ExpiringRuns,
    /// The master chain time at which [`RESUME_GRACE_MS`] ends.
    grace_end_ms: u64,
    /// Whether the committee's disks have no room for more blocks that are not archived.
    pub is_storage_full: bool,
}

impl<A: Application> AdmissionFilter<A> {
    pub fn new(context: Arc<AdmissionContext<A>>) -> Self {
        Self {
            floods: ShardFloods::new(context.config.shard_count()),
            context,
            congestion: None,
            throttle: Throttle::default(),
            expiring_runs: ExpiringRuns::default(),
            grace_end_ms: 0,
            is_storage_full: false,
        }
    }

    pub fn apply_master_state(&mut self, state: &MasterState) {
        self.expiring_runs = ExpiringRuns::default();
        (self.floods).remove_expired(self.context.runtime.monotonic_ms());
        let mut congestion =
            (self.context.forwarders).compute_congestion(state, &self.context.master);
        let last_block_ms = state.shards[self.context.shard.shard().index()]
            .header
            .chain_time_ms;
        if last_block_ms + RESUME_GRACE_MS / 2 < state.time_ms {
            self.grace_end_ms = state.time_ms + RESUME_GRACE_MS;
        }
        if state.time_ms < self.grace_end_ms {
            congestion.remove_stalls();
        }
        let is_enforced = !congestion.is_empty() && !self.context.shard.ignores_back_pressure();
        self.congestion = is_enforced.then_some(congestion);
    }

    /// Marks the candidates that would be refused, which spares their signature checks.
    ///
    /// A connection's earlier candidates count against a congested destination's allowance for that
    /// connection only, so unverified ones cannot use up the allowance of others.
    pub fn filter_candidates(
        &mut self,
        now: Now,
        mempool: &mut Mempool<ExternalOf<A>>,
        candidates: Vec<Candidate<ExternalOf<A>>>,
    ) -> Vec<Check<ExternalOf<A>>> {
        let mut throttles = BTreeMap::new();
        let filter_candidate = |mut candidate: Candidate<ExternalOf<A>>| {
            let verdict = (self.check_candidate(now, &candidate))
                .and_then(|()| self.check_flood(now, mempool, &candidate));
            // A copy of an accepted external adds no load, and waits for that external's result.
            let is_copy = || mempool.contains_external(&candidate.summary.id);
            let verdict = match (verdict, &self.congestion) {
                (Ok(()), None) => Ok(()),
                _ if is_copy() => Ok(()),
                (Err(refusal), _) => Err(refusal),
                (Ok(()), Some(congestion)) => (throttles.entry(candidate.connection))
                    .or_insert_with(|| self.throttle.clone())
                    .admit_payment(
                        congestion,
                        list_destinations::<A>(congestion, &candidate.external),
                        now.chain_ms,
                    )
                    .map_err(Refusal::from),
            };
            let is_expiring = verdict.is_err_and(|refusal| refusal.reason == Reason::Expiring);
            self.expiring_runs
                .relink_candidate(&mut candidate, is_expiring);
            Check::new(candidate, verdict.err())
        };
        candidates.into_iter().map(filter_candidate).collect()
    }

    fn check_flood(
        &mut self,
        now: Now,
        mempool: &mut Mempool<ExternalOf<A>>,
        candidate: &Candidate<ExternalOf<A>>,
    ) -> Result<(), Refusal> {
        let shard_count = self.context.config.shard_count();
        let shards =
            A::list_destinations(&candidate.external).map(|address| address.shard(shard_count));
        let is_flood =
            (self.floods).record_external(now.monotonic_ms, candidate.connection, shards);
        if is_flood {
            mempool.window.limit_growth();
        }
        match is_flood && mempool.has_missed_flush(candidate) {
            true => Err(Refusal::new(Reason::DestinationCongested, 2 * TICK_MS)),
            false => Ok(()),
        }
    }

    fn check_candidate(
        &self,
        now: Now,
        candidate: &Candidate<ExternalOf<A>>,
    ) -> Result<(), Refusal> {
        A::check_rules(&candidate.external)?;
        let expires_at_ms = candidate.summary.expires_at_ms;
        self.check_lifetime(expires_at_ms, now.chain_ms)?;
        // Behind a backlog, an external must not take capacity in the next block only to expire there.
        let min_expiry_ms = match candidate.arrived_ms + TICK_MS <= now.monotonic_ms {
            true => (now.chain_ms + 1).next_multiple_of(TICK_MS),
            false => now.chain_ms,
        };
        if expires_at_ms < min_expiry_ms {
            return Err(Refusal::new(Reason::Expiring, 2 * TICK_MS));
        }
        if self.is_storage_full {
            Err(OVERLOADED)
        } else {
            Ok(())
        }
    }

    /// Fails if `expires_at_ms` is further from `chain_time_ms` than the epoch allows.
    pub fn check_lifetime(&self, expires_at_ms: u64, chain_time_ms: u64) -> Result<(), Refusal> {
        let lifetime_ms = expires_at_ms.saturating_sub(chain_time_ms);
        match lifetime_ms.saturating_sub(self.context.config.max_payment_lifetime_ms) {
            0 => Ok(()),
            excess_ms => Err(Refusal::new(
                Reason::LifetimeTooLong,
                excess_ms.clamp(TICK_MS, u32::MAX.into()),
            )),
        }
    }

    /// Takes the allowance of congested destinations for a verified external that its sender can afford.
    /// One that would fail gets none, and may not pass without any, because a credit could make it succeed.
    pub fn charge_destinations(
        &mut self,
        now_ms: u64,
        external: &ExternalOf<A>,
        get_coverage: impl FnOnce() -> Option<Coverage>,
    ) -> Result<(), Refusal> {
        let Some(congestion) = &self.congestion else {
            return Ok(());
        };
        let mut destinations = list_destinations::<A>(congestion, external);
        let verdict = match get_coverage() {
            None | Some(Coverage::None) => Ok(()),
            Some(Coverage::Full) => self
                .throttle
                .admit_payment(congestion, destinations, now_ms),
            Some(_) => destinations.try_for_each(|address| congestion.check_destination(&address)),
        };
        Ok(verdict?)
    }
}

//! One source shard's share of what congested destinations still admit.

use std::collections::BTreeMap;

use rubicon_types::{Address, ShardId, TICK_MS};

use crate::{
    Congested, Congestion,
    congestion::{Backlog, Restriction},
};

const TICK_US: u64 = TICK_MS * 1000;
/// How far ahead of its rate a backlog's admission may run.
const BURST_US: u64 = TICK_US / 4;
/// The same for a whole shard. After a stall, its sources admit their queued payments at once, and a
/// load far below the rate must pass.
const SHARD_BURST_US: u64 = TICK_US;
/// A source that uses up a shard's burst has only [`BURST_US`] for this long, or each new throttle of a
/// flooded shard would overshoot.
const FLOOD_MEMORY_MS: u64 = 16 * TICK_MS;

/// Paces transfers to each backlog at its published `admit_count` per tick, divided evenly among
/// the source shards. One instance serves one source shard, across master states.
#[derive(Clone, Debug, Default)]
pub struct Throttle {
    debts: BTreeMap<Backlog, Debt>,
    repaid_at_ms: u64,
    /// See [`FLOOD_MEMORY_MS`].
    flooded_until_ms: BTreeMap<ShardId, u64>,
}

/// The transfers that were admitted ahead of a backlog's rate. They are repaid at the current
/// rate, so a large payment at a moment of a low rate does not delay the next ones for minutes.
#[derive(Clone, Copy, Debug, Default)]
struct Debt {
    /// The time that they take at one transfer per tick.
    duration_us: u64,
    updated_at_ms: u64,
}

impl Debt {
    /// What remains at `now_ms`, with `allowance` transfers per tick.
    fn repay(self, allowance: u64, now_ms: u64) -> Self {
        let elapsed_ms = now_ms.saturating_sub(self.updated_at_ms);
        Self {
            duration_us: (self.duration_us)
                .saturating_sub(elapsed_ms.saturating_mul(1000 * allowance)),
            updated_at_ms: now_ms.max(self.updated_at_ms),
        }
    }
}

/// The transfers per tick of one source shard. It is 0 only if `admit_count` is.
fn compute_allowance(congestion: &Congestion, restriction: &Restriction) -> u64 {
    u64::from(restriction.admit_count).div_ceil(congestion.shard_count().into())
}

impl Throttle {
    fn get_burst_us(&self, backlog: Backlog, now_ms: u64) -> u64 {
        let is_flooded =
            |shard| (self.flooded_until_ms.get(&shard)).is_some_and(|&until_ms| now_ms < until_ms);
        match backlog {
            Backlog::Shard(shard) if !is_flooded(shard) => SHARD_BURST_US,
            _ => BURST_US,
        }
    }

    /// Fails if a payment to all of `destinations` would be refused now. It charges nothing.
    pub fn check_payment(
        &self,
        congestion: &Congestion,
        destinations: impl IntoIterator<Item = Address>,
        now_ms: u64,
    ) -> Result<(), Congested> {
        let is_exhausted = |restriction: &&Restriction| {
            let allowance = compute_allowance(congestion, restriction);
            let debt = self.debts.get(&restriction.backlog).copied();
            let burst_us = self.get_burst_us(restriction.backlog, now_ms);
            debt.unwrap_or_default()
                .repay(allowance, now_ms)
                .duration_us
                >= burst_us * allowance
        };
        let mut restrictions = destinations
            .into_iter()
            .flat_map(|destination| congestion.list_restrictions(&destination));
        restrictions
            .find(is_exhausted)
            .map_or(Ok(()), |restriction| Err(restriction.reason.into()))
    }

    /// Admits a payment to all of `destinations` and charges for it, or refuses it and charges
    /// nothing. Call it last, for a payment that has passed every other check.
    pub fn admit_payment(
        &mut self,
        congestion: &Congestion,
        destinations: impl IntoIterator<Item = Address>,
        now_ms: u64,
    ) -> Result<(), Congested> {
        let mut charges: Vec<&Restriction> = Vec::new();
        for destination in destinations {
            self.check_payment(congestion, [destination], now_ms)?;
            charges.extend(congestion.list_restrictions(&destination));
        }
        for restriction in charges {
            let allowance = compute_allowance(congestion, restriction);
            let burst_us = self.get_burst_us(restriction.backlog, now_ms);
            let debt = self.debts.entry(restriction.backlog).or_default();
            *debt = debt.repay(allowance, now_ms);
            debt.duration_us += TICK_US;
            if let Backlog::Shard(shard) = restriction.backlog
                && debt.duration_us >= burst_us * allowance
            {
                self.flooded_until_ms
                    .insert(shard, now_ms + FLOOD_MEMORY_MS);
            }
        }
        if now_ms.abs_diff(self.repaid_at_ms) >= TICK_MS {
            self.repaid_at_ms = now_ms;
            self.debts.retain(|backlog, debt| {
                congestion
                    .find_restriction(backlog)
                    .is_some_and(|restriction| {
                        *debt = debt.repay(compute_allowance(congestion, restriction), now_ms);
                        debt.duration_us > 0
                    })
            });
        }
        Ok(())
    }
}

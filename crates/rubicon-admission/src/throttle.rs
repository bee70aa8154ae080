//! Back-pressure at the source: this shard's part of what congested destinations admit per tick.

use std::{collections::BTreeMap, sync::Arc};

use rubicon_master::{Congestion, CongestionReason, MasterState};
use rubicon_types::{Address, Genesis, ShardId, SignedPayment};

/// What a limit applies to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Shard(ShardId),
    Account(Address),
}

#[derive(Default)]
pub(crate) struct Throttle {
    /// `None` while no destination is congested.
    congestion: Option<(Congestion, Arc<MasterState>)>,
    /// The transfers admitted and not yet paid for by a tick's allowance, and that allowance.
    usage: BTreeMap<Scope, (u32, u32)>,
}

impl Throttle {
    pub fn apply_master_state(&mut self, genesis: &Genesis, state: &Arc<MasterState>) {
        let congestion = Congestion::new(genesis, state);
        self.congestion = (!congestion.is_empty()).then(|| (congestion, state.clone()));
    }

    pub fn is_active(&self) -> bool {
        self.congestion.is_some()
    }

    /// Renews the allowances. A payment with more transfers than were left is paid off over later ticks.
    pub fn start_tick(&mut self) {
        self.usage.retain(|_, (used, allowance)| {
            *used = used.saturating_sub(*allowance);
            *used > 0
        });
    }

    /// Fails with a retry hint in milliseconds if a recipient's allowance is used up.
    pub fn check_payment(&self, payment: &SignedPayment) -> Result<(), u64> {
        let Some((congestion, state)) = &self.congestion else {
            return Ok(());
        };
        for recipient in payment.recipients() {
            let Err(congested) = congestion.check_destination(&recipient.address) else {
                continue;
            };
            let has_allowance = |(scope, allowance)| {
                self.usage.get(&scope).map_or(0, |(used, _)| *used) < allowance
            };
            let is_metered = matches!(
                congested.reason,
                CongestionReason::AccountBacklog | CongestionReason::ShardBacklog
            );
            if !is_metered || !list_allowances(state, &recipient.address).all(has_allowance) {
                return Err(congested.retry_after_ms);
            }
        }
        Ok(())
    }

    /// Like [`Self::check_payment`], and charges the payment's transfers if it passes.
    pub fn admit_payment(&mut self, payment: &SignedPayment) -> Result<(), u64> {
        self.check_payment(payment)?;
        if let Some((_, state)) = &self.congestion {
            for (scope, allowance) in payment
                .recipients()
                .flat_map(|recipient| list_allowances(state, &recipient.address))
            {
                let usage = self.usage.entry(scope).or_default();
                *usage = (usage.0 + 1, allowance.max(1));
            }
        }
        Ok(())
    }
}

/// The limits on transfers to `account`, each as one source shard's transfers per tick.
fn list_allowances(
    state: &MasterState,
    account: &Address,
) -> impl Iterator<Item = (Scope, u32)> + use<> {
    let shard_count = state.shards.len() as u8;
    let shard = account.shard(shard_count);
    let progress = &state.shards[shard.index()].header.progress;
    let accounts = &progress.congested_accounts;
    let listed = accounts
        .binary_search_by_key(account, |entry| entry.account)
        .ok();
    let account_limit = listed.map(|index| (Scope::Account(*account), accounts[index].admit_count));
    let shard_limit = progress
        .is_shard_congested
        .then_some((Scope::Shard(shard), progress.shard_admit_count));
    let limits = account_limit.into_iter().chain(shard_limit);
    limits.map(move |(scope, admit_count)| (scope, admit_count.div_ceil(shard_count.into())))
}

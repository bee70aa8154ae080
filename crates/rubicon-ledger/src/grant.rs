//! Grants: another key's right to pay from an account. `docs/integration/grants.md` has the rules.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Address, Hash};

use crate::{Account, GrantTerms, record_slots::select_slot};

/// The most active grants of one account.
pub const MAX_GRANTS: usize = 32;

/// The part of a grant that only [`Action::Grant`](crate::Action::Grant) writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GrantScope {
    /// The id of the payment that created the grant.
    pub id: Hash,
    /// The only key that signs under it.
    pub key: Address,
    /// The only account that it can pay, if there is one.
    pub payee: Option<Address>,
    /// The most that its payments can take in one period, fees included.
    pub limit: u64,
    /// The length of a period.
    pub period_s: u32,
}

/// The part of a grant that its payments and its revocation write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GrantUsage {
    /// The last chain time at which the grant is active.
    pub expires_at_ms: u64,
    /// The lowest unused number of its counter.
    pub next_sequence: u64,
    /// The first chain time of the period to which `spent` refers.
    pub period_start_ms: u64,
    /// The amounts and fees of that period.
    pub spent: u64,
}

impl GrantScope {
    pub(crate) const MAX_BYTES: usize = 109;
}

impl GrantUsage {
    pub(crate) const ENCODED_BYTES: usize = 32;
}

/// A grant at one chain time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    /// Who may pay whom, and how much.
    pub scope: GrantScope,
    /// Its counter, and the period that contains that time.
    pub usage: GrantUsage,
    /// Whether it has neither expired nor been revoked.
    pub is_active: bool,
    slot: u64,
}

impl Grant {
    /// What is left of the limit in the period.
    pub fn compute_allowance(&self) -> u64 {
        self.scope.limit.saturating_sub(self.usage.spent)
    }

    /// The chain time at which the next period starts.
    pub fn compute_renewal_ms(&self) -> u64 {
        (self.usage.period_start_ms).saturating_add(u64::from(self.scope.period_s) * 1000)
    }
}

impl Account {
    /// The stored grants at `chain_time_ms`, including those that have ended.
    pub fn list_grants(&self, chain_time_ms: u64) -> impl Iterator<Item = Grant> {
        let parts = std::iter::zip(
            self.extensions.list::<GrantScope>(),
            self.extensions.list::<GrantUsage>(),
        );
        parts.map(move |((slot, scope), (_, mut usage))| {
            let period_ms = u64::from(scope.period_s.max(1)) * 1000;
            let elapsed_ms = chain_time_ms.saturating_sub(usage.period_start_ms);
            if elapsed_ms >= period_ms {
                (usage.period_start_ms, usage.spent) = (chain_time_ms - elapsed_ms % period_ms, 0);
            }
            Grant {
                scope,
                usage,
                is_active: chain_time_ms <= usage.expires_at_ms,
                slot,
            }
        })
    }

    /// The stored grant with `id` at `chain_time_ms`, even if it has ended.
    pub fn find_grant(&self, id: &Hash, chain_time_ms: u64) -> Option<Grant> {
        (self.list_grants(chain_time_ms)).find(|grant| grant.scope.id == *id)
    }

    /// The grant of `key` that is active at `chain_time_ms`. There is at most one.
    pub fn find_active_grant(&self, key: &Address, chain_time_ms: u64) -> Option<Grant> {
        (self.list_grants(chain_time_ms)).find(|grant| grant.is_active && grant.scope.key == *key)
    }

    /// Whether any grant is stored, so that several counters may spend the balance.
    #[inline]
    pub fn has_grants(&self) -> bool {
        !self.extensions.is_empty() && self.extensions.list::<GrantUsage>().next().is_some()
    }

    /// Creates a grant with `id`; or, if its key has an active one, replaces the terms of that, which keeps
    /// its id, counter and spending. Returns false, and changes nothing, beyond [`MAX_GRANTS`].
    pub(crate) fn store_grant(
        &mut self,
        id: Hash,
        terms: GrantTerms,
        chain_time_ms: u64,
        max_payment_lifetime_ms: u64,
    ) -> bool {
        let (slot, id, usage) = match self.find_active_grant(&terms.key, chain_time_ms) {
            Some(grant) => (grant.slot, grant.scope.id, grant.usage),
            None => {
                let records = (self.list_grants(chain_time_ms))
                    .map(|grant| (grant.slot, grant.usage.expires_at_ms));
                let Some(slot) =
                    select_slot(records, MAX_GRANTS, chain_time_ms, max_payment_lifetime_ms)
                else {
                    return false;
                };
                let usage = GrantUsage {
                    period_start_ms: chain_time_ms,
                    ..GrantUsage::default()
                };
                (slot, id, usage)
            }
        };
        let scope = GrantScope {
            id,
            key: terms.key,
            payee: terms.payee,
            limit: terms.limit,
            period_s: terms.period_s,
        };
        let usage = GrantUsage {
            // An earlier time would shorten the retention of the counter.
            expires_at_ms: terms
                .expires_at_ms
                .unwrap_or(u64::MAX)
                .max(chain_time_ms.saturating_sub(1)),
            ..usage
        };
        self.extensions.set_by_id(slot, Some(scope));
        self.extensions.set_by_id(slot, Some(usage));
        true
    }

    /// Ends the active grants that satisfy `is_selected`, and returns their number.
    pub(crate) fn end_grants(
        &mut self,
        chain_time_ms: u64,
        is_selected: impl Fn(&Grant) -> bool,
    ) -> usize {
        let grants = self.list_grants(chain_time_ms);
        let grants = Vec::from_iter(grants.filter(|grant| grant.is_active && is_selected(grant)));
        for grant in &grants {
            let usage = GrantUsage {
                expires_at_ms: chain_time_ms.saturating_sub(1),
                ..grant.usage
            };
            self.extensions.set_by_id(grant.slot, Some(usage));
        }
        grants.len()
    }

    /// Records that a payment under the grant `id` took `amount`, and used the numbers below `next_sequence`.
    pub(crate) fn charge_grant(
        &mut self,
        id: &Hash,
        next_sequence: u64,
        amount: u64,
        chain_time_ms: u64,
    ) {
        if let Some(Grant { slot, usage, .. }) = self.find_grant(id, chain_time_ms) {
            let usage = GrantUsage {
                next_sequence,
                spent: usage.spent + amount,
                ..usage
            };
            self.extensions.set_by_id(slot, Some(usage));
        }
    }
}

//! One account's holds, grants and freeze, written from their specification.

#![deny(
    clippy::wildcard_enum_match_arm,
    clippy::match_wildcard_for_single_variants
)]

use std::collections::BTreeMap;

use rubicon_ledger::{Action, GrantTerms, HoldTerms, Outcome, SignedPayment};
use rubicon_types::{Address, ControllerKeys, Hash};

const FREEZE_TAG: u8 = 7;
const CONTROL_COUNTER_TAG: u8 = 8;
const HOLD_TAG: u8 = 9;
const CAPTURE_KEYS_TAG: u8 = 10;
const GRANT_TAG: u8 = 11;
const GRANT_USAGE_TAG: u8 = 12;
/// The most active records, and the number of slots.
const HOLD_LIMITS: (usize, u64) = (64, 80);
const GRANT_LIMITS: (usize, u64) = (32, 48);

/// Who signs an action, if the account's own keys do not.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Delegate {
    Payee(Hash),
    Grantee(Hash),
    Controllers,
}

pub(crate) fn find_delegate(action: &Action) -> Option<Delegate> {
    match *action {
        Action::Capture { hold_id, .. } | Action::Void { hold_id } => {
            Some(Delegate::Payee(hold_id))
        }
        Action::GrantedTransfers { grant_id, .. } => Some(Delegate::Grantee(grant_id)),
        Action::Refund { grant_id, .. } => grant_id.map(Delegate::Grantee),
        Action::Freeze | Action::Unfreeze | Action::Seize(_) => Some(Delegate::Controllers),
        Action::Transfers(_)
        | Action::Close
        | Action::SetForwarding { .. }
        | Action::Mint(_)
        | Action::Burn(_)
        | Action::SetKeys(_)
        | Action::Authorize(_)
        | Action::Grant(_)
        | Action::Revoke { .. } => None,
    }
}

/// Whether the signers of `payment` are all among `keys`, and at least `threshold`.
pub(crate) fn is_signed_by(payment: &SignedPayment, threshold: u8, keys: &[Address]) -> bool {
    let signers = payment.signers();
    let count = keys.iter().filter(|key| signers.contains(&key.0)).count();
    count == signers.len() && count >= usize::from(threshold)
}

/// A hold or a grant.
struct Record<T> {
    id: Hash,
    expires_at_ms: u64,
    value: T,
}

struct GrantState {
    terms: GrantTerms,
    next_sequence: u64,
    period_start_ms: u64,
    spent: u64,
}

impl GrantState {
    /// The start of the period that contains `time_ms`, and what has been spent in it.
    fn find_period(&self, time_ms: u64) -> (u64, u64) {
        let period_ms = 1000 * u64::from(self.terms.period_s);
        match time_ms.saturating_sub(self.period_start_ms) / period_ms {
            0 => (self.period_start_ms, self.spent),
            count => (self.period_start_ms + count * period_ms, 0),
        }
    }

    fn start_period(&mut self, time_ms: u64) {
        (self.period_start_ms, self.spent) = self.find_period(time_ms);
    }
}

/// The chain time of a block, and the chain's `max_payment_lifetime_ms`.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    pub time_ms: u64,
    pub lifetime_ms: u64,
}

fn choose_slot<T>(
    records: &BTreeMap<u64, Record<T>>,
    (max_active_count, slot_count): (usize, u64),
    clock: Clock,
) -> Option<u64> {
    let ended = (records
        .iter()
        .map(|(slot, record)| (record.expires_at_ms, *slot)))
    .filter(|(expires_at_ms, _)| *expires_at_ms < clock.time_ms);
    if records.len() - ended.clone().count() >= max_active_count {
        return None;
    }
    let free_slot = (0..slot_count).find(|slot| !records.contains_key(slot));
    match (ended.min(), free_slot) {
        (Some((end_ms, slot)), _)
            if clock.time_ms - end_ms > clock.lifetime_ms.saturating_mul(2) =>
        {
            Some(slot)
        }
        (oldest, free_slot) => free_slot.or(oldest.map(|(_, slot)| slot)),
    }
}

#[derive(Default)]
pub(crate) struct Delegations {
    /// By slot.
    holds: BTreeMap<u64, Record<HoldTerms>>,
    grants: BTreeMap<u64, Record<GrantState>>,
    /// The encoded order.
    freeze: Option<Vec<u8>>,
    control_sequence: u64,
}

impl Delegations {
    pub const NONE: &'static Self = &Self {
        holds: BTreeMap::new(),
        grants: BTreeMap::new(),
        freeze: None,
        control_sequence: 0,
    };

    pub fn is_empty(&self) -> bool {
        self.holds.is_empty() && self.grants.is_empty() && self.control_sequence == 0
    }

    pub fn is_frozen(&self) -> bool {
        self.freeze.is_some()
    }

    pub fn sum_holds(&self, time_ms: u64) -> u128 {
        (self
            .holds
            .values()
            .filter(|hold| hold.expires_at_ms >= time_ms))
        .map(|hold| u128::from(hold.value.amount))
        .sum()
    }

    pub fn has_active_grant(&self, key: &Address, time_ms: u64) -> bool {
        (self.grants.values())
            .any(|grant| grant.expires_at_ms >= time_ms && grant.value.terms.key == *key)
    }

    /// The next sequence number of `delegate`, if it may sign `payment`.
    pub fn authorize_delegate(
        &self,
        delegate: Delegate,
        payment: &SignedPayment,
        controllers: Option<&ControllerKeys>,
        time_ms: u64,
    ) -> Option<u64> {
        let mut credits = payment.recipients();
        match delegate {
            Delegate::Payee(id) => {
                let terms = &self.holds.values().find(|hold| hold.id == id)?.value;
                let is_signed = match &terms.capture_keys {
                    Some(set) => is_signed_by(payment, set.threshold, &set.keys),
                    None => is_signed_by(payment, 1, &[terms.payee]),
                };
                let is_excessive = credits
                    .any(|credit| credit.address != terms.payee || credit.amount > terms.amount);
                (is_signed && !is_excessive).then_some(0)
            }
            Delegate::Grantee(id) => {
                let grant = self.grants.values().find(|grant| grant.id == id)?;
                let GrantTerms { key, payee, .. } = grant.value.terms;
                let has_other_payee =
                    payee.is_some() && credits.any(|credit| Some(credit.address) != payee);
                (is_signed_by(payment, 1, &[key])
                    && grant.expires_at_ms >= time_ms
                    && !has_other_payee)
                    .then_some(grant.value.next_sequence)
            }
            Delegate::Controllers => controllers
                .filter(|set| is_signed_by(payment, set.threshold, &set.keys))
                .map(|_| self.control_sequence),
        }
    }

    /// The limit that `delegate` has besides the account's money, and the outcome of exceeding it.
    pub fn find_limit(&self, delegate: Delegate, time_ms: u64) -> Option<(u64, Outcome)> {
        match delegate {
            Delegate::Payee(id) => (self.holds.values())
                .find(|hold| hold.id == id && hold.expires_at_ms < time_ms)
                .map(|_| (0, Outcome::HoldExpired)),
            Delegate::Grantee(id) => {
                let grant = &self.grants.values().find(|grant| grant.id == id)?.value;
                let allowance = grant
                    .terms
                    .limit
                    .saturating_sub(grant.find_period(time_ms).1);
                Some((allowance, Outcome::LimitExceeded))
            }
            Delegate::Controllers => (!self.is_frozen()).then_some((0, Outcome::NotFrozen)),
        }
    }

    /// Records that `delegate` used the numbers below `next_sequence`, and took `amount`.
    pub fn charge_delegate(
        &mut self,
        delegate: Delegate,
        next_sequence: u64,
        amount: u64,
        time_ms: u64,
    ) {
        match delegate {
            Delegate::Payee(id) => self.holds.retain(|_, hold| hold.id != id),
            Delegate::Grantee(id) => {
                for grant in self.grants.values_mut().filter(|grant| grant.id == id) {
                    grant.value.start_period(time_ms);
                    grant.value.spent += amount;
                    grant.value.next_sequence = next_sequence;
                }
            }
            Delegate::Controllers => self.control_sequence = next_sequence,
        }
    }

    pub fn add_hold(&mut self, id: Hash, terms: HoldTerms, clock: Clock) -> Result<(), Outcome> {
        let slot = choose_slot(&self.holds, HOLD_LIMITS, clock).ok_or(Outcome::TooManyHolds)?;
        let hold = Record {
            id,
            expires_at_ms: clock.time_ms + 1000 * u64::from(terms.duration_s),
            value: terms,
        };
        self.holds.insert(slot, hold);
        Ok(())
    }

    pub fn add_grant(&mut self, id: Hash, terms: GrantTerms, clock: Clock) -> Result<(), Outcome> {
        let time_ms = clock.time_ms;
        let expires_at_ms =
            (terms.expires_at_ms).map_or(u64::MAX, |end_ms| end_ms.max(time_ms - 1));
        if let Some(grant) = (self.grants.values_mut())
            .find(|grant| grant.expires_at_ms >= time_ms && grant.value.terms.key == terms.key)
        {
            grant.value.start_period(time_ms);
            (grant.value.terms, grant.expires_at_ms) = (terms, expires_at_ms);
            return Ok(());
        }
        let slot = choose_slot(&self.grants, GRANT_LIMITS, clock).ok_or(Outcome::TooManyGrants)?;
        let value = GrantState {
            terms,
            next_sequence: 0,
            period_start_ms: time_ms,
            spent: 0,
        };
        self.grants.insert(
            slot,
            Record {
                id,
                expires_at_ms,
                value,
            },
        );
        Ok(())
    }

    /// Ends the active grant of `key`, or without one, every active grant.
    pub fn revoke_grants(&mut self, key: Option<Address>, time_ms: u64) {
        for grant in self.grants.values_mut() {
            if grant.expires_at_ms >= time_ms && key.is_none_or(|key| key == grant.value.terms.key)
            {
                grant.value.start_period(time_ms);
                grant.expires_at_ms = time_ms - 1;
            }
        }
    }

    /// Freezes the account by `order`, or without one, unfreezes it.
    pub fn set_freeze(&mut self, order: Option<&SignedPayment>, time_ms: u64) {
        self.freeze = order.map(|order| {
            let length = (order.reference().len() as u32).to_le_bytes();
            [
                &order.id().0[..],
                &time_ms.to_le_bytes(),
                &length,
                order.reference(),
            ]
            .concat()
        });
    }

    /// Calls `add_entry` with the tag, the id and the fields of each extension, in their order.
    pub fn encode_extensions(&self, mut add_entry: impl FnMut(u8, u64, &[&[u8]])) {
        if let Some(order) = &self.freeze {
            add_entry(FREEZE_TAG, 0, &[order]);
        }
        if self.control_sequence > 0 {
            add_entry(
                CONTROL_COUNTER_TAG,
                0,
                &[&self.control_sequence.to_le_bytes()],
            );
        }
        for (&slot, hold) in &self.holds {
            let numbers = [hold.value.amount, hold.expires_at_ms].map(u64::to_le_bytes);
            add_entry(
                HOLD_TAG,
                slot,
                &[&hold.id.0, &hold.value.payee.0, numbers.as_flattened()],
            );
        }
        for (&slot, hold) in &self.holds {
            if let Some(set) = &hold.value.capture_keys {
                add_entry(
                    CAPTURE_KEYS_TAG,
                    slot,
                    &[&encode_keys(set.threshold, &set.keys)],
                );
            }
        }
        for (&slot, grant) in &self.grants {
            let GrantTerms {
                key,
                limit,
                period_s,
                payee,
                ..
            } = grant.value.terms;
            let payee = payee.map_or(vec![0], |payee| [&[1], &payee.0[..]].concat());
            add_entry(
                GRANT_TAG,
                slot,
                &[
                    &grant.id.0,
                    &key.0,
                    &payee,
                    &limit.to_le_bytes(),
                    &period_s.to_le_bytes(),
                ],
            );
        }
        for (
            &slot,
            Record {
                expires_at_ms,
                value,
                ..
            },
        ) in &self.grants
        {
            let numbers = [
                *expires_at_ms,
                value.next_sequence,
                value.period_start_ms,
                value.spent,
            ];
            add_entry(
                GRANT_USAGE_TAG,
                slot,
                &[numbers.map(u64::to_le_bytes).as_flattened()],
            );
        }
    }
}

/// `threshold:u8 count:u32 key:32{count}`.
pub(crate) fn encode_keys(threshold: u8, keys: &[Address]) -> Vec<u8> {
    let header = [threshold]
        .into_iter()
        .chain((keys.len() as u32).to_le_bytes());
    header.chain(keys.iter().flat_map(|key| key.0)).collect()
}

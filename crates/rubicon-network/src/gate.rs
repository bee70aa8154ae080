//! Enforces the channel table on everything that a peer sends, before it is decoded.

use std::collections::BTreeMap;

use parking_lot::{Mutex, RwLock};
use rubicon_types::{MemberStatus, MonotonicUs, NodeId, Role, Topology};

use crate::Channel;

/// How long [`crate::Network::mute`] lasts. A faulty peer then costs one failed check per period,
/// and a repaired one is heard again well within the 5 s in which blocks must resume.
pub const MUTE_DURATION_MS: u64 = 2_000;
/// An idle budget accumulates for this long.
const BURST_US: u64 = 2_000_000;

/// A rate limit, in the form of the generic cell rate algorithm.
#[derive(Clone, Copy, Default)]
pub(crate) struct Budget {
    /// The time at which everything that was charged has been refilled.
    refilled_at_us: MonotonicUs,
}

impl Budget {
    /// Spends what takes `refill_us` to refill. The budget can become negative.
    pub(crate) fn charge(&mut self, now_us: MonotonicUs, refill_us: u64) {
        self.refilled_at_us = self.refilled_at_us.max(now_us) + refill_us;
    }

    /// The time until the budget is no longer negative.
    pub(crate) fn get_delay_us(self, now_us: MonotonicUs) -> u64 {
        self.refilled_at_us.saturating_sub(now_us + BURST_US)
    }
}

/// Why a message was dropped before decoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rejection {
    WrongRole,
    Oversized,
    Muted,
    OverBudget,
    InvalidMulticast,
}

impl Rejection {
    pub(crate) fn get_label(self) -> &'static str {
        match self {
            Self::WrongRole => "wrong_role",
            Self::Oversized => "oversized",
            Self::Muted => "muted",
            Self::OverBudget => "over_budget",
            Self::InvalidMulticast => "invalid_multicast",
        }
    }
}

#[derive(Clone, Copy, Default)]
struct ChannelUsage {
    budget: Budget,
    muted_until_us: MonotonicUs,
}

struct Origin {
    role: Role,
    status: MemberStatus,
    usages: Mutex<BTreeMap<Channel, ChannelUsage>>,
}

/// The budgets and mutes of each origin and channel.
#[derive(Default)]
pub(crate) struct Gate {
    origins: RwLock<BTreeMap<NodeId, Origin>>,
    /// Whether every origin passes every role check.
    ignores_roles: bool,
}

impl Gate {
    pub(crate) fn without_role_checks() -> Self {
        Self {
            ignores_roles: true,
            ..Self::default()
        }
    }

    /// Replaces the origins. Those that remain keep their budgets and mutes.
    pub(crate) fn set_origins(&self, topology: &Topology) {
        let mut origins = self.origins.write();
        let mut previous = std::mem::take(&mut *origins);
        for (id, entry, status) in topology.iter_all() {
            let usages = previous.remove(&id).map(|origin| origin.usages);
            let origin = Origin {
                role: entry.role,
                status,
                usages: usages.unwrap_or_default(),
            };
            origins.insert(id, origin);
        }
    }

    /// Checks whether `origin` may now send `payload_bytes` on `channel`. It charges nothing.
    pub(crate) fn check_message(
        &self,
        origin: NodeId,
        channel: Channel,
        payload_bytes: usize,
        now_us: MonotonicUs,
    ) -> Result<(), Rejection> {
        let policy = channel.get_policy();
        let is_sender = (self.origins.read().get(&origin)).is_some_and(|origin| {
            self.ignores_roles || policy.senders.contains(origin.role, origin.status)
        });
        if !is_sender {
            return Err(Rejection::WrongRole);
        }
        self.check_limits(origin, channel, payload_bytes, now_us)
    }

    /// Like [`Self::check_message`], without the check of the role.
    pub(crate) fn check_limits(
        &self,
        origin: NodeId,
        channel: Channel,
        payload_bytes: usize,
        now_us: MonotonicUs,
    ) -> Result<(), Rejection> {
        let (policy, usage) = (channel.get_policy(), self.get_usage(origin, channel));
        if payload_bytes > policy.max_bytes {
            Err(Rejection::Oversized)
        } else if now_us < usage.muted_until_us {
            Err(Rejection::Muted)
        } else if usage.budget.get_delay_us(now_us) > 0 {
            Err(Rejection::OverBudget)
        } else {
            Ok(())
        }
    }

    pub(crate) fn charge_cost(
        &self,
        origin: NodeId,
        channel: Channel,
        cost_us: u64,
        now_us: MonotonicUs,
    ) {
        let refill_us = cost_us * 1000 / channel.get_policy().budget_ms_per_s;
        self.update_usage(origin, channel, |usage| {
            usage.budget.charge(now_us, refill_us)
        });
    }

    pub(crate) fn mute(&self, origin: NodeId, channel: Channel, now_us: MonotonicUs) {
        self.update_usage(origin, channel, |usage| {
            usage.muted_until_us = now_us + MUTE_DURATION_MS * 1000;
        });
    }

    fn update_usage(
        &self,
        origin: NodeId,
        channel: Channel,
        update: impl FnOnce(&mut ChannelUsage),
    ) {
        if let Some(origin) = self.origins.read().get(&origin) {
            update(origin.usages.lock().entry(channel).or_default());
        }
    }

    pub(crate) fn is_muted(&self, origin: NodeId, channel: Channel, now_us: MonotonicUs) -> bool {
        now_us < self.get_usage(origin, channel).muted_until_us
    }

    fn get_usage(&self, origin: NodeId, channel: Channel) -> ChannelUsage {
        (self.origins.read().get(&origin))
            .and_then(|origin| origin.usages.lock().get(&channel).copied())
            .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_channel_refuses_one_byte_over_its_limit() {
        let gate = Gate::without_role_checks();
        gate.set_origins(&crate::simulated::create_topology(1));
        for &channel in Channel::ALL {
            let max_bytes = channel.get_policy().max_bytes;
            assert!(max_bytes <= channel.get_lane().get_max_message_bytes());
            let results = [max_bytes, max_bytes + 1].map(|byte_count| {
                gate.check_message(NodeId(0), channel, byte_count, MonotonicUs::ZERO)
            });
            assert_eq!(results, [Ok(()), Err(Rejection::Oversized)]);
        }
    }
}

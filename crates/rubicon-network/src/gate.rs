//! Enforces the channel table on everything that a peer sends, before it is decoded.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rubicon_types::{NodeId, Role};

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
    refilled_at_us: u64,
}

impl Budget {
    /// Spends what takes `refill_us` to refill. The budget can become negative.
    pub(crate) fn charge(&mut self, now_us: u64, refill_us: u64) {
        self.refilled_at_us = self.refilled_at_us.max(now_us) + refill_us;
    }

    /// The time until the budget is no longer negative.
    pub(crate) fn get_delay_us(self, now_us: u64) -> u64 {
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
    muted_until_us: u64,
}

struct Origin {
    /// `None` passes every role check.
    role: Option<Role>,
    usages: Mutex<BTreeMap<Channel, ChannelUsage>>,
}

/// The budgets and mutes of each origin and channel. Every `origin` argument is in the topology.
pub(crate) struct Gate(Vec<Origin>);

impl Gate {
    pub(crate) fn new(roles: impl Iterator<Item = Option<Role>>) -> Self {
        let create_origin = |role| Origin {
            role,
            usages: Mutex::default(),
        };
        Self(roles.map(create_origin).collect())
    }

    /// Checks whether `origin` may now send `payload_bytes` on `channel`. It charges nothing.
    pub(crate) fn check_message(
        &self,
        origin: NodeId,
        channel: Channel,
        payload_bytes: usize,
        now_us: u64,
    ) -> Result<(), Rejection> {
        let (policy, usage) = (channel.get_policy(), self.get_usage(origin, channel));
        if (self.0[origin.index()].role).is_some_and(|role| !policy.senders.contains(role)) {
            Err(Rejection::WrongRole)
        } else if payload_bytes > policy.max_bytes {
            Err(Rejection::Oversized)
        } else if now_us < usage.muted_until_us {
            Err(Rejection::Muted)
        } else if usage.budget.get_delay_us(now_us) > 0 {
            Err(Rejection::OverBudget)
        } else {
            Ok(())
        }
    }

    pub(crate) fn charge_cost(&self, origin: NodeId, channel: Channel, cost_us: u64, now_us: u64) {
        let refill_us = cost_us * 1000 / channel.get_policy().budget_ms_per_s;
        let mut usages = self.0[origin.index()].usages.lock();
        (usages.entry(channel).or_default().budget).charge(now_us, refill_us);
    }

    pub(crate) fn mute(&self, origin: NodeId, channel: Channel, now_us: u64) {
        let mut usages = self.0[origin.index()].usages.lock();
        usages.entry(channel).or_default().muted_until_us = now_us + MUTE_DURATION_MS * 1000;
    }

    pub(crate) fn is_muted(&self, origin: NodeId, channel: Channel, now_us: u64) -> bool {
        now_us < self.get_usage(origin, channel).muted_until_us
    }

    fn get_usage(&self, origin: NodeId, channel: Channel) -> ChannelUsage {
        let usages = self.0[origin.index()].usages.lock();
        usages.get(&channel).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_channel_refuses_one_byte_over_its_limit() {
        let gate = Gate::new([None].into_iter());
        for &channel in Channel::ALL {
            let max_bytes = channel.get_policy().max_bytes;
            assert!(max_bytes <= channel.get_lane().get_max_message_bytes());
            let results = [max_bytes, max_bytes + 1]
                .map(|byte_count| gate.check_message(NodeId(0), channel, byte_count, 0));
            assert_eq!(results, [Ok(()), Err(Rejection::Oversized)]);
        }
    }
}

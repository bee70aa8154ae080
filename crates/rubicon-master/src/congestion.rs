//! Back-pressure: the destinations to which collators refuse new payments.
//!
//! Nothing here latches. Each throttle is recomputed from the shards' last final headers, and a
//! forwarding account is throttled only while a path of forwarding edges leads to a real backlog.

use std::collections::{BTreeMap, BTreeSet};

use rubicon_types::{Address, Genesis, MAX_FORWARD_HOPS, TICK_MS};

use crate::{MasterState, ShardEntry, live_time::MAX_AGE_MS};

/// The limit on [`MasterState::congested_forwarders`]. Those nearest to a backlog are kept.
const MAX_CONGESTED_FORWARDERS: usize = 2048;

/// Why a destination is congested.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CongestionReason {
    /// The account has a backlog.
    AccountBacklog,
    /// The account forwards, directly or not, into a congested destination.
    ForwardsIntoBacklog,
    /// The account's shard has more unread messages than it can execute in a block.
    ShardBacklog,
    /// The account's shard has stopped, or reads no new messages.
    ShardStalled,
}

/// A payment to this destination must be refused for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("destination is congested ({reason:?}); retry after {retry_after_ms} ms")]
pub struct Congested {
    /// The cause.
    pub reason: CongestionReason,
    /// A hint for the client.
    pub retry_after_ms: u64,
}

impl From<CongestionReason> for Congested {
    fn from(reason: CongestionReason) -> Self {
        let tick_count = match reason {
            CongestionReason::ShardBacklog => 1,
            CongestionReason::AccountBacklog | CongestionReason::ForwardsIntoBacklog => 2,
            CongestionReason::ShardStalled => 3,
        };
        Self {
            reason,
            retry_after_ms: tick_count * TICK_MS,
        }
    }
}

/// The congested destinations of one master state, indexed for a check per transfer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Congestion {
    shards: Vec<ShardCongestion>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct ShardCongestion {
    whole_shard: Option<CongestionReason>,
    accounts: BTreeMap<Address, CongestionReason>,
}

impl Congestion {
    /// Indexes `state`.
    pub fn new(genesis: &Genesis, state: &MasterState) -> Self {
        let mut congestion = Self::from_backlogs(state);
        for account in state.congested_forwarders.keys() {
            let shard = &mut congestion.shards[account.shard(genesis.shard_count()).index()];
            shard
                .accounts
                .entry(*account)
                .or_insert(CongestionReason::ForwardsIntoBacklog);
        }
        congestion
    }

    /// Fails if new payments to `destination` must be refused.
    #[inline]
    pub fn check_destination(&self, destination: &Address) -> Result<(), Congested> {
        let shard = &self.shards[destination.shard(self.shards.len() as u8).index()];
        match shard
            .whole_shard
            .or_else(|| shard.accounts.get(destination).copied())
        {
            Some(reason) => Err(reason.into()),
            None => Ok(()),
        }
    }

    /// Whether no destination is congested.
    pub fn is_empty(&self) -> bool {
        self.shards
            .iter()
            .all(|shard| shard.whole_shard.is_none() && shard.accounts.is_empty())
    }

    fn from_backlogs(state: &MasterState) -> Self {
        let index_shard = |entry: &ShardEntry| {
            let progress = &entry.header.progress;
            // A stopped shard's master_ref ages too, so one rule covers both causes.
            let is_stalled = state
                .clock
                .is_older_than(entry.header.master_ref, MAX_AGE_MS);
            let accounts = progress.congested_accounts.iter();
            ShardCongestion {
                whole_shard: is_stalled
                    .then_some(CongestionReason::ShardStalled)
                    .or(progress
                        .is_shard_congested
                        .then_some(CongestionReason::ShardBacklog)),
                accounts: accounts
                    .map(|account| (*account, CongestionReason::AccountBacklog))
                    .collect(),
            }
        };
        Self {
            shards: state.shards.iter().map(index_shard).collect(),
        }
    }
}

/// Searches breadth-first from the backlogs, along the headers' edges and those already in `state`.
/// The latter are needed because a throttled account stops forwarding, and so leaves the headers.
pub(crate) fn find_congested_forwarders(state: &MasterState) -> BTreeMap<Address, Address> {
    let mut forwarders = BTreeMap::new();
    let backlogs = Congestion::from_backlogs(state);
    if backlogs.is_empty() {
        return forwarders;
    }
    let mut edges = state.congested_forwarders.clone();
    for entry in &state.shards {
        edges.extend(
            entry
                .header
                .progress
                .forwarding_edges
                .iter()
                .map(|edge| (edge.from, edge.to)),
        );
    }
    let mut frontier = BTreeSet::new();
    for distance in 1..=MAX_FORWARD_HOPS {
        let is_reached = |_: &Address, target: &mut Address| match distance {
            1 => backlogs.check_destination(target).is_err(),
            _ => frontier.contains(target),
        };
        let capacity = MAX_CONGESTED_FORWARDERS - forwarders.len();
        let reached: Vec<_> = edges.extract_if(.., is_reached).take(capacity).collect();
        if reached.is_empty() {
            break;
        }
        frontier = reached.iter().map(|(account, _)| *account).collect();
        forwarders.extend(reached);
    }
    forwarders
}

//! Back-pressure: the destinations to which collators limit new payments.
//!
//! Nothing here latches. Each throttle is recomputed from the shards' last final headers, and a
//! forwarding account is throttled only while a path of forwarding edges leads to a real backlog.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Debug,
    iter,
    sync::Arc,
};

use rubicon_types::{
    Address, AddressFilter, CongestedAccount, ForwardingEdge, Header, MAX_FORWARD_HOPS, Progress,
    ShardId, TICK_MS,
};

use crate::{MasterBlock, MasterState, ShardEntry, live_time::MAX_AGE_MS};

/// The limit on [`MasterState::congested_forwarders`]. Those nearest to a backlog are kept.
pub(crate) const MAX_CONGESTED_FORWARDERS: usize = 2048;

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

/// The forwarders into backlogs that the master state has no room for.
pub trait ForwarderLookup: Debug + Send + Sync {
    /// The account to which `forwarder` forwards, if it is one of them.
    fn find_target(&self, forwarder: &Address) -> Option<Address>;
}

/// The congested destinations of one master state, indexed for a check per transfer.
#[derive(Clone, Debug)]
pub struct Congestion {
    shards: Vec<ShardCongestion>,
    unlisted_forwarders: Option<Arc<dyn ForwarderLookup>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct ShardCongestion {
    whole_shard: Option<Restriction>,
    /// An account's own backlog, and then each one on its forwarding path.
    accounts: BTreeMap<Address, Vec<Restriction>>,
    /// The congested accounts that the header does not list, which share one allowance.
    unlisted_accounts: Option<(AddressFilter, Restriction)>,
    /// The accounts whose messages in the last block were mostly bounces of their own payments.
    bounced_senders: BTreeSet<Address>,
}

impl ShardCongestion {
    #[inline]
    fn list_restrictions(&self, account: &Address) -> impl Iterator<Item = &Restriction> + use<'_> {
        let unlisted = (self.unlisted_accounts.as_ref())
            .filter(|(filter, _)| filter.may_contain(account))
            .map(|(_, restriction)| restriction);
        (self.whole_shard.iter())
            .chain(unlisted)
            .chain(self.accounts.get(account).into_iter().flatten())
    }
}

/// A real backlog. Transfers to an account that forwards into it count against it too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Backlog {
    Shard(ShardId),
    Account(Address),
    UnlistedAccounts(ShardId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Restriction {
    pub reason: CongestionReason,
    pub backlog: Backlog,
    /// The transfers per tick that all shards together may admit.
    pub admit_count: u32,
}

impl Congestion {
    /// Indexes `state`.
    pub fn new(state: &MasterState) -> Self {
        let backlogs = Self::from_backlogs(state);
        let mut congestion = backlogs.clone();
        for (account, target) in &state.congested_forwarders {
            let path = iter::successors(Some(target), |hop| state.congested_forwarders.get(hop))
                .take(MAX_FORWARD_HOPS.into());
            let shard = &mut congestion.shards[account.shard(state.config.shard_count()).index()];
            for restriction in path.flat_map(|hop| backlogs.list_restrictions(hop)) {
                let restrictions = shard.accounts.entry(*account).or_default();
                // A cycle reaches the same backlog repeatedly.
                if restrictions
                    .iter()
                    .all(|known| known.backlog != restriction.backlog)
                {
                    restrictions.push(Restriction {
                        reason: CongestionReason::ForwardsIntoBacklog,
                        ..*restriction
                    });
                }
            }
        }
        congestion
    }

    /// Also throttles the forwarders of `lookup`.
    #[must_use]
    pub fn with_forwarders(mut self, lookup: Arc<dyn ForwarderLookup>) -> Self {
        self.unlisted_forwarders = Some(lookup);
        self
    }

    /// Fails if `destination` is congested. A [`Throttle`](crate::Throttle) decides how many
    /// payments to such a destination are still admitted.
    #[inline]
    pub fn check_destination(&self, destination: &Address) -> Result<(), Congested> {
        match self.list_restrictions(destination).next() {
            Some(restriction) => Err(restriction.reason.into()),
            None => Ok(()),
        }
    }

    /// The accounts that a payment of `sender` to `destinations` adds messages to. While the sender's
    /// own backlog consists of bounces, each transfer is expected to bounce too.
    #[inline]
    pub fn add_bounces(
        &self,
        sender: Address,
        destinations: impl Iterator<Item = Address>,
    ) -> impl Iterator<Item = Address> {
        let shard = &self.shards[sender.shard(self.shard_count()).index()];
        let is_own_backlog =
            |restriction: &Restriction| restriction.reason == CongestionReason::AccountBacklog;
        let bounce = (shard.bounced_senders.get(&sender).copied())
            .filter(|sender| shard.list_restrictions(sender).any(is_own_backlog));
        destinations.flat_map(move |destination| iter::once(destination).chain(bounce))
    }

    /// Lifts every restriction for [`CongestionReason::ShardStalled`].
    pub fn remove_stalls(&mut self) {
        for shard in &mut self.shards {
            (shard.whole_shard)
                .take_if(|restriction| restriction.reason == CongestionReason::ShardStalled);
        }
    }

    /// Whether no destination is congested.
    pub fn is_empty(&self) -> bool {
        self.shards.iter().all(|shard| {
            shard.whole_shard.is_none()
                && shard.accounts.is_empty()
                && shard.unlisted_accounts.is_none()
        })
    }

    pub(crate) fn shard_count(&self) -> u8 {
        self.shards.len() as u8
    }

    #[inline]
    pub(crate) fn list_restrictions(
        &self,
        destination: &Address,
    ) -> impl Iterator<Item = &Restriction> + use<'_> {
        let get_shard = |account: &Address| &self.shards[account.shard(self.shard_count()).index()];
        let path = iter::successors(Some(*destination), move |hop| {
            let table = self.unlisted_forwarders.as_ref()?;
            // The restrictions of a forwarder in the master state include those of its path.
            let is_listed = (get_shard(hop).accounts.get(hop).into_iter().flatten())
                .any(|restriction| restriction.reason == CongestionReason::ForwardsIntoBacklog);
            (!is_listed).then(|| table.find_target(hop))?
        });
        path.take(1 + usize::from(MAX_FORWARD_HOPS))
            .flat_map(move |hop| get_shard(&hop).list_restrictions(&hop))
    }

    /// The restriction that `backlog` itself causes, unless it has drained.
    pub(crate) fn find_restriction(&self, backlog: &Backlog) -> Option<&Restriction> {
        match backlog {
            Backlog::Shard(shard) => self.shards[shard.index()].whole_shard.as_ref(),
            Backlog::UnlistedAccounts(shard) => {
                (self.shards[shard.index()].unlisted_accounts.as_ref())
                    .map(|(_, restriction)| restriction)
            }
            Backlog::Account(account) => (self.list_restrictions(account))
                .find(|restriction| restriction.backlog == *backlog),
        }
    }

    fn from_backlogs(state: &MasterState) -> Self {
        let index_shard = |entry: &ShardEntry| {
            let Header {
                shard,
                chain_time_ms,
                master_ref,
                progress,
                ..
            } = &entry.header;
            let restrict_shard = |reason, admit_count| Restriction {
                reason,
                backlog: Backlog::Shard(*shard),
                admit_count,
            };
            // No credit is reported as settled before every unlisted range has passed it, and new
            // credits keep those ranges open (`journal/decisions/engine/many-ranges.md`).
            let has_old_unlisted_range = progress.open_range_count as usize > Progress::MAX_LISTED
                && state
                    .clock
                    .is_older_than(progress.executed_to.master_height, MAX_AGE_MS);
            let shard_admit_count = if has_old_unlisted_range {
                0
            } else {
                progress.shard_admit_count
            };
            // A stopped shard's master_ref ages too, so one rule covers both causes. That of a block which
            // has only now become final, long after its tick, shows neither.
            let has_waited_for_finality = state.time_ms
                >= chain_time_ms.saturating_add(3 * TICK_MS)
                && !state.clock.is_older_than(entry.finalized_at, 2 * TICK_MS);
            let is_stalled =
                state.clock.is_older_than(*master_ref, MAX_AGE_MS) && !has_waited_for_finality;
            let whole_shard = match is_stalled {
                true => Some(restrict_shard(CongestionReason::ShardStalled, 0)),
                false => progress
                    .is_shard_congested
                    .then(|| restrict_shard(CongestionReason::ShardBacklog, shard_admit_count)),
            };
            let restrict_account = |&CongestedAccount {
                                        account,
                                        admit_count,
                                    }| {
                let (reason, backlog) =
                    (CongestionReason::AccountBacklog, Backlog::Account(account));
                (
                    account,
                    vec![Restriction {
                        reason,
                        backlog,
                        admit_count,
                    }],
                )
            };
            let accounts = progress
                .congested_accounts
                .iter()
                .map(restrict_account)
                .collect();
            let filter = &progress.filters.unlisted_accounts;
            let restriction = Restriction {
                reason: CongestionReason::AccountBacklog,
                backlog: Backlog::UnlistedAccounts(*shard),
                admit_count: progress.filters.unlisted_admit_count,
            };
            let bounce_edges =
                (progress.forwarding_edges.iter()).filter(|edge| edge.from == edge.to);
            ShardCongestion {
                bounced_senders: bounce_edges.map(|edge| edge.from).collect(),
                whole_shard,
                accounts,
                unlisted_accounts: (!filter.is_empty()).then(|| (filter.clone(), restriction)),
            }
        };
        Self {
            shards: state.shards.iter().map(index_shard).collect(),
            unlisted_forwarders: None,
        }
    }
}

/// The edges in the shards' last headers, without those that stand for bounces.
pub(crate) fn list_edges(state: &MasterState) -> impl Iterator<Item = &ForwardingEdge> {
    (state.shards.iter())
        .flat_map(|entry| &entry.header.progress.forwarding_edges)
        .filter(|edge| edge.from != edge.to)
}

/// Searches breadth-first from the backlogs, along the headers' edges and those already in `state`.
/// The latter are needed because a throttled account stops forwarding, and so leaves the headers.
pub(crate) fn find_congested_forwarders(
    state: &MasterState,
    block: &MasterBlock,
) -> BTreeMap<Address, Address> {
    let mut forwarders = BTreeMap::new();
    let backlogs = Congestion::from_backlogs(state);
    if backlogs.is_empty() {
        return forwarders;
    }
    let mut edges = state.congested_forwarders.clone();
    for Header {
        shard, progress, ..
    } in block.headers.iter().map(|certified| &certified.header)
    {
        let ended_rules = &progress.filters.ended_rules;
        if !ended_rules.is_empty() {
            edges.retain(|from, _| {
                from.shard(state.config.shard_count()) != *shard || !ended_rules.may_contain(from)
            });
        }
    }
    edges.extend(list_edges(state).map(|edge| (edge.from, edge.to)));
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

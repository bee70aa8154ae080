//! Back-pressure: the destinations to which collators limit new payments.
//!
//! Nothing here latches. Each throttle is recomputed from the shards' last final headers, and a
//! forwarding account is throttled only while a path of forwarding edges leads to a real backlog.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
};

use rubicon_types::{
    Address, CongestedAccount, ForwardingEdge, Header, MAX_FORWARD_HOPS, Progress, ShardId, TICK_MS,
};

use crate::{MasterBlock, MasterState, ShardEntry, live_time::MAX_AGE_MS};

/// The limit on [`MasterState::congested_forwarders`]. Those nearest to a backlog are kept.
const MAX_CONGESTED_FORWARDERS: usize = 2048;
/// The limit on the further forwarders that one owner remembers, at about 100 bytes each.
const MAX_UNLISTED_FORWARDERS: usize = 1 << 17;
/// The number of master blocks between two searches for those whose backlog has drained.
const SWEEP_INTERVAL_BLOCKS: u64 = 16;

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
    /// The targets of the forwarders that headers have named and that the state had no room for.
    unlisted_forwarders: BTreeMap<Address, Address>,
    /// The forwarders of the last applied state, some of which the next one may displace.
    listed_forwarders: BTreeMap<Address, Address>,
    swept_height: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct ShardCongestion {
    whole_shard: Option<Restriction>,
    /// An account's own backlog, and then each one on its forwarding path.
    accounts: BTreeMap<Address, Vec<Restriction>>,
}

/// A real backlog. Transfers to an account that forwards into it count against it too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Backlog {
    Shard(ShardId),
    Account(Address),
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

    /// Indexes the newer `state`, and remembers the forwarders into backlogs that do not fit in it.
    pub fn apply_state(&mut self, state: &MasterState) {
        self.shards = Self::new(state).shards;
        let listed = &state.congested_forwarders;
        let previous = std::mem::replace(&mut self.listed_forwarders, listed.clone());
        if listed.len() == MAX_CONGESTED_FORWARDERS {
            let displaced = (previous.iter().map(|(account, target)| (*account, *target)))
                .filter(|(account, _)| !listed.contains_key(account));
            let capacity = MAX_UNLISTED_FORWARDERS - self.unlisted_forwarders.len();
            self.unlisted_forwarders.extend(displaced.take(capacity));
        }
        for entry in &state.shards {
            remove_ended_rules(
                &mut self.unlisted_forwarders,
                &previous,
                &entry.header,
                state.config.shard_count(),
            );
        }
        if self.is_empty() {
            return self.unlisted_forwarders.clear();
        }
        if state.height.abs_diff(self.swept_height) >= SWEEP_INTERVAL_BLOCKS {
            self.swept_height = state.height;
            let is_drained =
                |(_, target): &(&Address, &Address)| self.check_destination(target).is_ok();
            let drained = self.unlisted_forwarders.iter().filter(is_drained);
            for account in Vec::from_iter(drained.map(|(account, _)| *account)) {
                self.unlisted_forwarders.remove(&account);
            }
        }
        for &ForwardingEdge { from, to } in list_edges(state) {
            self.unlisted_forwarders.remove(&from);
            if !listed.contains_key(&from)
                && self.unlisted_forwarders.len() < MAX_UNLISTED_FORWARDERS
                && self.check_destination(&to).is_err()
            {
                self.unlisted_forwarders.insert(from, to);
            }
        }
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

    /// Lifts every restriction for [`CongestionReason::ShardStalled`].
    pub fn remove_stalls(&mut self) {
        for shard in &mut self.shards {
            (shard.whole_shard)
                .take_if(|restriction| restriction.reason == CongestionReason::ShardStalled);
        }
    }

    /// Whether no destination is congested.
    pub fn is_empty(&self) -> bool {
        self.shards
            .iter()
            .all(|shard| shard.whole_shard.is_none() && shard.accounts.is_empty())
    }

    pub(crate) fn shard_count(&self) -> u8 {
        self.shards.len() as u8
    }

    #[inline]
    pub(crate) fn list_restrictions(
        &self,
        destination: &Address,
    ) -> impl Iterator<Item = &Restriction> + use<'_> {
        let path = iter::successors(Some(*destination), |hop| {
            self.unlisted_forwarders.get(hop).copied()
        });
        path.take(1 + usize::from(MAX_FORWARD_HOPS))
            .flat_map(|hop| {
                let shard = &self.shards[hop.shard(self.shard_count()).index()];
                (shard.whole_shard.iter()).chain(shard.accounts.get(&hop).into_iter().flatten())
            })
    }

    /// The restriction that `backlog` itself causes, unless it has drained.
    pub(crate) fn find_restriction(&self, backlog: &Backlog) -> Option<&Restriction> {
        match backlog {
            Backlog::Shard(shard) => self.shards[shard.index()].whole_shard.as_ref(),
            Backlog::Account(account) => (self.list_restrictions(account))
                .find(|restriction| restriction.backlog == *backlog),
        }
    }

    fn from_backlogs(state: &MasterState) -> Self {
        let index_shard = |entry: &ShardEntry| {
            let Header {
                shard,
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
            // credits keep those ranges open (`journal/many-ranges.md`).
            let has_old_unlisted_range = progress.open_range_count as usize > Progress::MAX_LISTED
                && state
                    .clock
                    .is_older_than(progress.executed_to.master_height, MAX_AGE_MS);
            let shard_admit_count = if has_old_unlisted_range {
                0
            } else {
                progress.shard_admit_count
            };
            // A stopped shard's master_ref ages too, so one rule covers both causes.
            let whole_shard = match state.clock.is_older_than(*master_ref, MAX_AGE_MS) {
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
            ShardCongestion {
                whole_shard,
                accounts,
            }
        };
        Self {
            shards: state.shards.iter().map(index_shard).collect(),
            unlisted_forwarders: BTreeMap::new(),
            listed_forwarders: BTreeMap::new(),
            swept_height: 0,
        }
    }
}

/// The edges in the shards' last headers, without their ended rules.
fn list_edges(state: &MasterState) -> impl Iterator<Item = &ForwardingEdge> {
    (state.shards.iter())
        .flat_map(|entry| &entry.header.progress.forwarding_edges)
        .filter(|edge| edge.from != edge.to || !state.config.has_v4_rules())
}

/// If `header` may have omitted some ended rules, and any that it lists was in `edges` or
/// `other_edges`, all edges from its shard must be learned again.
fn remove_ended_rules(
    edges: &mut BTreeMap<Address, Address>,
    other_edges: &BTreeMap<Address, Address>,
    header: &Header,
    shard_count: u8,
) {
    let (mut ended_count, mut known_count) = (0, 0);
    for ForwardingEdge { from, to } in &header.progress.forwarding_edges {
        if from == to {
            ended_count += 1;
            known_count +=
                usize::from(edges.remove(from).is_some() || other_edges.contains_key(from));
        }
    }
    if ended_count >= Progress::MAX_ENDED_RULES && known_count > 0 {
        edges.retain(|from, _| from.shard(shard_count) != header.shard);
    }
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
    if state.config.has_v4_rules() {
        for certified in &block.headers {
            remove_ended_rules(
                &mut edges,
                &BTreeMap::new(),
                &certified.header,
                state.config.shard_count(),
            );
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

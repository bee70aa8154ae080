//! The forwarders into backlogs that the master state has no room for.
//!
//! No block depends on this table. A collator learns it from headers, once for all of its shards.

use std::{
    collections::{BTreeSet, HashMap},
    iter,
    sync::Arc,
};

use rubicon_types::{Address, AddressDigest, ForwardingEdge, Header, MAX_FORWARD_HOPS};

use crate::{
    Congestion, ForwarderLookup, MasterState,
    congestion::{MAX_CONGESTED_FORWARDERS, list_edges},
};

/// Hash tables of 2^23 buckets hold this many forwarders, in 136 MiB.
const MAX_FORWARDER_COUNT: usize = 7 << 20;
/// The limit on their distinct targets, at about 64 bytes each.
const MAX_TARGET_COUNT: usize = 1 << 19;
/// The number of master blocks between two searches for targets whose backlog has drained.
const SWEEP_INTERVAL_BLOCKS: u64 = 16;
/// After more skipped master blocks than this, the forwarders are learned again.
const MAX_SKIPPED_BLOCKS: u64 = 64;

/// The target of each forwarder into a backlog.
#[derive(Clone, Debug, Default)]
pub struct ForwarderTable {
    shards: Vec<ShardEntries>,
    targets: BTreeSet<Arc<Address>>,
    /// The epoch and the height of the last applied master state.
    position: (u32, u64),
    swept_height: u64,
}

#[derive(Clone, Debug, Default)]
struct ShardEntries {
    /// The last header whose ended rules were applied.
    height: u64,
    forwarders: HashMap<AddressDigest, Arc<Address>>,
}

impl ForwarderLookup for ForwarderTable {
    fn find_target(&self, forwarder: &Address) -> Option<Address> {
        let forwarders = &self.shards[self.get_shard_index(forwarder)].forwarders;
        forwarders.get(&forwarder.into()).map(|target| **target)
    }
}

impl ForwarderTable {
    /// Applies `state`, unless a later one was applied, and returns whether the table has entries.
    /// `congestion` is that of `state` alone. `list_headers` returns those of a recent master block.
    pub fn apply_state(
        &mut self,
        state: &MasterState,
        congestion: &Congestion,
        list_headers: impl Fn(u64) -> Option<Vec<Header>>,
    ) -> bool {
        let position = (state.config.epoch, state.height);
        if position > self.position {
            self.shards
                .resize_with(state.shards.len(), ShardEntries::default);
            if congestion.is_empty() {
                self.retain_targets(|_| false);
            }
            self.remove_ended_rules(state, list_headers);
            self.remove_drained(state, congestion);
            self.insert_edges(state, congestion);
            self.position = position;
        }
        !self.targets.is_empty()
    }

    fn get_shard_index(&self, account: &Address) -> usize {
        account.shard(self.shards.len() as u8).index()
    }

    fn reaches_backlog(&self, target: Address, congestion: &Congestion) -> bool {
        iter::successors(Some(target), |hop| self.find_target(hop))
            .take(MAX_FORWARD_HOPS.into())
            .any(|hop| congestion.check_destination(&hop).is_err())
    }

    /// A master state has only each shard's last header, so the others come from the blocks.
    fn remove_ended_rules(
        &mut self,
        state: &MasterState,
        list_headers: impl Fn(u64) -> Option<Vec<Header>>,
    ) {
        let first_height = self.position.1 + 1;
        if !self.targets.is_empty() && state.height < first_height + MAX_SKIPPED_BLOCKS {
            for header in (first_height..=state.height)
                .filter_map(list_headers)
                .flatten()
            {
                self.apply_header(&header);
            }
        }
        for entry in &state.shards {
            self.apply_header(&entry.header);
        }
    }

    fn apply_header(&mut self, header: &Header) {
        let ShardEntries { height, forwarders } = &mut self.shards[header.shard.index()];
        let ended_rules = &header.progress.filters.ended_rules;
        match header
            .height
            .checked_sub(std::mem::replace(height, header.height))
        {
            Some(0) => {}
            Some(1) if ended_rules.is_empty() => {}
            Some(1) => forwarders.retain(|forwarder, _| !ended_rules.may_contain(*forwarder)),
            // A header in between may have ended any rule.
            _ => *forwarders = HashMap::new(),
        }
    }

    fn remove_drained(&mut self, state: &MasterState, congestion: &Congestion) {
        if state.height.abs_diff(self.swept_height) < SWEEP_INTERVAL_BLOCKS {
            return;
        }
        self.swept_height = state.height;
        let is_drained = |target: &&Arc<Address>| {
            Arc::strong_count(target) == 1 || !self.reaches_backlog(***target, congestion)
        };
        let drained = BTreeSet::from_iter(self.targets.iter().filter(is_drained).cloned());
        if !drained.is_empty() {
            self.retain_targets(|target| !drained.contains(target));
        }
    }

    fn retain_targets(&mut self, is_retained: impl Fn(&Arc<Address>) -> bool) {
        self.targets.retain(&is_retained);
        for shard in &mut self.shards {
            shard.forwarders.retain(|_, target| is_retained(target));
            shard.forwarders.shrink_to_fit();
        }
    }

    /// A full state's own forwarders are included, because later ones may displace them.
    fn insert_edges(&mut self, state: &MasterState, congestion: &Congestion) {
        let listed = &state.congested_forwarders;
        if listed.len() < MAX_CONGESTED_FORWARDERS && self.targets.is_empty() {
            return;
        }
        let max_count = MAX_FORWARDER_COUNT / self.shards.len();
        let listed = listed
            .iter()
            .map(|(&from, &to)| ForwardingEdge { from, to });
        for ForwardingEdge { from, to } in listed.chain(list_edges(state).copied()) {
            let (index, key) = (self.get_shard_index(&from), AddressDigest::from(&from));
            self.shards[index].forwarders.remove(&key);
            if self.shards[index].forwarders.len() >= max_count
                || !self.reaches_backlog(to, congestion)
            {
                continue;
            }
            if self.targets.len() < MAX_TARGET_COUNT && !self.targets.contains(&to) {
                self.targets.insert(Arc::new(to));
            }
            let entry = self.targets.get(&to).map(|target| (key, target.clone()));
            self.shards[index].forwarders.extend(entry);
        }
    }
}

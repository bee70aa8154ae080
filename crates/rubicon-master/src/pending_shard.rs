//! One shard's headers and readiness statements that wait for a master block.

use std::collections::BTreeMap;

use rubicon_types::{Hash, Header, MAX_UNFINALIZED_BLOCKS};

use crate::{
    MasterState, Readiness, ReadinessEffect, RecentHeader, RecentHeaders, STALE_MASTER_REF_MS,
    ShardEntry, state::check_extension,
};

/// A header, with the time since which the held votes of a quorum have listed it, or it has been optimistic.
pub(crate) type PendingHeader = RecentHeader<Option<u64>>;

#[derive(Clone, Debug, Default)]
pub(crate) struct PendingShard {
    /// By the collator that sent them.
    pub headers: BTreeMap<u16, RecentHeaders<Option<u64>>>,
    /// Each collator's latest statement. An obsolete one stays, so that its replay is not verified.
    pub readiness: BTreeMap<u16, Readiness>,
}

impl PendingShard {
    /// Records whether a master block can include the block `hash`.
    pub fn update_support(&mut self, hash: &Hash, is_supported: bool, now_ms: u64) {
        let headers = self.headers.values_mut().flat_map(RecentHeaders::iter_mut);
        for pending in headers.filter(|pending| pending.hash == *hash) {
            pending.value = is_supported.then(|| pending.value.unwrap_or(now_ms));
        }
    }

    /// Whether a collator has sent a header of a later tick than that of `tip`.
    pub fn has_header_after(&self, tip: &Header) -> bool {
        (self.headers.values().flat_map(RecentHeaders::iter))
            .any(|pending| pending.header.chain_time_ms > tip.chain_time_ms)
    }

    /// Drops what `final_state`, in which the shard has `entry`, has made obsolete.
    pub fn prune(&mut self, final_state: &MasterState, entry: &ShardEntry) {
        for headers in self.headers.values_mut() {
            headers.remove_decided(entry);
        }
        // Its standby must be able to repeat a current certificate with newer inbound data.
        self.readiness.retain(|_, held| {
            held.certificate.is_none()
                || (held.term, held.height) != (entry.term, entry.header.height)
                || !(final_state.clock)
                    .is_older_than(held.complete_master_height, STALE_MASTER_REF_MS)
        });
    }

    /// The statement that the child of `parent` includes, with its effect.
    pub fn select_readiness(&self, parent: &MasterState) -> Option<(&Readiness, ReadinessEffect)> {
        self.readiness.values().find_map(|statement| {
            let context = parent.get_ownership_context(statement.shard);
            let effect = parent.shards[statement.shard.index()].find_effect(&context, statement)?;
            (statement.complete_master_height <= parent.height).then_some((statement, effect))
        })
    }

    /// The longest chain that extends `entry` in the child of the master block at `master_height`, and
    /// of which every block is supported.
    pub fn select_chain(&self, entry: &ShardEntry, master_height: u64) -> Vec<&PendingHeader> {
        let mut chain = self.find_reversed_chain(&entry.header, &entry.header_hash, master_height);
        chain.reverse();
        chain.truncate(MAX_UNFINALIZED_BLOCKS);
        chain
    }

    fn find_reversed_chain(
        &self,
        tip: &Header,
        tip_hash: &Hash,
        master_height: u64,
    ) -> Vec<&PendingHeader> {
        (self.headers.values().flat_map(RecentHeaders::iter))
            .filter(|child| {
                child.value.is_some()
                    && child.header.parent_hash == *tip_hash
                    && check_extension(tip, tip_hash, &child.header, master_height).is_ok()
            })
            .map(|child| {
                let mut chain = self.find_reversed_chain(&child.header, &child.hash, master_height);
                chain.push(child);
                chain
            })
            .max_by_key(|chain| (chain.len(), chain[0].header.chain_time_ms))
            .unwrap_or_default()
    }
}

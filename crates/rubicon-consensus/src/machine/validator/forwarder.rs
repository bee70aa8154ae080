//! Sends the leader the certificates that this validator will require it to include.
//!
//! After a stall, every validator holds certificates of every shard. If each forwarded all, receiving
//! them would make the new leader late too (`journal/five-million.md`). So each forwards a few shards.

use std::collections::BTreeMap;

use rand::Rng;
use rubicon_master::{CertifiedHeader, Mempool};
use rubicon_network::Channel;
use rubicon_types::{MonotonicMs, ShardId, ShardSet, TICK_MS};

use crate::{machine::context::Context, message::Submission};

/// The limit on the forwarded shards, summed over all validators.
const MAX_TOTAL_SHARDS: usize = 512;

pub(super) struct Forwarder {
    /// The leader that `shards` have been sent to, and since when it leads.
    pub leader: (u16, MonotonicMs),
    shards: BTreeMap<ShardId, ForwardedShard>,
}

/// A shard of which the leader has been sent every held certificate.
struct ForwardedShard {
    since_ms: MonotonicMs,
    /// The shard's final height then.
    final_height: u64,
}

impl Forwarder {
    pub fn new(context: &Context) -> Self {
        Self {
            leader: (context.get_leader(), context.now.monotonic_ms),
            shards: BTreeMap::new(),
        }
    }

    /// Whether the certificates of `shard` have been forwarded for at least `duration_ms`.
    pub fn has_forwarded(&self, context: &Context, shard: ShardId, duration_ms: u64) -> bool {
        (self.shards.get(&shard))
            .is_some_and(|entry| context.now.monotonic_ms >= entry.since_ms + duration_ms)
    }

    /// Call it after each change of the head or the leader, and with the certificates that are new in `mempool`.
    pub fn forward_certificates(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        mut certificates: Vec<CertifiedHeader>,
    ) {
        if context.get_leader() != self.leader.0 {
            *self = Self::new(context);
        }
        certificates.retain(|certified| self.shards.contains_key(&certified.header.shard));
        let added_shards = self.select_shards(context, mempool);
        let held = mempool.list_certificates();
        certificates.extend(
            held.filter(|entry| added_shards.contains(entry.header.shard))
                .cloned(),
        );
        if !context.members.is_local(self.leader.0) {
            for submission in Submission::split_certificates(&certificates) {
                context.send(&[self.leader.0], Channel::Submission, &submission);
            }
        }
    }

    /// Replaces the shards that have advanced by those that have waited the most ticks, and returns
    /// the latter. Ties are broken at random, so a leader that omits many shards is refused by most.
    fn select_shards(&mut self, context: &mut Context, mempool: &Mempool) -> ShardSet {
        let state = &context.head.state;
        let get_height = |shard: ShardId| state.shards[shard.index()].header.height;
        let mut arrivals_ms = BTreeMap::from_iter(mempool.list_certified_shards(state));
        self.shards.retain(|&shard, entry| {
            entry.final_height == get_height(shard) && arrivals_ms.remove(&shard).is_some()
        });
        let mut waiting = Vec::from_iter(arrivals_ms);
        waiting.sort_by_cached_key(|(_, time_ms)| (time_ms / TICK_MS, context.random.next_u64()));
        let max_count = MAX_TOTAL_SHARDS.div_ceil(context.members.validator_nodes.len());
        waiting.truncate(max_count - self.shards.len());
        for &(shard, _) in &waiting {
            let entry = ForwardedShard {
                since_ms: context.now.monotonic_ms,
                final_height: get_height(shard),
            };
            self.shards.insert(shard, entry);
        }
        waiting.into_iter().map(|(shard, _)| shard).collect()
    }
}

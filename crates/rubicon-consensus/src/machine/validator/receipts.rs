//! Which blocks a leader proposes before their tick votes arrive
//! (`journal/decisions/consensus/optimistic-proposal.md`).
//!
//! A validator sends a *receipt* as soon as it has a block's inputs. Between sites, the receipts travel while the
//! blocks execute. The leader proposes the blocks that it has stored itself, and that one quorum has all received,
//! so an owner that withholds a block only leaves it out. Receipts are unsigned: no safety rule depends on them.

use std::{cmp::Reverse, collections::BTreeMap};

use rubicon_master::{Bitmap, Mempool, OptimisticBlocks, TIMING, TickTimer};
use rubicon_network::Channel;
use rubicon_types::{Hash, Header, MonotonicMs, ShardId};

use crate::{
    machine::{context::Context, delivery::list_next_leaders},
    message::{ConsensusMessage, Receipts},
};

#[derive(Default)]
pub(in crate::machine) struct ReceiptExchange {
    /// Each shard's last block whose inputs this process has had.
    blocks: BTreeMap<ShardId, ReceivedBlock>,
    timer: TickTimer,
    /// Each validator's last message.
    peer_receipts: BTreeMap<u16, Receipts>,
    /// The head's height, and since when it has had that.
    head: (u64, MonotonicMs),
}

struct ReceivedBlock {
    tick_ms: u64,
    proposal_hash: Hash,
    received_at_ms: MonotonicMs,
    /// Whether the previous block was stored in time. Otherwise an owner could make all shards wait for this
    /// validator, by sending its block to a quorum that needs it.
    has_receipt: bool,
    stored: Option<StoredBlock>,
}

#[derive(Clone, Copy)]
struct StoredBlock {
    header_hash: Hash,
    /// On the chain clock.
    stored_at_ms: u64,
    is_timely: bool,
}

impl ReceiptExchange {
    pub fn handle_received_block(
        &mut self,
        context: &Context,
        shard: ShardId,
        tick_ms: u64,
        proposal_hash: Hash,
    ) {
        let (members, now_ms) = (&context.members, context.now.monotonic_ms);
        let assignment = members.epoch.config.shards.get(shard.index());
        // Within one site, the tick votes arrive as soon as the leader has stored the blocks.
        if members.site_count == 1
            || assignment.is_none_or(|entry| entry.committee.len() < members.validator_nodes.len())
        {
            return;
        }
        let previous = self.blocks.get(&shard).and_then(|block| block.stored);
        let block = ReceivedBlock {
            tick_ms,
            proposal_hash,
            received_at_ms: now_ms,
            has_receipt: previous.is_some_and(|stored| stored.is_timely),
            stored: None,
        };
        self.blocks.insert(shard, block);
        self.timer.record_block(shard, tick_ms, now_ms);
    }

    pub fn handle_stored_block(&mut self, context: &Context, header: &Header) {
        let block = self.blocks.get_mut(&header.shard);
        if let Some(block) = block.filter(|block| block.tick_ms == header.chain_time_ms) {
            // The wait for `master_ref` is the same for every validator.
            let started_at_ms = match header.master_ref == self.head.0 {
                true => block.received_at_ms.max(self.head.1),
                false => block.received_at_ms,
            };
            block.stored.get_or_insert_with(|| StoredBlock {
                header_hash: header.hash(),
                stored_at_ms: context.now.chain_ms,
                is_timely: context.now.monotonic_ms <= started_at_ms + TIMING.max_receipt_lead_ms,
            });
        }
    }

    pub fn handle_receipts(&mut self, peer: u16, receipts: Receipts) {
        self.peer_receipts.insert(peer, receipts);
    }

    /// Sends this validator's receipts, if they are due. Lost ones are not repeated, because its tick vote follows.
    pub fn make_decisions(&mut self, context: &mut Context, is_voting: bool) {
        if self.head.0 != context.get_height() {
            self.head = (context.get_height(), context.now.monotonic_ms);
        }
        if !(self.timer.get_send_time_ms()).is_some_and(|time_ms| context.poll_deadline(time_ms)) {
            return;
        }
        self.timer.record_message();
        let blocks = self.blocks.iter().filter(|(_, block)| block.has_receipt);
        let receipts =
            Receipts::from_iter(blocks.map(|(&shard, block)| (shard, block.proposal_hash)));
        if is_voting && !receipts.is_empty() {
            let leaders = list_next_leaders(context, context.get_view());
            context.send(
                &leaders,
                Channel::Consensus,
                &ConsensusMessage::Receipts(receipts),
            );
        }
    }

    /// The stored blocks without a quorum of votes in `mempool` that one quorum has all received.
    pub fn select_blocks(&self, context: &Context, mempool: &Mempool) -> OptimisticBlocks {
        let (members, mut candidates) = (&context.members, Vec::new());
        for (&shard, block) in &self.blocks {
            if let Some(stored) = block.stored
                && context.now.chain_ms < block.tick_ms + TIMING.receipt_lifetime_ms
                && !mempool.has_quorum(&members.epoch.config, &(shard, stored.header_hash))
            {
                let peers = (self.peer_receipts.iter()).filter(|&(&peer, receipts)| {
                    receipts.get(&shard) == Some(&block.proposal_hash)
                        && !context.is_suspected(peer)
                });
                let entry = ((shard, stored.header_hash), stored.stored_at_ms);
                candidates.push((entry, Vec::from_iter(peers.map(|(&peer, _)| peer))));
            }
        }
        let (blocks, receivers) = select_common_blocks(candidates, members.verifier.quorum());
        let receivers = receivers.into_iter().map(usize::from);
        OptimisticBlocks {
            stored_at_ms: blocks.into_iter().collect(),
            receivers: Bitmap::new(members.validator_nodes.len(), receivers),
        }
    }
}

/// Returns some of `candidates`, each of which has its ascending receivers, and `quorum` receivers of them all.
/// Those with the most go first, so a block that its owner has withheld from some displaces no other.
fn select_common_blocks<B>(
    mut candidates: Vec<(B, Vec<u16>)>,
    quorum: usize,
) -> (Vec<B>, Vec<u16>) {
    candidates.sort_by_key(|(_, receivers)| Reverse(receivers.len()));
    let (mut blocks, mut common_receivers) = (Vec::new(), Vec::new());
    for (block, mut receivers) in candidates {
        receivers.retain(|peer| blocks.is_empty() || common_receivers.binary_search(peer).is_ok());
        if receivers.len() >= quorum {
            common_receivers = receivers;
            blocks.push(block);
        }
    }
    common_receivers.truncate(quorum);
    (blocks, common_receivers)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every way in which three owners can serve five validators, beside an honest one that serves all.
    #[test]
    fn one_quorum_has_every_selected_block_and_no_owner_displaces_an_honest_one() {
        for pattern in 0..1 << 15 {
            let masks = [pattern & 31, pattern >> 5 & 31, pattern >> 10, 31];
            let list_receivers =
                |mask: u16| Vec::from_iter((0..5).filter(|peer| mask >> peer & 1 == 1));
            let candidates = masks.map(list_receivers).into_iter().enumerate();
            let (shards, receivers) = select_common_blocks(candidates.collect(), 4);
            assert!(shards.contains(&3) && receivers.len() == 4, "{masks:?}");
            for (shard, mask) in masks.into_iter().enumerate() {
                let has_all = receivers.iter().all(|peer| mask >> peer & 1 == 1);
                assert_eq!(shards.contains(&shard), has_all, "{masks:?}");
            }
        }
    }
}

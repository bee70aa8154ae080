//! Nodes that use their valid keys to flood, replay, withhold and equivocate.

use std::collections::BTreeMap;

use bytes::Bytes;
use rubicon_consensus::test_messages::encode_conflicting_proposal;
use rubicon_master::ConsensusVerifier;
use rubicon_network::{Channel, RequestError, simulated::Delivery};
use rubicon_replica::protocol::Proposal;
use rubicon_types::{NodeId, encode};

use crate::{
    Cluster, Flood, TestPeer,
    message_faults::{DeliveryFilter, EarlierPayloads},
};

const FLOOD_BYTES_PER_S: u64 = 8_000_000;
/// Limits a flood to 2,000 messages per second, which keeps a seed quick.
const MIN_MESSAGE_BYTES: usize = 4_000;

/// What the Byzantine nodes do.
#[derive(Clone, Debug, Default)]
pub struct Misbehavior {
    /// Each Byzantine node with its flood.
    pub floods: BTreeMap<NodeId, Flood>,
    /// The recipients, each with the channel on which it gets nothing from them.
    pub withheld_routes: Vec<(NodeId, Channel)>,
    /// The recipients that get a different, valid version of their master and shard proposals.
    pub equivocation_targets: Vec<NodeId>,
    /// The share of their payloads that is replaced by an earlier one of any node.
    pub replay_percent: u64,
}

impl Cluster {
    /// Runs `misbehavior` for `duration_ms`, in place of any filter. Returns the longest time without
    /// a final block of a shard that has no Byzantine collator, or without a master block.
    pub async fn run_misbehavior(&self, misbehavior: Misbehavior, duration_ms: u64) -> u64 {
        tracing::info!(reason = "Misbehavior", ?misbehavior, duration_ms, "fault");
        let mut shards = self.chain.list_shards();
        for (&id, &flood) in &misbehavior.floods {
            shards.retain(|shard| !self.chain.list_collators(*shard).contains(&id));
            self.history.allow_conflicting_votes(id);
            self.start_flood(id, flood, duration_ms);
        }
        misbehavior.install(self);

        let start_ms = self.get_elapsed_ms();
        let (mut progress, mut max_gap_ms) = (vec![(0, start_ms); shards.len() + 1], 0);
        while self.get_elapsed_ms() < start_ms + duration_ms {
            self.sleep_ms(20).await;
            let (state, now_ms) = (self.get_master_state(), self.get_elapsed_ms());
            let heights = shards
                .iter()
                .map(|shard| state.shards[shard.index()].header.height);
            for (height, (last_height, last_ms)) in heights.chain([state.height]).zip(&mut progress)
            {
                max_gap_ms = max_gap_ms.max(now_ms - *last_ms);
                if height > *last_height {
                    (*last_height, *last_ms) = (height, now_ms);
                }
            }
        }
        self.clear_filter();
        max_gap_ms
    }

    /// Waits until every node has read the flood of `id`. A recipient paces the connection of a
    /// flooding peer, so the buffered part delays that peer's later messages.
    pub(crate) async fn wait_for_flood_end(&self, id: NodeId) {
        const TIMEOUT_MS: u64 = 30_000;
        let (deadline_ms, Some(node)) = (self.get_elapsed_ms() + TIMEOUT_MS, self.get_node(id))
        else {
            return;
        };
        for peer in self.chain.list_nodes() {
            let timeout = std::time::Duration::from_secs(1);
            while node
                .network
                .request(peer, Channel::Clock, Bytes::new(), timeout)
                .await
                == Err(RequestError::Timeout)
            {
                assert!(
                    self.get_elapsed_ms() < deadline_ms,
                    "node {peer} still reads the flood of node {id} after {TIMEOUT_MS} ms"
                );
            }
        }
    }

    fn start_flood(&self, id: NodeId, flood: Flood, duration_ms: u64) {
        let Some((runtime, node)) = self.get_runtime(id).zip(self.get_node(id)) else {
            return;
        };
        let peer = TestPeer {
            runtime: runtime.clone(),
            node,
            chain_id: self.chain.chain_id,
            topology: self.chain.get_current_topology(),
            signing_key: self.chain.get_signing_key(id),
        };
        runtime.spawn("flood", async move {
            let flood = peer.send_flood(flood, FLOOD_BYTES_PER_S, MIN_MESSAGE_BYTES);
            (peer
                .runtime
                .timeout(std::time::Duration::from_millis(duration_ms), flood))
            .await;
        });
    }
}

impl DeliveryFilter for Misbehavior {
    fn filter_delivery(
        &self,
        cluster: &Cluster,
        delivery: Delivery,
        earlier_payloads: &EarlierPayloads,
    ) -> Option<Bytes> {
        let (recipient, channel) = (delivery.recipient, delivery.channel);
        if !self.floods.contains_key(&delivery.origin) {
            Some(delivery.payload)
        } else if self.withheld_routes.contains(&(recipient, channel)) {
            None
        } else if cluster.draw_percent(self.replay_percent) {
            earlier_payloads.get(&channel).cloned()
        } else if self.equivocation_targets.contains(&recipient)
            && let Some(payload) = create_conflicting_proposal(cluster, &delivery)
        {
            cluster
                .events
                .count_event(format!("equivocation {channel:?}"));
            Some(payload.into())
        } else {
            Some(delivery.payload)
        }
    }
}

fn create_conflicting_proposal(cluster: &Cluster, delivery: &Delivery) -> Option<Vec<u8>> {
    let mut input = &delivery.payload[..];
    match delivery.channel {
        Channel::Consensus => {
            let master = cluster.get_node(delivery.origin)?.master;
            encode_conflicting_proposal(input, |subject| {
                let key = cluster.chain.get_signing_key(delivery.origin);
                ConsensusVerifier::new(master.epoch()).sign_vote(&key, subject)
            })
        }
        Channel::Batch | Channel::Proposal => {
            let mut proposal: Proposal = borsh::BorshDeserialize::deserialize(&mut input).ok()?;
            proposal.queue.as_mut()?.work_budget /= 2;
            Some([&encode(&proposal), input].concat())
        }
        _ => None,
    }
}

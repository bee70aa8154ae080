//! Stands in for both collators of `SOURCE`, and sends whatever a test chooses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_consensus::{decode_tick_vote, test_messages::encode_header};
use rubicon_engine::{BlockInputs, InboundQueue, Segment};
use rubicon_ledger::{Action, Payments, PaymentsEngine, Recipient, SignedPayment, encode_payments};
use rubicon_network::{Channel, Network};
use rubicon_replica::protocol::{Proposal, QueueAnnouncement};
use rubicon_simulation::Cluster;
use rubicon_types::{Hash, Header, NodeId, SecretKey, TICK_MS};

use crate::{DESTINATION, SOURCE, get_header};

/// How long after its tick a proposal is sent. The other shards' votes have been sent by then.
const PROPOSAL_OFFSET_MS: u64 = 400;

/// Each verifier with a block of `SOURCE` that its tick votes have listed.
pub(crate) type Votes = BTreeSet<(NodeId, Hash)>;

pub(crate) struct MockCollator<'a> {
    cluster: &'a Cluster,
    networks: BTreeMap<NodeId, Network>,
    votes: Arc<Mutex<Votes>>,
}

impl<'a> MockCollator<'a> {
    /// Replaces the collators of an idle cluster.
    pub(crate) async fn start(cluster: &'a Cluster) -> Self {
        cluster.wait_for_blocks(2, 10_000).await;
        let start_process = |id| (id, cluster.start_process(id).1);
        let collators = cluster.chain.list_collators(SOURCE);
        let networks = collators.into_iter().map(start_process).collect();
        let votes = Arc::new(Mutex::new(Votes::new()));
        let recorded_votes = votes.clone();
        cluster.set_filter(move |delivery| {
            if delivery.channel == Channel::Tick
                && let Some(vote) = decode_tick_vote(&delivery.payload)
            {
                let blocks = vote
                    .blocks
                    .into_iter()
                    .filter(|(shard, _)| *shard == SOURCE);
                (recorded_votes.lock()).extend(blocks.map(|(_, hash)| (delivery.origin, hash)));
            }
            Some(delivery.payload)
        });
        Self {
            cluster,
            networks,
            votes,
        }
    }

    /// Restarts the real collators.
    pub(crate) fn stop(self) {
        self.cluster.clear_filter();
        self.networks
            .keys()
            .for_each(|id| self.cluster.start_node(*id));
    }

    /// Returns a transfer from the reserved account, signed by `key` if given.
    pub(crate) fn create_payment(&self, key: Option<&SecretKey>) -> SignedPayment {
        let sender = &self.cluster.chain.accounts[SOURCE.index()][0];
        let recipient = Recipient {
            address: self.cluster.chain.get_address(DESTINATION, 0),
            amount: 5,
        };
        let content = self
            .cluster
            .create_content(sender, Action::Transfers(vec![recipient]));
        self.cluster.sign_content(&content, key.unwrap_or(sender))
    }

    /// Waits until the next tick's other blocks are final, and returns a proposal that lacks only its batch.
    pub(crate) async fn create_proposal(&self) -> Proposal {
        let tick_ms = (self.cluster.runtime.now_ms() / TICK_MS + 1) * TICK_MS;
        self.cluster
            .runtime
            .sleep_until_ms(tick_ms + PROPOSAL_OFFSET_MS)
            .await;
        let parent = get_header(self.cluster, SOURCE);
        Proposal {
            shard: SOURCE,
            term: self.cluster.get_master_state().shards[SOURCE.index()].term,
            height: parent.height + 1,
            parent_hash: parent.hash(),
            chain_time_ms: tick_ms,
            batch_hashes: Vec::new(),
            queue: Some(QueueAnnouncement {
                master_ref: parent.master_ref,
                work_budget: u64::MAX,
                leading_batch_count: 1,
            }),
            is_sealed: true,
        }
    }

    /// Sends `proposal` with `payments` as the current owner, and returns the new votes.
    pub(crate) async fn propose(
        &self,
        proposal: &Proposal,
        payments: &[SignedPayment],
        verifiers: &[NodeId],
    ) -> Votes {
        self.propose_as(
            self.cluster.get_owner(SOURCE),
            proposal,
            payments,
            verifiers,
        )
        .await
    }

    pub(crate) async fn propose_as(
        &self,
        sender: NodeId,
        proposal: &Proposal,
        payments: &[SignedPayment],
        verifiers: &[NodeId],
    ) -> Votes {
        let (network, earlier_votes) = (&self.networks[&sender], self.votes.lock().clone());
        let batch = encode_payments(payments);
        let proposal = Proposal {
            batch_hashes: vec![Hash::of(&batch)],
            ..proposal.clone()
        };
        network.multicast(
            verifiers,
            Channel::Batch,
            Bytes::from(
                [
                    &rubicon_replica::protocol::encode_batch_header(
                        &proposal,
                        &[],
                        Default::default(),
                    )[..],
                    &batch[..],
                ]
                .concat(),
            ),
        );

        self.cluster.sleep_ms(100).await;
        &*self.votes.lock() - &earlier_votes
    }

    /// Builds the header of `proposal` on a copy of a verifier's state.
    pub(crate) async fn build_header(
        &self,
        proposal: &Proposal,
        payments: &[SignedPayment],
    ) -> Header {
        let genesis = &self.cluster.chain.genesis;
        let replica = self
            .cluster
            .get_replica(self.cluster.chain.list_verifiers(SOURCE)[0], SOURCE)
            .unwrap();
        let mut state = replica.lock_state().await.unwrap().clone();
        while state.pending_count() > 0 {
            state.revert_tip();
        }
        let mut queue = InboundQueue::default();
        (0..=proposal.queue.unwrap().master_ref)
            .for_each(|height| queue.insert(height, Arc::new(Segment { slices: Vec::new() })));
        let inputs = BlockInputs::new(
            proposal.chain_time_ms,
            proposal.queue.unwrap().master_ref,
            payments.to_vec(),
        );
        let engine = PaymentsEngine::new(Payments::new(&genesis.config), SOURCE, &genesis.config);
        engine
            .build_block(&mut state, &inputs, &queue, None)
            .unwrap()
            .header
    }

    /// Sends `header` to `verifiers` as the current owner.
    pub(crate) fn submit_header(&self, header: &Header, verifiers: &[NodeId]) {
        let network = &self.networks[&self.cluster.get_owner(SOURCE)];
        for &verifier in verifiers {
            network.send(
                verifier,
                Channel::Tick,
                encode_header(header.clone()).into(),
            );
        }
    }
}

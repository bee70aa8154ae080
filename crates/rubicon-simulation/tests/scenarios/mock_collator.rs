//! Stands in for both collators of `SOURCE`, and sends whatever a test chooses.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_consensus::Acknowledgement;
use rubicon_engine::{BlockInputs, InboundQueue, Segment};
use rubicon_ledger::{Action, Payments, PaymentsEngine, Recipient, SignedPayment, encode_payments};
use rubicon_master::{CertifiedHeader, Committees, TIMING, VoteCollector};
use rubicon_network::{Channel, Network};
use rubicon_replica::protocol::{Proposal, QueueAnnouncement};
use rubicon_simulation::Cluster;
use rubicon_types::{Hash, Header, NodeId, SecretKey, TICK_MS, decode};

use crate::{DESTINATION, SOURCE, get_header};

pub(crate) struct MockCollator<'a> {
    cluster: &'a Cluster,
    networks: BTreeMap<NodeId, Network>,
    votes: Arc<Mutex<Vec<(NodeId, Acknowledgement)>>>,
}

impl<'a> MockCollator<'a> {
    /// Replaces the collators of an idle cluster.
    pub(crate) async fn start(cluster: &'a Cluster) -> Self {
        cluster.wait_for_blocks(2, 10_000).await;
        let votes = Arc::new(Mutex::new(Vec::new()));
        let mut networks = BTreeMap::new();
        for id in cluster.chain.list_collators(SOURCE) {
            let (runtime, network) = cluster.start_process(id);
            let (mut inbox, votes) = (network.register(Channel::Acknowledgement), votes.clone());
            runtime.spawn("votes", async move {
                while let Some((origin, bytes)) = inbox.recv().await {
                    votes.lock().push((origin, decode(&bytes).unwrap()));
                }
            });
            networks.insert(id, network);
        }
        Self {
            cluster,
            networks,
            votes,
        }
    }

    /// Restarts the real collators.
    pub(crate) fn stop(self) {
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

    /// Waits until the next tick's acknowledgements are due, and returns a proposal that lacks only its batch.
    pub(crate) async fn create_proposal(&self) -> Proposal {
        let tick_ms = (self.cluster.runtime.now_ms() / TICK_MS + 1) * TICK_MS;
        self.cluster
            .runtime
            .sleep_until_ms(tick_ms + TIMING.acknowledgement_delay_ms)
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

    /// Sends `proposal` with `payments` as the current owner, and returns the votes.
    pub(crate) async fn propose(
        &self,
        proposal: &Proposal,
        payments: &[SignedPayment],
        verifiers: &[NodeId],
    ) -> Vec<(NodeId, Acknowledgement)> {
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
    ) -> Vec<(NodeId, Acknowledgement)> {
        let network = &self.networks[&sender];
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
        std::mem::take(&mut self.votes.lock())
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

    /// Aggregates `votes` into a certificate of `header`, if they suffice.
    pub(crate) fn certify(
        &self,
        header: Header,
        votes: &[(NodeId, Acknowledgement)],
    ) -> Option<CertifiedHeader> {
        let mut collector = VoteCollector::new(
            &Committees::new(&self.cluster.chain.genesis.first_epoch()),
            &header,
        );
        let add_vote = |(origin, message): &(NodeId, Acknowledgement)| {
            collector.add(
                self.cluster.chain.get_validator(*origin)?,
                message.vote.clone(),
            )
        };
        let certificate = votes.iter().find_map(add_vote)?;
        Some(CertifiedHeader {
            header,
            certificate,
            certified_at_ms: self.cluster.runtime.now_ms(),
        })
    }
}

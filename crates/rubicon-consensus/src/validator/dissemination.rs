//! How the leader's proposals and certificates reach validators and collators in one hop.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rubicon_master::{CompactBlock, MasterBlock, QuorumCertificate, VoteSubject};
use rubicon_network::Channel;
use rubicon_types::{Role, ShardSet, encode};

use super::Validator;
use crate::message::{ConsensusMessage, LeaderMessage, Vote};

/// The most that the direct copies of one message to all validators add up to: 30 ms at 100 MB/s.
/// A larger message is faster through relays (`journal/tick-votes.md`).
const MAX_DIRECT_BYTES: usize = 3 << 20;

impl Validator {
    /// Sends `block` to the validators, and to the collators ahead of its finalization.
    pub(super) fn send_proposal(&self, vote: Vote, block: &Arc<MasterBlock>) {
        let node = self.node();
        if !self.send_to_validators(&ConsensusMessage::Proposal(vote, Arc::clone(block))) {
            self.send_compact_proposals(vote, block);
        }
        let payload = encode(&LeaderMessage::Proposal(Arc::clone(block)));
        (node.network).multicast(
            &node.members.collator_nodes,
            Channel::Leader,
            payload.into(),
        );
        node.record_block_step("proposed", block);
    }

    /// Sends a certificate that this validator has assembled. Collators answer the clients, so they
    /// get a finalization first.
    pub(super) fn send_certificate(&self, certificate: &QuorumCertificate) {
        let node = self.node();
        if let VoteSubject::Finalize(_) = certificate.subject {
            let payload = Bytes::from(encode(&LeaderMessage::Finalization(certificate.clone())));
            for &collator in &node.members.collator_nodes {
                node.network
                    .send(collator, Channel::Leader, payload.clone());
            }
        }
        self.send_to_validators(&ConsensusMessage::Certificate(certificate.clone()));
    }

    fn can_send_directly(&self, payload: &[u8]) -> bool {
        payload.len() * self.node().members.validator_nodes.len() <= MAX_DIRECT_BYTES
    }

    /// Returns whether `message` went directly, and not through relays.
    fn send_to_validators(&self, message: &ConsensusMessage) -> bool {
        let (node, payload) = (self.node(), Bytes::from(encode(message)));
        if !self.can_send_directly(&payload) {
            (node.network).multicast(&node.members.validator_nodes, Channel::Consensus, payload);
            return false;
        }
        for &recipient in &node.members.validator_nodes {
            (node.network).send(recipient, Channel::Consensus, payload.clone());
        }
        true
    }

    /// Sends each validator the block without the headers that its consensus process has voted for,
    /// if that is small enough. The relayed block follows a hop later.
    fn send_compact_proposals(&self, vote: Vote, block: &MasterBlock) {
        let (node, mut payloads) = (self.node(), BTreeMap::new());
        for (validator, &recipient) in (0..).zip(&node.members.validator_nodes) {
            let Some(Role::Verifier { shards, .. }) = node.members.get_role(recipient) else {
                continue;
            };
            let hashes = &block.tick_votes.default_hashes;
            let voted_shards = self.mempool.lock().list_voted_shards(validator, hashes);
            let known_shards = ShardSet(voted_shards.0 & shards.0);
            // Omitting under half of the headers gains too little to encode the block again.
            if known_shards.len() * 2 <= block.headers.len() {
                continue;
            }
            let payload = payloads.entry(known_shards.0).or_insert_with(|| {
                let block = Box::new(CompactBlock::new(block, known_shards));
                Bytes::from(encode(&ConsensusMessage::CompactProposal(vote, block)))
            });
            if self.can_send_directly(payload) {
                (node.network).send(recipient, Channel::Consensus, payload.clone());
            }
        }
    }
}

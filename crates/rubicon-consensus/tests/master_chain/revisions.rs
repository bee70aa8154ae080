//! A leader cannot change the configuration by itself.

use std::sync::Arc;

use rubicon_consensus::test_messages::encode_vote;
use rubicon_master::{ConsensusVerifier, Finality, Mempool, Proposal, VoteSubject};
use rubicon_network::Channel;
use rubicon_runtime::simulate;
use rubicon_types::{ConfigChange, NodeId, SignedConfigChange};

use crate::cluster::{Cluster, derive_key};

#[test]
fn validators_vote_for_a_change_only_if_a_quorum_approved_it() {
    for (approval_count, is_vote_expected) in [(2, false), (3, true)] {
        simulate(1, |context| async move {
            let mut cluster = Cluster::start(context, 4).await;
            cluster.wait_for_progress(2_000).await;
            let leader = cluster.get_leader();
            let peer = (leader + 1) % 4;
            let (epoch, state) = (
                cluster.genesis.first_epoch(),
                cluster.get_chain(peer).get_state(),
            );
            let head = cluster.get_chain(peer).get_block(state.height).unwrap();
            let parent_view = Finality::decode(&head.proof)
                .unwrap()
                .finalization
                .subject
                .view();

            let mut signed = SignedConfigChange::from(ConfigChange::new(&epoch, &state.revisions));
            signed.change.next.fee = 5;
            for index in 0..approval_count {
                signed.sign_with_key(&derive_key(index)).unwrap();
            }
            let mut mempool = Mempool::new(&cluster.genesis);
            mempool.insert_config_change(Arc::new(signed));
            let (block, _) = mempool.build_block(&epoch.config, &state, state.time_ms);
            let view = parent_view + 1;
            let vote = VoteSubject::Notarize(Proposal {
                view,
                parent_view,
                block_hash: block.hash(),
            });
            let signature = ConsensusVerifier::new(&epoch).sign_vote(&derive_key(leader), &vote);

            cluster.crash_node(leader);
            let network = (cluster.fabric).start_node(&cluster.runtime, NodeId(leader as u16));
            let proposal = encode_vote(vote, signature, Some(Arc::new(block)));
            network.send(NodeId(peer as u16), Channel::Consensus, proposal.into());
            cluster.sleep_ms(200).await;

            let observations = cluster.observations.lock();
            let votes = observations.votes.get(&(NodeId(peer as u16), view));
            assert_eq!(
                votes.is_some_and(|votes| votes.contains(&vote)),
                is_vote_expected
            );
        });
    }
}

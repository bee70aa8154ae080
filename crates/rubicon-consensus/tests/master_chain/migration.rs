//! The migration of validators whose logs hold records of protocol version 1.

use std::sync::Arc;

use borsh::BorshSerialize;
use futures::FutureExt;
use rubicon_consensus::{MasterParts, start_validator};
use rubicon_master::{
    ConsensusVerifier, FinalMasterBlock, FinalityVerifier, MasterBlock, MasterState, Proposal,
    QuorumCertificate, VoteSubject, derive_validator_keys,
};
use rubicon_runtime::{SIMULATION_START_MS, SimulatedContext, simulate};
use rubicon_store::{Confirmation, MemoryDisk, RecordKey, Store, StoreConfig, confirm_start};
use rubicon_types::{Hash, MemberProcess, MemberSet, NodeId, encode};

use crate::cluster::{Cluster, derive_key};

const VALIDATOR_COUNT: usize = 4;
/// The block at height `h` is proposed in view `h`.
const BLOCK_COUNT: u64 = 12;
const FINAL_BLOCK_KIND: u8 = 0;
const NOTARIZED_BLOCK_KIND: u8 = 2;
const CERTIFICATE_KIND: u8 = 3;
const VOTING_STATUS_KIND: u8 = 5;

type Record = (u8, u64, Vec<u8>);

fn create_record(kind: u8, height: u64, value: &impl BorshSerialize) -> Record {
    (kind, height, encode(&(1u8, value)))
}

struct OldChain {
    cluster: Cluster,
    blocks: Vec<MasterBlock>,
}

impl OldChain {
    /// `heights` has each validator's final and notarized height.
    async fn new(
        context: SimulatedContext,
        heights: [(usize, usize); VALIDATOR_COUNT],
        age_ms: u64,
    ) -> Self {
        let mut cluster = Cluster::new(context, VALIDATOR_COUNT);
        cluster.start_stale_witness();
        let config = &mut Arc::make_mut(&mut cluster.genesis).config;
        (config.epoch, config.protocol_version) = (0, 1);
        let mut state = MasterState::genesis(&cluster.genesis);
        let build_block = |_| {
            let (block, next) = (state.build_block(
                &state.config,
                SIMULATION_START_MS - age_ms,
                Vec::new(),
                Vec::new(),
            ))
            .unwrap();
            state = next;
            block
        };
        let blocks = (0..BLOCK_COUNT).map(build_block).collect();
        let chain = Self { cluster, blocks };
        for (node, (final_height, notarized_height)) in heights.into_iter().enumerate() {
            let finalized =
                (chain.blocks[..final_height].iter()).map(|block| chain.finalize_block(block));
            let notarized = (chain.blocks[final_height..notarized_height].iter())
                .flat_map(|block| chain.notarize_block(block));
            chain.append_records(node, finalized.chain(notarized)).await;
        }
        chain
    }

    fn finalize_block(&self, block: &MasterBlock) -> Record {
        let verifier = FinalityVerifier::new(&self.cluster.genesis);
        let proof = verifier.sign_proof(&[0, 1, 2].map(derive_key), block.height, block.hash());
        let final_block = FinalMasterBlock {
            block: block.clone(),
            proof,
        };
        create_record(FINAL_BLOCK_KIND, block.height, &final_block)
    }

    fn notarize_block(&self, block: &MasterBlock) -> [Record; 2] {
        let subject = VoteSubject::Notarize(Proposal {
            view: block.height,
            parent_view: block.height - 1,
            block_hash: block.hash(),
        });
        let verifier = ConsensusVerifier::new(&self.cluster.genesis.first_epoch());
        let sign_vote = |index: u16| {
            (
                index,
                verifier.sign_vote(&derive_key(index.into()), &subject),
            )
        };
        let signatures = (0..3).map(sign_vote).collect();
        let certificate = QuorumCertificate {
            subject,
            signatures,
        };
        [
            create_record(NOTARIZED_BLOCK_KIND, block.height, block),
            create_record(CERTIFICATE_KIND, block.height, &certificate),
        ]
    }

    async fn append_records(&self, node: usize, records: impl IntoIterator<Item = Record>) {
        let cluster = &self.cluster;
        let (disk, chain_id) = (
            Arc::new(cluster.disks[node].clone()),
            cluster.genesis.compute_chain_id(),
        );
        let (store, _) = Store::open(
            cluster.runtime.clone(),
            disk,
            chain_id,
            StoreConfig::default(),
        )
        .unwrap();
        for (kind, height, payload) in records {
            let key = RecordKey {
                kind,
                shard: 255,
                height,
                hash: Hash::ZERO,
            };
            store.append(key, payload.into());
        }
        store.close().await.unwrap();
    }

    async fn start_nodes(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for node in nodes {
            self.cluster.crash_node(node);
            self.cluster.start_node(node).await;
        }
    }

    fn list_running_nodes(&self) -> Vec<usize> {
        (0..VALIDATOR_COUNT)
            .filter(|&node| self.cluster.is_running(node))
            .collect()
    }

    /// Lets time pass, and restarts each validator whose epoch ends.
    async fn run_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 10 {
            self.cluster.sleep_ms(10).await;
            let mut nodes = self.list_running_nodes();
            nodes.retain(|&node| {
                self.cluster
                    .get_chain(node)
                    .wait_for_epoch_end()
                    .now_or_never()
                    .is_some()
            });
            self.start_nodes(nodes).await;
        }
    }

    fn assert_not_migrated(&self) {
        for node in self.list_running_nodes() {
            let reason = self.cluster.get_chain(node).check_readiness().unwrap_err();
            assert!(reason.contains("migrate"), "{reason}");
        }
    }

    /// Asserts that epoch 1 follows the last old block, and that every old block is proved final.
    async fn assert_migrated(&self) {
        self.cluster.wait_for_progress(2_000).await;
        for node in self.list_running_nodes() {
            let chain = self.cluster.get_chain(node);
            assert_eq!(
                chain.epoch().parent_hash,
                self.blocks.last().unwrap().hash()
            );
            for expected in &self.blocks {
                let fetch = chain.fetch_block(expected.height, std::time::Duration::from_secs(5));
                let block = fetch.await.unwrap();
                assert_eq!(block.block, *expected);
                chain.finality().verify_block(&block).unwrap();
            }
        }
    }
}

#[test]
fn power_losses_and_a_late_validator_lose_no_block_that_could_be_final() {
    for seed in 0..40 {
        simulate(seed, |context| async move {
            let mut chain =
                OldChain::new(context, [(12, 12), (10, 12), (11, 12), (1, 1)], 60_000).await;
            let late = seed as usize % VALIDATOR_COUNT;
            chain
                .start_nodes((0..VALIDATOR_COUNT).filter(|&node| node != late))
                .await;
            let runtime = chain.cluster.runtime.clone();
            for _ in 0..8 {
                chain.run_for_ms(runtime.random_u64() % 1_400).await;
                let mut nodes = chain.list_running_nodes();
                nodes.retain(|_| runtime.random_u64() % 2 == 1);
                chain.start_nodes(nodes).await;
            }
            chain.run_for_ms(5_000).await;
            chain.assert_migrated().await;
            chain.start_nodes([late]).await;
            chain.run_for_ms(2_000).await;
            chain.assert_migrated().await;
        });
    }
}

#[test]
fn validator_that_lost_its_votes_does_not_complete_a_quorum() {
    for was_restarted_by_old_version in [false, true] {
        simulate(1, |context| async move {
            let mut chain =
                OldChain::new(context, [(11, 12), (5, 5), (5, 5), (5, 5)], 60_000).await;
            for node in [1, 2] {
                let status = create_record(VOTING_STATUS_KIND, 0, &(Some(1u64), [0u64; 3]));
                match was_restarted_by_old_version {
                    true => chain.append_records(node, [status]).await,
                    false => chain.cluster.wipe_node(node),
                }
            }
            chain.start_nodes([1, 2, 3]).await;
            chain.run_for_ms(20_000).await;
            chain.assert_not_migrated();

            chain.start_nodes([0]).await;
            confirm_start(&chain.cluster.disks[1]).unwrap();
            chain.run_for_ms(5_000).await;
            chain.assert_migrated().await;
        });
    }
}

#[test]
fn chain_that_was_stopped_for_over_an_hour_resumes_only_with_a_quorums_confirmation() {
    simulate(1, |context| async move {
        let mut chain = OldChain::new(context, [(12, 12); 4], 3_601_000).await;
        chain.start_nodes(0..VALIDATOR_COUNT).await;
        for node in 0..3 {
            chain.run_for_ms(10_000).await;
            assert_eq!(chain.cluster.get_height(), BLOCK_COUNT);
            let reason = chain.cluster.get_chain(node).check_readiness().unwrap_err();
            assert!(reason.contains("over an hour"), "{reason}");
            Confirmation::Clock
                .write_file(&chain.cluster.disks[node])
                .unwrap();
        }
        chain.run_for_ms(3_000).await;
        chain.assert_migrated().await;
    });
}

#[test]
fn validators_restored_to_before_the_migration_wait_for_a_witnessed_block() {
    simulate(1, |context| async move {
        let mut chain = OldChain::new(context, [(12, 12); 4], 60_000).await;
        let images = [0, 1, 2, 3].map(|node| chain.cluster.disks[node].fork());
        let collator = chain.cluster.get_collator(0);
        chain.start_nodes(0..=collator).await;
        chain.run_for_ms(8_000).await;
        chain.start_nodes([collator]).await;
        chain.assert_migrated().await;
        for (node, image) in images.into_iter().enumerate() {
            chain.cluster.crash_node(node);
            chain.cluster.disks[node] = image;
        }
        chain.start_nodes(0..VALIDATOR_COUNT).await;
        chain.run_for_ms(10_000).await;
        for node in 0..VALIDATOR_COUNT {
            let restored = chain.cluster.get_chain(node);
            let reason = restored.check_readiness().unwrap_err();
            assert!(reason.starts_with("a witness holds"), "{reason}");
            assert_eq!(restored.get_state().height, BLOCK_COUNT);
        }
    });
}

#[test]
fn joining_validator_with_an_empty_log_learns_the_migration_from_its_peers() {
    simulate(1, |context| async move {
        let mut chain = OldChain::new(context, [(12, 12); VALIDATOR_COUNT], 60_000).await;
        chain.start_nodes(0..VALIDATOR_COUNT).await;
        chain.run_for_ms(8_000).await;
        chain.assert_migrated().await;

        let (cluster, key) = (&chain.cluster, derive_key(99));
        let (genesis, runtime) = (
            Arc::clone(&cluster.genesis),
            rubicon_runtime::SimulatedProcess::start(&cluster.context).runtime(),
        );
        let mut next = genesis.config.clone();
        next.validators[3] = derive_validator_keys(&key);
        let process = MemberProcess {
            name: "newcomer".into(),
            member_key: key.public_key(),
            public_key: key.public_key(),
            peer_address: "simulated:1".into(),
            admin_address: "simulated:2".into(),
            api_url: None,
        };
        let mut membership = cluster.get_chain(0).get_state().get_membership();
        (membership.joined)
            .admit_processes(&MemberSet::default(), &genesis.config, &next, &[process])
            .unwrap();
        membership.next = Some(MemberSet::from(&next));
        // No block has this change, so no later state may replace it.
        membership.master_height = u64::MAX;
        for node in 0..VALIDATOR_COUNT {
            (cluster.get_process(node).network).update_membership(&genesis, &membership);
        }
        let network = cluster.fabric.start_node(&runtime, NodeId::FIRST_JOINED);
        network.update_membership(&genesis, &membership);

        let (disk, chain_id) = (Arc::new(MemoryDisk::new(1)), genesis.compute_chain_id());
        let (store, records) =
            Store::open(runtime.clone(), disk, chain_id, StoreConfig::default()).unwrap();
        let parts = MasterParts {
            trusted_starts: Vec::new(),
            runtime,
            network,
            genesis,
            supports_test_version: false,
        };
        let newcomer = start_validator(parts, store, &records, key).await;
        let is_restart_due = || newcomer.wait_for_epoch_end().now_or_never().is_some();
        cluster
            .wait_until("logged migration", 2_000, is_restart_due)
            .await;
    });
}

//! Starting validators ask the witnesses. The restores are device images, which no store recognizes.

use std::time::Duration;

use rubicon_consensus::Witness;
use rubicon_master::{FinalityVerifier, ProvenBlock};
use rubicon_network::simulated::LinkConditions;
use rubicon_runtime::{SimulatedContext, SimulatedProcess, simulate};
use rubicon_store::{Confirmation, MemoryDisk};
use rubicon_types::{NodeId, Role};

use crate::cluster::Cluster;

const VALIDATORS: [usize; 4] = [0, 1, 2, 3];
const REPLICAS: [usize; 6] = [0, 1, 2, 3, 4, 5];
const ARCHIVER: NodeId = NodeId(6);
const LONG_STOP_MS: u64 = 70_000;

impl Cluster {
    /// Starts the replicas of a chain whose last node is an archiver instead of a gateway.
    async fn start_with_archive(context: SimulatedContext) -> Self {
        let mut cluster = Self::with_last_role(context, 4, Role::Archiver { shards: None });
        cluster.start_nodes(&REPLICAS).await;
        cluster.wait_for_progress(5_000).await;
        cluster
    }

    async fn start_nodes(&mut self, nodes: &[usize]) {
        for &node in nodes {
            self.start_node(node).await;
        }
    }

    fn start_archiver(&self, block: Option<ProvenBlock>) -> (SimulatedProcess, Witness) {
        let process = SimulatedProcess::start(&self.context);
        let network = self.fabric.start_node(&process.runtime(), ARCHIVER);
        let verifier = FinalityVerifier::new(&self.genesis);
        let witness = Witness::start(&process.runtime(), &network, verifier);
        witness.record_block(block);
        (process, witness)
    }

    /// Cuts every replica's power for `duration_ms`. Only collator 0 first syncs the returned block.
    async fn stop_chain(&mut self, duration_ms: u64) -> ProvenBlock {
        let collator = self.get_process(self.get_collator(0));
        let block = collator
            .chain
            .get_block(collator.chain.get_state().height)
            .unwrap();
        collator.store.as_ref().unwrap().sync().await.unwrap();
        self.crash_all();
        self.sleep_ms(duration_ms).await;
        ProvenBlock::from(&*block)
    }

    /// Stops the chain, and gives `nodes` images of the given age. Returns the last block.
    async fn restore_images(&mut self, nodes: &[usize], age_ms: u64) -> ProvenBlock {
        let images: Vec<_> = self.disks.iter().map(MemoryDisk::fork).collect();
        self.sleep_ms(age_ms).await;
        let block = self.stop_chain(0).await;
        for &node in nodes {
            self.disks[node] = images[node].clone();
        }
        block
    }

    fn confirm_validators(&self, confirmation: Confirmation) {
        for node in VALIDATORS {
            confirmation.write_file(&self.disks[node]).unwrap();
        }
    }

    /// Checks that no block is made, and that `validators` and a collator name `expected_reason`.
    async fn check_wait(&self, validators: &[usize], expected_reason: &str) {
        let start_ms = self.runtime.now_ms();
        self.sleep_ms(8_000).await;
        for &node in validators {
            let reason = self.get_chain(node).check_readiness().unwrap_err();
            assert!(reason.starts_with(expected_reason), "{reason}");
            assert!(self.get_chain(node).get_state().time_ms < start_ms);
        }
        let reasons = self.get_chain(self.get_collator(1)).list_stall_reasons();
        let expected = format!("validators {validators:?}: {expected_reason}");
        assert!(
            reasons.len() == 1 && reasons[0].starts_with(&expected),
            "{reasons:?}"
        );
    }
}

#[test]
fn restored_quorum_waits_for_the_intact_validator_even_if_confirmed() {
    for (age_ms, is_archiver) in [(LONG_STOP_MS, true), (5_000, true), (5_000, false)] {
        simulate(1, |context| async move {
            let mut cluster = Cluster::start_with_archive(context).await;
            let nodes = [0, 1, 2, 5, 4];
            let restored = &nodes[..if is_archiver { 5 } else { 4 }];
            let block = cluster.restore_images(restored, age_ms).await;
            let reason = format!(
                "a witness holds final master block {}",
                block.summary.height
            );
            let _archiver = is_archiver.then(|| cluster.start_archiver(Some(block)));
            cluster.confirm_validators(Confirmation::Start);
            cluster.start_nodes(&nodes).await;
            cluster.check_wait(&[0, 1, 2], &reason).await;
            cluster.start_node(3).await;
            cluster.wait_for_progress(10_000).await;
        });
    }
}

#[test]
fn stale_validators_do_not_fork_after_a_restart_without_the_witness() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start_with_archive(context).await;
        let block = cluster.restore_images(&REPLICAS, 5_000).await;
        let (archiver, _) = cluster.start_archiver(Some(block));
        cluster.start_nodes(&REPLICAS).await;
        cluster.check_wait(&VALIDATORS, "a witness holds").await;
        let head = cluster.get_chain(0).get_state();
        archiver.kill();
        cluster.crash_all();
        cluster.confirm_validators(Confirmation::Start);
        cluster.start_nodes(&REPLICAS).await;
        cluster.sleep_ms(20_000).await;
        assert_eq!(cluster.get_chain(0).get_state(), head);
        assert!(cluster.get_chain(0).check_readiness().is_err());
    });
}

#[test]
fn block_that_only_a_witness_knows_as_final_is_adopted_after_a_power_loss() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start_with_archive(context).await;
        let height = cluster.get_height() + 2;
        // Each validator keeps its disk from just before it learned that the block is final.
        let mut images = cluster.disks.clone();
        while cluster.get_chain(4).get_state().height < height {
            for node in VALIDATORS {
                if cluster.get_chain(node).get_state().height < height {
                    images[node] = cluster.disks[node].fork();
                }
            }
            cluster.runtime.sleep(Duration::from_micros(100)).await;
        }
        let block = cluster.stop_chain(LONG_STOP_MS).await;
        cluster.disks = images;
        let _archiver = cluster.start_archiver(Some(block.clone()));
        cluster.start_nodes(&REPLICAS).await;
        assert!(
            VALIDATORS
                .iter()
                .all(|&node| cluster.get_chain(node).get_state().height < height)
        );
        cluster.wait_for_progress(2_000).await;
        assert_eq!(
            cluster.fetch_block(0, height).await.block.summarize(),
            block.summary
        );
    });
}

#[test]
fn silent_or_emptied_archive_needs_the_archive_or_a_confirmation() {
    for is_confirmed in [false, true] {
        simulate(1, |context| async move {
            let mut cluster = Cluster::start_with_archive(context).await;
            let block = cluster.stop_chain(LONG_STOP_MS).await;
            cluster.confirm_validators(Confirmation::Clock);
            cluster.start_nodes(&REPLICAS).await;
            cluster
                .check_wait(&VALIDATORS, "waiting for an archiver")
                .await;
            let (archiver, witness) = cluster.start_archiver(None);
            witness.record_block(Some(block.clone()));
            cluster
                .check_wait(&VALIDATORS, "waiting for an archiver")
                .await;
            archiver.kill();
            let _archiver = (!is_confirmed).then(|| cluster.start_archiver(Some(block)));
            if is_confirmed {
                cluster.confirm_validators(Confirmation::Start);
            }
            cluster.wait_for_progress(3_000).await;
        });
    }
}

#[test]
fn short_stop_and_long_partition_need_no_archive() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start_with_archive(context).await;
        cluster.stop_chain(10_000).await;
        cluster.start_nodes(&REPLICAS).await;
        cluster.wait_for_progress(2_000).await;
        for is_paused in [true, false] {
            for node in [0, 1] {
                cluster.get_process(node).simulated.set_paused(is_paused);
            }
            cluster.sleep_ms(LONG_STOP_MS * u64::from(is_paused)).await;
        }
        cluster.wait_for_progress(5_000).await;
    });
}

#[test]
fn forged_block_and_silent_collators_do_not_stop_a_start() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start_with_archive(context).await;
        let mut block = cluster.stop_chain(LONG_STOP_MS).await;
        block.summary.height += 100;
        let _archiver = cluster.start_archiver(Some(block));
        cluster.start_nodes(&VALIDATORS).await;
        cluster.wait_for_progress(4_000).await;
    });
}

#[test]
fn late_archiver_halts_a_shorter_or_longer_fork() {
    for (age_ms, fork_ms) in [(50_000, 0), (2_000, 20_000)] {
        simulate(1, |context| async move {
            let mut cluster = Cluster::start_with_archive(context).await;
            let block = cluster.restore_images(&REPLICAS, age_ms).await;
            cluster.observations.lock().allows_conflicts = true;
            cluster.start_nodes(&REPLICAS).await;
            cluster.wait_for_progress(5_000).await;
            cluster.sleep_ms(fork_ms).await;
            let (_archiver, witness) = cluster.start_archiver(Some(block.clone()));
            let has_halted = |&node: &usize| cluster.get_chain(node).get_fork_evidence().is_some();
            cluster
                .wait_until("halt", 3_000, || {
                    REPLICAS.iter().all(has_halted) && witness.get_fork_evidence().is_some()
                })
                .await;
            assert_eq!(witness.get_fork_evidence().unwrap().known, block);
        });
    }
}

#[test]
fn confirmed_clock_does_not_start_restored_copies() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start(context, 4).await;
        cluster.stop_chain(0).await;
        cluster.disks = cluster
            .disks
            .iter()
            .map(MemoryDisk::create_backup)
            .collect();
        cluster.confirm_validators(Confirmation::Clock);
        cluster.start_nodes(&REPLICAS).await;
        cluster.check_wait(&VALIDATORS, "too many validators").await;
    });
}

#[test]
fn witness_counts_if_it_starts_or_gets_newer_data_before_the_confirmation() {
    for has_reported_earlier in [false, true] {
        simulate(1, |context| async move {
            let mut cluster = Cluster::start_with_archive(context).await;
            let old_block = ProvenBlock::from(&*cluster.fetch_block(0, 1).await);
            let block = cluster.restore_images(&REPLICAS, 5_000).await;
            cluster.disks = Vec::from_iter(cluster.disks.iter().map(MemoryDisk::create_backup));
            let restored = has_reported_earlier.then(|| cluster.start_archiver(Some(old_block)));
            cluster.start_nodes(&REPLICAS).await;
            cluster.check_wait(&VALIDATORS, "too many validators").await;
            restored.into_iter().for_each(|(process, _)| process.kill());
            let _archiver = cluster.start_archiver(Some(block));
            cluster.confirm_validators(Confirmation::Start);
            cluster.check_wait(&VALIDATORS, "a witness holds").await;
        });
    }
}

#[test]
fn witness_counts_if_it_starts_during_the_wait_for_the_time() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start_with_archive(context).await;
        let old_block = ProvenBlock::from(&*cluster.fetch_block(0, 1).await);
        cluster.sleep_ms(2_000).await;
        let block = cluster.restore_images(&REPLICAS, 5_000).await;
        cluster.reboot_offset_ms = Some(7_200_000);
        let (restored, _) = cluster.start_archiver(Some(old_block));
        cluster.start_nodes(&REPLICAS).await;
        cluster
            .check_wait(&VALIDATORS, "waiting for the time")
            .await;
        restored.kill();
        let _archiver = cluster.start_archiver(Some(block));
        cluster.confirm_validators(Confirmation::Clock);
        cluster.check_wait(&VALIDATORS, "a witness holds").await;
    });
}

#[test]
fn distant_witness_counts_although_the_head_is_recent() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start_with_archive(context).await;
        cluster.sleep_ms(2_000).await;
        let block = cluster.restore_images(&REPLICAS, 5_000).await;
        let conditions = LinkConditions {
            latency: Duration::from_millis(249),
            ..LinkConditions::default()
        };
        for node in (0..4).map(NodeId) {
            (cluster.fabric).set_link_conditions(node, ARCHIVER, conditions);
            (cluster.fabric).set_link_conditions(ARCHIVER, node, conditions);
        }
        let _archiver = cluster.start_archiver(Some(block));
        cluster.start_nodes(&REPLICAS).await;
        cluster.check_wait(&VALIDATORS, "a witness holds").await;
    });
}

#[test]
fn quorum_restored_from_a_recent_image_waits_for_a_witness() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::with_last_role(context, 4, Role::Archiver { shards: None });
        for node in 0..cluster.node_count() - 1 {
            cluster.start_node(node).await;
        }
        cluster.wait_for_progress(5_000).await;
        let images = Vec::from_iter(cluster.disks[..4].iter().map(MemoryDisk::fork));
        cluster.sleep_ms(5_000).await;
        let original = cluster.get_chain(cluster.get_collator(0)).get_state();
        cluster.crash_all();
        cluster.observations.lock().allows_conflicts = true;
        // The collators keep their disks, and are still down.
        for (node, image) in images.into_iter().enumerate() {
            cluster.disks[node] = image;
            cluster.start_node(node).await;
        }
        cluster.sleep_ms(20_000).await;
        let block = cluster.get_chain(0).get_block(original.height);
        assert!(
            block.is_none_or(|block| block.block.hash() == original.block_hash),
            "the restored quorum finalized a conflicting block"
        );
        let reason = cluster.get_chain(0).check_readiness().unwrap_err();
        assert!(
            reason.contains("any collator or indexer suffices"),
            "{reason}"
        );
    });
}

//! Restarts with intact, empty, rolled-back and damaged disks.

use std::time::Duration;

use rubicon_consensus::decode_vote;
use rubicon_master::VoteSubject;
use rubicon_network::{Channel, simulated::LinkConditions};
use rubicon_runtime::simulate;
use rubicon_types::{NodeId, TICK_MS};

use crate::cluster::Cluster;

#[test]
fn power_loss_everywhere_keeps_every_final_block() {
    for seed in 0..10 {
        simulate(seed, |context| async move {
            let mut cluster = Cluster::start(context, 4).await;
            for _ in 0..3 {
                // Proposals are made about 20 ms after a tick, so this interrupts each phase.
                let tick_ms = (cluster.runtime.now_ms() / 600 + 1) * 600;
                let offset_ms = 20 + cluster.runtime.random_u64() % 15;
                cluster.runtime.sleep_until_ms(tick_ms + offset_ms).await;
                cluster.crash_all();
                cluster.sleep_ms(500).await;
                cluster.start_all().await;
                cluster.wait_for_progress(5_000).await;
            }
            cluster.check_history(cluster.get_gateway()).await;
        });
    }
}

#[test]
fn full_restart_resumes_while_one_validator_is_wiped_or_down() {
    for seed in 0..8 {
        simulate(seed, |context| async move {
            let mut cluster = Cluster::start(context, 4).await;
            let faulty_node = seed as usize / 2;
            cluster.crash_all();
            cluster.wipe_node(faulty_node);
            cluster.start_all().await;
            if seed % 2 == 0 {
                cluster.crash_node(faulty_node);
            }
            cluster.wait_for_progress(5_000).await;
            cluster.check_history(cluster.get_gateway()).await;
        });
    }
}

#[test]
fn blocks_resume_when_a_lost_quorum_returns() {
    for seed in 0..8 {
        simulate(seed, |context| async move {
            let mut cluster = Cluster::start(context, 4).await;
            let (first, second) = (seed as usize % 4, (seed as usize + 1) % 4);
            cluster.crash_node(first);
            cluster.sleep_ms(2_000).await;
            cluster.crash_node(second);
            cluster.sleep_ms(4_000).await;
            // The first one's log is behind, so it must rejoin without a finalization.
            cluster
                .start_node(if seed < 4 { first } else { second })
                .await;
            cluster.wait_for_progress(3_000).await;
        });
    }
}

#[test]
fn validator_with_a_lost_disk_votes_again_without_conflict() {
    for seed in 0..24 {
        simulate(seed, |context| async move {
            let mut cluster = Cluster::start(context, 4).await;
            // Half of the faulty nodes lead. Repeating a proposal would be a conflicting vote.
            let faulty_node = (cluster.get_leader() + seed as usize % 2) % 4;
            let old_disk = cluster.disks[faulty_node].fork();
            let tick_ms = (cluster.runtime.now_ms() / 600 + 1 + seed % 4) * 600;
            cluster
                .runtime
                .sleep_until_ms(tick_ms + 20 + seed / 2)
                .await;
            cluster.crash_node(faulty_node);
            match seed % 3 {
                0 => cluster.wipe_node(faulty_node),
                1 => cluster.disks[faulty_node] = old_disk,
                _ => (0..8).for_each(|_| drop(cluster.disks[faulty_node].flip_random_bit())),
            }
            cluster.start_node(faulty_node).await;
            let chain = cluster.get_chain(faulty_node);
            cluster
                .wait_until("voting", 5_000, || !chain.is_abstaining())
                .await;
            cluster.check_history(faulty_node).await;

            // The chain now depends on the faulty node's votes.
            let vote_count = cluster.count_votes(faulty_node);
            cluster.crash_node((faulty_node + 1) % 4);
            cluster.wait_for_progress(3_000).await;
            assert!(cluster.count_votes(faulty_node) > vote_count);
        });
    }
}

#[test]
fn validator_with_an_empty_disk_abstains_until_it_has_queried_a_quorum() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start(context, 4).await;
        cluster.wipe_node(0);
        cluster.sleep_ms(100).await;
        let vote_count = cluster.count_votes(0);
        for peer in [2, 3] {
            cluster
                .fabric
                .set_link_blocked(NodeId(0), NodeId(peer), true);
        }
        cluster.start_node(0).await;
        cluster.sleep_ms(5_000).await;
        assert!(cluster.get_chain(0).is_abstaining());
        assert_eq!(cluster.count_votes(0), vote_count);
        cluster.fabric.heal();
        cluster
            .wait_until("vote", 6_000, || cluster.count_votes(0) > vote_count)
            .await;
    });
}

/// Wipes the leader after a finalize vote that no peer has seen. Returns it, stopped.
async fn erase_finalize_vote(cluster: &mut Cluster) -> usize {
    let tick_ms = cluster.runtime.now_ms().next_multiple_of(TICK_MS);
    cluster.runtime.sleep_until_ms(tick_ms + TICK_MS / 2).await;
    // Only the leader learns of the next notarization, and of its own finalize vote.
    cluster.observations.lock().filter = Some(Box::new(|delivery| {
        let is_notarize = matches!(
            decode_vote(&delivery.payload),
            Some(VoteSubject::Notarize(_))
        );
        let is_lost = delivery.origin != delivery.recipient
            && (delivery.channel == Channel::Resolver
                || (delivery.channel == Channel::Consensus && !is_notarize));
        (!is_lost).then(|| delivery.payload.clone())
    }));
    let leader = cluster.get_leader();
    cluster.sleep_ms(TICK_MS).await;
    cluster.wipe_node(leader);
    leader
}

#[test]
fn wiped_leader_does_not_nullify_a_view_that_it_may_have_finalized() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start(context, 4).await;
        let leader = erase_finalize_vote(&mut cluster).await;
        cluster.crash_node((leader + 1) % 4);
        cluster.observations.lock().filter = None;
        cluster.start_node(leader).await;
        cluster.sleep_ms(10_000).await;
        let reason = cluster.get_chain(leader).check_readiness().unwrap_err();
        assert!(reason.contains("may have lost a vote"), "{reason}");
        cluster.start_all().await;
        cluster.wait_for_progress(5_000).await;
    });
}

#[test]
fn wiped_validator_ends_a_stall_in_a_view_without_a_notarization() {
    for (stopped_offset, wiped_offset) in [(1, 0), (1, 2), (0, 1)] {
        simulate(1, |context| async move {
            let mut cluster = Cluster::start(context, 4).await;
            let tick_ms = cluster.runtime.now_ms().next_multiple_of(TICK_MS);
            cluster.runtime.sleep_until_ms(tick_ms + TICK_MS / 2).await;
            let [stopped, wiped] =
                [stopped_offset, wiped_offset].map(|offset| (cluster.get_leader() + offset) % 4);
            cluster.crash_node(stopped);
            cluster.wipe_node(wiped);
            cluster.sleep_ms(2_000).await;
            cluster.start_node(wiped).await;
            cluster.wait_for_progress(5_000).await;
        });
    }
}

#[test]
fn wiped_leader_keeps_abstaining_in_a_stall_that_the_others_can_end() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start(context, 4).await;
        let leader = erase_finalize_vote(&mut cluster).await;
        cluster.sleep_ms(1_500).await;
        cluster.start_node(leader).await;
        cluster.sleep_ms(1_500).await;
        assert!(cluster.get_chain(leader).is_abstaining());
        cluster.observations.lock().filter = None;
        cluster.wait_for_progress(3_000).await;
    });
}

#[test]
fn abstention_survives_a_second_restart() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start(context, 4).await;
        // Without votes, nothing ends the abstention before the stall timeout.
        cluster.observations.lock().filter = Some(Box::new(|delivery| {
            let is_lost =
                delivery.channel == Channel::Consensus && decode_vote(&delivery.payload).is_some();
            (!is_lost).then(|| delivery.payload.clone())
        }));
        cluster.wipe_node(0);
        for _ in 0..2 {
            cluster.start_node(0).await;
            cluster.sleep_ms(300).await;
            let chain = cluster.get_chain(0);
            assert!(chain.is_synced() && chain.is_abstaining());
            cluster
                .get_process(0)
                .store
                .as_ref()
                .unwrap()
                .sync()
                .await
                .unwrap();
            cluster.crash_node(0);
        }
    });
}

#[test]
fn validator_with_a_failed_disk_stops_voting() {
    simulate(1, |context| async move {
        let cluster = Cluster::start(context, 4).await;
        let faulty_node = (cluster.get_leader() + 1) % 4;
        cluster.disks[faulty_node].fail_after(0);
        cluster.sleep_ms(1_500).await;
        let vote_count = cluster.count_votes(faulty_node);
        cluster.wait_for_headers(1_500).await;
        cluster.wait_for_headers(1_500).await;
        assert_eq!(cluster.count_votes(faulty_node), vote_count);
    });
}

/// `RUBICON_SEED_COUNT` extends the run.
#[test]
fn random_faults_keep_safety_and_liveness() {
    let seed_count = std::env::var("RUBICON_SEED_COUNT").map_or(12, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        simulate(seed, |context| async move {
            let validator_count = [4, 4, 7][seed as usize % 3];
            let mut cluster = Cluster::start(context, validator_count).await;
            cluster.fabric.set_conditions(LinkConditions {
                latency: Duration::from_millis(1 + seed % 20),
                jitter: Duration::from_millis(seed % 50),
                loss_percent: (seed % 4) as u8,
            });
            for _ in 0..12 {
                inject_random_fault(&mut cluster, validator_count).await;
                cluster.sleep_ms(cluster.runtime.random_u64() % 1_500).await;
            }
            cluster.fabric.heal();
            cluster.start_all().await;
            cluster.wait_for_progress(10_000).await;
            cluster.wait_for_headers(5_000).await;
            cluster.check_history(cluster.get_gateway()).await;
        });
    }
}

/// Only validator 0 loses its disk, which keeps the faults within the model.
async fn inject_random_fault(cluster: &mut Cluster, validator_count: usize) {
    let runtime = cluster.runtime.clone();
    let draw = |limit: usize| runtime.random_u64() as usize % limit;
    match draw(10) {
        0 | 1 => cluster.crash_node(draw(validator_count)),
        2 => cluster.crash_all(),
        3 => cluster.wipe_node(0),
        4 => {
            let side = [0, 1].map(|_| NodeId(draw(validator_count) as u16));
            cluster.fabric.partition(&side);
        }
        5 => {
            let delay = Duration::ZERO..=Duration::from_millis(draw(200) as u64);
            cluster.disks[draw(validator_count)].set_sync_delay(delay);
        }
        _ => {
            cluster.fabric.heal();
            cluster.start_all().await;
        }
    }
}

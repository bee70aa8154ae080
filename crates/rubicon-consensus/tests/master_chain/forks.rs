//! A quorum that returns with old device images, which no store can recognize, forks the chain.

use rubicon_runtime::{SimulatedContext, simulate};

use crate::cluster::Cluster;

const INTACT_VALIDATOR: usize = 3;

/// Stops the cluster, and runs the other validators from images of the given age for `fork_ms`.
async fn create_fork(context: SimulatedContext, age_ms: u64, fork_ms: u64) -> Cluster {
    let mut cluster = Cluster::new(context, 4);
    cluster.store_config.budget_bytes = 1 << 19;
    cluster.start_all().await;
    cluster.wait_for_headers(5_000).await;
    let images = [0, 1, 2].map(|node| cluster.disks[node].fork());
    cluster.sleep_ms(age_ms).await;
    for node in [INTACT_VALIDATOR, cluster.get_collator(0)] {
        let store = cluster.get_process(node).store.as_ref().unwrap();
        store.sync().await.unwrap();
    }
    cluster.crash_all();
    cluster.observations.lock().allows_conflicts = true;
    let witness = cluster.start_stale_witness();
    for (node, image) in images.into_iter().enumerate() {
        cluster.disks[node] = image;
        cluster.start_node(node).await;
    }
    cluster.wait_for_progress(5_000).await;
    witness.kill();
    cluster.sleep_ms(fork_ms).await;
    cluster
}

/// Starts `node`, which knows the original chain, and checks that it and the fork both halt.
async fn check_halt(cluster: &mut Cluster, node: usize) {
    cluster.start_node(node).await;
    let head = cluster.get_chain(node).get_state();
    let nodes = [0, 1, 2, node];
    let has_halted = |&node: &usize| cluster.get_chain(node).get_fork_evidence().is_some();
    (cluster.wait_until("halt", 3_000, || nodes.iter().all(has_halted))).await;
    cluster.sleep_ms(100).await;
    let vote_counts = nodes.map(|node| cluster.count_votes(node));
    cluster.sleep_ms(3_000).await;
    cluster.crash_all();
    for node in nodes {
        cluster.start_node(node).await;
        let reason = cluster.get_chain(node).check_readiness().unwrap_err();
        assert!(reason.starts_with("the chain has forked"), "{reason}");
    }
    cluster.sleep_ms(3_000).await;
    assert_eq!(nodes.map(|node| cluster.count_votes(node)), vote_counts);
    assert_eq!(
        nodes.map(|node| cluster.get_chain(node).is_synced()),
        [false; 4]
    );
    assert_eq!(cluster.get_chain(node).get_state(), head);
}

#[test]
fn validator_or_follower_halts_a_shorter_or_longer_fork() {
    for (age_ms, fork_ms) in [(20_000, 0), (2_000, 2_000), (2_000, 20_000)] {
        for is_validator in [true, false] {
            simulate(1, |context| async move {
                let mut cluster = create_fork(context, age_ms, fork_ms).await;
                let node = if is_validator {
                    INTACT_VALIDATOR
                } else {
                    cluster.get_collator(0)
                };
                check_halt(&mut cluster, node).await;
            });
        }
    }
}

#[test]
fn fork_is_refused_after_its_first_blocks_were_pruned() {
    simulate(1, |context| async move {
        let mut cluster = create_fork(context, 2_000, 0).await;
        // A shard that stands still would keep every block.
        for node in [0, 1].map(|index| cluster.get_collator(index)) {
            cluster.wipe_node(node);
            cluster.start_node(node).await;
        }
        cluster.sleep_ms(400_000).await;
        let timeout = std::time::Duration::from_secs(1);
        assert_eq!(cluster.get_chain(0).fetch_block(30, timeout).await, None);
        check_halt(&mut cluster, INTACT_VALIDATOR).await;
    });
}

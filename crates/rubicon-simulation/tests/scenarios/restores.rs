//! Several validators lose their disks at once. The history check fails a run at any fork.

use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_store::confirm_start;
use rubicon_types::{NodeId, TICK_MS};

use crate::{SOURCE, assert_event, known_issues::poll_until, warm_up};

const BACKUP_AGE_MS: u64 = 20 * TICK_MS;

/// Returns the validators once the chain is between two blocks, where every log has the last one.
async fn warm_up_until_idle(cluster: &Cluster) -> Vec<NodeId> {
    warm_up(cluster, Traffic::default()).await;
    let tick_ms = cluster.runtime.now_ms().next_multiple_of(TICK_MS);
    cluster.runtime.sleep_until_ms(tick_ms + TICK_MS - 50).await;
    cluster.chain.list_verifiers(SOURCE)
}

/// Checks that no block is made and no validator is ready until the operators confirm the start.
async fn check_wait_for_confirmation(cluster: &Cluster, duration_ms: u64) {
    let height = cluster.get_master_state().height;
    cluster.sleep_ms(duration_ms).await;
    assert_eq!(cluster.get_master_state().height, height);
    assert_event(cluster, "validator cannot rejoin");
    for id in cluster.chain.list_verifiers(SOURCE) {
        let readiness = cluster.get_node(id).unwrap().master.check_readiness();
        assert!(readiness.unwrap_err().contains("rubicon confirm-start"));
        confirm_start(&cluster.get_disk(id)).unwrap();
    }
    cluster.wait_for_blocks(3, 15_000).await;
}

#[test]
fn restored_or_wiped_quorum_waits_for_the_operators() {
    let restore = Fault::RollBackDisk {
        age_ms: BACKUP_AGE_MS,
    };
    for (fault, age_ms) in [(restore, BACKUP_AGE_MS), (Fault::WipeDisk, 0)] {
        for are_collators_intact in [false, true] {
            run_scenario(1, ChainParameters::default(), async |cluster| {
                let intact = warm_up_until_idle(cluster).await[3];
                let mut nodes = cluster.chain.list_nodes();
                let is_validator = |id: &NodeId| cluster.chain.get_validator(*id).is_some();
                nodes.retain(|id| *id != intact && (is_validator(id) || !are_collators_intact));
                cluster.start_fault(&nodes, fault.clone(), 100);
                cluster.sleep_ms(age_ms).await;
                cluster.start_fault(&[intact], Fault::Kill, 25_000);
                cluster.stop_traffic();
                check_wait_for_confirmation(cluster, 35_000).await;
            });
        }
    }
}

#[test]
fn copy_of_the_whole_chain_resumes_once_it_is_confirmed() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let (nodes, fault) = (
            cluster.chain.list_nodes(),
            Fault::RollBackDisk { age_ms: 0 },
        );
        cluster.inject_fault(&nodes, fault, 100).await;
        check_wait_for_confirmation(cluster, 8_000).await;
    });
}

#[test]
fn half_of_the_validators_rejoin_by_themselves() {
    for (seed, fault) in (0..).zip([
        Fault::WipeDisk,
        Fault::RollBackDisk {
            age_ms: 5 * TICK_MS,
        },
    ]) {
        run_scenario(seed, ChainParameters::default(), async |cluster| {
            let validators = warm_up_until_idle(cluster).await;
            cluster.inject_fault(&validators[..2], fault, 100).await;
            cluster.wait_for_blocks(3, 15_000).await;
        });
    }
}

#[test]
fn two_wiped_validators_rejoin_while_the_others_restart() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let validators = cluster.chain.list_verifiers(SOURCE);
        let (wiped, others): (Vec<_>, Vec<_>) =
            (cluster.chain.list_nodes().into_iter()).partition(|id| validators[..2].contains(id));
        futures::join!(
            cluster.inject_fault(&wiped, Fault::WipeDisk, 1_000),
            cluster.inject_fault(&others, Fault::Kill, 1_000)
        );
        assert!(
            resumes_within(cluster, 30_000).await,
            "no master block in 30 s after two validators were wiped"
        );
    });
}

/// Whether a new master block becomes final within `timeout_ms`.
async fn resumes_within(cluster: &Cluster, timeout_ms: u64) -> bool {
    let start_ms = cluster.runtime.now_ms();
    poll_until(cluster, timeout_ms, || {
        cluster.get_master_state().time_ms > start_ms
    })
    .await
}

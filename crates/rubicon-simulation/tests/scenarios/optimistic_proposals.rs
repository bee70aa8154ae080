//! Shard blocks that are proposed before their tick votes, in five regions.

use std::time::Duration;

use borsh::BorshDeserialize;
use rubicon_network::Channel;
use rubicon_replica::protocol::Proposal;
use rubicon_runtime::SimulatedCpu;
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_types::ShardId;

use crate::{leaders::record_fault, warm_up};

/// Any late shard costs the others 25 ms at the voters, and a third of the longest round trip at the leader.
const STRAGGLER_DELAY_MS: u64 = 25 + 260 / 3;

fn run_world(shard_count: u8, work_per_ms: u64, scenario: impl AsyncFnOnce(&Cluster)) {
    let parameters = ChainParameters {
        shard_count,
        validator_count: 10,
        committee_size: 10,
        site_round_trips_ms: ChainParameters::create_world_sites(),
        cpu: SimulatedCpu {
            core_count: 1,
            work_per_ms,
            nominal_work_per_ms: work_per_ms,
        },
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        let traffic = Traffic {
            payments_per_s: 40,
            ..Traffic::default()
        };
        warm_up(cluster, traffic).await;
        cluster.wait_for_blocks(15, 20_000).await;
        scenario(cluster).await;
    });
}

/// Execution takes almost half of a tick.
#[test]
fn payments_settle_within_two_seconds_without_the_most_central_site() {
    run_world(8, 7, async |cluster| {
        let lost_nodes = cluster.chain.list_site_nodes(0);
        let measure_latency = async {
            cluster.sleep_ms(11_000).await;
            let (times, period_ms) = record_fault(cluster, &lost_nodes, async {}, 20_000).await;
            (times.list_payment_latencies(&period_ms)).get_percentile_ms(99)
        };
        let fault = cluster.inject_fault(&lost_nodes, Fault::Pause, 38_000);
        let ((), p99_ms) = futures::join!(fault, measure_latency);
        assert!(p99_ms <= 2_000, "p99_ms is {p99_ms}");
    });
}

/// The highest age that the last final block of any shard from `first_shard` reaches during 20 s.
async fn measure_max_age_ms(cluster: &Cluster, first_shard: usize) -> u64 {
    let mut max_age_ms = 0;
    for _ in 0..1_000 {
        cluster.sleep_ms(20).await;
        for entry in &cluster.get_master_state().shards[first_shard..] {
            max_age_ms = max_age_ms.max(cluster.runtime.now_ms() - entry.header.chain_time_ms);
        }
    }
    max_age_ms
}

/// The owners of the first eighth of the shards send their headers, but withhold their blocks from the validators in the
/// respective list.
fn withhold_blocks(excluded_validators: &'static [&'static [u16]], max_delay_ms: u64) {
    let shard_count = 8 * excluded_validators.len() as u8;
    run_world(
        shard_count,
        SimulatedCpu::default().work_per_ms,
        async |cluster| {
            // The receipts are then well ahead of the tick votes.
            let sync_delay = Duration::from_millis(40);
            for id in cluster.chain.list_verifiers(ShardId(0)) {
                cluster.get_disk(id).set_sync_delay(sync_delay..=sync_delay);
            }
            let healthy_age_ms = measure_max_age_ms(cluster, 0).await;
            let filter_cluster = cluster.clone();
            cluster.set_filter(move |delivery| {
                let is_withheld = matches!(delivery.channel, Channel::Batch | Channel::Proposal)
                    && (Proposal::deserialize(&mut &delivery.payload[..]).ok())
                        .and_then(|proposal| excluded_validators.get(proposal.shard.index()))
                        .zip(filter_cluster.chain.get_validator(delivery.recipient))
                        .is_some_and(|(validators, recipient)| validators.contains(&recipient));
                (!is_withheld).then_some(delivery.payload)
            });
            let get_nullified_count = || cluster.get_event_count("master view nullified");
            let (nullified_count, first_height) =
                (get_nullified_count(), cluster.get_master_state().height);
            let age_ms = measure_max_age_ms(cluster, excluded_validators.len()).await;
            cluster.clear_filter();
            let master = cluster
                .get_node(cluster.chain.list_nodes()[0])
                .unwrap()
                .master;
            let blocks = (first_height..).map_while(|height| master.get_block(height));
            let counts = blocks.map(|entry| entry.block.list_optimistic_blocks().count());
            assert!(counts.filter(|&count| count > 0).count() >= 20);
            assert_eq!(get_nullified_count(), nullified_count);
            assert!(
                age_ms <= healthy_age_ms + max_delay_ms,
                "a shard's last final block was {age_ms} ms old, and at most {healthy_age_ms} ms before"
            );
        },
    );
}

#[test]
fn owner_that_withholds_its_blocks_from_over_a_third_costs_the_others_only_the_wait_for_a_straggler()
 {
    withhold_blocks(&[&[3, 4, 8, 9]], STRAGGLER_DELAY_MS);
}

/// A block that exactly a quorum has received also makes the notarization wait for the last of those.
#[test]
fn owners_that_withhold_their_blocks_from_different_thirds_fail_no_view() {
    withhold_blocks(&[&[2, 3, 4], &[7, 8, 9]], STRAGGLER_DELAY_MS + 260 / 3);
}

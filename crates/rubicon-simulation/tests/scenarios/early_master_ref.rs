//! Blocks that name a master height before it is final, on a chain whose finality takes over a tick.

use rubicon_replica::SliceFault;
use rubicon_simulation::{ChainParameters, Cluster, Fault, FinalityTimes, Traffic, run_scenario};
use rubicon_types::{ShardSet, TICK_MS};

use crate::{DESTINATION, SOURCE, assert_event, warm_up};

/// Each hop between the four sites takes 125 ms.
pub(crate) fn create_parameters() -> ChainParameters {
    let create_row = |row| Vec::from_iter((0..4).map(|column| if row == column { 2 } else { 250 }));
    ChainParameters {
        site_round_trips_ms: (0..4).map(create_row).collect(),
        ..ChainParameters::default()
    }
}

async fn start_traffic(cluster: &Cluster) {
    warm_up(cluster, Traffic::default()).await;
    cluster.wait_for_blocks(10, 20_000).await;
}

#[test]
fn credits_run_in_the_next_block_although_finality_takes_over_a_tick() {
    run_scenario(1, create_parameters(), async |cluster| {
        start_traffic(cluster).await;
        let (mut times, start_ms) = (FinalityTimes::default(), cluster.runtime.now_ms());
        cluster.record_finality(&mut times, &[], 35_000).await;
        let period_ms = start_ms..start_ms + 30_000;
        let finality_ms = times.list_finality_times(&period_ms).get_percentile_ms(50);
        assert!(finality_ms > TICK_MS, "finality takes {finality_ms} ms");
        // A payment waits half a tick for its debit, and a tick for its credit.
        let latency_ms = (times.list_payment_latencies(&period_ms)).get_percentile_ms(50);
        assert!(
            latency_ms < 2 * TICK_MS + finality_ms - TICK_MS / 4,
            "payments take {latency_ms} ms, and finality {finality_ms} ms"
        );
        assert_eq!(cluster.get_event_count("attempt aborted missing_slice"), 0);
    });
}

#[test]
fn blocks_follow_whichever_master_block_takes_the_named_height() {
    run_scenario(1, create_parameters(), async |cluster| {
        start_traffic(cluster).await;
        // The leader stops at each stage between its proposal and the finalization.
        for offset_ms in (200..TICK_MS).step_by(50) {
            let tick_ms = cluster.runtime.now_ms().next_multiple_of(TICK_MS);
            cluster.runtime.sleep_until_ms(tick_ms + offset_ms).await;
            let leader = Vec::from_iter(cluster.find_leader());
            cluster.inject_fault(&leader, Fault::Pause, 4_000).await;
            cluster.wait_for_blocks(8, 10_000).await;
        }
    });
}

#[test]
fn lost_slices_cost_their_receiver_one_block() {
    run_scenario(1, create_parameters(), async |cluster| {
        start_traffic(cluster).await;
        let fault = Fault::Slices(SliceFault {
            destinations: ShardSet::from_iter([DESTINATION]),
            sources: ShardSet::from_iter([SOURCE]),
            discards: true,
        });
        let (owner, first_height) = (
            cluster.get_owner(DESTINATION),
            cluster.get_height(DESTINATION),
        );
        let collators = cluster.chain.list_collators(DESTINATION);
        cluster.inject_fault(&collators, fault, 10 * TICK_MS).await;
        assert_event(cluster, "attempt aborted missing_slice");
        assert_eq!(
            cluster.get_event_count("attempt undecided missing_slice"),
            1
        );
        let block_count = cluster.get_height(DESTINATION) - first_height;
        assert!(block_count >= 8, "{block_count} blocks in 10 ticks");
        assert_eq!(cluster.get_owner(DESTINATION), owner);
    });
}

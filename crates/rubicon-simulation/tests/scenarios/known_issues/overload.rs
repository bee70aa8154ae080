//! Loads within the capacity that are refused or delayed.

use rubicon_simulation::run_scenario;
use rubicon_types::TICK_MS;

use crate::capacity::{Load, create_parameters, run_load};

/// known-16: unrelated payments wait behind what an owner admits of a flood before its grant falls. The bound is that
/// of `flood_into_one_shard_is_shed_and_spares_other_payments`.
#[test]
#[should_panic(expected = "a flood into one shard delays unrelated debits")]
fn heavy_flood_into_one_shard_spares_other_payments() {
    run_scenario(1, create_parameters(100), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let load = Load {
            ordinary_percent: 50,
            flood_percent: 1_000,
            duration_ms: 10 * TICK_MS,
            ..Load::default()
        };
        let p99_ms = run_load(cluster, load).await.compute_p99_ms();
        assert!(
            p99_ms + TICK_MS <= 2_000,
            "a flood into one shard delays unrelated debits to a p99 of {p99_ms} ms"
        );
    });
}

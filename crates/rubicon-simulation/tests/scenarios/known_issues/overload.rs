//! Loads within the capacity that are refused or delayed.

use rubicon_simulation::{ChainParameters, Traffic, run_scenario};
use rubicon_types::TICK_MS;

use crate::{
    capacity::{Load, create_parameters, run_load},
    slow_links::{
        count_payments, create_small_window_parameters, overload_links, set_owner_link_rate,
    },
};

/// known-16: unrelated payments wait behind a flood in their connection's queue. The bound is that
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

/// known-16: the unrelated payments that wait behind the flood for over 7 s are shed with it.
#[test]
#[should_panic(expected = "unrelated payments were refused during a flood into one shard")]
fn long_flood_into_one_shard_gets_no_other_payment_refused() {
    run_scenario(1, create_parameters(100), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let load = Load {
            ordinary_percent: 75,
            flood_percent: 300,
            duration_ms: 55 * TICK_MS,
            ..Load::default()
        };
        let refusal_count = run_load(cluster, load).await.refusals.len();
        assert!(
            refusal_count == 0,
            "{refusal_count} unrelated payments were refused during a flood into one shard"
        );
    });
}

/// ranges-6: even the smallest window is too large for this link.
#[test]
#[should_panic(expected = "an overload of the owners' links lowers the throughput")]
fn load_above_the_rate_of_the_owners_links_keeps_the_throughput() {
    // An occasional seed passes.
    (1..=5).for_each(|seed| overload_links(seed, ChainParameters::default(), 10_000, 15_000));
}

/// ranges-6: even with a small window, the owners lose their terms for about 25 s before they start slowly.
#[test]
#[should_panic(expected = "an overload of the owners' links lowers the throughput")]
fn overloaded_links_of_the_owners_carry_payments_again_within_ten_seconds() {
    // An occasional seed passes.
    (1..=5).for_each(|seed| overload_links(seed, create_small_window_parameters(), 10_000, 15_000));
}

/// ranges-6: a shard whose payments have resumed on an overloaded link stops again.
#[test]
#[should_panic(expected = "a long overload of the owners' links stops the payments again")]
fn long_load_above_the_rate_of_the_owners_links_never_stops_the_payments() {
    // An occasional seed may pass.
    (1..=5).for_each(overload_links_for_150_seconds);
}

fn overload_links_for_150_seconds(seed: u64) {
    run_scenario(seed, create_small_window_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        set_owner_link_rate(cluster, Some(100_000));
        for (payments_per_s, duration_ms) in [(60, 25_000), (1_500, 30_000)] {
            cluster.set_traffic(Traffic {
                payments_per_s,
                ..Traffic::default()
            });
            cluster.sleep_ms(duration_ms).await;
        }
        // The link carries about 750 payments in 5 s.
        for elapsed_s in (35..=150).step_by(5) {
            let first_count = count_payments(cluster);
            cluster.sleep_ms(5_000).await;
            let count = count_payments(cluster) - first_count;
            assert!(
                count >= 25,
                "a long overload of the owners' links stops the payments again: {count} in the 5 s until {elapsed_s} s"
            );
        }
        set_owner_link_rate(cluster, None);
        cluster.stop_traffic();
    });
}

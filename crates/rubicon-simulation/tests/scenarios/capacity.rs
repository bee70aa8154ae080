//! Blocks stay within what the verifiers can execute in a tick.

use rubicon_client::proto::PaymentStatus;
use rubicon_replica::protocol::WORK_LIMIT_CHANNEL;
use rubicon_simulation::{ChainParameters, Cluster, run_scenario};
use rubicon_types::{ShardId, TICK_MS, encode};

use crate::{DESTINATION, SOURCE, wait_for_answer};

/// The payouts of [`measure_largest_block`] that a simulated process's one thread takes per tick.
const CAPACITY_PAYOUTS: u32 = 12;

/// Submits three ticks of payouts to each of `shards` at once, and returns the most in one block.
/// Their credits count as work. They are unaffordable, so that the test need not execute those.
fn measure_largest_block(shards: &[ShardId]) -> u32 {
    let parameters = ChainParameters {
        execution_rounds: 1_000,
        ..ChainParameters::default()
    };
    let mut largest_count = 0;
    run_scenario(1, parameters, async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let addresses = [cluster.chain.get_address(DESTINATION, 1); 250];
        let payouts: Vec<_> = (0..3 * CAPACITY_PAYOUTS)
            .flat_map(|_| shards)
            .map(|shard| cluster.submit_payment(*shard, &addresses, 1 << 40))
            .collect();
        for payout in payouts {
            wait_for_answer(cluster, payout, PaymentStatus::Failed, 10_000).await;
        }
        let blocks = (shards.iter()).flat_map(|shard| cluster.history.list_blocks(*shard));
        let counts = blocks.map(|block| block.block.header.external_count);
        largest_count = counts.max().unwrap();
    });
    largest_count
}

#[test]
#[ignore = "the window is not connected yet"]
fn one_busy_shard_gets_the_whole_capacity() {
    assert_eq!(measure_largest_block(&[SOURCE]), CAPACITY_PAYOUTS);
}

#[test]
#[ignore = "the window is not connected yet"]
fn busy_shards_share_the_capacity_of_their_verifiers() {
    assert_eq!(
        measure_largest_block(&[SOURCE, DESTINATION]),
        CAPACITY_PAYOUTS / 2
    );
}

fn is_limited(cluster: &Cluster) -> bool {
    let replica = cluster.get_replica(cluster.get_owner(SOURCE), SOURCE);
    let statuses = replica.unwrap().watch_status();
    statuses.borrow().max_pool_work.is_some()
}

#[test]
#[ignore = "the window is not connected yet"]
fn limit_needs_a_blocking_minority_and_ends_by_itself() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let (owner, verifiers) = (
            cluster.get_owner(SOURCE),
            &cluster.chain.list_verifiers(SOURCE)[..2],
        );
        let mocks: Vec<_> = (verifiers.iter())
            .map(|id| cluster.start_process(*id).1)
            .collect();
        for (mock_count, expected) in [(1, false), (2, true), (0, false)] {
            for mock in &mocks[..mock_count] {
                let message = encode(&(SOURCE, Some(1u64)));
                mock.send(owner, WORK_LIMIT_CHANNEL, message.into());
            }
            cluster
                .sleep_ms(if mock_count > 0 { TICK_MS } else { 2 * TICK_MS })
                .await;
            assert_eq!(is_limited(cluster), expected, "{mock_count} mocks");
        }
        verifiers.iter().for_each(|id| cluster.start_node(*id));
    });
}

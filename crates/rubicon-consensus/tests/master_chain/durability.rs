//! What a validator's disk holds when its vote leaves. `rubicon upgrade` relies on it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rubicon_consensus::{decode_vote, read_stored_notarizations};
use rubicon_master::VoteSubject;
use rubicon_network::Channel;
use rubicon_runtime::simulate;
use rubicon_store::Store;

use crate::cluster::Cluster;

#[test]
fn notarization_and_its_block_are_durable_before_the_finalize_vote() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start(context, 4).await;
        let (disks, images) = (cluster.disks.clone(), Arc::new(Mutex::new(BTreeMap::new())));
        for disk in &disks {
            // A sync takes longer than a message, so a vote that does not wait for it arrives first.
            disk.set_sync_delay(Duration::from_millis(20)..=Duration::from_millis(60));
        }
        let filter_images = Arc::clone(&images);
        cluster.observations.lock().filter = Some(Box::new(move |delivery| {
            if delivery.channel == Channel::Consensus
                && let Some(subject @ VoteSubject::Finalize(_)) = decode_vote(&delivery.payload)
            {
                (filter_images.lock().entry((delivery.origin, subject)))
                    .or_insert_with(|| disks[delivery.origin.index()].fork_durable());
            }
            Some(delivery.payload.clone())
        }));
        for _ in 0..3 {
            cluster.sleep_ms(3_000).await;
            let leader = cluster.get_leader();
            cluster.crash_node(leader);
            cluster.wait_for_progress(10_000).await;
            cluster.start_node(leader).await;
        }
        let images = std::mem::take(&mut *images.lock());
        assert!(images.len() > 50, "{} votes", images.len());
        for ((origin, subject), image) in images {
            let VoteSubject::Finalize(proposal) = subject else {
                unreachable!("only finalize votes are recorded");
            };
            let chain_id = cluster.genesis.compute_chain_id();
            let (store, records) = Store::open_read_only(Arc::new(image), chain_id).unwrap();
            let (certificates, blocks) = read_stored_notarizations(&store, &records).await;
            let expected = VoteSubject::Notarize(proposal);
            assert!(
                certificates.iter().any(|entry| entry.subject == expected)
                    && blocks
                        .iter()
                        .any(|block| block.hash() == proposal.block_hash),
                "node {origin} voted {subject:?} before its notarization and block were durable"
            );
        }
    });
}

#[test]
fn chain_advances_with_slow_syncs_on_needed_validators() {
    for (slow_count, sync_ms) in [(1, 1_200), (1, 2_500), (3, 2_500), (1, 8_000), (3, 8_000)] {
        simulate(1, |context| async move {
            let mut cluster = Cluster::start(context, 4).await;
            cluster.crash_node(3);
            let delay = Duration::from_millis(sync_ms);
            for disk in &cluster.disks[..slow_count] {
                disk.set_sync_delay(delay..=delay);
            }
            cluster.sleep_ms(15 * sync_ms).await;
            let first_height = cluster.get_chain(0).get_state().height;
            cluster.sleep_ms(100 * sync_ms).await;
            let block_count = cluster.get_chain(0).get_state().height - first_height;
            assert!(
                block_count >= 20,
                "{block_count} blocks with slow_count {slow_count} and sync_ms {sync_ms}"
            );
        });
    }
}

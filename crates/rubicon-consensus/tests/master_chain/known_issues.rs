//! Expected failures for the README's known issues.

use rubicon_runtime::simulate;
use rubicon_store::MemoryDisk;
use rubicon_types::Role;

use crate::cluster::Cluster;

/// known-9: validators whose head is under a minute old wait only 0.5 s for the witnesses.
#[test]
#[should_panic(expected = "the restored quorum finalized a conflicting block")]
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
    });
}

//! A Byzantine verifier that claims to keep blocks which nobody has.

use rubicon_network::Channel;
use rubicon_simulation::{ArchiveDirectory, ChainParameters, Fault, Traffic, run_scenario};
use rubicon_types::{Role, decode, encode};

use crate::{
    SOURCE, create_pruning_parameters,
    known_issues::poll_until,
    sync::{wait_for_pruning, wait_until_ready},
    warm_up,
};

#[test]
fn false_floor_does_not_block_the_readiness_of_a_new_disk() {
    let directory = ArchiveDirectory::new();
    let parameters = ChainParameters {
        history_roles: vec![Role::Archiver { shards: None }],
        ..create_pruning_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        directory.start_archiver(cluster, 0);
        warm_up(cluster, Traffic::default()).await;
        wait_for_pruning(cluster).await;
        cluster.wait_for_blocks(60, 60_000).await;
        cluster.kill_node(cluster.chain.topology.list_archivers()[0]);
        let validators = cluster.chain.list_verifiers(SOURCE);
        let (wiped, faulty) = (validators[0], validators[1]);
        cluster.inject_fault(&[wiped], Fault::WipeDisk, 100).await;
        wait_until_ready(cluster, wiped, 30_000).await;
        let shard_count = cluster.chain.genesis.shard_count();
        cluster.set_filter(move |delivery| {
            if (delivery.origin, delivery.channel) == (faulty, Channel::Storage) {
                let (other_fields, _floor_heights) =
                    decode::<([u8; 11], Vec<(u8, u64)>)>(&delivery.payload).unwrap();
                let shards = 0..shard_count;
                let floor_heights = Vec::from_iter(shards.map(|shard| (shard, 0u64)));
                return Some(encode(&(other_fields, floor_heights)).into());
            }
            Some(delivery.payload)
        });
        cluster.inject_fault(&[wiped], Fault::WipeDisk, 100).await;
        let is_ready = || cluster.get_node(wiped).is_some_and(|node| node.is_ready());
        assert!(
            poll_until(cluster, 30_000, is_ready).await,
            "one false floor keeps a new disk unready for 30 s"
        );
    });
}

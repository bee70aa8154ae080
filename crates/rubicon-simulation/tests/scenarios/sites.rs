//! Chains whose processes are in several sites.

use rubicon_simulation::{ChainParameters, run_scenario};

use crate::create_tiny_parameters;

fn create_world_parameters(validator_count: u16) -> ChainParameters {
    ChainParameters {
        validator_count,
        committee_size: validator_count,
        site_round_trips_ms: ChainParameters::create_world_sites(),
        ..create_tiny_parameters()
    }
}

#[test]
fn every_shard_makes_blocks_while_a_site_is_cut_off() {
    run_scenario(1, create_world_parameters(10), async |cluster| {
        cluster.wait_for_blocks(2, 20_000).await;
        let check_progress = async {
            cluster.sleep_ms(2_000).await;
            let lost_node = cluster.get_node(cluster.chain.list_site_nodes(0)[0]);
            let get_lost_height = || lost_node.as_ref().unwrap().master.get_state().height;
            let lost_height = get_lost_height();
            cluster.wait_for_blocks(6, 20_000).await;
            assert_eq!(get_lost_height(), lost_height);
        };
        futures::join!(cluster.cut_off_site(0, 23_000), check_progress);
    });
}

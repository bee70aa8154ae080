//! P10: a peer that floods or equivocates does not change the cadence of other shards.

use rubicon_simulation::{ChainParameters, Cluster, Flood, Misbehavior, run_scenario};
use rubicon_types::{NodeId, TICK_MS};

fn create_parameters() -> ChainParameters {
    ChainParameters {
        shard_count: 4,
        ..crate::create_tiny_parameters()
    }
}

fn check_floods(select_node: impl Fn(&Cluster) -> Option<NodeId>) {
    run_scenario(1, create_parameters(), async |cluster| {
        cluster.wait_for_blocks(3, 10_000).await;
        let id = select_node(cluster).unwrap();
        for flood in Flood::list_for_role(cluster.chain.topology.nodes[id.index()].role) {
            let misbehavior = Misbehavior {
                floods: [(id, flood)].into(),
                ..Misbehavior::default()
            };
            let gap_ms = cluster.run_misbehavior(misbehavior, 4 * TICK_MS).await;
            assert!(
                gap_ms <= 2 * TICK_MS,
                "{flood:?} caused a gap of {gap_ms} ms"
            );
        }
        assert!(cluster.get_event_count("peer muted") > 0);
    });
}

#[test]
fn floods_of_a_validator_delay_no_shard_by_a_tick() {
    check_floods(Cluster::find_leader);
}

#[test]
fn floods_of_a_collator_delay_no_other_shard_by_a_tick() {
    check_floods(|cluster| cluster.chain.topology.find_collator(0));
}

#[test]
fn leader_and_owner_that_equivocate_cannot_fork_or_stop_the_chain() {
    run_scenario(1, create_parameters(), async |cluster| {
        cluster.wait_for_blocks(3, 10_000).await;
        let (leader, mut targets) = (
            cluster.find_leader().unwrap(),
            cluster.chain.list_verifiers(rubicon_types::ShardId(0)),
        );
        targets.retain(|id| *id != leader);
        let misbehavior = Misbehavior {
            floods: [(leader, Flood::OldVotes), (NodeId(0), Flood::Probes)].into(),
            equivocation_targets: targets.split_off(1),
            ..Misbehavior::default()
        };
        assert!(cluster.run_misbehavior(misbehavior, 6_000).await <= 3 * TICK_MS);
        for event in ["equivocation Consensus", "equivocation Proposal"] {
            assert!(cluster.get_event_count(event) > 0, "no {event}");
        }
    });
}

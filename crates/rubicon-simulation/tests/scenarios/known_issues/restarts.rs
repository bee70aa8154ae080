//! Restarts after which the chain waits needlessly.

use rubicon_simulation::{ArchiveDirectory, ChainParameters, Fault, Traffic, run_scenario};
use rubicon_types::Role;

use super::resumes_within;
use crate::{SOURCE, warm_up};

/// recovery-16: no running process remembers which votes the wiped validators have cast.
#[test]
#[should_panic(expected = "no master block in 30 s after two validators were wiped")]
fn two_wiped_validators_rejoin_while_the_others_restart() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let validators = cluster.chain.list_verifiers(SOURCE);
        let (wiped, others): (Vec<_>, Vec<_>) =
            (cluster.chain.list_nodes().into_iter()).partition(|id| validators[..2].contains(id));
        futures::join!(
            cluster.inject_fault(&wiped, Fault::WipeDisk, 1_000),
            cluster.inject_fault(&others, Fault::Kill, 1_000)
        );
        assert!(
            resumes_within(cluster, 30_000).await,
            "no master block in 30 s after two validators were wiped"
        );
    });
}

/// known-25: an archiver writes nothing for an idle chain's first 512 master blocks.
#[test]
#[should_panic(expected = "an idle new chain with a running archiver has not resumed")]
fn idle_new_chain_resumes_after_a_long_stop() {
    let directory = ArchiveDirectory::new();
    let parameters = ChainParameters {
        history_roles: vec![Role::Archiver { shards: None }],
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        directory.start_archiver(cluster, 0);
        cluster.wait_for_blocks(30, 30_000).await;
        cluster.kill_node(cluster.chain.topology.list_archivers()[0]);
        cluster
            .inject_fault(&cluster.chain.list_nodes(), Fault::Kill, 70_000)
            .await;
        directory.start_archiver(cluster, 0);
        assert!(
            resumes_within(cluster, 30_000).await,
            "an idle new chain with a running archiver has not resumed after 30 s"
        );
    });
}

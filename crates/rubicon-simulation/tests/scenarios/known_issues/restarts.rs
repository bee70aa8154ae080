//! Restarts after which the chain waits needlessly.

use rubicon_simulation::{ArchiveDirectory, ChainParameters, Fault, Traffic, run_scenario};
use rubicon_types::{Role, ShardId};

use super::{poll_until, resumes_within};
use crate::{SOURCE, get_header, warm_up};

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

/// readiness-2: a destination asks only the source's replicas for an inbound slice.
#[test]
#[should_panic(expected = "a credit that only the archive holds is not executed")]
fn destination_fetches_a_slice_from_the_archive() {
    const PAYING_SHARD: ShardId = ShardId(2);
    let directory = ArchiveDirectory::new();
    let parameters = ChainParameters {
        shard_count: 4,
        committee_size: 1,
        history_roles: vec![Role::Archiver { shards: None }],
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        directory.start_archiver(cluster, 0);
        cluster.wait_for_blocks(2, 10_000).await;
        let chain = &cluster.chain;
        let [sources, destinations] = [PAYING_SHARD, SOURCE]
            .map(|shard| [chain.list_collators(shard), chain.list_verifiers(shard)].concat());
        destinations.iter().for_each(|id| cluster.kill_node(*id));
        cluster.submit_payment(PAYING_SHARD, &[chain.get_address(SOURCE, 1)], 1);
        cluster
            .wait_until("the debit is final", 10_000, || {
                get_header(cluster, PAYING_SHARD).external_count > 0
            })
            .await;
        directory.wait_until_archived(cluster, 20_000).await;
        sources.iter().for_each(|id| cluster.kill_node(*id));
        destinations.iter().for_each(|id| cluster.start_node(*id));
        assert!(resumes_within(cluster, 10_000).await);
        let is_credited = || {
            cluster
                .history
                .list_blocks(SOURCE)
                .iter()
                .any(|block| block.block.header.internal_count > 0)
        };
        assert!(
            poll_until(cluster, 30_000, is_credited).await,
            "a credit that only the archive holds is not executed in 30 s"
        );
        sources.iter().for_each(|id| cluster.start_node(*id));
    });
}

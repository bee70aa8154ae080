//! The validators run on in an epoch that another branch has ended.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use rubicon_consensus::{Witness, append_epoch_starts};
use rubicon_master::{EpochEnd, FinalMasterBlock, FinalityVerifier, MasterBlock, ProvenBlock};
use rubicon_network::Channel;
use rubicon_runtime::{SimulatedContext, simulate};
use rubicon_types::{ApprovedEpochStart, EpochStart, NodeId, Role, StartReason, encode};

use crate::cluster::{Cluster, derive_key};

const ARCHIVER: NodeId = NodeId(6);

/// Runs every replica. Also returns a verifier and the newest block of a branch on
/// which a start with `reason` has ended their epoch some seconds ago.
async fn create_fork(
    context: SimulatedContext,
    reason: StartReason,
) -> (Cluster, FinalityVerifier, ProvenBlock) {
    let mut cluster = Cluster::with_last_role(context, 4, Role::Archiver { shards: None });
    for node in 0..ARCHIVER.0.into() {
        cluster.start_node(node).await;
    }
    cluster.wait_for_progress(5_000).await;
    let (verifier, keys) = (
        FinalityVerifier::new(&cluster.genesis),
        [0, 1, 2, 3].map(derive_key),
    );
    let (epoch, state) = (verifier.latest_epoch(), cluster.get_chain(0).get_state());
    let block = MasterBlock {
        epoch: epoch.number(),
        height: state.height + 1,
        parent_hash: state.block_hash,
        time_ms: state.time_ms + 1,
        epoch_end: Some(Arc::new(EpochEnd {
            config: Arc::new(epoch.config.create_successor()),
            statements: Vec::new(),
        })),
        ..MasterBlock::default()
    };
    let child = MasterBlock {
        epoch: block.epoch + 1,
        height: block.height + 1,
        parent_hash: block.hash(),
        time_ms: block.time_ms + 1,
        ..MasterBlock::default()
    };
    let proof = verifier.sign_proof(&keys, 1, block.hash());
    let mut approved = (FinalMasterBlock { block, proof }.to_epoch_start(epoch)).unwrap();
    if reason != StartReason::Reconfiguration {
        let mut start = approved.start;
        start.reason = reason;
        let approvals = (0..)
            .zip(&keys)
            .map(|(index, key)| start.approve(index, key))
            .collect();
        approved = ApprovedEpochStart::new(start, approvals);
    }
    verifier.add_epoch_starts(&[approved]).unwrap();
    let newest = ProvenBlock::new(
        child.summarize(),
        verifier.sign_proof(&keys, 1, child.hash()),
    );
    cluster.sleep_ms(5_000).await;
    (cluster, verifier, newest)
}

/// Restarts each process that asks for it, and checks that all halt, also after another restart.
async fn check_halt(cluster: &mut Cluster, node_count: usize) {
    for _ in 0..20 {
        cluster.sleep_ms(500).await;
        for node in 0..node_count {
            let end = cluster.get_chain(node).wait_for_epoch_end().now_or_never();
            if end.is_some() {
                cluster.crash_node(node);
                cluster.start_node(node).await;
            }
        }
    }
    for node in 0..node_count {
        for _ in 0..2 {
            let reason = cluster.get_chain(node).check_readiness().unwrap_err();
            assert!(reason.contains("the chain has forked"), "{node}: {reason}");
            cluster.crash_node(node);
            cluster.start_node(node).await;
            cluster.sleep_ms(10).await;
        }
    }
}

#[test]
fn archiver_that_knows_a_later_epoch_halts_the_fork() {
    for reason in [StartReason::Reconfiguration, StartReason::Migration] {
        simulate(1, |context| async move {
            let (mut cluster, verifier, newest) = create_fork(context, reason).await;
            let network = cluster.fabric.start_node(&cluster.runtime, ARCHIVER);
            let witness = Witness::start(&cluster.runtime, &network, verifier);
            witness.record_block(Some(newest));
            check_halt(&mut cluster, 6).await;
            assert!(witness.get_fork_evidence().is_some());
        });
    }
}

#[test]
fn collator_that_knows_a_later_epoch_halts_the_fork() {
    for reason in [StartReason::Reconfiguration, StartReason::Migration] {
        simulate(1, |context| async move {
            let (mut cluster, verifier, _) = create_fork(context, reason).await;
            cluster.crash_node(5);
            let network = cluster.fabric.start_node(&cluster.runtime, NodeId(5));
            let mut requests = network.serve(Channel::Epoch);
            cluster.runtime.spawn("intact_collator", async move {
                while let Some((_, _, responder)) = requests.recv().await {
                    responder.respond(encode(&verifier.list_epoch_starts()).into());
                }
            });
            check_halt(&mut cluster, 5).await;
        });
    }
}

/// Starts a member that joined on the branch of `verifier`. It dials validator 0, and serves its starts.
fn start_joined_member(cluster: &Cluster, verifier: &FinalityVerifier) {
    let network = (cluster.fabric).start_node(&cluster.runtime, NodeId::FIRST_JOINED);
    let (mut requests, response) = (
        network.serve(Channel::Epoch),
        encode(&verifier.list_epoch_starts()),
    );
    cluster.runtime.spawn("joined_server", async move {
        while let Some((_, _, responder)) = requests.recv().await {
            responder.respond(response.clone().into());
        }
    });
    let runtime = cluster.runtime.clone();
    cluster.runtime.spawn("joined_dialer", async move {
        loop {
            network.send(NodeId(0), Channel::Epoch, Default::default());
            runtime.sleep(Duration::from_millis(100)).await;
        }
    });
}

#[test]
fn joined_member_halts_a_stalled_fork() {
    simulate(1, |context| async move {
        let (mut cluster, verifier, _) = create_fork(context, StartReason::Reconfiguration).await;
        (2..4).for_each(|validator| cluster.crash_node(validator));
        start_joined_member(&cluster, &verifier);
        check_halt(&mut cluster, 2).await;
    });
}

/// Like [`create_fork`], after the running branch has started the same epoch from a later parent.
async fn create_fork_with_two_starts(
    context: SimulatedContext,
) -> (Cluster, FinalityVerifier, ProvenBlock) {
    let (mut cluster, verifier, newest) = create_fork(context, StartReason::Migration).await;
    cluster
        .sleep_ms(1_100 - cluster.runtime.now_ms() % 600)
        .await;
    // The cluster does not tell the views of two epochs apart.
    cluster.observations.lock().allows_conflicts = true;
    let parent = cluster.get_chain(0).get_state();
    let start = EpochStart {
        parent_height: parent.height,
        parent_hash: parent.block_hash,
        ..verifier.list_epoch_starts().remove(0).start
    };
    let approve = |index: u16| start.approve(index, &derive_key(index.into()));
    let starts = [ApprovedEpochStart::new(
        start.clone(),
        (0..4).map(approve).collect(),
    )];
    for node in 0..ARCHIVER.0.into() {
        let store = cluster.get_process(node).store.as_ref().unwrap();
        append_epoch_starts(store, &starts, 2);
        store.sync().await.unwrap();
    }
    cluster.crash_all();
    for node in 0..ARCHIVER.0.into() {
        cluster.start_node(node).await;
    }
    cluster.wait_for_progress(5_000).await;
    (cluster, verifier, newest)
}

#[test]
fn archiver_halts_a_fork_that_has_started_its_own_epoch() {
    simulate(1, |context| async move {
        let (mut cluster, verifier, newest) = create_fork_with_two_starts(context).await;
        let network = cluster.fabric.start_node(&cluster.runtime, ARCHIVER);
        Witness::start(&cluster.runtime, &network, verifier).record_block(Some(newest));
        cluster.sleep_ms(10_000).await;
        assert!(
            cluster.get_chain(0).get_fork_evidence().is_some(),
            "a fork on which both branches have started an epoch runs on"
        );
        check_halt(&mut cluster, 6).await;
    });
}

/// Whether a fork with two starts halts, if only the replica `node` knows the other branch.
fn is_fork_with_two_starts_halted_by(node: u16) -> bool {
    simulate(1, |context| async move {
        let (mut cluster, verifier, newest) = create_fork_with_two_starts(context).await;
        cluster.crash_node(node.into());
        let network = cluster.fabric.start_node(&cluster.runtime, NodeId(node));
        let starts = verifier.list_epoch_starts();
        // A report ends with `lacks_chain`.
        let report = encode(&(&starts, Some(newest), false));
        for (channel, response) in [
            (Channel::Epoch, encode(&starts)),
            (Channel::WitnessReport, report),
        ] {
            let mut requests = network.serve(channel);
            cluster.runtime.spawn("intact_replica", async move {
                while let Some((_, _, responder)) = requests.recv().await {
                    responder.respond(response.clone().into());
                }
            });
        }
        cluster.sleep_ms(30_000).await;
        cluster.get_chain(0).get_fork_evidence().is_some()
    })
}

#[test]
fn collator_halts_a_fork_with_two_starts() {
    assert!(
        is_fork_with_two_starts_halted_by(5),
        "a fork whose other start only a collator knows runs on"
    );
}

#[test]
fn healthy_chain_downloads_no_known_start_from_a_collator() {
    simulate(1, |context| async move {
        let (mut cluster, ..) = create_fork_with_two_starts(context).await;
        let head = cluster
            .get_chain(0)
            .read_block(cluster.get_chain(0).get_state().height)
            .await;
        let report = encode(&(
            Vec::<ApprovedEpochStart>::new(),
            head.as_deref().map(ProvenBlock::from),
            false,
        ));
        cluster.crash_node(5);
        let network = cluster.fabric.start_node(&cluster.runtime, NodeId(5));
        let mut requests = network.serve(Channel::WitnessReport);
        for _ in 0..10 {
            let request = cluster
                .runtime
                .timeout(std::time::Duration::from_secs(60), requests.recv());
            let (_, known_epoch, responder) = request.await.flatten().unwrap();
            assert_eq!(known_epoch, encode(&u32::MAX));
            responder.respond(report.clone().into());
        }
    });
}

/// Expected failures for `docs/known-issues.md`.
mod known_issues {
    use super::*;

    /// operations-7: a validator compares its starts only with those of witnesses.
    #[test]
    #[should_panic(expected = "a fork whose other start only a verifier knows runs on")]
    fn verifier_halts_a_fork_with_two_starts() {
        assert!(
            is_fork_with_two_starts_halted_by(3),
            "a fork whose other start only a verifier knows runs on"
        );
    }

    /// operations-7: a validator accepts a dialer that it does not know only while its chain is stalled.
    #[test]
    #[should_panic(expected = "a fork that only a joined member knows runs on")]
    fn joined_member_halts_a_running_fork() {
        simulate(1, |context| async move {
            let (mut cluster, verifier, _) =
                create_fork(context, StartReason::Reconfiguration).await;
            start_joined_member(&cluster, &verifier);
            cluster.sleep_ms(30_000).await;
            assert!(
                cluster.get_chain(0).get_fork_evidence().is_some(),
                "a fork that only a joined member knows runs on"
            );
            check_halt(&mut cluster, 6).await;
        });
    }
}

//! Snapshot downloads while some providers do not answer.

use rubicon_simulation::{ChainParameters, Fault, Traffic, run_scenario};

use crate::{
    SOURCE,
    downloads::{decode_chunk_piece, decode_snapshot_header},
    slow_restarts::measure_resumption,
    warm_up,
};

#[test]
fn wiped_standby_replaces_a_silent_owner_within_five_seconds() {
    for index in 0..4 {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            // An empty disk then needs a snapshot.
            cluster.wait_for_blocks(70, 60_000).await;
            let collators = cluster.chain.list_collators(SOURCE);
            let silent = [collators[0], cluster.chain.list_verifiers(SOURCE)[index]];
            cluster.start_fault(&silent, Fault::Pause, 30_000);
            cluster
                .inject_fault(&collators[1..], Fault::WipeDisk, 1)
                .await;
            let delay_ms = measure_resumption(cluster).await;
            assert!(
                delay_ms <= 5_000,
                "a standby with an empty disk resumes the shard after {delay_ms} ms"
            );
        });
    }
}

#[test]
fn needed_verifier_installs_snapshots_past_silent_providers_within_five_seconds() {
    run_scenario(1, crate::create_pruning_parameters(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        cluster.kill_node(verifiers[0]);
        cluster.wait_for_blocks(50, 60_000).await;
        let silent = [cluster.chain.list_collators(SOURCE)[1], verifiers[1]];
        cluster.start_fault(&silent, Fault::Pause, 20_000);
        cluster.start_node(verifiers[0]);
        let delay_ms = measure_resumption(cluster).await;
        assert!(
            delay_ms <= 5_000,
            "with two silent providers, a verifier that needs snapshots stalls its shards for {delay_ms} ms"
        );
    });
}

#[test]
fn needed_verifier_repeats_a_lost_snapshot_request_within_five_seconds() {
    lose_snapshot_response(&ChainParameters::default());
}

#[test]
fn lost_response_of_a_large_snapshot_costs_under_five_seconds() {
    for accounts_per_shard in [2_000, 20_000] {
        lose_snapshot_response(&ChainParameters {
            accounts_per_shard,
            ..ChainParameters::default()
        });
    }
}

#[derive(Clone, Copy, Debug)]
enum Loss {
    Nothing,
    FirstManifest,
    FirstChunk,
    /// The provider of the first chunk falls silent.
    ChunksOfOneProvider,
}

/// Restarts a needed verifier once for each [`Loss`].
fn lose_snapshot_response(parameters: &ChainParameters) {
    for loss in [
        Loss::Nothing,
        Loss::FirstManifest,
        Loss::FirstChunk,
        Loss::ChunksOfOneProvider,
    ] {
        run_scenario(1, parameters.clone(), async |cluster| {
            cluster.wait_for_blocks(2, 10_000).await;
            let verifiers = cluster.chain.list_verifiers(SOURCE);
            cluster.kill_node(verifiers[0]);
            // It then needs snapshots.
            cluster.wait_for_blocks(70, 60_000).await;
            let (returning, mut first_origin) = (verifiers[0], None);
            cluster.set_filter(move |delivery| {
                let is_match = delivery.recipient == returning
                    && match loss {
                        Loss::Nothing => false,
                        Loss::FirstManifest => decode_snapshot_header(&delivery.payload).is_some(),
                        _ => decode_chunk_piece(&delivery).is_some(),
                    };
                let is_lost = is_match
                    && match (loss, first_origin) {
                        (_, None) => first_origin.replace(delivery.origin).is_none(),
                        (Loss::ChunksOfOneProvider, Some(origin)) => origin == delivery.origin,
                        _ => false,
                    };
                (!is_lost).then_some(delivery.payload)
            });
            cluster.kill_node(verifiers[1]);
            cluster.start_node(returning);
            let delay_ms = measure_resumption(cluster).await;
            assert!(
                delay_ms <= 5_000,
                "with the loss of {loss:?}, a snapshot download stalls the shards for {delay_ms} ms"
            );
        });
    }
}

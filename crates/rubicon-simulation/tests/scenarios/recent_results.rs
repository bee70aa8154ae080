//! The results that a collator must give after pruning.

use rubicon_admission::PaymentQuery;
use rubicon_client::proto::PaymentStatus;
use rubicon_ledger::Action;
use rubicon_simulation::{ArchiveDirectory, ChainParameters, Fault, Traffic, run_scenario};
use rubicon_types::{Hash, Role};

use crate::{
    SOURCE, admission::get_admission, assert_event, create_pruning_parameters,
    sync::wait_for_pruning, wait_for_answer, warm_up,
};

#[test]
fn recent_result_survives_pruning() {
    let parameters = ChainParameters {
        recent_block_count: rubicon_replica::RECENT_BLOCK_COUNT,
        ..create_pruning_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let key = &cluster.chain.accounts[SOURCE.index()][0];
        let content = cluster.create_content(
            key,
            Action::SetForwarding {
                target: key.address(),
                share_basis_points: 0,
            },
        );
        wait_for_answer(
            cluster,
            cluster.submit_content(&content, key),
            PaymentStatus::Settled,
            5_000,
        )
        .await;
        let query = PaymentQuery::Payment(cluster.sign_content(&content, key));
        let prove_status = async || {
            get_admission(cluster)
                .prove_status(&query)
                .await
                .map(|result| result.status())
        };
        assert_eq!(prove_status().await, Ok(PaymentStatus::Debited));
        cluster.sleep_ms(60_000).await;
        assert_eq!(
            prove_status().await,
            Ok(PaymentStatus::Debited),
            "a result that is 60 s old is unavailable"
        );
        let collators = cluster.chain.list_collators(SOURCE);
        cluster.inject_fault(&collators, Fault::Kill, 1_000).await;
        cluster.wait_for_blocks(20, 25_000).await;
        assert_eq!(prove_status().await, Ok(PaymentStatus::Debited));
        let get_first_segment = || {
            cluster
                .get_node(collators[0])
                .unwrap()
                .store
                .first_segment()
        };
        cluster
            .wait_until("older blocks are pruned", 60_000, || {
                get_first_segment() > 0
            })
            .await;
    });
}

#[test]
fn restarted_collator_answers_queries_while_a_verifier_is_down() {
    let parameters = ChainParameters {
        history_roles: vec![Role::Indexer { shards: None }],
        ..create_pruning_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        wait_for_pruning(cluster).await;
        cluster.kill_node(cluster.chain.list_verifiers(SOURCE)[0]);
        let collators = cluster.chain.list_collators(SOURCE);
        cluster.inject_fault(&collators, Fault::Kill, 1_000).await;
        cluster.wait_for_resumption().await;
        let query = PaymentQuery::Id(Hash::ZERO);
        let result = get_admission(cluster).get_status(&query).await;
        assert_eq!(
            result.map(|result| result.status()),
            Ok(PaymentStatus::Unknown)
        );
    });
}

#[test]
fn owner_that_has_just_installed_a_snapshot_gives_new_results_at_once() {
    let parameters = ChainParameters {
        recent_block_count: rubicon_replica::RECENT_BLOCK_COUNT,
        history_roles: vec![Role::Archiver { shards: None }],
        ..create_pruning_parameters()
    };
    let archive = ArchiveDirectory::new();
    run_scenario(1, parameters, async |cluster| {
        archive.start_archiver(cluster, 0);
        let traffic = Traffic {
            payments_per_s: 60,
            ..Traffic::default()
        };
        warm_up(cluster, traffic).await;
        let collators = cluster.chain.list_collators(SOURCE);
        (cluster.inject_fault(&collators[1..], Fault::Pause, 30_000)).await;
        cluster.start_fault(&collators[..1], Fault::Pause, 60_000);
        let has_taken_over = || cluster.get_owner(SOURCE) == collators[1];
        (cluster.wait_until("the standby owns the shard", 20_000, has_taken_over)).await;
        assert_event(cluster, "installed a snapshot");

        let key = &cluster.chain.accounts[SOURCE.index()][0];
        let action = Action::SetForwarding {
            target: key.address(),
            share_basis_points: 0,
        };
        let payment = cluster.submit_content(&cluster.create_content(key, action), key);
        wait_for_answer(cluster, payment, PaymentStatus::Settled, 5_000).await;
        cluster.sleep_ms(60_000).await;
    });
}

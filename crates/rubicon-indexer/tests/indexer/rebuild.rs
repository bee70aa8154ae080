//! Building the index from the archive, and what it leaves out: idle, expired and lost blocks.

use std::{path::Path, time::Duration};

use rubicon_client::{
    Code,
    proto::{
        ExportBlocksRequest, GetStatementRequest, GetStatusRequest, GetTraceRequest,
        PaymentLocator, PaymentStatus, rubicon_server::Rubicon,
    },
};
use rubicon_indexer::IndexerConfig;
use rubicon_ledger::Action;
use tempfile::tempdir;

use crate::{
    chain::{MockChain, OPENING_BALANCE, SHARD_COUNT, create_transfers, get_address},
    create_statement_request, get_status, get_trace, list_files, list_gaps, read_entries,
    wait_for_balances,
};

const HOUR_MS: u64 = 3_600_000;

fn count_bytes(directory: &Path) -> u64 {
    list_files(directory)
        .iter()
        .map(|file| file.metadata().unwrap().len())
        .sum()
}

fn create_hourly_config(chain: &MockChain, directory: &Path) -> IndexerConfig {
    IndexerConfig {
        retention: Some(Duration::from_millis(HOUR_MS)),
        ..chain.cluster.create_config(directory)
    }
}

#[tokio::test]
async fn new_and_long_stopped_indexers_get_pruned_history_from_the_archive() {
    let (mut chain, stopped, new) = (
        MockChain::start().await,
        tempdir().unwrap(),
        tempdir().unwrap(),
    );
    let payment = chain.submit_traffic();
    chain.run_ticks(1);
    chain
        .cluster
        .start_indexer(chain.cluster.create_config(stopped.path()))
        .await
        .stop()
        .await;
    chain.run_ticks(10);
    chain.cluster.archive_and_prune().await;
    chain.run_ticks(2);
    for directory in [stopped, new] {
        let (_running, client) = chain
            .cluster
            .connect_indexer(chain.cluster.create_config(directory.path()))
            .await;
        assert_eq!(get_status(&client, &payment).await, PaymentStatus::Settled);
        assert_eq!(
            get_trace(&client, payment.id())
                .await
                .unwrap()
                .entries
                .len(),
            6
        );
        let page = wait_for_balances(&client, 1).await;
        assert_eq!(
            (list_gaps(&page), page.closing_balance),
            (vec![], Some(chain.get_balance(1)))
        );
        for shard in 0..SHARD_COUNT.into() {
            let request = ExportBlocksRequest {
                shard,
                from_height: 3,
                to_height: Some(12),
                follow: true,
                ..ExportBlocksRequest::default()
            };
            let mut blocks = client.export_blocks(request);
            for traces in &chain.traces[2..12] {
                assert_eq!(
                    blocks.recv().await.unwrap().unwrap().trace,
                    traces[shard as usize]
                );
            }
        }
    }
}

#[tokio::test]
async fn idle_blocks_take_no_space() {
    let mut chain = MockChain::start().await;
    chain.submit_traffic();
    let mut sizes = Vec::new();
    for tick_count in [10, 1000] {
        chain.run_ticks(tick_count);
        let directory = tempdir().unwrap();
        chain
            .cluster
            .start_indexer(chain.cluster.create_config(directory.path()))
            .await
            .stop()
            .await;
        sizes.push(count_bytes(directory.path()));
    }
    assert!(sizes[1] < sizes[0] + 1000, "{sizes:?}");
}

#[tokio::test]
async fn expired_history_is_deleted_and_reported_as_unavailable() {
    let (mut chain, old, new) = (
        MockChain::start().await,
        tempdir().unwrap(),
        tempdir().unwrap(),
    );
    let expired =
        Vec::from_iter((0..1000).map(|_| chain.submit_payment(0, create_transfers(&[(1, 1)]))))
            .remove(0);
    chain.run_ticks(4);
    chain
        .cluster
        .start_indexer(create_hourly_config(&chain, old.path()))
        .await
        .stop()
        .await;
    let count_content_bytes = || {
        let files = list_files(old.path()).into_iter();
        (files.filter(|file| file.iter().any(|name| name == "content")))
            .map(|file| file.metadata().unwrap().len())
            .sum::<u64>()
    };
    let unexpired_bytes = count_content_bytes();
    chain.time_ms += 2 * HOUR_MS;
    let retained = chain.submit_payment(0, create_transfers(&[(1, 5)]));
    chain.run_ticks(3);
    chain
        .cluster
        .start_indexer(create_hourly_config(&chain, old.path()))
        .await
        .stop()
        .await;
    assert!(count_content_bytes() < unexpired_bytes / 10);

    chain.cluster.archive_and_prune().await;
    for directory in [old, new] {
        let (_running, client) = chain
            .cluster
            .connect_indexer(create_hourly_config(&chain, directory.path()))
            .await;
        assert_eq!(get_status(&client, &retained).await, PaymentStatus::Settled);
        assert_eq!(get_status(&client, &expired).await, PaymentStatus::Pruned);
        let page = wait_for_balances(&client, 1).await;
        assert_eq!((list_gaps(&page), page.entries.len()), (vec![(1, 4)], 1));
        assert_eq!(
            (page.opening_balance, page.closing_balance),
            (Some(OPENING_BALANCE + 1000), Some(OPENING_BALANCE + 1005))
        );
        let mut request = create_statement_request(1);
        request.from_time_ms = Some(page.entries[0].chain_time_ms);
        assert_eq!(client.get_statement(&request).await.unwrap().gaps, []);
    }
}

#[tokio::test]
async fn longer_retention_window_restores_expired_history() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let payment = chain.submit_payment(0, create_transfers(&[(1, 1)]));
    chain.run_ticks(4);
    chain.time_ms += 2 * HOUR_MS;
    chain.run_ticks(1);
    chain
        .cluster
        .start_indexer(create_hourly_config(&chain, directory.path()))
        .await
        .stop()
        .await;
    let (_running, client) = chain
        .cluster
        .connect_indexer(chain.cluster.create_config(directory.path()))
        .await;
    assert_eq!(get_status(&client, &payment).await, PaymentStatus::Settled);
}

#[tokio::test]
async fn history_that_was_pruned_without_an_archive_is_unavailable_and_never_unknown() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let lost = chain.submit_payment(0, create_transfers(&[(1, 9)]));
    chain.run_ticks(1);
    chain.cluster.prune_replica();
    chain.run_ticks(4);
    let [skipped, later] = [MockChain::sign_payment, MockChain::submit_payment]
        .map(|create| create(&mut chain, 0, create_transfers(&[(1, 5)])));
    chain.run_ticks(2);
    let (_running, client) = chain
        .cluster
        .connect_indexer(chain.cluster.create_config(directory.path()))
        .await;
    for (payment, expected) in [
        (&lost, PaymentStatus::Pruned),
        (&skipped, PaymentStatus::Superseded),
        (&later, PaymentStatus::Settled),
    ] {
        assert_eq!(get_status(&client, payment).await, expected);
    }
    let result = client
        .get_status(&PaymentLocator::from_id(lost.id(), None))
        .await;
    assert_eq!(result.unwrap().status(), PaymentStatus::Pruned);
    assert_eq!(
        get_trace(&client, lost.id()).await.unwrap_err().code,
        Code::OutOfRange
    );
    // The credit at height 2 has lost its source, so neither it nor a balance is shown.
    let page = client
        .get_statement(&create_statement_request(1))
        .await
        .unwrap();
    let entries = Vec::from_iter(
        page.entries
            .iter()
            .map(|entry| (entry.amount, entry.balance)),
    );
    assert_eq!((list_gaps(&page), entries), (vec![(1, 2)], vec![(5, None)]));
}

#[tokio::test]
async fn gap_affects_only_its_times_and_is_filled_when_the_archive_returns() {
    let (mut chain, directory, moved) = (
        MockChain::start().await,
        tempdir().unwrap(),
        tempdir().unwrap(),
    );
    chain.run_ticks(2);
    let config = chain.cluster.create_config(directory.path());
    chain.cluster.start_indexer(config).await.stop().await;
    let before_ms = chain.time_ms;
    chain.submit_payment(0, create_transfers(&[(1, 9)]));
    chain.run_ticks(4);
    chain.cluster.archive_and_prune().await;
    chain.run_ticks(2);
    let cluster = &chain.cluster;
    let path =
        (cluster.archive_directory.path()).join(cluster.genesis.compute_chain_id().to_string());
    std::fs::rename(&path, &moved).unwrap();
    let config = cluster.create_config(directory.path());
    cluster.start_indexer(config).await.stop().await;

    let running = cluster
        .start_indexer(cluster.create_config(directory.path()))
        .await;
    for (times_ms, expected) in [
        ((None, Some(before_ms + 1)), &[][..]),
        ((Some(before_ms + 600), Some(before_ms + 601)), &[(3, 6)]),
        ((Some(before_ms + 2400), None), &[(3, 6)]),
        ((Some(before_ms + 3000), None), &[]),
    ] {
        let mut request = create_statement_request(1);
        (request.from_time_ms, request.to_time_ms) = times_ms;
        let page = running
            .indexer
            .get_statement(tonic::Request::new(request))
            .await;
        assert_eq!(list_gaps(page.unwrap().get_ref()), expected);
    }
    running.stop().await;

    std::fs::rename(&moved, &path).unwrap();
    let (_running, client) = cluster
        .connect_indexer(cluster.create_config(directory.path()))
        .await;
    let page = crate::cluster::wait_until(async || {
        let page = client.get_statement(&create_statement_request(1)).await;
        page.ok().filter(|page| !page.entries.is_empty())
    })
    .await;
    assert_eq!((page.entries[0].amount, page.gaps), (9, Vec::new()));
}

#[tokio::test]
async fn empty_period_before_a_gap_does_not_get_the_balance_after_it() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.run_ticks(2);
    let config = create_hourly_config(&chain, directory.path());
    chain.cluster.start_indexer(config).await.stop().await;
    let before_ms = chain.time_ms;
    chain.submit_payment(0, create_transfers(&[(1, 9)]));
    chain.run_ticks(4);
    chain.time_ms += 2 * HOUR_MS;
    chain.run_ticks(3);
    chain.cluster.archive_and_prune().await;
    let config = create_hourly_config(&chain, directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    let mut request = create_statement_request(1);
    request.newest_first = true;
    let get_page = async || client.get_statement(&request).await.unwrap();
    crate::cluster::wait_until(async || get_page().await.closing_balance).await;
    for (time_ms, expected) in [
        (before_ms, None),
        (chain.time_ms, Some(OPENING_BALANCE + 9)),
    ] {
        for newest_first in [false, true] {
            let mut request = create_statement_request(1);
            (request.from_time_ms, request.to_time_ms) = (Some(time_ms - 1), Some(time_ms));
            request.newest_first = newest_first;
            let page = client.get_statement(&request).await.unwrap();
            assert_eq!(
                (page.opening_balance, page.closing_balance, page.gaps),
                (expected, expected, Vec::new())
            );
        }
    }
}

/// The forward's debit is before the retention window.
#[tokio::test]
async fn search_by_reference_finds_a_forward_after_a_gap() {
    const RETENTION_MS: u64 = 3_600_000;
    let mut chain = MockChain::start().await;
    chain.submit_payment(
        1,
        Action::SetForwarding {
            target: get_address(2),
            share_basis_points: 5000,
        },
    );
    let payment = chain.submit_payment(0, create_transfers(&[(1, 100)]));
    chain.run_ticks(1);
    chain.time_ms += 2 * RETENTION_MS;
    chain.run_ticks(3);
    chain.cluster.archive_and_prune().await;
    let count_matches = async |retention| {
        let directory = tempdir().unwrap();
        let config = IndexerConfig {
            retention,
            ..chain.cluster.create_config(directory.path())
        };
        let (running, client) = chain.cluster.connect_indexer(config).await;
        assert_eq!(
            read_entries(&client, create_statement_request(2))
                .await
                .len(),
            1
        );
        let request = GetStatementRequest {
            reference: payment.reference().to_vec().into(),
            ..create_statement_request(2)
        };
        let entries = read_entries(&client, request).await;
        running.stop().await;
        entries.len()
    };
    assert_eq!(count_matches(None).await, 1);
    assert_eq!(
        count_matches(Some(Duration::from_millis(RETENTION_MS))).await,
        1,
        "a search by reference omits a forward whose debit is in a gap"
    );
}

/// The index starts after the forward's debit and after the credit that caused it.
#[tokio::test]
async fn search_by_reference_lists_a_gap_for_an_entry_without_a_known_reference() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let (target, share_basis_points) = (get_address(2), 5000);
    chain.submit_payment(
        1,
        Action::SetForwarding {
            target,
            share_basis_points,
        },
    );
    let payment = chain.submit_payment(0, create_transfers(&[(1, 100)]));
    chain.run_ticks(2);
    chain.time_ms += 2 * HOUR_MS;
    let from_time_ms = Some(chain.time_ms + rubicon_types::TICK_MS);
    chain.run_ticks(3);
    chain.cluster.archive_and_prune().await;
    let config = create_hourly_config(&chain, directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    let mut request = GetStatementRequest {
        from_time_ms,
        to_time_ms: Some(chain.time_ms),
        ..create_statement_request(2)
    };
    let page = client.get_statement(&request).await.unwrap();
    assert_eq!(
        (page.entries.len(), page.is_period_complete),
        (1, Some(true))
    );
    request.reference = payment.reference().to_vec().into();
    let page = client.get_statement(&request).await.unwrap();
    assert_eq!(
        (list_gaps(&page), page.is_period_complete),
        (vec![(3, 3)], Some(false))
    );
}

#[tokio::test]
async fn lagging_indexer_with_a_gap_does_not_call_a_later_payment_pruned() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.time_ms -= 2 * HOUR_MS;
    chain.run_ticks(1);
    chain.cluster.prune_replica();
    chain.run_ticks(2);
    let config = chain.cluster.create_config(directory.path());
    let running = chain.cluster.start_indexer(config).await;
    let payment = chain.sign_payment(0, create_transfers(&[(1, 5)]));
    let request = tonic::Request::new(GetStatusRequest {
        locator: Some(PaymentLocator::from_id(payment.id(), None)),
        ..GetStatusRequest::default()
    });
    let result = running.indexer.get_status(request).await;
    assert_eq!(result.unwrap_err().code(), Code::Unavailable);
    let request = tonic::Request::new(GetTraceRequest {
        id: payment.id().0.to_vec().into(),
        ..GetTraceRequest::default()
    });
    let result = running.indexer.get_trace(request).await;
    assert_eq!(result.unwrap_err().code(), Code::Unavailable);
}

/// A feed exports one block at a time, and the indexer starts each search at the last one's master block.
#[tokio::test]
async fn single_blocks_in_any_order_equal_those_of_one_export() {
    let mut chain = MockChain::start().await;
    for _ in 0..20 {
        chain.submit_payment(0, create_transfers(&[(1, 10), (2, 20), (3, 30)]));
        chain.run_ticks(3);
    }
    chain.cluster.archive_and_prune().await;
    let directory = tempdir().unwrap();
    let config = chain.cluster.create_config(directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    let export_range = async |shard, from_height, to_height| {
        let blocks = client.export_blocks(ExportBlocksRequest {
            shard,
            from_height,
            to_height: Some(to_height),
            ..ExportBlocksRequest::default()
        });
        futures::TryStreamExt::try_collect::<Vec<_>>(blocks.into_stream())
            .await
            .unwrap()
    };
    for shard in 0..SHARD_COUNT.into() {
        let expected = export_range(shard, 1, 56).await;
        for height in [2, 1, 3, 20, 19, 56, 55, 5, 36, 36] {
            let blocks = export_range(shard, height, height).await;
            assert_eq!(blocks, [expected[height as usize - 1].clone()]);
        }
    }
}

//! Expected failures for the README's known issues.

use std::time::Duration;

use rubicon_client::{get_unix_time_ms, proto::GetStatementRequest};
use rubicon_indexer::IndexerConfig;
use rubicon_ledger::Action;
use rubicon_types::TICK_MS;
use tempfile::tempdir;

use crate::{
    chain::{MockChain, create_transfers, get_address},
    cluster::wait_until,
    create_statement_request,
    faults::{read_amounts, recover_onto},
    read_entries,
};

/// known-11: a cursor of release 0.4.0 names no block, and this recovery lists none.
#[tokio::test]
#[should_panic(expected = "a 0.4.0 cursor of an unlisted branch is accepted")]
async fn old_cursor_of_an_unlisted_branch_is_refused() {
    let mut cursors = Vec::new();
    for (amount, is_kept) in [(10, false), (20, true)] {
        let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
        chain.submit_payment(0, create_transfers(&[(1, amount)]));
        chain.run_ticks(4);
        if is_kept {
            recover_onto(&chain, &chain, Vec::new());
        }
        let config = chain.cluster.create_config(directory.path());
        let (_running, client) = chain.cluster.connect_indexer(config).await;
        let request = create_statement_request(1);
        cursors.push(
            wait_until(async || client.get_statement(&request).await.ok())
                .await
                .next_cursor,
        );
        if is_kept {
            wait_until(async || read_amounts(&client, &cursors[0]).await.err()?.resume_point).await;
            let amounts = read_amounts(&client, &cursors[0][..8]).await;
            assert!(
                amounts.is_err(),
                "a 0.4.0 cursor of an unlisted branch is accepted"
            );
        }
    }
}

/// suspected-7: a forward gets its reference from its debit, which a gap can hide.
#[tokio::test]
#[should_panic(expected = "a search by reference omits a forward whose debit is in a gap")]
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

/// core-4: an indexer never sets its clock below the wall clock.
#[tokio::test]
#[should_panic(expected = "a current indexer is unready")]
async fn indexer_is_ready_while_chain_time_is_behind_the_wall_clock() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.time_ms = get_unix_time_ms() - 40_000;
    let config = chain.cluster.create_config(directory.path());
    let runtime = config.runtime.clone();
    let running = chain.cluster.start_indexer(config).await;
    let run_ticks = async {
        for height in 1..=5 {
            tokio::time::sleep(Duration::from_millis(TICK_MS)).await;
            chain.run_ticks(1);
            running.wait_for_height(height).await;
        }
    };
    tokio::select! {
        () = run_ticks => {}
        never = running.indexer.correct_clock(&runtime) => match never {},
    }
    let reason = running.indexer.check_readiness().err();
    assert!(
        reason.iter().all(|reason| reason.contains("ms old")),
        "{reason:?}"
    );
    assert_eq!(reason, None, "a current indexer is unready");
}

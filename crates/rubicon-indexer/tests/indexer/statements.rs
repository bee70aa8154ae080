//! Statement pages, their filters and balances, and subscriptions.

use std::collections::HashSet;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_client::{
    Code,
    proto::{GetStatementRequest, WatchAccountRequest, rubicon_server::Rubicon},
};
use tempfile::tempdir;
use tonic::Request;

use crate::{
    chain::{FUNDED_COUNT, MockChain, OPENING_BALANCE, create_transfers, get_address},
    create_statement_request, read_entries, wait_for_balances,
};

#[tokio::test]
async fn entries_add_up_to_the_balance_in_any_page_size_and_direction() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let mut random = StdRng::seed_from_u64(1);
    chain.submit_traffic();
    // Account 1 gets more slots than lie between two balance rows.
    for _ in 0..300 {
        let amount = if random.random_ratio(1, 10) {
            u64::MAX
        } else {
            random.random_range(1..1000)
        };
        let transfers =
            create_transfers(&[(1, 4), (random.random_range(0..=FUNDED_COUNT), amount)]);
        chain.submit_payment(random.random_range(0..FUNDED_COUNT), transfers);
        chain.run_ticks(1);
    }
    let (_running, client) = chain
        .cluster
        .connect_indexer(chain.cluster.create_config(directory.path()))
        .await;
    let (mut ids, mut outcomes) = (HashSet::new(), HashSet::new());
    for account in 0..=FUNDED_COUNT {
        let mut balance = if account < FUNDED_COUNT {
            OPENING_BALANCE
        } else {
            0
        };
        assert_eq!(
            wait_for_balances(&client, account).await.opening_balance,
            Some(balance)
        );
        let entries = read_entries(&client, create_statement_request(account)).await;
        for entry in &entries {
            balance = (i128::from(balance) + entry.compute_change())
                .try_into()
                .unwrap();
            assert_eq!(entry.balance, Some(balance));
            assert!(ids.insert(entry.id.clone()));
            outcomes.insert(entry.outcome.clone());
        }
        assert_eq!(balance, chain.get_balance(account));
        for (limit, newest_first) in [(77, false), (13, true)] {
            let mut paged = read_entries(
                &client,
                GetStatementRequest {
                    limit,
                    newest_first,
                    ..create_statement_request(account)
                },
            )
            .await;
            if newest_first {
                paged.reverse();
            }
            assert_eq!(paged, entries);
        }
    }
    let expected = [
        "executed",
        "insufficient_funds",
        "credited",
        "forwarded",
        "bounced",
    ];
    assert_eq!(outcomes, expected.map(String::from).into());
}

#[tokio::test]
async fn time_range_and_reference_select_entries_with_their_balances() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let payment = chain.submit_traffic();
    chain.run_ticks(6);
    chain.submit_payment(3, create_transfers(&[(1, 5)]));
    chain.run_ticks(4);
    let (_running, client) = chain
        .cluster
        .connect_indexer(chain.cluster.create_config(directory.path()))
        .await;
    for (account, expected_match_count) in [(0, 1), (1, 2), (2, 1), (3, 1), (4, 0)] {
        wait_for_balances(&client, account).await;
        let request = create_statement_request(account);
        let mut expected = read_entries(&client, request.clone()).await;
        expected.retain(|entry| entry.payment_id == payment.id().0[..]);
        let reference = payment.reference().to_vec().into();
        assert_eq!(
            read_entries(
                &client,
                GetStatementRequest {
                    reference,
                    ..request
                }
            )
            .await,
            expected
        );
        assert_eq!(expected.len(), expected_match_count);
    }
    let debit = read_entries(&client, create_statement_request(0))
        .await
        .remove(0);
    assert_eq!(
        Vec::from_iter(debit.transfers.iter().map(|transfer| transfer.amount)),
        [100, 7, 9]
    );
    assert_eq!(debit.transfers[2].recipient, get_address(50).0[..]);

    // Account 3 has 500, 500 and 276 credits at heights 2 to 4, and a debit at height 8.
    let get_time_ms = |height: u64| Some(chain.time_ms - (11 - height) * rubicon_types::TICK_MS);
    for (heights, expected_count, opening, closing) in [
        (3..4, 500, 500, 1000),
        (4..9, 277, 1000, 1276),
        (6..7, 0, 1282, 1282),
    ] {
        for newest_first in [false, true] {
            let (from_time_ms, to_time_ms) = (get_time_ms(heights.start), get_time_ms(heights.end));
            let request = GetStatementRequest {
                from_time_ms,
                to_time_ms,
                newest_first,
                limit: 1000,
                ..create_statement_request(3)
            };
            let page = client.get_statement(&request).await.unwrap();
            assert_eq!(
                (
                    page.entries.len(),
                    page.opening_balance,
                    page.closing_balance
                ),
                (
                    expected_count,
                    Some(OPENING_BALANCE + opening),
                    Some(OPENING_BALANCE + closing)
                )
            );
        }
    }
}

#[tokio::test]
async fn malformed_and_out_of_range_requests_get_an_error_or_an_empty_page() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.submit_traffic();
    let running = chain
        .cluster
        .start_indexer(chain.cluster.create_config(directory.path()))
        .await;
    let request = create_statement_request(4);
    let with_cursor = |cursor: &[u8], newest_first| GetStatementRequest {
        cursor: cursor.to_vec().into(),
        newest_first,
        ..request.clone()
    };
    for (request, expected) in [
        (with_cursor(&[1; 3], false), Err(Code::InvalidArgument)),
        (with_cursor(&[0; 8], false), Ok(5)),
        (with_cursor(&[0; 8], true), Ok(0)),
        (with_cursor(&[255; 8], false), Ok(0)),
        // Going backwards from above the tip would skip the entries in between.
        (with_cursor(&[255; 8], true), Err(Code::Unavailable)),
        (
            GetStatementRequest {
                reference: vec![0; 300].into(),
                ..request.clone()
            },
            Err(Code::InvalidArgument),
        ),
        (
            GetStatementRequest {
                from_time_ms: Some(2),
                to_time_ms: Some(1),
                ..request.clone()
            },
            Err(Code::InvalidArgument),
        ),
        (
            GetStatementRequest {
                from_time_ms: Some(u64::MAX),
                ..request.clone()
            },
            Ok(0),
        ),
    ] {
        let page = running
            .indexer
            .get_statement(Request::new(request.clone()))
            .await;
        assert_eq!(
            page.map(|page| page.get_ref().entries.len())
                .map_err(|status| status.code()),
            expected,
            "{request:?}"
        );
    }
}

#[tokio::test]
async fn subscription_resumes_from_its_cursor_on_another_indexer() {
    let mut chain = MockChain::start().await;
    let mut request = WatchAccountRequest {
        address: get_address(1).0.to_vec().into(),
        ..Default::default()
    };
    chain.run_ticks(1);
    for amount in [10, 20] {
        let directory = tempdir().unwrap();
        let (_running, client) = chain
            .cluster
            .connect_indexer(chain.cluster.create_config(directory.path()))
            .await;
        let mut pages = client.watch_account(request.clone());
        assert!(pages.recv().await.unwrap().unwrap().entries.is_empty());
        chain.submit_payment(0, create_transfers(&[(1, amount)]));
        chain.run_ticks(2);
        let page = pages.recv().await.unwrap().unwrap();
        assert_eq!(
            Vec::from_iter(page.entries.iter().map(|entry| entry.amount)),
            [amount]
        );
        request.cursor = page.next_cursor;
    }
}

//! Statements from two indexers, of which one lacks entries.

use rubicon_client::proto::{GetStatementRequest, HistoryGap, StatementPage};

use super::*;

#[tokio::test]
async fn incomplete_page_is_replaced_by_a_better_one_from_the_spare() {
    let (mut chain_info, [first, spare]) = start_collators();
    chain_info.indexer_urls = chain_info.collator_urls.clone();
    let client = Client::from_chain_info(chain_info).unwrap();
    let request = GetStatementRequest {
        address: vec![1; 32].into(),
        ..GetStatementRequest::default()
    };
    let [complete, lagging, with_gap] =
        [(false, 0), (true, 0), (false, 1)].map(|(is_lagging, gap_count)| StatementPage {
            is_lagging,
            gaps: vec![HistoryGap::default(); gap_count],
            ..StatementPage::default()
        });
    for (first_page, spare_page, expected) in [
        (&lagging, &complete, &complete),
        (&with_gap, &complete, &complete),
        (&with_gap, &lagging, &with_gap),
    ] {
        let (page, (), ()) = tokio::join!(
            client.get_statement(&request),
            answer_call(&first.statements, first_page.clone()),
            answer_call(&spare.statements, spare_page.clone()),
        );
        assert_eq!(&page.unwrap(), expected);
    }
}

#[tokio::test]
async fn history_is_not_pruned_while_the_spare_restarts() {
    let (mut chain_info, [first, spare]) = start_collators();
    chain_info.indexer_urls = chain_info.collator_urls.clone();
    let client = Client::from_chain_info(chain_info).unwrap();
    let request = GetStatementRequest {
        address: vec![1; 32].into(),
        ..GetStatementRequest::default()
    };
    let answer_first = async {
        loop {
            let (_, responder) = first.statements.accept_call().await;
            let _ = responder.send(Err(Status::out_of_range("pruned")));
        }
    };
    let answer_spare = async {
        let (_, responder) = spare.statements.accept_call().await;
        let _ = responder.send(Err(Status::unavailable("restarting")));
        answer_call(&spare.statements, StatementPage::default()).await;
        std::future::pending().await
    };
    let page = tokio::select! {
        page = client.get_statement(&request) => page,
        () = answer_first => unreachable!(),
        () = answer_spare => unreachable!(),
    };
    assert_eq!(page.unwrap(), StatementPage::default());
}

//! An incomplete CSV statement never looks complete, even over HTTP/1.0.

use rubicon_client::proto::{HistoryGap, LedgerEntry, StatementPage};
use tonic::Status;

use super::*;

fn create_page(entry_count: usize, has_more: bool) -> StatementPage {
    StatementPage {
        entries: vec![LedgerEntry::default(); entry_count],
        has_more,
        chain_time_ms: 6000,
        ..StatementPage::default()
    }
}

/// Returns the head and body of the response to `query`, when the indexer sends `answers`.
async fn download_csv(
    query: &str,
    answers: Vec<Result<StatementPage, Status>>,
) -> (String, String) {
    let (mut chain_info, [indexer, _]) = start_collators();
    chain_info.indexer_urls = vec![chain_info.collator_urls[0].clone()];
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let account = mock::get_sender_key().address();
    let request = format!("GET /v1/accounts/{account}/statement.csv?{query} HTTP/1.0\r\n\r\n");
    let send_answers = async {
        for answer in answers {
            indexer
                .statements
                .accept_call()
                .await
                .1
                .send(answer)
                .unwrap();
        }
    };
    let (response, ()) = tokio::join!(send_raw_request(address, &request), send_answers);
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.to_owned(), body.to_owned())
}

fn parse_content_length(head: &str) -> usize {
    let value = head
        .lines()
        .find_map(|line| line.strip_prefix("content-length: "));
    value.unwrap().parse().unwrap()
}

#[tokio::test]
async fn csv_waits_for_the_indexer_to_reach_the_end_of_the_period() {
    let early_page = StatementPage {
        chain_time_ms: 5400,
        ..create_page(1, false)
    };
    let pass = [create_page(2, true), create_page(0, false)];
    let answers = [&[early_page][..], &pass, &pass]
        .concat()
        .into_iter()
        .map(Ok);
    let (head, body) = download_csv("to_time_ms=6001", answers.collect()).await;
    assert!(head.contains("rubicon-to-time-ms: 6001"), "{head}");
    assert_eq!(
        (body.lines().count(), body.len()),
        (3, parse_content_length(&head))
    );
}

#[tokio::test]
async fn failed_or_changed_download_is_shorter_than_its_content_length() {
    for last_answer in [
        Err(Status::out_of_range("pruned")),
        Ok(create_page(2, false)),
    ] {
        let pages = [true, true, false, true, true].map(|has_more| Ok(create_page(1, has_more)));
        let answers = pages.into_iter().chain([last_answer]).collect();
        let (head, body) = download_csv("to_time_ms=6001", answers).await;
        assert!(body.len() < parse_content_length(&head), "{head}");
    }
}

#[tokio::test]
async fn csv_of_an_open_period_or_with_a_gap_is_refused() {
    let query = format!(
        "to_time_ms={}",
        rubicon_client::get_unix_time_ms() + 3_600_000
    );
    let (head, body) = download_csv(&query, vec![Ok(create_page(1, false))]).await;
    assert!(
        head.contains(" 400 ") && body.contains("still open"),
        "{body}"
    );

    let page = StatementPage {
        gaps: vec![HistoryGap::default()],
        ..create_page(1, false)
    };
    let (head, body) = download_csv("to_time_ms=1", vec![Ok(page.clone())]).await;
    assert!(
        head.contains(" 410 ") && body.contains("allow_gaps"),
        "{body}"
    );
    let (head, _) = download_csv("to_time_ms=1&allow_gaps=true", vec![Ok(page); 2]).await;
    assert!(head.contains("rubicon-gaps: [[0,0]]"), "{head}");
}

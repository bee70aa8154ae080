//! The feed of a real chain, and the relay that delivers it.

mod lying_indexer;
mod postgres;
mod relay;
mod webhook_receiver;

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader},
};

use rubicon_client::{
    get_unix_time_ms,
    proto::{WatchFeedRequest, rubicon_client::RubiconClient},
};
use rubicon_types::{Address, Hash};
use serde_json::{Value, json};
use tempfile::tempdir;

use crate::common::{Devnet, TIMEOUT, create_address, parse_json, read_address, wait_until};

fn post_feed(url: &str, request: &Value) -> (u16, impl Iterator<Item = Value> + use<>) {
    let config = ureq::post(format!("{url}/v1/feed")).config();
    let config = (config.http_status_as_error(false)).timeout_global(Some(TIMEOUT));
    let response = config.build().send(request.to_string()).unwrap();
    let status = response.status().as_u16();
    let lines = BufReader::new(response.into_body().into_reader()).lines();
    (status, lines.map(|line| parse_json(&line.unwrap())))
}

/// The pages of `request`, until they have every entry up to now.
fn read_pages(url: &str, request: &Value) -> Vec<Value> {
    let (end_time_ms, mut pages) = (get_unix_time_ms(), Vec::new());
    for page in post_feed(url, request).1 {
        let time_ms = (page["complete_before_ms"].as_u64()).unwrap_or_else(|| panic!("{page}"));
        pages.push(page);
        if time_ms > end_time_ms {
            return pages;
        }
    }
    panic!("the feed has ended");
}

fn list_entries(pages: &[Value]) -> Vec<Value> {
    let get_entries = |page: &Value| page["entries"].as_array().unwrap().clone();
    pages.iter().flat_map(get_entries).collect()
}

fn select_account(entries: &[Value], account: &str) -> Vec<Value> {
    let selected = entries.iter().filter(|entry| entry["account"] == account);
    selected.cloned().collect()
}

/// The indexer's entries of `account` up to now, without their balances.
fn read_statement(url: &str, account: &str) -> Vec<Value> {
    let (end_time_ms, mut entries, mut cursor) = (get_unix_time_ms(), Vec::new(), String::new());
    wait_until("the statement is complete", || {
        let query = format!("limit=1000&to_time_ms={end_time_ms}&cursor={cursor}");
        let Ok(response) =
            ureq::get(format!("{url}/v1/accounts/{account}/statement?{query}")).call()
        else {
            return false;
        };
        let page = parse_json(&response.into_body().read_to_string().unwrap());
        cursor = page["next_cursor"].as_str().unwrap().to_owned();
        entries.extend(list_entries(std::slice::from_ref(&page)));
        page["has_more"] == false && page["is_period_complete"] == true
    });
    for entry in &mut entries {
        entry.as_object_mut().unwrap().remove("balance");
    }
    entries
}

/// Asserts that the feed of all accounts has exactly the statements of `accounts`, and returns it.
pub fn check_feed<'a>(url: &str, accounts: impl IntoIterator<Item = &'a str>) -> Vec<Value> {
    let pages = read_pages(url, &json!({"all_accounts": true}));
    let entries = &list_entries(&pages);
    std::thread::scope(|scope| {
        for account in accounts {
            scope.spawn(move || {
                assert_eq!(
                    select_account(entries, account),
                    read_statement(url, account)
                )
            });
        }
    });
    let get_order =
        |entry: &Value| ["master_height", "shard", "height"].map(|key| entry[key].as_u64());
    assert!(entries.is_sorted_by_key(get_order));
    pages
}

/// Writes a payout file with `row_count` rows, whose references start with `name`.
fn write_payouts(path: &std::path::Path, name: &str, recipients: &[String], row_count: usize) {
    let rows = (0..row_count).zip(recipients.iter().cycle());
    let rows = rows.map(|(index, to)| format!("{to},{},{name} '\\ {index}\n", 100 + index));
    let text = String::from_iter(rows);
    fs::write(
        path,
        format!("to,amount (smallest units),reference\n{text}"),
    )
    .unwrap();
}

#[test]
fn feed_has_every_statement_and_resumes_from_each_cursor() {
    let temporary = tempdir().unwrap();
    let directory = temporary.path();
    let devnet = Devnet::start(directory, "--shards 4 --validators 1");
    let url = &devnet.deployment.get_gateway_url().unwrap();
    let accounts = Vec::from_iter((0..5).map(|index| read_address(directory, index)));
    let run_as = |index: usize, arguments: &str| {
        devnet.run_client(&format!("{arguments} --from chain/accounts/{index}.key"))
    };
    // A credit to account 1 is forwarded twice, and then bounces.
    for index in [1, 2] {
        let target = &accounts[index + 1];
        run_as(
            index,
            &format!("forward --to {target} --share-basis-points 5000"),
        );
    }
    run_as(3, "close --yes");
    write_payouts(&directory.join("a.csv"), "invoice", &accounts[1..3], 1500);
    run_as(0, "pay --batch a.csv");
    let middle_time_ms = get_unix_time_ms();
    let too_much = format!(
        "pay --from chain/accounts/4.key --to {} --amount {}",
        accounts[0],
        u64::MAX / 2
    );
    devnet.run_failing_client(&too_much, "balance is below the amounts plus the fee");
    run_as(
        4,
        &format!("pay --to {} --amount 80 --reference last", accounts[1]),
    );
    devnet.run_client(&format!(
        "mint --from chain/accounts/issuer.key --to {} --amount 9",
        accounts[4]
    ));
    run_as(4, "collect-fees");
    wait_until("the last forward has bounced", || {
        let statement = read_statement(url, &accounts[2]);
        (statement.iter()).any(|entry| entry["kind"] == "bounce" && entry["reference"] == "last")
    });

    let first_entries = list_entries(&read_pages(url, &json!({"all_accounts": true})));
    let names = first_entries
        .iter()
        .map(|entry| entry["account"].as_str().unwrap());
    let all_accounts = BTreeSet::from_iter(names.chain(accounts.iter().map(String::as_str)));
    let pages = check_feed(url, all_accounts);
    let entries = list_entries(&pages);
    let kinds = BTreeSet::from_iter(entries.iter().map(|entry| entry["kind"].as_str().unwrap()));
    assert!(kinds.is_superset(&["bounce", "credit", "debit", "forward", "mint"].into()));

    assert!((entries.iter()).any(|entry| entry["outcome"] == "insufficient_funds"));

    assert!(pages.len() > 3);
    std::thread::scope(|scope| {
        for (index, page) in pages.iter().enumerate() {
            for (field, first_index) in [("retry_cursor", index), ("next_cursor", index + 1)] {
                let expected = list_entries(&pages[first_index..]);
                let request = json!({"all_accounts": true, "cursor": page[field]});
                scope.spawn(move || assert!(list_entries(&read_pages(url, &request)) == expected));
            }
        }
    });
    // These look up a credit's reference by id, and follow a forward to its source.
    for account in &accounts[1..3] {
        let request = json!({"accounts": [account], "from_time_ms": middle_time_ms});
        let mut expected = select_account(&entries, account);
        expected.retain(|entry| entry["chain_time_ms"].as_u64() >= Some(middle_time_ms));
        assert_eq!(list_entries(&read_pages(url, &request)), expected);
    }

    for (request, expected) in [
        (json!({}), "accounts has 0 addresses"),
        (
            json!({"all_accounts": true, "accounts": accounts}),
            "all_accounts is set",
        ),
        (
            json!({"all_accounts": true, "cursor": "00"}),
            "no feed cursor",
        ),
        (json!({"accounts": ["rub1"]}), "invalid body"),
    ] {
        let (status, mut lines) = post_feed(url, &request);
        let message = lines.next().unwrap()["message"].to_string();
        assert!(status == 400 && message.contains(expected), "{message}");
    }
}

#[test]
fn feed_takes_a_million_accounts() {
    let temporary = tempdir().unwrap();
    let devnet = Devnet::start(temporary.path(), "--shards 2 --validators 1");
    let url = devnet.deployment.get_gateway_url().unwrap();
    let [listed, unlisted] = [1, 2].map(create_address);
    devnet.pay_from_first_account(&unlisted, 500);
    devnet.pay_from_first_account(&listed, 700);
    let create_filler = |index: u32| Address(Hash::of(&index.to_le_bytes()).0);
    let mut addresses = Vec::from_iter((1..1 << 20).map(create_filler).chain([listed]));

    let entries = list_entries(&read_pages(url, &json!({"accounts": addresses})));
    assert_eq!(entries, read_statement(url, &listed.to_string()));
    assert_eq!(entries[0]["amount"], "700");

    let read_first_amount = async |addresses: &[Address]| {
        let messages = addresses.chunks(100_000).map(|chunk| WatchFeedRequest {
            accounts: chunk.iter().flat_map(|address| address.0).collect(),
            ..WatchFeedRequest::default()
        });
        let mut stub = RubiconClient::connect(url.to_owned()).await.unwrap();
        let call = stub.watch_feed(futures::stream::iter(Vec::from_iter(messages)));
        let mut pages = call.await?.into_inner();
        loop {
            if let Some(entry) = pages.message().await?.unwrap().entries.first() {
                return Ok::<_, tonic::Status>(entry.amount);
            }
        }
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    assert_eq!(
        runtime.block_on(read_first_amount(&addresses)).unwrap(),
        700
    );
    addresses.push(unlisted);
    let refusal = runtime.block_on(read_first_amount(&addresses)).unwrap_err();
    assert!(
        refusal.message().contains("has 1048577 addresses"),
        "{refusal}"
    );
}

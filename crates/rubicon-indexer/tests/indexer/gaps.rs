//! Every statement entry outside the reported gaps is listed, in any order of faults.

use std::{path::Path, time::Duration};

use fjall::{Database, KeyspaceCreateOptions};
use futures::future::join_all;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_client::{
    Code,
    proto::{
        GetStatementRequest, LedgerEntry, StatementPage, WatchAccountRequest,
        rubicon_server::Rubicon,
    },
};
use rubicon_indexer::Indexer;
use tempfile::tempdir;
use tonic::Request;

use crate::{
    create_statement_request,
    mock::{MockChain, RunningIndexer, create_transfers, wait_until},
    read_statement, submit_traffic,
    unreachable::{SLOW_EXPORT_DELAY, find_account, wait_for_shard},
};

const ACCOUNT_COUNT: u64 = 8;
const UNUSED_ACCOUNT: u64 = 99;

pub fn list_gaps(page: &StatementPage) -> Vec<(u64, u64)> {
    let gaps = page.gaps.iter();
    gaps.map(|gap| (gap.first_master_height, gap.last_master_height))
        .collect()
}

async fn read_gaps(running: &RunningIndexer, account: u64) -> Vec<(u64, u64)> {
    let request = create_statement_request(account);
    list_gaps(&running.client.get_statement(&request).await.unwrap())
}

async fn stop_indexer(running: RunningIndexer, chain: &MockChain, directory: &Path) {
    drop(running);
    wait_until(|| Indexer::open(directory, chain.chain_info.clone()).ok()).await;
}

/// Runs 1 to 3 ticks with random payments, of which some create a backlog.
fn run_random_ticks(chain: &mut MockChain, random: &mut StdRng) {
    for _ in 0..random.random_range(1..=3) {
        for sender in 0..ACCOUNT_COUNT {
            let recipient = random.random_range(0..ACCOUNT_COUNT);
            chain.submit(sender, create_transfers(&[(recipient, 10 + sender)]));
        }
        if random.random_bool(0.2) {
            let sender = random.random_range(4..ACCOUNT_COUNT);
            (0..3).for_each(|_| drop(chain.submit(sender, create_transfers(&[(3, 1); 255]))));
        }
        chain.run_ticks(1);
    }
}

/// Reads a statement oldest first, and keeps its cursor across faults, as a subscription does.
struct Subscriber {
    request: GetStatementRequest,
    entries: Vec<LedgerEntry>,
}

impl Subscriber {
    async fn read_available_entries(&mut self, indexer: &Indexer) {
        loop {
            let request = Request::new(self.request.clone());
            let page = match indexer.get_statement(request).await {
                Err(status) if status.code() == Code::Unavailable => return,
                result => result.unwrap().into_inner(),
            };
            self.entries.extend(page.entries);
            self.request.cursor = page.next_cursor;
            if !page.has_more {
                return;
            }
        }
    }
}

/// Returns the number of gaps that the faults of `seed` caused.
async fn check_random_faults(seed: u64) -> usize {
    let mut random = StdRng::seed_from_u64(seed);
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let mut subscribers = Vec::from_iter((0..ACCOUNT_COUNT).map(|account| Subscriber {
        request: create_statement_request(account),
        entries: Vec::new(),
    }));
    submit_traffic(&mut chain);
    let mut running = RunningIndexer::start(&chain, directory.path()).await;
    for _ in 0..4 {
        let faulty_shard = random.random_range(0..2);
        {
            let mut history = chain.history.lock().unwrap();
            history.unreachable_shard = random.random_bool(0.7).then_some(faulty_shard);
            let delays: [fn(u32, bool) -> Duration; 2] = [
                |shard, _| SLOW_EXPORT_DELAY * (1 - shard),
                |shard, _| SLOW_EXPORT_DELAY * shard,
            ];
            history.get_export_delay =
                (random.random_bool(0.4)).then_some(delays[faulty_shard as usize]);
        }
        run_random_ticks(&mut chain, &mut random);
        if random.random_bool(0.4) {
            stop_indexer(running, &chain, directory.path()).await;
            run_random_ticks(&mut chain, &mut random);
            running = RunningIndexer::start_unsynced(&chain, directory.path()).await;
        }
        wait_for_shard(&running, &chain, 1 - faulty_shard).await;
        for subscriber in &mut subscribers {
            subscriber.read_available_entries(&running.indexer).await;
        }
        if random.random_bool(0.7) {
            let pruned_height = chain.get_height().saturating_sub(random.random_range(0..3));
            chain.history.lock().unwrap().pruned_height = pruned_height;
        }
    }
    {
        let mut history = chain.history.lock().unwrap();
        (history.unreachable_shard, history.get_export_delay) = (None, None);
    }
    chain.run_ticks(5);
    running.wait_until_synced(&chain).await;

    chain.history.lock().unwrap().pruned_height = 0;
    let complete_directory = tempdir().unwrap();
    let complete = RunningIndexer::start(&chain, complete_directory.path()).await;
    let gaps = read_gaps(&running, UNUSED_ACCOUNT).await;
    for (account, mut subscriber) in (0..).zip(subscribers) {
        subscriber.read_available_entries(&running.indexer).await;
        let all_entries = read_statement(&complete.client, account, 1000, false).await;
        let mut statement = read_statement(&running.client, account, 1000, true).await;
        statement.reverse();
        for (kind, entries) in [
            ("statement", statement),
            ("subscription", subscriber.entries),
        ] {
            let context = format!("seed {seed}, {kind} of account {account}, gaps {gaps:?}");
            let mut entries = entries.into_iter().peekable();
            for expected in &all_entries {
                // A credit whose debit is in a gap has no reference.
                let unreferenced = LedgerEntry {
                    reference: Default::default(),
                    ..expected.clone()
                };
                let entry = entries.next_if(|entry| entry == expected || *entry == unreferenced);
                let height = expected.master_height;
                assert!(
                    entry.is_some() || gaps.iter().any(|gap| (gap.0..=gap.1).contains(&height)),
                    "{context}: an entry at master height {height} is missing"
                );
            }
            assert_eq!(entries.next(), None, "{context}");
        }
    }
    gaps.len()
}

#[tokio::test(flavor = "multi_thread")]
async fn statements_equal_a_complete_indexers_outside_the_gaps() {
    let gap_counts = join_all((0..12).map(check_random_faults)).await;
    assert!(gap_counts.iter().any(|&gap_count| gap_count > 1));
}

#[tokio::test]
async fn subscription_reports_a_gap_that_grows() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.run_ticks(3);
    {
        let mut history = chain.history.lock().unwrap();
        (history.pruned_height, history.unreachable_shard) = (1, Some(1));
    }
    let running = RunningIndexer::start_unsynced(&chain, directory.path()).await;
    wait_for_shard(&running, &chain, 0).await;
    let mut pages = running.client.watch_account(WatchAccountRequest {
        address: create_statement_request(find_account(1, 0)).address,
        ..Default::default()
    });
    assert_eq!(list_gaps(&pages.recv().await.unwrap().unwrap()), [(1, 1)]);
    {
        let mut history = chain.history.lock().unwrap();
        (history.pruned_height, history.unreachable_shard) = (2, None);
    }
    let page = tokio::time::timeout(Duration::from_secs(60), pages.recv());
    let page = page.await.expect("no page reports the larger gap");
    assert_eq!(list_gaps(&page.unwrap().unwrap()), [(1, 2)]);
}

/// Version 0.2.0 could store a credit with neither its source block nor a copy of its message.
#[tokio::test]
async fn page_reports_a_gap_for_a_credit_that_it_cannot_list() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let recipient = find_account(0, 1);
    chain.history.lock().unwrap().unreachable_shard = Some(1);
    chain.submit(find_account(0, 0), create_transfers(&[(recipient, 1)]));
    chain.run_ticks(3);
    let running = RunningIndexer::start_unsynced(&chain, directory.path()).await;
    wait_for_shard(&running, &chain, 0).await;
    {
        let mut history = chain.history.lock().unwrap();
        (history.pruned_height, history.unreachable_shard) = (1, None);
    }
    running.wait_until_synced(&chain).await;
    assert_eq!(read_gaps(&running, recipient).await, [(1, 1)]);
    stop_indexer(running, &chain, directory.path()).await;
    {
        let database = Database::builder(directory.path()).open().unwrap();
        let content = database.keyspace("content", KeyspaceCreateOptions::default);
        let content = content.unwrap();
        // The pages of shard 0 at master height 1, which hold the debit.
        for row in content.prefix([0, 0, 0, 0, 0, 0, 0, 1, 0]) {
            content.remove(row.key().unwrap()).unwrap();
        }
    }
    let running = RunningIndexer::start(&chain, directory.path()).await;
    assert_eq!(read_gaps(&running, recipient).await, [(1, 1), (2, 2)]);
}

//! An index of several days, which has a partition for each.

use std::{collections::BTreeSet, fs, path::Path};

use rubicon_client::{
    Code,
    proto::{
        GetStatementRequest, GetTraceRequest, PaymentLocator, PaymentStatus, StatementPage,
        rubicon_server::Rubicon,
    },
};
use rubicon_indexer::Indexer;
use rubicon_ledger::{Action, SignedPayment};
use tempfile::{TempDir, tempdir};
use tonic::{Request, Status};

use crate::{
    chain::{MockChain, create_transfers, get_address},
    cluster::wait_until,
    create_statement_request,
    damage::{DAMAGES, copy_directory, index_chain},
    faults::{read_amounts, recover_onto},
    get_status, get_trace, list_files, list_gaps, read_entries, wait_for_balances,
};

const DAY_MS: u64 = 24 * 3_600_000;
/// Each day has five master blocks.
const PARTITIONS: [&[&str]; 3] = [&["index", "content"], &["5.1"], &["10.2"]];

/// Three days, on which account 1 forwards half to account 2. The last block of the first two days
/// has a debit, whose credit and forward run on the next. Returns those debits.
async fn create_chain() -> (MockChain, Vec<SignedPayment>) {
    let (mut chain, mut payments) = (MockChain::start().await, Vec::new());
    let rule = Action::SetForwarding {
        target: get_address(2),
        share_basis_points: 5000,
    };
    chain.submit_payment(1, rule);
    for amount in [100, 200] {
        chain.run_ticks(4);
        payments.push(chain.submit_payment(0, create_transfers(&[(1, amount)])));
        chain.run_ticks(1);
        chain.time_ms += DAY_MS;
    }
    chain.run_ticks(5);
    (chain, payments)
}

async fn create_index(chain: &MockChain) -> TempDir {
    let directory = tempdir().unwrap();
    index_chain(&chain.cluster, directory.path()).await;
    directory
}

async fn read_page(
    indexer: &Indexer,
    request: GetStatementRequest,
) -> Result<StatementPage, Status> {
    Ok(indexer
        .get_statement(Request::new(request))
        .await?
        .into_inner())
}

/// The statements of the three accounts, and a search by reference, once they are all served with balances.
async fn wait_for_pages(indexer: &Indexer, reference: &[u8]) -> Vec<StatementPage> {
    let search = GetStatementRequest {
        reference: reference.to_vec().into(),
        ..create_statement_request(2)
    };
    wait_until(async || {
        let mut pages = Vec::new();
        for request in (0..3).map(create_statement_request).chain([search.clone()]) {
            match read_page(indexer, request).await {
                Ok(page) if page.closing_balance.is_some() && page.height == 15 => pages.push(page),
                Ok(_) => return None,
                Err(status) if status.code() == Code::Unavailable => return None,
                Err(status) => panic!("{status}"),
            }
        }
        Some(pages)
    })
    .await
}

async fn read_pages(chain: &MockChain, directory: &Path, reference: &[u8]) -> Vec<StatementPage> {
    let running = (chain.cluster)
        .start_indexer(chain.cluster.create_config(directory))
        .await;
    let pages = wait_for_pages(&running.indexer, reference).await;
    running.stop().await;
    pages
}

/// The indexes in [`PARTITIONS`] of those that have not been replaced.
fn list_kept_partitions(directory: &Path) -> BTreeSet<usize> {
    let is_kept = |name: &&str| directory.join("index/0").join(name).exists();
    (0..3)
        .filter(|&index| PARTITIONS[index].iter().all(is_kept))
        .collect()
}

fn delete_partition(directory: &Path, index: usize) {
    for name in PARTITIONS[index] {
        fs::remove_dir_all(directory.join("index/0").join(name)).unwrap();
    }
}

#[tokio::test]
async fn answers_span_partitions() {
    let (chain, payments) = create_chain().await;
    let directory = create_index(&chain).await;
    assert_eq!(list_kept_partitions(directory.path()).len(), 3);
    let config = chain.cluster.create_config(directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    for payment in &payments {
        assert_eq!(get_status(&client, payment).await, PaymentStatus::Settled);
        assert_eq!(
            get_trace(&client, payment.id())
                .await
                .unwrap()
                .entries
                .len(),
            3
        );
    }
    let page = wait_for_balances(&client, 2).await;
    assert_eq!(page.closing_balance, Some(chain.get_balance(2)));
    let found = (page.entries.iter()).map(|entry| (entry.amount, &entry.reference[..]));
    let expected = [50, 100]
        .into_iter()
        .zip(payments.iter().map(SignedPayment::reference));
    assert_eq!(Vec::from_iter(found), Vec::from_iter(expected));

    let mut entries = read_entries(&client, create_statement_request(1)).await;
    assert_eq!(entries.len(), 3);
    for (index, entry) in entries.iter().enumerate() {
        let mut request = create_statement_request(1);
        request.from_time_ms = Some(entry.chain_time_ms);
        assert_eq!(
            read_entries(&client, request.clone()).await,
            entries[index..]
        );
        request.to_time_ms = request.from_time_ms.take();
        assert_eq!(read_entries(&client, request).await, entries[..index]);
    }
    let mut request = create_statement_request(1);
    (request.newest_first, request.limit) = (true, 1);
    entries.reverse();
    assert_eq!(read_entries(&client, request).await, entries);
}

#[tokio::test]
async fn damaged_file_costs_at_most_one_partition() {
    let (chain, payments) = create_chain().await;
    let (original, reference) = (create_index(&chain).await, payments[0].reference());
    let expected = read_pages(&chain, original.path(), reference).await;
    chain.cluster.archive_and_prune().await;
    let mut replaced = BTreeSet::new();
    for (file, damages) in list_files(&original.path().join("index"))
        .iter()
        .zip([&DAMAGES[..2], &DAMAGES[3..]].iter().cycle())
    {
        for (name, damage) in *damages {
            let copy = copy_directory(original.path());
            let path = copy
                .path()
                .join(file.strip_prefix(original.path()).unwrap());
            match damage(fs::read(&path).unwrap()) {
                Some(bytes) => fs::write(path, bytes).unwrap(),
                None => fs::remove_file(path).unwrap(),
            }
            let case = format!("{} {name}", file.display());
            assert_eq!(
                read_pages(&chain, copy.path(), reference).await,
                expected,
                "{case}"
            );
            let kept = list_kept_partitions(copy.path());
            assert!(kept.len() >= 2, "{case}");
            replaced.extend((0..3).filter(|index| !kept.contains(index)));
        }
    }
    assert_eq!(replaced.len(), 3);
}

#[tokio::test]
async fn only_reads_of_a_lost_partition_are_unavailable() {
    let (chain, payments) = create_chain().await;
    let directory = create_index(&chain).await;
    delete_partition(directory.path(), 0);
    let config = chain.cluster.create_config(directory.path());
    let indexer = Indexer::open(config, chain.cluster.create_history()).unwrap();
    let mut request = create_statement_request(1);
    let error = read_page(&indexer, request.clone()).await.unwrap_err();
    assert_eq!(error.code(), Code::Unavailable, "{error}");
    // The debit of this credit is in the lost partition.
    request.from_time_ms = Some(chain.time_ms - 3 * DAY_MS / 2);
    let page = read_page(&indexer, request.clone()).await.unwrap();
    assert_eq!(page.entries[0].payment_id, payments[0].id().0[..]);
    request.from_time_ms = Some(chain.time_ms - DAY_MS / 2);
    let page = read_page(&indexer, request).await.unwrap();
    assert_eq!(
        (page.entries[0].amount, page.entries[0].balance),
        (200, None)
    );

    let [lost, kept] = [0, 1].map(|index| {
        indexer.get_trace(Request::new(GetTraceRequest {
            id: payments[index].id().0.to_vec().into(),
            ..Default::default()
        }))
    });
    assert_eq!(lost.await.unwrap_err().code(), Code::Unavailable);
    assert!(kept.await.unwrap().into_inner().is_complete);
}

#[tokio::test]
async fn adjacent_partitions_are_rebuilt_independently_with_their_references() {
    let (chain, payments) = create_chain().await;
    let (directory, reference) = (create_index(&chain).await, payments[0].reference());
    let expected = read_pages(&chain, directory.path(), reference).await;
    chain.cluster.archive_and_prune().await;
    (0..3).for_each(|index| delete_partition(directory.path(), index));
    assert_eq!(
        read_pages(&chain, directory.path(), reference).await,
        expected
    );
    assert!(directory.path().join("index/0/5.boundary").exists());
}

#[tokio::test]
async fn head_keeps_references_while_the_previous_partition_is_rebuilt() {
    let mut chain = MockChain::start().await;
    let rule = Action::SetForwarding {
        target: get_address(2),
        share_basis_points: 5000,
    };
    chain.submit_payment(1, rule);
    // The rebuild of these blocks outlasts the indexing of the forward.
    chain.run_ticks(500);
    let payment = chain.submit_payment(0, create_transfers(&[(1, 100)]));
    chain.run_ticks(1);
    chain.time_ms += DAY_MS;
    chain.run_ticks(1);
    let directory = create_index(&chain).await;
    delete_partition(directory.path(), 0);
    chain.run_ticks(1);
    let config = chain.cluster.create_config(directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    let request = create_statement_request(2);
    let page = wait_until(async || client.get_statement(&request).await.ok()).await;
    assert_eq!(page.entries[0].reference, payment.reference());
}

#[tokio::test]
async fn blocks_that_only_a_lost_partition_held_become_a_gap() {
    let (chain, payments) = create_chain().await;
    let directory = create_index(&chain).await;
    delete_partition(directory.path(), 1);
    {
        let mut replica = chain.cluster.replica.lock().unwrap();
        for certified in &replica.master_blocks[9].clone().block.headers {
            replica.blocks.remove(&certified.header.hash()).unwrap();
        }
    }
    chain.cluster.archive_and_prune().await;
    let config = chain.cluster.create_config(directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    let page = wait_until(async || {
        (client
            .get_statement(&create_statement_request(0))
            .await
            .ok())
        .filter(|page| page.height == 15)
    })
    .await;
    assert_eq!((page.entries.len(), list_gaps(&page)[0].0), (1, 10));
    assert_eq!(
        get_status(&client, &payments[1]).await,
        PaymentStatus::Pruned
    );
    assert_eq!(list_kept_partitions(directory.path()), [0].into());
}

#[tokio::test]
async fn recovery_keeps_the_partitions_before_its_parent() {
    let (mut chain, mut kept) = (MockChain::start().await, MockChain::start().await);
    kept.time_ms = chain.time_ms;
    for (branch, amounts) in [(&mut chain, [10, 11, 12]), (&mut kept, [10, 21, 22])] {
        for amount in amounts {
            branch.submit_payment(0, create_transfers(&[(1, amount)]));
            branch.run_ticks(5);
            branch.time_ms += DAY_MS;
        }
    }
    let directory = create_index(&chain).await;
    recover_onto(&chain, &kept, Vec::new());
    let config = chain.cluster.create_config(directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    wait_until(async || (read_amounts(&client, &[]).await.ok()? == [10, 21, 22]).then_some(()))
        .await;
    assert_eq!(
        wait_for_balances(&client, 1).await.closing_balance,
        Some(kept.get_balance(1))
    );
    assert!(list_kept_partitions(directory.path()).contains(&0));
    let text = fs::read_to_string(directory.path().join("dropped/epoch-2.jsonl")).unwrap();
    assert_eq!(text.lines().count(), 2);
}

#[tokio::test]
async fn empty_index_builds_the_archived_partitions_beside_the_head() {
    let (chain, payments) = create_chain().await;
    let (in_order, reference) = (create_index(&chain).await, payments[0].reference());
    let expected = read_pages(&chain, in_order.path(), reference).await;
    chain.cluster.archive_and_prune().await;
    let directory = tempdir().unwrap();
    assert_eq!(
        read_pages(&chain, directory.path(), reference).await,
        expected
    );
    // The head took the first attempt number, before the earlier partitions had directories.
    assert!(directory.path().join("index/0/10.1").exists());
    assert!(directory.path().join("index/0/5.boundary").exists());
    assert_eq!(
        read_pages(&chain, directory.path(), reference).await,
        expected
    );
}

#[tokio::test]
async fn settlement_is_proved_across_partitions_that_were_built_in_parallel() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.submit_payment(5, Action::Close);
    // The first 500 of 765 credits bounce on the first day, and the others on the second.
    let payments = [(); 3].map(|()| chain.submit_payment(4, create_transfers(&[(5, 1); 255])));
    chain.run_ticks(2);
    for _ in 0..2 {
        chain.time_ms += DAY_MS;
        chain.run_ticks(4);
    }
    chain.cluster.archive_and_prune().await;
    let config = chain.cluster.create_config(directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    let request = create_statement_request(5);
    let request = GetStatementRequest {
        limit: 1000,
        ..request
    };
    wait_until(async || client.get_statement(&request).await.ok()).await;
    assert!(directory.path().join("index/0/6.1").exists());
    let locator = PaymentLocator::from_payment(&payments[1]);
    let result = client.get_status(&locator).await.unwrap();
    assert_eq!(
        (result.status(), result.bounced_transfers),
        (PaymentStatus::Bounced, Vec::from_iter(0..255))
    );
}

#[tokio::test]
async fn skipped_partition_with_a_lost_block_is_indexed_in_order() {
    let (chain, payments) = create_chain().await;
    {
        let mut replica = chain.cluster.replica.lock().unwrap();
        for certified in &replica.master_blocks[5].clone().block.headers {
            replica.blocks.remove(&certified.header.hash()).unwrap();
        }
    }
    chain.cluster.archive_and_prune().await;
    let directory = tempdir().unwrap();
    let config = chain.cluster.create_config(directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    let request = create_statement_request(1);
    let page = wait_until(async || {
        (client.get_statement(&request).await.ok()).filter(|page| page.height == 15)
    })
    .await;
    let amounts = Vec::from_iter(page.entries.iter().map(|entry| entry.amount));
    assert_eq!((amounts, list_gaps(&page)[0].0), (vec![0, 200], 6));
    assert_eq!(
        get_status(&client, &payments[1]).await,
        PaymentStatus::Settled
    );
}

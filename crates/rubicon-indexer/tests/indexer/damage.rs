//! A database with one damaged file, or without a part of its journal.

use std::{
    fs,
    path::{Path, PathBuf},
};

use fjall::{Database, KeyspaceCreateOptions};
use rubicon_client::proto::{
    GetStatusRequest, GetTraceRequest, PaymentLocator, PaymentStatus, rubicon_server::Rubicon,
};
use rubicon_indexer::{Indexer, IndexerError};
use rubicon_types::SignedPayment;
use tempfile::{TempDir, tempdir};
use tonic::Request;

use crate::{
    create_statement_request,
    mock::{MockChain, RunningIndexer, create_transfers, wait_until},
    submit_traffic,
};

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| match path.is_dir() {
            true => list_files(&path),
            false => vec![path],
        })
        .collect()
}

fn copy_database(original: &Path) -> TempDir {
    let copy = tempdir().unwrap();
    for file in list_files(original) {
        let path = copy.path().join(file.strip_prefix(original).unwrap());
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::copy(file, path).unwrap();
    }
    copy
}

/// Indexes all of `chain`, and waits until the database is closed.
async fn index_chain(chain: &MockChain, directory: &Path) {
    drop(RunningIndexer::start(chain, directory).await);
    wait_until(|| Indexer::open(directory, chain.chain_info.clone()).ok()).await;
}

fn has_rebuild_advice(error: &IndexerError) -> bool {
    error.to_string().contains("move the directory `history`")
}

type Damage = fn(Vec<u8>) -> Option<Vec<u8>>;

const DAMAGES: [(&str, Damage); 5] = [
    ("deleted", |_| None),
    ("emptied", |_| Some(Vec::new())),
    ("halved", |bytes| Some(bytes[..bytes.len() / 2].to_vec())),
    ("inverted", |bytes| {
        Some(bytes.iter().map(|byte| !byte).collect())
    }),
    ("changed in the middle", |mut bytes| {
        let index = bytes.len() / 2;
        *bytes.get_mut(index)? ^= 0x55;
        Some(bytes)
    }),
];

#[tokio::test]
async fn damaged_database_answers_correctly_or_says_how_to_rebuild_it() {
    let (mut chain, original) = (MockChain::start().await, tempdir().unwrap());
    let payment = submit_traffic(&mut chain);
    chain.run_ticks(5);
    index_chain(&chain, original.path()).await;
    let files = list_files(original.path());
    let mut error_count = 0;
    for (damaged_file, (name, damage)) in files
        .iter()
        .flat_map(|file| DAMAGES.map(|damage| (file, damage)))
    {
        let copy = copy_database(original.path());
        let path = (copy.path()).join(damaged_file.strip_prefix(original.path()).unwrap());
        match damage(fs::read(&path).unwrap()) {
            Some(bytes) => fs::write(path, bytes).unwrap(),
            None => fs::remove_file(path).unwrap(),
        }
        let case = format!("{} {name}", damaged_file.display());
        match Indexer::open(copy.path(), chain.chain_info.clone()) {
            Ok(indexer) if indexer.get_master_height() == 0 => {}
            Ok(indexer) => {
                let request = GetTraceRequest {
                    id: payment.id().0.to_vec().into(),
                    ..Default::default()
                };
                let trace = indexer.get_trace(Request::new(request)).await;
                assert_eq!(trace.expect(&case).into_inner().entries.len(), 6, "{case}");
            }
            Err(error) => {
                assert!(has_rebuild_advice(&error), "{case}: {error}");
                error_count += 1;
            }
        }
    }
    assert!(error_count > 0);
}

const KEYSPACES: [&str; 5] = ["summary", "blocks", "content", "payments", "slots"];

/// Writes the memtables of the keyspaces `names` to tables, as fjall does for each on its own.
fn flush_keyspaces(directory: &Path, names: &[&str]) {
    let database = Database::builder(directory).open().unwrap();
    for name in names {
        let keyspace = database.keyspace(name, KeyspaceCreateOptions::default);
        keyspace.unwrap().flush(true).unwrap();
    }
}

/// Describes a false answer about `payment`, the only one of account 0. An error is no answer.
async fn find_false_answer(indexer: &Indexer, payment: &SignedPayment) -> Option<String> {
    let request = GetStatusRequest {
        locator: Some(PaymentLocator::from_payment(payment)),
        from_indexer: true,
        include_evidence: false,
    };
    if let Ok(result) = indexer.get_status(Request::new(request)).await
        && let status @ (PaymentStatus::Expired | PaymentStatus::Superseded) =
            result.get_ref().status()
    {
        return Some(format!("an executed payment is {status:?}"));
    }
    let page = indexer.get_statement(Request::new(create_statement_request(0)));
    let page = page.await.ok()?.into_inner();
    (page.height > 2 && page.entries.is_empty()).then(|| "a statement lacks an entry".to_owned())
}

#[tokio::test]
async fn lost_part_of_the_journal_never_causes_a_false_answer() {
    let (mut chain, original) = (MockChain::start().await, tempdir().unwrap());
    let read_journal = || fs::read(original.path().join("0.jnl")).unwrap();
    chain.run_ticks(1);
    index_chain(&chain, original.path()).await;
    let start = read_journal().len();
    let payment = chain.submit(0, create_transfers(&[(1, 5)]));
    chain.run_ticks(2);
    index_chain(&chain, original.path()).await;
    let end = read_journal().len();
    chain.run_ticks(4);
    index_chain(&chain, original.path()).await;
    let journal = read_journal();

    // Each loss includes the payment's commit. The first two stand for a sealed journal file.
    let losses = [
        ("start", journal[end..].to_vec()),
        ("middle", [&journal[..start], &journal[end..]].concat()),
        ("end", journal[..start].to_vec()),
    ];
    let mut false_answers = Vec::new();
    for unflushed in KEYSPACES.map(Some).into_iter().chain([None]) {
        let flushed = match unflushed {
            Some(unflushed) => {
                Vec::from_iter(KEYSPACES.into_iter().filter(|&name| name != unflushed))
            }
            None => Vec::new(),
        };
        for (part, remainder) in &losses {
            let copy = copy_database(original.path());
            flush_keyspaces(copy.path(), &flushed);
            let open = || Indexer::open(copy.path(), chain.chain_info.clone());
            assert_eq!(open().unwrap().get_master_height(), chain.get_height());
            fs::write(copy.path().join("0.jnl"), remainder).unwrap();
            // A refusal must outlast a restart.
            for _ in 0..2 {
                match open() {
                    Ok(indexer) => false_answers.extend(
                        (find_false_answer(&indexer, &payment).await)
                            .map(|answer| format!("{part} lost, {flushed:?} flushed: {answer}")),
                    ),
                    Err(error) => assert!(has_rebuild_advice(&error), "{error}"),
                }
            }
        }
    }
    assert!(false_answers.is_empty(), "{false_answers:#?}");
}

#[tokio::test]
async fn database_without_row_counts_opens_and_continues() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    submit_traffic(&mut chain);
    index_chain(&chain, directory.path()).await;
    let open_summary = || {
        let database = Database::builder(directory.path()).open().unwrap();
        let summary = database.keyspace("summary", KeyspaceCreateOptions::default);
        (database, summary.unwrap())
    };
    let outdated_counts = open_summary().1.get("row_counts").unwrap().unwrap();
    // Version 0.2.0 writes no counts, and leaves those of a newer version as they are.
    for counts in [None, Some(outdated_counts)] {
        chain.run_ticks(2);
        index_chain(&chain, directory.path()).await;
        let (database, summary) = open_summary();
        match counts {
            Some(counts) => summary.insert("row_counts", counts).unwrap(),
            None => summary.remove("row_counts").unwrap(),
        }
        drop((summary, database));
        chain.run_ticks(1);
        index_chain(&chain, directory.path()).await;
    }
}

#[tokio::test]
async fn locked_database_is_not_reported_as_damaged() {
    let (chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let open = || Indexer::open(directory.path(), chain.chain_info.clone());
    let _first = open().unwrap();
    assert!(matches!(open(), Err(IndexerError::Locked)));
}

//! A database after a power loss, or with one damaged file.

use std::{fs, path::Path};

use rubicon_client::proto::{GetTraceRequest, rubicon_server::Rubicon};
use rubicon_indexer::{Indexer, IndexerError};
use rubicon_ledger::SignedPayment;
use rubicon_types::Genesis;
use tempfile::{TempDir, tempdir};
use tonic::{Code, Request};

use crate::{
    chain::MockChain,
    cluster::{Cluster, wait_until},
    list_files,
};

type Damage = fn(Vec<u8>) -> Option<Vec<u8>>;

pub const DAMAGES: [(&str, Damage); 5] = [
    ("deleted", |_| None),
    ("emptied", |_| Some(Vec::new())),
    ("halved", |bytes| Some(bytes[..bytes.len() / 2].to_vec())),
    ("first page zeroed", |mut bytes| {
        bytes.iter_mut().take(4096).for_each(|byte| *byte = 0);
        Some(bytes)
    }),
    ("one bit flipped", |mut bytes| {
        let index = bytes.len() / 2;
        *bytes.get_mut(index)? ^= 1;
        Some(bytes)
    }),
];

/// Copies the files of `source` that `target` lacks, each changed by `damage`.
fn copy_files(source: &Path, target: &Path, damage: Damage) {
    for file in list_files(source) {
        let path = target.join(file.strip_prefix(source).unwrap());
        if !path.exists()
            && let Some(bytes) = damage(fs::read(file).unwrap())
        {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }
}

pub fn copy_directory(source: &Path) -> TempDir {
    let copy = tempdir().unwrap();
    copy_files(source, copy.path(), Some);
    copy
}

pub async fn index_chain(cluster: &Cluster, directory: &Path) {
    cluster
        .start_indexer(cluster.create_config(directory))
        .await
        .stop()
        .await;
}

/// Requires that the indexer in `directory` comes to serve the whole trace of `payment`.
async fn check_recovery(cluster: &Cluster, directory: &Path, payment: &SignedPayment, case: &str) {
    let running = cluster
        .start_indexer(cluster.create_config(directory))
        .await;
    let request = GetTraceRequest {
        id: payment.id().0.to_vec().into(),
        ..Default::default()
    };
    let trace = wait_until(async || {
        match running
            .indexer
            .get_trace(Request::new(request.clone()))
            .await
        {
            Ok(trace) => Some(trace.into_inner()).filter(|trace| trace.is_complete),
            // The mock chain is ahead of the wall clock, so a rebuilding indexer does not count as lagging.
            Err(status) if matches!(status.code(), Code::Unavailable | Code::NotFound) => None,
            Err(status) => panic!("{case}: {status}"),
        }
    });
    assert_eq!(trace.await.entries.len(), 6, "{case}");
    // Stopping writes a checkpoint, which no leftover file may obstruct.
    running.stop().await;
}

#[tokio::test]
async fn damaged_database_is_rebuilt_without_an_operator() {
    let (mut chain, original) = (MockChain::start().await, tempdir().unwrap());
    let payment = chain.submit_traffic();
    chain.run_ticks(5);
    index_chain(&chain.cluster, original.path()).await;
    chain.cluster.archive_and_prune().await;
    for file in list_files(original.path()) {
        for (name, damage) in DAMAGES {
            let copy = copy_directory(original.path());
            let path = copy
                .path()
                .join(file.strip_prefix(original.path()).unwrap());
            match damage(fs::read(&path).unwrap()) {
                Some(bytes) => fs::write(path, bytes).unwrap(),
                None => fs::remove_file(path).unwrap(),
            }
            check_recovery(
                &chain.cluster,
                copy.path(),
                &payment,
                &format!("{} {name}", file.display()),
            )
            .await;
        }
    }
}

#[tokio::test]
async fn power_loss_during_a_checkpoint_leaves_the_previous_one() {
    let (mut chain, before) = (MockChain::start().await, tempdir().unwrap());
    let payment = chain.submit_traffic();
    chain.run_ticks(1);
    index_chain(&chain.cluster, before.path()).await;
    chain.run_ticks(4);
    let (cluster, after) = (&chain.cluster, copy_directory(before.path()));
    index_chain(cluster, after.path()).await;
    // The power fails during the flush of `content`, or after it during that of `index`.
    for is_content_flushed in [false, true] {
        for (name, damage) in DAMAGES {
            let (torn, content) = (tempdir().unwrap(), "index/0/content");
            if is_content_flushed {
                copy_files(
                    &after.path().join(content),
                    &torn.path().join(content),
                    Some,
                );
            }
            copy_files(before.path(), torn.path(), Some);
            copy_files(after.path(), torn.path(), damage);
            let indexer =
                Indexer::open(cluster.create_config(torn.path()), cluster.create_history());
            assert_eq!(indexer.unwrap().get_master_height(), 2, "{name}");
            check_recovery(cluster, torn.path(), &payment, name).await;
        }
    }
}

#[tokio::test]
async fn locked_directory_and_that_of_another_chain_are_refused() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.run_ticks(1);
    let open = |cluster: &Cluster| {
        Indexer::open(
            cluster.create_config(directory.path()),
            cluster.create_history(),
        )
    };
    index_chain(&chain.cluster, directory.path()).await;
    let genesis = Genesis {
        name: "other".to_owned(),
        ..Genesis::clone(&chain.cluster.genesis)
    };
    let other = Cluster::start(genesis, std::sync::Arc::new(|_| None)).await;
    assert!(matches!(open(&other), Err(IndexerError::WrongChain { .. })));
    let _first = open(&chain.cluster).unwrap();
    assert!(matches!(open(&chain.cluster), Err(IndexerError::Locked)));
}

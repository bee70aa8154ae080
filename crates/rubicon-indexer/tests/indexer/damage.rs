//! A database with one damaged file.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rubicon_client::proto::{GetTraceRequest, rubicon_server::Rubicon};
use rubicon_indexer::{Indexer, IndexerError};
use tempfile::tempdir;
use tonic::Request;

use crate::{
    mock::{MockChain, RunningIndexer, wait_until},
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
    drop(RunningIndexer::start(&chain, original.path()).await);
    wait_until(|| Indexer::open(original.path(), chain.chain_info.clone()).ok()).await;
    let files = list_files(original.path());
    let mut error_count = 0;
    for (damaged_file, (name, damage)) in files
        .iter()
        .flat_map(|file| DAMAGES.map(|damage| (file, damage)))
    {
        let copy = tempdir().unwrap();
        for file in &files {
            let path = copy
                .path()
                .join(file.strip_prefix(original.path()).unwrap());
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            let mut bytes = Some(fs::read(file).unwrap());
            if file == damaged_file {
                bytes = bytes.and_then(damage);
            }
            bytes
                .into_iter()
                .for_each(|bytes| fs::write(&path, bytes).unwrap());
        }
        let case = format!("{} {name}", damaged_file.display());
        match Indexer::open(copy.path(), chain.chain_info.clone()) {
            Ok(indexer) if indexer.get_master_height() == 0 => {}
            Ok(indexer) => {
                let request = GetTraceRequest {
                    id: payment.id().0.to_vec().into(),
                };
                let trace = indexer.get_trace(Request::new(request)).await;
                assert_eq!(trace.expect(&case).into_inner().entries.len(), 6, "{case}");
            }
            Err(error) => {
                assert!(
                    error.to_string().contains("move the directory `history`"),
                    "{case}: {error}"
                );
                error_count += 1;
            }
        }
    }
    assert!(error_count > 0);
}

#[tokio::test]
async fn locked_database_is_not_reported_as_damaged() {
    let (chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let open = || Indexer::open(directory.path(), chain.chain_info.clone());
    let _first = open().unwrap();
    assert!(matches!(open(), Err(IndexerError::Locked)));
}

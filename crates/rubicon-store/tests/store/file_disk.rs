//! The store on real files.

use std::sync::Arc;

use bytes::Bytes;
use rubicon_runtime::Runtime;
use rubicon_store::{FileDisk, Store, StoreConfig, StoreError};

use crate::fixture::*;

#[test]
fn directory_has_one_writer_at_a_time() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node/store");
    let disk = FileDisk::open(&path).unwrap();
    assert!(matches!(
        FileDisk::open(&path),
        Err(StoreError::Locked { .. })
    ));
    FileDisk::open_read_only(&path).unwrap();
    drop(disk);
    FileDisk::open(&path).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn records_and_snapshots_are_visible_to_a_reader_and_after_reopening() {
    let (directory, runtime) = (tempfile::tempdir().unwrap(), Runtime::for_tokio(1));
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let config = StoreConfig {
        budget_bytes: BUDGET_BYTES,
        ..StoreConfig::default()
    };
    let (store, _) = Store::open(runtime.clone(), disk.clone(), CHAIN_ID, config.clone()).unwrap();
    // Larger than a segment, the write buffer and a snapshot chunk.
    let large_payload: Bytes = (0..1_500_000u32).map(|index| (index % 251) as u8).collect();
    let mut expected = vec![(
        create_key(0),
        store.append(create_key(0), large_payload.clone()),
    )];
    expected.extend(commit_records(&store, 1..12).await);
    let snapshot = large_payload.clone();
    store
        .write_snapshot(3, 9, move |writer| writer.write_all(&snapshot))
        .await
        .unwrap();

    let read_only_disk = Arc::new(FileDisk::open_read_only(directory.path()).unwrap());
    let read_only = Store::open_read_only(read_only_disk, CHAIN_ID).unwrap();
    append_record(&read_only.0, 99);
    assert!(matches!(
        read_only.0.sync().await,
        Err(StoreError::NotWritable)
    ));
    store.close().await.unwrap();
    let discarded = store.append(create_key(99), Bytes::new());
    assert!(matches!(
        store.read(discarded).await,
        Err(StoreError::NotWritable)
    ));
    for (store, records) in [
        read_only,
        Store::open(runtime, disk, CHAIN_ID, config).unwrap(),
    ] {
        assert_eq!(records, expected);
        assert_eq!(store.read(records[0].1).await.unwrap(), large_payload);
        assert_readable(&store, &records[1..]).await;
        assert_eq!(store.read_snapshot(3, 9).await.unwrap(), large_payload);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn file_that_cannot_be_opened_fails_the_store() {
    for prefix in ["snapshot.v5.", "log.v5."] {
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
        let (runtime, config) = (Runtime::for_tokio(1), StoreConfig::default());
        let (store, _) = Store::open(runtime, disk.clone(), CHAIN_ID, config).unwrap();
        let location = commit_records(&store, 0..1).await[0].1;
        write_snapshot(&store, 1).await.unwrap();
        let names = rubicon_store::Disk::list_files(&*disk).unwrap();
        let name = names.iter().find(|name| name.starts_with(prefix)).unwrap();
        // A link to itself gives `ELOOP`, even to root.
        let path = directory.path().join(name);
        std::fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(name, &path).unwrap();
        let results = [store.read_snapshot(3, 1).await, store.read(location).await];
        assert!(
            results
                .iter()
                .any(|result| matches!(result, Err(StoreError::Io { .. })))
        );
        assert!(store.delete_snapshot(3, 1).await.is_err(), "{name}");
        assert!(store.watch_failure().borrow().is_some(), "{name}");
    }
}

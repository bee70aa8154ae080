//! Appends, syncs, reads and failures.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use rubicon_store::{Disk, Location, MemoryDisk, RecordKey, Store, StoreConfig, StoreError};
use rubicon_types::Hash;

use crate::fixture::*;

#[test]
fn records_are_readable_before_and_after_they_are_written() {
    run_simulated(1, async |runtime| {
        let (store, _) = open_store(&runtime, &MemoryDisk::new(1)).unwrap();
        let records: Records = (0..40)
            .map(|height| (create_key(height), append_record(&store, height)))
            .collect();
        assert!(records.is_sorted_by(|left, right| left.1 < right.1));
        assert!(store.pending_bytes() > 0 && store.current_segment() > 2);
        assert_readable(&store, &records).await;
        store.close().await.unwrap();
        assert_eq!(store.pending_bytes(), 0);
        assert_readable(&store, &records).await;
        let invalid = Location {
            length_bytes: u32::MAX,
            ..records[0].1
        };
        assert!(matches!(
            store.read(invalid).await,
            Err(StoreError::Damaged { .. })
        ));
    });
}

#[test]
fn concurrent_syncs_share_one_flush_and_an_idle_sync_needs_none() {
    run_simulated(2, async |runtime| {
        let disk = MemoryDisk::new(2);
        let (store, _) = open_store(&runtime, &disk).unwrap();
        let initial_count = disk.get_operation_count();
        let commit = |height| {
            append_record(&store, height);
            store.sync()
        };
        try_join_all((0..5).map(commit).collect::<Vec<_>>())
            .await
            .unwrap();
        runtime.sleep(Duration::from_millis(100)).await;
        store.sync().await.unwrap();
        // A write and a sync each of the records and of `synced_length`, and a write of the sync marker.
        assert_eq!(disk.get_operation_count() - initial_count, 5);
    });
}

#[test]
fn appends_without_a_sync_share_one_write_per_interval() {
    run_simulated(2, async |runtime| {
        let disk = MemoryDisk::new(2);
        let (store, _) = open_store(&runtime, &disk).unwrap();
        let initial_count = disk.get_operation_count();
        for height in 0..8 {
            store.append(create_key(height), "record".into());
            runtime.sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(disk.get_operation_count() - initial_count, 1);
        runtime.sleep(Duration::from_millis(3)).await;
        assert_eq!(disk.get_operation_count() - initial_count, 2);
        assert_eq!(store.pending_bytes(), 0);
    });
}

#[test]
fn sync_does_not_cover_a_record_appended_during_it() {
    run_simulated(3, async |runtime| {
        let disk = MemoryDisk::new(3);
        disk.set_sync_delay(Duration::from_millis(100)..=Duration::from_millis(100));
        let (store, _) = open_store(&runtime, &disk).unwrap();
        let start_ms = runtime.now_ms();
        append_record(&store, 1);
        let first_sync = store.sync();
        runtime.sleep(Duration::from_millis(50)).await;
        append_record(&store, 2);
        let second_sync = store.sync();
        first_sync.await.unwrap();
        assert!((100..200).contains(&(runtime.now_ms() - start_ms)));
        second_sync.await.unwrap();
        assert!(runtime.now_ms() - start_ms >= 200);
    });
}

#[test]
fn full_disk_fails_all_later_syncs() {
    run_simulated(4, async |runtime| {
        let (disk, expected) = create_log(&runtime, 3).await;
        let (store, _) = open_store(&runtime, &disk).unwrap();
        disk.set_capacity_bytes(Some(disk.get_used_bytes()));
        append_record(&store, 3);
        let error = store.sync().await.unwrap_err();
        assert!(error.to_string().contains("no storage space"), "{error}");
        disk.set_capacity_bytes(None);
        append_record(&store, 4);
        assert!(store.sync().await.is_err() && write_snapshot(&store, 1).await.is_err());
        assert!(matches!(
            *store.watch_failure().borrow(),
            Some(StoreError::Io { .. })
        ));
        assert_readable(&store, &expected).await;
        assert_eq!(open_store(&runtime, &disk).unwrap().1, expected);
    });
}

#[test]
fn reserved_kind_and_unbounded_backlog_fail_the_store() {
    run_simulated(5, async |runtime| {
        let (store, _) = open_store(&runtime, &MemoryDisk::new(5)).unwrap();
        store.append(
            RecordKey {
                kind: 255,
                ..create_key(1)
            },
            create_payload(1),
        );
        assert!(matches!(
            store.sync().await,
            Err(StoreError::InvalidRecord { kind: 255, .. })
        ));

        let config = StoreConfig {
            max_pending_bytes: 2000,
            ..StoreConfig::default()
        };
        let (store, _) =
            Store::open(runtime, Arc::new(MemoryDisk::new(5)), CHAIN_ID, config).unwrap();
        (0..100).for_each(|height| _ = append_record(&store, height));
        assert!(store.pending_bytes() < 3000);
        assert!(matches!(
            store.sync().await,
            Err(StoreError::Overloaded { .. })
        ));
    });
}

#[test]
fn another_chain_or_version_is_refused_without_changing_any_file() {
    run_simulated(6, async |runtime| {
        for record_count in [0, 30] {
            let (disk, _) = create_log(&runtime, record_count).await;
            disk.crash();
            let read_files = || {
                let names = disk.list_files().unwrap().into_iter();
                Vec::from_iter(names.map(|name| (read_file(&disk, &name), name)))
            };
            let (files, operation_count) = (read_files(), disk.get_operation_count());
            let result = Store::open(
                runtime.clone(),
                Arc::new(disk.clone()),
                Hash([8; 32]),
                StoreConfig::default(),
            );
            assert!(matches!(
                result,
                Err(StoreError::WrongChain {
                    actual: CHAIN_ID,
                    ..
                })
            ));
            // The only operation is the sync that precedes the scan.
            assert_eq!(disk.get_operation_count(), operation_count + 1);
            assert_eq!(read_files(), files);

            disk.create_file("log.v2.000000000099.0000000000000000")
                .unwrap();
            assert!(matches!(
                open_store(&runtime, &disk),
                Err(StoreError::UnsupportedVersion { .. })
            ));
        }
    });
}

#[test]
fn fork_is_independent_of_its_origin() {
    run_simulated(7, async |runtime| {
        let (disk, expected) = create_log(&runtime, 5).await;
        let fork = disk.fork();
        commit_records(&open_store(&runtime, &disk).unwrap().0, 5..30).await;
        fork.crash();
        assert_eq!(open_store(&runtime, &fork).unwrap().1, expected);
    });
}

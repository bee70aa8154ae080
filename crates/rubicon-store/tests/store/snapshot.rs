//! Snapshots.

use std::io;

use rubicon_store::{Disk, MemoryDisk, StoreError};

use crate::fixture::*;

#[test]
fn snapshots_are_listed_read_and_deleted() {
    run_simulated(1, async |runtime| {
        let (store, _) = open_store(&runtime, &MemoryDisk::new(1)).unwrap();
        for height in [20, 0, 1] {
            write_snapshot(&store, height).await.unwrap();
        }
        assert_eq!(
            (store.list_snapshots(3), store.list_snapshots(4)),
            (vec![0, 1, 20], vec![])
        );
        assert_eq!(store.read_snapshot(3, 1).await.unwrap(), create_payload(1));
        store.delete_snapshot(3, 1).await.unwrap();
        store.delete_snapshot(3, 1).await.unwrap();
        assert_eq!(store.list_snapshots(3), [0, 20]);
        assert!(matches!(
            store.read_snapshot(3, 1).await,
            Err(StoreError::SnapshotNotFound { .. })
        ));
    });
}

#[test]
fn flipped_truncated_or_renamed_snapshot_is_refused() {
    run_simulated(2, async |runtime| {
        let disk = MemoryDisk::new(2);
        let (store, _) = open_store(&runtime, &disk).unwrap();
        let name = "snapshot.v5.003.000000000001";
        let is_damaged = async |height| {
            matches!(
                store.read_snapshot(3, height).await,
                Err(StoreError::SnapshotDamaged { .. })
            )
        };
        for offset in 0..create_payload(1).len() as u64 + 8 {
            write_snapshot(&store, 1).await.unwrap();
            flip_bit(&disk, name, offset);
            assert!(is_damaged(1).await);
            write_snapshot(&store, 1).await.unwrap();
            disk.open_file(name).unwrap().truncate(offset).unwrap();
            assert!(is_damaged(1).await);
        }
        write_snapshot(&store, 1).await.unwrap();
        disk.rename_file(name, "snapshot.v5.003.000000000002")
            .unwrap();
        assert!(is_damaged(2).await);
        store.sync().await.unwrap();
    });
}

#[test]
fn only_a_disk_error_in_a_snapshot_fails_the_store() {
    run_simulated(3, async |runtime| {
        let disk = MemoryDisk::new(3);
        let (store, _) = open_store(&runtime, &disk).unwrap();
        assert!(
            store
                .write_snapshot(3, 1, |_| Err(io::Error::other("encoder failed")))
                .await
                .is_err()
        );
        store.sync().await.unwrap();
        disk.set_capacity_bytes(Some(disk.get_used_bytes()));
        assert!(write_snapshot(&store, 1).await.is_err());
        assert!(store.sync().await.is_err());
        disk.set_capacity_bytes(None);
        assert!(
            open_store(&runtime, &disk)
                .unwrap()
                .0
                .list_snapshots(3)
                .is_empty()
        );
        let names = disk.list_files().unwrap();
        assert!(!names.iter().any(|name| name.starts_with("snapshot")));
    });
}

#[test]
fn snapshot_that_fills_the_disk_frees_its_space() {
    run_simulated(1, async |runtime| {
        let (disk, _) = create_log(&runtime, 1).await;
        let (store, _) = open_store(&runtime, &disk).unwrap();
        let used_bytes = disk.get_used_bytes();
        disk.set_capacity_bytes(Some(1 << 20));
        let result = store.write_snapshot(3, 1, |writer| {
            (0..2048).try_for_each(|_| writer.write_all(&[0; 1024]))
        });
        result.await.unwrap_err();
        assert_eq!(disk.get_used_bytes(), used_bytes);
    });
}

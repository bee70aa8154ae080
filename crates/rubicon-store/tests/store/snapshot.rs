//! Snapshots and change files.

use std::io::{self, Read};

use rubicon_store::{ChangeFileId, Disk, MemoryDisk, StoreError};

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
            Err(StoreError::FileNotFound { .. })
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
                Err(StoreError::FileDamaged { .. })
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

#[test]
fn streamed_snapshot_is_verified_only_if_it_was_read_whole_and_intact() {
    run_simulated(1, async |runtime| {
        let disk = MemoryDisk::new(1);
        let (store, _) = open_store(&runtime, &disk).unwrap();
        write_snapshot(&store, 1).await.unwrap();
        let read_prefix = async |length: usize| {
            let (mut reader, mut bytes) = (store.open_snapshot(3, 1).await?, vec![0; length]);
            (bytes.chunks_mut(50)).for_each(|piece| reader.read_exact(piece).unwrap());
            reader.verify_checksum().map(|()| bytes)
        };
        let length = create_payload(1).len();
        assert_eq!(read_prefix(length).await.unwrap(), create_payload(1));
        read_prefix(length - 1).await.unwrap_err();
        flip_bit(&disk, "snapshot.v5.003.000000000001", 7);
        read_prefix(length).await.unwrap_err();
    });
}

#[test]
fn change_files_survive_a_crash_and_are_bound_to_their_heights() {
    run_simulated(1, async |runtime| {
        let disk = MemoryDisk::new(1);
        let (store, _) = open_store(&runtime, &disk).unwrap();
        let create_id = |shard, first_height, last_height| ChangeFileId {
            shard,
            first_height,
            last_height,
        };
        let ids = [create_id(3, 2, 9), create_id(3, 10, 11), create_id(4, 1, 1)];
        for id in ids.into_iter().rev() {
            let payload = create_payload(id.last_height).to_vec();
            store.write_change_file(id, payload).await.unwrap();
        }
        disk.crash();
        let name = "changes.v5.004.000000000001.00000000000";
        (disk.rename_file(&format!("{name}1"), &format!("{name}2"))).unwrap();
        let (store, _) = open_store(&runtime, &disk).unwrap();
        assert_eq!(store.list_change_files(3), ids[..2]);
        assert_eq!(
            store.read_change_file(ids[0]).await.unwrap(),
            create_payload(9)
        );
        let result = store.read_change_file(create_id(4, 1, 2)).await;
        assert!(matches!(result, Err(StoreError::FileDamaged { .. })));

        write_snapshot(&store, 1).await.unwrap();
        let addresses = store.open_address_file(3);
        addresses.write_range(0, &[Default::default()]).unwrap();
        addresses.sync().unwrap();
        store.delete_shard_files(3).await.unwrap();
        let mut names = disk.list_files().unwrap();
        names.retain(|name| name.contains(".v5.003"));
        assert_eq!((names, store.list_change_files(4).len()), (vec![], 1));
    });
}

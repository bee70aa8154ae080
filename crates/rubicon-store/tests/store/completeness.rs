//! Recognizing empty, restored and damaged directories, and data that a failed sync did not write.

use std::{path::Path, process::Command, sync::Arc, time::Duration};

use rubicon_runtime::Runtime;
use rubicon_store::{Confirmation, Disk, FileDisk, MemoryDisk, Store, StoreConfig, confirm_start};

use crate::fixture::*;

/// Opens the store, marks it complete, and returns whether it was incomplete.
async fn take_incompleteness(runtime: &Runtime, disk: impl Disk) -> bool {
    let config = StoreConfig::default();
    let (store, _) = Store::open(runtime.clone(), Arc::new(disk), CHAIN_ID, config).unwrap();
    let is_incomplete = store.is_incomplete();
    store.mark_complete().await.unwrap();
    store.close().await.unwrap();
    is_incomplete
}

#[test]
fn empty_directory_stays_incomplete_across_restarts_until_it_is_marked() {
    run_simulated(1, async |runtime| {
        let (disk, _) = create_log(&runtime, 30).await;
        for expected in [true, false] {
            disk.crash();
            assert_eq!(take_incompleteness(&runtime, disk.clone()).await, expected);
        }
    });
}

#[test]
fn each_loss_is_reported_once() {
    let losses: [fn(&MemoryDisk) -> MemoryDisk; 3] = [
        MemoryDisk::create_backup,
        |disk| {
            flip_bit(disk, &list_segment_files(disk).pop().unwrap(), 1);
            disk.clone()
        },
        |disk| {
            (disk.remove_file(&list_segment_files(disk).pop().unwrap())).unwrap();
            disk.clone()
        },
    ];
    for (index, apply_loss) in losses.into_iter().enumerate() {
        run_simulated(1, async |runtime| {
            let (disk, _) = create_log(&runtime, 30).await;
            take_incompleteness(&runtime, disk.clone()).await;
            let disk = apply_loss(&disk);
            for expected in [true, false] {
                let actual = take_incompleteness(&runtime, disk.clone()).await;
                assert_eq!(actual, expected, "loss {index}");
            }
        });
    }
}

#[test]
fn copy_is_recognized_although_its_first_starts_fail() {
    run_simulated(1, async |runtime| {
        let (original, _) = create_log(&runtime, 30).await;
        take_incompleteness(&runtime, original.clone()).await;
        for operation_count in 0..20 {
            let copy = original.create_backup();
            copy.fail_after(operation_count);
            drop(open_store(&runtime, &copy));
            copy.crash();
            assert!(take_incompleteness(&runtime, copy).await);
        }
    });
}

#[test]
fn directory_without_markers_is_incomplete_and_gets_the_golden_marker() {
    run_simulated(1, async |runtime| {
        let (disk, segment) = (MemoryDisk::new(5), "log.v5.000000000007.0123456789abcdef");
        disk.create_file(segment).unwrap();
        let (store, _) = open_store(&runtime, &disk).unwrap();
        assert!(store.is_incomplete());
        store.mark_complete().await.unwrap();
        let marker = "log.v2-origin.000000000007.aa269631f2ca76e1";
        let length_bytes = disk.open_file(segment).unwrap().get_length().unwrap();
        let length_file = format!("length.7.{length_bytes}");
        let version_marker = "log.upgrade.newer-release.required";
        let expected = [
            &length_file,
            version_marker,
            marker,
            segment,
            "synced_length",
        ];
        assert_eq!(disk.list_files().unwrap(), expected);
    });
}

#[test]
fn clock_confirmation_leaves_the_directory_incomplete() {
    run_simulated(1, async |runtime| {
        let disk = MemoryDisk::new(1);
        Confirmation::Clock.write_file(&disk).unwrap();
        for expected in [true, false] {
            let (store, _) = open_store(&runtime, &disk).unwrap();
            assert_eq!(store.is_clock_confirmed(), expected);
            assert!(store.is_incomplete() && !store.is_start_confirmed());
            store.close().await.unwrap();
        }
    });
}

#[test]
fn confirmation_applies_to_one_run() {
    run_simulated(1, async |runtime| {
        let disk = MemoryDisk::new(1);
        let (store, _) = open_store(&runtime, &disk).unwrap();
        assert!(store.is_incomplete() && !store.is_start_confirmed());
        confirm_start(&disk).unwrap();
        runtime.sleep(Duration::from_millis(300)).await;
        assert!(!store.is_incomplete() && store.is_start_confirmed());
        store.close().await.unwrap();
        let (store, _) = open_store(&runtime, &disk).unwrap();
        assert!(!store.is_incomplete() && !store.is_start_confirmed());
    });
}

#[test]
fn record_that_a_failed_sync_left_in_the_cache_is_not_recovered() {
    run_simulated(1, async |runtime| {
        let disk = MemoryDisk::new(1);
        let (store, _) = open_store(&runtime, &disk).unwrap();
        let expected = commit_records(&store, 0..2).await;
        runtime.sleep(Duration::from_millis(1)).await;
        // The write succeeds, and the sync fails.
        disk.fail_after(1);
        append_record(&store, 2);
        assert!(
            store
                .sync()
                .await
                .unwrap_err()
                .to_string()
                .contains("cannot sync")
        );
        disk.restart();
        assert_eq!(open_store(&runtime, &disk).unwrap().1, expected);
        disk.crash();
        let (store, records) = open_store(&runtime, &disk).unwrap();
        assert_eq!((records, store.list_damage()), (expected, &[][..]));
    });
}

pub async fn take_file_incompleteness(runtime: &Runtime, directory: &Path) -> bool {
    loop {
        // The previous store's tasks, or a child process before its `exec`, may still hold the lock.
        match FileDisk::open(directory.join("data")) {
            Ok(disk) => return take_incompleteness(runtime, disk).await,
            Err(_) => runtime.sleep(Duration::from_millis(10)).await,
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restores_on_a_real_file_system_are_recognized() {
    let runtime = Runtime::for_tokio(1);
    let restore_in_place = "cp -p backup/log.v5.* data/";
    for (script, expected) in [
        ("true", false),
        ("mkdir links && ln data/* links && rm -r links", false),
        ("chown -R $(id -u) data && chmod -R u+w data", false),
        ("find data -type f -size 0 -delete", true),
        ("mv data moved && mv moved data", false),
        ("rm -r data && cp -Rp backup data", true),
        ("rm -r data && mv backup data", true),
        ("cp backup/* data/", true),
        ("cp -a backup/. data/", true),
        (restore_in_place, true),
        ("tar -C backup -cf - . | tar -C data -xf -", true),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let run_script = |script| {
            let mut command = Command::new("sh");
            let status = command
                .args(["-c", script])
                .current_dir(&directory)
                .status();
            assert!(status.unwrap().success());
        };
        assert!(take_file_incompleteness(&runtime, directory.path()).await);
        run_script("cp -Rp data backup");
        runtime.sleep(Duration::from_millis(150)).await;
        assert!(!take_file_incompleteness(&runtime, directory.path()).await);
        run_script(script);
        for expected in [expected, false] {
            let actual = take_file_incompleteness(&runtime, directory.path()).await;
            assert_eq!(actual, expected, "{script}");
        }
    }
}

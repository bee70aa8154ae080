//! Pruning by consent.

use std::{collections::BTreeSet, time::Duration};

use futures::FutureExt;
use rubicon_store::{MemoryDisk, StoreError};

use crate::fixture::*;

#[test]
fn segment_is_deleted_only_after_every_pruner_has_released_it() {
    run_simulated(1, async |runtime| {
        let disk = MemoryDisk::new(1);
        let (store, _) = open_store(&runtime, &disk).unwrap();
        let (mut first, second) = (
            store.register_pruner("first"),
            store.register_pruner("second"),
        );
        let records = commit_records(&store, 0..120).await;
        let request = first.wait_for_request().await;
        assert!(request > 2 && request < store.current_segment());
        for (pruner, release, expected) in [
            (&first, u64::MAX, 0),
            (&second, 2, 2),
            (&second, u64::MAX, request),
        ] {
            pruner.release(release);
            runtime.sleep(Duration::from_secs(1)).await;
            assert_eq!(store.first_segment(), expected);
        }
        assert!(matches!(
            store.read(records[0].1).await,
            Err(StoreError::Pruned { segment: 0 })
        ));
        store.close().await.unwrap();
        let expected: Records = records
            .into_iter()
            .filter(|(_, location)| location.segment >= request)
            .collect();
        let (store, actual) = open_store(&runtime, &disk).unwrap();
        assert_eq!((store.list_damage(), &actual), (&[][..], &expected));
        assert_readable(&store, &actual).await;
    });
}

#[test]
fn store_without_pruners_deletes_nothing() {
    run_simulated(2, async |runtime| {
        let (disk, expected) = create_log(&runtime, 300).await;
        assert!(disk.get_used_bytes() > 2 * BUDGET_BYTES);
        assert_eq!(open_store(&runtime, &disk).unwrap().1, expected);
    });
}

/// Returns the heights at which a prompt pruner was asked to prune.
fn list_request_heights(seed: u64) -> Vec<u64> {
    run_simulated(seed, async |runtime| {
        let (store, _) = open_store(&runtime, &MemoryDisk::new(seed)).unwrap();
        let mut pruner = store.register_pruner("test");
        let mut request_heights = Vec::new();
        for height in 0..600 {
            commit_records(&store, height..height + 1).await;
            if let Some(segment) = pruner.wait_for_request().now_or_never() {
                request_heights.push(height);
                pruner.release(segment);
            }
            runtime.sleep(Duration::from_millis(100)).await;
            assert!(store.get_log_bytes() <= BUDGET_BYTES + BUDGET_BYTES / 16);
        }
        request_heights
    })
}

#[test]
fn requests_are_infrequent_and_differ_between_processes() {
    let schedules: BTreeSet<_> = (0..5).map(list_request_heights).collect();
    assert_eq!(schedules.len(), 5);
    // The records fill the budget about five times.
    assert!(
        schedules
            .iter()
            .all(|heights| (6..=16).contains(&heights.len())),
        "{schedules:?}"
    );
    assert!(
        schedules.contains(&list_request_heights(0)),
        "a seed must replay its schedule"
    );
}

#[test]
fn pruning_fits_on_a_disk_that_has_no_room_for_all_copies_at_once() {
    run_simulated(1, async |runtime| {
        let disk = MemoryDisk::new(1);
        let (store, _) = open_store(&runtime, &disk).unwrap();
        let mut pruner = store.register_pruner("test");
        store.retain_segments(0);
        let mut records = commit_records(&store, 0..400).await;
        let (log_bytes, last_segment) = (store.get_log_bytes(), store.current_segment());
        assert!(log_bytes > 3 * BUDGET_BYTES);
        disk.set_capacity_bytes(Some(disk.get_used_bytes() + BUDGET_BYTES / 2));
        let target_segment = last_segment / 2;
        store.retain_segments(target_segment);
        // Every record is still needed.
        let mut request_count = 0;
        while store.first_segment() < target_segment {
            let segment = pruner.wait_for_request().await;
            for (key, location) in &mut records {
                if location.segment < segment {
                    *location = store.append(*key, store.read(*location).await.unwrap());
                }
            }
            store.sync().await.unwrap();
            pruner.release(segment);
            request_count += 1;
            runtime.sleep(Duration::from_secs(1)).await;
        }
        assert!(request_count > 3);
        assert_eq!(store.first_segment(), target_segment);
        assert_readable(&store, &records).await;
    });
}

//! Crashes before and after every disk operation, and again during recovery.

use std::time::Duration;

use futures::FutureExt;
use rubicon_runtime::Runtime;
use rubicon_store::{MemoryDisk, Result, Store};

use crate::fixture::*;

const RECORD_COUNT: u64 = 160;

/// What the store has confirmed as durable.
#[derive(Default)]
struct Acknowledged {
    record_count: u64,
    /// The latest snapshot, which replaces the records below its height.
    snapshot_height: Option<u64>,
}

/// Appends, syncs, takes snapshots and prunes, until the disk fails.
async fn run_workload(
    runtime: &Runtime,
    disk: &MemoryDisk,
    acknowledged: &mut Acknowledged,
) -> Result<()> {
    let (store, _) = open_store(runtime, disk)?;
    let mut pruner = store.register_pruner("test");
    for height in 0..RECORD_COUNT {
        append_record(&store, height);
        if height % 3 == 2 {
            store.sync().await?;
            acknowledged.record_count = height + 1;
        }
        if let Some(segment) = pruner.wait_for_request().now_or_never() {
            write_snapshot(&store, height).await?;
            if let Some(previous_height) = acknowledged.snapshot_height.replace(height) {
                store.delete_snapshot(3, previous_height).await?;
            }
            pruner.release(segment);
        }
        runtime.sleep(Duration::from_millis(5)).await;
    }
    assert!(store.first_segment() > 0, "the workload must reach pruning");
    store.close().await
}

async fn check_recovery(store: &Store, records: &Records, acknowledged: &Acknowledged) {
    assert_eq!(store.list_damage(), []);
    assert_readable(store, records).await;
    let heights: Vec<u64> = records.iter().map(|(key, _)| key.height).collect();
    let first_height = heights.first().copied().unwrap_or(0);
    let end_height = first_height + heights.len() as u64;
    assert_eq!(heights, Vec::from_iter(first_height..end_height));
    assert!(first_height <= acknowledged.snapshot_height.unwrap_or(0));
    assert!(end_height >= acknowledged.record_count);
    let snapshot_heights = store.list_snapshots(3);
    assert!(snapshot_heights.last().copied() >= acknowledged.snapshot_height);
    for height in snapshot_heights {
        assert_eq!(
            store.read_snapshot(3, height).await.unwrap(),
            create_payload(height)
        );
    }
}

/// Interrupts recovery after 0, 1, 2, ... operations, until it completes.
fn recover_with_crashes(runtime: &Runtime, disk: &MemoryDisk) -> (Store, Records) {
    for operation_count in 0.. {
        disk.fail_after(operation_count);
        match open_store(runtime, disk) {
            Ok(result) => return result,
            Err(_) => disk.crash(),
        }
    }
    unreachable!("recovery has a finite number of operations")
}

/// Returns whether the workload completed within `operation_count` operations.
async fn crash_after(runtime: &Runtime, operation_count: u64, is_power_loss: bool) -> bool {
    let disk = MemoryDisk::new(runtime.random_u64());
    let mut acknowledged = Acknowledged::default();
    disk.fail_after(operation_count);
    let is_complete = run_workload(runtime, &disk, &mut acknowledged)
        .await
        .is_ok();
    runtime.sleep(Duration::from_millis(100)).await;
    let (store, records) = if is_power_loss {
        disk.crash();
        recover_with_crashes(runtime, &disk)
    } else {
        disk.restart();
        open_store(runtime, &disk).unwrap()
    };
    check_recovery(&store, &records, &acknowledged).await;

    // What one recovery returned survives the next power loss, and the log can be extended.
    disk.crash();
    let (store, mut expected) = open_store(runtime, &disk).unwrap();
    assert_eq!(expected, records);
    expected.extend(commit_records(&store, 1000..1010).await);
    store.close().await.unwrap();
    disk.crash();
    let (store, actual) = open_store(runtime, &disk).unwrap();
    assert_eq!((store.list_damage(), actual), (&[][..], expected));
    is_complete
}

fn crash_at_every_operation(seed: u64, is_power_loss: bool) {
    let is_complete = |&count: &u64| {
        run_simulated(seed + count, async |runtime| {
            crash_after(&runtime, count, is_power_loss).await
        })
    };
    assert!((0..).find(is_complete) > Some(RECORD_COUNT));
}

#[test]
fn power_loss_at_any_operation_keeps_an_acknowledged_prefix() {
    for seed in [0, 10_000, 20_000] {
        crash_at_every_operation(seed, true);
    }
}

#[test]
fn process_kill_at_any_operation_keeps_an_acknowledged_prefix() {
    crash_at_every_operation(0, false);
}

#[test]
fn power_loss_cuts_the_unsynced_tail_at_its_first_hole() {
    let count_survivors = |seed| {
        run_simulated(seed, async |runtime| {
            let (disk, _) = create_log(&runtime, 1).await;
            let (store, _) = open_store(&runtime, &disk).unwrap();
            (1..6).for_each(|height| _ = append_record(&store, height));
            runtime.sleep(Duration::from_millis(100)).await;
            assert_eq!(store.pending_bytes(), 0);
            disk.crash();
            let (store, records) = open_store(&runtime, &disk).unwrap();
            let acknowledged = Acknowledged {
                record_count: 1,
                snapshot_height: None,
            };
            check_recovery(&store, &records, &acknowledged).await;
            records.len()
        })
    };
    let survivor_counts: std::collections::BTreeSet<_> = (0..300).map(count_survivors).collect();
    assert_eq!(Vec::from_iter(survivor_counts), [1, 2, 3, 4, 5, 6]);
}

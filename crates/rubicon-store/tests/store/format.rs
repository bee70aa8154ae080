//! Golden bytes of the framing, which versions 1 and 5 share.

use std::sync::Arc;

use rubicon_store::{Disk, MemoryDisk, OldDisk, Store, StoreConfig};

use crate::fixture::*;

/// One line per file: its name and its content in hexadecimal.
const GOLDEN_FILES: &str = include_str!("golden_v1.txt");

fn parse_golden_files() -> impl Iterator<Item = (&'static str, Vec<u8>)> {
    GOLDEN_FILES.lines().map(|line| {
        let (name, content) = line.split_once(' ').unwrap();
        (name, hex::decode(content).unwrap())
    })
}

#[test]
fn golden_files_are_readable() {
    let disk = MemoryDisk::new(0);
    for (name, content) in parse_golden_files() {
        disk.create_file(name)
            .unwrap()
            .write_at(0, &content)
            .unwrap();
    }
    let (store, records) =
        Store::open_read_only(Arc::new(OldDisk(Arc::new(disk))), CHAIN_ID).unwrap();
    assert_eq!(store.list_damage(), []);
    let summary: Vec<_> = records
        .iter()
        .map(|(key, location)| (key.height, location.segment))
        .collect();
    assert_eq!(summary, [(5, 0), (3, 0), (11, 1)]);
    futures::executor::block_on(async {
        assert_readable(&store, &records).await;
        assert_eq!(store.read_snapshot(3, 3).await.unwrap(), create_payload(3));
    });
}

#[test]
fn writer_produces_the_golden_first_segment_and_snapshot() {
    run_simulated(0, async |runtime| {
        // An empty first segment fixes its salt, which is otherwise random.
        let disk = MemoryDisk::new(0);
        disk.create_file("log.v5.000000000000.0123456789abcdef")
            .unwrap();
        let config = StoreConfig {
            budget_bytes: 0,
            ..StoreConfig::default()
        };
        let (store, _) = Store::open(runtime, Arc::new(disk.clone()), CHAIN_ID, config).unwrap();
        [5, 3, 11]
            .into_iter()
            .for_each(|height| _ = append_record(&store, height));
        write_snapshot(&store, 3).await.unwrap();
        store.close().await.unwrap();
        for (name, expected) in parse_golden_files().step_by(2) {
            assert_eq!(
                read_file(&disk, &name.replace(".v1.", ".v5.")),
                expected,
                "{name}"
            );
        }
    });
}

#[test]
fn only_opening_for_writing_creates_the_durable_version_marker() {
    run_simulated(0, async |runtime| {
        for has_log in [false, true] {
            let disk = MemoryDisk::new(0);
            // Each earlier release refuses any name `log.VERSION.*.*` whose version it does not know.
            let has_marker = || disk.open_file("log.upgrade.newer-release.required").is_ok();
            if has_log {
                disk.create_file("log.v5.000000000000.0123456789abcdef")
                    .unwrap();
                Store::open_read_only(Arc::new(disk.clone()), CHAIN_ID).unwrap();
                assert!(!has_marker());
            }
            let _store = open_store(&runtime, &disk).unwrap();
            disk.crash();
            assert!(has_marker());
        }
    });
}

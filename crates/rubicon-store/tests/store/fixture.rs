//! A store on a simulated disk, and records whose content follows from their height.

use std::sync::Arc;

use bytes::Bytes;
use rubicon_runtime::{Runtime, SimulatedProcess, simulate};
use rubicon_store::{Disk, Location, MemoryDisk, RecordKey, Result, Store, StoreConfig};
use rubicon_types::Hash;

pub const CHAIN_ID: Hash = Hash([7; 32]);
/// Gives segments of 4 KiB.
pub const BUDGET_BYTES: u64 = 64 << 10;

pub type Records = Vec<(RecordKey, Location)>;

/// Runs `test` in a simulated process.
pub fn run_simulated<T>(seed: u64, test: impl AsyncFnOnce(Runtime) -> T) -> T {
    simulate(seed, |context| async move {
        let process = SimulatedProcess::start(&context);
        test(process.runtime()).await
    })
}

pub fn open_store(runtime: &Runtime, disk: &MemoryDisk) -> Result<(Store, Records)> {
    let config = StoreConfig {
        budget_bytes: BUDGET_BYTES,
        ..StoreConfig::default()
    };
    Store::open(runtime.clone(), Arc::new(disk.clone()), CHAIN_ID, config)
}

pub fn create_key(height: u64) -> RecordKey {
    RecordKey {
        kind: 16,
        shard: 3,
        height,
        hash: Hash::of(&height.to_le_bytes()),
    }
}

/// Returns 0 to 899 bytes.
pub fn create_payload(height: u64) -> Bytes {
    (0..height * 337 % 900)
        .map(|index| (index * 31 + height) as u8)
        .collect()
}

pub fn append_record(store: &Store, height: u64) -> Location {
    store.append(create_key(height), create_payload(height))
}

/// Appends `heights`, with a sync after each record.
pub async fn commit_records(store: &Store, heights: std::ops::Range<u64>) -> Records {
    let mut records = Vec::new();
    for height in heights {
        records.push((create_key(height), append_record(store, height)));
        store.sync().await.unwrap();
    }
    records
}

/// Returns a closed log of `record_count` synced records.
pub async fn create_log(runtime: &Runtime, record_count: u64) -> (MemoryDisk, Records) {
    let disk = MemoryDisk::new(runtime.random_u64());
    let (store, _) = open_store(runtime, &disk).unwrap();
    let records = commit_records(&store, 0..record_count).await;
    store.close().await.unwrap();
    (disk, records)
}

pub async fn assert_readable(store: &Store, records: &[(RecordKey, Location)]) {
    for &(key, location) in records {
        assert_eq!(key, create_key(key.height));
        assert_eq!(
            store.read(location).await.unwrap(),
            create_payload(key.height)
        );
    }
}

pub fn list_segment_files(disk: &MemoryDisk) -> Vec<String> {
    disk.list_files()
        .unwrap()
        .into_iter()
        .filter(|name| name.starts_with("log.v5."))
        .collect()
}

pub fn read_file(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    disk.open_file(name)
        .unwrap()
        .read_at(0, usize::MAX)
        .unwrap()
}

pub fn flip_bit(disk: &MemoryDisk, name: &str, offset: u64) {
    let file = disk.open_file(name).unwrap();
    let byte = file.read_at(offset, 1).unwrap()[0];
    file.write_at(offset, &[byte ^ (1 << (offset % 8))])
        .unwrap();
}

pub async fn write_snapshot(store: &Store, height: u64) -> Result<()> {
    store
        .write_snapshot(3, height, move |writer| {
            writer.write_all(&create_payload(height))
        })
        .await
}

//! Address files.

use std::{ops::Range, sync::Arc};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_engine::AddressStore;
use rubicon_runtime::Runtime;
use rubicon_store::{AddressFile, Disk, FileDisk, MemoryDisk, Store, StoreConfig};
use rubicon_types::{Address, Hash};

use crate::fixture::*;

fn create_addresses(indexes: Range<u32>) -> Vec<Address> {
    Vec::from_iter(indexes.map(|index| Address(Hash::of(&index.to_le_bytes()).0)))
}

fn read_range(file: &AddressFile, indexes: Range<u32>) -> Vec<Address> {
    let mut addresses = vec![Address([1; 32]); indexes.len()];
    file.read_range(indexes.start, &mut addresses);
    addresses
}

/// Compares `file` with a vector, under appends, overwrites and gaps. Returns that vector.
fn assert_matches_vector(file: &AddressFile, seed: u64) -> Vec<Address> {
    let (mut rng, mut expected) = (StdRng::seed_from_u64(seed), Vec::<Address>::new());
    for _ in 0..40 {
        let first_index = match rng.random_bool(0.7) {
            true => expected.len(),
            false => rng.random_range(0..expected.len() + 100),
        };
        let max_count = if rng.random() { 10 } else { 60_000 };
        let count = rng.random_range(1..max_count);
        let salt = rng.random_range(0..1 << 30);
        let addresses = create_addresses(salt..salt + count as u32);
        file.write_range(first_index as u32, &addresses).unwrap();
        expected.resize(expected.len().max(first_index + count), Address::default());
        expected[first_index..first_index + count].copy_from_slice(&addresses);
        if rng.random_bool(0.1) {
            file.flush().unwrap();
        }
        let end = expected.len() as u32;
        let mut indexes = Vec::from_iter((0..300).map(|_| rng.random_range(0..end + 10)));
        indexes.extend([end - 1, end, u32::MAX]);
        let mut output = vec![Address([1; 32]); indexes.len()];
        file.read_addresses(&indexes, &mut output);
        let get_expected = |index: &u32| expected.get(*index as usize).copied().unwrap_or_default();
        assert!(output.into_iter().eq(indexes.iter().map(get_expected)));
        assert_eq!(file.count_addresses(), u64::from(end));
        if let Some(view) = file.map_addresses(expected.len() - 1) {
            for index in &indexes {
                let mut address = Address([1; 32]);
                view.prefetch_address(*index);
                let is_mapped = view.read_address(*index, &mut address);
                assert!(!is_mapped || (*index < end - 1 && address == get_expected(index)));
            }
        }
    }
    assert!(read_range(file, 0..expected.len() as u32) == expected);
    expected
}

#[test]
fn view_has_the_flushed_addresses_below_its_limit() {
    let (file, addresses) = (AddressFile::create_temporary(), create_addresses(0..100));
    file.write_range(0, &addresses[..90]).unwrap();
    assert!(file.map_addresses(100).is_none());
    file.flush().unwrap();
    file.write_range(90, &addresses[90..]).unwrap();
    for (max_count, expected_count) in [(100, 90), (64, 64)] {
        let (view, mut address) = (file.map_addresses(max_count).unwrap(), Address::default());
        let read_address = |index| view.read_address(index, &mut address).then_some(address);
        assert_eq!(
            Vec::from_iter((0..200).filter_map(read_address)),
            addresses[..expected_count]
        );
    }
}

#[test]
fn simulated_and_temporary_files_return_the_latest_writes() {
    run_simulated(1, async |runtime| {
        let (store, _) = open_store(&runtime, &MemoryDisk::new(1)).unwrap();
        assert_matches_vector(&store.open_address_file(3), 1);
    });
    assert_matches_vector(&AddressFile::create_temporary(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_only_store_extends_the_mapped_file_in_memory() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let runtime = Runtime::for_tokio(1);
    let (store, _) = Store::open(runtime, disk, CHAIN_ID, StoreConfig::default()).unwrap();
    let file = store.open_address_file(3);
    let mut expected = assert_matches_vector(&file, 3);
    file.sync().unwrap();

    let disk = Arc::new(FileDisk::open_read_only(directory.path()).unwrap());
    let reader = Store::open_read_only(disk, CHAIN_ID).unwrap().0;
    let (overlay, count) = (reader.open_address_file(3), expected.len() as u32);
    overlay
        .write_range(count - 5, &create_addresses(0..200_000))
        .unwrap();
    assert!(read_range(&reader.open_address_file(3), 0..count) == expected);
    expected.splice(count as usize - 5.., create_addresses(0..200_000));
    assert!(read_range(&overlay, 0..expected.len() as u32) == expected);
}

#[test]
fn synced_addresses_survive_a_crash_at_every_write() {
    let mut synced_counts = Vec::new();
    for operation_count in 0..20 {
        run_simulated(operation_count, async |runtime| {
            let disk = MemoryDisk::new(operation_count);
            let (store, _) = open_store(&runtime, &disk).unwrap();
            let (file, mut synced_count) = (store.open_address_file(3), 0);
            disk.fail_after(operation_count);
            for end in [70, 75, 300, 301] {
                (file.write_range(synced_count, &create_addresses(synced_count..end))).unwrap();
                if file.sync().is_err() {
                    assert!(store.watch_failure().borrow().is_some());
                    break;
                }
                synced_count = end;
            }
            disk.crash();
            let file = open_store(&runtime, &disk).unwrap().0.open_address_file(3);
            assert!(read_range(&file, 0..synced_count) == create_addresses(0..synced_count));
            synced_counts.push(synced_count);
        });
    }
    synced_counts.dedup();
    assert_eq!(synced_counts, [0, 70, 75, 300, 301]);
}

/// The directory is beside the build, because a file in a `tmpfs` cannot leave the page cache.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn evicted_file_stays_cold_across_a_cached_lookup_until_it_is_refilled() {
    const ADDRESS_COUNT: u32 = 1 << 20;
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let runtime = Runtime::for_tokio(1);
    let (store, _) = Store::open(runtime, disk.clone(), CHAIN_ID, StoreConfig::default()).unwrap();
    let file = store.open_address_file(0);
    (file.write_range(0, &create_addresses(0..ADDRESS_COUNT))).unwrap();
    file.sync().unwrap();
    (disk.open_file("addresses.v5.000").unwrap()).evict_from_cache();
    assert!(file.is_evicted(1));

    let read_addresses = |indexes: Vec<u32>| {
        file.read_addresses(&indexes, &mut vec![Address::default(); indexes.len()]);
        file.map_addresses(usize::MAX).is_none()
    };
    assert!(
        read_addresses((0..1_024).collect()),
        "no probe found the miss"
    );
    assert!(
        read_addresses(vec![0]),
        "one cached lookup ended the probes"
    );
    file.refill_cache().unwrap();
    assert!(!file.is_evicted(1));
    assert!(!read_addresses((0..ADDRESS_COUNT).step_by(256).collect()));
}

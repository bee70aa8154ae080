//! Times random reads of an address file, with and without its pages in the page cache.
//!
//! Usage: `address_reads DIRECTORY [ACCOUNT_COUNT]`

use std::{sync::Arc, time::Instant};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_engine::AddressStore;
use rubicon_runtime::Runtime;
use rubicon_store::{AddressFile, Disk, FileDisk, Store, StoreConfig};
use rubicon_types::{Address, Hash};

/// The engine's.
const BATCH_LENGTH: usize = 128;
const WRITE_LENGTH: usize = 1 << 14;

fn create_address(index: u32) -> Address {
    let mut address = Address([1; 32]);
    address.0[..4].copy_from_slice(&index.to_le_bytes());
    address
}

/// Returns the nanoseconds per read of `indexes`, in batches of `batch_length`.
fn time_reads(file: &AddressFile, indexes: &[u32], batch_length: usize) -> u128 {
    let (mut output, started_at) = (vec![Address::default(); batch_length], Instant::now());
    for batch in indexes.chunks_exact(batch_length) {
        file.read_addresses(batch, &mut output);
        assert!((output.iter().copied()).eq(batch.iter().copied().map(create_address)));
    }
    started_at.elapsed().as_nanos() / indexes.len() as u128
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let directory = arguments
        .next()
        .ok_or("usage: address_reads DIRECTORY [ACCOUNT_COUNT]")?;
    let account_count: u32 = arguments
        .next()
        .map_or(Ok(16_000_000), |text| text.parse())?;
    let disk = Arc::new(FileDisk::open(directory)?);
    let (store, _) = Store::open(
        Runtime::for_tokio(1),
        disk.clone(),
        Hash::ZERO,
        StoreConfig::default(),
    )?;
    let file = store.open_address_file(0);
    for start in (0..account_count).step_by(WRITE_LENGTH) {
        let indexes = (start..account_count).take(WRITE_LENGTH);
        file.write_range(start, &Vec::from_iter(indexes.map(create_address)))?;
    }
    file.sync()?;
    let mut rng = StdRng::seed_from_u64(1);
    let indexes = Vec::from_iter((0..1 << 22).map(|_| rng.random_range(0..account_count)));
    for _ in 0..3 {
        println!("cached: {} ns", time_reads(&file, &indexes, BATCH_LENGTH));
    }
    // The kernel keeps mapped pages.
    drop(file);
    for batch_length in [1, BATCH_LENGTH].repeat(3) {
        disk.open_file("addresses.v5.000")?.evict_from_cache();
        let duration_ns = time_reads(
            &store.open_address_file(0),
            &indexes[..1 << 14],
            batch_length,
        );
        println!("evicted, in batches of {batch_length}: {duration_ns} ns");
    }
    Ok(store.delete_shard_files(0).await?)
}

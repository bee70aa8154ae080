//! Measures commit latency when 68 stores share one disk, as in a 64-shard cluster on one machine
//! at 150,000 payments per second (about 200 MB/s, and up to 3 GB on disk).
//!
//! Usage: `commit_latency PARENT_DIRECTORY [idle|prune|snapshot]`

use std::{error::Error, sync::Arc, time::Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use rubicon_runtime::Runtime;
use rubicon_store::{FileDisk, Pruner, RecordKey, Store, StoreConfig, StoreError};
use rubicon_types::{Hash, TICK_MS};

const TICK_COUNT: u64 = 20;
const BATCHES_PER_SHARD: u64 = 4;
const BATCH_BYTES: usize = 54_000;
const COMMIT_BYTES: usize = 45_000;
const SNAPSHOT_BYTES: usize = 4 << 20;
const BUDGET_BYTES_PER_SHARD: u64 = 4 << 20;
const KEY: RecordKey = RecordKey {
    kind: 16,
    shard: 0,
    height: 0,
    hash: Hash::ZERO,
};

/// Returns the time from each tick until its commit records were durable, in milliseconds.
async fn commit_blocks(
    runtime: Runtime,
    store: Store,
    data: Bytes,
    shard_count: u64,
    start_ms: u64,
) -> Result<Vec<u64>, StoreError> {
    let batch_count = BATCHES_PER_SHARD * shard_count;
    let phase_ms = runtime.random_u64() % TICK_MS;
    let mut latencies_ms = Vec::new();
    for tick in 0..TICK_COUNT {
        let interval_start_ms = start_ms + tick * TICK_MS;
        for batch in 0..batch_count {
            runtime
                .sleep_until_ms(interval_start_ms + (batch * TICK_MS + phase_ms) / batch_count)
                .await;
            store.append(KEY, data.slice(..BATCH_BYTES));
        }
        runtime.sleep_until_ms(interval_start_ms + TICK_MS).await;
        (0..shard_count).for_each(|_| _ = store.append(KEY, data.slice(..COMMIT_BYTES)));
        store.sync().await?;
        latencies_ms.push(runtime.now_ms() - interval_start_ms - TICK_MS);
    }
    Ok(latencies_ms)
}

async fn serve_pruning(store: Store, mut pruner: Pruner, data: Bytes, snapshot_count: u64) {
    loop {
        let segment = pruner.wait_for_request().await;
        for shard in 0..snapshot_count as u8 {
            let data = data.clone();
            if store
                .write_snapshot(shard, 0, move |writer| writer.write_all(&data))
                .await
                .is_err()
            {
                return;
            }
        }
        pruner.release(segment);
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let directory = tempfile::tempdir_in(arguments.next().ok_or("expected a parent directory")?)?;
    let mode = arguments.next().unwrap_or_else(|| "idle".to_owned());
    let runtime = Runtime::for_tokio(1);
    let data: Bytes = rand::random_iter().take(SNAPSHOT_BYTES).collect();
    let start_ms = runtime.now_ms() + 2 * TICK_MS;
    let mut tasks = Vec::new();
    for (index, shard_count) in [64; 4].into_iter().chain([2; 64]).enumerate() {
        let disk = Arc::new(FileDisk::open(directory.path().join(index.to_string()))?);
        let config = StoreConfig {
            budget_bytes: BUDGET_BYTES_PER_SHARD * shard_count,
            ..Default::default()
        };
        let (store, _) = Store::open(runtime.clone(), disk, Hash::ZERO, config)?;
        if mode != "idle" {
            let snapshot_count = if mode == "snapshot" { shard_count } else { 0 };
            let pruner = store.register_pruner("example");
            tokio::spawn(serve_pruning(
                store.clone(),
                pruner,
                data.clone(),
                snapshot_count,
            ));
        }
        tasks.push(tokio::spawn(commit_blocks(
            runtime.clone(),
            store,
            data.clone(),
            shard_count,
            start_ms,
        )));
    }
    let results: Result<Vec<_>, _> = try_join_all(tasks).await?.into_iter().collect();
    let mut latencies_ms = results?.concat();
    latencies_ms.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies_ms[latencies_ms.len() * percent / 100]);
    let open_start = Instant::now();
    let disk = Arc::new(FileDisk::open_read_only(directory.path().join("0"))?);
    let log_mb = Store::open_read_only(disk, Hash::ZERO)?.0.get_log_bytes() / 1_000_000;
    println!(
        "{mode}: commit p50 {p50} ms, p99 {p99} ms; {log_mb} MB opened in {:?}",
        open_start.elapsed()
    );
    Ok(())
}

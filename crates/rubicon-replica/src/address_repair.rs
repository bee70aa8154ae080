//! Keeps a shard's address file complete, intact and cached.
//!
//! A restart reads no address. The engine finds a damaged one when it uses it, and then builds and
//! applies no block until its chunk has been fetched again. A scrub finds the others.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use rubicon_engine::{AddressStore, Application, CHUNK_ACCOUNT_COUNT, ShardState, StateImport};
use rubicon_runtime::Priority;
use rubicon_types::Address;

use crate::{
    captures::Capture, chain::SharedChain, context::ShardMapWatch, protocol::Request,
    snapshot::Snapshots,
};
use rubicon_fetch::Demand;

/// The pause between two scrubs. It is 4.4 hours for 16 million accounts.
const SCRUB_PAUSE_US_PER_ACCOUNT: u64 = 1_000;
const MIN_SCRUB_PAUSE: Duration = Duration::from_secs(60);
const MAX_SCRUB_PAUSE: Duration = Duration::from_secs(86_400);
/// The first scrub waits at most this long for the shard's next block.
const MAX_RESUME_WAIT: Duration = Duration::from_secs(10);
/// A file that leaves the page cache again within this time does not fit, so each further refill
/// waits twice as long as the last.
const MIN_CACHED_MS: u64 = 60_000;
const MIN_REFILL_DELAY: Duration = Duration::from_secs(5);
const MAX_REFILL_DELAY: Duration = Duration::from_secs(3_600);
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(crate) async fn keep_addresses<A: Application>(
    chain: Arc<SharedChain<A>>,
    shard_watch: ShardMapWatch<Snapshots<A>>,
) {
    let scrub = async {
        wait_until_resumed(&chain, shard_watch).await;
        tokio::select! {
            biased;
            never = scrub_addresses(&chain) => never,
            never = keep_addresses_cached(&chain) => never,
        }
    };
    let never = tokio::select! {
        biased;
        never = repair_damage(&chain) => never,
        never = flush_new_addresses(&chain) => never,
        never = scrub => never,
    };
    match never {}
}

/// Empties the file's buffer before finalizing a block has to.
async fn flush_new_addresses(chain: &SharedChain<impl Application>) -> Infallible {
    loop {
        chain.blocks.height_advanced.notified().await;
        let addresses = chain.files.addresses.clone();
        if addresses.is_flush_due() {
            // The store reports its own failure, and the process then stops.
            let _ = (chain
                .blocks
                .process
                .runtime
                .run_blocking(move || addresses.flush()))
            .await;
        }
    }
}

/// Leaves the disk to the snapshots that this process's shards, or other processes, still load.
async fn wait_until_resumed<A: Application>(
    chain: &SharedChain<A>,
    shard_watch: ShardMapWatch<Snapshots<A>>,
) {
    let shards = shard_watch.borrow().clone();
    for snapshots in shards.values() {
        snapshots.chain.wait_until_recovered().await;
    }
    let shard = &chain.blocks;
    shard.wait_for_status(|status| status.has_state).await;
    let resumption = shard.wait_for_status(|status| status.final_height > status.installed_height);
    (shard.process.runtime.timeout(MAX_RESUME_WAIT, resumption)).await;
}

/// Some hosts reclaim idle pages although they have free memory. The next load would read them back
/// one by one (`journal/measurements/a-billion-accounts.md`).
async fn keep_addresses_cached(chain: &SharedChain<impl Application>) -> Infallible {
    let (shard, runtime) = (&chain.blocks, &chain.blocks.process.runtime);
    let (mut refilled_at_ms, mut delay) = (None, MIN_REFILL_DELAY);
    loop {
        while !chain.files.addresses.is_evicted(shard.final_height()) {
            shard.height_advanced.notified().await;
        }
        if refilled_at_ms.is_some_and(|time_ms| runtime.monotonic_ms() < time_ms + MIN_CACHED_MS) {
            runtime.sleep(delay).await;
            delay = MAX_REFILL_DELAY.min(2 * delay);
        } else {
            delay = MIN_REFILL_DELAY;
        }
        tracing::info!(
            shard = shard.id.0,
            "reading the addresses into the page cache"
        );
        let addresses = chain.files.addresses.clone();
        // The store reports its own failure, and the process then stops.
        let _ = runtime.run_blocking(move || addresses.refill_cache()).await;
        refilled_at_ms = Some(runtime.monotonic_ms());
    }
}

/// The first scrub also fills the page cache, with sequential reads.
async fn scrub_addresses<A: Application>(chain: &Arc<SharedChain<A>>) -> Infallible {
    let (shard, runtime) = (&chain.blocks, &chain.blocks.process.runtime);
    loop {
        let read_manifest = |capture: Capture<_>| capture.snapshot.manifest().clone();
        let Some(manifest) = chain.capture_state().await.map(read_manifest) else {
            shard.height_advanced.notified().await;
            continue;
        };
        let (account_count, chunk_count) = (
            manifest.header().account_count,
            manifest.count_column_chunks(),
        );
        // It checks chunks without the state's lock, which a slow read would hold for too long.
        let import = Arc::new(StateImport::<A::Executor>::new(
            manifest,
            chain.files.addresses.clone(),
        ));
        for number in 0..chunk_count {
            let import = import.clone();
            let check = move || import.check_stored_addresses(number);
            if !runtime.compute(Priority::Service, check).await {
                // This records the damage.
                (chain.update_state(move |state| state.check_addresses(number))).await;
            }
        }
        drop(import);
        let pause = Duration::from_micros(account_count * SCRUB_PAUSE_US_PER_ACCOUNT);
        (runtime.sleep(pause.clamp(MIN_SCRUB_PAUSE, MAX_SCRUB_PAUSE))).await;
    }
}

async fn repair_damage(chain: &Arc<SharedChain<impl Application>>) -> Infallible {
    let shard = &chain.blocks;
    loop {
        chain.files.addresses.wait_for_damage().await;
        shard.wait_for_status(|status| status.has_state).await;
        let find_damage = |state: &mut ShardState<_>| state.list_damaged_chunks().first().copied();
        while let Some(number) = chain.update_state(find_damage).await.flatten() {
            if repair_chunk(chain, number).await.is_some() {
                tracing::info!(shard = shard.id.0, number, "repaired a chunk of addresses");
            } else {
                shard.process.runtime.sleep(RETRY_DELAY).await;
            }
        }
    }
}

async fn repair_chunk(chain: &Arc<SharedChain<impl Application>>, number: u32) -> Option<()> {
    let (shard, peers) = (&chain.blocks, &chain.blocks.process.peers);
    let request = Request::Addresses {
        shard: shard.id,
        number,
    };
    let fetch = |peer| peers.request_from::<Bytes>(peer, &request, Demand::Stored);
    let store_chunk = async |bytes: Bytes| {
        (chain.update_state(move |state| state.repair_addresses(number, &bytes).ok())).await?
    };
    let providers = shard.get_holders().block_providers.clone();
    (peers.fetch_and_validate(providers, Demand::Stored, fetch, store_chunk))
        .await
        .ok()?;
    let addresses = chain.files.addresses.clone();
    (shard
        .process
        .runtime
        .run_blocking(move || addresses.sync())
        .await)
        .ok()
}

/// Answers [`Request::Addresses`] with unchecked bytes, if the file has any of that chunk.
pub(crate) async fn read_address_chunk(
    chain: &SharedChain<impl Application>,
    number: u32,
) -> Option<Bytes> {
    let addresses = chain.files.addresses.clone();
    let read = move || {
        let first_index = number.checked_mul(CHUNK_ACCOUNT_COUNT as u32)?;
        let count = (addresses.count_addresses().checked_sub(first_index.into()))
            .filter(|count| *count > 0)?;
        let mut chunk = vec![Address::default(); CHUNK_ACCOUNT_COUNT.min(count as usize)];
        addresses.read_range(first_index, &mut chunk);
        Some(
            Vec::from_iter(chunk.into_iter().map(|address| address.0))
                .into_flattened()
                .into(),
        )
    };
    chain.blocks.process.runtime.run_blocking(read).await
}

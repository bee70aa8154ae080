//! Pays the one-time costs of a process's first burst.

use std::{sync::atomic::Ordering, time::Duration};

use rubicon_engine::Application;
use rubicon_network::Lane;
use rubicon_runtime::{Priority, Runtime};

use crate::{Node, RoleKind};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Keeps each hold of a shard's state lock, and each job, to a few milliseconds.
const ACCOUNTS_PER_JOB: usize = 1 << 14;

/// A collator dials its verifiers, and a verifier allocates the key cache. The process is then ready.
/// If the cache can hold every account's key, the verifier goes on to fill it at the lowest priority.
/// On a collator, it never returns.
pub(crate) async fn warm_up(runtime: Runtime, node: Node<impl Application>, role: RoleKind) {
    let (state, handles) = (node.master.get_state(), node.replicas.handles());
    let shards = (handles.iter()).map(|handle| &state.shards[handle.shard().index()]);
    let key_count = shards.map(|shard| shard.header.account_count).sum::<u64>() as usize;
    drop((state, handles));
    if role == RoleKind::Verifier {
        // A verifier may check signatures long before it is ready.
        let reserve = move || rubicon_crypto::reserve_key_cache(key_count);
        runtime.compute(Priority::Service, reserve).await;
    }
    while !node.is_ready() {
        runtime.sleep(POLL_INTERVAL).await;
    }
    if role == RoleKind::Collator {
        dial_verifiers(&node);
    }
    node.is_warming_up.store(false, Ordering::Relaxed);
    if role == RoleKind::Verifier && key_count <= rubicon_crypto::MAX_CACHED_KEY_COUNT {
        fill_key_cache(&runtime, &node).await;
    }
    if role == RoleKind::Collator {
        redial_verifiers(&runtime, &node).await;
    }
}

/// Dials again whenever a shard has caught up. A partition closes the connections, and the shard
/// may return to this collator a tick later.
async fn redial_verifiers(runtime: &Runtime, node: &Node<impl Application>) {
    let mut previous_count = usize::MAX;
    loop {
        let synced_count = (node.replicas.handles().iter())
            .filter(|handle| handle.watch_status().borrow().is_synced)
            .count();
        if synced_count > std::mem::replace(&mut previous_count, synced_count) {
            dial_verifiers(node);
        }
        runtime.sleep(SYNC_POLL_INTERVAL).await;
    }
}

/// An idle shard sends no batch, so its first one would otherwise wait for the handshakes.
fn dial_verifiers(node: &Node<impl Application>) {
    let topology = node.network.get_topology();
    for handle in node.replicas.handles() {
        for (verifier, _) in topology.list_verifiers(handle.shard()) {
            node.network.connect(verifier, Lane::Bulk);
        }
    }
}

/// An account's address is its first public key.
async fn fill_key_cache(runtime: &Runtime, node: &Node<impl Application>) {
    for handle in node.replicas.handles() {
        for start in (0..).step_by(ACCOUNTS_PER_JOB) {
            let keys = handle.read_state(|state, _| {
                let addresses = state.iter_addresses(start).take(ACCOUNTS_PER_JOB);
                Vec::from_iter(addresses.map(|address| address.0))
            });
            let keys = keys.await.unwrap_or_default();
            let is_last = keys.len() < ACCOUNTS_PER_JOB;
            let cache = move || rubicon_crypto::cache_keys(&keys);
            runtime.compute(Priority::Service, cache).await;
            if is_last {
                break;
            }
        }
    }
}

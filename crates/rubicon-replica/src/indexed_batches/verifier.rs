//! What a verifier of all shards does: it answers owners' queries, and restores indexed batches.

use std::sync::Arc;

use bytes::Bytes;
use rubicon_engine::Application;
use rubicon_network::Channel;
use rubicon_types::{decode, encode};

use super::{
    encoding::{map_by_shard, restore_batch},
    query::IndexQuery,
};
use crate::{
    blocks::BlockStore,
    context::{ShardMap, ShardMapWatch},
    process::Process,
};

/// Answers one query at a time. The channel's budget limits each owner's share.
pub(crate) fn serve_queries<A: Application>(
    process: &Arc<Process>,
    shards: ShardMapWatch<BlockStore<A>>,
) {
    let mut requests = process.network.serve(Channel::AccountIndexes);
    let (runtime, shard_count) = (process.runtime.clone(), process.genesis.shard_count());
    process.runtime.spawn("account_indexes", async move {
        while let Some((_, request, responder)) = requests.recv().await {
            let shards = shards.borrow().clone();
            // An address may be on disk, and the owner waits too briefly for the queue of the builds.
            let answer = runtime.run_blocking(move || find_indexes(&shards, shard_count, &request));
            if let Some(response) = answer.await {
                responder.respond(response);
            }
        }
    });
}

fn find_indexes<A: Application>(
    shards: &ShardMap<BlockStore<A>>,
    shard_count: u8,
    request: &[u8],
) -> Option<Bytes> {
    let query: IndexQuery = decode(request).ok()?;
    let indexes = query.compute_response(shard_count, |shard, keys| {
        let codec = &shards.get(&shard)?.codec;
        let indexes = codec.find_indexes_by_key(keys);
        let found = Vec::from_iter(indexes.iter().flatten().copied());
        let mut addresses = codec.read_unchecked_addresses(&found)?.into_iter();
        Some(Vec::from_iter(
            indexes
                .iter()
                .map(|index| Some(((*index)?, addresses.next()?))),
        ))
    })?;
    Some(encode(&indexes).into())
}

/// Restores a batch from the untrusted `indexed`. The caller must check its hash.
pub(crate) fn restore_indexed_batch<A: Application>(
    process: &Process,
    shards: &ShardMap<BlockStore<A>>,
    indexed: &[u8],
) -> Option<Bytes> {
    let shard_count = process.genesis.shard_count();
    let read_unmapped = |accounts: &[_]| {
        let read_shard =
            |shard, indexes: &[u32]| shards.get(&shard)?.codec.read_unchecked_addresses(indexes);
        Some(map_by_shard(accounts, shard_count, read_shard)?.collect())
    };
    restore_batch(indexed, shard_count, |accounts| {
        (process.address_table).read_addresses(accounts, read_unmapped)
    })
}

//! Advances a large state by the commit records of the blocks that it lacks.
//!
//! Peers keep those in their change files long after they have pruned the blocks, and their master
//! blocks. So the download starts at the final header, and follows the parent hashes down.

use std::{ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use rubicon_engine::{Application, decode_record_header};
use rubicon_fetch::Demand;
use rubicon_runtime::Priority;
use rubicon_shard::FinalTip;
use rubicon_types::{Hash, Header};

use crate::{
    blocks::BlockStore,
    chain::SharedChain,
    protocol::{MAX_RECORDS_RESPONSE_BYTES, Request},
    retention_rules::{LARGE_STATE_BYTES, estimate_block_cost, estimate_snapshot_bytes},
};

/// All records are in memory until the oldest has arrived.
const MAX_RECORD_BYTES: u64 = 128 << 20;
/// Peers keep their change files equally long, so a search asks no more than these.
const MAX_PROVIDER_COUNT: usize = 16;
/// A record may exceed both its estimate and the download window by this factor.
const MAX_OVERSIZE_FACTOR: u64 = 3;

/// Returns the new tip, unless downloading the state is cheaper or no peer has the records.
pub(crate) async fn sync_by_records(
    chain: &Arc<SharedChain<impl Application>>,
) -> Option<FinalTip> {
    let shard = &chain.blocks;
    let read_entry = || shard.read_master_entry(|entry| (entry.header.clone(), entry.finalized_at));
    let (header, _) = read_entry();
    let state_bytes = estimate_snapshot_bytes(header.account_count);
    let max_bytes = state_bytes.min(MAX_RECORD_BYTES);
    let byte_count = shard
        .compute_lag()
        .saturating_mul(estimate_block_cost(&header));
    if !shard.status.borrow().has_state || state_bytes < LARGE_STATE_BYTES || byte_count > max_bytes
    {
        return None;
    }
    // It bounds the memory of all shards until their records are applied. The last block may be atypically small.
    let _admission = (shard.process.peers)
        .admit_download(byte_count.max(max_bytes / 4))
        .await;
    let ((header, master_height), first_height) = (read_entry(), shard.final_height() + 1);
    let (mut next, mut records, mut remaining_bytes) =
        ((header.height, header.hash()), Vec::new(), max_bytes);
    while next.0 >= first_height {
        let (received, oldest) = fetch_records(shard, first_height..=next.0, next.1).await?;
        let byte_count = received.iter().map(|record| record.len() as u64).sum();
        remaining_bytes = remaining_bytes.checked_sub(byte_count)?;
        records.extend(received);
        next = (oldest.height - 1, oldest.parent_hash);
    }
    records.reverse();
    let tip = chain.apply_final_records(records, master_height).await;
    tracing::info!(
        shard = shard.id.0,
        first_height,
        height = tip.height,
        "applied the peers' commit records"
    );
    Some(tip)
}

/// Fetches the records of the last of `heights`, newest first, with the oldest one's header. The
/// newest header has `hash`.
async fn fetch_records(
    shard: &BlockStore<impl Application>,
    heights: RangeInclusive<u64>,
    hash: Hash,
) -> Option<(Vec<Bytes>, Header)> {
    let (peers, block_count) = (&shard.process.peers, heights.clone().count());
    let max_bytes = MAX_RECORDS_RESPONSE_BYTES.min(peers.get_max_piece_bytes() / 2);
    let block_bytes = shard.read_master_entry(|entry| estimate_block_cost(&entry.header));
    let byte_count = (block_bytes * block_count as u64).min(max_bytes.max(block_bytes));
    let reservation = peers.reserve_bytes(byte_count).await;
    let (demand, mut providers) = (
        Demand::Bulk(&reservation),
        shard.get_holders().block_providers.clone(),
    );
    providers.truncate(MAX_PROVIDER_COUNT);
    let request = Request::Records {
        shard: shard.id,
        first_height: *heights.start(),
        last_height: *heights.end(),
        max_bytes,
        // A far larger response than reserved would be overdue, and its copies would fill a slow link.
        max_record_bytes: MAX_OVERSIZE_FACTOR * block_bytes.max(peers.get_window_bytes()),
    };
    let fetch = |peer| peers.request_from(peer, &request, demand);
    let validate = |records: Vec<Bytes>| {
        let verify = move || {
            let oldest = verify_records(&records, hash)?;
            // A provider cannot make the download take a round trip for each block.
            let is_full = records.len() == block_count
                || records.iter().map(Bytes::len).sum::<usize>() as u64 >= max_bytes;
            (is_full && records.len() <= block_count).then_some((records, oldest))
        };
        shard.process.runtime.compute(Priority::Background, verify)
    };
    (peers
        .fetch_and_validate(providers, demand, fetch, validate)
        .await)
        .ok()
}

/// Returns the last header, if the first has `hash` and each further one is the parent of the one before.
fn verify_records(records: &[Bytes], mut hash: Hash) -> Option<Header> {
    let mut oldest = None;
    for record in records {
        let header = decode_record_header(record)
            .ok()
            .filter(|header| header.hash() == hash)?;
        hash = header.parent_hash;
        oldest = Some(header);
    }
    oldest
}

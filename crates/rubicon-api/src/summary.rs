//! The API's view of a master state.

use bytes::Bytes;
use rubicon_master::{MasterState, STALE_MASTER_REF_MS, ShardEntry, StateProof};
use rubicon_types::encode;

use crate::proto::{MasterSummary, ShardSummary};

/// A `master_ref` counts as standing still once it is this far below the master block that lists its header.
const STALLED_LAG_BLOCKS: u64 = 10;

/// Whether the shard's last block lacked inbound data. A shard that works through a backlog also
/// has an old `master_ref`, but executes messages.
fn is_queue_stalled(state: &MasterState, entry: &ShardEntry) -> bool {
    let header = &entry.header;
    header.internal_count == 0
        && entry.finalized_at.saturating_sub(header.master_ref) >= STALLED_LAG_BLOCKS
        && (state.clock).is_older_than(header.master_ref, 2 * STALE_MASTER_REF_MS)
}

impl MasterSummary {
    /// Summarizes `state`, with each shard's encoded header if `includes_headers`.
    pub fn from_state(state: &MasterState, includes_headers: bool) -> Self {
        let shards = state.shards.iter().map(|entry| ShardSummary {
            shard: entry.header.shard.0.into(),
            owner: entry.owner.into(),
            term: entry.term,
            height: entry.header.height,
            chain_time_ms: entry.header.chain_time_ms,
            finalized_at: entry.finalized_at,
            backlog_count: entry.header.progress.backlog_count,
            open_range_count: entry.header.progress.open_range_count,
            external_count: entry.header.external_count,
            internal_count: entry.header.internal_count,
            is_congested: entry.header.progress.is_shard_congested
                || !entry.header.progress.congested_accounts.is_empty(),
            is_queue_stalled: is_queue_stalled(state, entry),
            header: if includes_headers {
                encode(&entry.header).into()
            } else {
                Bytes::new()
            },
        });
        Self {
            master_height: state.height,
            time_ms: state.time_ms,
            shards: shards.collect(),
            proof: Bytes::new(),
        }
    }

    /// The message for `WatchRoutingRequest.proof_only`. `proof` is `None` at master height 0.
    pub fn from_proof(master_height: u64, proof: Option<&StateProof>) -> Self {
        Self {
            master_height,
            proof: proof.map(encode).unwrap_or_default().into(),
            ..Self::default()
        }
    }
}

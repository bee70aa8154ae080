//! The state of the chain in JSON.

use rubicon_types::{Hash, ShardSet};
use serde::Serialize;
use utoipa::ToSchema;

use crate::{
    Client,
    proto::{ArchiverState, ArchiverStatus, IndexerStatus, MasterSummary},
};

/// A shard whose newest final block is older than this is stalled.
const MAX_HEALTHY_AGE_MS: u64 = 5000;
/// On an idle chain, an archiver writes only every 512 master blocks. It is unready 100 blocks later.
const MAX_ARCHIVER_LAG_BLOCKS: u64 = 650;
/// An archiver writes an epoch's first block at once, so it needs no allowance for an idle chain.
const MAX_EPOCH_ENTRY_LAG_BLOCKS: u64 = 150;

/// The newest final master state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct ChainStatusJson {
    /// The chain's label.
    pub name: String,
    /// The hash of the genesis.
    #[schema(value_type = String)]
    pub chain_id: Hash,
    /// The current epoch.
    pub epoch: u32,
    /// That epoch's id.
    #[schema(value_type = String)]
    pub epoch_id: Hash,
    /// Whether an approved change waits for the members of the next epoch to sync.
    pub has_pending_epoch: bool,
    /// The number of validators.
    pub validator_count: usize,
    /// The newest final master block.
    pub master_height: u64,
    /// That block's time, in Unix milliseconds.
    pub time_ms: u64,
    /// Whether no shard is stalled.
    pub is_healthy: bool,
    /// Every shard, in order.
    pub shards: Vec<ShardStatusJson>,
    /// Every indexer of the deployment.
    pub indexers: Vec<IndexerStatusJson>,
    /// Every archiver of the deployment. Indexers report them, so this is empty if none answers.
    pub archivers: Vec<ArchiverStatusJson>,
}

/// How far one archiver has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct ArchiverStatusJson {
    /// Its name in the topology.
    pub name: String,
    /// `ok`, `failing` or `unreachable`.
    pub state: String,
    /// It has archived its shards up to this master height.
    pub master_height: u64,
    /// The master heights of which a block is neither in the archive nor on a replica.
    pub incomplete_height_count: u64,
}

/// Describes each archiver once, by the report of an indexer that reached it if there is one.
/// `parent_height` is that of the current epoch.
fn list_archivers(
    indexers: &[IndexerStatus],
    master_height: u64,
    parent_height: u64,
) -> Vec<ArchiverStatusJson> {
    let mut statuses = Vec::from_iter(indexers.iter().flat_map(|indexer| &indexer.archivers));
    statuses.sort_by_key(|status| (&status.name, status.state() == ArchiverState::Unreachable));
    statuses.dedup_by_key(|status| &status.name);
    // An archiver that is too old for the current epoch measures its lag against the previous one's end.
    let is_behind = |height: u64| {
        height + MAX_ARCHIVER_LAG_BLOCKS < master_height
            || (height <= parent_height
                && parent_height + MAX_EPOCH_ENTRY_LAG_BLOCKS < master_height)
    };
    let get_state = |status: &ArchiverStatus| match status.state() {
        ArchiverState::Ok if is_behind(status.master_height) => ArchiverState::Failing,
        state => state,
    };
    let archivers = statuses.into_iter().map(|status| ArchiverStatusJson {
        name: status.name.clone(),
        state: (get_state(status).as_str_name())
            .trim_start_matches("ARCHIVER_STATE_")
            .to_lowercase(),
        master_height: status.master_height,
        incomplete_height_count: status.incomplete_height_count,
    });
    archivers.collect()
}

/// How far one indexer has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct IndexerStatusJson {
    /// Its API URL.
    pub url: String,
    /// The shards that it indexes.
    #[schema(value_type = Vec<u32>)]
    pub shards: ShardSet,
    /// `ok`, `lagging` (over 5 s behind the chain), `halted` or `unreachable`.
    pub state: String,
    /// Every block of its shards up to this master height is indexed.
    pub master_height: u64,
    /// How far its slowest shard is behind the chain, in chain time.
    pub lag_ms: u64,
}

impl From<&IndexerStatus> for IndexerStatusJson {
    fn from(status: &IndexerStatus) -> Self {
        let state = status.state().as_str_name();
        Self {
            url: status.url.clone(),
            shards: ShardSet(status.shards),
            state: state.trim_start_matches("INDEXER_STATE_").to_lowercase(),
            master_height: status.master_height,
            lag_ms: status.lag_ms,
        }
    }
}

/// One shard's newest final block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct ShardStatusJson {
    /// The shard.
    pub shard: u32,
    /// The block's height.
    pub height: u64,
    /// The time since the block's tick.
    pub age_ms: u64,
    /// `ok`, `failover` (a standby owns it), `congested` or `stalled` (`age_ms` is above 5,000).
    pub state: &'static str,
    /// The index of the owning collator.
    pub owner: u32,
    /// The number of owner changes.
    pub term: u64,
    /// The payments in the block.
    pub payment_count: u32,
    /// The internal messages in the block.
    pub internal_count: u32,
    /// The inbound messages that wait.
    pub backlog_count: u64,
    /// The accounts with a backlog.
    pub open_range_count: u32,
}

impl ChainStatusJson {
    /// Describes `summary` as seen at `now_ms`.
    pub fn new(
        client: &Client,
        summary: &MasterSummary,
        indexers: &[IndexerStatus],
        now_ms: u64,
    ) -> Self {
        let genesis = client.genesis();
        let shards = summary
            .shards
            .iter()
            .zip(&client.get_base_config().shards)
            .map(|(shard, assignment)| {
                let age_ms = now_ms.saturating_sub(shard.chain_time_ms);
                ShardStatusJson {
                    shard: shard.shard,
                    height: shard.height,
                    age_ms,
                    state: match () {
                        () if age_ms > MAX_HEALTHY_AGE_MS || shard.is_queue_stalled => "stalled",
                        () if shard.is_congested => "congested",
                        () if shard.owner != u32::from(assignment.collators[0]) => "failover",
                        () => "ok",
                    },
                    owner: shard.owner,
                    term: shard.term,
                    payment_count: shard.external_count,
                    internal_count: shard.internal_count,
                    backlog_count: shard.backlog_count,
                    open_range_count: shard.open_range_count,
                }
            });
        let shards: Vec<_> = shards.collect();
        let epoch = client.verifier().finality().latest_epoch();
        Self {
            name: genesis.name.clone(),
            chain_id: *client.chain_id(),
            epoch: epoch.number(),
            epoch_id: epoch.id,
            has_pending_epoch: (client.get_cached_state())
                .is_some_and(|state| state.handover.pending.is_some()),
            validator_count: client.get_base_config().validators.len(),
            master_height: summary.master_height,
            time_ms: summary.time_ms,
            is_healthy: shards.iter().all(|shard| shard.state != "stalled"),
            shards,
            indexers: indexers.iter().map(IndexerStatusJson::from).collect(),
            archivers: list_archivers(indexers, summary.master_height, epoch.parent_height),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn archiver_that_cannot_follow_the_chain_is_failing_whatever_it_reports() {
        let indexer = IndexerStatus {
            archivers: vec![ArchiverStatus {
                state: ArchiverState::Ok.into(),
                master_height: 6,
                ..ArchiverStatus::default()
            }],
            ..IndexerStatus::default()
        };
        for (master_height, parent_height, expected) in [
            (106, 6, "ok"),
            (246, 6, "failing"),
            (6 + 512, 5, "ok"),
            (6 + 700, 5, "failing"),
        ] {
            let archivers =
                list_archivers(std::slice::from_ref(&indexer), master_height, parent_height);
            assert_eq!(archivers[0].state, expected);
        }
    }
}

//! When shard blocks become final at their owners, and the payment latencies that follow from that.

use std::collections::BTreeMap;
use std::ops::Range;

use rubicon_types::{NodeId, ShardId};

use crate::Cluster;

const POLL_INTERVAL_MS: u64 = 2;
/// The interval between the submission times for which a latency is derived.
const SUBMISSION_INTERVAL_MS: usize = 20;

/// The blocks that became final during [`Cluster::record_finality`].
#[derive(Default)]
pub struct FinalityTimes {
    /// By shard and height.
    blocks: BTreeMap<ShardId, BTreeMap<u64, BlockTimes>>,
}

#[derive(Clone, Copy)]
struct BlockTimes {
    tick_ms: u64,
    master_ref: u64,
    master_height: u64,
    /// When the owner knew that the block is final, or else the standby.
    final_at_ms: u64,
}

/// Sorted durations.
pub struct Samples(Vec<u64>);

impl Samples {
    fn new(mut values_ms: Vec<u64>) -> Self {
        values_ms.sort_unstable();
        Self(values_ms)
    }

    /// Returns the given percentile, or `u64::MAX` without samples.
    pub fn get_percentile_ms(&self, percent: usize) -> u64 {
        let index = (self.0.len() * percent).div_ceil(100).saturating_sub(1);
        self.0.get(index).copied().unwrap_or(u64::MAX)
    }
}

impl Cluster {
    /// Adds the blocks of the next `duration_ms` to `times`, as the collators outside `lost_nodes` see them.
    pub async fn record_finality(
        &self,
        times: &mut FinalityTimes,
        lost_nodes: &[NodeId],
        duration_ms: u64,
    ) {
        let (end_ms, mut heights) = (self.runtime.now_ms() + duration_ms, BTreeMap::new());
        let topology = self.chain.get_current_topology();
        let collators = (0..).map_while(|index| Some((index, topology.find_collator(index)?)));
        let collators = Vec::from_iter(collators.filter(|(_, id)| !lost_nodes.contains(id)));
        while self.runtime.now_ms() < end_ms {
            for &(index, id) in &collators {
                let Some(node) = self.get_node(id) else {
                    continue;
                };
                let state = node.master.get_state();
                let last_height = heights.insert(id, state.height).unwrap_or(state.height);
                for master in (last_height + 1..=state.height)
                    .flat_map(|height| node.master.get_block(height))
                {
                    for header in master.block.headers.iter().map(|entry| &entry.header) {
                        let block = BlockTimes {
                            tick_ms: header.chain_time_ms,
                            master_ref: header.master_ref,
                            master_height: master.block.height,
                            final_at_ms: self.runtime.now_ms(),
                        };
                        let blocks = times.blocks.entry(header.shard).or_default();
                        let known = blocks.entry(header.height).or_insert(block);
                        // An owner that returns learns of its last blocks long after its clients.
                        if state.shards[header.shard.index()].owner == index
                            && block.final_at_ms < known.final_at_ms + 1_000
                        {
                            *known = block;
                        }
                    }
                }
            }
            self.sleep_ms(POLL_INTERVAL_MS).await;
        }
    }
}

impl FinalityTimes {
    /// The times from tick to finality of the blocks whose ticks are in `period_ms`.
    pub fn list_finality_times(&self, period_ms: &Range<u64>) -> Samples {
        let blocks = self.blocks.values().flat_map(BTreeMap::values);
        let blocks = blocks.filter(|block| period_ms.contains(&block.tick_ms));
        Samples::new(Vec::from_iter(
            blocks.map(|block| block.final_at_ms - block.tick_ms),
        ))
    }

    /// The times between consecutive final blocks of a shard that end in `period_ms`.
    pub fn list_gaps(&self, period_ms: &Range<u64>) -> Samples {
        let pairs =
            (self.blocks.values()).flat_map(|blocks| blocks.values().zip(blocks.values().skip(1)));
        let pairs = pairs.filter(|(_, child)| period_ms.contains(&child.final_at_ms));
        Samples::new(Vec::from_iter(pairs.map(|(parent, child)| {
            child.final_at_ms.saturating_sub(parent.final_at_ms)
        })))
    }

    /// The latencies of evenly spread payments between all shards that are submitted in `period_ms`. Each
    /// is debited by its shard's next block, and credited by the first block that reads that one.
    pub fn list_payment_latencies(&self, period_ms: &Range<u64>) -> Samples {
        let shards = Vec::from_iter(
            (self.blocks.values()).map(|blocks| Vec::from_iter(blocks.values().copied())),
        );
        let mut latencies_ms = Vec::new();
        for submitted_at_ms in period_ms.clone().step_by(SUBMISSION_INTERVAL_MS) {
            for source in &shards {
                let debit =
                    source.get(source.partition_point(|block| block.tick_ms <= submitted_at_ms));
                latencies_ms.extend(shards.iter().map(|destination| {
                    let credit = debit.and_then(|debit| {
                        destination.get(
                            destination
                                .partition_point(|block| block.master_ref < debit.master_height),
                        )
                    });
                    credit.map_or(u64::MAX, |credit| credit.final_at_ms - submitted_at_ms)
                }));
            }
        }
        Samples::new(latencies_ms)
    }
}

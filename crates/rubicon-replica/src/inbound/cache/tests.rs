//! Drains backlogs through the real planner, and counts what the cache loads and holds.

use rubicon_collator::{BlockInputs, InboundSlice, SliceContent};
use rubicon_payments::{Payments, PaymentsEngine, PaymentsState};
use rubicon_types::{
    Address, Hash, Limits, Message, ShardId, SliceBuilder, Transfer, TransferKind,
};

use super::*;
use crate::inbound::get_missing_input;

const SLICE_LENGTH: u32 = 400;
/// Less than one slice.
const LIMIT_BYTES: usize = 32 << 10;

/// Shard 0 of a chain whose master block 1 releases the whole backlog.
struct Replica {
    engine: PaymentsEngine,
    state: PaymentsState,
    backlog: Segment,
    cache: Cache,
    demand: Demand,
    loaded_slice_count: usize,
    miss_count: usize,
}

impl Replica {
    /// Each slice pays `account_count` accounts equally. A block executes 50 messages.
    fn new(slice_count: u8, account_count: u32) -> Self {
        let create_slice = |source| {
            let mut builder = SliceBuilder::default();
            for index in 0..SLICE_LENGTH {
                let mut destination = Address([0; 32]);
                destination.0[28..]
                    .copy_from_slice(&(index * account_count / SLICE_LENGTH).to_be_bytes());
                let transfer = Transfer {
                    kind: TransferKind::Credit,
                    hops: 0,
                    payment_id: Hash::ZERO,
                    sender: destination,
                    amount: 1,
                };
                builder.push(Message {
                    destination,
                    lt: index.into(),
                    payload: &transfer.encode(),
                });
            }
            InboundSlice::new(ShardId(source), 1, builder.finish())
        };
        let executor = Payments {
            fee: 1,
            max_payment_lifetime_ms: 1,
            execution_rounds: 96,
        };
        let limits = Limits {
            max_block_work: if account_count == 1 {
                100_000
            } else {
                50 * 125
            },
            account_quota_work: 2_000,
            max_account_work: 50 * 100,
            reserved_range_work: 5_000,
            ..Limits::default()
        };
        let mut replica = Self {
            engine: PaymentsEngine::new(executor, ShardId(0), 64, limits),
            state: PaymentsState::from_genesis_accounts(ShardId(0), []),
            backlog: Segment {
                slices: (0..slice_count).map(create_slice).collect(),
            },
            cache: Cache::new(LIMIT_BYTES),
            demand: Demand::default(),
            loaded_slice_count: 0,
            miss_count: 0,
        };
        replica.restart();
        replica
    }

    fn restart(&mut self) {
        (self.cache, self.demand) = (Cache::new(LIMIT_BYTES), Demand::default());
        (self.loaded_slice_count, self.miss_count) = (0, 0);
        self.demand
            .set_position(self.state.final_header(), self.state.final_position());
    }

    fn fill_cache(&mut self) {
        self.cache.evict(&self.demand);
        while let Some((height, selection)) = self.cache.list_loads(&self.demand, 1).pop() {
            let mut segment = if height == 1 {
                self.backlog.clone()
            } else {
                Segment::default()
            };
            for (index, inbound) in segment.slices.iter_mut().enumerate() {
                match selection.contains(index) {
                    true => self.loaded_slice_count += 1,
                    false => inbound.content = SliceContent::Unknown,
                }
            }
            self.cache.insert(height, segment);
            self.cache.evict(&self.demand);
        }
    }

    /// Builds and finalizes `block_count` blocks. Returns the most slices in memory after any one.
    fn run_blocks(&mut self, block_count: usize) -> usize {
        let run_block = |_| {
            let inputs = BlockInputs {
                chain_time_ms: self.state.final_header().chain_time_ms + 1,
                master_ref: 1,
                externals: Vec::new(),
            };
            loop {
                self.fill_cache();
                let queue = self.cache.create_view(&self.demand).queue;
                let Err(error) = self
                    .engine
                    .build_block(&mut self.state, &inputs, &queue, None)
                else {
                    break;
                };
                assert!(
                    self.demand.add_input(get_missing_input(&error).unwrap()),
                    "{error} again"
                );
                self.miss_count += 1;
            }
            self.state.finalize_oldest();
            assert_eq!(self.state.final_header().internal_count, 50);
            self.demand
                .set_position(self.state.final_header(), self.state.final_position());
            self.fill_cache();
            let slices = self
                .cache
                .entries
                .values()
                .flat_map(|entry| &entry.segment.slices);
            slices
                .filter(|inbound| inbound.get_slice().is_some())
                .count()
        };
        (0..block_count).map(run_block).max().unwrap()
    }
}

#[test]
fn memory_does_not_grow_with_the_backlog_and_slices_arrive_before_the_plan() {
    for account_count in [1, SLICE_LENGTH] {
        let [short, long] = [6, 64].map(|slice_count| {
            let mut replica = Replica::new(slice_count, account_count);
            // The first block passes or counts the new segment, and its export may follow.
            replica.run_blocks(1);
            (replica.run_blocks(24), replica.miss_count)
        });
        assert_eq!((short, long), ((2, 0), (2, 0)), "{account_count} accounts");
    }
}

#[test]
fn restart_in_a_range_loads_only_the_slices_that_it_reads() {
    let mut replica = Replica::new(64, 1);
    replica.run_blocks(17);
    replica.restart();
    assert_eq!(replica.run_blocks(1), 1);
    assert_eq!((replica.loaded_slice_count, replica.miss_count), (1, 0));
}

#[test]
fn restart_before_unread_messages_counts_them_without_keeping_them() {
    let [mut running, mut restarted] = [(); 2].map(|()| Replica::new(64, SLICE_LENGTH));
    running.run_blocks(20);
    restarted.run_blocks(17);
    restarted.restart();
    assert_eq!(restarted.run_blocks(3), 2);
    assert_eq!(restarted.state.final_header(), running.state.final_header());
}

#[test]
fn loads_beyond_the_lookahead_fit_in_the_cache() {
    let replica = Replica::new(1, 1);
    let mut cache = Cache::new(8 * replica.backlog.count_bytes());
    let count_loads = |cache: &Cache| cache.list_loads(&replica.demand, 100).len() as u64;
    assert_eq!(count_loads(&cache), LOOKAHEAD_SEGMENTS);
    cache.insert(1, replica.backlog.clone());
    assert_eq!(count_loads(&cache), LOOKAHEAD_SEGMENTS - 1 + 4);
}

#[test]
fn plan_that_leaves_the_window_gets_the_whole_segment() {
    let mut replica = Replica::new(8, 1);
    replica.run_blocks(3);
    let key = replica.backlog.slices[5].get_key(1, 0);
    replica.demand.add_input(MissingInput::Slice(key));
    replica.fill_cache();
    assert_eq!(*replica.cache.entries[&1].segment, replica.backlog);
}

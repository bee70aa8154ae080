//! Rebuilds a shard's outgoing slices, and tracks the messages that may still be in flight.

use std::{collections::BTreeMap, ops::AddAssign, sync::Arc};

use rubicon_types::{Address, Hash, Header, Message, QueueKey, ShardId, ShardSet, merkle};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    ShardPosition, ViolationKind,
    answers::PaymentKey,
    position::{PositionTable, get_watermark},
    violation::Violations,
};

/// Identifies a set of messages, together with their queue keys, whatever their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MessageTotals {
    pub count: u64,
    pub digest: u64,
}

impl MessageTotals {
    pub fn from_message(key: QueueKey, message: &Message<'_>) -> Self {
        let fields = [
            key.master_height,
            key.source_height,
            (u64::from(key.source_shard.0) << 32) | u64::from(key.index_in_slice),
            message.lt,
        ];
        let seed = xxh3_64_with_seed(fields.map(u64::to_le_bytes).as_flattened(), 0);
        let seed = xxh3_64_with_seed(&message.destination.0, seed);
        Self {
            count: 1,
            digest: xxh3_64_with_seed(message.payload, seed),
        }
    }
}

impl AddAssign for MessageTotals {
    fn add_assign(&mut self, other: Self) {
        self.count = self.count.wrapping_add(other.count);
        self.digest = self.digest.wrapping_add(other.digest);
    }
}

/// A message of the current block.
pub(crate) struct EmittedMessage<'a> {
    pub message: Message<'a>,
    pub amount: u64,
    /// The payment that emitted it, unless it is a forward or a bounce.
    pub payment: Option<PaymentKey>,
}

/// A message that is not known to have been executed.
struct RetainedMessage {
    key: QueueKey,
    destination: Address,
    totals: MessageTotals,
    amount: u64,
    payment: Option<PaymentKey>,
}

/// What one shard sent to another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OutboundSummary {
    pub emitted: MessageTotals,
    /// The destination's height for which the following fields hold.
    pub destination_height: u64,
    /// Whether messages that may have been in flight were discarded to bound memory.
    pub has_overflowed: bool,
    pub in_flight: MessageTotals,
    pub in_flight_amount: u128,
    /// The number of in-flight messages below the destination's `read_to`, by account.
    pub pending_counts: BTreeMap<Address, u64>,
    /// The number of in-flight credits whose payments were reported as settled.
    pub settled_in_flight_count: u64,
}

pub(crate) struct Outbox {
    positions: Arc<PositionTable>,
    summaries: Vec<OutboundSummary>,
    retained: Vec<RetainedMessage>,
    max_retained_count: usize,
    /// Twice the count that the last discard left, which amortizes the cost of discarding.
    discard_threshold: usize,
}

impl Outbox {
    pub fn new(shard_count: u8, positions: Arc<PositionTable>, max_retained_count: usize) -> Self {
        Self {
            positions,
            summaries: vec![OutboundSummary::default(); shard_count.into()],
            retained: Vec::new(),
            max_retained_count,
            discard_threshold: 0,
        }
    }

    fn get_shard_count(&self) -> u8 {
        self.summaries.len() as u8
    }

    /// Sorts a block's messages into slices, which gives them their keys, and checks `diff_root`.
    pub fn add_block(
        &mut self,
        header: &Header,
        master_height: u64,
        messages: &[EmittedMessage<'_>],
        violations: &mut Violations,
    ) {
        let shard_count = self.get_shard_count();
        let mut sorted: Vec<(ShardId, u64, &EmittedMessage<'_>)> = messages
            .iter()
            .map(|emitted| {
                let destination = &emitted.message.destination;
                let prefix = destination
                    .0
                    .first_chunk()
                    .expect("an address has 32 bytes");
                (
                    destination.shard(shard_count),
                    u64::from_be_bytes(*prefix),
                    emitted,
                )
            })
            .collect();
        let get_order =
            |emitted: &EmittedMessage<'_>| (emitted.message.destination, emitted.message.lt);
        sorted.sort_unstable_by(|left, right| {
            let by_prefix = (left.0, left.1).cmp(&(right.0, right.1));
            by_prefix.then_with(|| get_order(left.2).cmp(&get_order(right.2)))
        });
        let (mut destinations, mut slice_hashes) = (ShardSet::default(), Vec::new());
        let mut slice_bytes = Vec::new();
        for slice in sorted.chunk_by(|left, right| left.0 == right.0) {
            slice_bytes.clear();
            for (index_in_slice, &(shard, _, emitted)) in (0..).zip(slice) {
                let (source_shard, source_height) = (header.shard, header.height);
                let key = QueueKey {
                    master_height,
                    source_shard,
                    source_height,
                    index_in_slice,
                };
                emitted.message.write_to(&mut slice_bytes);
                self.retain_message(shard, key, emitted);
            }
            destinations.insert(slice[0].0);
            slice_hashes.push(Hash::of(&slice_bytes));
        }
        let (kind, diff_root) = (
            ViolationKind::Commitment,
            merkle::Tree::new(slice_hashes).root(),
        );
        violations.check_equal(kind, "diff_root", header.diff_root, diff_root);
        violations.check_equal(kind, "destinations", header.destinations, destinations);
        if self.retained.len() > self.discard_threshold {
            self.discard_executed_messages();
            self.enforce_retention_limit();
            self.discard_threshold = 2 * self.retained.len();
        }
    }

    fn retain_message(&mut self, shard: ShardId, key: QueueKey, emitted: &EmittedMessage<'_>) {
        let EmittedMessage {
            message,
            amount,
            payment,
        } = *emitted;
        let (totals, destination) = (
            MessageTotals::from_message(key, &message),
            message.destination,
        );
        self.summaries[shard.index()].emitted += totals;
        self.retained.push(RetainedMessage {
            key,
            destination,
            totals,
            amount,
            payment,
        });
    }

    /// Returns the positions that it used.
    fn discard_executed_messages(&mut self) -> Vec<Arc<ShardPosition>> {
        let (positions, shard_count) = (self.positions.list_positions(), self.get_shard_count());
        self.retained.retain(|message| {
            let position = &positions[message.destination.shard(shard_count).index()].position;
            message.key >= get_watermark(position, &message.destination)
        });
        positions
    }

    fn enforce_retention_limit(&mut self) {
        let shard_count = self.get_shard_count();
        let excess_count = self.retained.len().saturating_sub(self.max_retained_count);
        for message in self.retained.drain(..excess_count) {
            self.summaries[message.destination.shard(shard_count).index()].has_overflowed = true;
        }
    }

    /// Returns one summary per destination shard.
    pub fn finish(mut self, is_settled: impl Fn(PaymentKey) -> bool) -> Vec<OutboundSummary> {
        let (positions, shard_count) = (self.discard_executed_messages(), self.get_shard_count());
        for message in self.retained {
            let index = message.destination.shard(shard_count).index();
            let summary = &mut self.summaries[index];
            summary.in_flight += message.totals;
            summary.in_flight_amount += u128::from(message.amount);
            summary.settled_in_flight_count += u64::from(message.payment.is_some_and(&is_settled));
            if message.key < positions[index].position.read_to {
                *summary
                    .pending_counts
                    .entry(message.destination)
                    .or_default() += 1;
            }
        }
        for (summary, position) in self.summaries.iter_mut().zip(positions) {
            summary.destination_height = position.height;
        }
        self.summaries
    }
}

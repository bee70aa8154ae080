//! Derives a block's queue diff from its externals and results. Building and decoding share it.

use rubicon_types::{Message, QueueDiff, ShardId, Slice, SliceBuilder};

use crate::{
    Executor, Outbox,
    executor::{derive_messages, get_message, iterate_messages},
    prefetch::prefetch_spare_capacity,
    record::Results,
    workers::Workers,
};

/// The messages to one shard, in the order in which they were added. Their buffer becomes that of the slice.
#[derive(Clone, Default)]
struct Bucket {
    bytes: Vec<u8>,
    /// For each message, the first four bytes of its destination, and then its offset.
    sort_keys: Vec<u64>,
}

/// Collects a block's outgoing messages, one batch of externals at a time.
pub(crate) struct DiffBuilder {
    /// By destination shard.
    buckets: Vec<Bucket>,
    /// The externals that the block is expected to have, until the first ones arrive.
    expected_count: usize,
}

impl DiffBuilder {
    /// Creates the builder of a block with about `expected_count` externals.
    pub fn new(shard_count: u8, expected_count: usize) -> Self {
        Self {
            buckets: vec![Bucket::default(); shard_count.into()],
            expected_count,
        }
    }

    /// Adds the messages of the next `externals` in input order, which ran at `lts` with `outcomes`.
    pub fn add_externals<E: Executor>(
        &mut self,
        executor: &E,
        externals: &[E::External],
        outcomes: &[u8],
        lts: &[u64],
    ) {
        const READ_BACK_BYTES: usize = 4 << 10;
        let mut outbox = Outbox::default();
        outbox.bytes.reserve(2 * READ_BACK_BYTES);
        for ((external, &outcome), &lt) in externals.iter().zip(outcomes).zip(lts) {
            outbox.start_message(lt, u8::MAX);
            derive_messages(executor, external, outcome, &mut outbox);
            // Reading each message back at once would wait for its stores to reach the cache.
            if outbox.bytes.len() >= READ_BACK_BYTES {
                self.add_messages(&outbox.bytes);
                outbox.truncate(0);
            }
        }
        self.add_messages(&outbox.bytes);
    }

    /// Appends each of the encoded messages in `bytes` to its bucket.
    fn add_messages(&mut self, bytes: &[u8]) {
        let shard_count = self.buckets.len();
        if let Some((_, first)) = iterate_messages(bytes).next() {
            let message_count = std::mem::take(&mut self.expected_count) * 9 / 8 / shard_count;
            for bucket in self.buckets.iter_mut().filter(|_| message_count > 0) {
                bucket.sort_keys.reserve(message_count);
                (bucket.bytes)
                    .reserve(message_count * (Message::FRAMING_BYTES + first.payload.len()));
            }
        }
        for (offset, message) in iterate_messages(bytes) {
            let bucket = &mut self.buckets[message.destination.shard(shard_count as u8).index()];
            let prefix = u32::from_be_bytes(message.destination.0.as_chunks().0[0]);
            (bucket.sort_keys).push(u64::from(prefix) << 32 | bucket.bytes.len() as u64);
            let length = Message::FRAMING_BYTES + message.payload.len();
            bucket.bytes.extend_from_slice(&bytes[offset..][..length]);
            // The processor does not follow this many streams.
            prefetch_spare_capacity(&bucket.bytes);
        }
    }

    /// Adds `emitted`, the encoded messages that the commit record stores, and builds the slices.
    pub fn finish(mut self, emitted: &[u8], workers: Workers<'_>) -> QueueDiff {
        self.add_messages(emitted);
        let slices = workers.map(self.buckets, Bucket::into_slice);
        QueueDiff::new((0..).map(ShardId).zip(slices))
    }
}

impl Bucket {
    /// Sorts the messages by (destination, logical time).
    fn into_slice(mut self) -> Slice {
        let unsorted = self.bytes.clone();
        self.sort_keys.sort_unstable();
        let get_order = |sort_key: &u64| {
            let message = get_message(&unsorted, *sort_key as u32 as usize);
            (message.destination, message.lt)
        };
        for same_prefix in (self.sort_keys).chunk_by_mut(|left, right| left >> 32 == right >> 32) {
            let is_in_order = |left: &u64, right: &u64| {
                let (left, right) = (get_order(left), get_order(right));
                left.0 == right.0 && left.1 < right.1
            };
            if !same_prefix.is_sorted_by(is_in_order) {
                same_prefix.sort_by_key(get_order);
            }
        }
        // Caches count a slice by its length.
        if self.bytes.capacity() > unsorted.len() + unsorted.len() / 2 {
            self.bytes = Vec::with_capacity(unsorted.len());
        }
        let mut builder = SliceBuilder::with_buffer(self.bytes, self.sort_keys.len());
        for &sort_key in &self.sort_keys {
            builder.push_encoded(&unsorted[sort_key as u32 as usize..]);
        }
        builder.finish()
    }
}

/// Builds the diff of a block in one piece.
pub(crate) fn derive_diff<E: Executor>(
    executor: &E,
    shard_count: u8,
    externals: &[E::External],
    results: &Results,
    workers: Workers<'_>,
) -> QueueDiff {
    let mut builder = DiffBuilder::new(shard_count, externals.len());
    let (outcomes, lts) = (&results.external_outcomes, &results.external_lts);
    builder.add_externals(executor, externals, outcomes, lts);
    builder.finish(&results.emitted, workers)
}

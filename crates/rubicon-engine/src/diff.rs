//! Derives a block's queue diff from its externals and results. Building and decoding share it.

use rubicon_types::{Message, QueueDiff, ShardId, Slice};

use crate::{
    Executor, Outbox,
    executor::{derive_messages, get_message, iterate_messages},
    prefetch::{prefetch, prefetch_spare_capacity, prefetch_start},
    sort::sort_by_upper_half,
    workers::Workers,
};

/// The bits of a sort key: those of the shard, and then the first ones of the destination.
const KEY_BITS: u32 = 22;
/// The processor predicts the rest of a longer buffer.
const MAX_PREFETCHED_BYTES: usize = 4 << 10;

/// A block's outgoing messages by destination shard, in the order in which they were added.
#[derive(Clone, Debug, Default)]
pub(crate) struct Buckets {
    /// Each becomes the buffer of its slice.
    buffers: Vec<Vec<u8>>,
    /// For each message, its key and then its offset in its buffer.
    items: Vec<u64>,
    prefix_bits: u32,
}

impl Buckets {
    #[inline(always)]
    pub fn push_message(&mut self, message: Message<'_>) {
        let shard = message.destination.shard(self.buffers.len() as u8);
        let prefix = message.destination.get_prefix().swap_bytes();
        let key = u32::from(shard.0) << self.prefix_bits | prefix >> (32 - self.prefix_bits);
        let buffer = &mut self.buffers[shard.index()];
        self.items.push(u64::from(key) << 32 | buffer.len() as u64);
        message.write_to(buffer);
        // The processor does not follow this many streams.
        prefetch_spare_capacity(buffer);
    }
}

/// Collects a block's outgoing messages, one batch of externals at a time.
pub(crate) struct DiffBuilder(Buckets);

impl DiffBuilder {
    /// Creates the builder of a block with about `expected_count` externals. `expected_bytes` has the
    /// likely size of each shard's slice, or is empty.
    pub fn new(shard_count: u8, expected_count: usize, expected_bytes: &[usize]) -> Self {
        let create_buffer = |shard: usize| {
            let byte_count = expected_bytes.get(shard).copied().unwrap_or(0);
            // About three standard deviations of the difference between two blocks.
            let spare_bytes = (48 * byte_count.isqrt()).max(byte_count / 16);
            Vec::with_capacity(byte_count + spare_bytes.min(byte_count / 2))
        };
        Self(Buckets {
            buffers: (0..shard_count.into()).map(create_buffer).collect(),
            items: Vec::with_capacity(expected_count + expected_count / 8),
            prefix_bits: KEY_BITS - u32::from(shard_count).next_power_of_two().ilog2(),
        })
    }

    /// Adds the messages of the next `externals` in input order, which ran at `lts` with `outcomes`.
    pub fn add_externals<E: Executor>(
        &mut self,
        executor: &E,
        externals: &[E::External],
        outcomes: &[u8],
        lts: &[u64],
    ) {
        for buffer in &self.0.buffers {
            prefetch_start(&buffer[buffer.len()..]);
            prefetch_spare_capacity(buffer);
        }
        let mut outbox = Outbox::default();
        outbox.buckets = Some(std::mem::take(&mut self.0));
        for ((external, &outcome), &lt) in externals.iter().zip(outcomes).zip(lts) {
            outbox.start_message(lt, u8::MAX);
            derive_messages(executor, external, outcome, &mut outbox);
        }
        self.0 = outbox.buckets.expect("the outbox keeps its buckets");
    }

    /// Adds `emitted`, the encoded messages that the commit record stores, and builds the slices.
    pub fn finish(self, emitted: &[u8], workers: Workers<'_>) -> QueueDiff {
        let Self(mut buckets) = self;
        iterate_messages(emitted).for_each(|(_, message)| buckets.push_message(message));
        sort_by_upper_half(&mut buckets.items, 1 << KEY_BITS);
        let mut items = &mut buckets.items[..];
        let take_items = |(shard, buffer)| {
            let count = items.partition_point(|item| item >> (32 + buckets.prefix_bits) <= shard);
            (
                buffer,
                items.split_off_mut(..count).expect("count is in range"),
            )
        };
        let mut tasks = Vec::from_iter((0..).zip(buckets.buffers).map(take_items));
        let task_length = tasks.len().div_ceil(workers.thread_count());
        let slices = workers.map(tasks.chunks_mut(task_length).collect(), |tasks| {
            let (mut unsorted, indexes) = (Vec::new(), 0..tasks.len());
            let create_slice = |index: usize| {
                let next = tasks.get(index + 1).map_or(&[][..], |(buffer, _)| buffer);
                prefetch(&next[..next.len().min(MAX_PREFETCHED_BYTES)]);
                let (buffer, items) = &mut tasks[index];
                sort_messages(std::mem::take(buffer), items, &mut unsorted)
            };
            Vec::from_iter(indexes.map(create_slice))
        });
        QueueDiff::new((0..).map(ShardId).zip(slices.into_iter().flatten()))
    }
}

/// Sorts the messages in `buffer` by (destination, logical time). `items` are theirs, in order of their keys.
fn sort_messages(mut buffer: Vec<u8>, items: &mut [u64], unsorted: &mut Vec<u8>) -> Slice {
    unsorted.clone_from(&buffer);
    let get_order = |item: &u64| {
        let message = get_message(unsorted, *item as u32 as usize);
        (message.destination, message.lt)
    };
    for same_key in items.chunk_by_mut(|left, right| left >> 32 == right >> 32) {
        let is_in_order = |left: &u64, right: &u64| {
            let (left, right) = (get_order(left), get_order(right));
            left.0 == right.0 && left.1 < right.1
        };
        if !same_key.is_sorted_by(is_in_order) {
            same_key.sort_by_key(get_order);
        }
    }
    // Caches count a slice by its length.
    if buffer.capacity() > 2 * unsorted.len() {
        buffer = Vec::with_capacity(unsorted.len());
    }
    Slice::from_encodings(
        buffer,
        items.iter().map(|&item| &unsorted[item as u32 as usize..]),
    )
}

//! Derives a block's queue diff from its externals and results. Building and decoding share it.

use rubicon_types::{Address, Message, QueueDiff, ShardId, Slice, SliceBuilder};

use crate::{
    Executor, Outbox,
    executor::{derive_messages, get_message, iterate_messages},
    prefetch::prefetch,
    record::Results,
    workers::Workers,
};

/// Where the messages that the externals emitted are in the diff.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct CreditIndex {
    /// For each external, the end of its messages in `locations`.
    ends: Vec<u32>,
    /// Each message's destination shard and index in its slice.
    locations: Vec<(ShardId, u32)>,
    /// By destination shard and index in the slice: the index of the external that emitted the
    /// message, or `u32::MAX` if none did.
    emitters: Vec<Vec<u32>>,
}

impl CreditIndex {
    /// The [`emitters`](Self::emitters) of the slice that has the messages to `destination`.
    pub fn get_emitters(&self, destination: &Address) -> &[u32] {
        &self.emitters[destination.shard(self.emitters.len() as u8).index()]
    }

    pub fn get_locations(&self, external_index: usize) -> &[(ShardId, u32)] {
        let start = external_index
            .checked_sub(1)
            .map_or(0, |previous| self.ends[previous]);
        &self.locations[start as usize..self.ends[external_index] as usize]
    }
}

/// An emitted message. Sorting compares a prefix of the destination, to stay within the cache.
#[derive(Clone, Copy)]
struct SortEntry {
    /// The first eight bytes of the destination, then the logical time.
    key: [u64; 2],
    offset: u32,
    emission_index: u32,
}

/// Collects a block's outgoing messages, one batch of externals at a time.
pub(crate) struct DiffBuilder {
    outbox: Outbox,
    /// The messages of `outbox`, by destination shard.
    buckets: Vec<Vec<SortEntry>>,
    message_count: u32,
    /// See [`CreditIndex::ends`].
    ends: Vec<u32>,
}

impl DiffBuilder {
    pub fn new(shard_count: u8) -> Self {
        Self {
            outbox: Outbox::default(),
            buckets: vec![Vec::new(); shard_count.into()],
            message_count: 0,
            ends: Vec::new(),
        }
    }

    /// Reserves space for the messages of about `external_count` more externals.
    pub fn reserve(&mut self, external_count: usize) {
        const TYPICAL_MESSAGE_BYTES: usize = 120;
        (self.outbox.bytes).reserve(external_count * TYPICAL_MESSAGE_BYTES);
        self.ends.reserve(external_count);
        let bucket_capacity = external_count * 5 / 4 / self.buckets.len();
        for bucket in &mut self.buckets {
            bucket.reserve(bucket_capacity);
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
        const READ_BACK_BYTES: usize = 16 << 10;
        self.reserve(externals.len());
        let (mut start, mut end) = (self.outbox.bytes.len(), self.message_count);
        for ((external, &outcome), &lt) in externals.iter().zip(outcomes).zip(lts) {
            self.outbox.start_message(lt, u8::MAX);
            derive_messages(executor, external, outcome, &mut self.outbox);
            end += u32::from(u8::MAX - self.outbox.remaining_count);
            self.ends.push(end);
            // Reading each message back at once would wait for its stores to reach the cache.
            if self.outbox.bytes.len() - start >= READ_BACK_BYTES {
                self.add_to_buckets(std::mem::replace(&mut start, self.outbox.bytes.len()));
            }
        }
        self.add_to_buckets(start);
    }

    /// Adds the messages of the outbox from byte `start` on to their buckets.
    #[inline]
    fn add_to_buckets(&mut self, start: usize) {
        let shard_count = self.buckets.len() as u8;
        for (offset, message) in iterate_messages(&self.outbox.bytes[start..]) {
            let prefix = (message.destination.0.first_chunk()).expect("an address has 32 bytes");
            self.buckets[message.destination.shard(shard_count).index()].push(SortEntry {
                key: [u64::from_be_bytes(*prefix), message.lt],
                offset: (start + offset) as u32,
                emission_index: self.message_count,
            });
            self.message_count += 1;
        }
    }

    /// Adds `emitted`, the encoded messages that the commit record stores, and builds the slices.
    pub fn finish(mut self, emitted: &[u8], workers: Workers<'_>) -> (QueueDiff, CreditIndex) {
        let start = self.outbox.bytes.len();
        self.outbox.bytes.extend_from_slice(emitted);
        self.add_to_buckets(start);

        let bytes = &self.outbox.bytes;
        let average_bytes = bytes.len().div_ceil(self.message_count.max(1) as usize);
        let slices = workers.map(self.buckets.iter_mut().collect(), |bucket| {
            build_slice(bucket, bytes, average_bytes)
        });
        let shards = (0..self.buckets.len() as u8).map(ShardId);
        let mut locations = vec![(ShardId(0), 0); self.message_count as usize];
        for (shard, bucket) in shards.clone().zip(&self.buckets) {
            for (index, entry) in (0..).zip(bucket) {
                locations[entry.emission_index as usize] = (shard, index);
            }
        }
        let ends = self.ends;
        let mut external_indexes = Vec::with_capacity(locations.len());
        for (external_index, &end) in (0..).zip(&ends) {
            external_indexes.resize(end as usize, external_index);
        }
        external_indexes.resize(locations.len(), u32::MAX);
        let get_emitter = |entry: &SortEntry| external_indexes[entry.emission_index as usize];
        let emitters = (self.buckets.iter())
            .map(|bucket| bucket.iter().map(get_emitter).collect())
            .collect();
        (
            QueueDiff::new(shards.zip(slices)),
            CreditIndex {
                ends,
                locations,
                emitters,
            },
        )
    }
}

/// Builds the diff of a block in one piece.
pub(crate) fn derive_diff<E: Executor>(
    executor: &E,
    shard_count: u8,
    externals: &[E::External],
    results: &Results,
    workers: Workers<'_>,
) -> (QueueDiff, CreditIndex) {
    let mut builder = DiffBuilder::new(shard_count);
    let (outcomes, lts) = (&results.external_outcomes, &results.external_lts);
    builder.add_externals(executor, externals, outcomes, lts);
    builder.finish(&results.emitted, workers)
}

/// Sorts `entries` by (destination, logical time), and copies their messages from `bytes`.
fn build_slice(entries: &mut [SortEntry], bytes: &[u8], average_bytes: usize) -> Slice {
    const PREFETCH_DISTANCE: usize = 16;
    const MAX_EARLY_PREFETCHES: usize = 2048;
    let prefetch_message = |entry: &SortEntry| {
        let rest = &bytes[entry.offset as usize..];
        prefetch(&rest[..rest.len().min(average_bytes)]);
    };
    // These arrive during the sort. The comparison of destinations would wait for each.
    (entries.iter().take(MAX_EARLY_PREFETCHES))
        .for_each(|entry| prefetch(&bytes[entry.offset as usize]));
    entries
        .sort_unstable_by_key(|entry| (u128::from(entry.key[0]) << 64) | u128::from(entry.key[1]));
    let get_destination = |entry: &SortEntry| &bytes[entry.offset as usize..][..32];
    let payload_bytes = entries.len() * average_bytes.saturating_sub(Message::FRAMING_BYTES);
    let mut builder = SliceBuilder::with_capacity(entries.len(), payload_bytes);
    for same_prefix in entries.chunk_by_mut(|left, right| left.key[0] == right.key[0]) {
        if same_prefix[1..]
            .iter()
            .any(|entry| get_destination(entry) != get_destination(&same_prefix[0]))
        {
            same_prefix.sort_by_key(get_destination);
        }
    }
    entries
        .iter()
        .take(PREFETCH_DISTANCE)
        .for_each(prefetch_message);
    for (index, entry) in entries.iter().enumerate() {
        entries
            .get(index + PREFETCH_DISTANCE)
            .inspect(|upcoming| prefetch_message(upcoming));
        builder.push(get_message(bytes, entry.offset as usize));
    }
    builder.finish()
}

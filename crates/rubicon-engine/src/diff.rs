//! Derives a block's queue diff from its externals and results. Building and decoding share it.

use rubicon_types::{QueueDiff, ShardId, Slice, SliceBuilder};

use crate::{
    Executor, Outbox,
    executor::{get_message, iterate_messages},
    record::Results,
    workers::Workers,
};

/// Where the messages that the externals emitted are in the diff.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct CreditIndex {
    /// For each external, the end of its messages in `locations`.
    ends: Vec<u32>,
    /// Each message's destination shard and index in its slice.
    locations: Vec<(ShardId, u32)>,
}

impl CreditIndex {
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

pub(crate) fn derive_diff<E: Executor>(
    executor: &E,
    shard_count: u8,
    externals: &[E::External],
    results: &Results,
    workers: Workers<'_>,
) -> (QueueDiff, CreditIndex) {
    const TYPICAL_MESSAGE_BYTES: usize = 120;
    let mut outbox = Outbox::default();
    outbox
        .bytes
        .reserve(externals.len() * TYPICAL_MESSAGE_BYTES + results.emitted.len());
    let bucket_capacity = externals.len() * 3 / 2 / usize::from(shard_count);
    let mut buckets: Vec<Vec<SortEntry>> = (0..shard_count)
        .map(|_| Vec::with_capacity(bucket_capacity))
        .collect();
    let mut message_count = 0;
    let mut add_to_buckets = |bytes: &[u8], start: usize| {
        for (offset, message) in iterate_messages(&bytes[start..]) {
            let prefix = u64::from_be_bytes(
                *message
                    .destination
                    .0
                    .first_chunk()
                    .expect("an address has 32 bytes"),
            );
            let entry = SortEntry {
                key: [prefix, message.lt],
                offset: (start + offset) as u32,
                emission_index: message_count,
            };
            buckets[message.destination.shard(shard_count).index()].push(entry);
            message_count += 1;
        }
        message_count
    };

    let mut ends = Vec::with_capacity(externals.len());
    for ((external, &outcome), &lt) in externals
        .iter()
        .zip(&results.external_outcomes)
        .zip(&results.external_lts)
    {
        let start = outbox.bytes.len();
        outbox.start_message(lt, u8::MAX);
        executor.emit_external(external, outcome, &mut outbox);
        ends.push(add_to_buckets(&outbox.bytes, start));
    }
    let start = outbox.bytes.len();
    outbox.bytes.extend_from_slice(&results.emitted);
    add_to_buckets(&outbox.bytes, start);

    let average_bytes = outbox.bytes.len().div_ceil(message_count.max(1) as usize);
    let slices = workers.map(buckets.iter_mut().collect(), |bucket| {
        build_slice(bucket, &outbox.bytes, average_bytes)
    });
    let mut locations = vec![(ShardId(0), 0); message_count as usize];
    for (shard, bucket) in (0..shard_count).map(ShardId).zip(&buckets) {
        (0..)
            .zip(bucket)
            .for_each(|(index, entry)| locations[entry.emission_index as usize] = (shard, index));
    }
    (
        QueueDiff::new((0..shard_count).map(ShardId).zip(slices)),
        CreditIndex { ends, locations },
    )
}

/// Sorts `entries` by (destination, logical time), and copies their messages from `bytes`.
fn build_slice(entries: &mut [SortEntry], bytes: &[u8], average_bytes: usize) -> Slice {
    const FRAMING_BYTES: usize = 41;
    entries
        .sort_unstable_by_key(|entry| (u128::from(entry.key[0]) << 64) | u128::from(entry.key[1]));
    let get_destination = |entry: &SortEntry| &bytes[entry.offset as usize..][..32];
    let payload_bytes = entries.len() * average_bytes.saturating_sub(FRAMING_BYTES);
    let mut builder = SliceBuilder::with_capacity(entries.len(), payload_bytes);
    for same_prefix in entries.chunk_by_mut(|left, right| left.key[0] == right.key[0]) {
        if same_prefix[1..]
            .iter()
            .any(|entry| get_destination(entry) != get_destination(&same_prefix[0]))
        {
            same_prefix.sort_by_key(get_destination);
        }
        same_prefix
            .iter()
            .for_each(|entry| builder.push(get_message(bytes, entry.offset as usize)));
    }
    builder.finish()
}

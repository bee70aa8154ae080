//! The indexed form of a batch.
//!
//! ```text
//! indexed   = prefix_length:varint address_count:varint width:u8 bit_length:varint
//!             prefix:prefix_length references:bit_length address:32*
//! reference = 0:bit                       the next address
//!           | 1:bit number:width bits     account index * shard count + shard
//! ```

use bytes::Bytes;
use rubicon_types::{
    Address, ByteReader, ShardId,
    bits::{BitReader, BitWriter, count_bits},
    varint,
};

use crate::batch::MAX_BATCH_BYTES;

const ADDRESS_BYTES: usize = size_of::<Address>();

/// Splits `batch` into its prefix and its last `address_count` addresses.
pub(super) fn split_batch(batch: &[u8], address_count: usize) -> (&[u8], Vec<Address>) {
    let (prefix, addresses) = batch.split_at(batch.len() - address_count * ADDRESS_BYTES);
    let addresses = addresses.as_chunks().0.iter().copied().map(Address);
    (prefix, addresses.collect())
}

/// Encodes the batch that consists of `prefix` and `addresses`, whose accounts have `indexes`.
pub(super) fn encode_batch(
    prefix: &[u8],
    addresses: &[Address],
    indexes: &[Option<u32>],
    shard_count: u8,
) -> Vec<u8> {
    let max_index = indexes.iter().flatten().max().copied().unwrap_or(0);
    let width = count_bits((u64::from(max_index) + 1) * u64::from(shard_count) - 1);
    let (mut references, mut unindexed) = (BitWriter::default(), Vec::new());
    for (address, index) in addresses.iter().zip(indexes) {
        references.write_flag(index.is_some());
        match index {
            Some(index) => {
                let first_number = u64::from(*index) * u64::from(shard_count);
                let shard = address.shard(shard_count);
                references.write_bits(first_number + u64::from(shard.0), width);
            }
            None => unindexed.extend_from_slice(&address.0),
        }
    }
    let (references, mut header) = (references.into_bytes(), Vec::new());
    for number in [
        prefix.len(),
        addresses.len(),
        width as usize,
        references.len(),
    ] {
        varint::write(&mut header, number as u64);
    }
    [&header, prefix, &references, &unindexed].concat()
}

/// Restores a batch from the untrusted `indexed`. `get_addresses` resolves account indexes. The
/// caller must check the result's hash.
pub(super) fn restore_batch(
    indexed: &[u8],
    shard_count: u8,
    get_addresses: impl FnOnce(&[(ShardId, u32)]) -> Option<Vec<Address>>,
) -> Option<Bytes> {
    let reader = &mut ByteReader::new(indexed);
    let mut read_number = |limit: usize| {
        let number = varint::read(reader).ok()?;
        (number <= limit as u64).then_some(number as usize)
    };
    let prefix_length = read_number(MAX_BATCH_BYTES)?;
    let address_count = read_number((MAX_BATCH_BYTES - prefix_length) / ADDRESS_BYTES)?;
    let (width, bit_length) = (read_number(40)? as u32, read_number(MAX_BATCH_BYTES)?);
    let prefix = reader.read_bytes(prefix_length).ok()?;
    let mut references = BitReader::new(reader.read_bytes(bit_length).ok()?);
    let mut flags = Vec::with_capacity(address_count);
    let mut accounts = Vec::with_capacity(address_count);
    for _ in 0..address_count {
        flags.push(references.read_flag());
        if flags.last() == Some(&true) {
            let (number, shard_count) = (references.read_bits(width), u64::from(shard_count));
            let index = u32::try_from(number / shard_count).ok()?;
            accounts.push((ShardId((number % shard_count) as u8), index));
        }
    }
    let mut resolved = get_addresses(&accounts)?.into_iter();
    let mut batch = Vec::with_capacity(prefix_length + address_count * ADDRESS_BYTES);
    batch.extend_from_slice(prefix);
    for is_indexed in flags {
        match is_indexed {
            true => batch.extend_from_slice(&resolved.next()?.0),
            false => batch.extend_from_slice(reader.read_array::<ADDRESS_BYTES>().ok()?),
        }
    }
    (references.is_at_end() && reader.remaining().is_empty()).then(|| batch.into())
}

/// Calls `map` once with the keys of each shard, and returns the values in the order of `keys`.
pub(super) fn map_by_shard<K: Copy + Default, V: Copy>(
    keys: &[(ShardId, K)],
    shard_count: u8,
    mut map: impl FnMut(ShardId, &[K]) -> Option<Vec<V>>,
) -> Option<impl Iterator<Item = V>> {
    let mut offsets = vec![0; usize::from(shard_count) + 1];
    (keys.iter()).for_each(|(shard, _)| offsets[shard.index() + 1] += 1);
    (1..offsets.len()).for_each(|index| offsets[index] += offsets[index - 1]);
    let mut ends = offsets.clone();
    let take_offset = |offsets: &mut [usize], shard: ShardId| {
        offsets[shard.index()] += 1;
        offsets[shard.index()] - 1
    };
    let mut sorted_keys = vec![K::default(); keys.len()];
    (keys.iter()).for_each(|(shard, key)| sorted_keys[take_offset(&mut ends, *shard)] = *key);
    let mut values = Vec::with_capacity(keys.len());
    for (shard, range) in (0..shard_count).zip(offsets.windows(2)) {
        if range[0] < range[1] {
            values.extend(map(ShardId(shard), &sorted_keys[range[0]..range[1]])?);
        }
    }
    Some((keys.iter()).map(move |(shard, _)| values[take_offset(&mut offsets, *shard)]))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const SHARD_COUNT: u8 = 5;

    type Restore = dyn Fn(&[u8]) -> Option<Bytes>;

    /// Returns a batch, its indexed form, and a function that restores one.
    fn create_fixture() -> (Vec<u8>, Vec<u8>, Box<Restore>) {
        let mut random = StdRng::seed_from_u64(1);
        let batch = Vec::from_iter((0..7 + 40 * ADDRESS_BYTES).map(|_| random.random::<u8>()));
        let (prefix, addresses) = split_batch(&batch, 40);
        let indexes =
            Vec::from_iter((0..40).map(|index| (index % 4 > 0).then_some(u32::MAX - index)));
        let indexed = encode_batch(prefix, &addresses, &indexes, SHARD_COUNT);
        let restore = move |indexed: &[u8]| {
            restore_batch(indexed, SHARD_COUNT, |accounts| {
                let get_address = |&(shard, index): &(ShardId, u32)| {
                    (addresses.get((u32::MAX - index) as usize).copied())
                        .filter(|address| address.shard(SHARD_COUNT) == shard)
                };
                accounts.iter().map(get_address).collect()
            })
        };
        (batch, indexed, Box::new(restore))
    }

    #[test]
    fn batch_with_known_and_unknown_addresses_is_restored() {
        let (batch, indexed, restore) = create_fixture();
        // 40 flags, and 30 numbers of 35 bits.
        assert_eq!(indexed.len(), 5 + 7 + 137 + 10 * ADDRESS_BYTES);
        assert_eq!(restore(&indexed), Some(batch.into()));
    }

    #[test]
    fn damaged_form_is_refused_or_gives_a_batch_within_the_limit() {
        let (_, indexed, restore) = create_fixture();
        assert_eq!(restore(&[&indexed[..], &[0]].concat()), None);
        for offset in 0..indexed.len() {
            assert_eq!(restore(&indexed[..offset]), None);
            for mask in [1, 0x40, 0x80, 0xff] {
                let mut damaged = indexed.clone();
                damaged[offset] ^= mask;
                assert!(restore(&damaged).is_none_or(|batch| batch.len() <= MAX_BATCH_BYTES));
            }
        }
    }
}

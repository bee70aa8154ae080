//! The batch equation: `8 (Σ z R + Σ z h A - (Σ z s) B) = 0`, with a secret weight `z` per signature.
//!
//! A weight is one of 2^64 consecutive integers. With an invalid signature in the batch, and all other
//! weights fixed, at most one of them satisfies the equation.

use std::cell::Cell;

use rand::RngExt;

use crate::{
    BatchItem, Hint,
    decompression::{decompress_by_guesses, decompress_by_hints, decompress_by_roots},
    field::Field,
    multiscalar::{Multipliers, ShortWindows, sum_multiples},
    root_cache::RootCache,
    scalar::{ProductSum, Scalar},
    sha512::ChallengeHasher,
    simd::{Arithmetic, Row, Vector, prefetch},
    storage::StoredAddend,
};

/// The encoded point `B`.
pub(crate) const BASE_POINT: Row = {
    let mut bytes = [0x66; 32];
    bytes[0] = 0x58;
    bytes
};

/// 10 MiB, which holds the points of a verifier's largest job.
const MAX_KEPT_POINT_COUNT: usize = 5 << 14;

thread_local! {
    /// A check overwrites each point that it uses. Initializing them first took 2% of its time.
    static POINT_BUFFER: Cell<Vec<StoredAddend>> = const { Cell::new(Vec::new()) };
}

/// The bits of an entry of [`KeyTerms::indexes`] that also depend on its key.
const TAG_MASK: u32 = 0xfff << 20;

/// The terms with a full scalar: one per distinct key, and that of `B`.
struct KeyTerms<'a> {
    keys: Vec<&'a Row>,
    scalars: Vec<Scalar>,
    /// The entry of `cache` for each key.
    roots: Vec<Option<Row>>,
    cache: Option<&'a RootCache>,
    /// A direct-mapped cache of the index of a key's term. A miss only costs a further term.
    indexes: Vec<u32>,
}

pub(crate) fn verify_batch<F: Field<Vector: Vector>>(
    prefix: &[u8],
    items: &[BatchItem<'_>],
    hints: &[Hint],
    cache: Option<&RootCache>,
) -> bool {
    let short_windows = ShortWindows::new(2 * items.len());
    let bias_word = short_windows.compute_bias_word();
    let mut weight_words = vec![0u64; items.len()];
    rand::rng().fill(&mut weight_words[..]);
    let terms = F::Vector::call_outlined(
        #[inline(always)]
        || KeyTerms::new::<F::Vector>(prefix, items, &weight_words, bias_word, cache),
    );
    let Some(KeyTerms {
        keys,
        scalars,
        roots,
        ..
    }) = terms
    else {
        return false;
    };
    let multipliers = Multipliers::new(short_windows, &scalars, &weight_words);
    let mut buffer = POINT_BUFFER.take();
    let term_count = multipliers.count_terms();
    if buffer.len() <= term_count {
        buffer = vec![StoredAddend::IDENTITY; term_count + 1];
    }
    buffer[term_count] = StoredAddend::IDENTITY;
    let points = &mut buffer[..=term_count];
    let (key_points, commitment_points) = points.split_at_mut(keys.len());
    let commitments = Vec::from_iter(items.iter().map(BatchItem::get_commitment));
    let remaining_keys = F::Vector::call_outlined(
        #[inline(always)]
        || decompress_by_guesses::<F>(&keys, &roots, key_points),
    );
    let remaining_commitments = F::Vector::call_outlined(
        #[inline(always)]
        || decompress_by_hints::<F>(&commitments, hints, commitment_points),
    );
    let is_valid = decompress_by_roots::<F>(&keys, &remaining_keys, cache, key_points).is_empty()
        && decompress_by_roots::<F>(
            &commitments,
            &remaining_commitments,
            None,
            commitment_points,
        )
        .is_empty()
        && F::Vector::call_outlined(
            #[inline(always)]
            || {
                sum_multiples::<F>(&multipliers, points).find_small_order_lanes()
                    == F::Vector::ALL_LANES
            },
        );
    if buffer.len() <= MAX_KEPT_POINT_COUNT {
        POINT_BUFFER.set(buffer);
    }
    is_valid
}

impl<'a> KeyTerms<'a> {
    /// The weight of item `i` is `weight_words[i] - bias_word`. Returns `None` if an `s` is not canonical.
    #[inline(always)]
    fn new<V: Vector>(
        prefix: &[u8],
        items: &'a [BatchItem<'_>],
        weight_words: &[u64],
        bias_word: u64,
        cache: Option<&'a RootCache>,
    ) -> Option<Self> {
        let mut terms = Self {
            keys: Vec::with_capacity(items.len() + 1),
            scalars: Vec::with_capacity(items.len() + 1),
            roots: Vec::with_capacity(items.len() + 1),
            cache,
            indexes: vec![u32::MAX; (2 * items.len()).next_power_of_two()],
        };
        let mut hasher = ChallengeHasher::new(prefix);
        // The sums of |z| s for positive and negative z.
        let mut response_sums = [ProductSum::default(); 2];
        let mut upcoming_items = items;
        for (items, words) in items
            .chunks(V::LANE_COUNT)
            .zip(weight_words.chunks(V::LANE_COUNT))
        {
            upcoming_items = &upcoming_items[items.len()..];
            // These misses overlap with the hashing.
            for item in items {
                prefetch(&terms.indexes[terms.locate_key(&item.public_key).0]);
            }
            for item in upcoming_items.iter().take(V::LANE_COUNT) {
                prefetch(std::ptr::from_ref(item).wrapping_add(V::LANE_COUNT));
                prefetch(item.message.as_ptr());
            }
            if let Some(cache) = cache {
                items
                    .iter()
                    .for_each(|item| cache.prefetch_root(&item.public_key));
                let next_items = upcoming_items.iter().take(V::LANE_COUNT);
                next_items.for_each(|item| cache.prefetch_tags(&item.public_key));
            }
            let challenges = hasher.hash_items::<V>(items);
            for ((item, word), challenge) in items.iter().zip(words).zip(&challenges) {
                let (magnitude, sign) = (word.abs_diff(bias_word), usize::from(*word < bias_word));
                response_sums[sign].add_product(item.decode_response()?, magnitude);
                let product = Scalar::multiply_digest(challenge, magnitude);
                terms.add_term(&item.public_key, [product, product.negate()][sign]);
            }
        }
        let [positive, negative] = response_sums.map(ProductSum::to_scalar);
        terms.add_term(&BASE_POINT, negative.add(positive.negate()));
        Some(terms)
    }

    /// The slot of `key` in `indexes`, and its tag.
    #[inline(always)]
    fn locate_key(&self, key: &Row) -> (usize, u32) {
        // The first bytes of a key may select its shard.
        let hash = u32::from_le_bytes(key.as_chunks().0[4]);
        (hash as usize & (self.indexes.len() - 1), hash & TAG_MASK)
    }

    #[inline(always)]
    fn add_term(&mut self, key: &'a Row, scalar: Scalar) {
        let (slot, tag) = self.locate_key(key);
        // A different tag leaves an index that is out of range, so no other key is read.
        let index = (self.indexes[slot] ^ tag) as usize;
        if self.keys.get(index) == Some(&key) {
            self.scalars[index] = self.scalars[index].add(scalar);
        } else {
            self.indexes[slot] = self.keys.len() as u32 ^ tag;
            self.keys.push(key);
            self.scalars.push(scalar);
            (self.roots).push(self.cache.and_then(|cache| cache.guess_root(key)));
        }
    }
}

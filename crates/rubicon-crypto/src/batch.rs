//! The batch equation: `8 (Σ z R + Σ z h A - (Σ z s) B) = 0`, with a secret weight `z` per signature.
//!
//! A weight is one of 2^64 consecutive integers, times a fixed power of two. With an invalid
//! signature in the batch, and all other weights fixed, at most one of them satisfies the equation.

use rand::RngExt;

use crate::{
    BatchItem, Hint,
    decompression::{decompress_by_guesses, decompress_by_hints, decompress_by_roots},
    field::Field,
    multiscalar::{Multipliers, WORD_COUNT, WindowPlan, sum_multiples},
    root_cache::RootCache,
    scalar::{ProductSum, Scalar},
    sha512::ChallengeHasher,
    simd::{Arithmetic, Row, Vector},
    storage::StoredAddend,
};

/// The encoded point `B`.
pub(crate) const BASE_POINT: Row = {
    let mut bytes = [0x66; 32];
    bytes[0] = 0x58;
    bytes
};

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
    let plan = WindowPlan::new(
        items.len() + items.len() / WORD_COUNT,
        F::Vector::LANE_COUNT,
    );
    let mut weight_words = vec![0u64; items.len()];
    rand::rng().fill(&mut weight_words[..]);
    let terms = F::Vector::call_outlined(
        #[inline(always)]
        || KeyTerms::new::<F::Vector>(prefix, items, &weight_words, plan.bias_word, cache),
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
    let multipliers = Multipliers::new(plan, &scalars, &weight_words);
    let mut points = vec![StoredAddend::default(); multipliers.count_points()];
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
    decompress_by_roots::<F>(&keys, &remaining_keys, cache, key_points).is_empty()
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
                sum_multiples::<F>(&multipliers, &points).find_small_order_lanes()
                    == F::Vector::ALL_LANES
            },
        )
}

impl<'a> KeyTerms<'a> {
    /// The weight of item `i` is `weight_words[i] - bias_word`, times 2^(64 (`i` mod 4)). That spreads
    /// the terms of the points `R` evenly over all windows. Returns `None` if an `s` is not canonical.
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
        // The sums of |z| s for each power of two, and for positive and negative z.
        let mut response_sums = [[ProductSum::default(); 2]; WORD_COUNT];
        let mut upcoming_items = items;
        for (items, words) in items
            .chunks(V::LANE_COUNT)
            .zip(weight_words.chunks(V::LANE_COUNT))
        {
            upcoming_items = &upcoming_items[items.len()..];
            // The cache's two dependent misses overlap with the hashing.
            if let Some(cache) = cache {
                items
                    .iter()
                    .for_each(|item| cache.prefetch_root(&item.public_key));
                let next_items = upcoming_items.iter().take(V::LANE_COUNT);
                next_items.for_each(|item| cache.prefetch_tags(&item.public_key));
            }
            let challenges = hasher.hash_items::<V>(items);
            for start in (0..items.len()).step_by(WORD_COUNT) {
                unroll!(word_shift in [0, 1, 2, 3] { if let Some(item) = items.get(start + word_shift) {
                    let word = words[start + word_shift];
                    let (magnitude, sign) = (word.abs_diff(bias_word), usize::from(word < bias_word));
                    response_sums[word_shift][sign].add_product(item.decode_response()?, magnitude);
                    let product = Scalar::multiply_digest(&challenges[start + word_shift], magnitude, word_shift);
                    terms.add_term(&item.public_key, [product, product.negate()][sign]);
                }});
            }
        }
        for (word_shift, [positive, negative]) in response_sums.into_iter().enumerate() {
            let difference =
                (negative.to_scalar(word_shift)).add(positive.to_scalar(word_shift).negate());
            terms.add_term(&BASE_POINT, difference);
        }
        Some(terms)
    }

    #[inline(always)]
    fn add_term(&mut self, key: &'a Row, scalar: Scalar) {
        // The first bytes of a key may select its shard.
        let hash = u32::from_le_bytes(key.as_chunks().0[4]) as usize;
        let slot = hash & (self.indexes.len() - 1);
        let index = self.indexes[slot] as usize;
        if self.keys.get(index) == Some(&key) {
            self.scalars[index] = self.scalars[index].add(scalar);
        } else {
            self.indexes[slot] = self.keys.len() as u32;
            self.keys.push(key);
            self.scalars.push(scalar);
            (self.roots).push(self.cache.and_then(|cache| cache.guess_root(key)));
        }
    }
}

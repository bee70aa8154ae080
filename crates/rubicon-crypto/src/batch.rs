//! The batch equation: `8 (Σ z R + Σ z h A - (Σ z s) B) = 0`, with a secret weight `z` per signature.

use std::borrow::Borrow;

use rand::RngExt;

use crate::{
    BatchItem,
    field::{Field, Words},
    multiscalar::{Multiplier, sum_multiples},
    point::{AffinePoints, CHAIN_COUNT, CompressedPoints, raise_to_root_exponent, read_coordinate},
    root_cache::RootCache,
    scalar::{ProductSum, Scalar},
    sha512::compute_challenges,
    simd::{Arithmetic, Row, Vector},
};

/// The encoded point `B`.
const BASE_POINT: Row = {
    let mut bytes = [0x66; 32];
    bytes[0] = 0x58;
    bytes
};

/// The equation's terms. Those of the points `R` are first, one per signature.
struct Terms<'a> {
    encodings: Vec<&'a Row>,
    multipliers: Vec<Multiplier>,
    /// A direct-mapped cache of the index of a key's term. A miss only costs a further term.
    key_indices: Vec<u32>,
}

pub(crate) fn verify_batch<F: Field<Vector: Vector>>(
    prefix: &[u8],
    items: &[BatchItem<'_>],
    cache: Option<&RootCache>,
) -> bool {
    let challenges = compute_challenges::<F::Vector>(prefix, items);
    let terms = F::Vector::call_outlined(
        #[inline(always)]
        || Terms::new(items, &challenges),
    );
    let Some(mut terms) = terms else {
        return false;
    };
    let points = F::Vector::call_outlined(
        #[inline(always)]
        || {
            let known_roots = match cache {
                Some(cache) => terms.find_cached_roots::<F>(items.len(), cache),
                None => Vec::new(),
            };
            decompress_points::<F>(&terms.encodings, &known_roots, items.len(), cache)
        },
    );
    let Some(points) = points else {
        return false;
    };
    F::Vector::call_outlined(
        #[inline(always)]
        || {
            let sum = sum_multiples::<F>(terms.multipliers, items.len(), &points);
            sum.multiply_by_power_of_two(3).is_identity()
        },
    )
}

impl<'a> Terms<'a> {
    /// Returns `None` if an `s` is not canonical.
    #[inline(always)]
    fn new(items: &'a [BatchItem<'_>], challenges: &[[u8; 64]]) -> Option<Self> {
        let mut terms = Self {
            encodings: Vec::with_capacity(2 * items.len() + 1),
            multipliers: Vec::with_capacity(2 * items.len() + 1),
            key_indices: vec![u32::MAX; (2 * items.len()).next_power_of_two()],
        };
        let mut weights = vec![0i128; items.len()];
        rand::rng().fill(&mut weights[..]);
        // The sums of |z| s for positive and for negative z.
        let mut response_sums = [ProductSum::default(); 2];
        for (item, weight) in items.iter().zip(&weights) {
            let response = Scalar::decode_canonical(item.signature.last_chunk()?)?;
            let (magnitude, is_negative) = (weight.unsigned_abs(), weight.is_negative());
            response_sums[usize::from(is_negative)].add_product(response, magnitude);
            let magnitude = Scalar([magnitude as u64, (magnitude >> 64) as u64, 0, 0]);
            terms.encodings.push(item.signature.first_chunk()?);
            terms.multipliers.push(Multiplier {
                magnitude,
                is_negative,
            });
        }
        for (index, item) in items.iter().enumerate() {
            let magnitude =
                Scalar::multiply_digest(&challenges[index], weights[index].unsigned_abs());
            terms.add_key_term(&item.public_key, magnitude, weights[index].is_negative());
        }
        let [positive, negative] = response_sums.map(ProductSum::to_scalar);
        terms.add_key_term(&BASE_POINT, negative.add(positive.negate()), false);
        Some(terms)
    }

    #[inline(always)]
    fn add_key_term(&mut self, key: &'a Row, magnitude: Scalar, is_negative: bool) {
        // The first bytes of a key may select its shard.
        let hash = u32::from_le_bytes(key.as_chunks().0[4]) as usize;
        let slot = hash & (self.key_indices.len() - 1);
        let index = self.key_indices[slot] as usize;
        if self.encodings.get(index) == Some(&key) {
            let merged = &mut self.multipliers[index];
            let has_same_sign = merged.is_negative == is_negative;
            merged.magnitude = (merged.magnitude).add(if has_same_sign {
                magnitude
            } else {
                magnitude.negate()
            });
        } else {
            self.key_indices[slot] = self.encodings.len() as u32;
            self.encodings.push(key);
            self.multipliers.push(Multiplier {
                magnitude,
                is_negative,
            });
        }
    }

    /// Moves the key terms whose root `cache` has to the end, and returns those roots in order.
    #[inline(always)]
    fn find_cached_roots<F: Field<Vector: Vector>>(
        &mut self,
        first_key: usize,
        cache: &RootCache,
    ) -> Vec<Row> {
        let mut roots = cache.guess_roots(&self.encodings[first_key..]);
        let mut unknown_count = 0;
        for start in (0..roots.len()).step_by(F::Vector::LANE_COUNT) {
            let lanes = start..roots.len().min(start + F::Vector::LANE_COUNT);
            let keys = CompressedPoints::<F>::new(load_padded(
                &self.encodings[first_key..][lanes.clone()],
            ));
            let (_, root_lanes) =
                keys.check_root(&read_coordinate(load_padded(&roots[lanes.clone()])));
            for index in lanes.filter(|index| root_lanes >> (index - start) & 1 == 0) {
                roots.swap(unknown_count, index);
                self.encodings[first_key..].swap(unknown_count, index);
                self.multipliers[first_key..].swap(unknown_count, index);
                unknown_count += 1;
            }
        }
        roots.split_off(unknown_count)
    }
}

/// Loads one of `rows` per lane, and the last one into the remaining lanes.
#[inline(always)]
fn load_padded<V: Vector>(rows: &[impl Borrow<Row>]) -> [V; 4] {
    V::load_rows(|lane| rows[lane.min(rows.len() - 1)].borrow())
}

/// Returns `None` if a point is not on the curve. The last vector is padded with the last point.
///
/// `known_roots` are those of the last encodings. The other roots from `first_key` on go to `cache`.
#[inline(always)]
fn decompress_points<F: Field<Vector: Vector>>(
    encodings: &[&Row],
    known_roots: &[Row],
    first_key: usize,
    cache: Option<&RootCache>,
) -> Option<Vec<AffinePoints<Words<F>>>> {
    let lane_count = F::Vector::LANE_COUNT;
    let unknown_count = (encodings.len() - known_roots.len()).next_multiple_of(lane_count);
    let (unknown, known) = encodings.split_at(unknown_count.min(encodings.len()));
    let mut points = Vec::with_capacity(encodings.len().div_ceil(lane_count));
    visit_roots::<F>(
        unknown,
        #[inline(always)]
        |start, vector, root| {
            points.push(vector.decompress(root)?.pack());
            if let Some(cache) = cache {
                let keys = &unknown[start..unknown.len().min(start + lane_count)];
                store_roots(cache, keys, first_key.saturating_sub(start), root);
            }
            Some(())
        },
    )?;
    let known_roots = &known_roots[known_roots.len() - known.len()..];
    for (rows, roots) in known.chunks(lane_count).zip(known_roots.chunks(lane_count)) {
        let vector = CompressedPoints::<F>::new(load_padded(rows));
        points.push(
            vector
                .decompress(&read_coordinate(load_padded(roots)))?
                .pack(),
        );
    }
    Some(points)
}

/// Stores the roots of `keys` in `cache`. A key that is not on the curve gets an entry that no check accepts.
pub(crate) fn cache_roots<F: Field<Vector: Vector>>(keys: &[Row], cache: &RootCache) {
    let keys = Vec::from_iter(keys);
    F::Vector::call_outlined(
        #[inline(always)]
        || {
            visit_roots::<F>(
                &keys,
                #[inline(always)]
                |start, _, root| {
                    let end = keys.len().min(start + F::Vector::LANE_COUNT);
                    store_roots(cache, &keys[start..end], 0, root);
                    Some(())
                },
            )
        },
    );
}

/// Calls `visit` with the first index, the points and the candidate roots of each vector of
/// `encodings`, until it returns `None`.
#[inline(always)]
fn visit_roots<F: Field<Vector: Vector>>(
    encodings: &[&Row],
    mut visit: impl FnMut(usize, &CompressedPoints<F>, &F) -> Option<()>,
) -> Option<()> {
    let lane_count = F::Vector::LANE_COUNT;
    let (mut compressed, mut powers, mut start) = (Vec::new(), Vec::new(), 0);
    for chains in encodings.chunks(CHAIN_COUNT * lane_count) {
        compressed.clear();
        powers.clear();
        for rows in chains.chunks(lane_count) {
            let vector = CompressedPoints::<F>::new(load_padded(rows));
            powers.push(vector.compute_base());
            compressed.push(vector);
        }
        raise_to_root_exponent(&mut powers);
        for (vector, power) in compressed.iter().zip(&powers) {
            visit(start, vector, &vector.compute_root(power))?;
            start += lane_count;
        }
    }
    Some(())
}

/// Stores the lanes of `roots` from `first_lane` on, each under the key with its index in `keys`.
#[inline(always)]
fn store_roots<F: Field<Vector: Vector>>(
    cache: &RootCache,
    keys: &[&Row],
    first_lane: usize,
    roots: &F,
) {
    if first_lane >= keys.len() {
        return;
    }
    let digits = roots.to_canonical_digits();
    for (lane, key) in keys.iter().enumerate().skip(first_lane) {
        let get_digit = |index: usize| digits[index].as_lanes()[lane];
        cache.store_root(key, std::array::from_fn(get_digit));
    }
}

//! The batch equation: `8 (Σ z R + Σ z h A - (Σ z s) B) = 0`, with a secret weight `z` per signature.

use rand::RngExt;

use crate::{
    BatchItem,
    field::{Field, Words},
    multiscalar::{Multiplier, sum_multiples},
    point::{AffinePoints, CHAIN_COUNT, CompressedPoints, raise_to_root_exponent},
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
) -> bool {
    let challenges = compute_challenges::<F::Vector>(prefix, items);
    let terms = F::Vector::call_outlined(
        #[inline(always)]
        || Terms::new(items, &challenges),
    );
    let Some(terms) = terms else {
        return false;
    };
    let points = F::Vector::call_outlined(
        #[inline(always)]
        || decompress_points::<F>(&terms.encodings),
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
}

/// Returns `None` if a point is not on the curve. The last vector is padded with the last point.
#[inline(always)]
fn decompress_points<F: Field<Vector: Vector>>(
    encodings: &[&Row],
) -> Option<Vec<AffinePoints<Words<F>>>> {
    let lane_count = F::Vector::LANE_COUNT;
    let mut points = Vec::with_capacity(encodings.len().div_ceil(lane_count));
    let (mut compressed, mut powers) = (Vec::new(), Vec::new());
    for chains in encodings.chunks(CHAIN_COUNT * lane_count) {
        compressed.clear();
        powers.clear();
        for rows in chains.chunks(lane_count) {
            let words = F::Vector::load_rows(|lane| rows[lane.min(rows.len() - 1)]);
            let vector = CompressedPoints::<F>::new(words);
            powers.push(vector.compute_base());
            compressed.push(vector);
        }
        raise_to_root_exponent(&mut powers);
        for (vector, power) in compressed.iter().zip(&powers) {
            points.push(vector.decompress(power)?.pack());
        }
    }
    Some(points)
}

//! Pippenger's bucket method with signed digits.
//!
//! The lanes hold consecutive windows of the scalars, a *group*. One vector addition adds one point
//! to a bucket of each of these windows, so two lanes never update the same bucket.

use std::ops::Range;

use crate::{
    field::{Field, Words},
    point::{Addend, AffinePoints, Points},
    scalar::{Scalar, add_multiple},
    simd::{Arithmetic, MAX_LANE_COUNT, Row, Vector, prefetch},
};

/// Each half of a scalar has its own groups, since half of the scalars have no upper half.
const HALF_BITS: u32 = 128;
/// The buckets of a group then fit the second-level cache.
const MAX_DIGIT_BITS: u32 = 8;
/// The terms whose buckets are selected before any is added, so that no addition waits for its digits.
const CHUNK_LENGTH: usize = 64;

/// The signed scalar of one point.
#[derive(Clone, Copy)]
pub(crate) struct Multiplier {
    pub magnitude: Scalar,
    pub is_negative: bool,
}

/// The windows that share the lanes.
#[derive(Clone, Copy)]
struct Group {
    offset_bits: u32,
    digit_bits: u32,
}

/// One lane of packed [`Points`]. Row `i` has word `i` of each coordinate.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Bucket([Row; 5]);

/// The buckets to which one term is added, and the lanes in which its digit is negative.
#[derive(Clone, Copy, Default)]
struct Selection {
    indices: [u16; MAX_LANE_COUNT],
    negative_lanes: u8,
}

impl Group {
    /// A window holds its digit plus this, so digits range from `-bias` to `bias + 1`.
    fn get_bias(self) -> u64 {
        (1 << (self.digit_bits - 1)) - 1
    }

    /// Reads this group's digits of `multiplier`, which includes the biases.
    #[inline(always)]
    fn select_buckets(self, multiplier: &Multiplier, lane_count: usize) -> Selection {
        let half_index = (self.offset_bits / HALF_BITS) as usize;
        let [low, high] = multiplier.magnitude.0.as_chunks().0[half_index];
        let half = u128::from(high) << 64 | u128::from(low);
        let (windows, bias) = (
            (half >> (self.offset_bits % HALF_BITS)) as u64,
            self.get_bias(),
        );
        let mut selection = Selection::default();
        for (lane, index) in selection.indices[..lane_count].iter_mut().enumerate() {
            let window = windows >> (lane as u32 * self.digit_bits) & (2 * bias + 1);
            let digit = window as i16 - bias as i16;
            *index = digit.unsigned_abs() * lane_count as u16 + lane as u16;
            selection.negative_lanes |= u8::from(digit < 0) << lane;
        }
        selection
    }
}

/// Divides the half at `offset_bits` into the groups that sum `term_count` terms fastest.
fn plan_groups(
    offset_bits: u32,
    term_count: usize,
    lane_count: u32,
) -> impl Iterator<Item = Group> {
    let lane_bits = HALF_BITS / lane_count;
    let list_widths = move |count: u32| (0..count).map(move |index| (lane_bits + index) / count);
    // Summing a bucket costs about as much as adding 2.5 terms.
    let estimate_cost = |count: &u32| -> usize {
        list_widths(*count)
            .map(|bits| term_count + (5 << bits) / 4)
            .sum()
    };
    let group_count = (lane_bits / MAX_DIGIT_BITS..=lane_bits / 2).min_by_key(estimate_cost);
    list_widths(group_count.expect("the range is not empty")).scan(
        offset_bits,
        move |next_offset, digit_bits| {
            let offset_bits =
                std::mem::replace(next_offset, *next_offset + lane_count * digit_bits);
            Some(Group {
                offset_bits,
                digit_bits,
            })
        },
    )
}

/// Returns the integer that has its group's bias in every window.
fn sum_biases(groups: &[Group], lane_count: u32) -> [u64; 4] {
    let mut halves = [0u128; 2];
    for group in groups {
        for offset_bits in (0..lane_count).map(|lane| group.offset_bits + lane * group.digit_bits) {
            halves[(offset_bits / HALF_BITS) as usize] |=
                u128::from(group.get_bias()) << (offset_bits % HALF_BITS);
        }
    }
    std::array::from_fn(|index| (halves[index / 2] >> (index % 2 * 64)) as u64)
}

/// Returns Σ `multipliers[i]` times point `i` in every lane.
///
/// The first `short_count` magnitudes must be at most 2^127, so that they fit the lower half with
/// their biases. Their digits in the upper half are then zero.
#[inline(always)]
pub(crate) fn sum_multiples<F: Field<Vector: Vector>>(
    mut multipliers: Vec<Multiplier>,
    short_count: usize,
    points: &[AffinePoints<Words<F>>],
) -> Points<F> {
    let (lane_count, term_count) = (F::Vector::LANE_COUNT as u32, multipliers.len());
    let groups: Vec<_> = plan_groups(0, term_count, lane_count)
        .chain(plan_groups(HALF_BITS, term_count - short_count, lane_count))
        .collect();
    let biases = sum_biases(&groups, lane_count);
    for multiplier in &mut multipliers {
        add_multiple(&mut multiplier.magnitude.0, &biases, 1);
    }
    let (mut sum, mut buckets) = (Points::<F>::create_identity(), Vec::new());
    for group in groups.into_iter().rev() {
        let start = if group.offset_bits < HALF_BITS {
            0
        } else {
            short_count
        };
        F::Vector::call_outlined(
            #[inline(always)]
            || fill_buckets::<F>(&mut buckets, group, start..term_count, &multipliers, points),
        );
        for window_sum in split_lanes(&sum_buckets::<F>(&buckets))[..lane_count as usize]
            .iter()
            .rev()
        {
            sum =
                (sum.multiply_by_power_of_two(group.digit_bits)).add(&load_points(|_| window_sum));
        }
    }
    sum
}

/// Adds each term to `buckets[|digit| * LANE_COUNT + lane]`. `multipliers` include the biases.
#[inline(always)]
fn fill_buckets<F: Field<Vector: Vector>>(
    buckets: &mut Vec<Bucket>,
    group: Group,
    terms: Range<usize>,
    multipliers: &[Multiplier],
    points: &[AffinePoints<Words<F>>],
) {
    let (lane_count, bias) = (F::Vector::LANE_COUNT, group.get_bias());
    buckets.clear();
    buckets.resize(
        (bias as usize + 2) * lane_count,
        split_lanes(&Points::<F>::create_identity())[0],
    );
    let buckets = &mut buckets[..];
    let mut selections = [Selection::default(); CHUNK_LENGTH + 1];
    for start in terms.clone().step_by(CHUNK_LENGTH) {
        let chunk = &multipliers[start..terms.end.min(start + CHUNK_LENGTH)];
        for (selection, multiplier) in selections.iter_mut().zip(chunk) {
            *selection = group.select_buckets(multiplier, lane_count);
        }
        for (offset, multiplier) in chunk.iter().enumerate() {
            let term = start + offset;
            let (source, source_lane) = (&points[term / lane_count], term % lane_count);
            let is_negated =
                source.negated_lanes >> source_lane & 1 != u8::from(multiplier.is_negative);
            let Selection {
                indices,
                negative_lanes,
            } = &selections[offset];
            let negative_lanes = negative_lanes ^ u8::from(is_negated).wrapping_neg();
            let addend = broadcast_point::<F>(source, source_lane, negative_lanes);
            let bucket_points = load_points::<F>(|lane| &buckets[usize::from(indices[lane])]);
            for &index in &selections[offset + 1].indices[..lane_count] {
                prefetch(buckets.as_ptr().wrapping_add(index.into()));
            }
            store_points(&bucket_points.add_affine(&addend), buckets, indices);
        }
    }
}

/// Returns the point of `source_lane` in every lane, negated in `negative_lanes`.
#[inline(always)]
fn broadcast_point<F: Field<Vector: Vector>>(
    source: &AffinePoints<Words<F>>,
    source_lane: usize,
    negative_lanes: u8,
) -> Addend<F> {
    let Addend {
        sum,
        difference,
        product,
    } = &source.addend;
    let parts = [
        (sum, difference),
        (difference, sum),
        (product, &source.negated_product),
    ];
    let mut words = [[F::Vector::splat(0); 5]; 3];
    unroll!(part in [0, 1, 2] { unroll!(index in 0..5 {
        let positive = F::Vector::splat(parts[part].0[index].as_lanes()[source_lane]);
        let negative = F::Vector::splat(parts[part].1[index].as_lanes()[source_lane]);
        words[part][index] = positive.replace_lanes(negative_lanes, negative);
    });});
    Addend {
        sum: F::unpack(words[0]),
        difference: F::unpack(words[1]),
        product: F::unpack(words[2]),
    }
}

/// Returns Σ `digit * bucket` for each lane.
#[inline(always)]
fn sum_buckets<F: Field<Vector: Vector>>(buckets: &[Bucket]) -> Points<F> {
    let (mut suffix_sum, mut weighted_sum) = (Points::create_identity(), Points::create_identity());
    for lanes in buckets.chunks_exact(F::Vector::LANE_COUNT).skip(1).rev() {
        suffix_sum = suffix_sum.add(&load_points(|lane| &lanes[lane]));
        weighted_sum = suffix_sum.add(&weighted_sum);
    }
    weighted_sum
}

#[inline(always)]
fn load_points<'a, F: Field<Vector: Vector>>(
    get_bucket: impl Fn(usize) -> &'a Bucket,
) -> Points<F> {
    let [mut x, mut y, mut z, mut t] = [[F::Vector::splat(0); 5]; 4];
    unroll!(index in 0..5 {
        [x[index], y[index], z[index], t[index]] = F::Vector::load_rows(#[inline(always)] |lane| &get_bucket(lane).0[index]);
    });
    Points {
        x: F::unpack(x),
        y: F::unpack(y),
        z: F::unpack(z),
        t: F::unpack(t),
    }
}

#[inline(always)]
fn store_points<F: Field<Vector: Vector>>(
    points: &Points<F>,
    buckets: &mut [Bucket],
    indices: &[u16; MAX_LANE_COUNT],
) {
    let (x, y, z, t) = (
        points.x.pack(),
        points.y.pack(),
        points.z.pack(),
        points.t.pack(),
    );
    unroll!(index in 0..5 {
        let words = [x[index], y[index], z[index], t[index]];
        F::Vector::store_rows(words, #[inline(always)] |lane, row| buckets[usize::from(indices[lane])].0[index] = row);
    });
}

#[inline(always)]
fn split_lanes<F: Field<Vector: Vector>>(points: &Points<F>) -> [Bucket; MAX_LANE_COUNT] {
    let mut lanes = [Bucket::default(); MAX_LANE_COUNT];
    store_points(points, &mut lanes, &[0, 1, 2, 3, 4, 5, 6, 7]);
    lanes
}

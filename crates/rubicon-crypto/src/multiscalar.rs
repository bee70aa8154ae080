//! Pippenger's bucket method with signed digits.
//!
//! A 256-bit scalar has one *limb* per lane, and each limb has the same windows. One vector addition
//! adds a term to a bucket of one window of every limb, so two lanes never update the same bucket.

use crate::{
    field::Field,
    point::{Addend, Points},
    scalar::{Scalar, add_multiple},
    simd::{Arithmetic, MAX_LANE_COUNT, Vector, prefetch},
    storage::{
        StoredAddend, StoredPoint, broadcast_addend, load_addend, load_points, split_lanes,
        store_points,
    },
};

/// The words of a scalar. So many terms with a one-word scalar cost as much as one with a full scalar.
pub(crate) const WORD_COUNT: usize = 4;
/// The buckets of all lanes then take 1.3 MB, about the second-level cache.
const MAX_WINDOW_BITS: u32 = 11;
/// The rows whose buckets are selected before any is added, so that no addition waits for its digits.
const CHUNK_LENGTH: usize = 128;

/// The widths of a limb's windows, from the least significant.
pub(crate) struct WindowPlan {
    widths: Vec<u32>,
    /// The word that has each window's bias.
    pub bias_word: u64,
}

/// A window holds its digit plus this, so digits range from `-bias` to `bias + 1`.
fn get_bias(width: u32) -> usize {
    (1 << (width - 1)) - 1
}

impl WindowPlan {
    /// Chooses the windows that sum `row_count` terms with full scalars fastest.
    pub fn new(row_count: usize, lane_count: usize) -> Self {
        let limb_bits = 256 / lane_count as u32;
        let list_widths = |count: u32| (0..count).map(move |index| (limb_bits + index) / count);
        // Summing a bucket costs about as much as adding 2.5 terms.
        let estimate_cost = |count: &u32| -> usize {
            (list_widths(*count).map(|width| row_count + (5 << width) / 4)).sum()
        };
        let counts = limb_bits.div_ceil(MAX_WINDOW_BITS)..=limb_bits / 2;
        let widths = Vec::from_iter(list_widths(
            (counts.min_by_key(estimate_cost)).expect("the range is not empty"),
        ));
        let word_widths = widths
            .iter()
            .rev()
            .cycle()
            .take(widths.len() * lane_count / WORD_COUNT);
        let bias_word = word_widths.fold(0, |word, &width| word << width | get_bias(width) as u64);
        Self { widths, bias_word }
    }
}

/// The scalars of one multiplication, including the biases.
///
/// Each of the first `full_count` rows is the scalar of the point with its index. Each later row has
/// the one-word scalars of the next four points, and word `i` counts 2^(64 `i`) times.
pub(crate) struct Multipliers {
    plan: WindowPlan,
    rows: Vec<[u64; WORD_COUNT]>,
    full_count: usize,
}

impl Multipliers {
    /// Each of `short_words` includes `plan.bias_word`.
    pub fn new(plan: WindowPlan, full_scalars: &[Scalar], short_words: &[u64]) -> Self {
        let (full_count, biases) = (full_scalars.len(), [plan.bias_word; WORD_COUNT]);
        let mut rows = vec![biases; full_count + short_words.len().div_ceil(WORD_COUNT)];
        for (row, Scalar(words)) in rows.iter_mut().zip(full_scalars) {
            // A scalar is below 2^254, and the biases are below 2^255.
            add_multiple(row, words, 1);
        }
        rows[full_count..].as_flattened_mut()[..short_words.len()].copy_from_slice(short_words);
        Self {
            plan,
            rows,
            full_count,
        }
    }

    /// The number of points, including those that pad the last row.
    pub fn count_points(&self) -> usize {
        self.full_count + (self.rows.len() - self.full_count) * WORD_COUNT
    }
}

/// One window of every limb.
#[derive(Clone, Copy)]
struct Window {
    offset_bits: u32,
    width: u32,
}

/// The buckets to which one row is added, and the lanes in which its digit is negative.
#[derive(Clone, Copy, Default)]
struct Selection {
    indexes: [u64; MAX_LANE_COUNT],
    negated_lanes: u8,
}

impl Window {
    /// The bucket of a digit is at `|digit| * LANE_COUNT + lane`.
    #[inline(always)]
    fn select_buckets<V: Vector>(self, row: &[u64; WORD_COUNT]) -> Selection {
        let bias = V::splat(get_bias(self.width) as u64);
        let windows = (V::split_limbs(row).shift_right(self.offset_bits)).keep_low_bits(self.width);
        let digits = windows.subtract(bias);
        let positive_lanes = digits.shift_right(63).find_zero_lanes();
        let magnitudes = bias.subtract(windows).replace_lanes(positive_lanes, digits);
        let mut indexes = [0; MAX_LANE_COUNT];
        indexes[..V::LANE_COUNT]
            .copy_from_slice(magnitudes.shift_left(V::LANE_COUNT.ilog2()).as_lanes());
        unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] { indexes[lane] += lane as u64 });
        Selection {
            indexes,
            negated_lanes: !positive_lanes,
        }
    }

    /// Adds the addend of each of `rows` to its buckets.
    #[inline(always)]
    fn fill_buckets<F: Field<Vector: Vector>>(
        self,
        buckets: &mut [StoredPoint],
        rows: &[[u64; WORD_COUNT]],
        get_addend: impl Fn(usize) -> Addend<F>,
    ) {
        let lane_count = F::Vector::LANE_COUNT;
        let mut selections = [Selection::default(); CHUNK_LENGTH + 2];
        for start in (0..rows.len()).step_by(CHUNK_LENGTH) {
            for (selection, row) in selections.iter_mut().zip(&rows[start..]) {
                *selection = self.select_buckets::<F::Vector>(row);
            }
            for offset in 0..CHUNK_LENGTH.min(rows.len() - start) {
                prefetch(rows.as_ptr().wrapping_add(start + offset + CHUNK_LENGTH));
                let Selection {
                    indexes,
                    negated_lanes,
                } = &selections[offset];
                let sums = load_points::<F>(
                    #[inline(always)]
                    |lane| &buckets[indexes[lane] as usize],
                );
                for &index in &selections[offset + 2].indexes[..lane_count] {
                    prefetch(buckets.as_ptr().wrapping_add(index as usize));
                }
                let sums = sums.add_affine(&get_addend(start + offset), *negated_lanes);
                store_points(&sums, buckets, |lane| indexes[lane] as usize);
            }
        }
    }
}

/// Returns the sum of each of `points` times its scalar, in every lane.
#[inline(always)]
pub(crate) fn sum_multiples<F: Field<Vector: Vector>>(
    multipliers: &Multipliers,
    points: &[StoredAddend],
) -> Points<F> {
    let lane_count = F::Vector::LANE_COUNT;
    let limb_bits = 256 / lane_count as u32;
    let (full_rows, short_rows) = multipliers.rows.split_at(multipliers.full_count);
    let (full_points, short_points) = points.split_at(multipliers.full_count);
    let short_points = short_points.as_chunks::<WORD_COUNT>().0;
    let identity = Points::<F>::create_identity();
    let (mut limb_sums, mut buckets, mut offset_bits) = (identity, Vec::new(), limb_bits);
    for &width in multipliers.plan.widths.iter().rev() {
        offset_bits -= width;
        let window = Window { offset_bits, width };
        buckets.clear();
        buckets.resize(
            (get_bias(width) + 2) * lane_count,
            split_lanes(&identity)[0],
        );
        F::Vector::call_outlined(
            #[inline(always)]
            || {
                window.fill_buckets::<F>(
                    &mut buckets,
                    full_rows,
                    #[inline(always)]
                    |row| {
                        prefetch(full_points.as_ptr().wrapping_add(row + 4));
                        broadcast_addend(&full_points[row])
                    },
                )
            },
        );
        F::Vector::call_outlined(
            #[inline(always)]
            || {
                window.fill_buckets::<F>(
                    &mut buckets,
                    short_rows,
                    #[inline(always)]
                    |row| {
                        prefetch(short_points.as_ptr().wrapping_add(row + 2));
                        load_addend(|lane| &short_points[row][lane * WORD_COUNT / lane_count])
                    },
                )
            },
        );
        // A bucket is in as many suffix sums as its digit says.
        let mut suffix_sum = identity;
        limb_sums = limb_sums.multiply_by_power_of_two(width);
        for lanes in buckets.chunks_exact(lane_count).skip(1).rev() {
            suffix_sum = suffix_sum.add(&load_points(|lane| &lanes[lane]));
            limb_sums = limb_sums.add(&suffix_sum);
        }
    }
    let lanes = split_lanes(&limb_sums);
    let mut sum = load_points::<F>(|_| &lanes[lane_count - 1]);
    for limb_sum in lanes[..lane_count - 1].iter().rev() {
        sum = (sum.multiply_by_power_of_two(limb_bits)).add(&load_points(|_| limb_sum));
    }
    sum
}

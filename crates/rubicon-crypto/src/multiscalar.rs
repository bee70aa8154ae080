//! Pippenger's method with signed digits, over terms that are sorted by digit.
//!
//! A 256-bit scalar has one *limb* per lane, and each limb has the same windows. For one window, a lane
//! adds its terms in descending order of the digit's magnitude, and saves its sum after each magnitude.
//! A term with the magnitude `d` is in `d` of those *suffix sums*, so their total is the window's.
//! There are no buckets to update, so the cache does not limit a window's width.

use crate::{
    field::Field,
    point::Points,
    scalar::{Scalar, add_multiple},
    simd::{Arithmetic, MAX_LANE_COUNT, Vector, prefetch},
    storage::{PackedPoints, StoredAddend, StoredPoint, load_addend, load_points},
};

/// The words of a scalar. So many terms with a one-word scalar cost as much as one with a full scalar.
pub(crate) const WORD_COUNT: usize = 4;
const MAX_WINDOW_BITS: u32 = 13;
/// How many additions ahead a point is prefetched.
const PREFETCH_DISTANCE: usize = 2;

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
        // A suffix sum costs about as much as adding 1.5 terms.
        let estimate_cost = |count: &u32| -> usize {
            (list_widths(*count).map(|width| row_count + (3 << width) / 4)).sum()
        };
        let counts = limb_bits.div_ceil(MAX_WINDOW_BITS)..=limb_bits / 2;
        let widths = Vec::from_iter(list_widths(
            (counts.min_by_key(estimate_cost)).expect("the range is not empty"),
        ));
        let word_widths = widths.iter().rev().cycle().take(widths.len() * lane_count / WORD_COUNT);
        let bias_word = word_widths.fold(0, |word, &width| word << width | get_bias(width) as u64);
        Self { widths, bias_word }
    }
}

/// The scalars of one multiplication, including the biases, as one column per word.
///
/// Each of the first `full_count` rows is the scalar of the point with its index. Each later row has
/// the one-word scalars of the next four points, and column `i` counts 2^(64 `i`) times.
pub(crate) struct Multipliers {
    plan: WindowPlan,
    columns: [Vec<u64>; WORD_COUNT],
    full_count: usize,
}

impl Multipliers {
    /// Each of `short_words` includes `plan.bias_word`.
    pub fn new(plan: WindowPlan, full_scalars: &[Scalar], short_words: &[u64]) -> Self {
        let row_count = full_scalars.len() + short_words.len().div_ceil(WORD_COUNT);
        let mut columns = [(); WORD_COUNT].map(|()| vec![plan.bias_word; row_count]);
        for (row, Scalar(words)) in full_scalars.iter().enumerate() {
            // A scalar is below 2^254, and the biases are below 2^255.
            let mut biased = [plan.bias_word; WORD_COUNT];
            add_multiple(&mut biased, words, 1);
            unroll!(index in [0, 1, 2, 3] { columns[index][row] = biased[index] });
        }
        for (index, word) in short_words.iter().enumerate() {
            columns[index % WORD_COUNT][full_scalars.len() + index / WORD_COUNT] = *word;
        }
        Self {
            plan,
            columns,
            full_count: full_scalars.len(),
        }
    }

    /// The number of points, including those that pad the last row.
    pub fn count_points(&self) -> usize {
        self.full_count + (self.columns[0].len() - self.full_count) * WORD_COUNT
    }
}

/// The order of the additions for one window of every limb.
#[derive(Default)]
struct Schedule {
    /// For each lane and step, twice the index of a point, plus one if its digit is negative.
    terms: [Vec<u32>; MAX_LANE_COUNT],
    /// For each step, the lanes that add their last term of a magnitude.
    finished_lanes: Vec<u8>,
    /// For each magnitude and lane, how many sums the lane has saved once it has finished that magnitude.
    saved_counts: Vec<[u16; MAX_LANE_COUNT]>,
}

impl Schedule {
    /// A counting sort of each lane's terms.
    #[inline(always)]
    fn sort_terms(&mut self, multipliers: &Multipliers, lane_count: usize, offset_bits: u32, width: u32) {
        let (row_count, bias) = (multipliers.columns[0].len(), get_bias(width));
        self.finished_lanes.clear();
        self.finished_lanes.resize(row_count, 0);
        self.saved_counts.resize(bias + 1, [0; MAX_LANE_COUNT]);
        let mut cursors = vec![0u32; 1 << width];
        for (lane, terms) in self.terms[..lane_count].iter_mut().enumerate() {
            let offset_bits = lane * 256 / lane_count + offset_bits as usize;
            let (column_index, mask) = (offset_bits / 64, cursors.len() - 1);
            let column = &multipliers.columns[column_index];
            let read_window = |word: &u64| (word >> (offset_bits % 64)) as usize & mask;
            cursors.fill(0);
            column.iter().for_each(|word| cursors[read_window(word)] += 1);
            let (mut end, mut saved_count) = (0, 0);
            for magnitude in (1..=bias + 1).rev() {
                let start = end;
                end += std::mem::replace(&mut cursors[bias + magnitude], end);
                if magnitude <= bias {
                    end += std::mem::replace(&mut cursors[bias - magnitude], end);
                }
                self.finished_lanes[end.max(1) as usize - 1] |= u8::from(end > start) << lane;
                saved_count += u16::from(end > start);
                self.saved_counts[magnitude - 1][lane] = saved_count;
            }
            // Terms with the digit 0 are last, so they are in no saved sum.
            cursors[bias] = end;
            // The final additions prefetch beyond the end.
            terms.resize(row_count + PREFETCH_DISTANCE, 0);
            let (full_words, short_words) = column.split_at(multipliers.full_count);
            let runs = [(full_words, 0, 1), (short_words, full_words.len() + column_index, WORD_COUNT)];
            for (words, first_point, stride) in runs {
                for (row, window) in words.iter().map(read_window).enumerate() {
                    let point_index = (first_point + row * stride) as u32;
                    terms[cursors[window] as usize] = point_index << 1 | u32::from(window < bias);
                    cursors[window] += 1;
                }
            }
        }
    }

    /// Fills `saved_sums`: entry `i` of a lane is its sum at its `i`th save. Entry 0 is the identity.
    #[inline(always)]
    fn add_terms<F: Field<Vector: Vector>>(&self, points: &[StoredAddend], saved_sums: &mut [StoredPoint]) {
        let lane_count = F::Vector::LANE_COUNT;
        let mut sum = Points::<F>::create_identity();
        PackedPoints::new(&sum).copy_lanes(saved_sums);
        let mut saved_counts = [0; MAX_LANE_COUNT];
        for (step, &finished_lanes) in self.finished_lanes.iter().enumerate() {
            let (mut addends, mut negated_lanes) = ([&points[0]; MAX_LANE_COUNT], 0);
            for (lane, terms) in self.terms[..lane_count].iter().enumerate() {
                prefetch(points.as_ptr().wrapping_add(terms[step + PREFETCH_DISTANCE] as usize >> 1));
                addends[lane] = &points[terms[step] as usize >> 1];
                negated_lanes |= (terms[step] as u8 & 1) << lane;
            }
            sum = sum.add_affine(&load_addend(|lane| addends[lane]), negated_lanes);
            let mut remaining_lanes = finished_lanes;
            let packed = PackedPoints::new(&sum);
            while remaining_lanes != 0 {
                let lane = remaining_lanes.trailing_zeros() as usize % lane_count;
                remaining_lanes &= remaining_lanes - 1;
                saved_counts[lane] += 1;
                packed.copy_lane(lane, &mut saved_sums[saved_counts[lane] * lane_count + lane]);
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
    let (lane_count, widths) = (F::Vector::LANE_COUNT, &multipliers.plan.widths);
    let limb_bits = 256 / lane_count as u32;
    let max_saved_count = widths.iter().fold(0, |count, &width| count.max(get_bias(width) + 1));
    let mut saved_sums = vec![StoredPoint::default(); (max_saved_count + 1) * lane_count];
    let (mut schedule, mut offset_bits) = (Schedule::default(), limb_bits);
    let mut limb_sums = Points::<F>::create_identity();
    for &width in widths.iter().rev() {
        offset_bits -= width;
        F::Vector::call_outlined(
            #[inline(always)]
            || schedule.sort_terms(multipliers, lane_count, offset_bits, width),
        );
        F::Vector::call_outlined(
            #[inline(always)]
            || schedule.add_terms::<F>(points, &mut saved_sums),
        );
        limb_sums = limb_sums.multiply_by_power_of_two(width);
        for counts in &schedule.saved_counts {
            limb_sums = limb_sums.add(&load_points(
                #[inline(always)]
                |lane| &saved_sums[usize::from(counts[lane]) * lane_count + lane],
            ));
        }
    }
    let mut lanes = [StoredPoint::default(); MAX_LANE_COUNT];
    PackedPoints::new(&limb_sums).copy_lanes(&mut lanes);
    let mut sum = load_points::<F>(|_| &lanes[lane_count - 1]);
    for limb_sum in lanes[..lane_count - 1].iter().rev() {
        sum = (sum.multiply_by_power_of_two(limb_bits)).add(&load_points(|_| limb_sum));
    }
    sum
}

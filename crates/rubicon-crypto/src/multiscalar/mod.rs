//! Pippenger's bucket method with signed digits.
//!
//! Each lane sums one bucket, beside buckets of the same length, so a bucket is stored only once
//! (`journal/decisions/signatures/sorted-buckets.md`).

mod schedule;
mod windows;

use crate::{
    field::Field,
    point::{Addend, Points},
    simd::{Arithmetic, Vector, prefetch},
    storage::{StoredAddend, StoredPoint, load_addend, load_points, split_lanes, store_points},
};
use schedule::Schedule;
pub(crate) use windows::{Multipliers, ShortWindows};

/// Narrow windows are sorted together until they have about this many buckets, so that lengths repeat.
const MIN_SORTED_BUCKET_COUNT: usize = 1024;
/// The rows between the prefetch of a point and its addition.
const PREFETCH_ROW_COUNT: usize = 3;

/// Returns the sum of each of `points` times its scalar, in every lane. `points` ends with one more
/// point, which is the identity.
#[inline(always)]
pub(crate) fn sum_multiples<F: Field<Vector: Vector>>(
    multipliers: &Multipliers,
    points: &[StoredAddend],
) -> Points<F> {
    assert_eq!(points.len(), multipliers.count_terms() + 1);
    let lane_count = F::Vector::LANE_COUNT;
    let (mut schedule, mut buckets) = (Schedule::default(), Vec::new());
    let (mut sums, mut remaining) = (Points::<F>::create_identity(), &multipliers.windows[..]);
    while let Some(top) = remaining.last() {
        let window_count =
            (MIN_SORTED_BUCKET_COUNT / top.count_buckets()).clamp(1, remaining.len());
        let windows;
        (remaining, windows) = remaining.split_at(remaining.len() - window_count);
        F::Vector::call_outlined(
            #[inline(always)]
            || schedule.sort_terms(multipliers, windows, lane_count),
        );
        let mut end = schedule.bucket_indexes.len();
        buckets.resize(end.max(buckets.len()), StoredPoint::default());
        F::Vector::call_outlined(
            #[inline(always)]
            || fill_buckets::<F>(&schedule, points, &mut buckets),
        );
        for window in windows.iter().rev() {
            let start = end - window.count_buckets();
            sums = append_window(sums, window.width, &buckets[start..end]);
            end = start;
        }
    }
    for bit in 0..lane_count.ilog2() {
        let lanes = split_lanes(&sums);
        sums = sums.add(&load_points(|lane| &lanes[lane ^ (1 << bit)]));
    }
    sums
}

/// Writes the sum of each bucket's terms to `buckets`.
#[inline(always)]
fn fill_buckets<F: Field<Vector: Vector>>(
    schedule: &Schedule,
    points: &[StoredAddend],
    buckets: &mut [StoredPoint],
) {
    let (lane_count, mut row_index) = (F::Vector::LANE_COUNT, 0);
    let groups = schedule.bucket_indexes.chunks_exact(lane_count);
    for (bucket_indexes, &row_count) in groups.zip(&schedule.row_counts) {
        let (addend, negated_lanes) = load_row::<F>(schedule, points, row_index);
        let mut sums = Points::from_addend(&addend, negated_lanes);
        for offset in 1..row_count as usize {
            let (addend, negated_lanes) = load_row::<F>(schedule, points, row_index + offset);
            sums = sums.add_affine(&addend, negated_lanes);
        }
        row_index += row_count as usize;
        store_points(&sums, buckets, |lane| bucket_indexes[lane] as usize);
    }
}

/// Returns the points of a row, and the lanes in which they are subtracted.
#[inline(always)]
fn load_row<F: Field<Vector: Vector>>(
    schedule: &Schedule,
    points: &[StoredAddend],
    row_index: usize,
) -> (Addend<F>, u8) {
    let lane_count = F::Vector::LANE_COUNT;
    let get_range = |row_index: usize| row_index * lane_count..(row_index + 1) * lane_count;
    if let Some(entries) = (schedule.entries).get(get_range(row_index + PREFETCH_ROW_COUNT)) {
        for &entry in entries {
            prefetch(points.as_ptr().wrapping_add(entry as usize / 2));
        }
    }
    let entries = &schedule.entries[get_range(row_index)];
    let addend = load_addend(
        #[inline(always)]
        |lane| &points[entries[lane] as usize / 2],
    );
    let added_lanes = (F::Vector::widen_lanes(entries).keep_low_bits(1)).find_zero_lanes();
    (addend, !added_lanes)
}

/// Returns `sums` times 2^`width`, plus each of `buckets` times one more than its index. Only the sum of
/// all lanes has that meaning.
#[inline(always)]
fn append_window<F: Field<Vector: Vector>>(
    sums: Points<F>,
    width: u32,
    buckets: &[StoredPoint],
) -> Points<F> {
    let (lane_count, identity) = (F::Vector::LANE_COUNT, Points::<F>::create_identity());
    // A lane's bucket in row `i` is in `i` of the suffix sums that `weighted_sums` adds up.
    let (suffix_sums, weighted_sums) = F::Vector::call_outlined(
        #[inline(always)]
        || {
            let (mut rows, mut weighted_sums) = (buckets.chunks_exact(lane_count), identity);
            let last_row = rows.next_back().expect("a window has buckets");
            let mut suffix_sums = load_points::<F>(|lane| &last_row[lane]);
            for row in rows.rev() {
                let addend = suffix_sums.to_projective_addend();
                weighted_sums = weighted_sums.add_projective(&addend, 0);
                suffix_sums = load_points::<F>(|lane| &row[lane]).add_projective(&addend, 0);
            }
            (suffix_sums, weighted_sums)
        },
    );
    // That bucket counts `i * lane_count + lane + 1` times.
    let lane_bits = lane_count.ilog2();
    let mut sums = (sums.multiply_by_power_of_two(width - lane_bits)).add(&weighted_sums);
    for lanes_with_bit in [0xaa, 0xcc, 0xf0][..lane_bits as usize].iter().rev() {
        let addend = identity.replace_lanes(*lanes_with_bit, &suffix_sums);
        sums = sums.multiply_by_power_of_two(1).add(&addend);
    }
    sums.add(&suffix_sums)
}

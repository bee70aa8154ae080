//! Turns encoded points into addends. An x-coordinate comes from a hint, the cache or a square root.
//!
//! Hints and the cache are untrusted: a point that fails the curve equation takes a square root.

use std::borrow::Borrow;

use crate::{
    Hint,
    field::{CHAIN_COUNT, Element, Field},
    hints::{HINT_GROUP_LENGTH, solve_groups},
    point::EncodedPoints,
    root_cache::RootCache,
    simd::{Arithmetic, Row, Vector},
    storage::{StoredAddend, store_addend},
};

/// The points that share each inversion. Their intermediate values fit the second-level cache.
const HINTED_CHUNK_LENGTH: usize = 2048;
/// With fewer hints, the inversions cost more than square roots.
const MIN_HINT_COUNT: usize = 16;

/// Loads one of `rows` per lane, and the last one into the remaining lanes.
#[inline(always)]
pub(crate) fn load_padded<V: Vector>(rows: &[impl Borrow<Row>]) -> [V; 4] {
    V::load_rows(|lane| rows[lane.min(rows.len() - 1)].borrow())
}

/// Calls `visit` with the first index, the points and the roots of each vector of `encodings`.
#[inline(always)]
pub(crate) fn visit_roots<F: Field<Vector: Vector>>(
    encodings: &[&Row],
    mut visit: impl FnMut(usize, &EncodedPoints<F>, &Element<F>),
) {
    let lane_count = F::Vector::LANE_COUNT;
    let (mut vectors, mut powers, mut start) = (Vec::new(), Vec::new(), 0);
    for chains in encodings.chunks(CHAIN_COUNT * lane_count) {
        vectors.clear();
        powers.clear();
        for rows in chains.chunks(lane_count) {
            let points = EncodedPoints::<F>::new(load_padded(rows));
            let square = points.compute_square();
            powers.push(square.u.multiply(&square.v));
            vectors.push((points, square));
        }
        Element::raise_to_root_exponent(&mut powers);
        for ((points, square), power) in vectors.iter().zip(&powers) {
            visit(start, points, &square.compute_root(power));
            start += lane_count;
        }
    }
}

/// Stores the roots of `keys` in `cache`. A key that is not on the curve gets an entry that no check accepts.
pub(crate) fn cache_roots<F: Field<Vector: Vector>>(keys: &[Row], cache: &RootCache) {
    let keys = Vec::from_iter(keys);
    let indexes = Vec::from_iter(0..keys.len());
    let mut addends = vec![StoredAddend::default(); keys.len()];
    decompress_by_roots::<F>(&keys, &indexes, Some(cache), &mut addends);
}

/// Decompresses the `encodings` at `indexes`, and stores their roots in `cache`. Returns the indexes
/// of those that are not on the curve.
#[inline(never)]
pub(crate) fn decompress_by_roots<F: Field<Vector: Vector>>(
    encodings: &[&Row],
    indexes: &[usize],
    cache: Option<&RootCache>,
    addends: &mut [StoredAddend],
) -> Vec<usize> {
    let selected = Vec::from_iter(indexes.iter().map(|&index| encodings[index]));
    let mut invalid_indexes = Vec::new();
    F::Vector::call_outlined(
        #[inline(always)]
        || {
            visit_roots::<F>(
                &selected,
                #[inline(always)]
                |start, points, roots| {
                    let count = (indexes.len() - start).min(F::Vector::LANE_COUNT);
                    let get_index = |lane| indexes[start + lane];
                    store_points(
                        points,
                        roots,
                        count,
                        get_index,
                        addends,
                        &mut invalid_indexes,
                    );
                    if let Some(cache) = cache {
                        for (key, root) in
                            selected[start..][..count].iter().zip(&roots.encode_lanes())
                        {
                            cache.store_root(key, root);
                        }
                    }
                },
            )
        },
    );
    invalid_indexes
}

/// Decompresses the `keys` that have a true entry in `roots`. Returns the indexes of the others.
#[inline(always)]
pub(crate) fn decompress_by_guesses<F: Field<Vector: Vector>>(
    keys: &[&Row],
    roots: &[Option<Row>],
    addends: &mut [StoredAddend],
) -> Vec<usize> {
    let (hits, mut misses): (Vec<_>, Vec<_>) =
        (0..keys.len()).partition(|&index| roots[index].is_some());
    for indexes in hits.chunks(F::Vector::LANE_COUNT) {
        let get_index = |lane: usize| indexes[lane.min(indexes.len() - 1)];
        let points = EncodedPoints::<F>::new(F::Vector::load_rows(|lane| keys[get_index(lane)]));
        let get_root = |lane| roots[get_index(lane)].as_ref().unwrap_or(&[0; 32]);
        let roots = Element::from_words(F::Vector::load_rows(get_root));
        store_points(
            &points,
            &roots,
            indexes.len(),
            get_index,
            addends,
            &mut misses,
        );
    }
    misses
}

/// Decompresses the groups of `encodings` that have a true hint. Returns the indexes of the other points.
#[inline(always)]
pub(crate) fn decompress_by_hints<F: Field<Vector: Vector>>(
    encodings: &[&Row],
    hints: &[Hint],
    addends: &mut [StoredAddend],
) -> Vec<usize> {
    let lane_count = F::Vector::LANE_COUNT;
    let group_count = match (encodings.len() / HINT_GROUP_LENGTH).min(hints.len()) {
        ..MIN_HINT_COUNT => 0,
        count => count,
    };
    let mut failed_indexes = Vec::from_iter(group_count * HINT_GROUP_LENGTH..encodings.len());
    let chunk_count = (group_count * HINT_GROUP_LENGTH).div_ceil(HINTED_CHUNK_LENGTH);
    let chunk_group_count = group_count
        .div_ceil(chunk_count.max(1))
        .max(1)
        .next_multiple_of(lane_count);
    for start in (0..group_count).step_by(chunk_group_count) {
        let end = group_count.min(start + chunk_group_count);
        let mut points = Vec::with_capacity(chunk_group_count / lane_count * HINT_GROUP_LENGTH);
        let mut sums = Vec::with_capacity(chunk_group_count / lane_count);
        for first_group in (start..end).step_by(lane_count) {
            for member in 0..HINT_GROUP_LENGTH {
                let get_row = |lane: usize| {
                    encodings[(first_group + lane).min(end - 1) * HINT_GROUP_LENGTH + member]
                };
                points.push(EncodedPoints::<F>::new(F::Vector::load_rows(get_row)));
            }
            sums.push(Element::from_words(load_padded(&hints[first_group..end])));
        }
        for (index, (points, roots)) in points.iter().zip(&solve_groups(&points, &sums)).enumerate()
        {
            let first_group = start + index / HINT_GROUP_LENGTH * lane_count;
            let get_index =
                |lane| (first_group + lane) * HINT_GROUP_LENGTH + index % HINT_GROUP_LENGTH;
            let count = lane_count.min(end - first_group);
            store_points(
                points,
                roots,
                count,
                get_index,
                addends,
                &mut failed_indexes,
            );
        }
    }
    failed_indexes
}

/// Stores the first `count` lanes of `points`, and appends to `failed_indexes` those whose root is
/// false. The other lanes must repeat the last of these.
#[inline(always)]
fn store_points<F: Field<Vector: Vector>>(
    points: &EncodedPoints<F>,
    roots: &Element<F>,
    count: usize,
    get_index: impl Fn(usize) -> usize,
    addends: &mut [StoredAddend],
    failed_indexes: &mut Vec<usize>,
) {
    let (addend, valid_lanes) = points.decompress(roots);
    store_addend(&addend, addends, |lane| get_index(lane.min(count - 1)));
    if valid_lanes != F::Vector::ALL_LANES {
        let failed_lanes = (0..F::Vector::LANE_COUNT).filter(|lane| valid_lanes >> lane & 1 == 0);
        let mut indexes = Vec::from_iter(failed_lanes.map(|lane| get_index(lane.min(count - 1))));
        indexes.dedup();
        failed_indexes.append(&mut indexes);
    }
}

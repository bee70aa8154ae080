//! Finds the invalid signatures of a batch.
//!
//! Each lane evaluates the batch equation of one small group, by Straus's method. The members of the
//! groups that fail are then evaluated alone.

use rand::RngExt;

use crate::{
    BatchItem,
    batch::BASE_POINT,
    decompression::decompress_by_roots,
    field::Field,
    point::Points,
    scalar::{ProductSum, Scalar, add_multiple},
    sha512::ChallengeHasher,
    simd::{Arithmetic, MAX_LANE_COUNT, Vector},
    storage::{StoredAddend, StoredPoint, load_addend, load_points, store_points},
};

/// The cheapest for 1% to 3% of invalid signatures.
const GROUP_LENGTH: usize = 8;
const WINDOW_BITS: u32 = 4;
/// A window holds its digit plus this, so digits range from -7 to 8.
const BIAS: u64 = 7;
const TABLE_LENGTH: usize = 9;
/// The largest weight with four windows. Weights need only make errors unlikely to cancel.
const MAX_WEIGHT: u64 = 0x8888;

/// A point's index, and its scalar plus the biases.
#[derive(Clone, Copy)]
struct Term(usize, [u64; 4]);

impl Term {
    #[inline(always)]
    fn new(point_index: usize, Scalar(words): Scalar) -> Self {
        let mut biased = [u64::MAX / 15 * BIAS; 4];
        add_multiple(&mut biased, &words, 1);
        Self(point_index, biased)
    }
}

/// Returns the indexes of invalid `items`, ascending.
pub(crate) fn find_forgeries<F: Field<Vector: Vector>>(
    prefix: &[u8],
    items: &[BatchItem<'_>],
) -> Vec<usize> {
    let lane_count = F::Vector::LANE_COUNT;
    // Item `i` has the points `2 i` and `2 i + 1`, and `B` is last.
    let encodings = items
        .iter()
        .flat_map(|item| [&item.public_key, item.get_commitment()]);
    let encodings = Vec::from_iter(encodings.chain([&BASE_POINT]));
    let mut points = vec![StoredAddend::default(); encodings.len()];
    let mut responses = Vec::from_iter(items.iter().map(BatchItem::decode_response));
    for point_index in decompress_by_roots::<F>(
        &encodings,
        &Vec::from_iter(0..points.len()),
        None,
        &mut points,
    ) {
        responses[point_index / 2] = None;
    }
    let mut hasher = ChallengeHasher::new(prefix);
    let challenges = Vec::from_iter((items.chunks(lane_count)).flat_map(|items| {
        hasher
            .hash_items::<F::Vector>(items)
            .into_iter()
            .take(items.len())
    }));
    let list_terms = |group: &[usize]| {
        let (mut terms, mut response_sum) =
            (vec![Term::new(0, Scalar::default())], ProductSum::default());
        for &index in group {
            let weight = rand::rng().random_range(1..=MAX_WEIGHT);
            response_sum.add_product(responses[index].unwrap_or_default(), weight);
            terms.push(Term::new(
                2 * index,
                Scalar::multiply_digest(&challenges[index], weight, 0),
            ));
            terms.push(Term::new(2 * index + 1, Scalar([weight, 0, 0, 0])));
        }
        terms[0] = Term::new(points.len() - 1, response_sum.to_scalar(0).negate());
        terms
    };
    let (mut suspects, malformed): (Vec<_>, Vec<_>) =
        (0..items.len()).partition(|&index| responses[index].is_some());
    for group_length in [GROUP_LENGTH, 1] {
        let mut members = Vec::new();
        for vector in suspects.chunks(group_length * lane_count) {
            let lanes = Vec::from_iter(vector.chunks(group_length).map(list_terms));
            let valid_lanes = F::Vector::call_outlined(
                #[inline(always)]
                || sum_lanes::<F>(&lanes, &points).find_small_order_lanes(),
            );
            for (lane, group) in vector.chunks(group_length).enumerate() {
                members.extend(group.iter().filter(|_| valid_lanes >> lane & 1 == 0));
            }
        }
        suspects = members;
    }
    suspects.extend(malformed);
    suspects.sort_unstable();
    suspects
}

/// Returns the sum of each lane's terms. No lane has more terms than the first.
#[inline(always)]
fn sum_lanes<F: Field<Vector: Vector>>(lanes: &[Vec<Term>], points: &[StoredAddend]) -> Points<F> {
    let lane_count = F::Vector::LANE_COUNT;
    let padding = Term::new(points.len() - 1, Scalar::default());
    let columns = Vec::from_iter((0..lanes[0].len()).map(|index| -> [Term; MAX_LANE_COUNT] {
        std::array::from_fn(|lane| {
            *(lanes.get(lane).and_then(|terms| terms.get(index))).unwrap_or(&padding)
        })
    }));
    // The multiples 0 to 8 of each point.
    let mut tables = vec![StoredPoint::default(); columns.len() * TABLE_LENGTH * lane_count];
    for (terms, table) in columns
        .iter()
        .zip(tables.chunks_mut(TABLE_LENGTH * lane_count))
    {
        let addend = load_addend::<F>(|lane| &points[terms[lane].0]);
        let mut multiple = Points::create_identity();
        for (factor, entries) in table.chunks_mut(lane_count).enumerate() {
            if factor > 0 {
                multiple = multiple.add_affine(&addend, 0);
            }
            store_points(&multiple, entries, |lane| lane);
        }
    }
    let mut sum = Points::<F>::create_identity();
    for offset_bits in (0..256).step_by(WINDOW_BITS as usize).rev() {
        sum = sum.multiply_by_power_of_two(WINDOW_BITS);
        for (terms, table) in columns.iter().zip(tables.chunks(TABLE_LENGTH * lane_count)) {
            let (mut magnitudes, mut negated_lanes) = ([0; MAX_LANE_COUNT], 0);
            for (lane, Term(_, words)) in terms[..lane_count].iter().enumerate() {
                let window = words[offset_bits / 64] >> (offset_bits % 64) & 15;
                magnitudes[lane] = window.abs_diff(BIAS) as usize;
                negated_lanes |= u8::from(window < BIAS) << lane;
            }
            if magnitudes != [0; MAX_LANE_COUNT] {
                let multiples = load_points(
                    #[inline(always)]
                    |lane| &table[magnitudes[lane] * lane_count + lane],
                );
                sum = sum.add_or_subtract(&multiples, negated_lanes);
            }
        }
    }
    sum
}

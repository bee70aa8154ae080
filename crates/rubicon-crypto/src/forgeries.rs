//! Finds the invalid signatures of a batch.
//!
//! Each lane evaluates the batch equation of one small group, by Straus's method. If it fails, a second
//! evaluation multiplies the weight of member `j` by `j + 1`. With one invalid member, that sum is `j + 1`
//! times the first (Law and Matt, 2007). Otherwise each member is evaluated alone.

use rand::RngExt;

use crate::{
    BatchItem,
    batch::BASE_POINT,
    decompression::decompress_by_roots,
    field::Field,
    point::{Points, ProjectiveAddend},
    scalar::{ProductSum, Scalar, add_multiple},
    sha512::ChallengeHasher,
    simd::{Arithmetic, MAX_LANE_COUNT, Vector},
    storage::{StoredAddend, StoredPoint, load_addend, load_points, split_lanes, store_points},
};

/// The cheapest for 1% to 3% of invalid signatures.
const GROUP_LENGTH: usize = 10;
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
    let weights = Vec::from_iter(
        items
            .iter()
            .map(|_| rand::rng().random_range(1..=MAX_WEIGHT)),
    );
    // The weight of member `j` is multiplied by `1 + j * factor_step`.
    let list_terms = |group: &[usize], factor_step: u64| {
        let mut terms = vec![Term::new(0, Scalar::default())];
        let mut response_sum = ProductSum::default();
        for (member, &index) in (0..).zip(group) {
            let weight = weights[index] * (1 + member * factor_step);
            response_sum.add_product(responses[index].unwrap_or_default(), weight);
            let key_scalar = Scalar::multiply_digest(&challenges[index], weight);
            terms.push(Term::new(2 * index, key_scalar));
            terms.push(Term::new(2 * index + 1, Scalar([weight, 0, 0, 0])));
        }
        terms[0] = Term::new(points.len() - 1, response_sum.to_scalar().negate());
        terms
    };
    let sum_groups = |groups: &[&[usize]], factor_step| {
        let lanes = Vec::from_iter(groups.iter().map(|group| list_terms(group, factor_step)));
        F::Vector::call_outlined(
            #[inline(always)]
            || {
                let sums = sum_lanes::<F>(&lanes, &points);
                (split_lanes(&sums), sums.find_small_order_lanes())
            },
        )
    };
    let find_failed_groups = |indexes: &[usize], group_length| {
        let (mut failed_groups, mut failed_sums) = (Vec::new(), Vec::new());
        for groups in Vec::from_iter(indexes.chunks(group_length)).chunks(lane_count) {
            let (sums, valid_lanes) = sum_groups(groups, 0);
            for lane in (0..groups.len()).filter(|lane| valid_lanes >> lane & 1 == 0) {
                failed_groups.push(groups[lane].to_vec());
                failed_sums.push(sums[lane]);
            }
        }
        (failed_groups, failed_sums)
    };
    let (candidates, mut forgeries): (Vec<_>, Vec<_>) =
        (0..items.len()).partition(|&index| responses[index].is_some());
    let (groups, sums) = find_failed_groups(&candidates, GROUP_LENGTH);
    let mut suspects = Vec::new();
    for (groups, sums) in groups.chunks(lane_count).zip(sums.chunks(lane_count)) {
        let (weighted_sums, _) = sum_groups(&Vec::from_iter(groups.iter().map(Vec::as_slice)), 1);
        for (group, member) in groups.iter().zip(find_members::<F>(sums, &weighted_sums)) {
            match member.and_then(|member| group.get(member)) {
                Some(index) => forgeries.push(*index),
                None => suspects.extend(group),
            }
        }
    }
    forgeries.extend(find_failed_groups(&suspects, 1).0.concat());
    forgeries.sort_unstable();
    forgeries
}

/// Returns for each lane the `j` for which its weighted sum is `j + 1` times its sum.
fn find_members<F: Field<Vector: Vector>>(
    sums: &[StoredPoint],
    weighted_sums: &[StoredPoint],
) -> [Option<usize>; MAX_LANE_COUNT] {
    F::Vector::call_outlined(
        #[inline(always)]
        || {
            let sums = load_points::<F>(|lane| &sums[lane.min(sums.len() - 1)]);
            let mut remainder = load_points::<F>(|lane| &weighted_sums[lane]);
            let mut members = [None; MAX_LANE_COUNT];
            for member in 0..GROUP_LENGTH {
                remainder = remainder.add_or_subtract(&sums, F::Vector::ALL_LANES);
                let lanes = remainder.find_small_order_lanes();
                for lane in (0..MAX_LANE_COUNT).filter(|lane| lanes >> lane & 1 == 1) {
                    members[lane] = Some(member);
                }
            }
            members
        },
    )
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
    // The multiples 0 to 8 of each point, as addends.
    let mut tables = vec![StoredPoint::default(); columns.len() * TABLE_LENGTH * lane_count];
    for (terms, table) in columns
        .iter()
        .zip(tables.chunks_mut(TABLE_LENGTH * lane_count))
    {
        let addend = load_addend::<F>(|lane| &points[terms[lane].0]);
        let mut multiple = Points::create_identity();
        for (factor, entries) in table.chunks_mut(lane_count).enumerate() {
            match factor {
                0 => {}
                1 => multiple = Points::from_addend(&addend, 0),
                _ => multiple = multiple.add_affine(&addend, 0),
            }
            store_points(
                &multiple.to_projective_addend().to_coordinates(),
                entries,
                |lane| lane,
            );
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
                sum = sum.add_projective(
                    &ProjectiveAddend::from_coordinates(multiples),
                    negated_lanes,
                );
            }
        }
    }
    sum
}

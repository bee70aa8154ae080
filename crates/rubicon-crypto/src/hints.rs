//! The x-coordinates of four points, from their encodings and the sum of those coordinates.
//!
//! Each encoding gives x^2. Eliminating three unknowns from the sum leaves a linear equation for the
//! fourth, so shared inversions replace the square roots (Khabbazian, Gulliver and Bhargava, 2007).
//! A false sum, or one in which some terms cancel, gives false coordinates for that group alone.

use crate::{
    Hint,
    decompression::visit_roots,
    field::{Element, Field},
    point::EncodedPoints,
    simd::{Arithmetic, Row, Vector},
};

/// The number of consecutive signatures that share a [`Hint`].
pub const HINT_GROUP_LENGTH: usize = 4;
/// (p + 1) / 2.
const ONE_HALF: [u64; 5] = {
    let mask = (1 << 51) - 1;
    [mask - 8, mask, mask, mask, mask >> 1]
};

/// Returns one hint for each complete group of `encodings`.
pub(crate) fn compute_hints<F: Field<Vector: Vector>>(encodings: &[&Row]) -> Vec<Hint> {
    let lane_count = F::Vector::LANE_COUNT;
    let groups = encodings.as_chunks::<HINT_GROUP_LENGTH>().0;
    // A group occupies one lane of four consecutive vectors.
    let mut transposed = Vec::with_capacity(encodings.len() + HINT_GROUP_LENGTH * lane_count);
    for groups in groups.chunks(lane_count) {
        transposed.extend(
            (0..HINT_GROUP_LENGTH * lane_count).map(|index| {
                groups[(index % lane_count).min(groups.len() - 1)][index / lane_count]
            }),
        );
    }
    let mut hints = Vec::with_capacity(groups.len() + lane_count);
    F::Vector::call_outlined(
        #[inline(always)]
        || {
            let mut sum = Element::from_integer(0);
            visit_roots::<F>(
                &transposed,
                #[inline(always)]
                |start, _, roots| {
                    sum = sum.add(roots);
                    if (start / lane_count + 1).is_multiple_of(HINT_GROUP_LENGTH) {
                        hints.extend_from_slice(&sum.encode_lanes()[..lane_count]);
                        sum = Element::from_integer(0);
                    }
                },
            )
        },
    );
    hints.truncate(groups.len());
    hints
}

/// Returns a candidate for x or -x of each of `points`. Each four of them have one of `sums`.
///
/// Below, `s` is the sum, and `a1` to `a4` are the squares of `x1` to `x4`.
#[inline(always)]
pub(crate) fn solve_groups<F: Field>(
    points: &[EncodedPoints<F>],
    sums: &[Element<F>],
) -> Vec<Element<F>> {
    let mut values = Vec::with_capacity(points.len());
    let mut denominators = Vec::with_capacity(points.len());
    for points in points {
        let square = points.compute_square();
        values.push(square.u);
        denominators.push(square.v);
    }
    Element::invert_all(&mut denominators);
    for (value, inverse) in values.iter_mut().zip(&denominators) {
        *value = value.multiply(inverse);
    }
    // Each square is replaced by its root.
    let groups = values.as_chunks_mut::<HINT_GROUP_LENGTH>().0;
    let mut equations = Vec::with_capacity(sums.len());
    denominators.clear();
    for ([a1, a2, a3, a4], s) in groups.iter().zip(sums) {
        // Squaring s - x1 - x2 = x3 + x4 twice gives c0 - c1 x1 - c2 x2 + c3 x1 x2 = 0.
        let (s_squared, twice_s, a12) = (s.square(), s.double(), a1.add(a2));
        let k =
            (s_squared.add(&a12).subtract(&a3.add(a4))).multiply(&Element::from_constant(ONE_HALF));
        let c0 = (k.square().add(&s_squared.multiply(&a12)))
            .add(&a1.multiply(a2).subtract(&a3.multiply(a4)));
        let (c1, c2) = (twice_s.multiply(&k.add(a2)), twice_s.multiply(&k.add(a1)));
        let c3 = k.add(&s_squared).double();
        // Squaring c0 - c1 x1 = (c2 - c3 x1) x2 gives x1.
        let numerator = (c0.square().add(&a1.multiply(&c1.square())))
            .subtract(&a2.multiply(&c2.square().add(&a1.multiply(&c3.square()))));
        denominators.push((c0.multiply(&c1).subtract(&a2.multiply(&c2.multiply(&c3)))).double());
        equations.push([c0, c1, c2, c3, numerator]);
    }
    Element::invert_all(&mut denominators);
    for (index, [c0, c1, c2, c3, numerator]) in equations.iter().enumerate() {
        let x1 = numerator.multiply(&denominators[index]);
        denominators[index] = c3.multiply(&x1).subtract(c2);
        (groups[index][0], groups[index][1]) = (x1, c1.multiply(&x1).subtract(c0));
    }
    Element::invert_all(&mut denominators);
    for (index, [x1, x2, a3, a4]) in groups.iter_mut().enumerate() {
        *x2 = x2.multiply(&denominators[index]);
        // Squaring r - x3 = x4 gives x3.
        let r = sums[index].subtract(&x1.add(x2));
        (*a3, *a4, denominators[index]) = (r.square().add(a3).subtract(a4), r, r.double());
    }
    Element::invert_all(&mut denominators);
    for ([_, _, x3, x4], inverse) in groups.iter_mut().zip(&denominators) {
        *x3 = x3.multiply(inverse);
        *x4 = x4.subtract(x3);
    }
    values
}

//! Encoded sums of many pairs of points, which derive the addresses of a test chain.
//!
//! The sums of one call share an inversion. See `journal/decisions/testing/test-accounts-on-demand.md`.

use crate::{
    decompression::visit_roots,
    field::{Element, Field},
    point::CURVE_D,
    simd::{Arithmetic, Row, Vector},
};

/// A point of the curve, with its x and y coordinates in one cache line.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
pub struct AffinePoint([Row; 2]);

/// Returns the points with the canonical `encodings`, which must be on the curve.
pub(crate) fn decode_points<F: Field<Vector: Vector>>(encodings: &[Row]) -> Vec<AffinePoint> {
    let mut points = Vec::with_capacity(encodings.len());
    F::Vector::call_outlined(
        #[inline(always)]
        || {
            visit_roots::<F>(
                &Vec::from_iter(encodings),
                #[inline(always)]
                |start, _, roots| {
                    let negated = Element::from_integer(0).subtract(roots).encode_lanes();
                    let lanes = (encodings[start..].iter())
                        .zip(roots.encode_lanes().into_iter().zip(negated));
                    for (encoding, (root, negated)) in lanes.take(F::Vector::LANE_COUNT) {
                        let has_sign = root[0] & 1 == encoding[31] >> 7;
                        // Loading y drops the sign bit.
                        points.push(AffinePoint([
                            if has_sign { root } else { negated },
                            *encoding,
                        ]));
                    }
                },
            )
        },
    );
    points
}

/// Returns the encoded sum of each of `pairs`. Without `HAS_SIGN`, the sign bit is zero, which
/// saves 5 of 13 multiplications.
pub(crate) fn add_points<F: Field<Vector: Vector>, const HAS_SIGN: bool>(
    pairs: &[[&AffinePoint; 2]],
) -> Vec<Row> {
    let lane_count = F::Vector::LANE_COUNT;
    let vector_count = pairs.len().div_ceil(lane_count);
    let mut x_numerators = Vec::with_capacity(if HAS_SIGN { vector_count } else { 0 });
    let mut y_numerators = Vec::with_capacity(vector_count);
    let mut denominators = Vec::with_capacity(vector_count);
    let mut sums = Vec::with_capacity(vector_count * lane_count);
    F::Vector::call_outlined(
        #[inline(always)]
        || {
            let one = Element::<F>::from_integer(1);
            for pairs in pairs.chunks(lane_count) {
                let ([x1, y1], [x2, y2]) = (load_points::<F>(pairs, 0), load_points(pairs, 1));
                // x = (x1 y2 + y1 x2) / (1 + k) and y = (y1 y2 + x1 x2) / (1 - k). No denominator is zero.
                let (x_product, y_product) = (x1.multiply(&x2), y1.multiply(&y2));
                let k = (x_product.multiply(&y_product)).multiply(&Element::from_constant(CURVE_D));
                let (y_numerator, y_denominator) = (x_product.add(&y_product), one.subtract(&k));
                if HAS_SIGN {
                    let x_numerator = x1.add(&y1).multiply(&x2.add(&y2)).subtract(&y_numerator);
                    let x_denominator = one.add(&k);
                    x_numerators.push(x_numerator.multiply(&y_denominator));
                    y_numerators.push(y_numerator.multiply(&x_denominator));
                    denominators.push(x_denominator.multiply(&y_denominator));
                } else {
                    y_numerators.push(y_numerator);
                    denominators.push(y_denominator);
                }
            }
            Element::invert_all(&mut denominators);
            for (index, inverse) in denominators.iter().enumerate() {
                let mut rows = y_numerators[index].multiply(inverse).encode_lanes();
                if HAS_SIGN {
                    let x = x_numerators[index].multiply(inverse);
                    let odd_lanes = !x.as_factor().find_even_lanes();
                    for (lane, row) in rows.iter_mut().enumerate() {
                        row[31] |= (odd_lanes >> lane) << 7;
                    }
                }
                sums.extend_from_slice(&rows[..lane_count]);
            }
        },
    );
    sums.truncate(pairs.len());
    sums
}

/// Loads x and y of the point at `side` of each of `pairs`, and of the last one into the remaining lanes.
#[inline(always)]
fn load_points<F: Field<Vector: Vector>>(
    pairs: &[[&AffinePoint; 2]],
    side: usize,
) -> [Element<F>; 2] {
    let get_point = |lane: usize| pairs[lane.min(pairs.len() - 1)][side];
    [
        Element::from_words(F::Vector::load_rows(|lane| &get_point(lane).0[0])),
        Element::from_words(F::Vector::load_rows(|lane| &get_point(lane).0[1])),
    ]
}

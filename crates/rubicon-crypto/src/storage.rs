//! Single points in memory, from which any lane can load them.

use crate::{
    field::Field,
    point::{Addend, Points},
    simd::{Arithmetic, MAX_LANE_COUNT, Row, Vector},
};

/// One lane of an [`Addend`] with Z = 1, in two cache lines: five words per factor.
#[derive(Clone, Copy, Default)]
#[repr(align(128))]
pub(crate) struct StoredAddend([Row; 4]);

impl StoredAddend {
    /// Its sum and its difference are 1.
    pub const IDENTITY: Self = {
        let mut rows = [[0; 32]; 4];
        (rows[0][0], rows[1][8]) = (1, 1);
        Self(rows)
    };
}

/// One lane of [`Points`]. Row `i` has word `i` of each coordinate.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
pub(crate) struct StoredPoint([Row; 5]);

#[inline(always)]
pub(crate) fn load_addend<'a, F: Field<Vector: Vector>>(
    get_addend: impl Fn(usize) -> &'a StoredAddend,
) -> Addend<F> {
    let mut words = [F::Vector::splat(0); 16];
    unroll!(index in [0, 1, 2, 3] {
        words.as_chunks_mut().0[index] = F::Vector::load_rows(#[inline(always)] |lane| &get_addend(lane).0[index]);
    });
    let factors = words.as_chunks().0;
    Addend {
        sum: F::from_limbs(factors[0]),
        difference: F::from_limbs(factors[1]),
        product: F::from_limbs(factors[2]),
    }
}

/// Writes each lane of `addend` to `addends[get_index(lane)]`.
#[inline(always)]
pub(crate) fn store_addend<F: Field<Vector: Vector>>(
    addend: &Addend<F>,
    addends: &mut [StoredAddend],
    get_index: impl Fn(usize) -> usize,
) {
    let mut words = [F::Vector::splat(0); 16];
    let factors = words.as_chunks_mut().0;
    (factors[0], factors[1]) = (addend.sum.to_limbs(), addend.difference.to_limbs());
    factors[2] = addend.product.to_limbs();
    unroll!(index in [0, 1, 2, 3] {
        F::Vector::store_rows(words.as_chunks().0[index], #[inline(always)] |lane, row| addends[get_index(lane)].0[index] = row);
    });
}

#[inline(always)]
pub(crate) fn load_points<'a, F: Field<Vector: Vector>>(
    get_point: impl Fn(usize) -> &'a StoredPoint,
) -> Points<F> {
    let [mut x, mut y, mut z, mut t] = [[F::Vector::splat(0); 5]; 4];
    unroll!(index in 0..5 {
        [x[index], y[index], z[index], t[index]] = F::Vector::load_rows(#[inline(always)] |lane| &get_point(lane).0[index]);
    });
    Points {
        x: F::from_limbs(x),
        y: F::from_limbs(y),
        z: F::from_limbs(z),
        t: F::from_limbs(t),
    }
}

/// Writes each lane of `points` to `outputs[get_index(lane)]`.
#[inline(always)]
pub(crate) fn store_points<F: Field<Vector: Vector>>(
    Points { x, y, z, t }: &Points<F>,
    outputs: &mut [StoredPoint],
    get_index: impl Fn(usize) -> usize,
) {
    let (x, y, z, t) = (x.to_limbs(), y.to_limbs(), z.to_limbs(), t.to_limbs());
    unroll!(index in 0..5 {
        let words = [x[index], y[index], z[index], t[index]];
        F::Vector::store_rows(words, #[inline(always)] |lane, row| outputs[get_index(lane)].0[index] = row);
    });
}

#[inline(always)]
pub(crate) fn split_lanes<F: Field<Vector: Vector>>(
    points: &Points<F>,
) -> [StoredPoint; MAX_LANE_COUNT] {
    let mut lanes = [StoredPoint::default(); MAX_LANE_COUNT];
    store_points(points, &mut lanes, |lane| lane);
    lanes
}

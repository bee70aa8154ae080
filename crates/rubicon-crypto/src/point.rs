//! Points of edwards25519, one per lane.
//!
//! Addition follows Hisil, Wong, Carter and Dawson (2008), section 3.1. The formula is complete:
//! it also holds for equal points and for points of small order.

use crate::{
    field::{Field, Words},
    simd::Arithmetic,
};

/// The curve constant d = -121665 / 121666.
const CURVE_D: [u64; 5] = [
    0x34dca135978a3,
    0x1a8283b156ebd,
    0x5e7a26001c029,
    0x739c663a03cbb,
    0x52036cee2b6ff,
];
const TWICE_CURVE_D: [u64; 5] = [
    0x69b9426b2f159,
    0x35050762add7a,
    0x3cf44c0038052,
    0x6738cc7407977,
    0x2406d9dc56dff,
];
const SQRT_MINUS_ONE: [u64; 5] = [
    0x61b274a0ea0b0,
    0xd5a5fc8f189d,
    0x7ef5e9cbd0c60,
    0x78595a6804c9e,
    0x2b8324804fc1d,
];
/// The vectors whose square roots are computed together, which hides the latency of a squaring.
pub(crate) const CHAIN_COUNT: usize = 4;

/// Points in extended coordinates, with T = XY / Z. Each coordinate is a product.
#[derive(Clone, Copy)]
pub(crate) struct Points<F> {
    pub x: F,
    pub y: F,
    pub z: F,
    pub t: F,
}

/// The second operand of an addition, as the factors Y + X, Y - X and 2dT.
#[derive(Clone, Copy)]
pub(crate) struct Addend<F> {
    pub sum: F,
    pub difference: F,
    pub product: F,
}

/// Decoded points, with Z = 1, packed for storage.
#[derive(Clone, Copy)]
pub(crate) struct AffinePoints<T> {
    pub addend: Addend<T>,
    /// The `product` of the negated points, whose `sum` and `difference` are swapped.
    pub negated_product: T,
    /// One set bit for each lane that holds the negation of the encoded point.
    pub negated_lanes: u8,
}

impl<F: Field> AffinePoints<F> {
    #[inline(always)]
    pub fn pack(&self) -> AffinePoints<Words<F>> {
        AffinePoints {
            addend: Addend {
                sum: self.addend.sum.pack(),
                difference: self.addend.difference.pack(),
                product: self.addend.product.pack(),
            },
            negated_product: self.negated_product.pack(),
            negated_lanes: self.negated_lanes,
        }
    }
}

/// Encoded points, and the equation x^2 = u / v that remains to be solved for them.
#[derive(Clone, Copy)]
pub(crate) struct CompressedPoints<F> {
    y: F,
    u: F,
    v: F,
    even_lanes: u8,
}

/// The factor in the low 255 bits of `words`.
#[inline(always)]
pub(crate) fn read_coordinate<F: Field>(words: [F::Vector; 4]) -> F {
    let mut digits = [words[0].keep_low_bits(51); 5];
    unroll!(index in [1, 2, 3] {
        let low_bits = 13 * index as u32;
        let high = words[index].keep_low_bits(51 - low_bits).shift_left(low_bits);
        digits[index] = words[index - 1].shift_right(64 - low_bits).add(high);
    });
    digits[4] = words[3].shift_right(12).keep_low_bits(51);
    F::from_digits(digits)
}

impl<F: Field> CompressedPoints<F> {
    /// Reads the four words of each encoding. ZIP-215 accepts y >= p, and a sign bit on x = 0.
    #[inline(always)]
    pub fn new(words: [F::Vector; 4]) -> Self {
        let (y, one) = (read_coordinate::<F>(words), F::from_integer(1));
        let y_squared = y.square().to_factor();
        Self {
            y,
            u: y_squared.subtract(&one).reduce(),
            v: (y_squared.multiply(&F::from_constant(CURVE_D)))
                .add(&one)
                .to_factor(),
            even_lanes: words[3].shift_right(63).find_zero_lanes(),
        }
    }

    /// Returns uv, the base for [`raise_to_root_exponent`].
    #[inline(always)]
    pub fn compute_base(&self) -> F {
        self.u.multiply(&self.v).to_factor()
    }

    /// Returns u times `power`, which is (uv)^((p - 5) / 8). That is a root for a point on the curve.
    #[inline(always)]
    pub fn compute_root(&self, power: &F) -> F {
        self.u.multiply(power).to_factor()
    }

    /// Returns the lanes in which `root` is x or -x, and those in which it is a *root*: one of
    /// these, or one of these times the square root of -1.
    #[inline(always)]
    pub fn check_root(&self, root: &F) -> (u8, u8) {
        let check = root.square().to_factor().multiply(&self.v);
        let exact_lanes = check.subtract(&self.u).find_zero_lanes();
        (
            exact_lanes,
            exact_lanes | check.add(&self.u).find_zero_lanes(),
        )
    }

    /// Returns `None` unless `root` is a root in every lane, which shows that the points are on the curve.
    #[inline(always)]
    pub fn decompress(&self, root: &F) -> Option<AffinePoints<F>> {
        let Self { y, even_lanes, .. } = self;
        let (exact_lanes, root_lanes) = self.check_root(root);
        if root_lanes != F::Vector::ALL_LANES {
            return None;
        }
        let mut x = root.multiply(&F::from_constant(SQRT_MINUS_ONE)).to_factor();
        for (limb, root_limb) in x.as_limbs_mut().iter_mut().zip(root.as_limbs()) {
            *limb = limb.replace_lanes(exact_lanes, *root_limb);
        }
        let (z, t) = (F::from_integer(1), x.multiply(y));
        let addend = Points { x, y: *y, z, t }.to_addend();
        Some(AffinePoints {
            addend,
            negated_product: F::from_integer(0).subtract(&addend.product).to_factor(),
            negated_lanes: x.find_even_lanes() ^ even_lanes,
        })
    }
}

/// Raises at most [`CHAIN_COUNT`] factors to the power (p - 5) / 8 = 2^252 - 3.
#[inline(always)]
pub(crate) fn raise_to_root_exponent<F: Field>(powers: &mut [F]) {
    /// Each step squares that many times, and multiplies by the value before the step with that index.
    /// The exponents are 2^n - 1 for n = 2, 4, 5, 10, 20, 25, 50, 100, 200 and 250, then the result.
    const STEPS: [(usize, usize); 11] = [
        (1, 0),
        (2, 1),
        (1, 0),
        (5, 3),
        (10, 4),
        (5, 3),
        (25, 6),
        (50, 7),
        (100, 8),
        (50, 7),
        (2, 0),
    ];
    let mut history = [[F::from_integer(0); CHAIN_COUNT]; STEPS.len()];
    for (step, (square_count, factor_step)) in STEPS.into_iter().enumerate() {
        history[step][..powers.len()].copy_from_slice(powers);
        F::Vector::call_outlined(
            #[inline(always)]
            || {
                for _ in 0..square_count {
                    for power in &mut *powers {
                        *power = power.square().to_factor();
                    }
                }
            },
        );
        for (power, factor) in powers.iter_mut().zip(&history[factor_step]) {
            *power = power.multiply(factor).to_factor();
        }
    }
}

impl<F: Field> Points<F> {
    #[inline(always)]
    pub fn create_identity() -> Self {
        let (zero, one) = (F::from_integer(0), F::from_integer(1));
        Self {
            x: zero,
            y: one,
            z: one,
            t: zero,
        }
    }

    /// Whether every lane is the identity.
    #[inline(always)]
    pub fn is_identity(&self) -> bool {
        let identity_lanes = self.x.find_zero_lanes()
            & self.y.subtract(&self.z).find_zero_lanes()
            & !self.z.find_zero_lanes();
        identity_lanes == F::Vector::ALL_LANES
    }

    #[inline(always)]
    fn to_addend(self) -> Addend<F> {
        let product = self
            .t
            .to_factor()
            .multiply(&F::from_constant(TWICE_CURVE_D));
        Addend {
            sum: self.y.add(&self.x).to_factor(),
            difference: self.y.subtract(&self.x).to_factor(),
            product: product.to_factor(),
        }
    }

    /// Adds points with Z = 1, in seven multiplications.
    #[inline(always)]
    pub fn add_affine(&self, addend: &Addend<F>) -> Self {
        self.complete_addition(addend, &self.z)
    }

    #[inline(always)]
    pub fn add(&self, other: &Self) -> Self {
        F::Vector::call_outlined(
            #[inline(always)]
            move || {
                let z_product = self.z.to_factor().multiply(&other.z.to_factor());
                self.complete_addition(&other.to_addend(), &z_product)
            },
        )
    }

    #[inline(always)]
    pub fn multiply_by_power_of_two(mut self, exponent: u32) -> Self {
        for _ in 0..exponent {
            self = self.add(&self);
        }
        self
    }

    /// The letters are those of the paper.
    #[inline(always)]
    fn complete_addition(&self, addend: &Addend<F>, z_product: &F) -> Self {
        let a = self
            .y
            .subtract(&self.x)
            .to_factor()
            .multiply(&addend.difference);
        let b = self.y.add(&self.x).to_factor().multiply(&addend.sum);
        let c = self.t.to_factor().multiply(&addend.product);
        let (e, h) = (b.subtract(&a).to_factor(), b.add(&a).to_factor());
        let d = z_product.add(z_product);
        let (f, g) = (d.subtract(&c).to_factor(), d.add(&c).to_factor());
        Self {
            t: e.multiply(&h),
            x: f.multiply(&e),
            y: g.multiply(&h),
            z: f.multiply(&g),
        }
    }
}

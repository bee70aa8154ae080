//! Points of edwards25519, one per lane.
//!
//! Addition follows Hisil, Wong, Carter and Dawson (2008), section 3.1. The formula is complete:
//! it also holds for equal points and for points of small order.

use crate::{
    field::{Element, Field},
    simd::Arithmetic,
};

/// The curve constant d = -121665 / 121666.
pub(crate) const CURVE_D: [u64; 5] = [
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
const INVERSE_CURVE_D: [u64; 5] = [
    0xf276cdc9f843,
    0x3084f2a85c4bc,
    0x6e73d982d775a,
    0x721958b108a66,
    0x40907ed214d5c,
];
const SQRT_MINUS_ONE: [u64; 5] = [
    0x61b274a0ea0b0,
    0xd5a5fc8f189d,
    0x7ef5e9cbd0c60,
    0x78595a6804c9e,
    0x2b8324804fc1d,
];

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

/// An [`Addend`] with the factor Z.
pub(crate) struct ProjectiveAddend<F>(Addend<F>, F);

/// Encoded points: y, and the parity of x.
#[derive(Clone, Copy)]
pub(crate) struct EncodedPoints<F> {
    y: Element<F>,
    even_lanes: u8,
}

/// The value of x^2, as the fraction u / v. The denominator is not zero for any y.
#[derive(Clone, Copy)]
pub(crate) struct SquareFraction<F> {
    pub u: Element<F>,
    pub v: Element<F>,
}

impl<F: Field> EncodedPoints<F> {
    /// Reads the four words of each encoding. ZIP-215 accepts y >= p, and a sign bit on x = 0.
    #[inline(always)]
    pub fn new(words: [F::Vector; 4]) -> Self {
        Self {
            y: Element::from_words(words),
            even_lanes: words[3].shift_right(63).find_zero_lanes(),
        }
    }

    #[inline(always)]
    pub fn compute_square(&self) -> SquareFraction<F> {
        let (y_squared, one) = (self.y.square(), Element::from_integer(1));
        SquareFraction {
            u: y_squared.subtract(&one),
            v: (y_squared.multiply(&Element::from_constant(CURVE_D))).add(&one),
        }
    }

    /// Returns the points with Z = 1, and the lanes in which they are the encoded ones. In those
    /// lanes, the untrusted `root` is x or -x: the curve equation is checked here.
    #[inline(always)]
    pub fn decompress(&self, root: &Element<F>) -> (Addend<F>, u8) {
        let negated_lanes = root.as_factor().find_even_lanes() ^ self.even_lanes;
        let x = root.replace_lanes(negated_lanes, &Element::from_integer(0).subtract(root));
        let (sum, difference, t) = (self.y.add(&x), self.y.subtract(&x), x.multiply(&self.y));
        let product = t.multiply(&Element::from_constant(TWICE_CURVE_D));
        // Twice the curve equation: 2 (y + x)(y - x) = 2 + 2d (xy)^2.
        let right_side = t.multiply(&product).add(&Element::from_integer(2));
        let valid_lanes = (sum.multiply(&difference).double()).find_equal_lanes(&right_side);
        let addend = Addend {
            sum: *sum.as_factor(),
            difference: *difference.as_factor(),
            product: *product.as_factor(),
        };
        (addend, valid_lanes)
    }
}

impl<F: Field> SquareFraction<F> {
    /// Returns a square root in the lanes that have one. `power` is (uv)^((p - 5) / 8).
    #[inline(always)]
    pub fn compute_root(&self, power: &Element<F>) -> Element<F> {
        let root = self.u.multiply(power);
        let exact_lanes = root.square().multiply(&self.v).find_equal_lanes(&self.u);
        (root.multiply(&Element::from_constant(SQRT_MINUS_ONE))).replace_lanes(exact_lanes, &root)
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

    /// Converts points with Z = 1, in one multiplication. It negates those in `negated_lanes`.
    #[inline(always)]
    pub fn from_addend(addend: &Addend<F>, negated_lanes: u8) -> Self {
        let (sum, difference) = addend.select_factors(negated_lanes);
        let twice_t = addend.product.multiply(&F::from_constant(INVERSE_CURVE_D));
        Self {
            x: sum.subtract(&difference).reduce(),
            y: sum.add(&difference),
            z: F::from_integer(2),
            t: twice_t.negate_lanes(negated_lanes),
        }
    }

    /// Takes from `other` the lanes whose bit is set in `lanes`.
    #[inline(always)]
    pub fn replace_lanes(&self, lanes: u8, other: &Self) -> Self {
        Self {
            x: self.x.replace_lanes(lanes, &other.x),
            y: self.y.replace_lanes(lanes, &other.y),
            z: self.z.replace_lanes(lanes, &other.z),
            t: self.t.replace_lanes(lanes, &other.t),
        }
    }

    /// Returns one set bit for each lane whose order divides the cofactor 8.
    #[inline(always)]
    pub fn find_small_order_lanes(&self) -> u8 {
        let Self { x, y, z, .. } = self.multiply_by_power_of_two(3);
        x.find_zero_lanes() & y.subtract(&z).find_zero_lanes() & !z.find_zero_lanes()
    }

    /// Adds points with Z = 1, in seven multiplications. It subtracts in `negated_lanes`.
    #[inline(always)]
    pub fn add_affine(&self, addend: &Addend<F>, negated_lanes: u8) -> Self {
        self.complete_addition(addend, &self.z, negated_lanes)
    }

    #[inline(always)]
    pub fn add(&self, other: &Self) -> Self {
        self.add_or_subtract(other, 0)
    }

    #[inline(always)]
    pub fn add_or_subtract(&self, other: &Self, negated_lanes: u8) -> Self {
        F::Vector::call_outlined(
            #[inline(always)]
            move || self.add_projective(&other.to_projective_addend(), negated_lanes),
        )
    }

    #[inline(always)]
    pub fn to_projective_addend(self) -> ProjectiveAddend<F> {
        let product = (self.t.reduce()).multiply(&F::from_constant(TWICE_CURVE_D));
        let addend = Addend {
            sum: self.y.add(&self.x).reduce(),
            difference: self.y.subtract(&self.x).reduce(),
            product: product.reduce(),
        };
        ProjectiveAddend(addend, self.z.reduce())
    }

    /// Like [`Self::add_affine`], in eight multiplications.
    #[inline(always)]
    pub fn add_projective(&self, other: &ProjectiveAddend<F>, negated_lanes: u8) -> Self {
        self.complete_addition(&other.0, &self.z.reduce().multiply(&other.1), negated_lanes)
    }

    /// Doubles `exponent` times, by section 3.3 of the paper.
    #[inline(always)]
    pub fn multiply_by_power_of_two(mut self, exponent: u32) -> Self {
        F::Vector::call_outlined(
            #[inline(always)]
            move || {
                for remaining_count in (0..exponent).rev() {
                    let (a, b) = (self.x.reduce().square(), self.y.reduce().square());
                    let z_squared = self.z.reduce().square();
                    let sum_squared = self.x.add(&self.y).reduce().square();
                    let (g, h) = (a.subtract(&b), a.add(&b));
                    let f = z_squared.add(&z_squared).add(&g).reduce();
                    let e = h.subtract(&sum_squared).reduce();
                    let (g, h) = (g.reduce(), h.reduce());
                    (self.x, self.y, self.z) = (e.multiply(&f), g.multiply(&h), g.multiply(&f));
                    // A doubling does not read T.
                    if remaining_count == 0 {
                        self.t = e.multiply(&h);
                    }
                }
                self
            },
        )
    }

    /// The letters are those of the paper.
    #[inline(always)]
    fn complete_addition(&self, addend: &Addend<F>, z_product: &F, negated_lanes: u8) -> Self {
        let (sum, difference) = addend.select_factors(negated_lanes);
        let a = self.y.subtract(&self.x).reduce().multiply(&difference);
        let b = self.y.add(&self.x).reduce().multiply(&sum);
        let (e, h) = (b.subtract(&a).reduce(), b.add(&a).reduce());
        let c = (self.t.reduce().multiply(&addend.product)).negate_lanes(negated_lanes);
        let d = z_product.add(z_product);
        let (f, g) = (d.subtract(&c).reduce(), d.add(&c).reduce());
        Self {
            t: e.multiply(&h),
            x: f.multiply(&e),
            y: g.multiply(&h),
            z: f.multiply(&g),
        }
    }
}

impl<F: Field> ProjectiveAddend<F> {
    /// Its four factors in place of coordinates, for storage.
    #[inline(always)]
    pub fn to_coordinates(&self) -> Points<F> {
        let Self(addend, z) = self;
        Points {
            x: addend.sum,
            y: addend.difference,
            z: *z,
            t: addend.product,
        }
    }

    /// The inverse of [`Self::to_coordinates`].
    #[inline(always)]
    pub fn from_coordinates(Points { x, y, z, t }: Points<F>) -> Self {
        let addend = Addend {
            sum: x,
            difference: y,
            product: t,
        };
        Self(addend, z)
    }
}

impl<F: Field> Addend<F> {
    /// The sum and the difference. Negating a point swaps them, and negates its product.
    #[inline(always)]
    fn select_factors(&self, negated_lanes: u8) -> (F, F) {
        (
            self.sum.replace_lanes(negated_lanes, &self.difference),
            self.difference.replace_lanes(negated_lanes, &self.sum),
        )
    }
}

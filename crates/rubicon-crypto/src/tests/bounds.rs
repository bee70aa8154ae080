//! Proves that no limb overflows, for any input, by running the kernel's formulas on intervals.
//!
//! Bounds on an `Element` are widened until each of its operations maps them into themselves. By
//! induction they hold in any formula over that type, which covers decompression and hints. The same
//! is then done for a point's coordinates, so their bounds hold after any number of additions.

use num_bigint::BigUint;

use crate::{
    field::{Element, Field, FloatField, IfmaField},
    point::{Addend, Points},
    simd::{Arithmetic, Multiply52, MultiplyFloat},
};

/// The values that a lane can have. An operation panics if any of them would overflow.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Interval {
    min: u64,
    max: u64,
}

impl Interval {
    fn new(min: u128, max: u128) -> Self {
        let convert = |value| u64::try_from(value).expect("a limb overflows");
        Self {
            min: convert(min),
            max: convert(max),
        }
    }

    /// Returns the ends, after checking that they have at most `bit_count` bits.
    fn get_ends(self, bit_count: u32) -> (u128, u128) {
        assert!(
            u128::from(self.max) >> bit_count == 0,
            "a limb overflows {bit_count} bits: {self:?}"
        );
        (self.min.into(), self.max.into())
    }

    fn multiply_ends(self, other: Self, bit_count: u32) -> (u128, u128) {
        let (left, right) = (self.get_ends(bit_count), other.get_ends(bit_count));
        (left.0 * right.0, left.1 * right.1)
    }
}

impl Arithmetic for Interval {
    const LANE_COUNT: usize = 1;

    fn splat(value: u64) -> Self {
        Self {
            min: value,
            max: value,
        }
    }

    #[inline(never)]
    fn add(self, other: Self) -> Self {
        let (left, right) = (self.get_ends(64), other.get_ends(64));
        Self::new(left.0 + right.0, left.1 + right.1)
    }

    fn subtract(self, other: Self) -> Self {
        let min = self.min.checked_sub(other.max).expect("a limb underflows");
        Self {
            min,
            max: self.max - other.min,
        }
    }

    fn and(self, other: Self) -> Self {
        Self {
            min: 0,
            max: self.max.min(other.max),
        }
    }

    fn shift_left(self, bit_count: u32) -> Self {
        let (min, max) = self.get_ends(64);
        Self::new(min << bit_count, max << bit_count)
    }

    fn shift_right(self, bit_count: u32) -> Self {
        Self {
            min: self.min >> bit_count,
            max: self.max >> bit_count,
        }
    }

    /// The union, since `lanes` depends on the input.
    fn replace_lanes(self, _lanes: u8, other: Self) -> Self {
        Self {
            min: self.min.min(other.min),
            max: self.max.max(other.max),
        }
    }

    /// No formula branches on this result.
    fn find_zero_lanes(self) -> u8 {
        Self::ALL_LANES
    }
}

/// The offsets are left out. Real lanes have the same values modulo 2^64 once they are subtracted,
/// because the code only adds and shifts left until then.
impl MultiplyFloat for Interval {
    const HIGH_OFFSET: u64 = 0;
    const LOW_OFFSET: u64 = 0;

    fn to_float(self) -> Self {
        self.get_ends(52);
        self
    }

    #[inline(never)]
    fn split_product(self, other: Self) -> (Self, Self) {
        let max = self.multiply_ends(other, 52).1;
        assert!(max >> 103 == 0, "a product overflows 103 bits: {max}");
        (Self::new(0, (max >> 51) + 1), Self::new(1 << 50, 3 << 50))
    }

    fn multiply_small(self, factor: u32) -> Self {
        let (min, max) = self.multiply_ends(Self::splat(factor.into()), 32);
        Self::new(min, max)
    }
}

impl Multiply52 for Interval {
    #[inline(never)]
    fn add_product_low(self, left: Self, right: Self) -> Self {
        self.add(Self::new(
            0,
            left.multiply_ends(right, 52).1.min((1 << 52) - 1),
        ))
    }

    #[inline(never)]
    fn add_product_high(self, left: Self, right: Self) -> Self {
        self.add(Self::new(0, left.multiply_ends(right, 52).1 >> 52))
    }
}

fn compute_union<F: Field<Vector = Interval>>(values: &[F]) -> F {
    (values.iter()).fold(values[0], |union, value| union.replace_lanes(0, value))
}

/// Widens `bounds` until they contain everything that `list_results` makes of them.
fn find_fixed_point<F: Field<Vector = Interval>>(
    mut bounds: F,
    list_results: impl Fn(F) -> Vec<F>,
) -> F {
    for _ in 0..100 {
        let widened = compute_union(&[bounds, compute_union(&list_results(bounds))]);
        if widened.to_limbs() == bounds.to_limbs() {
            return bounds;
        }
        bounds = widened;
    }
    panic!("the bounds do not converge");
}

/// Returns bounds that hold for every [`Element`].
fn find_element_bounds<F: Field<Vector = Interval>>() -> F {
    // This includes every constant.
    let input = Element::<F>::from_words([Interval::new(0, u64::MAX.into()); 4]);
    find_fixed_point(*input.as_factor(), |bounds| {
        let value = Element::from_bounds(bounds);
        value.find_equal_lanes(&value);
        bounds.to_canonical_digits();
        let results = [
            value.add(&value),
            value.subtract(&value),
            value.multiply(&value),
            value.square(),
        ];
        Vec::from_iter(results.iter().map(|result| *result.as_factor()))
    })
}

/// Returns bounds that hold for each coordinate of any sum of points.
fn find_coordinate_bounds<F: Field<Vector = Interval>>() -> F {
    // Each factor of a decompressed point is an `Element`.
    let factor = find_element_bounds::<F>();
    let addend = Addend {
        sum: factor,
        difference: factor,
        product: factor,
    };
    let merge_coordinates = |Points { x, y, z, t }| compute_union::<F>(&[x, y, z, t]);
    find_fixed_point(merge_coordinates(Points::create_identity()), |bounds| {
        let points = Points {
            x: bounds,
            y: bounds,
            z: bounds,
            t: bounds,
        };
        points.find_small_order_lanes();
        let results = [
            points.add_affine(&addend, 0),
            Points::from_addend(&addend, 0),
            points.add(&points),
            points.multiply_by_power_of_two(1),
        ];
        results.map(merge_coordinates).to_vec()
    })
}

/// `to_canonical_digits` subtracts p at most once.
fn assert_reduction_is_below_twice_the_modulus<F: Field<Vector = Interval>>() {
    let value = F::from_limbs([Interval::new(0, u64::MAX.into()); 5]);
    let digits = value.reduce().to_limbs();
    let max: BigUint = (0..5)
        .map(|index| BigUint::from(digits[index].max) << (51 * index))
        .sum();
    assert!(max < (BigUint::from(1u8) << 256) - 38u8);
}

#[test]
fn no_limb_overflows_with_52_bit_multipliers() {
    find_coordinate_bounds::<IfmaField<Interval>>();
    assert_reduction_is_below_twice_the_modulus::<IfmaField<Interval>>();
}

#[test]
fn no_limb_overflows_with_floating_point_multipliers() {
    find_coordinate_bounds::<FloatField<Interval>>();
    assert_reduction_is_below_twice_the_modulus::<FloatField<Interval>>();
}

#[test]
#[should_panic(expected = "a limb overflows 52 bits")]
fn missing_carry_propagation_is_detected() {
    let product = find_coordinate_bounds::<IfmaField<Interval>>();
    let factor = product.reduce();
    factor.multiply(&factor.add(&factor));
}

#[test]
#[should_panic(expected = "a product overflows 103 bits")]
fn oversized_factor_of_a_floating_point_product_is_detected() {
    let factor = find_element_bounds::<FloatField<Interval>>();
    factor.multiply(&FloatField::from_constant([(1 << 52) - 1; 5]));
}

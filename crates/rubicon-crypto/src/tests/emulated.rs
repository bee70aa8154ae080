//! Vectors in plain integers, with the semantics of the instructions.

use std::array;

use crate::simd::{Arithmetic, HIGH_BASE, LOW_BASE, Multiply52, MultiplyFloat, Row, Vector};

const MASK_52: u64 = (1 << 52) - 1;

#[derive(Clone, Copy)]
pub(super) struct Emulated<const N: usize>([u64; N]);

impl<const N: usize> Emulated<N> {
    /// Not inlined, since the kernel would then take minutes to compile.
    #[inline(never)]
    fn combine_lanes(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        Self(array::from_fn(|lane| combine(self.0[lane], other.0[lane])))
    }

    fn combine_halves(self, other: Self, combine: impl Fn(u32, u32) -> u32) -> Self {
        self.combine_lanes(other, |left, right| {
            let combine_at = |offset| {
                u64::from(combine((left >> offset) as u32, (right >> offset) as u32)) << offset
            };
            combine_at(0u32) | combine_at(32)
        })
    }

    fn add_product_bits<const OFFSET: u32>(self, left: Self, right: Self) -> Self {
        self.add(left.combine_lanes(right, |left, right| {
            ((u128::from(left & MASK_52) * u128::from(right & MASK_52)) >> OFFSET) as u64 & MASK_52
        }))
    }
}

impl<const N: usize> Arithmetic for Emulated<N> {
    const LANE_COUNT: usize = N;

    #[inline(never)]
    fn call_outlined<T>(body: impl FnOnce() -> T) -> T {
        body()
    }

    fn splat(value: u64) -> Self {
        Self([value; N])
    }

    fn add(self, other: Self) -> Self {
        self.combine_lanes(other, u64::wrapping_add)
    }

    fn subtract(self, other: Self) -> Self {
        self.combine_lanes(other, u64::wrapping_sub)
    }

    fn and(self, other: Self) -> Self {
        self.combine_lanes(other, |left, right| left & right)
    }

    fn shift_left(self, bit_count: u32) -> Self {
        self.combine_lanes(self, |lane, _| lane << bit_count)
    }

    fn shift_right(self, bit_count: u32) -> Self {
        self.combine_lanes(self, |lane, _| lane >> bit_count)
    }

    fn replace_lanes(self, lanes: u8, other: Self) -> Self {
        Self(array::from_fn(|lane| {
            [self.0[lane], other.0[lane]][usize::from(lanes >> lane & 1)]
        }))
    }

    fn find_zero_lanes(self) -> u8 {
        (0..N).map(|lane| u8::from(self.0[lane] == 0) << lane).sum()
    }
}

impl<const N: usize> MultiplyFloat for Emulated<N> {
    fn to_float(self) -> Self {
        self.combine_lanes(self, |lane, _| {
            (f64::from_bits(lane | Self::LOW_OFFSET) - f64::from_bits(Self::LOW_OFFSET)).to_bits()
        })
    }

    fn split_product(self, other: Self) -> (Self, Self) {
        let compute_high =
            |left, right| f64::from_bits(left).mul_add(f64::from_bits(right), HIGH_BASE);
        let compute_low = |left, right| {
            let rest = HIGH_BASE + LOW_BASE - compute_high(left, right);
            f64::from_bits(left).mul_add(f64::from_bits(right), rest)
        };
        (
            self.combine_lanes(other, |left, right| compute_high(left, right).to_bits()),
            self.combine_lanes(other, |left, right| compute_low(left, right).to_bits()),
        )
    }

    fn multiply_small(self, factor: u32) -> Self {
        self.combine_lanes(self, |lane, _| u64::from(lane as u32) * u64::from(factor))
    }
}

impl<const N: usize> Multiply52 for Emulated<N> {
    fn add_product_low(self, left: Self, right: Self) -> Self {
        self.add_product_bits::<0>(left, right)
    }

    fn add_product_high(self, left: Self, right: Self) -> Self {
        self.add_product_bits::<52>(left, right)
    }
}

impl<const N: usize> Vector for Emulated<N> {
    fn xor(self, other: Self) -> Self {
        self.combine_lanes(other, |left, right| left ^ right)
    }

    fn or(self, other: Self) -> Self {
        self.combine_lanes(other, |left, right| left | right)
    }

    fn add_halves(self, other: Self) -> Self {
        self.combine_halves(other, u32::wrapping_add)
    }

    fn rotate_halves_right(self, bit_count: u32) -> Self {
        self.combine_halves(self, |half, _| half.rotate_right(bit_count))
    }

    fn widen_lanes(values: &[u32]) -> Self {
        Self(array::from_fn(|lane| values[lane].into()))
    }

    fn load_rows<'a>(get_row: impl Fn(usize) -> &'a Row) -> [Self; 4] {
        array::from_fn(|index| {
            Self(array::from_fn(|lane| {
                u64::from_le_bytes(get_row(lane).as_chunks().0[index])
            }))
        })
    }

    fn store_rows(words: [Self; 4], mut set_row: impl FnMut(usize, Row)) {
        for lane in 0..N {
            let row = words.map(|word| word.0[lane].to_le_bytes());
            set_row(lane, row.as_flattened().try_into().unwrap());
        }
    }
}

//! Vectors of 64-bit lanes. All of the crate's unsafe code is in the two implementations.
//!
//! Generic code gets the vector instructions only by being inlined into [`Arithmetic::call_outlined`],
//! so every function over these traits is `#[inline(always)]`.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;

#[cfg(target_arch = "x86_64")]
pub(crate) use {avx2::Avx2, avx512::Avx512};

pub(crate) const MAX_LANE_COUNT: usize = 8;

/// Four little-endian words of one lane.
pub(crate) type Row = [u8; 32];

/// The operations of field arithmetic, which must not overflow there. Hashes rely on wrapping.
pub(crate) trait Arithmetic: Copy {
    const LANE_COUNT: usize;
    /// One bit for each lane.
    const ALL_LANES: u8 = u8::MAX >> (MAX_LANE_COUNT - Self::LANE_COUNT);

    /// Runs `body`, which must be `#[inline(always)]`, in a function that enables the instructions.
    fn call_outlined<T>(body: impl FnOnce() -> T) -> T {
        body()
    }

    fn splat(value: u64) -> Self;
    fn add(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn shift_left(self, bit_count: u32) -> Self;
    fn shift_right(self, bit_count: u32) -> Self;
    /// Takes from `other` the lanes whose bit is set in `lanes`.
    fn replace_lanes(self, lanes: u8, other: Self) -> Self;
    /// Returns one set bit for each lane that is zero.
    fn find_zero_lanes(self) -> u8;

    #[inline(always)]
    fn keep_low_bits(self, bit_count: u32) -> Self {
        self.and(Self::splat((1 << bit_count) - 1))
    }

    #[inline(always)]
    fn double(self) -> Self {
        self.add(self)
    }

    #[inline(always)]
    fn multiply_by_19(self) -> Self {
        (self.shift_left(4).hide_value()).add(self.double().hide_value().add(self))
    }

    /// Returns `self`, but keeps the optimizer from rewriting the expression around it.
    #[inline(always)]
    fn hide_value(self) -> Self {
        self
    }
}

/// Operations whose operands must be below 2^32.
pub(crate) trait Multiply32: Arithmetic {
    fn multiply(self, other: Self) -> Self;
    /// Returns `self + high * 2^32`.
    fn join_halves(self, high: Self) -> Self;
}

/// Multiplications whose factors must be below 2^52.
pub(crate) trait Multiply52: Arithmetic {
    /// Adds the low 52 bits of the product.
    fn add_product_low(self, left: Self, right: Self) -> Self;
    /// Adds the high 52 bits of the product.
    fn add_product_high(self, left: Self, right: Self) -> Self;
}

/// Data movement, and the operations of hashes.
pub(crate) trait Vector: Arithmetic {
    fn xor(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    /// Adds the 32-bit halves of each lane separately.
    fn add_halves(self, other: Self) -> Self;
    fn rotate_halves_right(self, bit_count: u32) -> Self;
    fn as_lanes(&self) -> &[u64];
    /// Transposes one row per lane into one vector per word.
    fn load_rows<'a>(get_row: impl Fn(usize) -> &'a Row) -> [Self; 4];
    /// The inverse of [`Self::load_rows`].
    fn store_rows(words: [Self; 4], set_row: impl FnMut(usize, Row));

    #[inline(always)]
    fn rotate_right(self, bit_count: u32) -> Self {
        self.shift_right(bit_count)
            .or(self.shift_left(64 - bit_count))
    }
}

/// Defines methods that apply one intrinsic to `self` and the other operands.
#[cfg(target_arch = "x86_64")]
macro_rules! define_operations {
    ($($name:ident($($operand:ident),*) = $intrinsic:ident;)*) => {$(
        #[inline(always)]
        fn $name(self, $($operand: Self),*) -> Self {
            Self(unsafe { $intrinsic(self.0, $($operand.0),*) })
        }
    )*};
}
#[cfg(target_arch = "x86_64")]
use define_operations;

//! Four lanes, with AVX2.
//!
//! SAFETY: every `unsafe` block here needs only the processor features of [`Avx2::is_supported`],
//! or reinterprets integers. `Kernel::list_supported` is the only user of the type, and checks them.

use std::{
    arch::{asm, x86_64::*},
    mem::transmute,
};

use super::{Arithmetic, Multiply32, Row, Vector, define_operations};

#[derive(Clone, Copy)]
pub(crate) struct Avx2(__m256i);

impl Avx2 {
    pub fn is_supported() -> bool {
        is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi2")
    }
}

#[inline(never)]
#[target_feature(enable = "avx2,bmi2")]
fn call_with_features<T>(body: impl FnOnce() -> T) -> T {
    body()
}

/// Not `pure`, so that the compiler also keeps the order, which is chosen to fit 16 registers.
#[inline]
#[target_feature(enable = "avx2")]
fn hide_register(mut value: __m256i) -> __m256i {
    unsafe { asm!("/* {} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags)) };
    value
}

impl Arithmetic for Avx2 {
    const LANE_COUNT: usize = 4;

    define_operations! {
        add(other) = _mm256_add_epi64;
        subtract(other) = _mm256_sub_epi64;
        and(other) = _mm256_and_si256;
        hide_value() = hide_register;
    }

    #[inline(always)]
    fn call_outlined<T>(body: impl FnOnce() -> T) -> T {
        unsafe { call_with_features(body) }
    }

    #[inline(always)]
    fn splat(value: u64) -> Self {
        Self(unsafe { _mm256_set1_epi64x(value as i64) })
    }

    #[inline(always)]
    fn shift_left(self, bit_count: u32) -> Self {
        Self(unsafe { _mm256_sllv_epi64(self.0, Self::splat(bit_count.into()).0) })
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u32) -> Self {
        Self(unsafe { _mm256_srlv_epi64(self.0, Self::splat(bit_count.into()).0) })
    }

    #[inline(always)]
    fn replace_lanes(self, lanes: u8, other: Self) -> Self {
        Self(unsafe {
            let bits = _mm256_setr_epi64x(1, 2, 4, 8);
            let mask = _mm256_cmpeq_epi64(Self::splat(lanes.into()).and(Self(bits)).0, bits);
            _mm256_blendv_epi8(self.0, other.0, mask)
        })
    }

    #[inline(always)]
    fn find_zero_lanes(self) -> u8 {
        unsafe {
            let mask = _mm256_cmpeq_epi64(self.0, _mm256_setzero_si256());
            _mm256_movemask_pd(_mm256_castsi256_pd(mask)) as u8
        }
    }
}

impl Multiply32 for Avx2 {
    define_operations! {
        multiply(other) = _mm256_mul_epu32;
    }

    #[inline(always)]
    fn join_halves(self, high: Self) -> Self {
        self.or(high.shift_left(32))
    }
}

/// Transposes a 4 x 4 matrix of 64-bit words.
#[inline(always)]
fn transpose_words([first, second, third, fourth]: [Avx2; 4]) -> [Avx2; 4] {
    unsafe {
        let top_even = _mm256_unpacklo_epi64(first.0, second.0);
        let top_odd = _mm256_unpackhi_epi64(first.0, second.0);
        let bottom_even = _mm256_unpacklo_epi64(third.0, fourth.0);
        let bottom_odd = _mm256_unpackhi_epi64(third.0, fourth.0);
        [
            Avx2(_mm256_permute2x128_si256::<0x20>(top_even, bottom_even)),
            Avx2(_mm256_permute2x128_si256::<0x20>(top_odd, bottom_odd)),
            Avx2(_mm256_permute2x128_si256::<0x31>(top_even, bottom_even)),
            Avx2(_mm256_permute2x128_si256::<0x31>(top_odd, bottom_odd)),
        ]
    }
}

impl Vector for Avx2 {
    define_operations! {
        xor(other) = _mm256_xor_si256;
        or(other) = _mm256_or_si256;
        add_halves(other) = _mm256_add_epi32;
    }

    #[inline(always)]
    fn rotate_halves_right(self, bit_count: u32) -> Self {
        unsafe {
            let low = _mm256_srlv_epi32(self.0, _mm256_set1_epi32(bit_count as i32));
            let high = _mm256_sllv_epi32(self.0, _mm256_set1_epi32(32 - bit_count as i32));
            Self(low).or(Self(high))
        }
    }

    #[inline(always)]
    fn as_lanes(&self) -> &[u64] {
        unsafe { transmute::<&__m256i, &[u64; 4]>(&self.0) }
    }

    #[inline(always)]
    fn load_rows<'a>(get_row: impl Fn(usize) -> &'a Row) -> [Self; 4] {
        let mut rows = [Self::splat(0); 4];
        unroll!(lane in [0, 1, 2, 3] { rows[lane] = Self(unsafe { transmute::<Row, __m256i>(*get_row(lane)) }) });
        transpose_words(rows)
    }

    #[inline(always)]
    fn store_rows(words: [Self; 4], mut set_row: impl FnMut(usize, Row)) {
        let rows = transpose_words(words);
        unroll!(lane in [0, 1, 2, 3] { set_row(lane, unsafe { transmute::<__m256i, Row>(rows[lane].0) }) });
    }
}

//! Eight lanes, with AVX-512 IFMA.
//!
//! SAFETY: every `unsafe` block here needs only the processor features of [`Avx512::is_supported`],
//! or reinterprets integers. `Kernel::list_supported` is the only user of the type, and checks them.

use std::{
    arch::{asm, x86_64::*},
    hint::black_box,
    mem::{MaybeUninit, transmute},
};

use super::{Arithmetic, Multiply52, Row, Vector, define_operations};

#[derive(Clone, Copy)]
pub(crate) struct Avx512(__m512i);

impl Avx512 {
    pub fn is_supported() -> bool {
        is_x86_feature_detected!("avx512ifma")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("bmi2")
    }
}

#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq,bmi2")]
fn call_with_features<T>(body: impl FnOnce() -> T) -> T {
    // Without an aligned local, the compiler lets spilled registers straddle cache lines.
    black_box(&MaybeUninit::<__m512i>::uninit());
    body()
}

/// Not `pure`, so that the compiler finishes one multiplication before the next, with fewer spills.
#[inline]
#[target_feature(enable = "avx512f")]
fn hide_register(mut value: __m512i) -> __m512i {
    unsafe { asm!("/* {} */", inout(zmm_reg) value, options(nomem, nostack, preserves_flags)) };
    value
}

impl Arithmetic for Avx512 {
    const LANE_COUNT: usize = 8;

    define_operations! {
        add(other) = _mm512_add_epi64;
        subtract(other) = _mm512_sub_epi64;
        and(other) = _mm512_and_si512;
        hide_value() = hide_register;
    }

    #[inline(always)]
    fn call_outlined<T>(body: impl FnOnce() -> T) -> T {
        unsafe { call_with_features(body) }
    }

    #[inline(always)]
    fn splat(value: u64) -> Self {
        Self(unsafe { _mm512_set1_epi64(value as i64) })
    }

    #[inline(always)]
    fn shift_left(self, bit_count: u32) -> Self {
        Self(unsafe { _mm512_sllv_epi64(self.0, Self::splat(bit_count.into()).0) })
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u32) -> Self {
        Self(unsafe { _mm512_srlv_epi64(self.0, Self::splat(bit_count.into()).0) })
    }

    #[inline(always)]
    fn replace_lanes(self, lanes: u8, other: Self) -> Self {
        Self(unsafe { _mm512_mask_blend_epi64(lanes, self.0, other.0) })
    }

    #[inline(always)]
    fn find_zero_lanes(self) -> u8 {
        unsafe { _mm512_testn_epi64_mask(self.0, self.0) }
    }

    #[inline(always)]
    fn multiply_by_19(self) -> Self {
        Self(unsafe { _mm512_mullo_epi64(self.0, Self::splat(19).0) })
    }
}

impl Multiply52 for Avx512 {
    define_operations! {
        add_product_low(left, right) = _mm512_madd52lo_epu64;
        add_product_high(left, right) = _mm512_madd52hi_epu64;
    }
}

#[inline(always)]
fn join_rows(low: &Row, high: &Row) -> __m512i {
    unsafe {
        let low = _mm512_castsi256_si512(transmute::<Row, __m256i>(*low));
        _mm512_inserti64x4::<1>(low, transmute::<Row, __m256i>(*high))
    }
}

impl Vector for Avx512 {
    define_operations! {
        xor(other) = _mm512_xor_si512;
        or(other) = _mm512_or_si512;
        add_halves(other) = _mm512_add_epi32;
    }

    #[inline(always)]
    fn rotate_halves_right(self, bit_count: u32) -> Self {
        Self(unsafe { _mm512_rorv_epi32(self.0, _mm512_set1_epi32(bit_count as i32)) })
    }

    #[inline(always)]
    fn widen_lanes(values: &[u32]) -> Self {
        let values: [u32; 8] = values.try_into().expect("one value per lane");
        Self(unsafe { _mm512_cvtepu32_epi64(transmute::<[u32; 8], __m256i>(values)) })
    }

    #[inline(always)]
    fn load_rows<'a>(get_row: impl Fn(usize) -> &'a Row) -> [Self; 4] {
        let (first, second) = (
            join_rows(get_row(0), get_row(2)),
            join_rows(get_row(1), get_row(3)),
        );
        let (third, fourth) = (
            join_rows(get_row(4), get_row(6)),
            join_rows(get_row(5), get_row(7)),
        );
        unsafe {
            let top_even = _mm512_unpacklo_epi64(first, second);
            let top_odd = _mm512_unpackhi_epi64(first, second);
            let bottom_even = _mm512_unpacklo_epi64(third, fourth);
            let bottom_odd = _mm512_unpackhi_epi64(third, fourth);
            [
                Self(_mm512_shuffle_i64x2::<0x88>(top_even, bottom_even)),
                Self(_mm512_shuffle_i64x2::<0x88>(top_odd, bottom_odd)),
                Self(_mm512_shuffle_i64x2::<0xdd>(top_even, bottom_even)),
                Self(_mm512_shuffle_i64x2::<0xdd>(top_odd, bottom_odd)),
            ]
        }
    }

    #[inline(always)]
    fn store_rows([first, second, third, fourth]: [Self; 4], mut set_row: impl FnMut(usize, Row)) {
        unroll!(start in [0, 4] {
            unsafe {
                let order = _mm512_add_epi64(_mm512_setr_epi64(0, 1, 8, 9, 2, 3, 10, 11), _mm512_set1_epi64(start as i64));
                let even = _mm512_permutex2var_epi64(first.0, order, third.0);
                let odd = _mm512_permutex2var_epi64(second.0, order, fourth.0);
                let pairs = [_mm512_unpacklo_epi64(even, odd), _mm512_unpackhi_epi64(even, odd)];
                unroll!(offset in [0, 1] {
                    let pair = hide_register(pairs[offset]);
                    set_row(start + offset, transmute::<__m256i, Row>(_mm512_castsi512_si256(pair)));
                    set_row(start + offset + 2, transmute::<__m256i, Row>(_mm512_extracti64x4_epi64::<1>(pair)));
                });
            }
        });
    }
}

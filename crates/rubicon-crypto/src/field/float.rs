//! Products by fused multiply-adds of doubles (Emmart, Zheng and Weems, 2018).
//!
//! A product of two limbs takes five instructions, where 32-bit multipliers would take eight
//! (`journal/decisions/signatures/float-multiplication.md`).

use super::Field;
use crate::simd::MultiplyFloat;

#[derive(Clone, Copy)]
pub(crate) struct FloatField<V>([V; 5]);

/// The number of limb products whose low part is in column `index`.
const fn count_products(index: usize) -> u64 {
    5u64.saturating_sub(index.abs_diff(4) as u64)
}

/// What [`MultiplyFloat::split_product`] adds to column `index`, modulo 2^64. The 2^51 in each low part
/// counts as 1 in the next column.
const fn sum_offsets<V: MultiplyFloat>(index: usize) -> u64 {
    let high_count = if index > 0 {
        count_products(index - 1)
    } else {
        0
    };
    (count_products(index).wrapping_mul(V::LOW_OFFSET))
        .wrapping_add(high_count.wrapping_mul(V::HIGH_OFFSET + 1))
}

/// Adds the upper five columns to the lower ones, since 2^255 is 19 modulo p, and removes the offsets.
#[inline(always)]
fn fold_columns<V: MultiplyFloat>(columns: [V; 10]) -> FloatField<V> {
    let mut limbs = [V::splat(0); 5];
    unroll!(index in 0..5 {
        let offset = sum_offsets::<V>(index).wrapping_add(sum_offsets::<V>(index + 5).wrapping_mul(19));
        let sum = columns[index].add(columns[index + 5].multiply_by_19());
        limbs[index] = sum.subtract(V::splat(offset)).hide_value();
    });
    FloatField(limbs)
}

#[inline(always)]
fn convert_limbs<V: MultiplyFloat>(limbs: &[V; 5]) -> [V; 5] {
    let mut floats = *limbs;
    unroll!(index in 0..5 { floats[index] = limbs[index].to_float() });
    floats
}

impl<V: MultiplyFloat> Field for FloatField<V> {
    type Vector = V;

    #[inline(always)]
    fn from_limbs(limbs: [V; 5]) -> Self {
        Self(limbs)
    }

    #[inline(always)]
    fn to_limbs(&self) -> [V; 5] {
        self.0
    }

    /// Without `hide_value`, the compiler starts all products at once, and spills them.
    #[inline(always)]
    fn multiply(&self, other: &Self) -> Self {
        let (mut left, right) = (convert_limbs(&self.0), convert_limbs(&other.0));
        let mut columns = [V::splat(0); 10];
        unroll!(column in 0..10 { unroll!(index in 0..5 { if index <= column && column < index + 5 {
            left[index] = left[index].hide_value();
            let (high, low) = left[index].split_product(right[(column + 5 - index) % 5]);
            columns[column] = columns[column].add(low).hide_value();
            columns[(column + 1) % 10] = columns[(column + 1) % 10].add(high).hide_value();
        }});});
        fold_columns(columns)
    }

    /// Doubling a factor could exceed the range of `split_product`, so the sums are doubled.
    #[inline(always)]
    fn square(&self) -> Self {
        let (mut limbs, mut columns) = (convert_limbs(&self.0), [V::splat(0); 10]);
        unroll!(left in 0..5 { unroll!(right in 0..5 { if left < right {
            limbs[left] = limbs[left].hide_value();
            let (high, low) = limbs[left].split_product(limbs[right]);
            columns[left + right] = columns[left + right].add(low).hide_value();
            columns[left + right + 1] = columns[left + right + 1].add(high).hide_value();
        }});});
        unroll!(index in 0..5 {
            let (high, low) = limbs[index].split_product(limbs[index]);
            columns[2 * index] = columns[2 * index].double().add(low);
            columns[2 * index + 1] = columns[2 * index + 1].double().add(high);
        });
        fold_columns(columns)
    }

    #[inline(always)]
    fn add_wrapped_carry(limb: V, carry: V) -> V {
        limb.add(carry.multiply_small(19))
    }
}

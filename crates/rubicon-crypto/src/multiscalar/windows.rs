//! Divides scalars into signed digits.

use std::ops::Range;

use crate::{
    scalar::{Scalar, add_multiple},
    simd::MAX_LANE_COUNT,
};

/// The bits of a short scalar.
const SHORT_BITS: u32 = u64::BITS;
/// A residue has one more bit only if it is within 2^125 of the group order. The top window takes that bit.
const FULL_BITS: u32 = 252;
/// A window has at least one bucket per lane.
const MIN_WINDOW_BITS: u32 = MAX_LANE_COUNT.ilog2() + 1;
/// The index of a bucket, with a sign, then fits a [`Digit`].
const MAX_WINDOW_BITS: u32 = 14;

/// Twice the magnitude of a digit, plus one if it is negative.
pub(super) type Digit = u16;

/// The bits of every scalar that make one digit.
#[derive(Clone, Copy)]
pub(super) struct Window {
    offset_bits: u32,
    pub width: u32,
}

impl Window {
    /// The window holds its digit plus this, so digits range from `-bias` to `bias + 1`.
    fn get_bias(self) -> u64 {
        (1 << (self.width - 1)) - 1
    }

    fn is_top(self) -> bool {
        self.offset_bits + self.width == FULL_BITS
    }

    /// At least the largest magnitude of a digit, and a multiple of every lane count.
    pub fn count_buckets(self) -> usize {
        (1 << (self.width - 1)) + usize::from(self.is_top()) * MAX_LANE_COUNT
    }
}

/// The windows over `bits` that sum `term_count` terms fastest, from the least significant.
fn plan_windows(bits: Range<u32>, term_count: usize) -> Vec<Window> {
    let bit_count = bits.end - bits.start;
    let list_widths = |count: u32| (0..count).map(move |index| (bit_count + index) / count);
    // In field multiplications: 7 per term, 12 more per bucket, and five additions in every lane.
    let estimate_cost = |count: &u32| -> usize {
        (list_widths(*count).map(|width| 7 * term_count + (6 << width) + 360)).sum()
    };
    let counts = bit_count.div_ceil(MAX_WINDOW_BITS)..=bit_count / MIN_WINDOW_BITS;
    let count = (counts.min_by_key(estimate_cost)).expect("the range is not empty");
    let windows = list_widths(count).scan(bits.start, |end_bits, width| {
        let offset_bits = *end_bits;
        *end_bits += width;
        Some(Window { offset_bits, width })
    });
    windows.collect()
}

/// The scalar that has each window's bias.
fn sum_biases(windows: &[Window]) -> Scalar {
    let mut words = [0; 4];
    for window in windows {
        let words = &mut words[window.offset_bits as usize / 64..];
        add_multiple(words, &[window.get_bias()], 1 << (window.offset_bits % 64));
    }
    Scalar(words)
}

/// The windows of the first word, in which all terms have digits.
pub(crate) struct ShortWindows(Vec<Window>);

impl ShortWindows {
    pub fn new(term_count: usize) -> Self {
        Self(plan_windows(0..SHORT_BITS, term_count))
    }

    /// A short scalar is stored as its sum with this.
    pub fn compute_bias_word(&self) -> u64 {
        sum_biases(&self.0).0[0]
    }
}

/// The scalars of one multiplication, including the biases. The full scalars precede the short ones.
pub(crate) struct Multipliers {
    pub(super) windows: Vec<Window>,
    /// Word `i` of each scalar that has one.
    columns: [Vec<u64>; 4],
}

impl Multipliers {
    /// Each of `short_words` includes the bias word of `short_windows`.
    pub fn new(short_windows: ShortWindows, full_scalars: &[Scalar], short_words: &[u64]) -> Self {
        let mut windows = short_windows.0;
        windows.extend(plan_windows(SHORT_BITS..FULL_BITS, full_scalars.len()));
        let bias = sum_biases(&windows);
        let mut columns = [short_words.len(), 0, 0, 0]
            .map(|short_count| Vec::with_capacity(full_scalars.len() + short_count));
        for scalar in full_scalars {
            let words = scalar.add_canonically(bias);
            unroll!(index in [0, 1, 2, 3] { columns[index].push(words[index]) });
        }
        columns[0].extend_from_slice(short_words);
        Self { windows, columns }
    }

    pub fn count_terms(&self) -> usize {
        self.columns[0].len()
    }

    #[cfg(test)]
    pub fn get_first_words(&self) -> [u64; 4] {
        self.columns.each_ref().map(|column| column[0])
    }

    /// Appends the digit in `window` of each scalar that has one.
    #[inline(always)]
    pub(super) fn append_digits(&self, window: Window, digits: &mut Vec<Digit>) {
        let bit_count = window.width + u32::from(window.is_top());
        let [low_words, high_words] =
            [0, bit_count - 1].map(|bit| &self.columns[(window.offset_bits + bit) as usize / 64]);
        let (shift, bias) = (window.offset_bits % 64, window.get_bias() as i16);
        let start = digits.len();
        digits.resize(start + low_words.len(), 0);
        for ((digit, low), high) in digits[start..].iter_mut().zip(low_words).zip(high_words) {
            let bits = (low >> shift | high << 1 << (63 - shift)) & ((1 << bit_count) - 1);
            let value = bits as i16 - bias;
            *digit = value.unsigned_abs() << 1 | Digit::from(value < 0);
        }
    }
}

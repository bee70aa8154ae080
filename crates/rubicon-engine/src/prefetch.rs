//! Software prefetching. A block touches scattered accounts and tree nodes, whose cache misses
//! would otherwise be taken one at a time (`journal/decisions/engine/block-build.md`).

/// The items that a loop prefetches at once.
pub(crate) const BATCH_LENGTH: usize = 16;
/// The iterations between a prefetch and the use of its line, in a loop that does little else. A miss takes over
/// 200 ns on a virtual machine, and such a loop about 5 ns per iteration (`journal/decisions/engine/flat-engine.md`).
pub(crate) const PREFETCH_DISTANCE: usize = 48;
const LINE_BYTES: usize = 64;

/// Starts loading the cache lines of `value`, without waiting for them.
#[inline]
pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    let (start, length) = (std::ptr::from_ref(value).cast::<i8>(), size_of_val(value));
    (0..length)
        .step_by(LINE_BYTES)
        .for_each(|offset| prefetch_line(start.wrapping_add(offset)));
    // A value that is no longer than its alignment cannot cross a line.
    if align_of_val(value) < LINE_BYTES.min(length) {
        prefetch_line(start.wrapping_add(length.saturating_sub(1)));
    }
}

/// Starts loading the first and the last cache line of `items`, which may be empty, without a branch.
#[inline]
pub(crate) fn prefetch_ends<T>(items: &[T]) {
    let range = items.as_ptr_range();
    prefetch_line(range.start.cast());
    prefetch_line(range.end.cast::<i8>().wrapping_sub(1));
}

/// Starts loading two cache lines, from 128 bytes after the end of `items`.
#[inline]
pub(crate) fn prefetch_spare_capacity<T>(items: &[T]) {
    let end = items.as_ptr_range().end.cast::<i8>();
    prefetch_line(end.wrapping_add(2 * LINE_BYTES));
    prefetch_line(end.wrapping_add(3 * LINE_BYTES));
}

/// Starts loading the cache line before that of `value`.
#[inline]
pub(crate) fn prefetch_preceding_line<T>(value: &T) {
    prefetch_line(
        std::ptr::from_ref(value)
            .cast::<i8>()
            .wrapping_sub(LINE_BYTES),
    );
}

/// Starts loading the two cache lines at the start of `bytes`, which hold most of a message.
#[inline]
pub(crate) fn prefetch_start(bytes: &[u8]) {
    prefetch_line(bytes.as_ptr().cast());
    prefetch_line(bytes.as_ptr().wrapping_add(LINE_BYTES).cast());
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch has no effect on the program's state.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
#[inline]
fn prefetch_line(_address: *const i8) {}

/// Splits `items` into batches, and pairs each with the items that the loop should prefetch before it. Those
/// are [`PREFETCH_DISTANCE`] ahead.
#[inline]
pub(crate) fn pair_batches<T>(items: &[T]) -> impl Iterator<Item = (&[T], &[T])> {
    let (first, rest) = items.split_at(items.len().min(PREFETCH_DISTANCE));
    let upcoming = std::iter::once(first).chain(rest.chunks(BATCH_LENGTH));
    (items.chunks(BATCH_LENGTH)).zip(upcoming.chain(std::iter::repeat(&[][..])))
}

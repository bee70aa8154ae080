//! The allocator and its settings (`journal/decisions/runtime/allocator.md`).

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The index of `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;

/// Keeps freed memory for reuse, unless `MIMALLOC_PURGE_DELAY` is set.
///
/// Every tick frees what the next one allocates. Returning it to the operating system costs page
/// faults between tick and certificate, which take milliseconds each on some virtual machines.
pub fn disable_purging() {
    // SAFETY: the index is in range, and no other thread has started.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, -1) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_pages_are_disabled() {
        // With large pages, this size would be rounded up to the size class of 320 KiB.
        const SIZE_BYTES: usize = 260 << 10;
        // SAFETY: the function only computes a size.
        let rounded_bytes = unsafe { libmimalloc_sys::mi_good_size(SIZE_BYTES) };
        assert!(
            rounded_bytes < 320 << 10,
            "rounded_bytes is {rounded_bytes}"
        );
    }

    #[test]
    fn option_index_selects_the_purge_delay() {
        const DEFAULT_PURGE_DELAY_MS: std::ffi::c_long = 1000;
        // SAFETY: the index is in range.
        let delay_ms = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
        assert!(
            delay_ms == DEFAULT_PURGE_DELAY_MS
                || std::env::var_os("MIMALLOC_PURGE_DELAY").is_some()
        );
    }
}

//! Random reads from the page cache, without a system call for each.

use std::{fs::File, io};

use memmap2::{Advice, MmapOptions, MmapRaw};

/// A read-only mapping of a file, which sees later writes to it.
///
/// Reading beyond the file's end, or a page that the device cannot read, ends the process with `SIGBUS`.
pub struct FileMapping(MmapRaw);

impl FileMapping {
    pub(super) fn new(file: &File, length: usize) -> io::Result<Self> {
        let mapping = MmapOptions::new().len(length).map_raw_read_only(file)?;
        // Without this advice, each fault also reads the neighboring pages.
        let _ = mapping.advise(Advice::Random);
        Ok(Self(mapping))
    }

    pub(crate) fn get_length(&self) -> usize {
        self.0.len()
    }

    /// Copies the `N` bytes at `offset`. A concurrent write can tear them.
    #[inline]
    pub(crate) fn read_array<const N: usize>(&self, offset: usize) -> [u8; N] {
        assert!(offset.checked_add(N).is_some_and(|end| end <= self.0.len()));
        // SAFETY: the range is within the mapping, every bit pattern is valid, and no reference to
        // the mapped memory exists.
        unsafe { self.0.as_ptr().add(offset).cast::<[u8; N]>().read() }
    }

    /// Asks the processor to load the cache line at `offset`.
    #[inline]
    pub(crate) fn prefetch_line(&self, offset: usize) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch never faults, whatever its address.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(self.0.as_ptr().wrapping_add(offset).cast());
        }
        #[cfg(not(target_arch = "x86_64"))]
        let _ = offset;
    }

    /// Returns whether the page with `offset` is in the page cache, or that is unknown.
    pub(crate) fn is_cached(&self, offset: usize) -> bool {
        // SAFETY: the call takes no pointer.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let page = self.0.as_ptr().wrapping_add(offset - offset % page_bytes);
        let mut status = 1;
        // SAFETY: the kernel checks the range, and writes one byte for its one page.
        unsafe { libc::mincore(page.cast_mut().cast(), 1, &raw mut status) };
        status & 1 == 1
    }

    /// Starts to read `length` bytes at `offset` from the device, and does not wait for them.
    pub(crate) fn start_read(&self, offset: usize, length: usize) {
        let _ = self.0.advise_range(Advice::WillNeed, offset, length);
    }
}

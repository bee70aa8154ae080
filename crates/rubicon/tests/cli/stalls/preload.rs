//! A library for `LD_PRELOAD` that stalls system calls. The tests compile it on its own.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    fs, thread,
    time::Duration,
};

const RTLD_NEXT: isize = -1;

unsafe extern "C" {
    fn dlsym(handle: isize, name: *const c_char) -> *const c_void;
    fn fsync(descriptor: c_int) -> c_int;
}

/// Blocks while a directory above the file contains `stall_syncs`.
#[unsafe(no_mangle)]
unsafe extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    while (path.ancestors()).any(|directory| directory.join("stall_syncs").exists()) {
        thread::sleep(Duration::from_millis(10));
    }
    unsafe { fsync(descriptor) }
}

/// Resolves `slow.test` to loopback after 5 s, as glibc does when its first name server is silent.
#[unsafe(no_mangle)]
unsafe extern "C" fn getaddrinfo(
    mut host: *const c_char,
    service: *const c_char,
    hints: *const c_void,
    result: *mut c_void,
) -> c_int {
    type Function =
        unsafe extern "C" fn(*const c_char, *const c_char, *const c_void, *mut c_void) -> c_int;
    unsafe {
        if !host.is_null() && CStr::from_ptr(host) == c"slow.test" {
            thread::sleep(Duration::from_secs(5));
            host = c"127.0.0.1".as_ptr();
        }
        let next: Function = std::mem::transmute(dlsym(RTLD_NEXT, c"getaddrinfo".as_ptr()));
        next(host, service, hints, result)
    }
}

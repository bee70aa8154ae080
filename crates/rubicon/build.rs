//! Compiles mimalloc without its 4 MiB pages (`journal/decisions/runtime/allocator.md`).
//!
//! The setting is a macro, and `libmimalloc-sys` has no feature for it. This copy of its source is
//! linked whole and first, so the linker takes nothing from that crate's archive.

use std::{env, path::PathBuf};

fn main() {
    let include_directory = env::var_os("DEP_MIMALLOC_INCLUDE_DIR");
    let include_directory =
        PathBuf::from(include_directory.expect("libmimalloc-sys exports its include directory"));
    cc::Build::new()
        .file(include_directory.join("../src/static.c"))
        .include(include_directory)
        .define("MI_ENABLE_LARGE_PAGES", "0")
        // The rest is what `libmimalloc-sys` sets for a release build.
        .define("MI_DEBUG", "0")
        .define("MI_BUILD_RELEASE", None)
        .define("NDEBUG", None)
        .flag_if_supported("-ftls-model=initial-exec")
        .warnings(false)
        .link_lib_modifier("+whole-archive")
        .compile("rubicon_mimalloc");
    println!("cargo::rerun-if-changed=build.rs");
}

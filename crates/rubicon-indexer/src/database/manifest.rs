//! Verifies a tree's manifest, which lsm-tree 3.1 reads unchecked.
//!
//! A damaged manifest can fail an assertion, or omit tables, which opening the tree then deletes.
//!
//! ```text
//! current = version:u64 xxh3_128(the file "v{version}"):u128 0x00    little-endian
//! ```

use std::{fs, io, path::Path};

use xxhash_rust::xxh3::xxh3_128;

/// Fails unless `tree_directory` has no tree yet, or one whose manifest matches its checksum.
pub(crate) fn verify_manifest(tree_directory: &Path) -> io::Result<()> {
    let describe_damage =
        |path: &Path, problem| io::Error::other(format!("{} {problem}", path.display()));
    let current_path = tree_directory.join("current");
    if !current_path.try_exists()? {
        // The tree would open as a new one, whose first flush collides with the old tables.
        let tables = tree_directory.join("tables").read_dir();
        return match tables.is_ok_and(|mut tables| tables.next().is_some()) {
            true => Err(describe_damage(&current_path, "is missing")),
            false => Ok(()),
        };
    }
    let (version, checksum, _): (u64, u128, u8) = borsh::from_slice(&fs::read(&current_path)?)
        .map_err(|_| describe_damage(&current_path, "is malformed"))?;
    let manifest_path = tree_directory.join(format!("v{version}"));
    match xxh3_128(&fs::read(&manifest_path)?) == checksum {
        true => Ok(()),
        false => Err(describe_damage(
            &manifest_path,
            "does not match its checksum",
        )),
    }
}

//! Keeps the formats of protocol versions 1 to 4 apart from the live ones.

use crate::{has_prefix, read_layers, read_modules};

/// The crates and modules that may name `rubicon_legacy`.
const LEGACY_READERS: &[(&str, &str)] = &[
    // The upgrade.
    ("rubicon-recovery", "crate::upgrade"),
    // The readers of the archive.
    ("rubicon", "crate::parquet_export"),
    ("rubicon-archive", "crate::legacy"),
    ("rubicon-indexer", "crate::legacy"),
    // The verification of receipts and exports.
    ("rubicon-client", "crate::legacy"),
];

/// What `rubicon-legacy` may use of `rubicon-types`: values and hashes that no protocol version changes.
const PRIMITIVES: &[&str] = &[
    "Address",
    "ByteReader",
    "DecodeError",
    "Hash",
    "PublicKey",
    "ShardId",
    "ShardSet",
    "Signature",
    "decode",
    "encode",
    "merkle",
    "varint",
];

#[test]
fn only_readers_of_old_data_import_the_legacy_crate() {
    let mut violations = Vec::new();
    for name in read_layers().into_keys() {
        for (module, path) in read_modules(&name).list_external_paths("crate") {
            let is_allowed = (LEGACY_READERS.iter())
                .any(|(reader, root)| *reader == name && has_prefix(&[root], &module));
            if has_prefix(&["rubicon_legacy"], &path) && !is_allowed {
                violations.push(format!("{name}: {module} names {path}"));
            }
        }
    }
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn legacy_crate_names_live_formats_only_in_its_views() {
    let mut paths = read_modules("rubicon-legacy").list_external_paths("crate");
    paths.retain(|(_, path)| path.starts_with("rubicon_"));
    assert!(!paths.is_empty());
    paths.retain(
        |(module, path)| match path.strip_prefix("rubicon_types::") {
            Some(item) => !has_prefix(PRIMITIVES, item) && module != "crate::view",
            None => (module.as_str(), path.as_str()) != ("crate::view", "rubicon_types"),
        },
    );
    assert!(paths.is_empty(), "{paths:#?}");
}

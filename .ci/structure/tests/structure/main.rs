//! Checks the workspace against the section "Crates" of `docs/internals/architecture.md`.

mod legacy;
mod modules;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use modules::Modules;

/// The state machines and their drivers.
const ACYCLIC_CRATES: &[&str] = &[
    "rubicon-admission",
    "rubicon-consensus",
    "rubicon-replica",
    "rubicon-shard",
];
/// Prefixes of the paths of I/O, clocks, locks, tasks and unseeded randomness.
const IMPURE_PATHS: &[&str] = &[
    "futures",
    "parking_lot",
    "rand::random",
    "rand::rng",
    "rubicon_network",
    "rubicon_runtime",
    "rubicon_store",
    "std::env",
    "std::fs",
    "std::net",
    "std::sync::Mutex",
    "std::sync::RwLock",
    "std::thread",
    "std::time::Instant",
    "std::time::SystemTime",
    "tokio",
];
/// Constants, and enumerations without behaviour that actions name.
const PURE_PATHS: &[&str] = &[
    "rubicon_network::MAX_CONTROL_MESSAGE_BYTES",
    "rubicon_network::Channel",
    "rubicon_runtime::Priority",
];

fn get_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(relative_path)
}

/// Each crate's layer, from 1, as the table in the documentation gives it.
fn read_layers() -> BTreeMap<String, usize> {
    let text = fs::read_to_string(get_path("docs/internals/architecture.md")).unwrap();
    let rows = text
        .lines()
        .skip_while(|line| !line.starts_with("| Layer | Crate |"));
    let (mut layers, mut layer) = (BTreeMap::new(), 0);
    for row in rows.skip(2).take_while(|line| line.starts_with('|')) {
        let cells = Vec::from_iter(row.split('|').map(str::trim));
        layer += usize::from(!cells[1].is_empty());
        layers.extend(
            cells[2]
                .split(", ")
                .map(|name| (name.replace('`', ""), layer)),
        );
    }
    layers
}

fn read_modules(crate_name: &str) -> Modules {
    Modules::read(&get_path(&format!("crates/{crate_name}/src")))
}

/// Whether `path` is one of `prefixes`, or inside one.
fn has_prefix(prefixes: &[&str], path: &str) -> bool {
    (prefixes.iter()).any(|prefix| format!("{path}::").starts_with(&format!("{prefix}::")))
}

#[test]
fn every_crate_has_a_layer() {
    let entries = fs::read_dir(get_path("crates")).unwrap();
    let mut names =
        Vec::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()));
    names.sort();
    assert_eq!(names, Vec::from_iter(read_layers().into_keys()));
}

#[test]
fn no_crate_depends_on_a_later_layer() {
    let (layers, mut violations) = (read_layers(), Vec::new());
    for (name, layer) in &layers {
        let manifest = fs::read_to_string(get_path(&format!("crates/{name}/Cargo.toml"))).unwrap();
        let manifest: toml::Table = manifest.parse().unwrap();
        for (dependency, entry) in manifest["dependencies"].as_table().unwrap() {
            if layers.get(dependency).is_some_and(|other| other > layer) {
                violations.push((
                    name.as_str(),
                    dependency.clone(),
                    entry.get("optional").is_some(),
                ));
            }
        }
    }
    // The feature `payments` is the documented exception.
    assert_eq!(violations, [("rubicon-api", "rubicon-ledger".into(), true)]);
}

#[test]
fn state_machines_and_their_drivers_have_no_import_cycle() {
    for name in ACYCLIC_CRATES {
        let modules = read_modules(name).list_cyclic_modules();
        assert!(
            modules.is_empty(),
            "{name} has a cycle through {modules:#?}"
        );
    }
}

#[test]
fn state_machines_name_no_io_clock_lock_or_task() {
    for (crate_name, root) in [
        ("rubicon-master", "crate"),
        ("rubicon-shard", "crate"),
        ("rubicon-consensus", "crate::machine"),
    ] {
        let mut paths = read_modules(crate_name).list_external_paths(root);
        assert!(!paths.is_empty(), "{crate_name} has no module {root}");
        paths.retain(|(_, path)| has_prefix(IMPURE_PATHS, path) && !has_prefix(PURE_PATHS, path));
        assert!(paths.is_empty(), "{crate_name} names {paths:#?}");
    }
}

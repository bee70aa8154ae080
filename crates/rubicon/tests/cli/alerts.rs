//! Keeps the alerts and the dashboard in `ops/` consistent with the code, the `promtool` tests and the manual.

use std::{
    fs,
    path::{Path, PathBuf},
};

fn get_repository_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path)
}

/// The text of the file at `path`, or of all Rust files below it.
fn read_text(path: &Path) -> String {
    let Ok(entries) = fs::read_dir(path) else {
        return fs::read_to_string(path).unwrap();
    };
    let paths = entries.map(|entry| entry.unwrap().path());
    let paths =
        paths.filter(|path| path.is_dir() || path.extension().is_some_and(|name| name == "rs"));
    paths.map(|path| read_text(&path)).collect()
}

/// The identifiers in the file at `path` that start with `prefix`.
fn list_identifiers(path: &str, prefix: &str) -> Vec<String> {
    let text = read_text(&get_repository_path(path));
    let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
    let identifiers: Vec<_> = words
        .filter(|word| word.starts_with(prefix))
        .map(String::from)
        .collect();
    assert!(!identifiers.is_empty());
    identifiers
}

#[test]
fn every_metric_of_a_rule_or_panel_is_exported() {
    let crates = fs::read_dir(get_repository_path("crates")).unwrap();
    let source: String = crates
        .map(|entry| read_text(&entry.unwrap().path().join("src")))
        .collect();
    let paths = ["ops/alerts.yml", "ops/dashboard.json"];
    for metric in paths
        .map(|path| list_identifiers(path, "rubicon_"))
        .concat()
    {
        let name = match metric.split_once("_seconds_") {
            Some((stem, "bucket" | "count" | "sum")) => format!("{stem}_seconds"),
            _ => metric,
        };
        // The second form is a series that is rendered as text.
        let forms = [format!("\"{name}\""), format!("\"{name}{{")];
        assert!(
            forms.iter().any(|form| source.contains(form)),
            "no code exports {name}"
        );
    }
}

#[test]
fn every_alert_is_tested_and_documented() {
    let [tests, manual] = ["ops/alerts_test.yml", "docs/operations/monitoring.md"]
        .map(|path| read_text(&get_repository_path(path)));
    for alert in list_identifiers("ops/alerts.yml", "Rubicon") {
        assert!(
            tests.contains(&format!("alertname: {alert}\n")),
            "{alert} has no test"
        );
        let name = alert.trim_start_matches("Rubicon");
        assert!(
            manual.contains(&format!("`{name}`")),
            "{alert} is not documented"
        );
    }
}

//! Describes how two configurations differ.

use anyhow::Result;
use rubicon_types::{EpochConfig, Hash, MemberProcess, MemberSet, PublicKey};
use serde::Serialize;
use serde_json::{Map, Value};

pub(super) fn list_fields(value: &impl Serialize) -> Result<Map<String, Value>> {
    Ok(serde_json::from_value(serde_json::to_value(value)?)?)
}

/// Every value that a change can replace, by name.
fn list_values(config: &EpochConfig) -> Result<Map<String, Value>> {
    let mut values = Map::from_iter([
        ("epoch".into(), config.epoch.into()),
        (
            "vote_scheme".into(),
            serde_json::to_value(config.vote_scheme)?,
        ),
        ("fee".into(), config.fee.into()),
        (
            "free_account_count".into(),
            config.free_account_count.into(),
        ),
        (
            "min_opening_amount".into(),
            config.min_opening_amount.into(),
        ),
    ]);
    values.extend(list_fields(&config.limits)?);
    values.extend(list_fields(&config.money)?);
    values
        .entry("controllers")
        .or_insert(serde_json::Value::Null);
    Ok(values)
}

/// One line for each difference that a valid change can make. `processes` has those of the new members.
pub fn list_differences(
    previous: &EpochConfig,
    next: &EpochConfig,
    processes: &[MemberProcess],
) -> Result<Vec<String>> {
    let (next_values, mut lines) = (list_values(next)?, Vec::new());
    for (name, value) in list_values(previous)? {
        if value != next_values[&name] {
            lines.push(format!("{name}: {value} -> {}", next_values[&name]));
        }
    }
    let (previous, next) = (MemberSet::from(previous), MemberSet::from(next));
    lines.extend(describe_members(
        "validator",
        &previous.validators,
        &next.validators,
        processes,
    ));
    lines.extend(describe_members(
        "collator",
        &previous.collators,
        &next.collators,
        processes,
    ));
    for (shard, (old, new)) in previous.shards.iter().zip(&next.shards).enumerate() {
        for (name, old, new) in [
            ("committee", &old.committee, &new.committee),
            ("collators", &old.collators, &new.collators),
        ] {
            if old != new {
                lines.push(format!("shard {shard} {name}: {old:?} -> {new:?}"));
            }
        }
    }
    Ok(lines)
}

fn describe_members(
    role: &str,
    previous: &[PublicKey],
    next: &[PublicKey],
    processes: &[MemberProcess],
) -> Vec<String> {
    let mut lines = Vec::new();
    for (index, key) in previous.iter().enumerate() {
        match next.iter().position(|other| other == key) {
            None => lines.push(format!("{role} {index} leaves: {}", Hash(key.0))),
            Some(new_index) if new_index != index => {
                lines.push(format!("{role} {index} becomes {role} {new_index}"))
            }
            Some(_) => {}
        }
    }
    for (index, key) in (next.iter().enumerate()).filter(|(_, key)| !previous.contains(key)) {
        lines.push(format!("{role} {index} joins: {}", Hash(key.0)));
        for process in processes
            .iter()
            .filter(|process| process.member_key == *key)
        {
            let detail = match &process.api_url {
                Some(url) => format!(", API {url}"),
                None if process.public_key != *key => {
                    format!(", key {}", Hash(process.public_key.0))
                }
                None => String::new(),
            };
            let site = process.site.as_ref().map(|site| format!(" in site {site}"));
            let site = site.unwrap_or_default();
            lines.push(format!(
                "  {} at {}{site}{detail}",
                process.name, process.peer_address
            ));
        }
    }
    lines
}

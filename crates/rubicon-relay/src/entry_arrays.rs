//! Entries as JSON arrays of a limited size.

use rubicon_client::{json::EntryJson, proto::LedgerEntry};

/// Consecutive entries.
pub(crate) struct EntryArray {
    pub json: String,
    /// The chain time of the last one.
    pub time_ms: u64,
}

/// Divides `entries` among arrays of up to `max_bytes`. A larger entry gets an array of its own.
pub(crate) fn encode_arrays(
    entries: &[LedgerEntry],
    max_bytes: usize,
) -> serde_json::Result<Vec<EntryArray>> {
    let mut arrays: Vec<EntryArray> = Vec::new();
    for entry in entries {
        let (json, time_ms) = (
            serde_json::to_string(&EntryJson::from(entry))?,
            entry.chain_time_ms,
        );
        match arrays
            .last_mut()
            .filter(|last| last.json.len() + json.len() < max_bytes)
        {
            Some(last) => {
                last.json.pop();
                last.json.extend([",", &json, "]"]);
                last.time_ms = time_ms;
            }
            None => arrays.push(EntryArray {
                json: format!("[{json}]"),
                time_ms,
            }),
        }
    }
    Ok(arrays)
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[test]
    fn arrays_keep_the_order_and_the_size_limit() {
        let create_entry = |height| LedgerEntry {
            height,
            ..LedgerEntry::default()
        };
        let entries = Vec::from_iter((0..50).map(create_entry));
        for (max_bytes, expected_count) in [(0, 50..51), (2000, 5..10), (1 << 20, 1..2)] {
            let arrays = encode_arrays(&entries, max_bytes).unwrap();
            assert!(expected_count.contains(&arrays.len()), "{}", arrays.len());
            let decoded = arrays.iter().flat_map(|array| {
                assert!(array.json.len() <= max_bytes || max_bytes == 0);
                serde_json::from_str::<Vec<Value>>(&array.json).unwrap()
            });
            assert!(decoded.map(|entry| entry["height"].clone()).eq(0..50));
        }
    }
}

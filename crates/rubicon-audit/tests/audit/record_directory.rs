//! Writing a record, and auditing it offline.

use std::fs;

use bytes::Bytes;
use rubicon_audit::*;
use rubicon_types::{Address, Hash, ShardId};
use tempfile::TempDir;

use crate::{chain::Scenario, record::*};

fn write_record(record: &Record) -> (TempDir, AuditReport) {
    let directory = tempfile::tempdir().unwrap();
    let audit = record
        .create_audit(AuditConfig::default())
        .with_record(directory.path())
        .unwrap();
    (directory, record.complete_audit(audit, 0))
}

#[test]
fn offline_report_equals_the_online_report() {
    let mut record = Scenario::create_mixed(0).without_drain().generate_record();
    for expected_count in [0, 1] {
        record.shards[1].balances[0].1 += expected_count;
        let (directory, report) = write_record(&record);
        assert_eq!(report.violation_count, expected_count);
        assert_eq!(
            audit_record(directory.path(), AuditConfig::default()).unwrap(),
            report
        );
    }
}

#[test]
fn damaged_or_missing_file_never_passes() {
    let (directory, _) = write_record(&Scenario::create_mixed(0).without_drain().generate_record());
    let path = directory.path().join("shard-01.bin");
    let original = fs::read(&path).unwrap();
    let flip_bit = |offset: usize| {
        let mut bytes = original.clone();
        bytes[offset] ^= 1;
        bytes
    };
    let cases = [
        (flip_bit(8), "format version 2"),
        (flip_bit(12), "expected shard 1 of chain"),
        (flip_bit(original.len() - 1), "truncated or damaged"),
        (
            original[..original.len() - 1].to_vec(),
            "truncated or damaged",
        ),
    ];
    for (bytes, text) in cases {
        fs::write(&path, bytes).unwrap();
        let error = audit_record(directory.path(), AuditConfig::default())
            .unwrap_err()
            .to_string();
        assert!(
            error.contains("shard-01.bin") && error.contains(text),
            "{error}"
        );
    }
    fs::remove_file(&path).unwrap();
    let report = audit_record(directory.path(), AuditConfig::default()).unwrap();
    assert_eq!(list_kinds(&report), [ViolationKind::Incomplete]);
}

#[test]
fn file_has_the_golden_bytes() {
    let record = Scenario {
        tick_count: 0,
        ..Scenario::create_mixed(0)
    }
    .without_drain()
    .generate_record();
    let directory = tempfile::tempdir().unwrap();
    let audit = record
        .create_audit(AuditConfig::default())
        .with_record(directory.path())
        .unwrap();
    let answer = ClientAnswer {
        payment_id: Hash([4; 32]),
        sender: Address([5; 32]),
        sequence: 6,
        expires_at_ms: 7,
        received_at_ms: 8,
        status: AnswerStatus::Superseded,
    };
    let entries = [
        Entry::OpeningBalances(vec![(Address([1; 32]), 2)]),
        Entry::Block {
            master_height: 3,
            trace: Bytes::from_static(b"trace"),
        },
        Entry::Answers(vec![answer]),
        Entry::Balances(Vec::new()),
    ];
    entries
        .into_iter()
        .for_each(|entry| audit.add_entry(ShardId(2), entry).unwrap());
    audit.finish().unwrap();
    let actual = hex::encode(fs::read(directory.path().join("shard-02.bin")).unwrap());
    let chain_id = record.genesis.compute_chain_id().to_string();
    assert_eq!(
        actual.replace(&chain_id, "CHAIN_ID"),
        include_str!("golden_v2.txt").trim()
    );
}

//! Unaltered records pass, however they are fed and split.

use std::{collections::BTreeSet, time::Instant};

use rubicon_audit::*;
use rubicon_ledger::MAX_FORWARD_HOPS;
use rubicon_types::{Limits, ShardId, ShardSet};

use crate::{chain::Scenario, record::*};

#[test]
fn mixed_record_reaches_the_rare_cases() {
    let record = Scenario::create_mixed(0).generate_record();
    let executions = || record.list_blocks().flat_map(Block::list_executions);
    let outcomes: BTreeSet<u8> = executions()
        .map(|execution| execution.outcome.into())
        .collect();
    assert_eq!(outcomes, (0..11).collect());
    let hops = executions()
        .flat_map(|execution| &execution.emitted)
        .map(|(.., transfer)| transfer.hops);
    assert_eq!(hops.max(), Some(MAX_FORWARD_HOPS));
    assert!(
        record
            .list_blocks()
            .any(|block| block.groups.len() > 1 && block.position.open_ranges.len() == 3)
    );
    let report = record.run_audit();
    assert_eq!(
        (report.blocks, report.messages),
        (3 * 165, executions().count() as u64)
    );
    assert_eq!(
        (report.messages_in_flight, report.unverified_answers),
        (0, 0)
    );
    assert!(report.answers > 700);
}

#[test]
fn model_of_holds_grants_and_controls_agrees_with_the_engine() {
    let mut outcomes = BTreeSet::<u8>::new();
    for seed in 0..6 {
        let record = Scenario {
            is_delegated: true,
            tick_count: 150,
            drain_tick_count: 12,
            limits: Limits::default(),
            ..Scenario::create_mixed(seed)
        }
        .generate_record();
        let executions = record.list_blocks().flat_map(Block::list_executions);
        outcomes.extend(executions.map(|execution| u8::from(execution.outcome)));
        assert_eq!(record.run_audit().violations, [], "seed {seed}");
    }
    assert!(outcomes.is_superset(&(13..=19).collect()), "{outcomes:?}");
}

#[test]
fn records_pass_with_early_and_late_answers() {
    for (seed, shard_count) in (0..12).zip([1, 2, 3, 7].into_iter().cycle()) {
        let record = Scenario {
            shard_count,
            ..Scenario::create_mixed(seed)
        }
        .generate_record();
        for answer_delay_ms in [-100_000, 0, 5000] {
            let report =
                record.complete_audit(record.create_audit(AuditConfig::default()), answer_delay_ms);
            assert_eq!(
                report.violations,
                [],
                "seed {seed}, answer delay {answer_delay_ms} ms"
            );
        }
    }
}

#[test]
fn opening_balances_of_a_sorted_genesis_may_be_in_any_order() {
    let mut record = Scenario::create_mixed(1).generate_record();
    record.shards[0].opening.reverse();
    assert_eq!(record.run_audit().violations, []);
}

#[test]
fn messages_in_flight_are_counted_exactly_wherever_the_record_ends() {
    for tick_count in 1..25 {
        let mut scenario = Scenario {
            tick_count,
            ..Scenario::create_mixed(tick_count)
        }
        .without_drain();
        if tick_count % 2 == 0 {
            // The reader then stops in the middle of slices.
            scenario.limits = Limits {
                max_block_work: 400,
                reserved_range_work: 100,
                ..scenario.limits
            };
        }
        let record = scenario.generate_record();
        let executions = || record.list_blocks().flat_map(Block::list_executions);
        let emitted_count: usize = executions().map(|execution| execution.emitted.len()).sum();
        let expected = emitted_count
            - executions()
                .filter(|execution| execution.is_internal())
                .count();
        let report = record.run_audit();
        assert_eq!(
            (report.violations, report.messages_in_flight),
            (vec![], expected as u64)
        );
    }
}

/// Audits each shard as a separate machine would, and passes the summaries through JSON.
fn run_split_audit(record: &Record, should_exchange_positions: bool) -> AuditReport {
    let audit_shard = |shard: ShardId| {
        let audit = Audit::new(
            &record.genesis,
            ShardSet::from_iter([shard]),
            AuditConfig::default(),
        );
        record.add_shard(&audit, shard, 0);
        audit
    };
    let audits: Vec<_> = ShardSet::all(record.genesis.shard_count())
        .iter()
        .map(audit_shard)
        .collect();
    if should_exchange_positions {
        let positions: Vec<_> = audits.iter().flat_map(Audit::list_positions).collect();
        audits
            .iter()
            .for_each(|audit| audit.add_positions(positions.clone()));
    }
    let summaries: Vec<_> = audits
        .into_iter()
        .rev()
        .flat_map(|audit| audit.finish().unwrap())
        .collect();
    let summaries: Vec<ShardSummary> =
        serde_json::from_slice(&serde_json::to_vec(&summaries).unwrap()).unwrap();
    assert_eq!(
        list_kinds(&merge_summaries(&record.genesis, &summaries[1..])),
        [ViolationKind::Incomplete]
    );
    merge_summaries(&record.genesis, &summaries)
}

#[test]
fn split_audit_equals_the_audit_on_one_machine() {
    let drained = Scenario::create_mixed(1).generate_record();
    assert_eq!(run_split_audit(&drained, false), drained.run_audit());
    let undrained = Scenario::create_mixed(1).without_drain().generate_record();
    assert_eq!(run_split_audit(&undrained, true), undrained.run_audit());
    assert_violation(
        &run_split_audit(&undrained, false),
        ViolationKind::Incomplete,
        "last position",
    );
}

#[test]
fn small_memory_limits_weaken_the_verdict_only_explicitly() {
    let config = AuditConfig {
        max_in_flight_count: 3,
        ..AuditConfig::default()
    };
    let drained = Scenario::create_mixed(2).generate_record();
    assert_eq!(
        drained
            .complete_audit(drained.create_audit(config.clone()), 0)
            .violations,
        []
    );
    let undrained = Scenario::create_mixed(2).without_drain().generate_record();
    let report = undrained.complete_audit(undrained.create_audit(config), 0);
    assert_violation(&report, ViolationKind::Incomplete, "max_in_flight_count");

    let config = AuditConfig {
        answer_retention_ms: 0,
        ..AuditConfig::default()
    };
    let report = drained.complete_audit(drained.create_audit(config), 100_000);
    let count_status = |status| {
        drained
            .shards
            .iter()
            .flat_map(|shard| &shard.answers)
            .filter(|answer| answer.status == status)
            .count() as u64
    };
    assert_eq!(report.violations, []);
    // An executed payment waits for its first answer beyond the retention.
    let negative_count =
        count_status(AnswerStatus::Expired) + count_status(AnswerStatus::Superseded);
    assert!((1..=negative_count).contains(&report.unverified_answers));
}

#[test]
#[ignore = "a measurement; run with --release --ignored --nocapture"]
fn measure_cost_per_payment() {
    let scenario = Scenario {
        is_delegated: false,
        seed: 0,
        shard_count: 64,
        account_count: 5_000_000,
        payments_per_tick: 180_000,
        tick_count: 10,
        drain_tick_count: 1,
        is_plain: true,
        limits: Limits::default(),
    };
    let record = scenario.generate_record();
    for signature_check_interval in [1, 16, 0].repeat(3) {
        let audit = record.create_audit(AuditConfig {
            signature_check_interval,
            ..AuditConfig::default()
        });
        let mut entries: Vec<_> = record
            .shards
            .iter()
            .map(|shard| shard.list_entries(0).into_iter())
            .collect();
        let mut add_next_entries = || {
            let next_entries = (0..)
                .zip(&mut entries)
                .filter_map(|(index, entries)| Some((index, entries.next()?)));
            next_entries
                .map(|(index, entry)| audit.add_entry(ShardId(index), entry).unwrap())
                .count()
        };
        add_next_entries();
        let start = Instant::now();
        while add_next_entries() > 0 {}
        let elapsed = start.elapsed();
        let summaries = audit.finish().unwrap();
        let report = merge_summaries(&record.genesis, &summaries);
        assert_eq!(report.violations, []);
        let summary_bytes = serde_json::to_vec(&summaries[0]).unwrap().len();
        let cost = elapsed / report.answers as u32;
        println!(
            "signature interval {signature_check_interval}: {cost:?} per payment; summary {summary_bytes} bytes"
        );
    }
}

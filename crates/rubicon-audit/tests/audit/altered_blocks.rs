//! Each way of altering a record's blocks gives its own violation.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_audit::{ViolationKind::*, *};
use rubicon_ledger::Outcome;
use rubicon_types::{Address, QueueKey, ShardId};

use crate::{
    chain::Scenario,
    record::{Block, Record, Slot, Source, assert_violation, list_kinds},
};

/// Audits an altered record whose headers still form a chain.
fn audit_altered(scenario: Scenario, alter: impl FnOnce(&mut Record)) -> AuditReport {
    let mut record = scenario.generate_record();
    alter(&mut record);
    record.repair_headers();
    record.run_audit()
}

#[track_caller]
fn assert_detected(kind: ViolationKind, text: &str, alter: impl FnOnce(&mut Record)) {
    assert_violation(&audit_altered(Scenario::create_mixed(0), alter), kind, text);
}

/// Returns a slot that starts with two plain credits.
fn find_credit_slot(record: &mut Record) -> &mut Slot {
    let is_match = |slot: &&mut Slot| {
        slot.executions
            .iter()
            .take_while(|execution| execution.outcome == Outcome::Credited)
            .count()
            >= 2
    };
    record.list_slots_mut().find(is_match).unwrap()
}

fn find_block_with_range(record: &mut Record) -> &mut Block {
    record
        .list_blocks_mut()
        .find(|block| !block.position.open_ranges.is_empty())
        .unwrap()
}

#[test]
fn repairing_headers_alone_changes_nothing() {
    assert_eq!(
        audit_altered(Scenario::create_mixed(0), |_| {}).violations,
        []
    );
}

#[test]
fn broken_header_chain() {
    assert_detected(HeaderChain, "height", |record| {
        _ = record.shards[0].blocks.remove(40)
    });
    assert_detected(HeaderChain, "chain_time_ms", |record| {
        record.shards[0].blocks[40].header.chain_time_ms -= 600
    });
    assert_detected(HeaderChain, "master_ref", |record| {
        record.shards[0].blocks[40].header.master_ref -= 2
    });
    let mut record = Scenario::create_mixed(0).generate_record();
    record.shards[1].blocks[3].header.record_hash.0[0] ^= 1;
    assert_eq!(list_kinds(&record.run_audit()), [HeaderChain]);
}

#[test]
fn wrong_header_commitments() {
    type Alteration = fn(&mut rubicon_types::Header);
    let alterations: [(&str, Alteration); 11] = [
        ("bounce_count", |header| header.bounce_count += 1),
        ("bounces_root", |header| header.bounces_root.0[0] ^= 1),
        ("last_bounce", |header| {
            header.last_bounce_master_height += 9
        }),
        ("groups_hash", |header| header.groups_hash.0[0] ^= 1),
        ("fees", |header| header.fees += 1),
        ("account_count", |header| header.account_count += 1),
        ("inputs", |header| header.external_count += 1),
        ("externals_hash", |header| header.externals_hash.0[0] ^= 1),
        ("outcomes_root", |header| header.outcomes_root.0[0] ^= 1),
        ("diff_root", |header| header.diff_root.0[0] ^= 1),
        ("destinations", |header| header.destinations.0 ^= 1),
    ];
    for (text, alter) in alterations {
        assert_detected(Commitment, text, |record| {
            alter(&mut record.shards[0].blocks[3].header)
        });
    }
}

#[test]
fn reordered_credits() {
    let report = audit_altered(Scenario::create_mixed(0), |record| {
        let [first, second, ..] = &mut find_credit_slot(record).executions[..] else {
            unreachable!()
        };
        std::mem::swap(&mut first.source, &mut second.source);
    });
    assert_eq!(list_kinds(&report), [Commitment, Order]);
}

#[test]
fn reordered_credits_with_their_keys_left_in_order() {
    let report = audit_altered(Scenario::create_mixed(0), |record| {
        let [first, second, ..] = &mut find_credit_slot(record).executions[..] else {
            unreachable!()
        };
        if let (
            Source::Internal { transfer: left, .. },
            Source::Internal {
                transfer: right, ..
            },
        ) = (&mut first.source, &mut second.source)
        {
            std::mem::swap(left, right);
        }
    });
    assert_eq!(list_kinds(&report), [Commitment, ExactlyOnce]);
}

#[test]
fn external_on_the_wrong_side_of_the_queue() {
    for (leading_count, text) in [
        (0, "after Some(TrailingExternal"),
        (u32::MAX, "ran LeadingExternal"),
    ] {
        let report = audit_altered(Scenario::create_mixed(0), |record| {
            for block in record.list_blocks_mut() {
                block.header.leading_external_count = leading_count;
            }
        });
        assert_violation(&report, Order, text);
        assert_violation(&report, LogicalTime, "which is above that of");
    }
}

#[test]
fn skipped_credit_with_and_without_messages_in_flight() {
    for scenario in [
        Scenario::create_mixed(0),
        Scenario::create_mixed(0).without_drain(),
    ] {
        let report = audit_altered(scenario, |record| {
            _ = find_credit_slot(record).executions.remove(0)
        });
        assert_violation(&report, ExactlyOnce, "skipped");
        assert_violation(&report, Conservation, "supply");
    }
}

#[test]
fn repeated_credit_in_the_same_or_a_later_block() {
    assert_detected(ExactlyOnce, "twice", |record| {
        let slot = find_credit_slot(record);
        slot.executions.insert(0, slot.executions[0].clone());
    });
    assert_detected(ExactlyOnce, "lists as executed", |record| {
        let slot = find_credit_slot(record).clone();
        record.shards[slot.account.shard(3).index()].blocks[100]
            .groups
            .push(vec![slot]);
    });
}

#[test]
fn credit_with_an_altered_amount() {
    assert_detected(Conservation, "supply", |record| {
        if let Source::Internal { transfer, .. } =
            &mut record.find_execution(Outcome::Credited).source
        {
            transfer.amount += 1;
        }
    });
}

#[test]
fn credit_before_its_source_was_final() {
    assert_detected(Finality, "which is beyond master_ref", |record| {
        record.shards[0].blocks[5].header.master_ref -= 1
    });
    assert_detected(Finality, "final at master height", |record| {
        record.shards[0].blocks[5].master_height -= 1
    });
    assert_detected(ExactlyOnce, "digests differ", |record| {
        record.shards[0].blocks[5].master_height += 1
    });
}

#[test]
fn two_slots_of_one_account_in_a_group() {
    let report = audit_altered(Scenario::create_mixed(0), |record| {
        for block in record.list_blocks_mut() {
            block.groups = vec![block.groups.concat()];
        }
    });
    assert_eq!(list_kinds(&report), [Commitment, ViolationKind::Slot]);
}

#[test]
fn payment_in_another_slot() {
    assert_detected(ViolationKind::Slot, "is in the slot of", |record| {
        record.shards[0].blocks[0].groups[0][0].account = Address([0; 32]);
    });
}

#[test]
fn wrong_logical_times() {
    assert_detected(LogicalTime, "a message has lt", |record| {
        record.find_execution(Outcome::Credited).lt = 0
    });
    assert_detected(LogicalTime, "end_lt", |record| {
        record.shards[0].blocks[3].header.end_lt = 1
    });
    assert_detected(LogicalTime, "ran a message at lt", |record| {
        let slot = find_credit_slot(record);
        slot.executions[1].lt = slot.executions[0].lt;
    });
}

#[test]
fn wrong_outcomes() {
    let alterations = [
        (Expiry, Outcome::Expired, Outcome::Executed),
        (Expiry, Outcome::Executed, Outcome::Expired),
        (Sequence, Outcome::StaleSequence, Outcome::Executed),
        (Sequence, Outcome::SequenceGap, Outcome::Executed),
        (
            ViolationKind::Execution,
            Outcome::InsufficientFunds,
            Outcome::Executed,
        ),
        (
            ViolationKind::Execution,
            Outcome::Bounced,
            Outcome::Credited,
        ),
    ];
    for (kind, original, altered) in alterations {
        assert_detected(kind, "outcome", |record| {
            record.find_execution(original).outcome = altered
        });
    }
}

#[test]
fn wrong_emitted_messages() {
    let kind = ViolationKind::Execution;
    assert_detected(kind, "emitted", |record| {
        record.find_execution(Outcome::Forwarded).emitted[0]
            .2
            .amount += 1
    });
    assert_detected(kind, "emitted", |record| {
        record.find_execution(Outcome::Bounced).emitted.clear()
    });
    assert_detected(kind, "emitted", |record| {
        record.find_execution(Outcome::Bounced).emitted[0].1 += 1
    });
}

#[test]
fn invalid_signature() {
    assert_detected(Signature, "invalid signature", |record| {
        if let Source::External { bytes, .. } = &mut record.find_execution(Outcome::Executed).source
        {
            *bytes.iter_mut().nth_back(20).unwrap() ^= 1;
        }
    });
}

#[test]
fn wrong_pending_count_in_an_early_or_the_last_block() {
    assert_detected(Position, "pending_count implies", |record| {
        find_block_with_range(record).position.open_ranges[0].pending_count += 1;
    });
    let report = audit_altered(Scenario::create_mixed(0).without_drain(), |record| {
        let mut positions = record
            .shards
            .iter_mut()
            .map(|shard| &mut shard.blocks.last_mut().unwrap().position);
        positions
            .find_map(|position| position.open_ranges.first_mut())
            .unwrap()
            .pending_count += 1;
    });
    assert_violation(&report, Position, "the sources have in it");
}

#[test]
fn wrong_position_or_progress() {
    assert_detected(ExactlyOnce, "lists as executed", |record| {
        find_block_with_range(record).position.open_ranges.clear()
    });
    assert_detected(Position, "moved back", |record| {
        record.shards[0].blocks[160].position.read_to = QueueKey::start_of(2)
    });
    assert_detected(Position, "executed_to", |record| {
        find_block_with_range(record)
            .header
            .progress
            .oldest_ranges
            .clear()
    });
    assert_detected(Position, "retain_from", |record| {
        record.shards[0].blocks[9].header.retain_from_master_height += 5
    });
}

#[test]
fn wrong_balances() {
    assert_detected(Balance, "state_root", |record| {
        record.shards[0]
            .blocks
            .last_mut()
            .unwrap()
            .header
            .state_root
            .0[0] ^= 1
    });
    assert_detected(Balance, "opening state_root", |record| {
        record.shards[0].opening[0].1 += 1;
        record.shards[0].opening[1].1 -= 1;
    });
    assert_detected(Balance, "opening supply", |record| {
        record.shards[0].opening[0].1 += 1
    });
    assert_detected(Balance, "was reported as", |record| {
        record.shards[0].balances[0].1 += 1
    });
}

#[test]
fn corrupted_traces_never_panic() {
    let record = Scenario {
        tick_count: 5,
        ..Scenario::create_mixed(0)
    }
    .without_drain()
    .generate_record();
    let mut rng = StdRng::seed_from_u64(0);
    let entries = record.shards[0].list_entries(0);
    for _ in 0..1000 {
        let audit = record.create_audit(AuditConfig {
            signature_check_interval: 0,
            ..AuditConfig::default()
        });
        for mut entry in entries.clone() {
            if let Entry::Block { trace, .. } = &mut entry {
                let mut bytes = trace.to_vec();
                let end = if rng.random() { 600 } else { bytes.len() };
                let offset = rng.random_range(0..end - 8);
                bytes[offset..offset + 8].fill(if rng.random() { 0xFF } else { rng.random() });
                *trace = bytes.into();
            }
            audit.add_entry(ShardId(0), entry).unwrap();
        }
        assert_ne!(
            merge_summaries(&record.genesis, &audit.finish().unwrap()).violations,
            []
        );
    }
}

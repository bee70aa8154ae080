//! Stored formats: golden bytes, sizes, and decoders on damaged input.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_ledger::{Payments, PaymentsBlock, PaymentsState};
use rubicon_types::{Hash, Header, Limits, TraceEvent, TracedSource, encode};

use crate::harness::{Chain, EXECUTOR, create_transfers, write_snapshot};

/// A block with every kind of content, and its parent's state.
fn create_fixture() -> (Chain, PaymentsState, PaymentsBlock) {
    let limits = Limits {
        account_quota_work: 8,
        max_account_work: 40,
        ..Limits::default()
    };
    let mut chain = Chain::new(
        1,
        6,
        Payments {
            execution_rounds: 1,
            ..EXECUTOR
        },
        &limits,
    );
    chain.submit(1, rubicon_ledger::Action::Close);
    chain.submit(
        2,
        rubicon_ledger::Action::SetForwarding {
            target: crate::harness::get_address(3),
            share_basis_points: 5000,
        },
    );
    chain.submit(0, create_transfers([(1, 10), (2, 20), (50, 30)]));
    chain.submit_transfers(0, 4, 30);
    chain.run_tick();
    chain.submit(4, create_transfers([(5, 7)]));
    chain.submit(5, create_transfers([(4, u64::MAX)]));
    let parent = chain.shards[0].state.clone();
    let block = chain.run_tick().remove(0);
    (chain, parent, block)
}

/// Every single-bit flip and truncation of `bytes`, and random multi-byte damage.
pub fn list_mutations(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let mut random = StdRng::seed_from_u64(1);
    let flip_bit = |bit: usize| {
        let mut mutated = bytes.to_vec();
        mutated[bit / 8] ^= 1 << (bit % 8);
        mutated
    };
    let overwrite = move |_| {
        let (mut mutated, start) = (bytes.to_vec(), random.random_range(0..bytes.len()));
        mutated[start..]
            .iter_mut()
            .take(12)
            .for_each(|byte| *byte = random.random::<u8>() | 0xf0);
        mutated
    };
    let truncations = (0..bytes.len()).map(|length| bytes[..length].to_vec());
    let mutations = (0..bytes.len() * 8)
        .map(flip_bit)
        .chain(truncations)
        .chain((0..1000).map(overwrite));
    mutations
        .chain([[bytes, &[0]].concat()])
        .filter(move |mutated| mutated != bytes)
}

#[test]
fn groups_hash_follows_from_the_trace() {
    let (chain, parent, block) = create_fixture();
    let shard = &chain.shards[0];
    let trace = shard
        .engine
        .trace_block(
            parent.tip_header(),
            parent.tip_position(),
            &block,
            &shard.queue,
        )
        .unwrap();
    let (mut account, mut slices) = (None, BTreeMap::<_, BTreeMap<_, _>>::new());
    let encode_event = |event| match event {
        TraceEvent::Group => vec![0],
        TraceEvent::Slot(address) => {
            account = Some(address);
            vec![1]
        }
        TraceEvent::Message(message) => match message.source {
            TracedSource::External { .. } => panic!("an external is in a group of the queue"),
            TracedSource::Internal {
                key,
                emitted_lt,
                payload,
            } => {
                let framing = encode(&(account.unwrap(), emitted_lt, payload.len() as u8));
                let slice = slices.entry((key.master_height, key.source_shard, key.source_height));
                (slice.or_default()).insert(key.index_in_slice, [&framing, payload].concat());
                encode(&(4u8, key))
            }
        },
    };
    let trace = rubicon_types::BlockTrace::decode(trace).unwrap();
    let mut bytes: Vec<u8> = trace
        .events()
        .map(Result::unwrap)
        .skip(1)
        // The first group holds the externals, and the hash covers only the queue's.
        .skip_while(|event| !matches!(event, TraceEvent::Group))
        .flat_map(encode_event)
        .collect();
    for messages in slices.into_values() {
        bytes.extend(Hash::of(&Vec::from_iter(messages.into_values().flatten())).0);
    }
    bytes.extend(block.header.end_lt.to_le_bytes());
    assert_eq!(block.header.groups_hash, Hash::of(&bytes));
}

#[test]
fn damaged_record_is_refused_or_has_another_header() {
    let (chain, parent, block) = create_fixture();
    let engine = &chain.shards[0].engine;
    for record in list_mutations(&block.record) {
        let decoded = engine.decode_block(record.into(), block.externals.to_vec());
        assert!(!decoded.is_ok_and(|decoded| decoded.header == block.header));
    }
    let swapped = block.externals.iter().rev().cloned().collect::<Vec<_>>();
    assert!(engine.decode_block(block.record.clone(), swapped).is_err());
    assert!(
        engine
            .decode_block(block.record.clone(), Vec::new())
            .is_err()
    );
    assert!(
        engine
            .apply_block(&mut chain.shards[0].state.clone(), &block)
            .is_err()
    );
    assert!(
        engine
            .replan(
                &block.header,
                parent.tip_position(),
                &block,
                &chain.shards[0].queue
            )
            .is_err()
    );
}

#[test]
fn damaged_body_under_a_matching_hash_never_changes_the_state() {
    let (chain, mut state, block) = create_fixture();
    let (shard, expected) = (&chain.shards[0], write_snapshot(&state));
    let body_offset = block.header.encode_prefix(&block.position).len();
    for body in list_mutations(&block.record[body_offset..]) {
        let header = Header {
            record_hash: Hash::of(&body),
            ..block.header.clone()
        };
        let record = bytes::Bytes::from([header.encode_prefix(&block.position), body].concat());
        if let Ok(decoded) = shard
            .engine
            .decode_block(record.clone(), block.externals.to_vec())
        {
            assert_eq!(
                (&decoded.diff, &decoded.outcomes),
                (&block.diff, &block.outcomes)
            );
            shard
                .engine
                .trace_block(
                    state.tip_header(),
                    state.tip_position(),
                    &decoded,
                    &shard.queue,
                )
                .unwrap();
        }
        if shard.engine.apply_record(&mut state, &record).is_ok() {
            state.revert_tip();
        }
        assert_eq!(write_snapshot(&state), expected);
    }
    shard.engine.apply_block(&mut state, &block).unwrap();
}

#[test]
fn damaged_snapshot_is_refused_or_has_another_header() {
    let (chain, _, block) = create_fixture();
    for snapshot in list_mutations(&write_snapshot(&chain.shards[0].state)) {
        assert!(
            !PaymentsState::from_snapshot(&snapshot)
                .is_ok_and(|state| *state.final_header() == block.header)
        );
    }
}

#[test]
fn record_takes_under_30_bytes_per_plain_payment() {
    let mut chain = Chain::new(1, 20_000, EXECUTOR, &Limits::default());
    let mut random = StdRng::seed_from_u64(1);
    let record_lengths = [0, 1].map(|_| {
        for _ in 0..1000 {
            let transfer = (
                random.random_range(0..20_000),
                random.random_range(1..400_000),
            );
            chain.submit(random.random_range(0..20_000), create_transfers([transfer]));
        }
        chain.run_tick()[0].record.len()
    });
    assert!(record_lengths[1] < 30_000, "{record_lengths:?}");
}

/// The network carries at most 64 MiB in one message.
#[test]
fn default_limits_bound_a_slice_and_a_record() {
    const MESSAGE_BYTES: u64 = 115;
    const CREATED_ACCOUNT_BYTES: u64 = 43;
    let limits = Limits::default();
    let (debit_work, credit_work) = (20, 4 + limits.message_overhead_work);
    let most_credits = limits.max_block_work / credit_work;
    let most_messages = limits.max_external_work / debit_work
        + (limits.max_block_work - limits.max_external_work) / credit_work;
    assert!(most_messages.max(most_credits) * MESSAGE_BYTES < 60 << 20);
    assert!(most_credits * (MESSAGE_BYTES + CREATED_ACCOUNT_BYTES) < 60 << 20);
}

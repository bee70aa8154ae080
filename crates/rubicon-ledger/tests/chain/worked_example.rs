//! Runs `docs/concepts/worked-example.md`, and checks the page's values against the engine's.

use rubicon_engine::QueueInputs;
use rubicon_ledger::{PaymentsBlock, PaymentsState, Transfer};
use rubicon_types::{
    Address, BlockTrace, Limits, OpenRange, QueueKey, ShardId, TraceEvent, TracedSource,
};

use crate::harness::{Chain, EXECUTOR, Shard, create_transfers, get_address, write_snapshot};

const PAGE: &str = include_str!("../../../../docs/concepts/worked-example.md");

// The page's accounts. Even indexes are on shard 0.
const H: u32 = 0;
const B: u32 = 2;
const A: u32 = 4;
const C: u32 = 6;
const P: u32 = 1;

fn get_account_name(address: Address) -> &'static str {
    let names = [(H, "H"), (B, "B"), (A, "A"), (C, "C")];
    let entry = names.iter().find(|entry| get_address(entry.0) == address);
    entry.unwrap().1
}

/// The key of a message from block `height` of shard 1, which master block `height` made final.
fn create_key(height: u64, index_in_slice: u32) -> QueueKey {
    QueueKey {
        master_height: height,
        source_shard: ShardId(1),
        source_height: height,
        index_in_slice,
    }
}

/// Asserts that the page has a table with exactly the messages of `block`, in execution order.
fn assert_page_lists_block(shard: &Shard, block: &PaymentsBlock) {
    let (parent, position) = (shard.state.final_header(), shard.state.final_position());
    let bytes = (shard.engine).trace_block(parent, position, block, &shard.queue);
    let trace = BlockTrace::decode(bytes.unwrap()).unwrap();
    let (mut rows, mut group_number, mut account) = (String::new(), 0, "");
    for event in trace.events() {
        match event.unwrap() {
            TraceEvent::Group => group_number += 1,
            TraceEvent::Slot(address) => account = get_account_name(address),
            TraceEvent::Message(message) => {
                let name = match message.source {
                    TracedSource::External { .. } => "Payment".to_owned(),
                    TracedSource::Internal { payload, .. } => {
                        let amount = Transfer::decode(payload).unwrap().amount;
                        format!("`{}{amount}`", account.to_lowercase())
                    }
                };
                rows += &format!("| {group_number} | {account} | {name} | {} |\n", message.lt);
            }
        }
    }
    assert_page_contains(&format!("---|\n{rows}\n"));
}

fn assert_page_contains(text: &str) {
    assert!(PAGE.contains(text), "the page lacks:\n{text}");
}

#[test]
fn worked_example_matches_the_engine() {
    let limits = Limits {
        account_quota_work: 8,
        max_account_work: 12,
        max_slot_work: 8,
        ..Limits::default()
    };
    let mut chain = Chain::new(2, 8, EXECUTOR, &limits);
    let get_balance = |chain: &Chain, account| chain.get_account(account).unwrap().balance;

    // Block 1.
    let transfers = [(H, 1), (H, 2), (H, 3), (H, 4), (H, 5), (B, 1)];
    chain.submit(P, create_transfers(transfers));
    let blocks = chain.run_tick();
    assert_eq!(blocks[0].header.end_lt, 1);
    let slice = blocks[1].diff.get_slice(ShardId(0)).unwrap();
    for (index, message) in slice.iter().enumerate() {
        let account = get_account_name(message.destination);
        let amount = Transfer::decode(message.payload).unwrap().amount;
        let name = format!("{}{amount}", account.to_lowercase());
        assert_page_contains(&format!(
            "| `{name}` | {account} | {} | `(1, 1, 1, {index})` |",
            message.lt
        ));
    }
    let snapshot = write_snapshot(&chain.shards[0].state);

    // Block 2.
    for sender in [A, C, H] {
        chain.submit(sender, create_transfers([(P, 100)]));
    }
    chain.submit(P, create_transfers([(H, 6)]));
    let blocks = build_blocks(&mut chain, 2);
    assert_page_lists_block(&chain.shards[0], &blocks[0]);
    chain.finalize_blocks(&blocks);
    let block = &blocks[0];
    let expected_range = OpenRange {
        account: get_address(H),
        from: create_key(1, 3),
        pending_count: 2,
    };
    assert_eq!(block.position.read_to, QueueKey::start_of(2));
    assert_eq!(block.position.open_ranges, [expected_range]);
    assert_eq!(block.header.end_lt, 18);
    assert!(block.header.progress.congested_accounts.is_empty());
    assert_eq!(get_balance(&chain, H), 999_904);
    assert_eq!(get_balance(&chain, B), 1_000_001);

    // The crash, with block 3 open.
    let Shard {
        engine,
        state,
        queue,
        ..
    } = &mut chain.shards[0];
    let queue_inputs = QueueInputs {
        master_ref: 2,
        work_budget: limits.max_block_work,
    };
    engine.start_block(state, chain.time_ms).unwrap();
    engine.add_queue(state, queue_inputs, queue, None).unwrap();
    let restored_state = PaymentsState::from_snapshot(&snapshot).unwrap();
    let mut uninterrupted_state = std::mem::replace(state, restored_state);
    let expected_block = engine.finish_block(&mut uninterrupted_state, None).unwrap();

    // The restart. `replan` fails unless the plan has the header's hashes.
    let (parent, position) = (state.final_header().clone(), state.final_position().clone());
    engine.apply_record(state, &block.record).unwrap();
    state.finalize_oldest();
    engine.replan(&parent, &position, block, queue).unwrap();
    assert_eq!(state.final_position().open_ranges, [expected_range]);
    assert_eq!(get_balance(&chain, H), 999_904);

    // Block 3.
    let blocks = build_blocks(&mut chain, 0);
    assert_page_lists_block(&chain.shards[0], &blocks[0]);
    chain.finalize_blocks(&blocks);
    assert_eq!(blocks[0].record, expected_block.record);
    assert_eq!(blocks[0].position.read_to, QueueKey::start_of(3));
    assert_eq!(blocks[0].position.open_ranges, []);
    assert_eq!(get_balance(&chain, H), 999_919);
}

/// Builds the next block of both shards. That of shard 0 has `leading_external_count`.
fn build_blocks(chain: &mut Chain, leading_external_count: u32) -> [PaymentsBlock; 2] {
    let mut inputs = [0, 1].map(|shard_index| chain.take_inputs(shard_index));
    inputs[0].leading_external_count = leading_external_count;
    [0, 1].map(|shard_index| {
        let Shard {
            engine,
            state,
            queue,
            ..
        } = &mut chain.shards[shard_index];
        (engine.build_block(state, &inputs[shard_index], queue, None)).unwrap()
    })
}

//! What the engine promises to an executor other than payments.

use std::sync::Arc;

use rubicon_engine::{
    Block, BlockInputs, Cost, DECLARATION_EXCEEDED, Engine, Executor, ExternalBatch, InboundQueue,
    InboundSlice, Outbox, PlainAccount, QueueInputs, Segment, ShardState, SizeBounds, SlotContext,
    derive_size_bounds,
};
use rubicon_types::{
    Address, BlockTrace, EpochConfig, Hash, MAX_PAYLOAD_BYTES, ShardId, TraceEvent,
};

const SHARD: ShardId = ShardId(0);
const TARGET: Address = Address([99; 32]);
const COST: Cost = Cost {
    work: 10,
    max_emitted: 2,
};

/// The first byte of a message selects what it does, and is also its outcome.
const DO_NOTHING: u8 = 0;
const SEND_COUNT: u8 = 1;
const SEND_TOO_MANY: u8 = 2;
const SEND_TOO_LONG: u8 = 3;
const WORK_TOO_LONG: u8 = 4;
const DERIVE_TOO_MANY: u8 = 5;
const SEND_AND_DERIVE: u8 = 6;
const SEND_FAILING_MESSAGE: u8 = 7;

/// Its externals are a command and a sender. An account's balance is the number of messages that it has run.
struct Counter;

impl Executor for Counter {
    type External = [u8; 2];
    type Account = PlainAccount;

    fn get_sender(external: &[u8; 2]) -> Address {
        Address([external[1]; 32])
    }

    fn get_id(external: &[u8; 2]) -> Hash {
        Hash::of(external)
    }

    fn declare_external(&self, _external: &[u8; 2]) -> Cost {
        COST
    }

    fn declare_internal(&self, _payload: &[u8]) -> Cost {
        COST
    }

    fn get_size_bounds(&self) -> SizeBounds {
        derive_size_bounds(11, u8::MAX, COST, COST)
    }

    fn execute_external(
        &self,
        slot: &mut SlotContext<'_, PlainAccount>,
        external: &[u8; 2],
        outbox: &mut Outbox,
    ) -> u8 {
        self.execute_internal(slot, external, outbox)
    }

    fn emit_external(&self, _external: &[u8; 2], outcome: u8, outbox: &mut Outbox) {
        let message_count = match outcome {
            DERIVE_TOO_MANY => 3,
            SEND_AND_DERIVE | DECLARATION_EXCEEDED => 1,
            _ => 0,
        };
        (0..message_count).for_each(|_| outbox.send(TARGET, &[DO_NOTHING]));
    }

    fn execute_internal(
        &self,
        slot: &mut SlotContext<'_, PlainAccount>,
        payload: &[u8],
        outbox: &mut Outbox,
    ) -> u8 {
        let command = payload[0];
        if command == DO_NOTHING {
            return command;
        }
        slot.collect_fee(1);
        let count = slot.get_or_create_account();
        count.balance += 1;
        match command {
            SEND_COUNT | SEND_AND_DERIVE => outbox.send(TARGET, &[DO_NOTHING, count.balance as u8]),
            SEND_TOO_MANY => (0..3).for_each(|_| outbox.forward(TARGET, &[DO_NOTHING])),
            SEND_TOO_LONG => outbox.send(TARGET, &[0; MAX_PAYLOAD_BYTES + 1]),
            WORK_TOO_LONG => while slot.consume_work(3) {},
            SEND_FAILING_MESSAGE => outbox.send(TARGET, &[SEND_TOO_MANY]),
            _ => {}
        }
        command
    }
}

fn create_shard() -> (Engine<Counter>, ShardState<Counter>) {
    let engine = Engine::new(Counter, SHARD, &EpochConfig::new(1));
    (engine, ShardState::from_genesis_accounts(SHARD, []))
}

fn build_first_block(externals: &[[u8; 2]]) -> (Block<Counter>, ShardState<Counter>) {
    let (engine, mut state) = create_shard();
    let inputs = BlockInputs::new(1, 0, externals.to_vec());
    let block = engine.build_block(&mut state, &inputs, &InboundQueue::new(), None);
    (block.unwrap(), state)
}

#[test]
fn emissions_that_depend_on_the_account_are_decoded_and_traced() {
    let externals = [[SEND_COUNT, 1], [SEND_COUNT, 2], [SEND_COUNT, 1]];
    let (block, _) = build_first_block(&externals);
    let slice = block.diff.get_slice(SHARD).unwrap();
    assert!(slice.iter().map(|message| message.payload[1]).eq([1, 1, 2]));

    let (engine, parent) = create_shard();
    let decoded = (engine.decode_block(block.record.clone(), externals.to_vec())).unwrap();
    assert_eq!(decoded.diff, block.diff);
    let (header, position) = (parent.tip_header(), parent.tip_position());
    let trace = engine.trace_block(header, position, &decoded, &InboundQueue::new());
    let trace = BlockTrace::decode(trace.unwrap()).unwrap();
    let mut counts = Vec::new();
    for event in trace.events() {
        if let TraceEvent::Message(message) = event.unwrap() {
            counts.push(Vec::from_iter(
                message.emitted().map(|emitted| emitted.payload[1]),
            ));
        }
    }
    assert_eq!(counts, [[1], [2], [1]]);
}

#[test]
fn external_that_exceeds_its_declaration_has_no_effect() {
    for command in [
        SEND_TOO_MANY,
        SEND_TOO_LONG,
        WORK_TOO_LONG,
        DERIVE_TOO_MANY,
        SEND_AND_DERIVE,
    ] {
        let externals = [[SEND_COUNT, 1], [command, 1], [command, 2], [SEND_COUNT, 1]];
        let (block, state) = build_first_block(&externals);
        let expected = [
            SEND_COUNT,
            DECLARATION_EXCEEDED,
            DECLARATION_EXCEEDED,
            SEND_COUNT,
        ];
        assert_eq!(block.outcomes, expected);
        assert_eq!(
            state.get_account(&Address([1; 32])),
            Some(PlainAccount {
                balance: 2,
                next_sequence: 0
            })
        );
        assert_eq!((block.header.account_count, block.header.fees), (1, 2));
        assert_eq!(block.diff.get_slice(SHARD).unwrap().len(), 2);
        assert_eq!(block.header.progress.forwarding_edges, []);
    }
}

#[test]
fn internal_message_that_exceeds_its_declaration_is_consumed_without_effect() {
    let (first, mut state) = build_first_block(&[[SEND_FAILING_MESSAGE, 1]]);
    let slice = first.diff.get_slice(SHARD).unwrap().clone();
    let slices = vec![InboundSlice::new(SHARD, 1, slice)];
    let mut queue = InboundQueue::new();
    queue.insert(1, Arc::new(Segment { slices }));
    let inputs = BlockInputs::new(2, 1, Vec::new());
    let block = (create_shard().0).build_block(&mut state, &inputs, &queue, None);
    let header = block.unwrap().header;
    assert_eq!(
        (header.internal_count, header.progress.backlog_count),
        (1, 0)
    );
    assert_eq!(
        (header.state_root, header.fees),
        (first.header.state_root, 0)
    );
    assert_eq!(header.destinations.len(), 0);
}

#[test]
fn accounts_that_externals_create_have_the_same_order_in_any_pieces() {
    let externals = [[DO_NOTHING, 1], [SEND_COUNT, 2], [SEND_COUNT, 1]];
    let (engine, mut state) = create_shard();
    engine.start_block(&mut state, 1).unwrap();
    for piece in externals.chunks(1) {
        engine.add_externals(&mut state, piece, None).unwrap();
    }
    let inputs = QueueInputs {
        master_ref: 0,
        work_budget: u64::MAX,
    };
    (engine.add_queue(&mut state, inputs, &InboundQueue::new(), None)).unwrap();
    let block = engine.finish_block(&mut state, None).unwrap();
    assert_eq!(block.record, build_first_block(&externals).0.record);
}

#[test]
fn known_missing_and_too_high_sender_indexes_build_the_same_block() {
    let accounts = [1, 2, 3].map(|byte| (Address([byte; 32]), PlainAccount::default()));
    let build_record = |indexes: [Option<u32>; 3]| {
        let (engine, mut state) = (
            create_shard().0,
            ShardState::from_genesis_accounts(SHARD, accounts),
        );
        let (externals, mut indexes) = (
            vec![[SEND_COUNT, 3], [SEND_COUNT, 1], [SEND_COUNT, 3]],
            indexes.into_iter(),
        );
        let batch = ExternalBatch::with_sender_indexes(externals, |_| indexes.next()?);
        engine.start_block(&mut state, 1).unwrap();
        engine.add_batch(&mut state, &batch, None).unwrap();
        let inputs = QueueInputs {
            master_ref: 0,
            work_budget: u64::MAX,
        };
        (engine.add_queue(&mut state, inputs, &InboundQueue::new(), None)).unwrap();
        engine.finish_block(&mut state, None).unwrap().record
    };
    let expected = build_record([None; 3]);
    for indexes in [
        [Some(2), Some(0), Some(2)],
        [Some(2), None, None],
        [Some(3), Some(0), Some(3)],
    ] {
        assert_eq!(build_record(indexes), expected, "{indexes:?}");
    }
}

#[test]
fn full_block_of_the_longest_payloads_fits_a_slice() {
    let engine = Engine::new(Counter, ShardId(0), &EpochConfig::new(1));
    let limits = engine.limits();
    let message_count = limits.max_external_work / COST.work
        + limits.max_block_work / (limits.message_overhead_work + COST.work);
    let slice_bytes = message_count * 2 * (41 + 255);
    assert!(
        (45 << 20..=55 << 20).contains(&slice_bytes),
        "{slice_bytes}"
    );
}

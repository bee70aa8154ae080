//! Decodes, applies and traces the blocks of the corpus.

use std::sync::LazyLock;

use bytes::Bytes;
use rubicon_legacy::{
    Block, Config, Header, InboundQueue, InboundSlice, LoggedBlock, PlanError, Position, Rules,
    master, payments::Payments, read_final_state, trace_block, verify_trace,
};
use rubicon_types::{Hash, ShardId, decode, encode};

use crate::corpus::{Chain, Corpus, RecordedBlock};

const CHAIN_ID: Hash = Hash::ZERO;
const SHARD_COUNT: u8 = 2;

static CORPUS: LazyLock<Corpus> = LazyLock::new(|| {
    decode(&zstd::decode_all(&include_bytes!("corpus.zst")[..]).unwrap()).unwrap()
});

/// A decoded block with the inputs of its trace.
struct Case<'a> {
    recorded: &'a RecordedBlock,
    rules: Rules,
    parent: (Header, Position),
    block: Block,
    queue: InboundQueue,
}

impl Case<'_> {
    fn trace_block(&self, queue: &InboundQueue) -> Result<Bytes, PlanError> {
        trace_block(
            &self.rules,
            (&self.parent.0, &self.parent.1),
            &self.block,
            queue,
        )
    }
}

fn list_cases(chain: &Chain) -> Vec<Case<'_>> {
    let rules = Rules::new(&decode::<Config>(&chain.config).unwrap());
    let decode_log = |recorded: &RecordedBlock| LoggedBlock::decode(&recorded.log_payload).unwrap();
    let (mut parents, mut final_states) = (Vec::new(), Vec::new());
    for (shard, snapshot) in (0..).map(ShardId).zip(&chain.opening_snapshots) {
        let opening_state = read_final_state(&Payments, snapshot, []).unwrap();
        parents.push((opening_state.header, opening_state.position));
        let records = (chain.master_blocks.iter().flatten())
            .map(|recorded| decode_log(recorded).record)
            .filter(|record| record.header.shard == shard);
        final_states.push(read_final_state(&Payments, snapshot, records).unwrap());
    }
    let (mut queues, mut cases) = (vec![InboundQueue::new(); parents.len()], Vec::new());
    for (master_height, blocks) in (1..).zip(&chain.master_blocks) {
        let first_index = cases.len();
        for recorded in blocks {
            let (logged, batches) = (decode_log(recorded), [recorded.batch.clone().into()]);
            let (header, position) = (logged.record.header.clone(), logged.record.position.clone());
            let index = header.shard.index();
            let get_address = |account_index| final_states[index].get_address(account_index);
            let block =
                logged.into_block(&Payments, &CHAIN_ID, SHARD_COUNT, &batches, &get_address);
            cases.push(Case {
                recorded,
                rules: rules.clone(),
                parent: std::mem::replace(&mut parents[index], (header, position)),
                block: block.unwrap(),
                queue: queues[index].clone(),
            });
        }
        for (shard, queue) in (0..).map(ShardId).zip(&mut queues) {
            let slices = cases[first_index..]
                .iter()
                .filter_map(|Case { block, .. }| {
                    Some(InboundSlice {
                        source_shard: block.record.header.shard,
                        source_height: block.record.header.height,
                        slice: Some(block.get_slice(shard)?.clone()),
                    })
                });
            queue.insert(master_height, slices.collect());
        }
    }
    cases
}

/// One block of each protocol version with both kinds of messages.
fn list_busy_cases() -> Vec<Case<'static>> {
    let find_case = |chain| {
        let get_weight = |case: &Case<'_>| {
            let header = &case.block.record.header;
            header.external_count.min(header.internal_count)
        };
        let case = list_cases(chain).into_iter().max_by_key(get_weight);
        case.filter(|case| get_weight(case) > 1).unwrap()
    };
    CORPUS.chains[..4].iter().map(find_case).collect()
}

/// `bytes` with one bit flipped, and truncated, at each offset.
fn list_alterations(bytes: &[u8]) -> impl Iterator<Item = (usize, Bytes)> {
    (0..bytes.len()).flat_map(|offset| {
        let mut flipped = bytes.to_vec();
        flipped[offset] ^= 1 << (offset % 8);
        [flipped, bytes[..offset].to_vec()].map(|altered| (offset, altered.into()))
    })
}

#[test]
fn blocks_and_traces_have_the_bytes_of_the_old_engine() {
    let mut open_range_count = 0;
    for case in CORPUS.chains.iter().flat_map(list_cases) {
        let (block, header) = (&case.block, &case.block.record.header);
        assert_eq!(Hash::of(&block.encode()), case.recorded.archive_hash);
        let decoded = Block::decode(&Payments, &CHAIN_ID, SHARD_COUNT, &block.encode()).unwrap();
        assert_eq!(decoded.slices, block.slices);
        assert_eq!(
            header.is_idle(),
            header.encode_idle_record() == block.record.bytes
        );

        let trace = case.trace_block(&case.queue).unwrap();
        assert_eq!(Hash::of(&trace), case.recorded.trace_hash);
        let verified = verify_trace(&case.rules, &CHAIN_ID, SHARD_COUNT, header, trace).unwrap();
        assert_eq!(
            (&verified.externals, &verified.slices),
            (&block.externals, &block.slices)
        );
        open_range_count += verified.position.open_ranges.len();
    }
    assert!(open_range_count > 100, "{open_range_count}");
}

#[test]
fn lost_slice_gives_the_same_trace_or_names_its_segment() {
    let (mut same_count, mut missing_count) = (0, 0);
    for case in CORPUS.chains.iter().flat_map(list_cases) {
        for (&height, _) in case.queue.iter().filter(|(_, slices)| !slices.is_empty()) {
            let mut queue = case.queue.clone();
            queue.get_mut(&height).unwrap()[0].slice = None;
            match case.trace_block(&queue) {
                Ok(trace) => {
                    assert_eq!(Hash::of(&trace), case.recorded.trace_hash);
                    same_count += 1;
                }
                Err(error) => {
                    assert_eq!(error, PlanError::MissingSegment(height));
                    missing_count += 1;
                }
            }
        }
    }
    assert!(same_count > 0 && missing_count > 0);
}

#[test]
fn altered_block_is_refused_or_has_another_header() {
    for Case { block, .. } in list_busy_cases() {
        for (offset, bytes) in list_alterations(&block.encode()) {
            let decoded = Block::decode(&Payments, &CHAIN_ID, SHARD_COUNT, &bytes);
            let is_accepted = decoded.is_ok_and(|other| other.record.header == block.record.header);
            assert!(!is_accepted, "offset {offset}");
        }
    }
}

#[test]
fn altered_trace_is_refused_or_differs_from_a_source_slice() {
    for case in list_busy_cases() {
        let is_accepted = |bytes| {
            let header = &case.block.record.header;
            verify_trace(&case.rules, &CHAIN_ID, SHARD_COUNT, header, bytes).is_ok_and(|trace| {
                case.queue.values().flatten().all(|source| {
                    let slice = source.slice.as_ref().unwrap();
                    trace.matches_source(source.source_shard, source.source_height, slice)
                })
            })
        };
        let trace = case.trace_block(&case.queue).unwrap();
        assert!(is_accepted(trace.clone()));
        for (offset, bytes) in list_alterations(&trace) {
            assert!(!is_accepted(bytes), "offset {offset}");
        }
    }
}

#[test]
fn altered_batch_is_refused_or_gives_the_same_payments() {
    for case in list_busy_cases() {
        let snapshot = &CORPUS.chains[0].opening_snapshots[case.block.record.header.shard.index()];
        let state = read_final_state(&Payments, snapshot, []).unwrap();
        let logged = LoggedBlock::decode(&case.recorded.log_payload).unwrap();
        for (offset, batch) in list_alterations(&case.recorded.batch) {
            let get_address = |index| state.get_address(index);
            let block = (logged.clone()).into_block(
                &Payments,
                &CHAIN_ID,
                SHARD_COUNT,
                &[batch],
                &get_address,
            );
            let has_other_payments =
                block.is_ok_and(|block| block.externals != case.block.externals);
            assert!(!has_other_payments, "offset {offset}");
        }
    }
}

#[test]
fn altered_snapshot_is_refused_or_has_another_header() {
    let snapshot = &CORPUS.chains[0].opening_snapshots[0];
    let header = read_final_state(&Payments, snapshot, []).unwrap().header;
    for (offset, bytes) in list_alterations(snapshot) {
        let is_accepted =
            read_final_state(&Payments, &bytes, []).is_ok_and(|state| state.header == header);
        assert!(!is_accepted, "offset {offset}");
    }
}

#[test]
fn master_blocks_keep_their_bytes_and_hashes() {
    for (bytes, hash) in &CORPUS.master_blocks {
        let block: master::Block = decode(bytes).unwrap();
        assert_eq!((&encode(&block), &block.summarize().hash()), (bytes, hash));
        assert!((block.headers.iter()).all(|entry| entry.certificate.count_signers() == 3));
    }
}

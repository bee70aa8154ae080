//! Traces of payments blocks: every message in execution order, with its result.

use bytes::Bytes;
use rubicon_types::{Address, ByteReader, DecodeError, Hash, ShardId, encode};

use crate::{
    Block, External, Header, InboundQueue, LoggedSlice, Message, PlanError, Position, QueueKey,
    Result, Rules, Slice,
    block::{check_bounces, check_externals, write_emissions},
    check_condition,
    payments::{self, BOUNCED, CREDIT_KIND, CREDITED, FORWARDED, Payment, Payments},
    planner::{Buffers, Source, Step, plan_block},
    record::ExternalResult,
    slice::{build_slices, build_tree},
};

const GROUP_TAG: u8 = 0;
const SLOT_TAG: u8 = 1;
const EXTERNAL_TAG: u8 = 2;
const INTERNAL_TAG: u8 = 3;
/// Replaces [`INTERNAL_TAG`] in the input of `groups_hash` from protocol version 3 on.
const CONTENT_TAG: u8 = 4;

/// Encodes the trace of `block`, whose parent has the header and position `parent`.
pub fn trace_block(
    rules: &Rules,
    parent: (&Header, &Position),
    block: &Block,
    queue: &InboundQueue,
) -> Result<Bytes, PlanError> {
    let (record, header) = (&block.record, &block.record.header);
    let phases = plan_block(rules, parent, block, queue)?;
    let groups_hash = hash_groups(rules, &phases[1].steps, phases[2].end_lt);
    header.check_field("groups_hash", header.groups_hash, groups_hash)?;
    let stored_messages = Message::decode_all(&record.emitted)?;
    let mut internal_outcomes = (record.internal_outcomes.iter())
        .flat_map(|&(outcome, count)| std::iter::repeat_n(outcome, count as usize));
    let (mut output, mut emitted) = (header.encode_prefix(&record.position), Vec::new());
    for step in phases.iter().flat_map(|phase| &phase.steps) {
        write_boundaries(step, &mut output);
        emitted.clear();
        let first = stored_messages.partition_point(|message| message.lt <= step.lt);
        (stored_messages[first..].iter())
            .take_while(|message| message.lt - step.lt < step.lt_count)
            .for_each(|message| message.write_to(&mut emitted));
        let outcome = match step.source {
            Source::External(input_index) => {
                let index = input_index as usize;
                let (external, result) = (&block.externals[index], &record.external_results[index]);
                output.extend(encode(&(
                    EXTERNAL_TAG,
                    input_index,
                    external.bytes.len() as u16,
                )));
                output.extend_from_slice(&external.bytes);
                if !header.is_version_1() {
                    output.extend(encode(&(result.sequence_count, result.fee)));
                }
                write_emissions(&Payments, external, result, &mut emitted);
                result.outcome
            }
            Source::Internal(key, message) => {
                write_internal(INTERNAL_TAG, key, message, &mut output);
                let describe = || DecodeError("the plan exceeds internal_count".into());
                internal_outcomes.next().ok_or_else(describe)?
            }
        };
        output.extend(encode(&(step.lt, outcome, &emitted)));
    }
    Ok(output.into())
}

fn write_boundaries(step: &Step<'_>, output: &mut Vec<u8>) {
    output.extend(step.starts_group.then_some(GROUP_TAG));
    if step.starts_slot {
        output.push(SLOT_TAG);
        output.extend(step.account.0);
    }
}

fn write_internal(tag: u8, key: QueueKey, message: Message<'_>, output: &mut Vec<u8>) {
    output.extend(encode(&(tag, key, message.lt, message.payload.len() as u8)));
    output.extend_from_slice(message.payload);
}

/// The `groups_hash` of a block whose queue's phase has `steps`.
fn hash_groups(rules: &Rules, steps: &[Step<'_>], end_lt: u64) -> Hash {
    let mut input = Vec::new();
    for step in steps {
        write_boundaries(step, &mut input);
        match step.source {
            Source::External(input_index) => input.extend(encode(&(EXTERNAL_TAG, input_index))),
            Source::Internal(key, _) if rules.version < 3 => {
                input.extend(encode(&(INTERNAL_TAG, key)))
            }
            Source::Internal(key, message) => write_internal(CONTENT_TAG, key, message, &mut input),
        }
    }
    input.extend(end_lt.to_le_bytes());
    Hash::of(&input)
}

/// A trace that matches its header.
#[derive(Clone, Debug)]
pub struct VerifiedTrace {
    /// The encoding.
    pub bytes: Bytes,
    /// The header.
    pub header: Header,
    /// The position after the block.
    pub position: Position,
    /// In input order.
    pub externals: Vec<External>,
    /// The non-empty outgoing slices, in shard order.
    pub slices: Vec<(ShardId, Slice)>,
    /// Before protocol version 3, a header does not commit to the content of its inbound messages.
    /// These are their keys and the encodings that the trace claims, in key order.
    pub unproved_messages: Vec<(QueueKey, Vec<u8>)>,
}

impl VerifiedTrace {
    /// The slice for `destination` with its path to `diff_root`, unless it is empty.
    pub fn prove_slice(&self, destination: ShardId) -> Option<LoggedSlice> {
        let index = self.header.destinations.find_index(destination)?;
        Some(LoggedSlice {
            siblings: build_tree(&self.slices).prove_leaf(index),
            bytes: self.slices[index].1.as_bytes().to_vec(),
        })
    }

    /// Whether `slice`, which is verified, has each unproved message from block `height` of `shard`.
    #[must_use]
    pub fn matches_source(&self, shard: ShardId, height: u64, slice: &Slice) -> bool {
        (self.unproved_messages.iter())
            .filter(|(key, _)| (key.source_shard, key.source_height) == (shard, height))
            .all(|(key, bytes)| {
                let message = slice.get_message(key.index_in_slice as usize);
                message.is_some_and(|message| Message::decode_all(bytes) == Ok(vec![message]))
            })
    }
}

/// A step of an untrusted trace, and what it claims to have done.
struct TracedStep<'a> {
    step: Step<'a>,
    payment: Option<Payment<'a>>,
    result: ExternalResult,
    emitted: Vec<Message<'a>>,
}

/// Checks the untrusted trace `bytes` against the final `header`. No revision changes what it
/// needs of `rules`, so those of the block's epoch suffice.
pub fn verify_trace(
    rules: &Rules,
    chain_id: &Hash,
    shard_count: u8,
    header: &Header,
    bytes: Bytes,
) -> Result<VerifiedTrace> {
    let reader = &mut ByteReader::new(&bytes);
    let (own_header, position) = Header::read_prefix(reader, "trace")?;
    header.check_field("hash", header.hash(), own_header.hash())?;
    let mut steps = read_steps(reader, header)?;
    let phase_ends = check_order(rules, header, &steps)?;
    // Logical times follow the input order in a phase of externals, and otherwise the slots.
    steps[..phase_ends[0]].sort_by_key(|traced| traced.step.lt);
    steps[phase_ends[1]..].sort_by_key(|traced| traced.step.lt);
    check_results(header, &steps)?;

    let (mut inputs, mut bounces, mut unproved_messages) = (Vec::new(), Vec::new(), Vec::new());
    for traced in &mut steps {
        match (traced.step.source, traced.payment.take()) {
            (Source::External(index), Some(payment)) => {
                inputs.push((index, (payment, traced.result)))
            }
            (Source::External(_), None) => {}
            (Source::Internal(key, message), _) => {
                if traced.result.outcome == BOUNCED && !header.is_version_1() {
                    bounces.push((key.source_shard, message.lt));
                }
                if rules.version < 3 {
                    let mut encoding = Vec::new();
                    message.write_to(&mut encoding);
                    unproved_messages.push((key, encoding));
                }
            }
        }
    }
    check_bounces(header, bounces)?;
    inputs.sort_unstable_by_key(|(input_index, _)| *input_index);
    let has_every_index = (inputs.iter().map(|(index, _)| *index)).eq(0..header.external_count);
    check_trace(has_every_index, "external_count")?;
    let (payments, results): (Vec<_>, Vec<_>) = inputs.into_iter().map(|(_, input)| input).unzip();
    let externals = payments::to_externals(chain_id, &bytes, &payments);
    check_externals(header, &externals, &results)?;
    // A higher count would give the same leaf.
    let has_valid_counts = (externals.iter().zip(&results))
        .all(|(external, result)| result.sequence_count.saturating_sub(1) <= external.sequence);
    check_trace(has_valid_counts, "outcomes_root")?;
    unproved_messages.sort_unstable();
    let emitted = steps.into_iter().flat_map(|traced| traced.emitted);
    Ok(VerifiedTrace {
        slices: build_slices(header, emitted.collect(), shard_count)?,
        header: own_header,
        position,
        externals,
        unproved_messages,
        bytes,
    })
}

fn check_trace(is_valid: bool, field: &str) -> Result<()> {
    check_condition(is_valid, || {
        format!("the trace does not match the header's {field}")
    })
}

/// Reads `([group] [slot] message)*`. A group starts with a slot, and the trace with a group.
fn read_steps<'a>(reader: &mut ByteReader<'a>, header: &Header) -> Result<Vec<TracedStep<'a>>> {
    let (mut steps, mut account) = (Vec::new(), Address::default());
    while !reader.remaining().is_empty() {
        let mut tag = reader.read_u8()?;
        let starts_group = tag == GROUP_TAG;
        if starts_group {
            tag = reader.read_u8()?;
        }
        let starts_slot = tag == SLOT_TAG;
        if starts_slot {
            (account, tag) = reader.read_borsh()?;
        }
        check_trace(
            starts_slot >= starts_group && starts_group >= steps.is_empty(),
            "groups_hash",
        )?;
        let (mut result, mut payment) = (ExternalResult::default(), None);
        let source = match tag {
            EXTERNAL_TAG => {
                let (input_index, length) = (reader.read_u32()?, reader.read_u16()?);
                let decoded = Payment::decode(reader.read_bytes(length.into())?)?;
                check_trace(decoded.sender == account, "outcomes_root")?;
                payment = Some(decoded);
                if !header.is_version_1() {
                    (result.sequence_count, result.fee) = reader.read_borsh()?;
                }
                Source::External(input_index)
            }
            INTERNAL_TAG => {
                let (key, lt, length): (_, _, u8) = reader.read_borsh()?;
                let message = Message {
                    destination: account,
                    lt,
                    payload: reader.read_bytes(length.into())?,
                };
                Source::Internal(key, message)
            }
            _ => return Err(DecodeError(format!("unexpected trace event tag {tag}"))),
        };
        (result.lt, result.outcome) = reader.read_borsh()?;
        let emitted_length = reader.read_u32()?;
        steps.push(TracedStep {
            step: Step {
                source,
                account,
                starts_group,
                starts_slot,
                lt: result.lt,
                lt_count: 1 + payment
                    .as_ref()
                    .map_or(1, |payment| payment.transfers.len())
                    as u64,
            },
            payment,
            result,
            emitted: Message::decode_all(reader.read_bytes(emitted_length as usize)?)?,
        });
    }
    Ok(steps)
}

/// Checks the phases, groups and slots. Returns the indexes at which the queue's phase starts and ends.
fn check_order(rules: &Rules, header: &Header, steps: &[TracedStep<'_>]) -> Result<[usize; 2]> {
    let (start, internal_count) = (
        header.leading_external_count as usize,
        header.internal_count as usize,
    );
    let is_complete = steps.len() == header.external_count as usize + internal_count
        && header.leading_external_count <= header.external_count;
    check_trace(is_complete, "message counts")?;
    let end = match header.is_version_1() {
        true => steps.len(),
        false => start + internal_count,
    };
    let inbound = Vec::from_iter(steps[start..end].iter().map(|traced| traced.step));
    check_trace(
        hash_groups(rules, &inbound, header.end_lt) == header.groups_hash,
        "groups_hash",
    )?;
    // No header commits to the groups of the other phases, but their externals determine them.
    for (first_index, phase) in [(0, &steps[..start]), (start, &steps[end..])] {
        let mut inputs =
            Vec::from_iter(phase.iter().filter_map(|traced| match traced.step.source {
                Source::External(input_index) => Some((input_index, traced.payment.as_ref()?)),
                Source::Internal(..) => None,
            }));
        inputs.sort_unstable_by_key(|(input_index, _)| *input_index);
        let indexes = inputs.iter().map(|(input_index, _)| *input_index as usize);
        check_trace(
            indexes.eq(first_index..first_index + phase.len()),
            "leading_external_count",
        )?;
        let expected =
            Buffers::from_externals(rules, inputs.into_iter()).pack_externals(&rules.limits, 0);
        let is_equal =
            expected
                .steps
                .iter()
                .zip(phase)
                .all(|(expected, TracedStep { step, .. })| {
                    (expected.source, expected.starts_group, expected.starts_slot)
                        == (step.source, step.starts_group, step.starts_slot)
                });
        check_condition(is_equal, || {
            "the trace's groups are not those that its externals determine".into()
        })?;
    }
    Ok([start, end])
}

/// Checks the logical times of `steps`, from the last one backwards, and the internal outcomes.
fn check_results(header: &Header, steps: &[TracedStep<'_>]) -> Result<()> {
    let mut end_lt = header.end_lt;
    for (index, traced) in steps.iter().enumerate().rev() {
        let Step { lt, lt_count, .. } = traced.step;
        if traced.payment.is_none() {
            let expected = match traced
                .emitted
                .first()
                .map(|message| message.payload.first())
            {
                None => CREDITED,
                Some(Some(&CREDIT_KIND)) => FORWARDED,
                Some(_) => BOUNCED,
            };
            check_trace(traced.result.outcome == expected, "record_hash")?;
        }
        // The queue may skip logical times after the last leading external, whose leaf has its time.
        if index + 1 == header.leading_external_count as usize {
            end_lt = lt.saturating_add(lt_count);
        }
        check_trace(end_lt.checked_sub(lt_count) == Some(lt), "end_lt")?;
        let emitted_lts = traced.emitted.iter().map(|message| message.lt);
        check_trace(
            emitted_lts.eq((lt + 1..end_lt).take(traced.emitted.len())),
            "end_lt",
        )?;
        end_lt = lt;
    }
    Ok(())
}

//! Checks a version 1 trace against its final header.
//!
//! The header commits to the externals, their outcomes, the plan and the emitted messages. Logical
//! times and internal outcomes follow from those. It does not commit to the content of inbound
//! messages, so a reader compares each with the block that emitted it.

use std::collections::BTreeSet;

use borsh::BorshSerialize;
use bytes::Bytes;
use rubicon_ledger::{Outcome, SignedPayment, Transfer, TransferKind};
use rubicon_types::{
    BlockTrace, DecodeError, Hash, Header, Message, QueueDiff, ShardId, SliceBuilder, TraceEvent,
    TracedMessage, TracedSource, build_outcome_tree, v1,
};

/// A block of which only the trace is left.
pub(crate) struct ImportedBlock {
    pub trace: BlockTrace,
    /// In input order.
    pub payments: Vec<SignedPayment>,
    pub diff: QueueDiff,
    /// The master heights of the segments from which it executed messages.
    pub source_master_heights: BTreeSet<u64>,
}

fn check(is_valid: bool, field: &str) -> Result<(), DecodeError> {
    is_valid
        .then_some(())
        .ok_or_else(|| DecodeError(format!("the trace does not match the header's {field}")))
}

pub(super) fn verify_trace(
    bytes: Bytes,
    header: &Header,
    chain_id: &Hash,
    shard_count: u8,
) -> Result<ImportedBlock, DecodeError> {
    let trace = BlockTrace::decode(bytes)?;
    check(trace.header == *header, "hash")?;
    check(
        trace.position.hash() == header.position_hash,
        "position_hash",
    )?;
    let messages = list_messages(&trace)?;
    let payments = decode_payments(&trace, &messages, chain_id)?;
    check_results(header, &messages, &payments)?;
    let source_master_heights = messages.iter().filter_map(|message| match message.source {
        TracedSource::Internal { key, .. } => Some(key.master_height),
        TracedSource::External { .. } => None,
    });
    Ok(ImportedBlock {
        diff: check_diff(header, &messages, shard_count)?,
        source_master_heights: source_master_heights.collect(),
        payments,
        trace,
    })
}

/// Decodes the events, and checks `groups_hash`.
fn list_messages(trace: &BlockTrace) -> Result<Vec<TracedMessage<'_>>, DecodeError> {
    fn append(plan: &mut Vec<u8>, value: impl BorshSerialize) {
        value
            .serialize(plan)
            .expect("writing to a vector cannot fail");
    }
    let header = &trace.header;
    let message_count = header.external_count as usize + header.internal_count as usize;
    let (mut messages, mut plan) = (
        Vec::with_capacity(message_count),
        Vec::with_capacity(message_count * 48),
    );
    for event in trace.events() {
        match event? {
            TraceEvent::Group => append(&mut plan, 0u8),
            TraceEvent::Slot(address) => append(&mut plan, (1u8, address)),
            TraceEvent::Message(traced) => {
                match traced.source {
                    TracedSource::External { input_index, .. } => {
                        append(&mut plan, (2u8, input_index))
                    }
                    TracedSource::Internal { key, .. } => append(&mut plan, (3u8, key)),
                }
                messages.push(traced);
            }
        }
    }
    append(&mut plan, header.end_lt);
    check(Hash::of(&plan) == header.groups_hash, "groups_hash")?;
    Ok(messages)
}

/// Returns the payments in input order, and checks `externals_hash` and `outcomes_root`.
fn decode_payments(
    trace: &BlockTrace,
    messages: &[TracedMessage<'_>],
    chain_id: &Hash,
) -> Result<Vec<SignedPayment>, DecodeError> {
    let mut externals = vec![(&[][..], 0); trace.header.external_count as usize];
    for message in messages {
        if let TracedSource::External { input_index, bytes } = message.source {
            check(input_index < trace.header.external_count, "external_count")?;
            externals[input_index as usize] = (bytes, message.outcome);
        }
    }
    let concatenated = externals
        .iter()
        .map(|&(bytes, _)| bytes)
        .collect::<Vec<_>>()
        .concat();
    check(
        Hash::of(&concatenated) == trace.header.externals_hash,
        "externals_hash",
    )?;
    let decode =
        |&(bytes, _): &(&[u8], u8)| SignedPayment::decode(chain_id, trace.bytes.slice_ref(bytes));
    let payments = externals
        .iter()
        .map(decode)
        .collect::<Result<Vec<_>, _>>()?;
    let outcomes = payments.iter().zip(&externals);
    let leaves =
        outcomes.map(|(payment, &(_, outcome))| v1::create_outcome_leaf(*payment.id(), outcome));
    check(
        build_outcome_tree(v1::EPOCH, leaves).root() == trace.header.outcomes_root,
        "outcomes_root",
    )?;
    Ok(payments)
}

/// Checks the logical times, from the last message backwards, and the internal outcomes.
fn check_results(
    header: &Header,
    messages: &[TracedMessage<'_>],
    payments: &[SignedPayment],
) -> Result<(), DecodeError> {
    let mut end_lt = header.end_lt;
    for traced in messages.iter().rev() {
        let reserved_count = match traced.source {
            TracedSource::External { input_index, .. } => {
                payments[input_index as usize].recipients().len() as u64
            }
            TracedSource::Internal { .. } => {
                let emitted = traced
                    .emitted()
                    .next()
                    .map(|message| Transfer::decode(message.payload))
                    .transpose()?;
                let expected = match emitted.map(|transfer| transfer.kind) {
                    None => Outcome::Credited,
                    Some(TransferKind::Credit) => Outcome::Forwarded,
                    Some(TransferKind::Bounce) => Outcome::Bounced,
                };
                check(traced.outcome == u8::from(expected), "record_hash")?;
                1
            }
        };
        check(
            end_lt.checked_sub(1 + reserved_count) == Some(traced.lt),
            "end_lt",
        )?;
        let mut emitted_lts = traced
            .emitted()
            .map(|message| message.lt)
            .zip(traced.lt + 1..);
        check(
            emitted_lts.all(|(lt, expected)| lt == expected && lt < end_lt),
            "end_lt",
        )?;
        end_lt = traced.lt;
    }
    Ok(())
}

/// Rebuilds the slices, and checks `diff_root`.
fn check_diff(
    header: &Header,
    messages: &[TracedMessage<'_>],
    shard_count: u8,
) -> Result<QueueDiff, DecodeError> {
    let mut buckets = vec![Vec::new(); shard_count.into()];
    for emitted in messages.iter().flat_map(TracedMessage::emitted) {
        buckets[emitted.destination.shard(shard_count).index()].push(emitted);
    }
    let build_slice = |bucket: &mut Vec<Message<'_>>| {
        // The messages are in logical-time order already.
        bucket.sort_by_key(|message| message.destination);
        let mut builder =
            SliceBuilder::with_capacity(bucket.len(), bucket.len() * Transfer::ENCODED_BYTES);
        bucket.iter().for_each(|&message| builder.push(message));
        builder.finish()
    };
    let diff = QueueDiff::new(
        (0..shard_count)
            .map(ShardId)
            .zip(buckets.iter_mut().map(build_slice)),
    );
    check(
        (diff.root(), diff.destinations()) == (header.diff_root, header.destinations),
        "diff_root",
    )?;
    Ok(diff)
}

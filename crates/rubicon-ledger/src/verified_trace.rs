//! Checks a trace against its final header.
//!
//! The header commits to the externals, their outcomes, the plan and the emitted messages. Logical
//! times and internal outcomes follow from those.

use borsh::BorshSerialize;
use bytes::Bytes;
use rubicon_types::{
    BlockTrace, DecodeError, Hash, Header, Message, QueueDiff, ShardId, SliceBuilder, TraceEvent,
    TracedMessage, TracedSource, build_outcome_tree, hash_inbound_messages,
};

use crate::{Outcome, SignedPayment, Transfer, TransferKind, create_outcome_leaf, list_bounces};

/// The size of a trace's shortest message event, without its payment.
const MIN_MESSAGE_BYTES: usize = 20;

/// A trace that matches its header.
pub struct VerifiedTrace {
    /// The trace.
    pub trace: BlockTrace,
    /// In input order.
    pub payments: Vec<SignedPayment>,
}

fn check(is_valid: bool, field: &str) -> Result<(), DecodeError> {
    is_valid
        .then_some(())
        .ok_or_else(|| DecodeError(format!("the trace does not match the header's {field}")))
}

/// Checks the encoded trace `bytes` against the final `header`, which must not have an old format.
/// [`verify_external_groups`](crate::verify_external_groups) checks how externals are divided into groups.
pub fn verify_trace(
    bytes: Bytes,
    header: &Header,
    chain_id: &Hash,
    shard_count: u8,
) -> Result<VerifiedTrace, DecodeError> {
    let trace = BlockTrace::decode(bytes)?;
    check(!header.format.is_old(), "format")?;
    check(trace.header == *header, "hash")?;
    check(
        trace.position.hash() == header.position_hash,
        "position_hash",
    )?;
    let messages = list_messages(&trace)?;
    check(
        list_bounces(&trace)?.root() == header.bounces_root,
        "bounces_root",
    )?;
    let payments = decode_payments(&trace, &messages, chain_id)?;
    check_results(header, &messages, &payments)?;
    check_diff(header, &messages, shard_count)?;
    Ok(VerifiedTrace { trace, payments })
}

/// Returns the messages in logical-time order, and checks their phases, slots and `groups_hash`.
fn list_messages(trace: &BlockTrace) -> Result<Vec<TracedMessage<'_>>, DecodeError> {
    fn append(plan: &mut Vec<u8>, value: impl BorshSerialize) {
        value
            .serialize(plan)
            .expect("writing to a vector cannot fail");
    }
    let header = &trace.header;
    let message_count = header.external_count as usize + header.internal_count as usize;
    // Retired keys can sign any counts, so they must not size an allocation or a range unchecked.
    check(
        message_count <= trace.bytes.len() / MIN_MESSAGE_BYTES
            && header.leading_external_count <= header.external_count,
        "message counts",
    )?;
    let (mut messages, mut plan) = (
        Vec::with_capacity(message_count),
        Vec::with_capacity(message_count * 24),
    );
    let queue_start = header.leading_external_count as usize;
    let hashed_indexes = queue_start..queue_start + header.internal_count as usize;
    let (mut previous_event, mut account, mut inbound) = (None, None, Vec::new());
    for event in trace.events() {
        let event = event?;
        let is_hashed = hashed_indexes.contains(&messages.len());
        let is_in_order = match (previous_event.replace(event), event) {
            (Some(TraceEvent::Message(previous)), TraceEvent::Message(next)) => {
                previous.lt < next.lt
            }
            (None, TraceEvent::Group)
            | (Some(TraceEvent::Group), TraceEvent::Slot(_))
            | (Some(TraceEvent::Slot(_)), TraceEvent::Message(_))
            | (Some(TraceEvent::Message(_)), _) => true,
            _ => false,
        };
        check(is_in_order && messages.len() < message_count, "groups_hash")?;
        let plan_length = plan.len();
        match event {
            TraceEvent::Group => append(&mut plan, 0u8),
            TraceEvent::Slot(address) => {
                account = Some(address);
                append(&mut plan, 1u8);
            }
            TraceEvent::Message(traced) => {
                match traced.source {
                    TracedSource::External { input_index, bytes } => {
                        let is_leading = input_index < header.leading_external_count;
                        check(
                            is_leading == (messages.len() < queue_start),
                            "leading_external_count",
                        )?;
                        check(
                            SignedPayment::peek_sender(bytes) == account,
                            "outcomes_root",
                        )?;
                        append(&mut plan, (2u8, input_index));
                    }
                    TracedSource::Internal {
                        key,
                        emitted_lt,
                        payload,
                    } => {
                        append(&mut plan, (4u8, key));
                        check(is_hashed, "groups_hash")?;
                        let destination = account.expect("a slot precedes its messages");
                        inbound.push((
                            key,
                            Message {
                                destination,
                                lt: emitted_lt,
                                payload,
                            },
                        ));
                    }
                }
                messages.push(traced);
            }
        }
        if !is_hashed {
            plan.truncate(plan_length);
        }
    }
    plan.extend(hash_inbound_messages(inbound));
    append(&mut plan, header.end_lt);
    check(
        messages.len() == message_count && Hash::of(&plan) == header.groups_hash,
        "groups_hash",
    )?;
    let get_lt = |traced: &TracedMessage<'_>| traced.lt;
    messages[..hashed_indexes.start].sort_unstable_by_key(get_lt);
    messages[hashed_indexes.end..].sort_unstable_by_key(get_lt);
    Ok(messages)
}

/// Returns the payments in input order, and checks `externals_hash` and `outcomes_root`.
fn decode_payments(
    trace: &BlockTrace,
    messages: &[TracedMessage<'_>],
    chain_id: &Hash,
) -> Result<Vec<SignedPayment>, DecodeError> {
    let header = &trace.header;
    let mut externals = Vec::from_iter(messages.iter().filter_map(|traced| match traced.source {
        TracedSource::External { input_index, bytes } => Some((input_index, bytes, traced)),
        TracedSource::Internal { .. } => None,
    }));
    externals.sort_unstable_by_key(|&(input_index, ..)| input_index);
    let input_indexes = externals.iter().map(|&(input_index, ..)| input_index);
    check(input_indexes.eq(0..header.external_count), "external_count")?;
    let encodings = externals
        .iter()
        .map(|(_, bytes, _)| trace.bytes.slice_ref(bytes));
    let payments: Vec<_> =
        Result::from_iter(SignedPayment::decode_many(chain_id, encodings.collect()))?;
    let mut hashed = Vec::new();
    for payment in &payments {
        hashed.extend_from_slice(payment.signatures().as_flattened());
    }
    check(Hash::of(&hashed) == header.externals_hash, "externals_hash")?;
    let mut leaves = Vec::with_capacity(payments.len());
    for ((.., traced), payment) in std::iter::zip(&externals, &payments) {
        let leaf = create_outcome_leaf(traced, payment);
        check(leaf.to_charge() == traced.charge, "outcomes_root")?;
        leaves.push(leaf);
    }
    check(
        build_outcome_tree(leaves).root() == header.outcomes_root,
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
    for (index, traced) in messages.iter().enumerate().rev() {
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
        // The queue may skip logical times after the last leading external, whose leaf has its time.
        if index + 1 == header.leading_external_count as usize {
            end_lt = traced.lt.saturating_add(1 + reserved_count);
        }
        check(
            end_lt.checked_sub(1 + reserved_count) == Some(traced.lt),
            "end_lt",
        )?;
        let mut emitted_lts = traced
            .emitted()
            .map(|message| message.lt)
            .zip(traced.lt + 1..=end_lt);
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
) -> Result<(), DecodeError> {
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
    )
}

#[cfg(test)]
mod tests {
    use rubicon_types::{ProcessingPosition, encode};

    use super::*;

    #[test]
    fn counts_beyond_the_size_of_the_trace_are_refused() {
        let position = ProcessingPosition::default();
        for (message_count, leading_external_count) in [(u32::MAX, 0), (0, 1)] {
            let header = Header {
                epoch: 1,
                external_count: message_count,
                internal_count: message_count,
                leading_external_count,
                position_hash: position.hash(),
                ..Header::default()
            };
            let bytes = encode(&(5u8, &header, &position)).into();
            let error = verify_trace(bytes, &header, &Hash::ZERO, 1).err().unwrap();
            assert!(error.0.contains("message counts"), "{error}");
        }
    }
}

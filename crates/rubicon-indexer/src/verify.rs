//! Checks a trace from an untrusted collator against its final header.
//!
//! The header commits to the externals, their outcomes, the plan and the emitted messages. Logical
//! times and internal outcomes follow from those. It does not commit to the payloads of inbound
//! messages, so the store ignores them and reads each from the block that emitted it.

use borsh::BorshSerialize;
use rubicon_types::{
    Address, BlockTrace, DecodeError, Hash, Header, Message, Outcome, QueueDiff, ShardId,
    SignedPayment, SliceBuilder, TraceEvent, TracedMessage, TracedSource, Transfer, TransferKind,
};

use crate::schema::{MAX_ORDINAL, Origin};

/// One message of a verified trace.
pub(crate) struct VerifiedMessage<'a> {
    pub account: Address,
    pub starts_group: bool,
    pub starts_slot: bool,
    pub traced: TracedMessage<'a>,
}

pub(crate) struct VerifiedTrace<'a> {
    /// In execution order.
    pub messages: Vec<VerifiedMessage<'a>>,
    /// In input order.
    pub payment_ids: Vec<Hash>,
    /// For each destination shard, the origin of each message of its slice.
    pub origins: Vec<Vec<Origin>>,
}

fn check(is_valid: bool, field: &str) -> Result<(), DecodeError> {
    is_valid
        .then_some(())
        .ok_or_else(|| DecodeError(format!("the trace does not match the header's {field}")))
}

pub(crate) fn verify_trace<'a>(
    trace: &'a BlockTrace,
    header: &Header,
    chain_id: &Hash,
    shard_count: u8,
) -> Result<VerifiedTrace<'a>, DecodeError> {
    check(trace.header == *header, "hash")?;
    check(
        trace.position.hash() == header.position_hash,
        "position_hash",
    )?;
    let messages = list_messages(trace)?;
    check(messages.len() <= MAX_ORDINAL as usize, "message count")?;
    let payments = decode_payments(trace, &messages, chain_id)?;
    check_results(header, &messages, &payments)?;
    let origins = check_diff(header, &messages, shard_count)?;
    Ok(VerifiedTrace {
        messages,
        payment_ids: payments.iter().map(|payment| *payment.id()).collect(),
        origins,
    })
}

/// Decodes the events, and checks `groups_hash`.
fn list_messages(trace: &BlockTrace) -> Result<Vec<VerifiedMessage<'_>>, DecodeError> {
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
    let (mut account, mut starts_group, mut starts_slot) = (Address::default(), false, false);
    for event in trace.events() {
        match event? {
            TraceEvent::Group => {
                append(&mut plan, 0u8);
                starts_group = true;
            }
            TraceEvent::Slot(address) => {
                append(&mut plan, (1u8, address));
                (account, starts_slot) = (address, true);
            }
            TraceEvent::Message(traced) => {
                match traced.source {
                    TracedSource::External { input_index, .. } => {
                        append(&mut plan, (2u8, input_index))
                    }
                    TracedSource::Internal { key, .. } => append(&mut plan, (3u8, key)),
                }
                messages.push(VerifiedMessage {
                    account,
                    starts_group,
                    starts_slot,
                    traced,
                });
                (starts_group, starts_slot) = (false, false);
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
    messages: &[VerifiedMessage<'_>],
    chain_id: &Hash,
) -> Result<Vec<SignedPayment>, DecodeError> {
    let mut externals = vec![(&[][..], None); trace.header.external_count as usize];
    for message in messages {
        if let TracedSource::External { input_index, bytes } = message.traced.source {
            check(input_index < trace.header.external_count, "external_count")?;
            externals[input_index as usize] = (bytes, Some(message.traced));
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
        |&(bytes, _): &(&[u8], _)| SignedPayment::decode(chain_id, trace.bytes.slice_ref(bytes));
    let payments = externals
        .iter()
        .map(decode)
        .collect::<Result<Vec<_>, _>>()?;
    let epoch = trace.header.epoch;
    let leaves = (externals.iter().zip(&payments)).filter_map(|((_, traced), payment)| {
        Some(traced.as_ref()?.to_outcome_leaf(epoch, payment))
    });
    check(
        rubicon_types::build_outcome_tree(epoch, leaves).root() == trace.header.outcomes_root,
        "outcomes_root",
    )?;
    Ok(payments)
}

/// Checks the logical times, from the last message backwards, and the internal outcomes.
fn check_results(
    header: &Header,
    messages: &[VerifiedMessage<'_>],
    payments: &[SignedPayment],
) -> Result<(), DecodeError> {
    let mut end_lt = header.end_lt;
    for VerifiedMessage { traced, .. } in messages.iter().rev() {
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
    messages: &[VerifiedMessage<'_>],
    shard_count: u8,
) -> Result<Vec<Vec<Origin>>, DecodeError> {
    let mut buckets: Vec<Vec<(Message<'_>, Origin)>> = vec![Vec::new(); shard_count.into()];
    for (ordinal, message) in (0..).zip(messages) {
        for (emitted, emission_index) in message.traced.emitted().zip(0..=u8::MAX) {
            buckets[emitted.destination.shard(shard_count).index()].push((
                emitted,
                Origin {
                    ordinal,
                    emission_index,
                },
            ));
        }
    }
    let build_slice = |bucket: &mut Vec<(Message<'_>, Origin)>| {
        // The messages are in logical-time order already.
        bucket.sort_by_key(|(message, _)| message.destination);
        let mut builder =
            SliceBuilder::with_capacity(bucket.len(), bucket.len() * Transfer::ENCODED_BYTES);
        bucket
            .iter()
            .for_each(|&(message, _)| builder.push(message));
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
    Ok(buckets
        .into_iter()
        .map(|bucket| bucket.into_iter().map(|(_, origin)| origin).collect())
        .collect())
}

//! Exported blocks in JSON. `docs/reference/api.md` describes the fields.

use rubicon_ledger::{Outcome, SignedPayment, Transfer, TransferKind};
use rubicon_types::{
    Address, BlockTrace, DecodeError, Hash, Header, ProcessingPosition, QueueKey, ShardId,
    TraceEvent, TracedMessage, TracedSource, decode,
};
use serde::Serialize;
use utoipa::ToSchema;

use super::{Amount, PaymentJson};
use crate::proto::ExportedBlock;

/// A final block with everything that it executed.
#[derive(Debug, Serialize, ToSchema)]
pub struct BlockJson {
    shard: u32,
    height: u64,
    /// The hash of `header`.
    #[schema(value_type = String)]
    hash: Hash,
    /// The master block that made this block final.
    master_height: u64,
    certified_at_ms: u64,
    #[schema(value_type = Object)]
    header: Header,
    /// The processing position after the block. Absent with `headers_only`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    position: Option<ProcessingPosition>,
    /// The execution groups, in order. Absent with `headers_only`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Object>>)]
    groups: Option<Vec<Group>>,
}

#[derive(Debug, Default, Serialize)]
struct Group {
    slots: Vec<Slot>,
}

#[derive(Debug, Serialize)]
struct Slot {
    account: Address,
    messages: Vec<Message>,
}

#[derive(Debug, Serialize)]
struct Message {
    source: Source,
    lt: u64,
    outcome: Outcome,
    emitted: Vec<Emitted>,
}

#[derive(Debug, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Source {
    External {
        input_index: u32,
        payment: Box<PaymentJson>,
    },
    Internal {
        key: QueueKey,
        emitted_lt: u64,
        transfer: Payload,
    },
}

#[derive(Debug, Serialize)]
struct Emitted {
    destination: Address,
    destination_shard: ShardId,
    lt: u64,
    transfer: Payload,
}

#[derive(Debug, Serialize)]
struct Payload {
    kind: TransferKind,
    hops: u8,
    payment_id: Hash,
    sender: Address,
    amount: Amount,
}

impl Payload {
    fn decode(payload: &[u8]) -> Result<Self, DecodeError> {
        let transfer = Transfer::decode(payload)?;
        Ok(Self {
            kind: transfer.kind,
            hops: transfer.hops,
            payment_id: transfer.payment_id,
            sender: transfer.sender,
            amount: Amount(transfer.amount),
        })
    }
}

struct TraceDecoder<'a> {
    chain_id: &'a Hash,
    shard_count: u8,
    trace: &'a BlockTrace,
}

impl BlockJson {
    /// Decodes a block of the chain `chain_id`, which has `shard_count` shards.
    pub fn new(
        chain_id: &Hash,
        shard_count: u8,
        block: &ExportedBlock,
    ) -> Result<Self, DecodeError> {
        let header: Header = decode(&block.header)?;
        let trace = (!block.trace.is_empty())
            .then(|| BlockTrace::decode(block.trace.clone()))
            .transpose()?;
        let groups = trace.as_ref().map(|trace| {
            let decoder = TraceDecoder {
                chain_id,
                shard_count,
                trace,
            };
            decoder.decode_groups()
        });
        Ok(Self {
            shard: block.shard,
            height: block.height,
            hash: header.hash(),
            master_height: block.master_height,
            certified_at_ms: block.certified_at_ms,
            header,
            groups: groups.transpose()?,
            position: trace.map(|trace| trace.position),
        })
    }
}

impl TraceDecoder<'_> {
    fn decode_groups(&self) -> Result<Vec<Group>, DecodeError> {
        let describe_order = || DecodeError("a trace event is outside a group or slot".to_owned());
        let mut groups: Vec<Group> = Vec::new();
        for event in self.trace.events() {
            match event? {
                TraceEvent::Group => groups.push(Group::default()),
                TraceEvent::Slot(account) => {
                    let group = groups.last_mut().ok_or_else(describe_order)?;
                    let messages = Vec::with_capacity(1);
                    group.slots.push(Slot { account, messages });
                }
                TraceEvent::Message(message) => {
                    let slot = groups.last_mut().and_then(|group| group.slots.last_mut());
                    let slot = slot.ok_or_else(describe_order)?;
                    slot.messages.push(self.decode_message(&message)?);
                }
            }
        }
        Ok(groups)
    }

    fn decode_message(&self, message: &TracedMessage<'_>) -> Result<Message, DecodeError> {
        let source = match message.source {
            TracedSource::External { input_index, bytes } => {
                let payment =
                    SignedPayment::decode(self.chain_id, self.trace.bytes.slice_ref(bytes))?;
                Source::External {
                    input_index,
                    payment: Box::new(PaymentJson::new(self.chain_id, &payment)),
                }
            }
            TracedSource::Internal {
                key,
                emitted_lt,
                payload,
            } => Source::Internal {
                key,
                emitted_lt,
                transfer: Payload::decode(payload)?,
            },
        };
        let emitted = message.emitted().map(|emitted| {
            Ok(Emitted {
                destination: emitted.destination,
                destination_shard: emitted.destination.shard(self.shard_count),
                lt: emitted.lt,
                transfer: Payload::decode(emitted.payload)?,
            })
        });
        Ok(Message {
            source,
            lt: message.lt,
            outcome: message.outcome.try_into()?,
            emitted: emitted.collect::<Result<_, DecodeError>>()?,
        })
    }
}

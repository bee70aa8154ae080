//! Turns one exported block into database rows.

use bytes::Bytes;
use rubicon_types::{
    BlockTrace, DecodeError, Hash, Header, Message, Outcome, QueueKey, ShardId, TracedSource,
};

use crate::{
    schema::{
        BlockId, BlockRow, Location, MESSAGES_PER_PAGE, ORIGINS_PER_PAGE, SlotRow, StoredMessage,
        StoredSource, encode_payment_key, encode_slot_key, is_in_gap,
    },
    verify::{VerifiedMessage, VerifiedTrace, verify_trace},
};

/// The rows of one shard block.
pub(crate) struct BlockRows {
    pub block: BlockRow,
    /// In key order.
    pub content: Vec<(Vec<u8>, Vec<u8>)>,
    pub payment_keys: Vec<[u8; 17]>,
    /// In key order.
    pub slots: Vec<([u8; 16], SlotRow)>,
}

/// What ingesting the blocks of one master block needs to know.
#[derive(Clone, Debug)]
pub(crate) struct IngestContext {
    pub chain_id: Hash,
    pub shard_count: u8,
    pub master_height: u64,
    pub gaps: Vec<(u64, u64)>,
    /// The newest height of each shard that is committed before these blocks.
    pub committed_heights: Vec<u64>,
}

impl IngestContext {
    /// Whether the block that emitted the message at `key` is certain to be stored. A block that is
    /// not committed yet can still fall into a gap.
    fn is_source_stored(&self, key: &QueueKey) -> bool {
        let committed_height = self.committed_heights.get(key.source_shard.index());
        committed_height.is_some_and(|&height| key.source_height <= height)
            && !is_in_gap(&self.gaps, key.master_height)
    }

    /// Fails unless `trace` is the trace of the block with `header`.
    pub fn create_rows(&self, header: &Header, trace: Bytes) -> Result<BlockRows, DecodeError> {
        let trace = BlockTrace::decode(trace)?;
        let verified = verify_trace(&trace, header, &self.chain_id, self.shard_count)?;
        let block = BlockRow {
            master_height: self.master_height,
            header: header.clone(),
            position: trace.position.clone(),
        };
        let mut rows = BlockRows {
            content: self.encode_pages(block.id(), &verified),
            payment_keys: Vec::with_capacity(verified.payment_ids.len()),
            slots: Vec::with_capacity(verified.messages.len()),
            block,
        };
        for (ordinal, message) in (0..).zip(&verified.messages) {
            let location = Location::new(header.height, ordinal);
            if message.starts_slot {
                rows.slots.push((
                    encode_slot_key(&message.account, header.shard, location),
                    SlotRow::default(),
                ));
            }
            let (_, slot) = rows
                .slots
                .last_mut()
                .ok_or_else(|| DecodeError("a message is outside any slot".into()))?;
            slot.length += 1;
            if let TracedSource::External { input_index, .. } = message.traced.source
                && Outcome::try_from(message.traced.outcome)?.consumes_sequence()
            {
                slot.has_debit = true;
                rows.payment_keys.push(encode_payment_key(
                    &verified.payment_ids[input_index as usize],
                    header.shard,
                    location,
                ));
            }
        }
        rows.slots
            .sort_unstable_by_key(|&(key, _)| u128::from_be_bytes(key));
        Ok(rows)
    }

    fn encode_pages(&self, block: BlockId, trace: &VerifiedTrace<'_>) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut pages = Vec::new();
        let mut page = Vec::new();
        for (page_index, messages) in (0..).zip(trace.messages.chunks(MESSAGES_PER_PAGE as usize)) {
            page.clear();
            let mut previous_lt = 0;
            for message in messages {
                self.convert_message(message)
                    .write_to(&mut page, block, previous_lt);
                previous_lt = message.traced.lt;
            }
            pages.push((block.encode_message_page_key(page_index), page.clone()));
        }
        for (destination, origins) in (0..).map(ShardId).zip(&trace.origins) {
            for (page_index, origins) in (0..).zip(origins.chunks(ORIGINS_PER_PAGE as usize)) {
                let page = origins.iter().flat_map(|origin| origin.encode()).collect();
                pages.push((block.encode_slice_page_key(destination, page_index), page));
            }
        }
        pages
    }

    fn convert_message<'a>(&self, message: &VerifiedMessage<'a>) -> StoredMessage<'a> {
        let &VerifiedMessage {
            account,
            starts_group,
            starts_slot,
            traced,
        } = message;
        let source = match traced.source {
            TracedSource::External { input_index, bytes } => StoredSource::External {
                input_index,
                payment: bytes,
            },
            TracedSource::Internal {
                key,
                emitted_lt,
                payload,
            } => StoredSource::Internal {
                key,
                inbound: (!self.is_source_stored(&key)).then_some(Message {
                    destination: account,
                    lt: emitted_lt,
                    payload,
                }),
                emitted: traced.emitted().next(),
            },
        };
        StoredMessage {
            starts_group,
            starts_slot,
            outcome: traced.outcome,
            lt: traced.lt,
            source,
        }
    }
}

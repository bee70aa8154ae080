//! Reads blocks and messages as of one tip, and joins each credit with the message that emitted it.

use std::{collections::HashMap, ops::Range, rc::Rc, sync::Arc};

use bytes::Bytes;
use rubicon_client::{Client, ClientError, Code, proto::ExportedBlock};
use rubicon_master::FinalMasterBlock;
use rubicon_payments::list_credits;
use rubicon_types::{
    Address, DecodeError, Message, QueueKey, ShardId, SignedPayment, TraceWriter, TracedSource,
    Transfer, decode, encode,
};

use crate::{
    IndexerError,
    error::Result,
    schema::{
        BlockId, BlockRow, MESSAGES_PER_PAGE, MessagePage, ORIGIN_BYTES, ORIGINS_PER_PAGE, Origin,
        StoredMessage, StoredSource, Tip, encode_block_key, is_in_gap,
    },
    store::Store,
};

/// Each of a reader's caches is emptied when it reaches this many rows.
const MAX_CACHED_ROWS: usize = 4096;

/// An internal message.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Emission {
    pub destination: Address,
    pub lt: u64,
    pub transfer: Transfer,
}

impl TryFrom<Message<'_>> for Emission {
    type Error = DecodeError;

    fn try_from(message: Message<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            destination: message.destination,
            lt: message.lt,
            transfer: Transfer::decode(message.payload)?,
        })
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Source {
    External {
        input_index: u32,
        payment: SignedPayment,
    },
    /// `payment` is set if the message is a credit that a stored payment emitted.
    Internal {
        key: QueueKey,
        inbound: Emission,
        payment: Option<SignedPayment>,
    },
}

/// An executed message with everything that the store derives for it.
#[derive(Clone, Debug)]
pub(crate) struct ExecutedMessage {
    pub account: Address,
    pub outcome: u8,
    pub lt: u64,
    pub source: Source,
    pub emitted: Vec<Emission>,
}

/// Serves one request, on a thread that may block.
pub(crate) struct Reader<'a> {
    pub store: &'a Store,
    /// Supplies the genesis and the chain id; the reader makes no calls.
    pub client: &'a Client,
    pub tip: Arc<Tip>,
    blocks: HashMap<(ShardId, u64), Rc<BlockRow>>,
    pages: HashMap<Vec<u8>, Bytes>,
}

impl<'a> Reader<'a> {
    pub fn new(store: &'a Store, client: &'a Client) -> Self {
        Self {
            store,
            client,
            tip: store.get_tip(),
            blocks: HashMap::new(),
            pages: HashMap::new(),
        }
    }

    pub fn get_shard(&self, address: &Address) -> ShardId {
        address.shard(self.client.shard_count())
    }

    pub fn get_tip_height(&self, shard: ShardId) -> u64 {
        self.tip.heights[shard.index()]
    }

    /// Fails with `OUT_OF_RANGE` if the block is in a gap.
    pub fn get_block(&mut self, shard: ShardId, height: u64) -> Result<Rc<BlockRow>> {
        if let Some(block) = self.blocks.get(&(shard, height)) {
            return Ok(Rc::clone(block));
        }
        let bytes = self.store.blocks.get(encode_block_key(shard, height))?;
        let bytes =
            bytes.ok_or_else(|| describe_gap(&format!("block {height} of shard {shard}")))?;
        let block: Rc<BlockRow> = Rc::new(decode(&bytes)?);
        if self.blocks.len() >= MAX_CACHED_ROWS {
            self.blocks.clear();
        }
        self.blocks.insert((shard, height), Rc::clone(&block));
        Ok(block)
    }

    pub fn get_newest_block(&mut self, shard: ShardId) -> Result<Option<Rc<BlockRow>>> {
        let height = self.get_tip_height(shard);
        (height > 0)
            .then(|| self.get_block(shard, height))
            .transpose()
    }

    /// The first stored block of `shard` that satisfies `is_reached`, which every later one must too.
    pub fn find_first_block(
        &self,
        shard: ShardId,
        is_reached: impl Fn(&BlockRow) -> bool,
    ) -> Result<Option<BlockRow>> {
        let (mut heights, mut found): (Range<u64>, _) = (1..self.get_tip_height(shard) + 1, None);
        while !heights.is_empty() {
            let middle = heights.start.midpoint(heights.end);
            let keys = encode_block_key(shard, middle)..encode_block_key(shard, heights.end);
            let bytes = self
                .store
                .blocks
                .range(keys)
                .next()
                .map(|row| row.value())
                .transpose()?;
            match bytes.map(|bytes| decode::<BlockRow>(&bytes)).transpose()? {
                Some(block) if !is_reached(&block) => heights.start = block.header.height + 1,
                block => (heights.end, found) = (middle, block.or(found)),
            }
        }
        Ok(found)
    }

    /// The encoded `FinalMasterBlock` at `height`.
    pub fn get_master_bytes(&self, height: u64) -> Result<Bytes> {
        match self.store.get_master_bytes(height)? {
            Some(bytes) => Ok(bytes),
            None if is_in_gap(&self.tip.gaps, height) => {
                Err(describe_gap(&format!("master block {height}")).into())
            }
            None if (1..=self.tip.master_height).contains(&height) => {
                Err(DecodeError(format!("master block {height} is missing")).into())
            }
            None => {
                let message = format!(
                    "master height is {height}; indexed blocks are 1 to {}",
                    self.tip.master_height
                );
                Err(ClientError::new(Code::NotFound, message).into())
            }
        }
    }

    /// The master block that lists `block`, and the index of its header there.
    pub fn get_master_block(&self, block: &BlockRow) -> Result<(FinalMasterBlock, usize)> {
        let master: FinalMasterBlock = decode(&self.get_master_bytes(block.master_height)?)?;
        let index = master
            .block
            .headers
            .iter()
            .position(|certified| certified.header == block.header);
        let index = index
            .ok_or_else(|| DecodeError(format!("{:?} is not in its master block", block.id())))?;
        Ok((master, index))
    }

    fn get_content(&mut self, key: Vec<u8>) -> Result<Option<Bytes>> {
        if let Some(bytes) = self.pages.get(&key) {
            return Ok(Some(bytes.clone()));
        }
        let Some(bytes) = self.store.content.get(&key)?.map(Bytes::from_owner) else {
            return Ok(None);
        };
        if self.pages.len() >= MAX_CACHED_ROWS {
            self.pages.clear();
        }
        self.pages.insert(key, bytes.clone());
        Ok(Some(bytes))
    }

    /// The page that holds the message at `ordinal`.
    fn get_page(&mut self, block: BlockId, ordinal: u32) -> Result<MessagePage> {
        let bytes = self.get_content(block.encode_message_page_key(ordinal / MESSAGES_PER_PAGE))?;
        let bytes = bytes
            .ok_or_else(|| DecodeError(format!("message {ordinal} of {block:?} is missing")))?;
        Ok(MessagePage { block, bytes })
    }

    /// Calls `visit` on the messages at `ordinals` of `block`, in order.
    pub fn visit_messages(
        &mut self,
        block: BlockId,
        ordinals: Range<u32>,
        mut visit: impl FnMut(&mut Self, u32, StoredMessage<'_>) -> Result<()>,
    ) -> Result<()> {
        let start = ordinals.start - ordinals.start % MESSAGES_PER_PAGE;
        for first in (start..ordinals.end).step_by(MESSAGES_PER_PAGE as usize) {
            let page = self.get_page(block, first)?;
            for (ordinal, message) in (first..ordinals.end)
                .zip(page.iter())
                .filter(|(ordinal, _)| *ordinal >= ordinals.start)
            {
                visit(self, ordinal, message?)?;
            }
        }
        Ok(())
    }

    pub fn read_message(&mut self, block: BlockId, ordinal: u32) -> Result<ExecutedMessage> {
        let page = self.get_page(block, ordinal)?;
        self.resolve_message(block.shard, page.get_message(ordinal)?)
    }

    pub fn decode_payment(&self, bytes: &[u8]) -> Result<SignedPayment> {
        Ok(SignedPayment::decode(
            self.client.chain_id(),
            Bytes::copy_from_slice(bytes),
        )?)
    }

    fn resolve_message(
        &mut self,
        shard: ShardId,
        stored: StoredMessage<'_>,
    ) -> Result<ExecutedMessage> {
        let (payment, emitted) = self.list_emissions(stored)?;
        let (account, source) = match (stored.source, payment) {
            (StoredSource::External { input_index, .. }, Some(payment)) => (
                payment.sender(),
                Source::External {
                    input_index,
                    payment,
                },
            ),
            (StoredSource::External { .. }, None) => unreachable!("an external has a payment"),
            (StoredSource::Internal { key, inbound, .. }, _) => {
                let (payment, inbound) = match (self.read_inbound(shard, &key), inbound) {
                    // The copy is unverified, so it replaces only a source that is lost.
                    (Err(error), Some(copy)) if error.has_code(Code::OutOfRange) => {
                        (None, copy.try_into()?)
                    }
                    (result, _) => result?,
                };
                (
                    inbound.destination,
                    Source::Internal {
                        key,
                        inbound,
                        payment,
                    },
                )
            }
        };
        Ok(ExecutedMessage {
            account,
            outcome: stored.outcome,
            lt: stored.lt,
            source,
            emitted,
        })
    }

    /// The messages that `stored` emitted, and its payment if it is an external.
    fn list_emissions(
        &self,
        stored: StoredMessage<'_>,
    ) -> Result<(Option<SignedPayment>, Vec<Emission>)> {
        match stored.source {
            StoredSource::External { payment, .. } => {
                let payment = self.decode_payment(payment)?;
                let credits =
                    list_credits(&payment, stored.outcome).zip(stored.lt.saturating_add(1)..);
                let emitted = credits
                    .map(|((destination, transfer), lt)| Emission {
                        destination,
                        lt,
                        transfer,
                    })
                    .collect();
                Ok((Some(payment), emitted))
            }
            StoredSource::Internal { emitted, .. } => Ok((
                None,
                emitted
                    .map(Emission::try_from)
                    .transpose()?
                    .into_iter()
                    .collect(),
            )),
        }
    }

    /// The message at `key` of the queue of `shard`, and the payment that emitted it, if one did.
    ///
    /// Fails with `UNAVAILABLE` if its source block is not stored yet, and with `OUT_OF_RANGE` if
    /// that block is lost in a gap.
    fn read_inbound(
        &mut self,
        shard: ShardId,
        key: &QueueKey,
    ) -> Result<(Option<SignedPayment>, Emission)> {
        let source = BlockId::of_source(key);
        let name_source = || format!("block {} of shard {}", source.height, source.shard);
        let is_in_gap = is_in_gap(&self.tip.gaps, source.master_height);
        if !is_in_gap && source.height > self.get_tip_height(source.shard) {
            return Err(describe_unreachable(&name_source()).into());
        }
        let describe_missing = || match is_in_gap {
            true => IndexerError::from(describe_gap(&name_source())),
            false => DecodeError(format!("the source of {key:?} is missing")).into(),
        };
        let origins = self.get_origins(source, shard, key.index_in_slice / ORIGINS_PER_PAGE)?;
        let origin = origins
            .as_chunks()
            .0
            .get((key.index_in_slice % ORIGINS_PER_PAGE) as usize);
        let origin = Origin::decode(*origin.ok_or_else(describe_missing)?);
        let page = self.get_page(source, origin.ordinal)?;
        let (payment, emitted) = self.list_emissions(page.get_message(origin.ordinal)?)?;
        Ok((
            payment,
            *emitted
                .get(usize::from(origin.emission_index))
                .ok_or_else(describe_missing)?,
        ))
    }

    /// One page of the origins of a slice; empty beyond the slice's end.
    fn get_origins(&mut self, source: BlockId, destination: ShardId, page: u32) -> Result<Bytes> {
        Ok(self
            .get_content(source.encode_slice_page_key(destination, page))?
            .unwrap_or_default())
    }

    /// The queue key of the message that has `origin` in `source` and goes to `destination`.
    pub fn find_queue_key(
        &mut self,
        source: BlockId,
        origin: Origin,
        destination: ShardId,
    ) -> Result<QueueKey> {
        for page in 0.. {
            let origins = self.get_origins(source, destination, page)?;
            let entries = origins.as_chunks::<ORIGIN_BYTES>().0;
            if let Some(index) = entries.iter().position(|entry| *entry == origin.encode()) {
                return Ok(source.get_queue_key(page * ORIGINS_PER_PAGE + index as u32));
            }
            if entries.is_empty() {
                break;
            }
        }
        Err(DecodeError(format!("{origin:?} of {source:?} is not in its slice")).into())
    }

    /// Rebuilds what a collator's export stream sends for a block, byte for byte.
    pub fn export_block(
        &mut self,
        shard: ShardId,
        height: u64,
        headers_only: bool,
    ) -> Result<ExportedBlock> {
        let block = self.get_block(shard, height)?;
        let (master, index) = self.get_master_block(&block)?;
        let certified = &master.block.headers[index];
        Ok(ExportedBlock {
            shard: shard.0.into(),
            height,
            master_height: block.master_height,
            certified_at_ms: certified.certified_at_ms,
            signer_count: certified.certificate.signers().iter().count() as u32,
            header: encode(&block.header).into(),
            trace: if headers_only {
                Bytes::new()
            } else {
                self.encode_trace(&block)?
            },
            finalized_at_ms: 0,
        })
    }

    fn encode_trace(&mut self, block: &BlockRow) -> Result<Bytes> {
        let mut writer = TraceWriter::new(&block.header, &block.position);
        self.visit_messages(
            block.id(),
            0..block.count_messages(),
            |reader, _, stored| {
                let message = reader.resolve_message(block.header.shard, stored)?;
                if stored.starts_group {
                    writer.start_group();
                }
                if stored.starts_slot {
                    writer.start_slot(&message.account);
                }
                let source = match &message.source {
                    Source::External {
                        input_index,
                        payment,
                    } => TracedSource::External {
                        input_index: *input_index,
                        bytes: payment.as_bytes(),
                    },
                    Source::Internal { key, inbound, .. } => TracedSource::Internal {
                        key: *key,
                        emitted_lt: inbound.lt,
                        payload: &inbound.transfer.encode(),
                    },
                };
                let payloads: Vec<_> = message
                    .emitted
                    .iter()
                    .map(|emission| emission.transfer.encode())
                    .collect();
                let emitted = message.emitted.iter().zip(&payloads);
                let emitted = emitted.map(|(emission, payload)| Message {
                    destination: emission.destination,
                    lt: emission.lt,
                    payload,
                });
                writer.write_message(
                    source,
                    message.lt,
                    message.outcome,
                    Default::default(),
                    emitted,
                );
                Ok(())
            },
        )?;
        Ok(writer.finish())
    }
}

pub(crate) fn describe_unreachable(what: &str) -> ClientError {
    ClientError::new(
        Code::Unavailable,
        format!("{what} is not indexed yet, because its shard is unreachable"),
    )
}

fn describe_gap(what: &str) -> ClientError {
    ClientError::new(
        Code::OutOfRange,
        format!("{what} was pruned before this indexer could read it"),
    )
}

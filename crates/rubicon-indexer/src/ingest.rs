//! Turns one block's trace into rows.

use rubicon_api::{executed_entry::get_charge, proto::EntryKind};
use rubicon_ledger::{Action, ActionKind, Counter, ExecutedMessage, Outcome, Transfer};
use rubicon_types::{
    Address, BlockTrace, Message, QueueKey, SourceBlock, TraceEvent, TracedMessage, TracedSource,
    encode,
};

use crate::{
    IndexerError,
    database::Row,
    error::Result,
    inbound::{Inbound, SourcePayment},
    keys::{
        AccountIndex, BlockPart, Location, LocationCodec, MAX_ORDINAL, encode_block_prefix,
        encode_content_key, encode_payment_key,
    },
    legacy, pages,
    reader::Reader,
    references::{UNKNOWN_REFERENCE, create_reference_row},
    rows::{
        BlockEntry, BlockRow, Emission, MessageBody, Origin, PAGE_LENGTH, PaymentDetails, SlotRow,
        StoredMessage, StoredPayment, StoredTransfer, compute_page_roots,
    },
    source::LoadedBlock,
};

/// A block to store, with everything that its rows depend on.
pub(crate) struct TracedBlock {
    pub row: BlockRow,
    pub block: LoadedBlock,
    pub trace: BlockTrace,
    pub inbound: Inbound,
    /// The fee under protocol version 1, whose blocks do not record it.
    pub genesis_fee: u64,
}

impl Reader<'_> {
    /// Writes the rows of `traced`. Returns whether a source block verifies each internal message.
    pub fn write_block(&mut self, traced: &TracedBlock) -> Result<bool> {
        let header = &traced.trace.header;
        let message_count = header.external_count.saturating_add(header.internal_count);
        if message_count > MAX_ORDINAL {
            return Err(IndexerError::new_invalid_block(format!(
                "it has {message_count} messages; the limit is {MAX_ORDINAL}"
            )));
        }
        let head = self.database.get_head();
        let mut writer = BlockWriter {
            codec: head.get_location_codec(header.shard)?,
            partition_start_height: head.get_start_height(),
            value_buffer: Vec::new(),
            reader: self,
            traced,
            index_rows: Vec::with_capacity(2 * message_count as usize),
            messages: Vec::with_capacity(message_count as usize),
            payments: vec![None; header.external_count as usize],
            account: Address::default(),
            slot: SlotRow::default(),
            has_entries: false,
            has_debit: false,
        };
        for event in traced.trace.events() {
            match event.map_err(IndexerError::new_invalid_block)? {
                TraceEvent::Group => {}
                TraceEvent::Slot(account) => {
                    writer.finish_slot();
                    writer.account = account;
                }
                TraceEvent::Message(message) => writer.add_message(&message)?,
            }
        }
        writer.finish_slot();
        let is_verified = !writer
            .messages
            .iter()
            .any(|message| matches!(message.body, MessageBody::Unverified));
        writer.write_rows()?;
        metrics::counter!("rubicon_indexer_payments_total").increment(header.external_count.into());
        Ok(is_verified)
    }
}

struct BlockWriter<'a, 'b> {
    reader: &'a mut Reader<'b>,
    traced: &'a TracedBlock,
    codec: LocationCodec,
    partition_start_height: u64,
    value_buffer: Vec<u8>,
    index_rows: Vec<Row>,
    /// In execution order.
    messages: Vec<StoredMessage>,
    /// In input order.
    payments: Vec<Option<StoredPayment<'a>>>,
    /// The current slot: its account, its row so far, and whether it has a statement entry.
    account: Address,
    slot: SlotRow,
    has_entries: bool,
    /// Whether it has used a sequence number of [`Counter::Payments`].
    has_debit: bool,
}

impl BlockWriter<'_, '_> {
    /// The location of the next message.
    fn get_location(&self) -> Location {
        Location::new(self.traced.trace.header.height, self.messages.len() as u32)
    }

    fn add_account_row(
        &mut self,
        index: AccountIndex<'_>,
        location: Location,
        slot: Option<SlotRow>,
    ) {
        let prefix = self.reader.encode_prefix(index, &self.account);
        self.value_buffer.clear();
        if let Some(slot) = slot {
            slot.append_to(&mut self.value_buffer);
        }
        let key = self.codec.encode_key(&prefix, location);
        self.index_rows.push((key, self.value_buffer[..].into()));
    }

    fn finish_slot(&mut self) {
        let slot = std::mem::take(&mut self.slot);
        if std::mem::take(&mut self.has_entries) {
            let index = match std::mem::take(&mut self.has_debit) {
                false => AccountIndex::CreditSlots,
                true => AccountIndex::Counter(Counter::Payments),
            };
            let start = Location(self.get_location().0 - u64::from(slot.message_count));
            self.add_account_row(index, start, Some(slot));
        }
    }

    fn add_message(&mut self, message: &TracedMessage<'_>) -> Result<()> {
        let prior_change = self.slot.change;
        let outcome =
            Outcome::try_from(message.outcome).map_err(IndexerError::new_invalid_block)?;
        let body = match message.source {
            TracedSource::External { input_index, .. } => {
                self.add_payment(message, outcome, input_index as usize);
                MessageBody::Payment { input_index }
            }
            TracedSource::Internal {
                key,
                emitted_lt,
                payload,
            } => {
                let inbound = Message {
                    destination: self.account,
                    lt: emitted_lt,
                    payload,
                };
                match self.traced.inbound.get_message(key) == Some(inbound) {
                    true => {
                        MessageBody::Transfer(self.add_transfer(message, outcome, key, inbound)?)
                    }
                    false => MessageBody::Unverified,
                }
            }
        };
        self.slot.message_count += 1;
        self.messages.push(StoredMessage { prior_change, body });
        Ok(())
    }

    /// Records that the next message, `message`, is a statement entry.
    fn add_entry(&mut self, message: ExecutedMessage<'_>, reference: &[u8]) {
        self.has_entries = true;
        let change = message.compute_balance_change() as u64;
        self.slot.change = self.slot.change.wrapping_add(change);
        if !reference.is_empty() {
            self.add_account_row(
                AccountIndex::Reference(reference),
                self.get_location(),
                None,
            );
        }
    }

    fn add_payment(&mut self, message: &TracedMessage<'_>, outcome: Outcome, input_index: usize) {
        let (header, payment) = (
            &self.traced.trace.header,
            &self.traced.block.payments()[input_index],
        );
        let charge = get_charge(self.traced.genesis_fee, header, message, payment);
        if outcome.consumes_sequence() {
            let executed = ExecutedMessage::Payment {
                payment,
                outcome,
                fee: charge.fee,
            };
            self.add_entry(executed, payment.reference());
            let counter = payment.counter();
            if counter != Counter::Payments {
                let row = SlotRow {
                    message_count: 1,
                    change: 0,
                };
                self.add_account_row(
                    AccountIndex::Counter(counter),
                    self.get_location(),
                    Some(row),
                );
            } else {
                self.has_debit = true;
            }
            if (payment.action_kind(), outcome) == (ActionKind::Refund, Outcome::Executed)
                && let Action::Refund { payment_id, .. } = payment.action()
            {
                self.add_account_row(
                    AccountIndex::Refunds(&payment_id),
                    self.get_location(),
                    None,
                );
            }
            let key = encode_payment_key(&self.reader.tip.salt, payment.id());
            let value = (self.codec).encode_key(&[header.shard.0], self.get_location());
            self.index_rows.push((key.into(), value));
        }
        let bytes = payment.as_bytes()[..].into();
        self.payments[input_index] = Some(StoredPayment {
            lt: message.lt,
            outcome,
            charge,
            bytes,
        });
    }

    fn add_transfer(
        &mut self,
        message: &TracedMessage<'_>,
        outcome: Outcome,
        key: QueueKey,
        inbound: Message<'_>,
    ) -> Result<StoredTransfer> {
        let decode = |message: Message<'_>| {
            Transfer::decode(message.payload).map_err(IndexerError::new_invalid_block)
        };
        let transfer = decode(inbound)?;
        let emitted = match message.emitted().next() {
            Some(emitted) => Some((emitted.destination, decode(emitted)?.amount)),
            None => None,
        };
        let kind = EntryKind::from(&transfer);
        let id = &transfer.payment_id;
        let source =
            (self.traced.inbound.get_payment(key, id)).filter(|_| kind == EntryKind::Credit);
        let reference = match kind {
            EntryKind::Credit => {
                Some(source.map_or(Vec::new(), |source| source.reference.to_vec()))
            }
            _ => self.reader.find_reference(id)?,
        };
        match &reference {
            None => {
                let index = AccountIndex::Reference(UNKNOWN_REFERENCE);
                self.add_account_row(index, self.get_location(), None);
            }
            Some(reference) if emitted.is_some() && self.reader.may_lack_debits() => {
                self.index_rows.push(create_reference_row(id, reference));
            }
            Some(_) => {}
        }
        let reference = reference.unwrap_or_default();
        let origin = match source.filter(|source| self.can_link(key, source, &transfer)) {
            Some(source) => Origin::Linked {
                height: source.height,
                input_index: source.input_index,
            },
            None => Origin::Inline(PaymentDetails {
                reference: reference.clone(),
                payment_id: transfer.payment_id,
                sender: transfer.sender,
            }),
        };
        let stored = StoredTransfer {
            emission: Emission {
                master_height: key.master_height,
                shard: key.source_shard,
                lt: inbound.lt,
            },
            lt: message.lt,
            outcome,
            kind: kind as u8,
            amount: transfer.amount,
            emitted,
            origin,
        };
        let shard = self.traced.trace.header.shard;
        self.add_entry(stored.to_message(shard, self.account), &reference);
        Ok(stored)
    }

    /// Whether the head stores `source`, which emitted `transfer` at `key`. A link to another partition
    /// would break when that is deleted.
    fn can_link(&self, key: QueueKey, source: &SourcePayment, transfer: &Transfer) -> bool {
        (source.shard, source.sender) == (key.source_shard, transfer.sender)
            && key.master_height > self.partition_start_height
            && (self.reader.tip.shards.get(&source.shard))
                .is_some_and(|tip| tip.stored_run.contains(&source.height))
    }

    fn write_rows(mut self) -> Result<()> {
        let TracedBlock {
            row, block, trace, ..
        } = self.traced;
        let (header, master_height) = (&trace.header, row.inclusion.summary.height);
        let id = SourceBlock {
            master_height,
            shard: header.shard,
            height: header.height,
        };
        let create_row =
            |part, value: Vec<u8>| (encode_content_key(id, part, 0).into(), value.into());
        let payments = Vec::from_iter(self.payments.into_iter().flatten());
        let mut content = vec![create_row(BlockPart::Header, encode(row))];
        content.extend(encode_pages(
            id,
            BlockPart::Messages,
            &self.messages,
            pages::encode_messages,
        ));
        content.extend(encode_pages(
            id,
            BlockPart::Payments,
            &payments,
            pages::encode_payments,
        ));
        if header.external_count > PAGE_LENGTH {
            let rows = payments.iter().zip(block.payments());
            let mut leaves = Vec::from_iter(rows.map(|(row, payment)| row.to_leaf(payment)));
            let tree = legacy::build_outcome_tree(header, &mut leaves);
            content.push(create_row(
                BlockPart::PageRoots,
                encode(&compute_page_roots(tree.leaves())),
            ));
        }
        if header.bounce_count > 0 {
            let bounces =
                rubicon_ledger::list_bounces(trace).map_err(IndexerError::new_invalid_block)?;
            content.push(create_row(BlockPart::Bounces, encode(&bounces.as_slice())));
        }
        let entry = BlockEntry {
            master_height,
            chain_time_ms: header.chain_time_ms,
        };
        let key = self.codec.encode_key(
            &encode_block_prefix(header.shard),
            Location::new(header.height, 0),
        );
        self.index_rows.push((key, encode(&entry).into()));
        let database = self.reader.database;
        database.insert_content_rows(content);
        database.insert_index_rows(self.index_rows);
        Ok(())
    }
}

fn encode_pages<T>(
    block: SourceBlock,
    part: BlockPart,
    items: &[T],
    encode_page: fn(&[T]) -> Vec<u8>,
) -> impl Iterator<Item = Row> {
    let pages = (0..).zip(items.chunks(PAGE_LENGTH as usize));
    pages.map(move |(page_index, page)| {
        (
            encode_content_key(block, part, page_index).into(),
            encode_page(page).into(),
        )
    })
}

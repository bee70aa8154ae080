//! Reads rows as of one tip.

use std::{ops::Range, rc::Rc, sync::Arc};

use bytes::Bytes;
use itertools::Itertools;
use rubicon_api::entry_id::BlockIdentity;
use rubicon_ledger::{Counter, SignedPayment};
use rubicon_master::FinalityProof;
use rubicon_types::{Address, DecodeError, Hash, ShardId, SourceBlock};

use crate::{
    IndexerError,
    database::{Database, Partition},
    error::Result,
    keys::{
        AccountIndex, BlockPart, Location, encode_account_prefix, encode_block_prefix,
        encode_content_key, encode_master_key, get_prefix_shard,
    },
    legacy, pages,
    rows::{
        BlockEntry, BlockRow, MessageBody, Origin, PAGE_LENGTH, PaymentDetails, RowFormat,
        RowValue, SlotRow, StoredMessage, StoredPayment, StoredTransfer,
    },
    tip::Tip,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Order {
    OldestFirst,
    NewestFirst,
}

impl Order {
    pub fn arrange<T>(
        self,
        items: impl DoubleEndedIterator<Item = T> + 'static,
    ) -> Box<dyn Iterator<Item = T>> {
        match self {
            Self::OldestFirst => Box::new(items),
            Self::NewestFirst => Box::new(items.rev()),
        }
    }
}

/// Index rows with their locations.
pub(crate) type IndexRows<T> = Box<dyn Iterator<Item = Result<(Location, T)>>>;

#[derive(Clone, Copy, Debug)]
pub(crate) struct StoredBlock {
    pub id: SourceBlock,
    pub chain_time_ms: u64,
}

/// One inclusion of a payment in a block.
pub(crate) struct Execution {
    pub block: StoredBlock,
    pub location: Location,
    pub input_index: u32,
    pub row: StoredPayment<'static>,
    pub payment: SignedPayment,
}

/// The last page that was read of one [`BlockPart`], with its block and index.
type CachedPage<T> = Option<((SourceBlock, u32), Rc<[T]>)>;

/// Serves one request, on a thread that may block.
pub(crate) struct Reader<'a> {
    pub database: &'a Database,
    pub tip: &'a Tip,
    /// They cover the retained blocks of `tip`.
    pub partitions: Arc<[Partition]>,
    /// The slots that this request has added up for balances.
    pub summed_slot_count: usize,
    /// The last block for which a cursor or an entry id was created.
    pub last_identity: Option<(SourceBlock, BlockIdentity)>,
    last_block: Option<StoredBlock>,
    last_messages: CachedPage<StoredMessage>,
    last_payments: CachedPage<StoredPayment<'static>>,
}

impl<'a> Reader<'a> {
    pub fn new(database: &'a Database, tip: &'a Tip, partitions: Arc<[Partition]>) -> Self {
        Self {
            database,
            tip,
            partitions,
            summed_slot_count: 0,
            last_identity: None,
            last_block: None,
            last_messages: None,
            last_payments: None,
        }
    }

    pub fn get_shard(&self, account: &Address) -> ShardId {
        account.shard(self.tip.shard_count)
    }

    pub fn encode_prefix(&self, index: AccountIndex<'_>, account: &Address) -> [u8; 12] {
        encode_account_prefix(&self.tip.salt, index, self.get_shard(account), account)
    }

    /// The index of each partition that `locations` of `shard` overlap, with its part of them.
    fn split_locations(
        &self,
        shard: ShardId,
        locations: Range<Location>,
    ) -> Vec<(usize, Range<Location>)> {
        let starts = (self.partitions.iter()).map(|partition| partition.get_first_location(shard));
        let ends = starts.clone().skip(1).chain([locations.end]);
        (starts.zip(ends))
            .map(|(start, end)| start.max(locations.start)..end.min(locations.end))
            .enumerate()
            .filter(|(_, part)| !part.is_empty())
            .collect()
    }

    /// Concatenates what `list` returns for each partition's part of `locations`. A partition is read only when it is reached.
    fn chain_partitions<T: 'static>(
        &self,
        shard: ShardId,
        locations: Range<Location>,
        order: Order,
        list: impl Fn(&Partition, Range<Location>) -> IndexRows<T> + 'static,
    ) -> IndexRows<T> {
        let (parts, partitions) = (
            self.split_locations(shard, locations),
            self.partitions.clone(),
        );
        let parts = order.arrange(parts.into_iter());
        Box::new(parts.flat_map(move |(index, part)| list(&partitions[index], part)))
    }

    /// The index rows with `prefix` at `locations`.
    pub fn list_rows<T: RowValue>(
        &self,
        prefix: &[u8],
        locations: Range<Location>,
        order: Order,
    ) -> IndexRows<T> {
        let (shard, prefix) = (get_prefix_shard(prefix), prefix.to_vec());
        self.chain_partitions(shard, locations, order, move |partition, part| {
            partition.list_rows(&prefix, part, order)
        })
    }

    /// The first row with `prefix` at `locations` that satisfies `is_reached`, as every later one must.
    pub fn search_rows<T: RowValue>(
        &self,
        prefix: &[u8],
        mut locations: Range<Location>,
        is_reached: impl Fn(Location, &T) -> Result<bool>,
    ) -> Result<Option<(Location, T)>> {
        let end = locations.end;
        // Doubling the distance from the newest partition finds a recent row without the old ones.
        let parts = self.split_locations(get_prefix_shard(prefix), locations.clone());
        let distances = (0..).map(|exponent| 1 << exponent);
        let mut starts = (distances.take_while(|distance| *distance < parts.len()))
            .map(|distance| parts[parts.len() - distance].1.start);
        while locations.start.height() + 1 < locations.end.height() {
            let middle = starts
                .next()
                .filter(|start| locations.start < *start)
                .unwrap_or(Location::new(
                    locations.start.height().midpoint(locations.end.height()),
                    0,
                ));
            match self
                .list_rows(prefix, middle..locations.end, Order::OldestFirst)
                .next()
                .transpose()?
            {
                Some((location, row)) if !is_reached(location, &row)? => {
                    locations.start = location.next()
                }
                _ => locations.end = middle,
            }
        }
        for row in self.list_rows(prefix, locations.start..end, Order::OldestFirst) {
            let (location, row) = row?;
            if is_reached(location, &row)? {
                return Ok(Some((location, row)));
            }
        }
        Ok(None)
    }

    /// The start of the first stored block of `shard` that satisfies `is_reached`, or the shard's end.
    pub fn search_blocks(
        &self,
        shard: ShardId,
        is_reached: impl Fn(&BlockEntry) -> bool,
    ) -> Result<Location> {
        let locations = self.tip.get_shard(shard)?.get_locations();
        // The boundaries select the partition, so that the search reads no other.
        let index = self.partitions[1..].partition_point(|next| {
            !is_reached(&BlockEntry {
                master_height: next.get_start_height(),
                chain_time_ms: next.start.tip.shards[&shard].chain_time_ms,
            })
        });
        let get_start = |partition: &Partition| {
            (partition.get_first_location(shard)).clamp(locations.start, locations.end)
        };
        let start = get_start(&self.partitions[index]);
        let end = self
            .partitions
            .get(index + 1)
            .map_or(locations.end, get_start);
        let prefix = encode_block_prefix(shard);
        let mut found = self.search_rows(&prefix, start..end, |_, entry| Ok(is_reached(entry)))?;
        if found.is_none() {
            let mut later = self.list_rows(&prefix, end..locations.end, Order::OldestFirst);
            found = later.next().transpose()?;
        }
        Ok(found.map_or(locations.end, |(location, _)| location))
    }

    /// The slots of `account` that start at `locations`.
    pub fn list_slots(
        &self,
        account: &Address,
        locations: Range<Location>,
        order: Order,
    ) -> IndexRows<SlotRow> {
        let prefixes = [
            AccountIndex::CreditSlots,
            AccountIndex::Counter(Counter::Payments),
        ]
        .map(|index| self.encode_prefix(index, account));
        self.chain_partitions(
            self.get_shard(account),
            locations,
            order,
            move |partition, part| {
                let [credits, debits] =
                    prefixes.map(|prefix| partition.list_rows(&prefix, part.clone(), order));
                Box::new(
                    credits.merge_by(debits, move |left, right| match (left, right) {
                        (Ok((left, _)), Ok((right, _))) => {
                            (left < right) == (order == Order::OldestFirst)
                        }
                        _ => left.is_err(),
                    }),
                )
            },
        )
    }

    /// The block at `height` of `shard`, which must be stored.
    pub fn get_block(&mut self, shard: ShardId, height: u64) -> Result<StoredBlock> {
        if let Some(block) = self
            .last_block
            .filter(|block| (block.id.shard, block.id.height) == (shard, height))
        {
            return Ok(block);
        }
        let location = Location::new(height, 0);
        let index =
            self.partitions[1..].partition_point(|next| next.get_first_location(shard) <= location);
        let partition = &self.partitions[index];
        let key = (partition.get_location_codec(shard)?)
            .encode_key(&encode_block_prefix(shard), location);
        let BlockEntry {
            master_height,
            chain_time_ms,
        } = partition.require_row(|trees| &trees.index, &key, BlockEntry::decode)?;
        let id = SourceBlock {
            master_height,
            shard,
            height,
        };
        Ok(*self.last_block.insert(StoredBlock { id, chain_time_ms }))
    }

    /// Reads a `part` of `block` that has one row.
    pub fn read_part<T: RowValue>(&self, block: SourceBlock, part: BlockPart) -> Result<T> {
        let key = encode_content_key(block, part, 0);
        read_content(&self.partitions, block.master_height, &key, T::decode)
    }

    /// The proof of the master block at `master_height`, which must list a stored block.
    pub fn read_finality(&self, master_height: u64) -> Result<FinalityProof> {
        read_content(
            &self.partitions,
            master_height,
            &encode_master_key(master_height),
            FinalityProof::decode,
        )
    }

    pub fn read_message(
        &mut self,
        shard: ShardId,
        location: Location,
    ) -> Result<(StoredBlock, StoredMessage)> {
        let (block, ordinal) = (
            self.get_block(shard, location.height())?,
            location.ordinal(),
        );
        let page = read_page(
            &self.partitions,
            &mut self.last_messages,
            block.id,
            BlockPart::Messages,
            ordinal,
            |page, format| match format {
                RowFormat::Old => legacy::rows::decode_messages(page),
                RowFormat::Compact => pages::decode_messages(page),
            },
        )?;
        Ok((block, page[(ordinal % PAGE_LENGTH) as usize].clone()))
    }

    /// The page that holds the payment at `input_index` of `block`.
    pub fn read_payment_page(
        &mut self,
        block: SourceBlock,
        input_index: u32,
    ) -> Result<Rc<[StoredPayment<'static>]>> {
        read_page(
            &self.partitions,
            &mut self.last_payments,
            block,
            BlockPart::Payments,
            input_index,
            |page, format| match format {
                RowFormat::Old => legacy::rows::decode_payments(page),
                RowFormat::Compact => pages::decode_payments(page, |_| true),
            },
        )
    }

    /// The reference, payment id and sender of `transfer`.
    pub fn read_payment_details(&self, transfer: &StoredTransfer) -> Result<PaymentDetails> {
        let (height, input_index) = match transfer.origin {
            Origin::Inline(ref details) => return Ok(details.clone()),
            Origin::Linked {
                height,
                input_index,
            } => (height, input_index),
        };
        let source = SourceBlock {
            master_height: transfer.emission.master_height,
            shard: transfer.emission.shard,
            height,
        };
        let key = encode_content_key(source, BlockPart::Payments, input_index / PAGE_LENGTH);
        let row = read_content(&self.partitions, source.master_height, &key, |page, _| {
            (pages::decode_payments(page, |index| index == input_index % PAGE_LENGTH)?.pop())
                .ok_or_else(|| DecodeError(format!("{source:?} has no payment {input_index}")))
        })?;
        let payment = self.decode_payment(&row)?;
        Ok(PaymentDetails {
            reference: payment.reference().to_vec(),
            payment_id: *payment.id(),
            sender: payment.sender(),
        })
    }

    pub fn decode_payment(&self, row: &StoredPayment<'_>) -> Result<SignedPayment> {
        SignedPayment::decode(&self.tip.chain_id, Bytes::copy_from_slice(&row.bytes))
            .map_err(|error| IndexerError::Damaged(error.0))
    }

    /// The message at `location` of `shard`, if it is a payment.
    pub fn read_execution(
        &mut self,
        shard: ShardId,
        location: Location,
    ) -> Result<Option<Execution>> {
        let (block, message) = self.read_message(shard, location)?;
        let MessageBody::Payment { input_index } = message.body else {
            return Ok(None);
        };
        let row = self.read_payment_page(block.id, input_index)?
            [(input_index % PAGE_LENGTH) as usize]
            .clone();
        let payment = self.decode_payment(&row)?;
        Ok(Some(Execution {
            block,
            location,
            input_index,
            row,
            payment,
        }))
    }

    /// The execution in which the payment `id` used its sequence number.
    pub fn find_debit(&mut self, id: &Hash) -> Result<Option<Execution>> {
        let mut result = Ok(None);
        for partition in self.partitions.clone().iter().rev() {
            match self.find_debit_in(partition, id) {
                Ok(None) => {}
                Err(error @ IndexerError::RebuildingPartition(_)) => result = Err(error),
                found => return found,
            }
        }
        result
    }

    pub fn find_debit_in(&mut self, partition: &Partition, id: &Hash) -> Result<Option<Execution>> {
        let Some((shard, location)) = partition.find_payment(&self.tip.salt, id)? else {
            return Ok(None);
        };
        if !self
            .tip
            .get_shard(shard)?
            .get_locations()
            .contains(&location)
        {
            return Ok(None);
        }
        let execution = self.read_execution(shard, location)?;
        Ok(execution.filter(|execution| execution.payment.id() == id))
    }

    /// Fails unless the head's `content` has its newest retained block of each shard.
    pub fn check_newest_blocks(&mut self) -> Result<()> {
        let head = self.database.get_head();
        for (&shard, tip) in &self.tip.shards {
            if let Some(height) = tip
                .stored_run
                .clone()
                .last()
                .filter(|&height| height > tip.expired_height)
                .filter(|&height| height >= head.get_first_location(shard).height())
            {
                let block = self.get_block(shard, height)?;
                self.read_part::<BlockRow>(block.id, BlockPart::Header)?;
            }
        }
        Ok(())
    }
}

/// Reads a content row of the master block at `master_height`.
fn read_content<T>(
    partitions: &[Partition],
    master_height: u64,
    key: &[u8],
    decode: impl FnOnce(&[u8], RowFormat) -> Result<T, DecodeError>,
) -> Result<T> {
    let index = partitions[1..].partition_point(|next| next.get_start_height() < master_height);
    partitions[index].require_row(|trees| &trees.content, key, decode)
}

/// The page that holds item `item_index` of `part`.
fn read_page<T>(
    partitions: &[Partition],
    cache: &mut CachedPage<T>,
    block: SourceBlock,
    part: BlockPart,
    item_index: u32,
    decode: fn(&[u8], RowFormat) -> Result<Vec<T>, DecodeError>,
) -> Result<Rc<[T]>> {
    let page_index = item_index / PAGE_LENGTH;
    if let Some((_, page)) = cache.as_ref().filter(|(id, _)| *id == (block, page_index)) {
        return Ok(page.clone());
    }
    let page: Vec<T> = read_content(
        partitions,
        block.master_height,
        &encode_content_key(block, part, page_index),
        decode,
    )?;
    Ok(cache.insert(((block, page_index), page.into())).1.clone())
}

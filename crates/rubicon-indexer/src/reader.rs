//! Reads rows as of one tip.

use std::{ops::Range, rc::Rc};

use borsh::BorshDeserialize;
use bytes::Bytes;
use itertools::Itertools;
use lsm_tree::{AbstractTree, Guard};
use rubicon_ledger::{Counter, SignedPayment};
use rubicon_types::{Address, Hash, ShardId, SourceBlock};

use crate::{
    IndexerError,
    database::{Database, LATEST},
    error::Result,
    keys::{
        AccountIndex, BlockPart, Location, encode_account_prefix, encode_block_prefix,
        encode_content_key, encode_index_key, encode_payment_key,
    },
    rows::{
        BlockEntry, BlockRow, MessageBody, PAGE_LENGTH, SlotRow, StoredMessage, StoredPayment,
        decode_row,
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
    /// The slots that this request has added up for balances.
    pub summed_slot_count: usize,
    last_block: Option<StoredBlock>,
    last_messages: CachedPage<StoredMessage>,
    last_payments: CachedPage<StoredPayment<'static>>,
}

impl<'a> Reader<'a> {
    pub fn new(database: &'a Database, tip: &'a Tip) -> Self {
        Self {
            database,
            tip,
            summed_slot_count: 0,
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

    /// The index rows with `prefix` at `locations`.
    pub fn list_rows<T: BorshDeserialize + 'static>(
        &self,
        prefix: &[u8],
        locations: Range<Location>,
        order: Order,
    ) -> IndexRows<T> {
        if locations.is_empty() {
            return Box::new(std::iter::empty());
        }
        let keys =
            encode_index_key(prefix, locations.start)..encode_index_key(prefix, locations.end);
        order.arrange(self.database.index.range(keys, LATEST, None).map(|row| {
            let (key, value) = row.into_inner()?;
            let location =
                Location::from_key(&key).expect("the key is between two that end with a location");
            Ok((location, decode_row(&value)?))
        }))
    }

    /// The first row with `prefix` at `locations` that satisfies `is_reached`, as every later one must.
    pub fn search_rows<T: BorshDeserialize + 'static>(
        &self,
        prefix: &[u8],
        mut locations: Range<Location>,
        is_reached: impl Fn(Location, &T) -> Result<bool>,
    ) -> Result<Option<(Location, T)>> {
        let end = locations.end;
        while locations.start.height() + 1 < locations.end.height() {
            let middle =
                Location::new(locations.start.height().midpoint(locations.end.height()), 0);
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
        let found = self.search_rows(
            &encode_block_prefix(shard),
            locations.clone(),
            |_, entry| Ok(is_reached(entry)),
        )?;
        Ok(found.map_or(locations.end, |(location, _)| location))
    }

    /// The slots of `account` that start at `locations`.
    pub fn list_slots(
        &self,
        account: &Address,
        locations: Range<Location>,
        order: Order,
    ) -> IndexRows<SlotRow> {
        let [credits, debits] = [
            AccountIndex::CreditSlots,
            AccountIndex::Counter(Counter::Payments),
        ]
        .map(|index| {
            self.list_rows(
                &self.encode_prefix(index, account),
                locations.clone(),
                order,
            )
        });
        Box::new(
            credits.merge_by(debits, move |left, right| match (left, right) {
                (Ok((left, _)), Ok((right, _))) => (left < right) == (order == Order::OldestFirst),
                _ => left.is_err(),
            }),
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
        let key = encode_index_key(&encode_block_prefix(shard), Location::new(height, 0));
        let BlockEntry {
            master_height,
            chain_time_ms,
        } = require_row(&self.database.index, &key)?;
        let id = SourceBlock {
            master_height,
            shard,
            height,
        };
        Ok(*self.last_block.insert(StoredBlock { id, chain_time_ms }))
    }

    /// Reads a `part` of `block` that has one row.
    pub fn read_part<T: BorshDeserialize>(&self, block: SourceBlock, part: BlockPart) -> Result<T> {
        require_row(&self.database.content, &encode_content_key(block, part, 0))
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
            self.database,
            &mut self.last_messages,
            block.id,
            BlockPart::Messages,
            ordinal,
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
            self.database,
            &mut self.last_payments,
            block,
            BlockPart::Payments,
            input_index,
        )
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
        let Some(value) = self.database.index.get(encode_payment_key(id), LATEST)? else {
            return Ok(None);
        };
        let (shard, location) = decode_row(&value)?;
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

    /// Fails unless `content` has the newest retained block of each shard.
    pub fn check_newest_blocks(&mut self) -> Result<()> {
        for (&shard, tip) in &self.tip.shards {
            if let Some(height) = tip
                .stored_run
                .clone()
                .last()
                .filter(|&height| height > tip.expired_height)
            {
                let block = self.get_block(shard, height)?;
                self.read_part::<BlockRow>(block.id, BlockPart::Header)?;
            }
        }
        Ok(())
    }
}

/// Reads a row that another row refers to.
pub(crate) fn require_row<T: BorshDeserialize>(tree: &impl AbstractTree, key: &[u8]) -> Result<T> {
    match tree.get(key, LATEST)? {
        Some(value) => decode_row(&value),
        None => Err(IndexerError::Damaged(format!("row {key:?} is missing"))),
    }
}

/// The page that holds item `item_index` of `part`.
fn read_page<T: BorshDeserialize>(
    database: &Database,
    cache: &mut CachedPage<T>,
    block: SourceBlock,
    part: BlockPart,
    item_index: u32,
) -> Result<Rc<[T]>> {
    let page_index = item_index / PAGE_LENGTH;
    if let Some((_, page)) = cache.as_ref().filter(|(id, _)| *id == (block, page_index)) {
        return Ok(page.clone());
    }
    let page: Vec<T> = require_row(
        &database.content,
        &encode_content_key(block, part, page_index),
    )?;
    Ok(cache.insert(((block, page_index), page.into())).1.clone())
}

//! Follows a payment through every credit, forward and bounce in the indexed shards.

use std::{collections::HashSet, ops::Range};

use bytes::Bytes;
use rubicon_api::{
    Code, parse_field,
    proto::{EntryKind, PaymentTrace, PendingMessage},
};
use rubicon_ledger::{ActionKind, Counter, MAX_TRANSFERS, list_credits};
use rubicon_types::{Address, Hash, ShardId, SourceBlock};

use crate::{
    IndexerError,
    error::Result,
    evidence::StatusQuery,
    keys::{AccountIndex, Location},
    reader::{Order, Reader},
    rows::{Emission, MessageBody, RowValue, SlotRow},
};

/// The slots that are searched in order for one message, before a bisection skips its account's backlog.
const SLOTS_BEFORE_BISECTION: usize = 8;
/// The most slots that one trace searches in order after its bisections.
const MAX_SEARCHED_SLOTS: usize = 16_384;
const MAX_RELATED_ENTRIES: usize = 1000;

#[derive(PartialEq, Eq)]
enum SlotSearch {
    Found(Location),
    Absent,
    OverBudget,
}

fn describe_pending(account: Address, source: SourceBlock, logical_time: u64) -> PendingMessage {
    PendingMessage {
        account: Bytes::copy_from_slice(&account.0),
        source_shard: source.shard.0.into(),
        source_height: source.height,
        source_master_height: source.master_height,
        logical_time,
    }
}

impl Reader<'_> {
    /// The trace of the payment `id`, if its debit is stored.
    pub fn trace_payment(&mut self, id: Hash) -> Result<Option<PaymentTrace>> {
        let Some(debit) = self.find_debit(&id)? else {
            return Ok(None);
        };
        let credits =
            list_credits(&debit.payment, debit.row.outcome.into()).zip(debit.row.lt + 1..);
        let credits =
            credits.map(|((account, _), lt)| describe_pending(account, debit.block.id, lt));
        let mut trace = self.trace_messages(credits.collect())?;
        trace.entries.splice(
            ..0,
            (self.read_entry(&debit.payment.sender(), debit.location)?).map(|(entry, _)| entry),
        );
        if debit.payment.action_kind() == ActionKind::Authorize {
            let index = AccountIndex::Counter(Counter::Hold(id));
            self.add_related_entries::<SlotRow>(
                &mut trace,
                &debit.payment.sender(),
                index,
                debit.block.id.master_height,
            )?;
        }
        let query = StatusQuery {
            id,
            payment: None,
            shard: None,
            include_evidence: false,
        };
        trace.result = Some(self.get_status(&query)?);
        Ok(Some(trace))
    }

    /// The executions of `messages` and of the messages that these caused.
    pub fn trace_messages(&mut self, mut messages: Vec<PendingMessage>) -> Result<PaymentTrace> {
        if messages.len() > MAX_TRANSFERS {
            let message = format!(
                "pending has {} entries; the limit is {MAX_TRANSFERS}",
                messages.len()
            );
            return Err(IndexerError::new_request(Code::InvalidArgument, message));
        }
        let (mut trace, mut slot_budget) = (PaymentTrace::default(), MAX_SEARCHED_SLOTS);
        let mut recipients = HashSet::new();
        while let Some(message) = messages.pop() {
            let account = Address(parse_field("account", &message.account)?);
            let emission = Emission {
                master_height: message.source_master_height,
                shard: self.tip.parse_shard(message.source_shard)?,
                lt: message.logical_time,
            };
            let Some(location) = self.find_transfer(&account, emission, &mut slot_budget)? else {
                trace.pending.push(message);
                continue;
            };
            let entry = self.read_entry(&account, location)?;
            // Anyone can name a payment in a refund, so only those of its recipients are listed.
            if let Some((entry, _)) = &entry
                && entry.kind() == EntryKind::Credit
                && recipients.insert(account)
            {
                let id = Hash(parse_field("payment_id", &entry.payment_id)?);
                self.add_related_entries::<()>(
                    &mut trace,
                    &account,
                    AccountIndex::Refunds(&id),
                    emission.master_height,
                )?;
            }
            trace.entries.extend(entry.map(|(entry, _)| entry));
            let (block, executed) = self.read_message(self.get_shard(&account), location)?;
            if let MessageBody::Transfer(transfer) = executed.body
                && let Some((destination, _)) = transfer.emitted
            {
                messages.push(describe_pending(destination, block.id, transfer.lt + 1));
            }
        }
        trace
            .entries
            .sort_by_key(|entry| (entry.logical_time, entry.shard));
        trace.is_complete = trace.pending.is_empty();
        Ok(trace)
    }

    /// Adds the entry of each row of `index` from `min_master_height` on, whose values have the type `T`.
    /// Marks `trace` if a gap or [`MAX_RELATED_ENTRIES`] may have left one out.
    fn add_related_entries<T: RowValue>(
        &mut self,
        trace: &mut PaymentTrace,
        account: &Address,
        index: AccountIndex<'_>,
        min_master_height: u64,
    ) -> Result<()> {
        let shard = self.get_shard(account);
        let tip = self.tip.get_shard(shard)?;
        let locations = self
            .search_blocks(shard, |block| block.master_height >= min_master_height)?
            ..tip.get_locations().end;
        let prefix = self.encode_prefix(index, account);
        let mut rows = self.list_rows::<T>(&prefix, locations, Order::OldestFirst);
        for row in (rows.by_ref()).take(MAX_RELATED_ENTRIES - trace.related_entries.len()) {
            let entry = self.read_entry(account, row?.0)?;
            trace.related_entries.extend(entry.map(|(entry, _)| entry));
        }
        trace.may_lack_related_entries |= rows.next().transpose()?.is_some()
            || (tip.gaps.last()).is_some_and(|gap| gap.last_height >= min_master_height);
        Ok(())
    }

    /// Where `account` executed the message `emission`, unless it has not or its shard is not indexed.
    /// Fails if a gap or `slot_budget` leaves that undecided.
    fn find_transfer(
        &mut self,
        account: &Address,
        emission: Emission,
        slot_budget: &mut usize,
    ) -> Result<Option<Location>> {
        let shard = self.get_shard(account);
        let Some(tip) = self.tip.shards.get(&shard) else {
            return Ok(None);
        };
        let first =
            self.search_blocks(shard, |block| block.master_height > emission.master_height)?;
        let mut locations = first..tip.get_locations().end;
        let mut found = self.search_slots(account, locations.clone(), emission, &mut {
            SLOTS_BEFORE_BISECTION
        })?;
        if found == SlotSearch::OverBudget {
            locations.start = self.skip_earlier_credits(account, locations.clone(), emission)?;
            found = self.search_slots(account, locations, emission, slot_budget)?;
        }
        let may_be_in_gap =
            (tip.gaps.last()).is_some_and(|gap| gap.last_height > emission.master_height);
        match found {
            SlotSearch::Found(location) => Ok(Some(location)),
            SlotSearch::Absent if !may_be_in_gap => Ok(None),
            SlotSearch::Absent => Err(IndexerError::new_request(
                Code::OutOfRange,
                format!("the message to {account} may have executed in unavailable blocks"),
            )),
            SlotSearch::OverBudget => Err(IndexerError::new_request(
                Code::ResourceExhausted,
                format!(
                    "the trace exceeds {MAX_SEARCHED_SLOTS} slots; read the statement of {account}"
                ),
            )),
        }
    }

    /// Searches the slots of `account` at `locations` in order.
    fn search_slots(
        &mut self,
        account: &Address,
        locations: Range<Location>,
        emission: Emission,
        slot_budget: &mut usize,
    ) -> Result<SlotSearch> {
        let shard = self.get_shard(account);
        for slot in self.list_slots(account, locations, Order::OldestFirst) {
            if *slot_budget == 0 {
                return Ok(SlotSearch::OverBudget);
            }
            *slot_budget -= 1;
            let (start, slot) = slot?;
            match self.search_slot(shard, start, slot.message_count, emission)? {
                Some((location, found)) if found == emission => {
                    return Ok(SlotSearch::Found(location));
                }
                Some(_) => break,
                None => {}
            }
        }
        Ok(SlotSearch::Absent)
    }

    /// Bisects the credit slots of `account` at `locations` for a start that is not after `emission`.
    fn skip_earlier_credits(
        &mut self,
        account: &Address,
        mut locations: Range<Location>,
        emission: Emission,
    ) -> Result<Location> {
        let shard = self.get_shard(account);
        let prefix = self.encode_prefix(AccountIndex::CreditSlots, account);
        while locations.start.next() < locations.end {
            let middle = Location(locations.start.0.midpoint(locations.end.0));
            let mut slots =
                self.list_rows::<SlotRow>(&prefix, middle..locations.end, Order::OldestFirst);
            if let Some((start, _)) = slots.next().transpose()?
                && let MessageBody::Transfer(transfer) = self.read_message(shard, start)?.1.body
                && transfer.emission <= emission
            {
                locations.start = start;
            } else {
                locations.end = middle;
            }
        }
        Ok(locations.start)
    }

    /// The first internal message from `emission` on, in the slot at `start`.
    fn search_slot(
        &mut self,
        shard: ShardId,
        start: Location,
        message_count: u32,
        emission: Emission,
    ) -> Result<Option<(Location, Emission)>> {
        let (mut range, mut found) = (start.0..start.0 + u64::from(message_count), None);
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            match self.read_message(shard, Location(middle))?.1.body {
                MessageBody::Transfer(transfer) if transfer.emission >= emission => {
                    (range.end, found) = (middle, Some((Location(middle), transfer.emission)));
                }
                MessageBody::Payment { .. } => range.end = middle,
                _ => range.start = middle + 1,
            }
        }
        Ok(found)
    }
}

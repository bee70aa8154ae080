//! Follows a payment through every credit, forward and bounce in the indexed shards.

use bytes::Bytes;
use rubicon_api::{
    Code, parse_field,
    proto::{PaymentTrace, PendingMessage},
};
use rubicon_ledger::{MAX_TRANSFERS, list_credits};
use rubicon_types::{Address, Hash, ShardId, SourceBlock};

use crate::{
    IndexerError,
    error::Result,
    evidence::StatusQuery,
    keys::Location,
    reader::{Order, Reader},
    rows::{Emission, MessageBody},
};

/// The most slots that one trace searches. A message waits for one slot per block of its account's backlog.
const MAX_SEARCHED_SLOTS: usize = 16_384;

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
            self.read_entry(&debit.payment.sender(), debit.location)?,
        );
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
            trace.entries.extend(self.read_entry(&account, location)?);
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

    /// Where `account` executed the message `emission`, if that is stored here.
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
        let slots = self.list_slots(account, first..tip.get_locations().end, Order::OldestFirst);
        for slot in slots.take(*slot_budget) {
            *slot_budget -= 1;
            let (start, slot) = slot?;
            if let Some((location, found)) =
                self.search_slot(shard, start, slot.message_count, emission)?
            {
                return Ok((found == emission).then_some(location));
            }
        }
        Ok(None)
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

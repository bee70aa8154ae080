//! An account's statement: every message that changed it, in execution order.

#![deny(
    clippy::wildcard_enum_match_arm,
    clippy::match_wildcard_for_single_variants
)]

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use rubicon_api::{
    Code,
    executed_entry::ExecutedTransfer,
    parse_field,
    proto::{GetStatementRequest, HistoryGap, LedgerEntry, StatementPage},
};
use rubicon_ledger::{ExecutedMessage, MAX_REFERENCE_BYTES, get_fee_pool};
use rubicon_types::{Address, ShardId};

use crate::{
    IndexerError,
    error::Result,
    keys::{AccountIndex, Location},
    reader::{Execution, Order, Reader},
    rows::MessageBody,
};

const DEFAULT_PAGE_LENGTH: u32 = 100;
pub(crate) const MAX_PAGE_LENGTH: u32 = 1000;
/// A page ends early after this many messages and transfers, which bounds its cost and its size.
const MAX_PAGE_ITEMS: usize = 10_000;

fn describe_invalid(message: String) -> IndexerError {
    IndexerError::new_request(Code::InvalidArgument, message)
}

fn check_filters(request: &GetStatementRequest) -> Result<()> {
    let length = request.reference.len();
    if length > MAX_REFERENCE_BYTES {
        return Err(describe_invalid(format!(
            "reference has {length} bytes; the limit is {MAX_REFERENCE_BYTES}"
        )));
    }
    match request.from_time_ms.zip(request.to_time_ms) {
        Some((from, to)) if from >= to => Err(describe_invalid(format!(
            "from_time_ms is {from}; expected less than to_time_ms {to}"
        ))),
        _ => Ok(()),
    }
}

impl Reader<'_> {
    pub fn read_statement(
        &mut self,
        request: &GetStatementRequest,
        now_ms: u64,
        cursor_time_ms: u64,
    ) -> Result<StatementPage> {
        check_filters(request)?;
        if self.database.lacks_references && !request.reference.is_empty() {
            let message = crate::references::MISSING_REFERENCES_MESSAGE.to_owned();
            return Err(IndexerError::new_request(Code::Unavailable, message));
        }
        let account = Address(parse_field("address", &request.address)?);
        let shard = self.get_shard(&account);
        let tip = self.tip.get_shard(shard)?;
        let gaps = (tip.gaps.iter())
            .filter(|gap| gap.overlaps_times(request.from_time_ms, request.to_time_ms))
            .map(|gap| HistoryGap {
                first_master_height: gap.first_height,
                last_master_height: gap.last_height,
            });
        let mut page = StatementPage {
            next_cursor: request.cursor.clone(),
            height: tip.height,
            chain_time_ms: tip.chain_time_ms,
            is_lagging: self.tip.check_lag(now_ms).is_err(),
            gaps: gaps.collect(),
            ..StatementPage::default()
        };
        self.check_cursor_reached(shard, &request.cursor, cursor_time_ms, page.is_lagging)?;
        let limit = match request.limit {
            0 => DEFAULT_PAGE_LENGTH,
            limit => limit.min(MAX_PAGE_LENGTH),
        };
        let order = if request.newest_first {
            Order::NewestFirst
        } else {
            Order::OldestFirst
        };
        let range = self.select_locations(shard, request)?;
        if !request.reference.is_empty() {
            page.gaps
                .extend(self.find_reference_gap(&account, range.clone())?);
            page.gaps
                .sort_unstable_by_key(|gap| gap.first_master_height);
        }
        let (mut changes, mut item_count, mut last_location) = (Vec::new(), 0, None);
        for location in self.list_locations(&account, &request.reference, range.clone(), order) {
            let location = location?;
            page.has_more = page.entries.len() == limit as usize || item_count >= MAX_PAGE_ITEMS;
            if page.has_more {
                break;
            }
            if let Some((entry, change)) = self.read_entry(&account, location)? {
                item_count += entry.transfers.len();
                page.entries.push(entry);
                changes.push((location, change));
            }
            last_location = Some(location);
            item_count += 1;
        }
        if let Some(location) = last_location {
            page.next_cursor = self.create_cursor(shard, location)?;
        }
        if changes.is_empty() && request.reference.is_empty() {
            let (start, time_ms) = match request.newest_first {
                true => (range.end, request.to_time_ms),
                false => (range.start, request.from_time_ms.or(request.to_time_ms)),
            };
            // A time selects the next stored block, which can be on the other side of a gap.
            if time_ms.is_none() || !tip.gaps.iter().any(|gap| gap.overlaps_times(time_ms, None)) {
                page.opening_balance = self.compute_balance_before(&account, start)?;
                page.closing_balance = page.opening_balance;
            }
        }
        self.add_balances(&account, request, &changes, &mut page)?;
        page.is_period_complete = page.covers_period(request.to_time_ms);
        Ok(page)
    }

    /// The locations beyond the cursor of `request` and within its times.
    fn select_locations(
        &mut self,
        shard: ShardId,
        request: &GetStatementRequest,
    ) -> Result<Range<Location>> {
        let tip = self.tip.get_shard(shard)?;
        let mut range = tip.get_locations();
        for (bound, time_ms) in [
            (&mut range.start, request.from_time_ms),
            (&mut range.end, request.to_time_ms),
        ] {
            if let Some(time_ms) = time_ms {
                *bound = self.search_blocks(shard, |block| block.chain_time_ms >= time_ms)?;
            }
        }
        match (
            self.resolve_cursor(shard, &request.cursor)?,
            request.newest_first,
        ) {
            (None, _) => {}
            (Some(cursor), false) => range.start = range.start.max(cursor.next()),
            (Some(cursor), true) if cursor.height() <= tip.height => {
                range.end = range.end.min(cursor)
            }
            // A cursor from another indexer, or from before a rebuild, would skip what lies in between.
            (Some(cursor), true) => {
                let message = format!(
                    "cursor is at height {}; shard {shard} is indexed up to {}",
                    cursor.height(),
                    tip.height
                );
                return Err(IndexerError::new_request(Code::Unavailable, message));
            }
        }
        Ok(range)
    }

    /// The messages of `account` in `range`; only those with `reference` unless that is empty.
    fn list_locations(
        &self,
        account: &Address,
        reference: &[u8],
        range: Range<Location>,
        order: Order,
    ) -> Box<dyn Iterator<Item = Result<Location>>> {
        if !reference.is_empty() {
            let prefix = self.encode_prefix(AccountIndex::Reference(reference), account);
            return Box::new(
                self.list_rows(&prefix, range, order)
                    .map_ok(|(location, ())| location),
            );
        }
        let slots = self.list_slots(
            account,
            Location::new(range.start.height(), 0)..range.end,
            order,
        );
        let locations = slots.map_ok(move |(start, slot)| {
            let end = start.0 + u64::from(slot.message_count);
            order.arrange((start.0.max(range.start.0)..end.min(range.end.0)).map(Location))
        });
        Box::new(locations.flatten_ok())
    }

    /// Sets the balances of `page` and of its entries, given the location and the change of each.
    fn add_balances(
        &mut self,
        account: &Address,
        request: &GetStatementRequest,
        changes: &[(Location, i128)],
        page: &mut StatementPage,
    ) -> Result<()> {
        let mut entries = Vec::from_iter(page.entries.iter_mut().zip(changes));
        if request.newest_first {
            entries.reverse();
        }
        for (index, (entry, &(location, change))) in entries.into_iter().enumerate() {
            // A search by reference skips the entries in between.
            let balance = match page
                .closing_balance
                .filter(|_| request.reference.is_empty())
            {
                None => self.compute_balance_before(account, location)?,
                known => known,
            };
            if index == 0 {
                page.opening_balance = balance;
            }
            entry.balance = balance.map(|balance| balance.wrapping_add(change as u64));
            page.closing_balance = entry.balance;
        }
        Ok(())
    }

    /// The entry for the message of `account` at `location`, and its change of the balance. `None` if it
    /// is a rejected payment or unverified.
    pub fn read_entry(
        &mut self,
        account: &Address,
        location: Location,
    ) -> Result<Option<(LedgerEntry, i128)>> {
        let shard = self.get_shard(account);
        let (block, message) = self.read_message(shard, location)?;
        let entry = match message.body {
            MessageBody::Transfer(transfer) => {
                let change = (transfer.to_message(shard, *account)).compute_balance_change();
                let details = self.read_payment_details(&transfer)?;
                let mut entry = LedgerEntry::from(ExecutedTransfer {
                    kind: transfer.kind.into(),
                    payment_id: details.payment_id,
                    sender: details.sender,
                    amount: transfer.amount,
                    emitted_amount: transfer.emitted.map_or(0, |(_, amount)| amount),
                    outcome: transfer.outcome,
                    lt: transfer.lt,
                    is_on_fee_pool: *account == get_fee_pool(shard),
                });
                entry.reference = details.reference.into();
                Some((entry, change))
            }
            MessageBody::Payment { .. } | MessageBody::Unverified => (self
                .read_execution(shard, location)?)
            .filter(|execution| execution.row.outcome.consumes_sequence())
            .map(|Execution { row, payment, .. }| {
                let executed = ExecutedMessage::Payment {
                    payment: &payment,
                    outcome: row.outcome,
                    fee: row.charge.fee,
                };
                let entry =
                    LedgerEntry::from_payment(&payment, row.outcome, row.charge.fee, row.lt);
                (entry, executed.compute_balance_change())
            }),
        };
        let id = self.create_entry_id(shard, location)?;
        let add_location = |entry| LedgerEntry {
            id,
            account: Bytes::copy_from_slice(&account.0),
            shard: shard.0.into(),
            height: block.id.height,
            master_height: block.id.master_height,
            chain_time_ms: block.chain_time_ms,
            ..entry
        };
        Ok(entry.map(|(entry, change)| (add_location(entry), change)))
    }
}

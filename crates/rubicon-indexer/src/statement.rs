//! An account's statement: every message that changed it, in execution order.

use std::ops::RangeInclusive;

use bytes::Bytes;
use rubicon_client::{
    ClientError, Code, parse_field,
    proto::{EntryKind, GetStatementRequest, HistoryGap, LedgerEntry, StatementPage},
};
use rubicon_payments::Payments;
use rubicon_types::{Address, Outcome, SignedPayment, TransferKind};

use crate::{
    error::Result,
    reader::{ExecutedMessage, Reader, Source, describe_unreachable},
    schema::{BlockRow, Location, MAX_HEIGHT, MAX_ORDINAL, SlotRow, encode_slot_key},
};

const DEFAULT_PAGE_LENGTH: u32 = 100;
pub(crate) const MAX_PAGE_LENGTH: u32 = 1000;
/// A page ends early after this many messages, most of which were then rejected payments.
const MAX_SCANNED_MESSAGES: usize = 10_000;

type Slots = Box<dyn Iterator<Item = Result<(Location, SlotRow)>>>;

/// A cursor is a location, so it stays valid on another indexer and after a rebuild.
fn parse_cursor(cursor: &[u8]) -> Result<Option<Location>, ClientError> {
    let describe = |_| {
        ClientError::new(
            Code::InvalidArgument,
            format!("cursor has {} bytes; expected 0 or 8", cursor.len()),
        )
    };
    let parse = || {
        Ok(Location(u64::from_be_bytes(
            cursor.try_into().map_err(describe)?,
        )))
    };
    (!cursor.is_empty()).then(parse).transpose()
}

impl Reader<'_> {
    /// The slots of `account` that start in `locations`, and rarely those of another account.
    pub fn list_slots(
        &self,
        account: &Address,
        locations: RangeInclusive<Location>,
    ) -> impl DoubleEndedIterator<Item = Result<(Location, SlotRow)>> + use<> {
        let encode_key =
            |location: &Location| encode_slot_key(account, self.get_shard(account), *location);
        self.store
            .slots
            .range(encode_key(locations.start())..=encode_key(locations.end()))
            .map(|row| {
                let (key, value) = row.into_inner()?;
                Ok((Location::from_key(&key)?, SlotRow::decode(&value)?))
            })
    }

    /// The slots that can hold messages beyond `cursor`, in the page's direction.
    fn list_page_slots(
        &self,
        account: &Address,
        cursor: Option<Location>,
        is_newest_first: bool,
    ) -> Slots {
        let last = Location::new(
            self.get_tip_height(self.get_shard(account)).min(MAX_HEIGHT),
            MAX_ORDINAL,
        );
        match (cursor.map(|cursor| cursor.min(last)), is_newest_first) {
            (cursor, true) => Box::new(
                self.list_slots(account, Location::default()..=cursor.unwrap_or(last))
                    .rev(),
            ),
            (cursor, false) => Box::new(self.list_slots(
                account,
                Location::new(cursor.map_or(0, Location::height), 0)..=last,
            )),
        }
    }

    pub fn read_statement(&mut self, request: &GetStatementRequest) -> Result<StatementPage> {
        let (account, cursor) = (
            Address(parse_field("address", &request.address)?),
            parse_cursor(&request.cursor)?,
        );
        let limit = match request.limit {
            0 => DEFAULT_PAGE_LENGTH,
            limit => limit.min(MAX_PAGE_LENGTH),
        };
        let shard = self.get_shard(&account);
        let describe_gap = |&(first_master_height, last_master_height)| HistoryGap {
            first_master_height,
            last_master_height,
        };
        let mut page = StatementPage {
            next_cursor: request.cursor.clone(),
            height: self.get_tip_height(shard),
            gaps: self.tip.gaps.iter().map(describe_gap).collect(),
            ..StatementPage::default()
        };
        // A cursor from another indexer, or from before a rebuild, would skip what lies in between.
        if let Some(cursor) =
            cursor.filter(|cursor| request.newest_first && cursor.height() > page.height)
        {
            let message = format!(
                "cursor is at height {}; shard {shard} is indexed up to {}",
                cursor.height(),
                page.height
            );
            return Err(ClientError::new(Code::Unavailable, message).into());
        }
        let mut scanned_count = 0;
        for slot in self.list_page_slots(&account, cursor, request.newest_first) {
            let (start, slot) = slot?;
            let end = start.0 + u64::from(slot.length);
            let mut locations = match (cursor, request.newest_first) {
                (None, _) => start.0..end,
                (Some(cursor), true) => start.0..end.min(cursor.0),
                (Some(cursor), false) => start.0.max(cursor.0.saturating_add(1))..end,
            };
            while let Some(location) = if request.newest_first {
                locations.next_back()
            } else {
                locations.next()
            } {
                if page.entries.len() == limit as usize || scanned_count == MAX_SCANNED_MESSAGES {
                    page.has_more = true;
                    return Ok(page);
                }
                match self.read_entry(&account, Location(location)) {
                    Ok(entry) => page.entries.extend(entry),
                    // Version 0.2.0 kept no copy of a credit whose source fell into a gap later.
                    Err(error) if error.has_code(Code::OutOfRange) => {
                        let block = self.get_block(shard, Location(location).height())?;
                        add_gap(&mut page.gaps, block.master_height);
                    }
                    Err(error) if error.has_code(Code::Unavailable) && !page.entries.is_empty() => {
                        page.has_more = true;
                        return Ok(page);
                    }
                    Err(error) => return Err(error),
                }
                page.next_cursor = Bytes::copy_from_slice(&location.to_be_bytes());
                scanned_count += 1;
            }
        }
        Ok(page)
    }

    /// The entry for the message at `location`, unless it is a rejected payment or another account's.
    fn read_entry(&mut self, account: &Address, location: Location) -> Result<Option<LedgerEntry>> {
        let block = self.get_block(self.get_shard(account), location.height())?;
        let message = self.read_message(block.id(), location.ordinal())?;
        let is_rejected = matches!(message.source, Source::External { .. })
            && !Outcome::try_from(message.outcome)?.consumes_sequence();
        (message.account == *account && !is_rejected)
            .then(|| self.describe_message(&block, &message))
            .transpose()
    }

    pub fn describe_message(
        &mut self,
        block: &BlockRow,
        message: &ExecutedMessage,
    ) -> Result<LedgerEntry> {
        let outcome = Outcome::try_from(message.outcome)?;
        let mut entry = LedgerEntry {
            account: Bytes::copy_from_slice(&message.account.0),
            outcome: get_outcome_name(outcome),
            shard: block.header.shard.0.into(),
            height: block.header.height,
            master_height: block.master_height,
            logical_time: message.lt,
            chain_time_ms: block.header.chain_time_ms,
            ..LedgerEntry::default()
        };
        match &message.source {
            Source::External { payment, .. } => self.describe_payment(&mut entry, payment, outcome),
            Source::Internal {
                inbound, payment, ..
            } => {
                let transfer = &inbound.transfer;
                entry.set_kind(match (transfer.kind, transfer.hops) {
                    (TransferKind::Bounce, _) => EntryKind::Bounce,
                    (TransferKind::Credit, 0) => EntryKind::Credit,
                    (TransferKind::Credit, _) => EntryKind::Forward,
                });
                entry.payment_id = Bytes::copy_from_slice(&transfer.payment_id.0);
                entry.counterparty = Bytes::copy_from_slice(&transfer.sender.0);
                entry.amount = transfer.amount;
                entry.emitted_amount = message
                    .emitted
                    .first()
                    .map_or(0, |emission| emission.transfer.amount);
                let payment = match payment {
                    Some(payment) => Some(payment.clone()),
                    None => self
                        .find_debit(&transfer.payment_id)?
                        .map(|debit| debit.payment),
                };
                if payment.is_none() && block.master_height > self.tip.master_height {
                    let what = format!("the debit of payment {}", transfer.payment_id);
                    return Err(describe_unreachable(&what).into());
                }
                entry.reference = payment
                    .map(|payment| Bytes::copy_from_slice(payment.reference()))
                    .unwrap_or_default();
            }
        }
        Ok(entry)
    }

    /// A failed payment shows the amount that it asked for, and no fee.
    fn describe_payment(&self, entry: &mut LedgerEntry, payment: &SignedPayment, outcome: Outcome) {
        entry.set_kind(EntryKind::Debit);
        entry.payment_id = Bytes::copy_from_slice(&payment.id().0);
        entry.reference = Bytes::copy_from_slice(payment.reference());
        entry.amount = payment
            .recipients()
            .map(|recipient| recipient.amount)
            .fold(0, u64::saturating_add);
        let mut recipients = payment.recipients();
        if let (Some(only), None) = (recipients.next(), recipients.next()) {
            entry.counterparty = Bytes::copy_from_slice(&only.address.0);
        }
        if outcome == Outcome::Executed {
            entry.fee = Payments::new(&self.client.genesis().config)
                .compute_fee(payment)
                .unwrap_or_default();
        }
    }
}

/// Makes the ascending `gaps` cover `master_height`.
fn add_gap(gaps: &mut Vec<HistoryGap>, master_height: u64) {
    let index = gaps.partition_point(|gap| gap.last_master_height < master_height);
    if (gaps.get(index)).is_none_or(|gap| gap.first_master_height > master_height) {
        let gap = HistoryGap {
            first_master_height: master_height,
            last_master_height: master_height,
        };
        gaps.insert(index, gap);
    }
}

fn get_outcome_name(outcome: Outcome) -> String {
    let name = serde_json::to_value(outcome).ok();
    name.as_ref()
        .and_then(|name| name.as_str())
        .unwrap_or_default()
        .to_owned()
}

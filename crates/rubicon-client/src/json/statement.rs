//! Statements and traces in JSON.

use rubicon_types::Address;
use serde::Serialize;
use utoipa::ToSchema;

use super::{Amount, ResultJson, TransferJson, payment::format_reference};
use crate::proto::{FeedPage, LedgerEntry, PaymentTrace, StatementPage};

/// One message executed on one account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct EntryJson {
    /// Unique in the chain, and the same on every indexer.
    pub id: String,
    /// `debit`, `credit`, `forward`, `bounce`, `mint` or `burn`.
    pub kind: String,
    /// For a payment that ran on the account: what it does, such as `debit`, `capture` or `freeze`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub action: Option<String>,
    /// The payment that caused the message.
    pub payment_id: String,
    /// The account.
    #[schema(value_type = String)]
    pub account: Option<Address>,
    /// The source of a credit, or the only recipient of a debit.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub counterparty: Option<Address>,
    /// The amount sent or received.
    pub amount: Amount,
    /// The fee of a debit.
    pub fee: Amount,
    /// The part of `amount` that the message forwarded or bounced.
    pub emitted_amount: Amount,
    /// The signed change of the account's balance, as a decimal string.
    pub change: String,
    /// In a statement: the balance after this entry, if the indexer can derive it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub balance: Option<Amount>,
    /// The transfers of a debit that has more than one.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub transfers: Vec<TransferJson>,
    /// For `authorize`, `capture` and `void`: the hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold_id: Option<String>,
    /// For `authorize`: what it asks to reserve for `counterparty`. That stays in the balance, so `amount` is 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub held_amount: Option<Amount>,
    /// For an executed `authorize`: the last chain time of the hold. Its expiry has no entry.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold_expires_at_ms: Option<u64>,
    /// For a debit or refund that a granted key signed: the grant.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub grant_id: Option<String>,
    /// For `refund`: the payment that it names.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refunded_payment_id: Option<String>,
    /// The payment's reference, if it is text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The payment's reference, if it is not text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference_hex: Option<String>,
    /// `executed`, `credited`, `forwarded` or `bounced`; or the `reason` of a failed payment, such as `insufficient_funds`.
    pub outcome: String,
    /// The account's shard.
    pub shard: u32,
    /// The block of `shard` that executed the message.
    pub height: u64,
    /// The master block that made `height` final.
    pub master_height: u64,
    /// The message's logical time.
    pub logical_time: u64,
    /// The block's time, in Unix milliseconds.
    pub chain_time_ms: u64,
}

impl From<&LedgerEntry> for EntryJson {
    fn from(entry: &LedgerEntry) -> Self {
        let parse_address = |bytes: &[u8]| bytes.try_into().ok().map(Address);
        let (reference, reference_hex) = format_reference(&entry.reference);
        let kind = entry.kind().as_str_name().trim_start_matches("ENTRY_KIND_");
        let transfers = entry.transfers.iter().map(|transfer| TransferJson {
            to: parse_address(&transfer.recipient).unwrap_or_default(),
            amount: Amount(transfer.amount),
        });
        let format_id = |id: &[u8]| (!id.is_empty()).then(|| const_hex::encode(id));
        let hold_duration_ms = u64::from(entry.hold_duration_s) * 1000;
        Self {
            hold_id: format_id(&entry.hold_id),
            held_amount: (entry.held_amount > 0).then_some(Amount(entry.held_amount)),
            hold_expires_at_ms: (hold_duration_ms > 0 && entry.outcome == "executed")
                .then(|| entry.chain_time_ms.saturating_add(hold_duration_ms)),
            grant_id: format_id(&entry.grant_id),
            refunded_payment_id: format_id(&entry.refunded_payment_id),
            id: const_hex::encode(&entry.id),
            kind: kind.to_lowercase(),
            action: (!entry.action.is_empty()).then(|| entry.action.clone()),
            payment_id: const_hex::encode(&entry.payment_id),
            account: parse_address(&entry.account),
            counterparty: parse_address(&entry.counterparty),
            amount: Amount(entry.amount),
            fee: Amount(entry.fee),
            emitted_amount: Amount(entry.emitted_amount),
            change: entry.compute_change().to_string(),
            balance: entry.balance.map(Amount),
            transfers: transfers.collect(),
            reference,
            reference_hex,
            outcome: entry.outcome.clone(),
            shard: entry.shard,
            height: entry.height,
            master_height: entry.master_height,
            logical_time: entry.logical_time,
            chain_time_ms: entry.chain_time_ms,
        }
    }
}

/// One page of an account's statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct StatementJson {
    /// The entries, in the requested order.
    pub entries: Vec<EntryJson>,
    /// Resumes after the last entry.
    pub next_cursor: String,
    /// Whether more entries follow.
    pub has_more: bool,
    /// The height of the account's shard that the indexer has reached.
    pub height: u64,
    /// The chain time of `height`, in Unix milliseconds.
    pub chain_time_ms: u64,
    /// Whether the indexer is over 5 s behind the chain, is cut off from it, or has stopped answering.
    pub is_lagging: bool,
    /// The balance before the page's oldest entry; `null` if the indexer cannot derive it.
    pub opening_balance: Option<Amount>,
    /// The balance after the page's newest entry; `null` if the indexer cannot derive it.
    pub closing_balance: Option<Amount>,
    /// The first and last master height of each part of the chain that is outside the indexer's
    /// retention window, or that version 0.3.0 lost. Entries in them may be missing.
    pub gaps: Vec<[u64; 2]>,
    /// For a period with an end: whether the indexer has all of it. Until then, entries may be missing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub is_period_complete: Option<bool>,
}

impl StatementJson {
    /// Describes a page of the period that ends before `end_time_ms`.
    pub fn new(page: &StatementPage, end_time_ms: Option<u64>) -> Self {
        Self {
            is_period_complete: page.covers_period(end_time_ms),
            ..Self::from(page)
        }
    }
}

impl From<&StatementPage> for StatementJson {
    fn from(page: &StatementPage) -> Self {
        Self {
            entries: page.entries.iter().map(EntryJson::from).collect(),
            next_cursor: const_hex::encode(&page.next_cursor),
            has_more: page.has_more,
            height: page.height,
            chain_time_ms: page.chain_time_ms,
            is_lagging: page.is_lagging,
            is_period_complete: None,
            opening_balance: page.opening_balance.map(Amount),
            closing_balance: page.closing_balance.map(Amount),
            gaps: page
                .gaps
                .iter()
                .map(|gap| [gap.first_master_height, gap.last_master_height])
                .collect(),
        }
    }
}

/// One page of a feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct FeedPageJson {
    /// After a recovery: discard every earlier entry whose `master_height` is above this one. Those
    /// that the chain has kept are sent again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retract_above_master_height: Option<u64>,
    /// By master height, shard, height and execution order. They have no `balance`.
    pub entries: Vec<EntryJson>,
    /// Resumes after this page.
    pub next_cursor: String,
    /// Resumes before this page, and also retracts its entries if a recovery drops them.
    pub retry_cursor: String,
    /// Every entry with a lower `chain_time_ms` is in this page or an earlier one.
    pub complete_before_ms: u64,
}

impl From<&FeedPage> for FeedPageJson {
    fn from(page: &FeedPage) -> Self {
        Self {
            retract_above_master_height: page.retract_above_master_height,
            entries: page.entries.iter().map(EntryJson::from).collect(),
            next_cursor: const_hex::encode(&page.next_cursor),
            retry_cursor: const_hex::encode(&page.retry_cursor),
            complete_before_ms: page.complete_before_ms,
        }
    }
}

/// A payment and every message that it caused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct TraceJson {
    /// The payment's result.
    pub result: ResultJson,
    /// The messages, in logical-time order.
    pub entries: Vec<EntryJson>,
    /// Whether no message of the payment is still in flight.
    pub is_complete: bool,
    /// The debits of the refunds that name the payment and come from one of its recipients; for an
    /// authorization, its capture or void. At most 1,000.
    pub related_entries: Vec<EntryJson>,
    /// Whether `related_entries` may lack one: there are more than 1,000, or the indexer is lagging or
    /// lacks later blocks.
    pub may_lack_related_entries: bool,
}

impl From<&PaymentTrace> for TraceJson {
    fn from(trace: &PaymentTrace) -> Self {
        Self {
            result: (&trace.result.clone().unwrap_or_default()).into(),
            entries: trace.entries.iter().map(EntryJson::from).collect(),
            related_entries: trace.related_entries.iter().map(EntryJson::from).collect(),
            is_complete: trace.is_complete,
            may_lack_related_entries: trace.may_lack_related_entries,
        }
    }
}

//! Accounts and their history in JSON.

use rubicon_payments::Account;
use rubicon_types::Address;
use serde::Serialize;
use utoipa::ToSchema;

use super::{Amount, ForwardingJson, ResultJson, payment::format_reference};
use crate::proto::{GetAccountResponse, LedgerEntry, PaymentTrace, StatementPage};

/// An account in the final state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct AccountJson {
    /// The account.
    #[schema(value_type = String)]
    pub address: Address,
    /// Whether the account has ever been funded.
    pub exists: bool,
    /// `"0"` if the account does not exist.
    pub balance: Amount,
    /// The sequence number of the account's next payment.
    pub next_sequence: u64,
    /// Whether credits bounce.
    pub is_closed: bool,
    /// The account's forwarding rule.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forwarding: Option<ForwardingJson>,
    /// The account's shard.
    pub shard: u32,
    /// The final block of `shard` that was read.
    pub height: u64,
    /// The master block that made `height` final.
    pub master_height: u64,
}

impl AccountJson {
    /// Describes the account at `address`.
    pub fn new(address: Address, account: &GetAccountResponse) -> Self {
        let rule = Account::from_bytes(&account.account)
            .ok()
            .and_then(|state| state.forwarding());
        Self {
            address,
            exists: account.exists,
            balance: Amount(account.balance),
            next_sequence: account.next_sequence,
            is_closed: account.is_closed,
            forwarding: rule.map(|rule| ForwardingJson {
                to: rule.target,
                share_basis_points: rule.share_basis_points,
            }),
            shard: account.shard,
            height: account.height,
            master_height: account.master_height,
        }
    }
}

/// One message executed on one account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct EntryJson {
    /// `debit`, `credit`, `forward` or `bounce`.
    pub kind: String,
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
    /// The payment's reference, if it is text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The payment's reference, if it is not text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference_hex: Option<String>,
    /// `executed`, `insufficient_funds`, `credited`, `forwarded` or `bounced`.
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
        Self {
            kind: kind.to_lowercase(),
            payment_id: hex::encode(&entry.payment_id),
            account: parse_address(&entry.account),
            counterparty: parse_address(&entry.counterparty),
            amount: Amount(entry.amount),
            fee: Amount(entry.fee),
            emitted_amount: Amount(entry.emitted_amount),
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
    /// The first and last master height of each part of the chain that the indexer lacks.
    /// Entries in them are missing from every page.
    pub gaps: Vec<[u64; 2]>,
}

impl From<&StatementPage> for StatementJson {
    fn from(page: &StatementPage) -> Self {
        Self {
            entries: page.entries.iter().map(EntryJson::from).collect(),
            next_cursor: hex::encode(&page.next_cursor),
            has_more: page.has_more,
            height: page.height,
            gaps: page
                .gaps
                .iter()
                .map(|gap| [gap.first_master_height, gap.last_master_height])
                .collect(),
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
}

impl From<&PaymentTrace> for TraceJson {
    fn from(trace: &PaymentTrace) -> Self {
        Self {
            result: (&trace.result.clone().unwrap_or_default()).into(),
            entries: trace.entries.iter().map(EntryJson::from).collect(),
            is_complete: trace.is_complete,
        }
    }
}

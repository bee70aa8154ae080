//! Accounts in JSON.

use rubicon_ledger::Account;
use rubicon_types::Address;
use serde::Serialize;
use utoipa::ToSchema;

use super::{Amount, ForwardingJson, FreezeJson, GrantJson, HoldJson, KeySetJson, integer};
use crate::proto::GetAccountResponse;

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
    /// `balance` less the amounts of `holds`, and at least `"0"`. A frozen account cannot spend it.
    pub available: Amount,
    /// The sequence number of the account's next payment.
    pub next_sequence: u64,
    /// `next_sequence` as a string, if it is 2^53 or more.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_sequence_decimal: Option<Amount>,
    /// The sequence number of the account's next payment with `uses_key_sequence`.
    pub next_key_sequence: u64,
    /// The sequence number of the controllers' next order for the account.
    pub next_control_sequence: u64,
    /// Whether the account's debits are stopped.
    pub is_frozen: bool,
    /// The order that froze it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub freeze: Option<FreezeJson>,
    /// The holds that reserve money at `chain_time_ms`.
    pub holds: Vec<HoldJson>,
    /// The grants that are active at `chain_time_ms`.
    pub grants: Vec<GrantJson>,
    /// Whether credits bounce.
    pub is_closed: bool,
    /// The account's forwarding rule.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forwarding: Option<ForwardingJson>,
    /// The keys that control the account. Without them, its address is its only key.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_set: Option<KeySetJson>,
    /// The account's shard.
    pub shard: u32,
    /// The final block of `shard` that was read.
    pub height: u64,
    /// The master block that made `height` final.
    pub master_height: u64,
    /// The time of block `height`, in Unix milliseconds.
    pub chain_time_ms: u64,
}

impl AccountJson {
    /// Describes the account at `address`.
    pub fn new(address: Address, account: &GetAccountResponse) -> Self {
        let state = Account::from_bytes(&account.account).unwrap_or_default();
        let time_ms = account.chain_time_ms;
        Self {
            address,
            exists: account.exists,
            balance: Amount(account.balance),
            next_sequence: account.next_sequence,
            next_sequence_decimal: integer::to_decimal(account.next_sequence),
            next_key_sequence: state.next_key_sequence(),
            available: Amount(account.balance.saturating_sub(state.sum_holds(time_ms))),
            next_control_sequence: state.next_control_sequence(),
            is_frozen: state.is_frozen(),
            freeze: state.freeze().map(FreezeJson::from),
            holds: (state.list_holds(time_ms))
                .filter_map(|hold| HoldJson::new(&state, &hold))
                .collect(),
            grants: (state.list_grants(time_ms))
                .filter(|grant| grant.is_active)
                .map(GrantJson::from)
                .collect(),
            is_closed: account.is_closed,
            forwarding: state.forwarding().map(|rule| ForwardingJson {
                to: rule.target,
                share_basis_points: rule.share_basis_points,
            }),
            key_set: state.key_set().map(KeySetJson::from),
            shard: account.shard,
            height: account.height,
            master_height: account.master_height,
            chain_time_ms: account.chain_time_ms,
        }
    }
}

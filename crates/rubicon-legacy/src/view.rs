//! Converts between the frozen types and those of the live protocol.
//!
//! Some live types still decode the bytes of every version, because one index, proof or chain of
//! epochs holds several: headers, positions, traces, configurations, block summaries and finality
//! proofs. The others are converted here field by field, so a change to one fails to compile.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{self as live, decode, encode};

use crate::{Header, Limits, Result, Revision, Rules, Slice, proof::OutcomeLeaf};

/// Converts `value` to the type `T` that decodes the same bytes, in either direction.
pub fn convert<T: BorshDeserialize>(value: &impl BorshSerialize) -> Result<T> {
    decode(&encode(value))
}

/// The frozen form of `header`, if it has an old format.
pub fn to_old_header(header: &live::Header) -> Option<Header> {
    header.format.is_old().then(|| convert(header).ok())?
}

/// The rules of an old epoch's `config`, which has the values of the block's revision.
pub fn to_rules(config: &live::EpochConfig) -> Result<Rules> {
    Ok(Rules::new(&convert(config)?))
}

/// The messages of `slice` in the live encoding.
pub fn to_live_slice(slice: &Slice) -> Result<live::Slice> {
    live::Slice::decode(slice.as_bytes().clone())
}

/// Copies `$field`s from `$source` into a new value.
macro_rules! copy_fields {
    ($source:ident: $($field:ident)*) => {
        Self { $($field: $source.$field,)* }
    };
}

impl From<live::OutcomeLeaf> for OutcomeLeaf {
    fn from(leaf: live::OutcomeLeaf) -> Self {
        copy_fields!(leaf: id sender first_sequence next_sequence fee lt outcome)
    }
}

impl From<OutcomeLeaf> for live::OutcomeLeaf {
    fn from(leaf: OutcomeLeaf) -> Self {
        copy_fields!(leaf: id sender first_sequence next_sequence fee lt outcome)
    }
}

impl From<&Limits> for live::Limits {
    fn from(limits: &Limits) -> Self {
        copy_fields! {
            limits: max_block_work max_external_work max_external_bytes
            message_overhead_work account_quota_work max_account_work reserved_range_work
            max_open_ranges max_scanned_messages max_group_slots max_slot_work
        }
    }
}

impl From<&Revision> for live::Revision {
    fn from(revision: &Revision) -> Self {
        let (issuer, fee_account, currency) = revision.money.clone();
        Self {
            master_height: revision.master_height,
            fee: revision.fee,
            limits: (&revision.limits).into(),
            money: live::MoneyConfig {
                controllers: None,
                issuer: issuer.map(|(address, genesis_supply)| live::Issuer {
                    address,
                    genesis_supply,
                }),
                fee_account,
                currency: currency.map(|(code, decimals)| live::Currency { code, decimals }),
            },
            opening_rule: revision.opening_rule,
            time_ms: 0,
        }
    }
}

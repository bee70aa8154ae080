//! Converts between the frozen types and those of the live protocol.
//!
//! Some live types still decode the bytes of every version, because one index, proof or chain of
//! epochs holds several: headers, positions, traces, configurations, block summaries and finality
//! proofs. If a live format changes, only this module and its callers need to.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{decode, encode};

use crate::Result;

/// Converts `value` to the type `T` that decodes the same bytes, in either direction.
pub fn convert<T: BorshDeserialize>(value: &impl BorshSerialize) -> Result<T> {
    decode(&encode(value))
}

//! 64-bit numbers that a client chooses, and that JavaScript rounds from 2^53 on.
//!
//! Such a field `NAME` stays a number, and has the string `NAME_decimal` beside it when it is that large.

use rubicon_types::{DecodeError, exact_u64};
use serde::{Deserialize, Deserializer, de::Error};
use serde_json::Value;

use super::Amount;

/// The value of `NAME_decimal`.
pub(crate) fn to_decimal(value: u64) -> Option<Amount> {
    (value > exact_u64::MAX_SAFE_INTEGER).then_some(Amount(value))
}

/// Reads a number or a decimal string.
pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    match Value::deserialize(deserializer)? {
        // The highest values are rounded to 2^64.
        value if value.is_f64() && value == u64::MAX as f64 => Ok(u64::MAX),
        value => exact_u64::deserialize(value).map_err(D::Error::custom),
    }
}

/// The exact value of the field `name`. Fails if its forms differ by more than rounding.
pub(crate) fn select_exact(
    name: &str,
    number: u64,
    decimal: Option<Amount>,
) -> Result<u64, DecodeError> {
    let exact = decimal.map_or(number, |decimal| decimal.0);
    match exact as f64 == number as f64 {
        true => Ok(exact),
        false => Err(DecodeError(format!(
            "{name} is {number}, but {name}_decimal is {exact}"
        ))),
    }
}

/// Sets both forms of the field `name` from its exact value.
pub(crate) fn restore_pair(
    name: &str,
    number: &mut u64,
    decimal: &mut Option<Amount>,
) -> Result<(), DecodeError> {
    *number = select_exact(name, *number, *decimal)?;
    *decimal = to_decimal(*number);
    Ok(())
}

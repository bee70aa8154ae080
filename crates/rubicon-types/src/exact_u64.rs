//! A JSON form of `u64` that survives parsers with only floating-point numbers, for
//! `#[serde(with = "exact_u64")]`.

use std::fmt;

use serde::{Deserializer, Serializer, de};

/// The highest integer that JavaScript distinguishes from its neighbors.
pub const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

/// Writes a number up to [`MAX_SAFE_INTEGER`], and a decimal string above it.
pub fn serialize<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    match *value <= MAX_SAFE_INTEGER {
        true => serializer.serialize_u64(*value),
        false => serializer.collect_str(value),
    }
}

/// Reads a number or a decimal string.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    deserializer.deserialize_any(IntegerVisitor)
}

struct IntegerVisitor;

impl de::Visitor<'_> for IntegerVisitor {
    type Value = u64;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "an integer from 0 to {}, as a number or a decimal string",
            u64::MAX
        )
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<u64, E> {
        Ok(value)
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<u64, E> {
        u64::try_from(value).map_err(|_| E::invalid_value(de::Unexpected::Signed(value), &self))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<u64, E> {
        (text.parse()).map_err(|_| E::invalid_value(de::Unexpected::Str(text), &self))
    }
}

//! Protocol version 1.

/// The only epoch of protocol version 1.
pub const EPOCH: u32 = 0;

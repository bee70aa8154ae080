//! The rules that a payment must meet whatever the state. Clients, admission and the executor share them.

use rubicon_types::Address;

use crate::SignedPayment;

/// The highest sequence number of a payment with `allow_gaps`. A nanosecond clock reaches it in
/// the year 2262, and an account that jumps to it has 2^63 - 1 consecutive numbers left.
pub const MAX_GAP_SEQUENCE: u64 = (1 << 63) - 1;

/// The y coordinates of the eight points of small order, then the non-canonical forms of 0 and 1.
const SMALL_ORDER_COORDINATES: [[u8; 32]; 7] = [
    fill_coordinate(0, 0, 0),
    fill_coordinate(1, 0, 0),
    fill_coordinate(0xec, 0xff, 0x7f),
    *b"\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\
       \xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05",
    *b"\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\
       \x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a",
    fill_coordinate(0xed, 0xff, 0x7f),
    fill_coordinate(0xee, 0xff, 0x7f),
];

const fn fill_coordinate(first_byte: u8, middle_byte: u8, last_byte: u8) -> [u8; 32] {
    let mut bytes = [middle_byte; 32];
    (bytes[0], bytes[31]) = (first_byte, last_byte);
    bytes
}

/// A payment or an opening balance would put money at risk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RuleError {
    /// The jump could use up the sender's sequence numbers.
    #[error("sequence is {0}; with allow_gaps, expected at most {MAX_GAP_SEQUENCE}")]
    SequenceJump(u64),
    /// Anyone could take the money from this address.
    #[error("address {0} is a key of small order, so anyone can sign for it")]
    UnsafeAddress(Address),
}

/// Whether `address` is any encoding of a point of small order, for which anyone can sign.
#[inline]
pub fn has_small_order(address: &Address) -> bool {
    // The second byte rules out most addresses.
    SMALL_ORDER_COORDINATES.iter().any(|coordinate| {
        address.0[1] == coordinate[1]
            && address.0[..31] == coordinate[..31]
            && address.0[31] & 0x7f == coordinate[31]
    })
}

/// Fails if the address must not receive money.
#[inline]
pub fn check_recipient(address: &Address) -> Result<(), RuleError> {
    match has_small_order(address) {
        true => Err(RuleError::UnsafeAddress(*address)),
        false => Ok(()),
    }
}

impl SignedPayment {
    /// Fails if the executor would give the payment [`Outcome::Invalid`](crate::Outcome::Invalid).
    #[inline(always)]
    pub fn check_rules(&self) -> Result<(), RuleError> {
        if self.allow_gaps() && self.sequence() > MAX_GAP_SEQUENCE {
            return Err(RuleError::SequenceJump(self.sequence()));
        }
        self.encoded_action().check_addresses(check_recipient)
    }
}

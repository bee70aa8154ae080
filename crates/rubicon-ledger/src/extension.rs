//! The extensions of a payments account. Each value's encoding is its fields in Borsh.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Address, DecodeError, Extension, ExtensionEntry, Hash, PlainAccount};

use crate::{
    Freeze, GrantScope, GrantUsage, Hold, KeySet, MAX_GRANTS, MAX_HOLDS, MAX_KEYS,
    control::ControlCounter, counter::KeyCounter, hold::CaptureKeys,
    record_slots::SPARE_SLOT_COUNT,
};

/// Assigns the tags, and derives the check of an entry and the bound on an account's size.
macro_rules! define_extensions {
    ($($tag:literal => $type:ty, $decode:ident, $max_count:expr, $max_bytes:expr;)*) => {
        $(impl Extension for $type {
            const TAG: u8 = $tag;
        })*

        /// See [`AccountParts::check_extension`](rubicon_types::AccountParts::check_extension).
        #[deny(unreachable_patterns, reason = "tags must be distinct")]
        pub(crate) fn check_extension(entry: ExtensionEntry<'_>) -> Result<(), DecodeError> {
            match entry.tag {
                $($tag => entry.$decode::<$type>().map(drop),)*
                _ => Err(entry.describe_unknown_tag()),
            }
        }

        /// The length of the longest encoding of an account.
        pub const MAX_ACCOUNT_BYTES: usize = PlainAccount::count_encoded_bytes(
            0 $(+ $max_count * (ExtensionEntry::FRAMING_BYTES + $max_bytes))*
        );
    };
}

// The tag, the type, its decoder, the most values in one account, and the most bytes of one.
define_extensions! {
    1 => Closed, decode_only_value, 1, 0;
    2 => ForwardingRule, decode_only_value, 1, 34;
    3 => Digest, decode_only_value, 1, 32;
    4 => Issuance, decode_only_value, 1, 32;
    5 => KeySet, decode_only_value, 1, 5 + 32 * MAX_KEYS;
    6 => KeyCounter, decode_only_value, 1, 16;
    7 => Freeze, decode_only_value, 1, Freeze::MAX_BYTES;
    8 => ControlCounter, decode_only_value, 1, 8;
    9 => Hold, decode_value, MAX_HOLDS + SPARE_SLOT_COUNT, Hold::ENCODED_BYTES;
    10 => CaptureKeys, decode_value, MAX_HOLDS + SPARE_SLOT_COUNT, 5 + 32 * MAX_KEYS;
    11 => GrantScope, decode_value, MAX_GRANTS + SPARE_SLOT_COUNT, GrantScope::MAX_BYTES;
    12 => GrantUsage, decode_value, MAX_GRANTS + SPARE_SLOT_COUNT, GrantUsage::ENCODED_BYTES;
}

/// Credits to the account bounce.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Closed;

/// The result of the last message's execution rounds.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Digest(pub Hash);

/// Sends a share of each credit on to another account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForwardingRule {
    /// The account that receives the share.
    pub target: Address,
    /// The share, from 1 to 10,000.
    pub share_basis_points: u16,
}

/// The money that an account has put into circulation and taken out of it. Only the issuer and the
/// [fee pools](crate::get_fee_pool) have any: a pool mints the fees that it pays out, and burns those
/// that bounce.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Issuance {
    /// The sum of all mints.
    pub minted: u128,
    /// The sum of all burns.
    pub burned: u128,
}

impl Issuance {
    /// The supply of a chain whose issuer has these totals, or `None` if it exceeds 64 bits.
    pub fn compute_supply(&self, genesis_supply: u64) -> Option<u64> {
        let created = self.minted.checked_add(genesis_supply.into())?;
        created.checked_sub(self.burned)?.try_into().ok()
    }
}

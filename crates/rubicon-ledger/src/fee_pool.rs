//! Each shard's fee pool: the account through which the shard's fees reach the fee account.
//!
//! A fee only raises a total in the header. The pool pays out the increase when someone sends it a
//! credit, so the fee account receives one message per shard and collection, not one per payment.

use rubicon_types::{Address, ShardId};

const LABEL: &[u8; 16] = b"rubicon/fee-pool";

/// The address of the fee pool of `shard`. Nobody knows a secret key for it.
#[inline]
pub fn get_fee_pool(shard: ShardId) -> Address {
    let mut bytes = [0; 32];
    bytes[0] = shard.0;
    bytes[4..][..LABEL.len()].copy_from_slice(LABEL);
    Address(bytes)
}

/// Whether `address` is the fee pool of `shard`. One word of the label rules out other addresses cheaply.
#[inline]
pub(crate) fn is_fee_pool(address: &Address, shard: ShardId) -> bool {
    address.0[8..16] == LABEL[4..12] && *address == get_fee_pool(shard)
}

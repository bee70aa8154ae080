//! Finds addresses for which no signature can verify. A client checks them before it signs, and
//! the chain opens no account for one.

use rubicon_types::{Address, ShardId};

use crate::{Action, fee_pool::is_fee_pool};

/// An address encodes no point of the curve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("address {0} is no public key, so nobody could ever sign for it")]
pub struct InvalidPublicKey(pub Address);

pub(crate) fn is_curve_point(address: &Address) -> bool {
    rubicon_crypto::is_curve_point(&address.0)
}

/// Fails unless `address` is a public key or a fee pool.
pub fn check_public_key(address: &Address) -> Result<(), InvalidPublicKey> {
    let is_valid = is_fee_pool(address, ShardId(address.0[0])) || is_curve_point(address);
    is_valid.then_some(()).ok_or(InvalidPublicKey(*address))
}

impl Action {
    /// Applies [`check_public_key`] to each address that would receive or control money.
    pub fn check_public_keys(&self) -> Result<(), InvalidPublicKey> {
        self.check_addresses(check_public_key)
    }
}

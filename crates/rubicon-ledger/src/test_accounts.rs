//! The funded accounts of test chains. Anyone who knows the seed can spend from them.
//!
//! Secret scalars and signing nonces are consecutive, so each public key or nonce commitment costs
//! one point addition instead of a scalar multiplication. The signatures are ordinary Ed25519 and
//! cost a verifier the same as any other, but two of them reveal the keys: never use this
//! construction for real funds. See `journal/load-generator.md`.

use std::ops::Range;

use curve25519_dalek::{EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT};
use sha2::{Digest, Sha512};

use rubicon_types::{Address, Hash, Signature};

use crate::PAYMENT_NAMESPACE;

/// The number of points that share one field inversion.
const BATCH_LENGTH: usize = 256;

/// Changes `address` until it is a point of the curve, so that a credit can open its account. It keeps
/// its shard and its absence bucket. Nobody has its key.
pub fn find_public_key(mut address: Address) -> Address {
    while !crate::public_keys::is_curve_point(&address) {
        address.0[16] = address.0[16].wrapping_add(1);
    }
    address
}

/// Derives the accounts of one seed. Account `index` has the secret scalar `base + index`.
#[derive(Clone, Debug)]
pub struct TestAccounts {
    base: Scalar,
}

impl TestAccounts {
    /// Selects the accounts of `seed`.
    pub fn new(seed: u64) -> Self {
        let hash = Hash::of_value("rubicon/test-accounts", &seed);
        Self {
            base: Scalar::from_bytes_mod_order(hash.0),
        }
    }

    /// Derives one address. For many, [`derive_addresses`](Self::derive_addresses) is far cheaper.
    pub fn derive_address(&self, index: u64) -> Address {
        Address(EdwardsPoint::mul_base(&self.get_scalar(index)).compress().0)
    }

    /// Derives the addresses of `indexes`, in order.
    pub fn derive_addresses(&self, indexes: Range<u64>) -> Vec<Address> {
        let count = indexes.end.saturating_sub(indexes.start) as usize;
        let mut points = ConsecutivePoints::new(self.get_scalar(indexes.start));
        (0..count).map(|_| Address(points.take_next().1)).collect()
    }

    /// Prepares to derive any of the first `account_count` addresses as cheaply as consecutive ones.
    pub fn create_address_table(&self, account_count: u32) -> AddressTable {
        let list_points = |first: EdwardsPoint, step: EdwardsPoint, count: u32| {
            let points = std::iter::successors(Some(first), |point| Some(point + step));
            Vec::from_iter(points.take(count as usize))
        };
        let row_length = account_count.isqrt() + 1;
        let row_step = EdwardsPoint::mul_base(&Scalar::from(row_length));
        AddressTable {
            rows: list_points(EdwardsPoint::mul_base(&self.base), row_step, row_length),
            columns: list_points(EdwardsPoint::default(), ED25519_BASEPOINT_POINT, row_length),
        }
    }

    /// Creates a signer for all of these accounts. Each `stream` has its own nonces.
    pub fn create_signer(&self, stream: u64) -> TestSigner {
        let hash = Hash::of_value("rubicon/test-nonces", &(self.base.to_bytes(), stream));
        let nonces = ConsecutivePoints::new(Scalar::from_bytes_mod_order(hash.0));
        TestSigner {
            accounts: self.clone(),
            nonces,
        }
    }

    fn get_scalar(&self, index: u64) -> Scalar {
        self.base + Scalar::from(index)
    }
}

/// Derives the address of any index as the sum of two points. It takes 10 MB for a billion accounts.
#[derive(Debug)]
pub struct AddressTable {
    /// The public key of the first account of each row.
    rows: Vec<EdwardsPoint>,
    /// The multiples of the base point within a row.
    columns: Vec<EdwardsPoint>,
}

impl AddressTable {
    /// The number of addresses that share one field inversion.
    pub const BATCH_LENGTH: usize = 64;

    /// Derives the addresses of `indexes`, in order.
    ///
    /// # Panics
    ///
    /// May panic if an index is not below the table's `account_count`.
    pub fn derive_addresses(&self, indexes: &[u32]) -> Vec<Address> {
        let mut addresses = Vec::with_capacity(indexes.len());
        for batch in indexes.chunks(Self::BATCH_LENGTH) {
            let mut points = [EdwardsPoint::default(); Self::BATCH_LENGTH];
            for (point, index) in points.iter_mut().zip(batch) {
                let (index, row_length) = (*index as usize, self.columns.len());
                *point = self.rows[index / row_length] + self.columns[index % row_length];
            }
            let compressed = EdwardsPoint::compress_batch(&points);
            addresses.extend(
                compressed[..batch.len()]
                    .iter()
                    .map(|point| Address(point.0)),
            );
        }
        addresses
    }
}

/// Signs payments of [`TestAccounts`].
#[derive(Debug)]
pub struct TestSigner {
    accounts: TestAccounts,
    nonces: ConsecutivePoints,
}

impl TestSigner {
    /// Signs `payment_id` with the key of account `index`. The signature is valid only if `address`
    /// is that account's.
    pub fn sign_payment(&mut self, index: u64, address: &Address, payment_id: &Hash) -> Signature {
        let (nonce, commitment) = self.nonces.take_next();
        let digest = Sha512::new()
            .chain_update(commitment)
            .chain_update(address.0)
            .chain_update([PAYMENT_NAMESPACE.len() as u8])
            .chain_update(PAYMENT_NAMESPACE)
            .chain_update(payment_id.0)
            .finalize();
        let challenge = Scalar::from_bytes_mod_order_wide(&digest.into());
        let response = nonce + challenge * self.accounts.get_scalar(index);
        let mut signature = [0; 64];
        signature[..32].copy_from_slice(&commitment);
        signature[32..].copy_from_slice(response.as_bytes());
        Signature(signature)
    }
}

/// Consecutive scalars with their compressed multiples of the base point.
#[derive(Debug)]
struct ConsecutivePoints {
    next_scalar: Scalar,
    /// The compressed points from `next_scalar` on, last first.
    batch: Vec<[u8; 32]>,
    point_after_batch: EdwardsPoint,
}

impl ConsecutivePoints {
    fn new(first_scalar: Scalar) -> Self {
        let point_after_batch = EdwardsPoint::mul_base(&first_scalar);
        Self {
            next_scalar: first_scalar,
            batch: Vec::new(),
            point_after_batch,
        }
    }

    fn take_next(&mut self) -> (Scalar, [u8; 32]) {
        if self.batch.is_empty() {
            let points: [EdwardsPoint; BATCH_LENGTH] = std::array::from_fn(|_| {
                let point = self.point_after_batch;
                self.point_after_batch += ED25519_BASEPOINT_POINT;
                point
            });
            let compressed = EdwardsPoint::compress_batch(&points);
            self.batch
                .extend(compressed.iter().rev().map(|point| point.0));
        }
        let scalar = self.next_scalar;
        self.next_scalar += Scalar::ONE;
        (scalar, self.batch.pop().expect("the batch was refilled"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rubicon_types::PublicKey;

    #[test]
    fn table_derives_the_address_of_any_index() {
        let accounts = TestAccounts::new(1);
        for account_count in [1, 99, 100, 101, u32::MAX] {
            let indexes = Vec::from_iter((0..account_count).rev().take(101).chain([0]));
            let expected = indexes
                .iter()
                .map(|index| accounts.derive_address((*index).into()));
            let table = accounts.create_address_table(account_count);
            assert_eq!(table.derive_addresses(&indexes), Vec::from_iter(expected));
        }
    }

    #[test]
    fn signatures_verify_only_under_the_signing_account() {
        let accounts = TestAccounts::new(1);
        let mut signer = accounts.create_signer(0);
        for (index, address) in (5..).zip(accounts.derive_addresses(5..305)) {
            assert_eq!(address, accounts.derive_address(index));
            let id = Hash::of(&index.to_le_bytes());
            for (key_index, expected) in [(index, true), (index + 1, false)] {
                let signature = signer.sign_payment(key_index, &address, &id);
                assert_eq!(
                    PublicKey(address.0).verify(PAYMENT_NAMESPACE, &id.0, &signature),
                    expected
                );
            }
        }
    }
}

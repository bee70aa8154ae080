//! The funded accounts of test chains. Anyone who knows the seed can spend from them.
//!
//! Secret scalars and signing nonces are consecutive, so each public key or nonce commitment costs
//! one point addition instead of a scalar multiplication. The signatures are ordinary Ed25519 and
//! cost a verifier the same as any other, but two of them reveal the keys: never use this
//! construction for real funds. See `journal/decisions/testing/load-generator.md`.

use std::ops::Range;

use curve25519_dalek::{EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT};
use sha2::{Digest, Sha512};

use rubicon_crypto::{AffinePoint, Kernel};
use rubicon_types::{Address, Hash, ShardId, Signature};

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

    /// Prepares to derive any of the first `account_count` addresses. That is the cheapest way for many.
    pub fn create_address_table(&self, account_count: u32) -> AddressTable {
        AddressTable::new(&self.base, account_count, Kernel::get_default())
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

/// Derives the address of any index as the sum of two points. It takes 4 MB for a billion accounts.
#[derive(Debug)]
pub struct AddressTable {
    /// The accounts per row, which is a power of two, and at least the number of rows.
    row_length: u32,
    /// The public key of the first account of each row, then the multiples of the base point within a row.
    points: TablePoints,
}

#[derive(Debug)]
enum TablePoints {
    Vector(&'static Kernel, Vec<AffinePoint>),
    /// For a processor without a [`Kernel`]. It is over ten times slower.
    Portable(Vec<EdwardsPoint>),
}

impl AddressTable {
    /// With fewer addresses per call, their shared field inversion is most of the cost.
    pub const BATCH_LENGTH: usize = 64;
    /// The sums whose intermediate values fit the second-level cache.
    const VECTOR_BATCH_LENGTH: usize = 1024;

    fn new(base: &Scalar, account_count: u32, kernel: Option<&'static Kernel>) -> Self {
        let row_length = (account_count.saturating_sub(1).isqrt() + 1).next_power_of_two();
        let list_points = |first: EdwardsPoint, step: EdwardsPoint| {
            std::iter::successors(Some(first), move |point| Some(point + step))
                .take(row_length as usize)
        };
        let row_step = EdwardsPoint::mul_base(&Scalar::from(row_length));
        let rows = list_points(EdwardsPoint::mul_base(base), row_step);
        let columns = list_points(EdwardsPoint::default(), ED25519_BASEPOINT_POINT);
        let points = Vec::from_iter(rows.chain(columns));
        let points = match kernel {
            Some(kernel) => {
                TablePoints::Vector(kernel, kernel.decode_points(&encode_points(&points)))
            }
            None => TablePoints::Portable(points),
        };
        Self { row_length, points }
    }

    /// Derives the addresses of `indexes`, in order. Each must be below the table's `account_count`.
    pub fn derive_addresses(&self, indexes: &[u32]) -> Vec<Address> {
        let batches = indexes.chunks(Self::VECTOR_BATCH_LENGTH);
        let mut addresses = Vec::with_capacity(indexes.len());
        for batch in batches {
            let sums = self.add_points(batch.iter().copied(), Kernel::add_points);
            addresses.extend(sums.into_iter().map(Address));
        }
        addresses
    }

    /// Returns the shard of each of `indexes`, in order, which is cheaper than its address.
    pub fn derive_shards(&self, indexes: Range<u32>, shard_count: u8) -> Vec<ShardId> {
        let mut shards = Vec::with_capacity(indexes.len());
        for start in indexes.clone().step_by(Self::VECTOR_BATCH_LENGTH) {
            let batch = (start..indexes.end).take(Self::VECTOR_BATCH_LENGTH);
            let sums = self.add_points(batch, Kernel::add_points_without_sign);
            shards.extend(sums.into_iter().map(|sum| Address(sum).shard(shard_count)));
        }
        shards
    }

    fn add_points(
        &self,
        indexes: impl Iterator<Item = u32>,
        add_pairs: impl Fn(&Kernel, &[[&AffinePoint; 2]]) -> Vec<[u8; 32]>,
    ) -> Vec<[u8; 32]> {
        let (row_length, shift) = (self.row_length, self.row_length.ilog2());
        let pairs = indexes.map(|index| {
            let column = index & (row_length - 1);
            ((index >> shift) as usize, (row_length + column) as usize)
        });
        match &self.points {
            TablePoints::Vector(kernel, points) => {
                let pairs = pairs.map(|(row, column)| [&points[row], &points[column]]);
                add_pairs(kernel, &Vec::from_iter(pairs))
            }
            TablePoints::Portable(points) => {
                let sums = pairs.map(|(row, column)| points[row] + points[column]);
                encode_points(&Vec::from_iter(sums))
            }
        }
    }
}

fn encode_points(points: &[EdwardsPoint]) -> Vec<[u8; 32]> {
    let encodings = EdwardsPoint::compress_batch_alloc(points);
    encodings.into_iter().map(|point| point.0).collect()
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
        for account_count in [1, 63, 64, 65, 2100, u32::MAX] {
            let indexes = account_count.saturating_sub(2100)..account_count;
            let expected = accounts.derive_addresses(indexes.start.into()..indexes.end.into());
            let expected_shards = Vec::from_iter(expected.iter().map(|address| address.shard(7)));
            for kernel in [None, Kernel::get_default()] {
                let table = AddressTable::new(&accounts.base, account_count, kernel);
                assert_eq!(
                    table.derive_addresses(&Vec::from_iter(indexes.clone())),
                    expected
                );
                assert_eq!(table.derive_addresses(&[0]), [accounts.derive_address(0)]);
                assert_eq!(table.derive_shards(indexes.clone(), 7), expected_shards);
            }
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

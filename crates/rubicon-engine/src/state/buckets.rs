//! A shard's addresses by bucket, for [`absence`](rubicon_types::absence) proofs.

use std::sync::{Arc, LazyLock};

use rubicon_types::{
    AbsenceProof, Address, Hash,
    absence::{BUCKET_COUNT, extend_bucket, get_bucket_index},
    merkle::Tree,
};

use super::pages::PagedArray;

/// Ends the list of a bucket's accounts.
const NO_INDEX: u32 = u32::MAX;

/// The buckets after one block. Blocks that create no account share it.
#[derive(Debug)]
pub(super) struct BucketTable {
    pub tree: Tree,
    /// The index of each bucket's newest account.
    last_indexes: Vec<u32>,
    /// The number of accounts in the buckets. During a build, the newest may be missing.
    pub account_count: usize,
}

#[derive(Clone, Debug)]
pub(super) struct AddressBuckets {
    pub table: Arc<BucketTable>,
    /// For each account, the index of the previous account in its bucket.
    previous_indexes: PagedArray<u32>,
}

impl Default for AddressBuckets {
    fn default() -> Self {
        static EMPTY_TABLE: LazyLock<Arc<BucketTable>> = LazyLock::new(|| {
            Arc::new(BucketTable {
                tree: Tree::new(vec![Hash::ZERO; BUCKET_COUNT]),
                last_indexes: vec![NO_INDEX; BUCKET_COUNT],
                account_count: 0,
            })
        });
        Self {
            table: EMPTY_TABLE.clone(),
            previous_indexes: PagedArray::default(),
        }
    }
}

impl AddressBuckets {
    /// Adds the `addresses` of the next accounts in order of creation.
    pub fn add_addresses(&mut self, addresses: impl ExactSizeIterator<Item = Address>) {
        if addresses.len() == 0 {
            return;
        }
        let mut hashes = self.table.tree.leaves().to_vec();
        let mut last_indexes = self.table.last_indexes.clone();
        let first_index = self.previous_indexes.len();
        let add_address = |(offset, address): (usize, Address)| {
            let bucket = get_bucket_index(&address);
            hashes[bucket] = extend_bucket(hashes[bucket], &address);
            std::mem::replace(&mut last_indexes[bucket], (first_index + offset) as u32)
        };
        self.previous_indexes
            .extend(addresses.enumerate().map(add_address));
        self.table = Arc::new(BucketTable {
            tree: Tree::new(hashes),
            last_indexes,
            account_count: self.previous_indexes.len(),
        });
    }

    /// Returns to the earlier `table`.
    pub fn restore_table(&mut self, table: Arc<BucketTable>) {
        self.previous_indexes.resize(table.account_count);
        self.table = table;
    }

    /// Adds up to `max_count` addresses to `proof`, and returns whether it is then complete.
    pub fn extend_proof(
        &self,
        proof: &mut PartialAbsenceProof,
        max_count: usize,
        get_address: impl Fn(usize) -> Address,
    ) -> bool {
        for _ in 0..max_count {
            let index = proof.next_index as usize;
            let Some(&previous_index) = self.previous_indexes.get(index) else {
                break;
            };
            proof.reversed.addresses.push(get_address(index));
            proof.next_index = previous_index;
        }
        proof.next_index == NO_INDEX
    }
}

/// An absence proof that is built in steps, because clients can make a bucket as large as they like.
///
/// A final account keeps its index and its predecessor, so any later state can continue the proof.
#[derive(Debug)]
pub struct PartialAbsenceProof {
    /// Its addresses are the newest ones, newest first.
    reversed: AbsenceProof,
    next_index: u32,
}

impl PartialAbsenceProof {
    pub(super) fn new(table: &BucketTable, address: &Address) -> Self {
        let bucket = get_bucket_index(address);
        Self {
            reversed: AbsenceProof {
                addresses: Vec::new(),
                siblings: table.tree.prove_leaf(bucket),
            },
            next_index: table.last_indexes[bucket],
        }
    }

    /// The proof. It is invalid unless it has been extended until complete.
    pub fn finish(mut self) -> AbsenceProof {
        self.reversed.addresses.reverse();
        self.reversed
    }
}

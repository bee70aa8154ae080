//! A shard's addresses by bucket, for [`absence`](rubicon_types::absence) proofs.

use std::sync::{Arc, LazyLock};

use rubicon_types::{
    Address, Hash,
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

    /// The indexes of the accounts in `bucket` of the current or an earlier `table`, ascending.
    pub fn list_indexes(&self, table: &BucketTable, bucket: usize) -> Vec<usize> {
        let (mut indexes, mut index) = (Vec::new(), table.last_indexes[bucket]);
        while index != NO_INDEX {
            indexes.push(index as usize);
            index = self.previous_indexes[index as usize];
        }
        indexes.reverse();
        indexes
    }
}

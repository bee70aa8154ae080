//! Computes a state root from all accounts at once, without the engine's incremental structures.

use rubicon_types::{
    Address, Hash,
    absence::{compute_key, count_buckets, encode_entry, get_bucket_index},
    state_tree::{Column, LEAF_ACCOUNT_COUNT, combine_roots, compute_tree_root, hash_extensions},
};

/// What the state root has of one account.
#[derive(Clone, Debug, Default)]
pub(crate) struct StateEntry {
    pub address: Address,
    pub balance: u64,
    pub next_sequence: u64,
    pub extension_bytes: Vec<u8>,
}

/// Returns the root over `entries`, which are in order of creation.
pub(crate) fn compute_state_root(entries: &[StateEntry]) -> Hash {
    let compute_root = |column: Column, leaves: Vec<Hash>| {
        compute_tree_root(leaves, column.get_root_level(entries.len() as u64))
    };
    let account_leaves = entries.chunks(LEAF_ACCOUNT_COUNT).map(hash_accounts);
    let address_leaves = entries.iter().map(|entry| Hash(entry.address.0));
    combine_roots(
        compute_root(Column::Accounts, account_leaves.collect()),
        compute_root(Column::Addresses, address_leaves.collect()),
        compute_root(Column::Index, hash_buckets(entries)),
    )
}

fn hash_accounts(entries: &[StateEntry]) -> Hash {
    let numbers = (entries.iter()).flat_map(|entry| [entry.balance, entry.next_sequence]);
    let mut input = Vec::from_iter(numbers.flat_map(u64::to_le_bytes));
    input.resize(16 * LEAF_ACCOUNT_COUNT, 0);
    if entries
        .iter()
        .any(|entry| !entry.extension_bytes.is_empty())
    {
        input.extend((entries.iter()).flat_map(|entry| hash_extensions(&entry.extension_bytes).0));
        input.resize((16 + 32) * LEAF_ACCOUNT_COUNT, 0);
    }
    Hash::of(&input)
}

fn hash_buckets(entries: &[StateEntry]) -> Vec<Hash> {
    let bucket_count = count_buckets(entries.len());
    let mut buckets = vec![Vec::new(); bucket_count];
    for (index, entry) in (0u32..).zip(entries) {
        let key = compute_key(&entry.address);
        buckets[get_bucket_index(key, bucket_count)].push((key, &entry.address, index));
    }
    let hash_bucket = |mut bucket: Vec<(u32, &Address, u32)>| {
        bucket.sort_unstable();
        let encodings = bucket
            .iter()
            .map(|&(key, _, index)| encode_entry(index, key));
        Hash::of(Vec::from_iter(encodings).as_flattened())
    };
    buckets.into_iter().map(hash_bucket).collect()
}

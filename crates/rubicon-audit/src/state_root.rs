//! Computes a state root from all accounts, chunk by chunk, without the engine's incremental structures.

use std::collections::BTreeMap;

use rubicon_types::{
    Hash,
    absence::{compute_key, count_buckets, encode_entry, get_bucket_index},
    state_tree::{
        BUCKET_ACCOUNT_COUNT, CHUNK_ACCOUNT_COUNT, Column, LEAF_ACCOUNT_COUNT, combine_roots,
        compute_tree_root, hash_extensions,
    },
};

use crate::account_table::{Account, AccountTable};

/// The buckets that one pass over the addresses collects. Their entries take about 32 MiB.
const PASS_BUCKET_COUNT: usize = if cfg!(test) { 1 << 11 } else { 1 << 16 };

/// Returns the root over `accounts`. `extensions` has the encoded ones by account index.
pub(crate) fn compute_state_root(
    accounts: &AccountTable,
    extensions: &BTreeMap<usize, Vec<u8>>,
) -> Hash {
    let (mut account_nodes, mut address_nodes) = (Vec::new(), Vec::new());
    for (number, (addresses, values)) in accounts.iter_chunks().enumerate() {
        let first_indexes = (number * CHUNK_ACCOUNT_COUNT..).step_by(LEAF_ACCOUNT_COUNT);
        let leaves = (values.chunks(LEAF_ACCOUNT_COUNT).zip(first_indexes))
            .map(|(values, first_index)| hash_accounts(values, first_index, extensions));
        account_nodes.push(compute_tree_root(
            leaves,
            Column::Accounts.get_chunk_level(),
        ));
        let leaves = addresses.iter().map(|address| Hash(address.0));
        address_nodes.push(compute_tree_root(
            leaves,
            Column::Addresses.get_chunk_level(),
        ));
    }
    let bucket_hashes = hash_buckets(accounts);
    let index_nodes = (bucket_hashes.chunks(CHUNK_ACCOUNT_COUNT / BUCKET_ACCOUNT_COUNT))
        .map(|leaves| compute_tree_root(leaves.iter().copied(), Column::Index.get_chunk_level()));
    let column = Column::Accounts;
    let level_count = column.get_root_level(accounts.len() as u64) - column.get_chunk_level();
    combine_roots(
        compute_tree_root(account_nodes, level_count),
        compute_tree_root(address_nodes, level_count),
        compute_tree_root(index_nodes, level_count),
    )
}

fn hash_accounts(
    accounts: &[Account],
    first_index: usize,
    extensions: &BTreeMap<usize, Vec<u8>>,
) -> Hash {
    let numbers = (accounts.iter()).flat_map(|account| [account.balance, account.next_sequence]);
    let mut input = Vec::from_iter(numbers.flat_map(u64::to_le_bytes));
    input.resize(16 * LEAF_ACCOUNT_COUNT, 0);
    let indexes = first_index..first_index + LEAF_ACCOUNT_COUNT;
    if (extensions.range(indexes.clone())).any(|(_, bytes)| !bytes.is_empty()) {
        let get_bytes = |index| extensions.get(&index).map_or(&[][..], Vec::as_slice);
        input.extend(indexes.flat_map(|index| hash_extensions(get_bytes(index)).0));
    }
    Hash::of(&input)
}

fn hash_buckets(accounts: &AccountTable) -> Vec<Hash> {
    let bucket_count = count_buckets(accounts.len());
    let mut hashes = Vec::with_capacity(bucket_count);
    for first_bucket in (0..bucket_count).step_by(PASS_BUCKET_COUNT) {
        let mut buckets = vec![Vec::new(); PASS_BUCKET_COUNT.min(bucket_count - first_bucket)];
        let addresses = accounts.iter_chunks().flat_map(|(addresses, _)| addresses);
        for (index, address) in (0u32..).zip(addresses) {
            let key = compute_key(&address);
            let offset = get_bucket_index(key, bucket_count).wrapping_sub(first_bucket);
            if let Some(bucket) = buckets.get_mut(offset) {
                bucket.push((key, index));
            }
        }
        hashes.extend(buckets.into_iter().map(|mut bucket| {
            bucket.sort_unstable();
            for entries in bucket.chunk_by_mut(|left, right| left.0 == right.0) {
                entries.sort_by_cached_key(|&(_, index)| accounts.read_address(index as usize));
            }
            let encodings = bucket.iter().map(|&(key, index)| encode_entry(index, key));
            Hash::of(Vec::from_iter(encodings).as_flattened())
        }));
    }
    hashes
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use rubicon_ledger::PaymentsState;
    use rubicon_types::{Address, ShardId};

    use super::*;

    /// So many accounts have addresses in the file, several passes, and about ten equal keys.
    #[test]
    fn large_table_finds_each_account_and_has_the_root_of_the_engine() {
        let mut random = StdRng::seed_from_u64(1);
        let balances =
            Vec::from_iter((0..300_001).map(|balance| (Address(random.random()), balance)));
        let mut table = AccountTable::default();
        for &(address, balance) in &balances {
            assert!(!table.contains(&address));
            table.get_or_create(address).balance = balance;
        }
        for (address, balance) in &balances {
            assert_eq!(table.get(address).unwrap().balance, *balance);
        }
        let accounts = (balances.iter())
            .map(|&(address, balance)| (address, rubicon_ledger::Account::new(balance)));
        let state = PaymentsState::from_genesis_accounts(ShardId(0), accounts);
        assert_eq!(
            compute_state_root(&table, &BTreeMap::new()),
            state.final_header().state_root
        );
    }
}

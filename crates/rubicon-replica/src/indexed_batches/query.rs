//! A request for account indexes, in 9 bytes per address.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Address, Hash, ShardId, absence::compute_key};

use super::encoding::map_by_shard;

/// The response is a `Vec<Option<u32>>`, with the index of each of `accounts`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct IndexQuery {
    /// Anyone can choose addresses with one key, but not with one fingerprint under this random value.
    salt: u64,
    /// The shard, index key and fingerprint of each address.
    accounts: Vec<(ShardId, u32, u32)>,
}

fn compute_fingerprints(salt: u64, addresses: &[Address]) -> impl Iterator<Item = u32> + use<> {
    let messages = Vec::from_iter(addresses.iter().map(|address| &address.0[..]));
    (Hash::of_many(&salt.to_le_bytes(), &messages).into_iter())
        .map(|hash| u32::from_le_bytes(hash.0.as_chunks().0[0]))
}

impl IndexQuery {
    pub fn new(salt: u64, shard_count: u8, addresses: &[Address]) -> Self {
        let accounts = (addresses.iter().zip(compute_fingerprints(salt, addresses))).map(
            |(address, fingerprint)| {
                (
                    address.shard(shard_count),
                    compute_key(address),
                    fingerprint,
                )
            },
        );
        Self {
            salt,
            accounts: accounts.collect(),
        }
    }

    /// `find_accounts` returns, for keys of one shard, the index and address of an account with each.
    pub fn compute_response(
        &self,
        shard_count: u8,
        find_accounts: impl FnMut(ShardId, &[u32]) -> Option<Vec<Option<(u32, Address)>>>,
    ) -> Option<Vec<Option<u32>>> {
        let get_key = |&(shard, key, _): &(ShardId, u32, u32)| {
            (shard.0 < shard_count).then_some((shard, key))
        };
        let keys: Vec<_> = self.accounts.iter().map(get_key).collect::<Option<_>>()?;
        let found = Vec::from_iter(map_by_shard(&keys, shard_count, find_accounts)?);
        let addresses = Vec::from_iter(found.iter().map(|account| account.unwrap_or_default().1));
        let matches = (compute_fingerprints(self.salt, &addresses).zip(&self.accounts))
            .map(|(fingerprint, account)| fingerprint == account.2);
        let select_index = |(account, is_match): (&Option<(u32, Address)>, bool)| {
            account.filter(|_| is_match).map(|(index, _)| index)
        };
        Some(found.iter().zip(matches).map(select_index).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_address_with_the_same_key_and_unknown_shard_give_no_index() {
        let addresses = [1, 2, 3].map(|byte| Address([byte; 32]));
        let query = IndexQuery::new(7, 4, &addresses);
        assert_eq!(rubicon_types::encode(&query).len(), 12 + 3 * 9);
        let find_accounts = |shard: ShardId, keys: &[u32]| {
            let position = addresses
                .iter()
                .position(|address| address.shard(4) == shard)?;
            assert_eq!(keys, [compute_key(&addresses[position])]);
            Some(vec![
                [Some((5, addresses[0])), Some((6, addresses[0])), None][position],
            ])
        };
        assert_eq!(
            query.compute_response(4, find_accounts),
            Some(vec![Some(5), None, None])
        );
        assert_eq!(query.compute_response(2, find_accounts), None);
    }
}

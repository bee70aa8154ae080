//! The extensions of the accounts that have any. A plain account takes no space here.

use std::{ops::Range, sync::Arc};

use rubicon_types::{
    Extensions, Hash,
    state_tree::{LEAF_ACCOUNT_COUNT, PLAIN_LEAF_BYTES, hash_extensions},
};

const GROUP_LENGTH: u32 = 256;

#[derive(Clone, Debug)]
pub(crate) struct ExtendedAccount {
    pub index: u32,
    pub extensions: Extensions,
    /// Kept, so that large extensions do not slow the other accounts of their leaf.
    pub hash: Hash,
}

/// Clones share the groups until one of them changes.
#[derive(Clone, Debug, Default)]
pub(crate) struct ExtensionTable {
    /// For each [`GROUP_LENGTH`] accounts, those with extensions, by ascending index.
    groups: Vec<Option<Arc<Vec<ExtendedAccount>>>>,
}

impl ExtensionTable {
    #[inline]
    fn get_group(&self, index: u32) -> Option<&[ExtendedAccount]> {
        Some(self.groups.get((index / GROUP_LENGTH) as usize)?.as_ref()?)
    }

    #[inline]
    pub fn get(&self, index: u32) -> &Extensions {
        let find_account = |group: &'_ [ExtendedAccount]| {
            (group.binary_search_by_key(&index, |account| account.index)).ok()
        };
        (self.get_group(index))
            .and_then(|group| Some(&group[find_account(group)?].extensions))
            .unwrap_or(Extensions::NONE)
    }

    /// Sets the extensions of the account at `index`, and returns its previous ones.
    #[inline]
    pub fn replace(&mut self, index: u32, extensions: &Extensions) -> Extensions {
        let previous = self.get(index).clone();
        if previous != *extensions {
            self.set(index, extensions);
        }
        previous
    }

    #[cold]
    fn set(&mut self, index: u32, extensions: &Extensions) {
        if !extensions.is_empty() {
            return self.insert(ExtendedAccount {
                index,
                extensions: extensions.clone(),
                hash: hash_extensions(extensions.as_bytes()),
            });
        }
        let slot = &mut self.groups[(index / GROUP_LENGTH) as usize];
        if let Some(group) = slot {
            Arc::make_mut(group).retain(|account| account.index != index);
        }
        slot.take_if(|group| group.is_empty());
    }

    /// Adds `account`, in place of any with its index.
    pub fn insert(&mut self, account: ExtendedAccount) {
        let group_index = (account.index / GROUP_LENGTH) as usize;
        (self.groups).resize(self.groups.len().max(group_index + 1), None);
        let group = Arc::make_mut(self.groups[group_index].get_or_insert_default());
        match group.binary_search_by_key(&account.index, |account| account.index) {
            Ok(position) => group[position] = account,
            Err(position) => group.insert(position, account),
        }
    }

    /// The accounts with extensions at `indexes`, ascending.
    pub fn list_accounts(&self, indexes: Range<u32>) -> impl Iterator<Item = &ExtendedAccount> {
        (indexes.start / GROUP_LENGTH..indexes.end.div_ceil(GROUP_LENGTH))
            .filter_map(|group_index| self.get_group(group_index * GROUP_LENGTH))
            .flatten()
            .filter(move |account| indexes.contains(&account.index))
    }

    /// The accounts with extensions in the leaf at `leaf_index`.
    #[inline]
    pub fn get_leaf_accounts(&self, leaf_index: u32) -> &[ExtendedAccount] {
        let get_leaf_index = |account: &ExtendedAccount| account.index / LEAF_ACCOUNT_COUNT as u32;
        (self.get_group(leaf_index * LEAF_ACCOUNT_COUNT as u32)).map_or(&[], |group| {
            &group[group.partition_point(|account| get_leaf_index(account) < leaf_index)
                ..group.partition_point(|account| get_leaf_index(account) <= leaf_index)]
        })
    }
}

/// The input of the leaf with `plain_parts`. `hashes` has the index and hash of each of its accounts with extensions.
pub(crate) fn encode_leaf(
    plain_parts: &[u8; PLAIN_LEAF_BYTES],
    hashes: impl IntoIterator<Item = (u32, Hash)>,
) -> Vec<u8> {
    let mut leaf = plain_parts.to_vec();
    for (index, hash) in hashes {
        leaf.resize(PLAIN_LEAF_BYTES + LEAF_ACCOUNT_COUNT * size_of::<Hash>(), 0);
        leaf[PLAIN_LEAF_BYTES..].as_chunks_mut().0[index as usize % LEAF_ACCOUNT_COUNT] = hash.0;
    }
    leaf
}

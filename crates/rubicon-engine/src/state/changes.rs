//! The account changes in a commit record.
//!
//! ```text
//! changes = updated_count:varint (index_gap:varint change){updated_count} (address:32 change)*
//! ```
//!
//! `index_gap` is the number of accounts skipped since the previous updated one. A created
//! account's `change` is from the default state.

use rubicon_types::{Address, ByteReader, DecodeError};

use super::{
    accounts::{Changes, Entry, Undo},
    open::LoadedAccounts,
    pages::PagedArray,
};
use crate::{
    AccountState,
    prefetch::{BATCH_LENGTH, pair_batches, prefetch},
    varint,
};

/// Encodes the difference between `entries` and their state before `undo_logs`, of which there
/// must be at least one.
pub(super) fn encode_changes<A: AccountState>(
    entries: &PagedArray<Entry<A>>,
    undo_logs: &[Undo<A>],
) -> Vec<u8> {
    let old_count = undo_logs[0].account_count;
    let mut updated = Vec::with_capacity(undo_logs.iter().map(|undo| undo.accounts.len()).sum());
    for undo in undo_logs {
        let end = (undo.accounts).partition_point(|&(index, _)| (index as usize) < old_count);
        updated.extend(
            undo.accounts[..end]
                .iter()
                .map(|(index, old)| (*index, old)),
        );
    }
    // The sort is stable, so each account's oldest state is the one that remains.
    updated.sort_by_key(|&(index, _)| index);
    updated.dedup_by_key(|&mut (index, _)| index);

    let mut body = Vec::with_capacity(10 * updated.len() + 40 * (entries.len() - old_count));
    let (mut next_index, mut updated_count) = (0, 0);
    for (batch, upcoming) in pair_batches(&updated) {
        (upcoming.iter()).for_each(|&(index, _)| prefetch(&entries[index as usize].account));
        for &(index, old) in batch {
            let account = &entries[index as usize].account;
            if account != old {
                varint::write(&mut body, (index - next_index).into());
                account.write_change(old, &mut body);
                (next_index, updated_count) = (index + 1, updated_count + 1);
            }
        }
    }
    for entry in (old_count..entries.len()).map(|index| &entries[index]) {
        body.extend_from_slice(&entry.address.0);
        entry.account.write_change(&A::default(), &mut body);
    }
    let mut output = Vec::new();
    varint::write(&mut output, updated_count);
    output.extend(body);
    output
}

impl<A: AccountState> Changes<A> {
    /// The changes to the `loaded` accounts at `addresses`. `created` lists the positions of the new
    /// ones, in order of creation.
    pub fn select(
        entries: &PagedArray<Entry<A>>,
        addresses: &[Address],
        loaded: LoadedAccounts<A>,
        created: &[u32],
    ) -> Self {
        let LoadedAccounts {
            mut accounts,
            indexes,
        } = loaded;
        let create_entry = |&position: &u32| Entry {
            address: addresses[position as usize],
            account: (accounts[position as usize].take()).expect("the account was created"),
        };
        let mut changes = Self {
            updated: Vec::with_capacity(indexes.len()),
            created: created.iter().map(create_entry).collect(),
        };
        // Each key is an account's index, then its position in `accounts`.
        let mut keys = Vec::with_capacity(indexes.len());
        for (position, index) in (0..).zip(indexes) {
            keys.extend(index.map(|index| u64::from(index) << 32 | position));
        }
        keys.sort_unstable();
        for (batch, upcoming) in pair_batches(&keys) {
            for &key in upcoming {
                prefetch(&entries[(key >> 32) as usize].account);
                prefetch(&accounts[key as u32 as usize]);
            }
            for &key in batch {
                let (index, account) = ((key >> 32) as u32, accounts[key as u32 as usize].take());
                let changed = account.filter(|account| *account != entries[index as usize].account);
                changes
                    .updated
                    .extend(changed.map(|account| (index, account)));
            }
        }
        changes
    }

    /// Decodes changes relative to `entries`.
    pub fn decode(bytes: &[u8], entries: &PagedArray<Entry<A>>) -> Result<Self, DecodeError> {
        let reader = &mut ByteReader::new(bytes);
        let mut changes = Self::default();
        let mut next_index = 0u64;
        let updated_count = varint::read(reader)?;
        let mut upcoming = guess_indexes::<A>(reader.remaining())
            .take(updated_count as usize)
            .map_while(|index| entries.get(index))
            .map(|entry| prefetch(&entry.account))
            .fuse();
        upcoming.nth(BATCH_LENGTH);
        for _ in 0..updated_count {
            upcoming.next();
            let index = next_index.saturating_add(varint::read(reader)?);
            let entry = usize::try_from(index)
                .ok()
                .and_then(|index| entries.get(index))
                .ok_or_else(|| {
                    DecodeError(format!(
                        "changed account {index} is not below the count {}",
                        entries.len()
                    ))
                })?;
            changes
                .updated
                .push((index as u32, A::read_change(&entry.account, reader)?));
            next_index = index + 1;
        }
        while !reader.remaining().is_empty() {
            let address = Address(*reader.read_array()?);
            changes.created.push(Entry {
                address,
                account: A::read_change(&A::default(), reader)?,
            });
        }
        Ok(changes)
    }
}

/// The indexes of the updates in `bytes`, for prefetching. They are right if the length of a
/// change does not depend on the account.
fn guess_indexes<A: AccountState>(bytes: &[u8]) -> impl Iterator<Item = usize> {
    let (mut reader, mut next_index, account) = (ByteReader::new(bytes), 0usize, A::default());
    std::iter::from_fn(move || {
        let index = next_index.checked_add(varint::read(&mut reader).ok()? as usize)?;
        A::read_change(&account, &mut reader).ok()?;
        next_index = index.checked_add(1)?;
        Some(index)
    })
}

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
    accounts::{Changes, Entry},
    pages::PagedArray,
};
use crate::{
    AccountState,
    prefetch::{pair_batches, prefetch},
    varint,
};

impl<A: AccountState> Changes<A> {
    /// Selects the changes among the `accounts` that execution left. They correspond to
    /// `addresses`, and `indexes` locates those that are in `entries`.
    pub fn select(
        entries: &PagedArray<Entry<A>>,
        addresses: &[Address],
        indexes: &[Option<u32>],
        mut accounts: Vec<Option<A>>,
    ) -> Self {
        let mut changes = Self {
            updated: Vec::with_capacity(accounts.len()),
            created: Vec::new(),
        };
        // Each key is an account's index, then its position in `accounts`.
        let mut keys = Vec::with_capacity(accounts.len());
        for (position, index) in indexes.iter().enumerate() {
            if let Some(index) = index {
                keys.push(u64::from(*index) << 32 | position as u64);
            } else if let Some(account) = accounts[position].take() {
                changes.created.push(Entry {
                    address: addresses[position],
                    account,
                });
            }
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

    /// Encodes the changes relative to `entries`, to which they have not been applied yet.
    pub fn encode(&self, entries: &PagedArray<Entry<A>>) -> Vec<u8> {
        let mut output = Vec::with_capacity(10 * self.updated.len() + 40 * self.created.len() + 1);
        varint::write(&mut output, self.updated.len() as u64);
        let mut next_index = 0;
        for (batch, upcoming) in pair_batches(&self.updated) {
            upcoming
                .iter()
                .for_each(|(index, _)| prefetch(&entries[*index as usize].account));
            for (index, account) in batch {
                varint::write(&mut output, (index - next_index).into());
                account.write_change(&entries[*index as usize].account, &mut output);
                next_index = index + 1;
            }
        }
        for entry in &self.created {
            output.extend_from_slice(&entry.address.0);
            entry.account.write_change(&A::default(), &mut output);
        }
        output
    }

    /// Decodes changes relative to `entries`.
    pub fn decode(bytes: &[u8], entries: &PagedArray<Entry<A>>) -> Result<Self, DecodeError> {
        let reader = &mut ByteReader::new(bytes);
        let mut changes = Self::default();
        let mut next_index = 0u64;
        for _ in 0..varint::read(reader)? {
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

//! The account changes in a commit record.
//!
//! ```text
//! changes = updated_count:varint (index_gap:varint change){updated_count} (address:32 change)*
//! ```
//!
//! `index_gap` is the number of accounts skipped since the previous updated one. A created
//! account's `change` is from the default state.

use rubicon_types::{Address, ByteReader, DecodeError, skip_account_change};

use super::columns::Columns;
use super::extension_table::prefetch_extensions;
use crate::{
    AccountState,
    prefetch::{BATCH_LENGTH, PREFETCH_DISTANCE},
    varint,
};

/// What a block does to the accounts.
#[derive(Debug, Default)]
pub(super) struct Changes<A> {
    /// The new states of existing accounts, by ascending index.
    pub updated: Vec<(u32, A)>,
    pub created_addresses: Vec<Address>,
    pub created_accounts: Vec<A>,
}

/// Encodes the difference between `columns` and the `previous` states, which are by ascending index, and drops
/// those that equal the current ones. `created` has the addresses of the last accounts.
pub(super) fn encode_changes<A: AccountState>(
    columns: &Columns,
    previous: &mut Vec<(u32, A)>,
    created: &[Address],
) -> Vec<u8> {
    let mut body = Vec::with_capacity(10 * previous.len() + 40 * created.len());
    let (mut next_index, mut updated_count) = (0, 0);
    for position in 0..previous.len() {
        (previous.get(position + PREFETCH_DISTANCE))
            .inspect(|&&(index, _)| columns.plain.prefetch(index));
        if !columns.extensions.is_empty() && position.is_multiple_of(BATCH_LENGTH) {
            let batch = previous[position..].iter().take(BATCH_LENGTH);
            (batch.clone()).for_each(|(_, old)| prefetch_extensions(old.as_parts().1));
            (columns.extensions).prefetch_accounts(batch.map(|&(index, _)| index));
        }
        let (index, old) = &previous[position];
        let account: A = columns.get_account(*index);
        if account != *old {
            varint::write(&mut body, (index - next_index).into());
            account.write_change(old, &mut body);
            next_index = index + 1;
            if updated_count < position {
                previous.swap(updated_count, position);
            }
            updated_count += 1;
        }
    }
    previous.truncate(updated_count);
    for (index, address) in ((columns.plain.len() - created.len()) as u32..).zip(created) {
        body.extend_from_slice(&address.0);
        (columns.get_account::<A>(index)).write_change(&A::default(), &mut body);
    }
    let mut output = Vec::new();
    varint::write(&mut output, updated_count as u64);
    output.extend(body);
    output
}

impl<A: AccountState> Changes<A> {
    /// Decodes changes relative to `columns`.
    pub fn decode(bytes: &[u8], columns: &Columns) -> Result<Self, DecodeError> {
        let (reader, account_count) = (&mut ByteReader::new(bytes), columns.plain.len());
        let mut changes = Self::default();
        let mut next_index = 0u64;
        let updated_count = varint::read(reader)?;
        let mut upcoming = list_indexes(reader.remaining())
            .take(updated_count as usize)
            .take_while(|&index| index < account_count)
            .map(|index| {
                columns.plain.prefetch(index as u32);
                columns.extensions.prefetch_entry(index as u32);
            })
            .fuse();
        upcoming.nth(PREFETCH_DISTANCE);
        for _ in 0..updated_count {
            upcoming.next();
            let index = next_index.saturating_add(varint::read(reader)?);
            if index >= account_count as u64 {
                return Err(DecodeError(format!(
                    "changed account {index} is not below the count {account_count}"
                )));
            }
            let account = A::read_change(&columns.get_account(index as u32), reader)?;
            changes.updated.push((index as u32, account));
            next_index = index + 1;
        }
        while !reader.remaining().is_empty() {
            (changes.created_addresses).push(Address(*reader.read_array()?));
            (changes.created_accounts).push(A::read_change(&A::default(), reader)?);
        }
        Ok(changes)
    }
}

/// The indexes of the updates in `bytes`, unchecked, for prefetching.
fn list_indexes(bytes: &[u8]) -> impl Iterator<Item = usize> {
    let (mut reader, mut next_index) = (ByteReader::new(bytes), 0usize);
    std::iter::from_fn(move || {
        let index = next_index.checked_add(varint::read(&mut reader).ok()? as usize)?;
        skip_account_change(&mut reader).ok()?;
        next_index = index.checked_add(1)?;
        Some(index)
    })
}

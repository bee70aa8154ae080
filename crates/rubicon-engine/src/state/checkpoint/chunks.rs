//! Verifies and decodes untrusted chunks.

use rubicon_types::{
    Address, ByteReader, DecodeError, Extensions, Hash, PlainAccount,
    absence::{IndexEntry, count_buckets, get_entry_index},
    merkle::hash_blocks,
    state_tree::{
        Column, LEAF_ACCOUNT_COUNT, PLAIN_LEAF_BYTES, compute_tree_root, hash_extensions,
    },
};

use super::{ChunkId, Manifest};
use crate::{
    AccountState, SnapshotError,
    state::{
        address_book::hash_pages,
        extension_table::{ExtendedAccount, encode_leaf},
        plain::PlainBytes,
        tree::{ADDRESS_PAGE_LENGTH, count_chunk_levels},
    },
};

/// A verified accounts chunk.
pub(super) struct AccountsChunk<'a> {
    pub plain_parts: &'a [PlainBytes],
    /// The index, the extensions and their hash, of each account that has any.
    extended: Vec<(u32, &'a [u8], Hash)>,
    pub leaves: Vec<Hash>,
    pub page_nodes: Vec<Hash>,
    /// The addresses after the last full page.
    pub last_page: Vec<Address>,
}

impl AccountsChunk<'_> {
    pub fn decode_extensions<A: AccountState>(&self) -> Result<Vec<ExtendedAccount>, DecodeError> {
        let decode_account = |&(index, bytes, hash)| {
            Ok(ExtendedAccount {
                index,
                extensions: Extensions::from_bytes(bytes, A::check_extension)?,
                hash,
            })
        };
        self.extended.iter().map(decode_account).collect()
    }
}

/// A verified index chunk.
pub(super) struct IndexChunk<'a> {
    pub buckets: Vec<&'a [IndexEntry]>,
    pub leaves: Vec<Hash>,
}

fn read_arrays<'a, const N: usize>(
    reader: &mut ByteReader<'a>,
    count: usize,
) -> Result<&'a [[u8; N]], DecodeError> {
    Ok(reader.read_bytes(count.saturating_mul(N))?.as_chunks().0)
}

fn read_addresses(reader: &mut ByteReader<'_>, count: usize) -> Result<Vec<Address>, DecodeError> {
    Ok(read_arrays(reader, count)?
        .iter()
        .copied()
        .map(Address)
        .collect())
}

impl Manifest {
    /// Checks that the untrusted `bytes` are the chunk `id`.
    pub fn verify_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), SnapshotError> {
        match id.column {
            Column::Accounts => self.read_accounts_chunk(id.number, bytes).map(drop),
            Column::Addresses => self.decode_addresses(id.number, bytes).map(drop),
            Column::Index => self.read_index_chunk(id.number, bytes).map(drop),
        }
    }

    /// Verifies and decodes the addresses chunk with `number`.
    pub fn decode_addresses(
        &self,
        number: u32,
        bytes: &[u8],
    ) -> Result<Vec<Address>, SnapshotError> {
        let mut reader = ByteReader::new(bytes);
        let addresses = read_addresses(&mut reader, self.get_account_range(number).len())?;
        reader.expect_end()?;
        self.check_addresses(number, &addresses)?;
        Ok(addresses)
    }

    pub(super) fn check_addresses(
        &self,
        number: u32,
        addresses: &[Address],
    ) -> Result<(), SnapshotError> {
        self.check_nodes(Column::Addresses, number, &hash_pages(addresses))
    }

    /// Verifies and decodes the accounts chunk with `number`.
    pub fn decode_accounts<A: AccountState>(
        &self,
        number: u32,
        bytes: &[u8],
    ) -> Result<Vec<A>, SnapshotError> {
        let chunk = self.read_accounts_chunk(number, bytes)?;
        let mut extended = chunk.decode_extensions::<A>()?.into_iter().peekable();
        let create_account = |(index, plain): (usize, &PlainBytes)| {
            let account = extended.next_if(|account| account.index as usize == index);
            let extensions = account.map(|account| account.extensions);
            A::from_parts(
                PlainAccount::from_bytes(*plain),
                extensions.unwrap_or_default(),
            )
        };
        Ok((self.get_account_range(number).zip(chunk.plain_parts))
            .map(create_account)
            .collect())
    }

    pub(super) fn read_accounts_chunk<'a>(
        &self,
        number: u32,
        bytes: &'a [u8],
    ) -> Result<AccountsChunk<'a>, SnapshotError> {
        let (reader, indexes) = (&mut ByteReader::new(bytes), self.get_account_range(number));
        let plain_parts: &[PlainBytes] = read_arrays(reader, indexes.len())?;
        let full_pages = read_arrays(reader, indexes.len() / ADDRESS_PAGE_LENGTH)?;
        let last_page = read_addresses(reader, indexes.len() % ADDRESS_PAGE_LENGTH)?;
        let page_nodes = Vec::from_iter(
            full_pages
                .iter()
                .copied()
                .map(Hash)
                .chain(hash_pages(&last_page)),
        );

        let (mut extended, mut allowed_indexes) = (Vec::new(), indexes.clone());
        while !reader.remaining().is_empty() {
            let (index, length) = (
                indexes.start + usize::from(reader.read_u16()?),
                reader.read_u32()?,
            );
            if !allowed_indexes.contains(&index) || length == 0 {
                return Err(DecodeError(format!(
                    "account {index} has {length} bytes of extensions; expected at least 1, and an index in {allowed_indexes:?}"
                ))
                .into());
            }
            allowed_indexes.start = index + 1;
            let extension_bytes = reader.read_bytes(length as usize)?;
            extended.push((
                index as u32,
                extension_bytes,
                hash_extensions(extension_bytes),
            ));
        }

        let (full_leaves, rest) = plain_parts.as_flattened().as_chunks::<PLAIN_LEAF_BYTES>();
        let mut last_leaf = [0; PLAIN_LEAF_BYTES];
        last_leaf[..rest.len()].copy_from_slice(rest);
        let mut leaves = hash_blocks(full_leaves);
        leaves.extend((!rest.is_empty()).then(|| Hash::of(&last_leaf)));
        let get_position = |index: u32| (index as usize - indexes.start) / LEAF_ACCOUNT_COUNT;
        for accounts in
            extended.chunk_by(|left, right| get_position(left.0) == get_position(right.0))
        {
            let position = get_position(accounts[0].0);
            let hashes = accounts.iter().map(|&(index, _, hash)| (index, hash));
            leaves[position] = Hash::of(&encode_leaf(
                full_leaves.get(position).unwrap_or(&last_leaf),
                hashes,
            ));
        }
        self.check_nodes(Column::Accounts, number, &leaves)?;
        self.check_nodes(Column::Addresses, number, &page_nodes)?;
        Ok(AccountsChunk {
            plain_parts,
            extended,
            leaves,
            page_nodes,
            last_page,
        })
    }

    pub(super) fn read_index_chunk<'a>(
        &self,
        number: u32,
        bytes: &'a [u8],
    ) -> Result<IndexChunk<'a>, SnapshotError> {
        let (reader, mut buckets) = (&mut ByteReader::new(bytes), Vec::new());
        for _ in 0..count_buckets(self.get_account_range(number).len()) {
            let entry_count = reader.read_u32()?;
            buckets.push(read_arrays(reader, entry_count as usize)?);
        }
        reader.expect_end()?;
        let leaves = Hash::of_many(
            &[],
            &Vec::from_iter(buckets.iter().map(|bucket| bucket.as_flattened())),
        );
        self.check_nodes(Column::Index, number, &leaves)?;
        // The caller may not have checked the header yet, and lookups must not panic.
        let find_max_index = |bucket: &&[IndexEntry]| bucket.iter().map(get_entry_index).max();
        let (max_index, account_count) = (
            buckets.iter().filter_map(find_max_index).max(),
            self.header.account_count,
        );
        if let Some(index) = max_index.filter(|&index| u64::from(index) >= account_count) {
            let reason =
                format!("the index names account {index}; account_count is {account_count}");
            return Err(DecodeError(reason).into());
        }
        Ok(IndexChunk { buckets, leaves })
    }

    fn check_nodes(
        &self,
        column: Column,
        number: u32,
        bottom_nodes: &[Hash],
    ) -> Result<(), SnapshotError> {
        let (id, height) = (ChunkId { column, number }, self.header.height);
        let node = compute_tree_root(bottom_nodes.iter().copied(), count_chunk_levels(column));
        match self.require_node(id)? == node {
            true => Ok(()),
            false => Err(SnapshotError::ChunkMismatch { id, height }),
        }
    }
}

//! The hashes of a state's chunks.

use std::{
    fmt,
    io::{self, Read},
    ops::Range,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{
    ByteReader, DecodeError, Hash, Header, ProcessingPosition,
    absence::{IndexEntry, count_buckets},
    merkle::join_pair,
    state_tree::{CHUNK_ACCOUNT_COUNT, Column, combine_roots, compute_tree_root, count_levels},
};

use crate::{SnapshotError, error::check_field, record::read_prefix};

/// The order of a chunk number's hashes.
pub(super) const COLUMNS: [Column; 3] = [Column::Accounts, Column::Addresses, Column::Index];

/// Names a chunk of a state.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ChunkId {
    /// The column that it is part of.
    pub column: Column,
    /// Its index in the column. The accounts and addresses chunks with one number have the same accounts.
    pub number: u32,
}

impl fmt::Display for ChunkId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} chunk {}", self.column, self.number)
    }
}

/// A header and its position, with the nodes that tie each chunk to the state root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    pub(super) header: Header,
    pub(super) position: ProcessingPosition,
    /// By chunk number, then in the order of [`COLUMNS`].
    pub(super) nodes: Arc<[[Hash; 3]]>,
}

impl Manifest {
    /// Decodes an untrusted manifest, and checks it against the header that it contains. The caller
    /// must check that this [`header`](Self::header) is the one it expects.
    pub fn decode(bytes: &[u8]) -> Result<Self, SnapshotError> {
        let mut rest = bytes;
        let manifest = Self::read_from(&mut rest)?;
        ByteReader::new(rest).expect_end()?;
        Ok(manifest)
    }

    /// Like [`decode`](Self::decode), for the manifest at the start of `reader`. It makes many small reads.
    pub fn read_from(mut reader: &mut dyn Read) -> Result<Self, SnapshotError> {
        let describe = |error: io::Error| DecodeError(format!("manifest: {error}"));
        let prefix = <(u8, Header, ProcessingPosition)>::deserialize_reader(&mut reader);
        let prefix = rubicon_types::encode(&prefix.map_err(describe)?);
        let (header, position) = read_prefix(&mut ByteReader::new(&prefix), "snapshot")?;
        let account_count = header.account_count;
        if account_count >= u32::MAX.into() {
            let reason = format!(
                "account_count is {account_count}; expected below {}",
                u32::MAX
            );
            return Err(DecodeError(reason).into());
        }
        let chunk_count = account_count.div_ceil(CHUNK_ACCOUNT_COUNT as u64);
        let nodes = (0..chunk_count).map(|_| <[Hash; 3]>::deserialize_reader(&mut reader));
        let nodes = nodes.collect::<io::Result<Vec<_>>>().map_err(describe)?;
        let [accounts_root, addresses_root, index_root] = COLUMNS.map(|column| {
            let nodes = nodes.iter().map(|nodes| nodes[column as usize]);
            compute_tree_root(nodes, count_levels(chunk_count))
        });
        let state_root = combine_roots(accounts_root, addresses_root, index_root);
        check_field("state_root", header.height, header.state_root, state_root)?;
        Ok(Self {
            header,
            position,
            nodes: nodes.into(),
        })
    }

    /// The encoding, which is the same on every replica.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.header.encode_prefix(&self.position);
        bytes.extend(self.nodes.as_flattened().iter().flat_map(|node| node.0));
        bytes
    }

    /// The header of the block after which the state was captured.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The processing position after that block.
    pub fn position(&self) -> &ProcessingPosition {
        &self.position
    }

    /// The number of chunks in each column.
    pub fn count_column_chunks(&self) -> u32 {
        self.nodes.len() as u32
    }

    /// Every chunk: the addresses and the accounts of each number in turn, and then the index.
    pub fn list_chunks(&self) -> impl Iterator<Item = ChunkId> + use<> {
        let create_id = |column, number| ChunkId { column, number };
        let numbers = 0..self.count_column_chunks();
        (numbers.clone())
            .flat_map(move |number| {
                [Column::Addresses, Column::Accounts].map(|column| create_id(column, number))
            })
            .chain(numbers.map(move |number| create_id(Column::Index, number)))
    }

    /// Identifies the content of the chunk `id`, if there is one. In any two manifests, chunks with
    /// the same id and hash have the same bytes.
    pub fn get_chunk_hash(&self, id: ChunkId) -> Option<Hash> {
        let nodes = self.nodes.get(id.number as usize)?;
        let account_count = self.get_account_range(id.number).len() as u64;
        // A node does not tell missing accounts from accounts of zeros.
        let content = match id.column {
            Column::Accounts => join_pair(&nodes[0], &nodes[1]),
            Column::Addresses => join_pair(&nodes[1], &Hash::ZERO),
            Column::Index => return Some(nodes[2]),
        };
        Some(Hash::of_prefixed(&account_count.to_le_bytes(), &content))
    }

    /// An upper bound on the size of the chunk `id`, if no account's encoding exceeds `max_account_bytes`.
    /// Without extensions and chosen addresses, a chunk has at most 512 KiB.
    pub fn get_max_chunk_bytes(&self, id: ChunkId, max_account_bytes: u64) -> u64 {
        let account_count = self.get_account_range(id.number).len();
        match id.column {
            Column::Accounts => {
                account_count as u64 * max_account_bytes.saturating_add(33).min(1 << 40)
            }
            Column::Addresses => 32 * account_count as u64,
            Column::Index => {
                4 * count_buckets(account_count) as u64
                    + size_of::<IndexEntry>() as u64 * self.header.account_count
            }
        }
    }

    /// The indexes of the accounts in the chunks with `number`.
    pub fn get_account_range(&self, number: u32) -> Range<usize> {
        let (start, count) = (
            number as usize * CHUNK_ACCOUNT_COUNT,
            self.header.account_count as usize,
        );
        start.min(count)..count.min(start + CHUNK_ACCOUNT_COUNT)
    }

    /// The node of the chunk `id`.
    pub(super) fn require_node(&self, id: ChunkId) -> Result<Hash, DecodeError> {
        let nodes = self.nodes.get(id.number as usize).ok_or_else(|| {
            DecodeError(format!(
                "there is no {id}; each column has {}",
                self.nodes.len()
            ))
        })?;
        Ok(nodes[id.column as usize])
    }
}

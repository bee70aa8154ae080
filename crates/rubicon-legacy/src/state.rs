//! A shard's accounts, from a snapshot and the commit records after it.

use rubicon_types::{Address, ByteReader, DecodeError, Hash, merkle, varint};

use crate::{Application, Header, Position, Record, Result};

/// The children of every node of the state tree above the bottom level.
pub(crate) const ARITY: usize = 4;

/// A shard's state after one block. It matches the header.
#[derive(Clone, Debug)]
pub struct State<T> {
    /// The block's header. The caller checks that it is the expected one.
    pub header: Header,
    /// The position after the block.
    pub position: Position,
    /// In order of creation.
    pub accounts: Vec<(Address, T)>,
}

impl<T> State<T> {
    /// The address of the account with `index`, for [`LoggedBlock::into_block`](crate::LoggedBlock::into_block).
    pub fn get_address(&self, index: u32) -> Option<Address> {
        Some(self.accounts.get(index as usize)?.0)
    }
}

/// The header at the start of a snapshot. It does not check the accounts.
pub fn read_snapshot_header(snapshot: &[u8]) -> Result<Header> {
    Ok(Header::read_prefix(&mut ByteReader::new(snapshot), "snapshot")?.0)
}

/// Applies the `records` of consecutive blocks to `snapshot`, and checks the result against the last
/// header's `state_root`. All input is untrusted.
///
/// A replica's snapshot file has `master_height:u64` before these bytes.
pub fn read_final_state<A: Application>(
    application: &A,
    snapshot: &[u8],
    records: impl IntoIterator<Item = Record>,
) -> Result<State<A::Account>> {
    let mut reader = StateReader::new(application, snapshot)?;
    (records.into_iter()).try_for_each(|record| reader.apply_record(record))?;
    reader.finish()
}

/// The steps of [`read_final_state`], for a caller that gets the records one at a time.
pub struct StateReader<'a, A: Application> {
    application: &'a A,
    /// Its accounts are not verified yet.
    state: State<A::Account>,
}

impl<'a, A: Application> StateReader<'a, A> {
    /// Decodes `snapshot`.
    pub fn new(application: &'a A, snapshot: &[u8]) -> Result<Self> {
        let reader = &mut ByteReader::new(snapshot);
        let (header, position) = Header::read_prefix(reader, "snapshot")?;
        let mut accounts = Vec::new();
        for _ in 0..header.account_count {
            accounts.push((
                Address(*reader.read_array()?),
                application.read_account(reader)?,
            ));
        }
        reader.expect_end()?;
        let state = State {
            header,
            position,
            accounts,
        };
        Ok(Self { application, state })
    }

    /// The header of the snapshot, or of the last record.
    pub fn header(&self) -> &Header {
        &self.state.header
    }

    /// Applies the record of the next block.
    pub fn apply_record(&mut self, record: Record) -> Result<()> {
        let (state, child) = (&mut self.state, &record.header);
        child.check_field("parent_hash", child.parent_hash, state.header.hash())?;
        apply_changes(self.application, &mut state.accounts, &record.changes)?;
        (state.header, state.position) = (record.header, record.position);
        Ok(())
    }

    /// Checks the accounts against the header.
    pub fn finish(self) -> Result<State<A::Account>> {
        let State {
            header, accounts, ..
        } = &self.state;
        header.check_field("account_count", header.account_count, accounts.len() as u64)?;
        let state_root = compute_state_root(self.application, accounts);
        header.check_field("state_root", header.state_root, state_root)?;
        Ok(self.state)
    }
}

fn apply_changes<A: Application>(
    application: &A,
    accounts: &mut Vec<(Address, A::Account)>,
    changes: &[u8],
) -> Result<()> {
    let (reader, mut next_index) = (&mut ByteReader::new(changes), 0u64);
    for _ in 0..varint::read(reader)? {
        let (index, count) = (
            next_index.saturating_add(varint::read(reader)?),
            accounts.len(),
        );
        let (_, account) = (usize::try_from(index).ok())
            .and_then(|index| accounts.get_mut(index))
            .ok_or_else(|| {
                DecodeError(format!(
                    "changed account {index} is not below the count {count}"
                ))
            })?;
        application.apply_change(account, reader)?;
        next_index = index + 1;
    }
    while !reader.remaining().is_empty() {
        let (address, mut account) = (Address(*reader.read_array()?), A::Account::default());
        application.apply_change(&mut account, reader)?;
        accounts.push((address, account));
    }
    Ok(())
}

/// The leaf of the account `address` with the encoding `account`.
pub(crate) fn encode_leaf(address: &Address, account: &[u8]) -> [u8; 64] {
    let mut leaf = [0; 64];
    leaf[..32].copy_from_slice(&address.0);
    if account.len() <= 31 {
        leaf[32] = account.len() as u8;
        leaf[33..][..account.len()].copy_from_slice(account);
    } else {
        leaf[32] = u8::MAX;
        leaf[33..].copy_from_slice(&Hash::of(account).0[..31]);
    }
    leaf
}

fn compute_state_root<A: Application>(application: &A, accounts: &[(Address, A::Account)]) -> Hash {
    let mut encoding = Vec::new();
    let mut level = hash_level(accounts, |(address, account)| {
        encoding.clear();
        application.write_account(account, &mut encoding);
        encode_leaf(address, &encoding)
    });
    while level.len() > 1 {
        level = hash_level(&level, |node| node.0);
    }
    level.pop().unwrap_or(Hash::ZERO)
}

/// Hashes the concatenated encodings of `children` in blocks of 128 bytes, the last padded with zeros.
fn hash_level<T, const N: usize>(
    children: &[T],
    mut encode: impl FnMut(&T) -> [u8; N],
) -> Vec<Hash> {
    const BLOCK_BYTES: usize = ARITY * size_of::<Hash>();
    const CHUNK_LENGTH: usize = 1024;
    let (mut parents, mut bytes) = (Vec::new(), Vec::new());
    for chunk in children.chunks(CHUNK_LENGTH) {
        bytes.clear();
        chunk.iter().for_each(|child| bytes.extend(encode(child)));
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        parents.extend(merkle::hash_blocks(bytes.as_chunks::<BLOCK_BYTES>().0));
    }
    parents
}

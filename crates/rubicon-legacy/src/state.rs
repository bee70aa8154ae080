//! A shard's accounts, from a snapshot and the commit records after it.

use std::io::Read;

use bytes::Bytes;
use rubicon_types::{Address, ByteReader, DecodeError, Hash, merkle, varint};

use crate::{Application, Header, Position, Record, Result, check_condition};

/// The children of every node of the state tree above the bottom level.
pub(crate) const ARITY: usize = 4;
/// The level above the bottom one at which each node covers one chunk of accounts.
const CHUNK_LEVEL: u32 = 6;
const CHUNK_LENGTH: usize = 2 * ARITY.pow(CHUNK_LEVEL);
const READ_BYTES: usize = 256 << 10;

type Chunk<A> = Vec<(Address, <A as Application>::Account)>;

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
    (records.into_iter()).try_for_each(|record| reader.apply_record(&record))?;
    reader.finish()
}

/// Like [`read_final_state`], but it holds only the records' changes and one chunk of accounts.
pub struct StateReader<'a, A, R> {
    application: &'a A,
    snapshot: SnapshotInput<R>,
    /// The snapshot's accounts that have not been read.
    unread_count: u64,
    header: Header,
    position: Position,
    /// One per record, oldest first.
    changes: Vec<Changes>,
    /// The accounts that have been returned.
    account_count: u64,
    chunk_nodes: Vec<Hash>,
}

impl<'a, A: Application, R: Read> StateReader<'a, A, R> {
    /// Decodes the header of `snapshot`.
    pub fn new(application: &'a A, snapshot: R) -> Result<Self> {
        let mut snapshot = SnapshotInput {
            reader: snapshot,
            buffer: Vec::new(),
            offset: 0,
        };
        let (header, position) =
            snapshot.read_value(|reader| Header::read_prefix(reader, "snapshot"))?;
        Ok(Self {
            application,
            snapshot,
            unread_count: header.account_count,
            header,
            position,
            changes: Vec::new(),
            account_count: 0,
            chunk_nodes: Vec::new(),
        })
    }

    /// The header of the snapshot, or of the last record.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The position after the block with [`header`](Self::header).
    pub fn position(&self) -> &Position {
        &self.position
    }

    /// Adds the record of the next block. All must precede the first chunk.
    pub fn apply_record(&mut self, record: &Record) -> Result<()> {
        let child = &record.header;
        child.check_field("parent_hash", child.parent_hash, self.header.hash())?;
        let reader = &mut ByteReader::new(&record.changes);
        let update_count = varint::read(reader)?;
        self.changes.push(Changes {
            bytes: Bytes::copy_from_slice(reader.remaining()),
            update_count,
            next_index: 0,
        });
        (self.header, self.position) = (child.clone(), record.position.clone());
        Ok(())
    }

    /// Returns the next accounts in order of creation. **They are unverified** until a call returns
    /// `None`, which shows that all of them together match the header.
    pub fn read_chunk(&mut self) -> Result<Option<Chunk<A>>> {
        let (application, mut chunk) = (self.application, Vec::new());
        while self.unread_count > 0 && chunk.len() < CHUNK_LENGTH {
            chunk.push(self.snapshot.read_value(|reader| {
                Ok((
                    Address(*reader.read_array()?),
                    application.read_account(reader)?,
                ))
            })?);
            self.unread_count -= 1;
        }
        for changes in &mut self.changes {
            changes.apply_to_chunk(application, self.account_count, &mut chunk)?;
        }
        if chunk.is_empty() {
            return self.verify_accounts().map(|()| None);
        }
        let mut encoding = Vec::new();
        let mut level = hash_level(&chunk, |(address, account)| {
            encoding.clear();
            application.write_account(account, &mut encoding);
            encode_leaf(address, &encoding)
        });
        // The tree of a single chunk may end lower.
        if self.header.account_count > CHUNK_LENGTH as u64 {
            (0..CHUNK_LEVEL).for_each(|_| level = hash_level(&level, |node| node.0));
        }
        self.chunk_nodes.extend(level);
        self.account_count += chunk.len() as u64;
        Ok(Some(chunk))
    }

    fn verify_accounts(&mut self) -> Result<()> {
        let is_complete = self.snapshot.read_value(|reader| reader.read_u8()).is_err();
        check_condition(is_complete, || "the snapshot has trailing bytes".into())?;
        let (header, level) = (&self.header, &mut self.chunk_nodes);
        header.check_field("account_count", header.account_count, self.account_count)?;
        while level.len() > 1 {
            *level = hash_level(level, |node| node.0);
        }
        let state_root = level.first().copied().unwrap_or(Hash::ZERO);
        header.check_field("state_root", header.state_root, state_root)
    }

    /// Reads all accounts, and checks them against the header.
    pub fn finish(mut self) -> Result<State<A::Account>> {
        let mut accounts = Vec::new();
        while let Some(chunk) = self.read_chunk()? {
            accounts.extend(chunk);
        }
        Ok(State {
            header: self.header,
            position: self.position,
            accounts,
        })
    }
}

struct SnapshotInput<R> {
    reader: R,
    buffer: Vec<u8>,
    /// The first unread byte of `buffer`.
    offset: usize,
}

impl<R: Read> SnapshotInput<R> {
    /// No value states its length, so `decode` is repeated with more bytes until it succeeds or they end.
    fn read_value<T>(&mut self, decode: impl Fn(&mut ByteReader<'_>) -> Result<T>) -> Result<T> {
        loop {
            let mut reader = ByteReader::new(&self.buffer[self.offset..]);
            let result = decode(&mut reader);
            if result.is_ok() {
                self.offset = self.buffer.len() - reader.remaining().len();
                return result;
            }
            self.buffer.drain(..std::mem::take(&mut self.offset));
            let mut next = (&mut self.reader).take(self.buffer.len().max(READ_BYTES) as u64);
            match next.read_to_end(&mut self.buffer) {
                Ok(0) => return result,
                Ok(_) => {}
                Err(error) => {
                    return Err(DecodeError(format!("cannot read the snapshot: {error}")));
                }
            }
        }
    }
}

/// The rest of a record's changes: `update_count` updates by ascending index, then the created accounts.
struct Changes {
    bytes: Bytes,
    update_count: u64,
    /// The lowest index that the next update can have.
    next_index: u64,
}

impl Changes {
    /// Applies the changes of `chunk`, which starts at `first_index` and has those of the earlier records.
    fn apply_to_chunk<A: Application>(
        &mut self,
        application: &A,
        first_index: u64,
        chunk: &mut Chunk<A>,
    ) -> Result<()> {
        let (mut reader, end) = (
            ByteReader::new(&self.bytes),
            first_index + chunk.len() as u64,
        );
        while self.update_count > 0 {
            let mut update = ByteReader::new(reader.remaining());
            let index = self.next_index.saturating_add(varint::read(&mut update)?);
            if index >= end {
                check_condition(chunk.len() == CHUNK_LENGTH, || {
                    format!("changed account {index} is not below the count {end}")
                })?;
                break;
            }
            application.apply_change(&mut chunk[(index - first_index) as usize].1, &mut update)?;
            (reader, self.next_index, self.update_count) =
                (update, index + 1, self.update_count - 1);
        }
        while chunk.len() < CHUNK_LENGTH && !reader.remaining().is_empty() {
            let (address, mut account) = (Address(*reader.read_array()?), A::Account::default());
            application.apply_change(&mut account, &mut reader)?;
            chunk.push((address, account));
        }
        self.bytes = self.bytes.slice_ref(reader.remaining());
        Ok(())
    }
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

/// Hashes the concatenated encodings of `children` in blocks of 128 bytes, the last padded with zeros.
fn hash_level<T, const N: usize>(
    children: &[T],
    mut encode: impl FnMut(&T) -> [u8; N],
) -> Vec<Hash> {
    const BLOCK_BYTES: usize = ARITY * size_of::<Hash>();
    const BATCH_LENGTH: usize = 1024;
    let (mut parents, mut bytes) = (Vec::new(), Vec::new());
    for chunk in children.chunks(BATCH_LENGTH) {
        bytes.clear();
        chunk.iter().for_each(|child| bytes.extend(encode(child)));
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        parents.extend(merkle::hash_blocks(bytes.as_chunks::<BLOCK_BYTES>().0));
    }
    parents
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::payments::{Account, Payments};

    fn create_account(index: u64) -> (Address, Account) {
        (
            Address(Hash::of(&index.to_le_bytes()).0),
            Account::default(),
        )
    }

    /// The header of `accounts`, with a root that is computed level by level over all of them.
    fn create_header(accounts: &[(Address, Account)]) -> Header {
        let mut level = hash_level(accounts, |(address, account)| {
            let mut encoding = Vec::new();
            Payments.write_account(account, &mut encoding);
            encode_leaf(address, &encoding)
        });
        while level.len() > 1 {
            level = hash_level(&level, |node| node.0);
        }
        Header {
            account_count: accounts.len() as u64,
            state_root: level[0],
            position_hash: Position::default().hash(),
            ..Header::default()
        }
    }

    /// Adds 1 to every 1,000th balance, and creates accounts up to `account_count`.
    fn create_changes(accounts: &mut Vec<(Address, Account)>, account_count: u64) -> Changes {
        let (mut bytes, mut update_count) = (Vec::new(), 0);
        for (_, account) in accounts.iter_mut().step_by(1_000) {
            varint::write(&mut bytes, if update_count == 0 { 0 } else { 999 });
            bytes.push(0);
            varint::write_delta(&mut bytes, account.balance, account.balance + 1);
            (account.balance, update_count) = (account.balance + 1, update_count + 1);
        }
        for index in accounts.len() as u64..account_count {
            accounts.push(create_account(index));
            bytes.extend(create_account(index).0.0.into_iter().chain([0, 0]));
        }
        Changes {
            bytes: bytes.into(),
            update_count,
            next_index: 0,
        }
    }

    #[test]
    fn changes_and_new_accounts_cross_the_boundaries_of_chunks() {
        for counts in [
            [1, 2, 3],
            [8_000, 8_192, 8_192],
            [8_192, 8_193, 8_194],
            [9_000, 25_000, 32_769],
        ] {
            let mut accounts = Vec::from_iter((0..counts[0]).map(create_account));
            let header = create_header(&accounts);
            let prefix = (header.get_format_version(), &header, Position::default());
            let mut snapshot = rubicon_types::encode(&prefix);
            for (address, account) in &accounts {
                snapshot.extend(address.0);
                Payments.write_account(account, &mut snapshot);
            }
            let mut reader = StateReader::new(&Payments, &snapshot[..]).unwrap();
            reader.changes = Vec::from_iter(
                counts[1..]
                    .iter()
                    .map(|count| create_changes(&mut accounts, *count)),
            );
            reader.header = create_header(&accounts);
            assert!(reader.finish().unwrap().accounts == accounts, "{counts:?}");
        }
    }
}

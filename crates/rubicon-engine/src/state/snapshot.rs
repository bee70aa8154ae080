//! Snapshots of a shard's final state.
//!
//! ```text
//! snapshot = format:u8(5) borsh(header) borsh(position) (address:32 account){account_count}
//! ```

use std::io::{self, Write};

use rubicon_types::{Address, ByteReader, DecodeError, Header, ProcessingPosition};

use super::{
    ShardState,
    accounts::{Accounts, Entry},
    describe_duplicate,
    pages::PagedArray,
};
use crate::{AccountState, Executor, SnapshotError, error::check_field, record::read_prefix};

/// A shard's state after one block. It shares memory with the live state until that changes.
pub struct StateSnapshot<E: Executor> {
    header: Header,
    position: ProcessingPosition,
    entries: PagedArray<Entry<E::Account>>,
    /// The final states of accounts that unfinalized blocks changed, newest block first.
    overrides: Vec<(u32, E::Account)>,
}

impl<E: Executor> StateSnapshot<E> {
    /// The header of the block after which the snapshot was captured.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The processing position after that block.
    pub fn position(&self) -> &ProcessingPosition {
        &self.position
    }

    /// The accounts in order of creation.
    pub fn accounts(&self) -> impl Iterator<Item = (&Address, &E::Account)> {
        let mut overrides: Vec<_> = self.overrides.iter().collect();
        overrides.sort_by_key(|(index, _)| *index);
        let mut overrides = overrides.into_iter().peekable();
        (0..)
            .zip(self.entries.iter().take(self.header.account_count as usize))
            .map(move |(index, entry)| {
                let oldest =
                    std::iter::from_fn(|| overrides.next_if(|(changed, _)| *changed == index))
                        .last();
                (
                    &entry.address,
                    oldest.map_or(&entry.account, |(_, account)| account),
                )
            })
    }

    /// Writes the encoding that [`ShardState::from_snapshot`] reads, in pieces of about 256 KiB.
    pub fn write_to(&self, writer: &mut dyn Write) -> io::Result<()> {
        const FLUSH_BYTES: usize = 256 << 10;
        let mut buffer = self.header.encode_prefix(&self.position);
        for (address, account) in self.accounts() {
            buffer.extend_from_slice(&address.0);
            account.write_to(&mut buffer);
            if buffer.len() >= FLUSH_BYTES {
                writer.write_all(&buffer)?;
                buffer.clear();
            }
        }
        writer.write_all(&buffer)
    }
}

impl<E: Executor> ShardState<E> {
    /// Captures the final state. It copies one pointer per page of accounts, and the undo logs.
    pub fn capture_snapshot(&self) -> StateSnapshot<E> {
        StateSnapshot {
            header: self.final_header.clone(),
            position: self.final_position.clone(),
            entries: self.accounts.entries.clone(),
            overrides: self
                .list_undo_logs(0)
                .rev()
                .flat_map(|undo| &undo.accounts)
                .cloned()
                .collect(),
        }
    }

    /// Loads an untrusted snapshot, and checks it against the header that it contains. The caller
    /// must check that [`final_header`](Self::final_header) is the one it expects.
    pub fn from_snapshot(bytes: &[u8]) -> Result<Self, SnapshotError> {
        let mut reader = ByteReader::new(bytes);
        let (header, position) = read_prefix(&mut reader, "snapshot")?;
        let mut read_entry = || -> Result<_, DecodeError> {
            Ok(Entry {
                address: Address(*reader.read_array()?),
                account: E::Account::read_from(&mut reader)?,
            })
        };
        let mut status = Ok(());
        let entries = (0..header.account_count)
            .map_while(|_| read_entry().map_err(|error| status = Err(error)).ok());
        let accounts = Accounts::from_entries(entries.fuse()).map_err(describe_duplicate)?;
        status?;
        reader.expect_end()?;
        check_field(
            "state_root",
            header.height,
            header.state_root,
            accounts.root(),
        )?;
        Ok(Self::new(accounts, header, position))
    }
}

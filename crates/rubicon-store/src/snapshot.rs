//! Snapshots, and the change files that lead from a snapshot to a later state.

use std::io::{self, Write};

use bytes::Bytes;

use crate::{Result, StateFileReader, Store, file_name::FileName};

/// Names the file with the account changes of consecutive final blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChangeFileId {
    /// The shard.
    pub shard: u8,
    /// The height of the first block.
    pub first_height: u64,
    /// The height of the last block.
    pub last_height: u64,
}

impl Store {
    /// Stores what `write_payload` writes, atomically and durably, replacing any snapshot with the
    /// same shard and height. Snapshots are written one at a time, at a limited rate.
    ///
    /// # Errors
    ///
    /// Returns the error of `write_payload` or of the disk. A disk error also fails the store.
    pub async fn write_snapshot(
        &self,
        shard: u8,
        height: u64,
        write_payload: impl FnOnce(&mut dyn Write) -> io::Result<()> + Send + 'static,
    ) -> Result<()> {
        (self.write_state_file(FileName::Snapshot { shard, height }, write_payload)).await
    }

    /// Returns the heights of the shard's snapshots, in ascending order.
    pub fn list_snapshots(&self, shard: u8) -> Vec<u64> {
        let get_height = |name: &FileName| match *name {
            FileName::Snapshot { shard: own, height } if own == shard => Some(height),
            _ => None,
        };
        Vec::from_iter(self.shared.state_files.lock().iter().filter_map(get_height))
    }

    /// Opens a snapshot, to read it as a stream.
    ///
    /// # Errors
    ///
    /// Returns [`StoreError::FileNotFound`](crate::StoreError::FileNotFound) or an I/O error, which
    /// fails the store.
    pub async fn open_snapshot(&self, shard: u8, height: u64) -> Result<StateFileReader> {
        (self.open_state_file(FileName::Snapshot { shard, height })).await
    }

    /// Returns the whole payload of a snapshot, after verifying its checksum.
    ///
    /// # Errors
    ///
    /// Like [`Self::open_snapshot`] and [`StateFileReader::verify_checksum`].
    pub async fn read_snapshot(&self, shard: u8, height: u64) -> Result<Bytes> {
        (self.read_state_file(FileName::Snapshot { shard, height })).await
    }

    /// Deletes a snapshot if it exists. A crash may undo the deletion.
    pub async fn delete_snapshot(&self, shard: u8, height: u64) -> Result<()> {
        (self.delete_state_file(FileName::Snapshot { shard, height })).await
    }

    /// Like [`Self::write_snapshot`], for a change file.
    pub async fn write_change_file(&self, id: ChangeFileId, payload: Vec<u8>) -> Result<()> {
        let write = move |output: &mut dyn Write| output.write_all(&payload);
        self.write_state_file(FileName::Changes(id), write).await
    }

    /// Returns the shard's change files, by ascending first height.
    pub fn list_change_files(&self, shard: u8) -> Vec<ChangeFileId> {
        let get_id = |name: &FileName| match *name {
            FileName::Changes(id) if id.shard == shard => Some(id),
            _ => None,
        };
        Vec::from_iter(self.shared.state_files.lock().iter().filter_map(get_id))
    }

    /// Like [`Self::read_snapshot`], for a change file.
    pub async fn read_change_file(&self, id: ChangeFileId) -> Result<Bytes> {
        self.read_state_file(FileName::Changes(id)).await
    }

    /// Like [`Self::delete_snapshot`], for a change file.
    pub async fn delete_change_file(&self, id: ChangeFileId) -> Result<()> {
        self.delete_state_file(FileName::Changes(id)).await
    }

    /// Deletes the shard's address file, snapshots and change files. A crash may undo that.
    pub async fn delete_shard_files(&self, shard: u8) -> Result<()> {
        let (heights, change_files) = (self.list_snapshots(shard), self.list_change_files(shard));
        (self.delete_state_file(FileName::Addresses { shard })).await?;
        for height in heights {
            self.delete_snapshot(shard, height).await?;
        }
        for id in change_files {
            self.delete_change_file(id).await?;
        }
        Ok(())
    }
}

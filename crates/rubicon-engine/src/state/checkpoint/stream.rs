//! A manifest and its chunks as one stream of bytes.

use std::{
    io::{self, Read, Write},
    sync::Arc,
};

use rubicon_types::{DecodeError, state_tree::Column};

use super::{ChunkId, Manifest, StateImport, StateSnapshot, manifest::COLUMNS};
use crate::{AddressStore, Executor, ShardState, SnapshotError};

/// Reads an untrusted stream, one chunk at a time. It yields each chunk unverified.
pub struct ChunkReader<R> {
    reader: R,
    manifest: Manifest,
    unread_ids: std::vec::IntoIter<ChunkId>,
}

impl<R: Read> ChunkReader<R> {
    /// Reads the manifest of a stream from [`StateSnapshot::write_to`]. The caller must check its header.
    pub fn new(reader: R) -> Result<Self, SnapshotError> {
        Self::with_columns(reader, &COLUMNS)
    }

    /// Like [`new`](Self::new), for a stream from [`StateSnapshot::write_columns`].
    pub fn with_columns(mut reader: R, columns: &[Column]) -> Result<Self, SnapshotError> {
        let manifest = Manifest::read_from(&mut reader)?;
        Ok(Self {
            unread_ids: Vec::from_iter(list_chunks(&manifest, columns)).into_iter(),
            reader,
            manifest,
        })
    }

    /// The manifest at the start of the stream.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Adds the remaining chunks to `import`, and checks that the stream ends with them.
    pub fn add_chunks<E: Executor>(mut self, import: &StateImport<E>) -> Result<(), SnapshotError> {
        for chunk in self.by_ref() {
            let (id, bytes) = chunk?;
            import.add_chunk(id, &bytes)?;
        }
        match self.reader.read(&mut [0])? {
            0 => Ok(()),
            _ => Err(DecodeError("the snapshot has trailing bytes".into()).into()),
        }
    }

    /// Loads the state from a stream with every column, and moves its addresses to `store`.
    pub fn read_state<E: Executor>(
        self,
        store: Arc<dyn AddressStore>,
    ) -> Result<ShardState<E>, SnapshotError> {
        let import = StateImport::new(self.manifest.clone(), store);
        self.add_chunks(&import)?;
        import.finish()
    }

    fn read_chunk(&mut self) -> io::Result<Vec<u8>> {
        /// A damaged length allocates at most this much more than the stream holds.
        const MAX_RESERVED_BYTES: u64 = 1 << 20;
        let mut length = [0; 8];
        self.reader.read_exact(&mut length)?;
        let length = u64::from_le_bytes(length);
        let mut bytes = Vec::with_capacity(length.min(MAX_RESERVED_BYTES) as usize);
        let read_length = (&mut self.reader).take(length).read_to_end(&mut bytes)?;
        match read_length as u64 == length {
            true => Ok(bytes),
            false => Err(io::Error::other(format!(
                "it has {read_length} of {length} bytes"
            ))),
        }
    }
}

impl<R: Read> Iterator for ChunkReader<R> {
    type Item = Result<(ChunkId, Vec<u8>), SnapshotError>;

    fn next(&mut self) -> Option<Self::Item> {
        let id = self.unread_ids.next()?;
        let describe = |error| DecodeError(format!("{id}: {error}")).into();
        Some(self.read_chunk().map(|bytes| (id, bytes)).map_err(describe))
    }
}

fn list_chunks(manifest: &Manifest, columns: &[Column]) -> impl Iterator<Item = ChunkId> {
    (manifest.list_chunks()).filter(|id| columns.contains(&id.column))
}

impl<E: Executor> StateSnapshot<E> {
    /// Writes the manifest and every chunk as one stream, which [`ChunkReader`] reads.
    pub fn write_to(&self, writer: &mut dyn Write) -> io::Result<()> {
        self.write_columns(writer, &COLUMNS)
    }

    /// Like [`write_to`](Self::write_to), with only the chunks of `columns`.
    pub fn write_columns(&self, writer: &mut dyn Write, columns: &[Column]) -> io::Result<()> {
        writer.write_all(&self.manifest().encode())?;
        for id in list_chunks(self.manifest(), columns) {
            let chunk = self.read_chunk(id).map_err(io::Error::other)?;
            writer.write_all(&(chunk.len() as u64).to_le_bytes())?;
            writer.write_all(&chunk)?;
        }
        Ok(())
    }
}

impl<E: Executor> ShardState<E> {
    /// Loads an untrusted stream from [`StateSnapshot::write_to`], and keeps its addresses in memory.
    /// The caller must check that [`final_header`](Self::final_header) is the one it expects.
    pub fn from_snapshot(bytes: &[u8]) -> Result<Self, SnapshotError> {
        ChunkReader::new(bytes)?.read_state(Arc::new(crate::MemoryAddresses::default()))
    }
}

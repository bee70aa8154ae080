//! The archived history of protocol versions 1 to 4. No replica holds it, and no archiver writes it.

mod import;
mod master_blocks;

use bytes::Bytes;
pub(crate) use import::{IMPORT_EPOCH, format_trace_stream};
pub(crate) use master_blocks::OldEntries;
pub use master_blocks::OldMasterBlock;
use rubicon_engine::Application;
use rubicon_legacy::{self as legacy, view::to_old_header};
use rubicon_types::{Header, encode};

use crate::{
    ArchiveError, ArchiveReader, Result, shard_blocks::describe_block,
    snapshot_objects::SnapshotObject,
};

/// The encoding of the block with `header`, if that has an old format and is idle.
pub(crate) fn encode_idle_block(header: &Header) -> Option<Bytes> {
    let header = to_old_header(header).filter(legacy::Header::is_idle)?;
    Some(encode(&header.encode_idle_record()).into())
}

/// Whether the old `snapshot` starts with `header`. Only a reader that knows the application's old
/// formats can check its accounts.
pub(crate) fn has_snapshot_header(snapshot: &[u8], header: &Header) -> bool {
    legacy::read_snapshot_header(snapshot).is_ok_and(|own| own.hash() == header.hash())
}

impl<A: Application> ArchiveReader<A> {
    /// Like [`Self::read_shard_block`], for a final `header` of an old format.
    pub async fn read_old_block(
        &self,
        application: &impl legacy::Application,
        header: &Header,
    ) -> Result<Option<legacy::Block>> {
        let bytes = self.apply_damage_policy(self.read_encoded_block(header).await)?;
        // `read_encoded_block` has compared the header.
        let decode = |bytes| {
            legacy::Block::decode(
                application,
                self.chain_id(),
                self.genesis().shard_count(),
                &bytes,
            )
            .map_err(|error| ArchiveError::new_invalid(describe_block(header), error))
        };
        self.apply_damage_policy(bytes.map(decode).transpose())
    }

    /// Like [`Self::restore_state`], for a final `header` of an old format.
    pub async fn restore_old_state<L: legacy::Application>(
        &self,
        application: &L,
        header: &Header,
    ) -> Result<Option<legacy::State<L::Account>>> {
        let mut result = Ok(None);
        for id in self.list_snapshot_ids(header.shard).await? {
            if id.height > header.height {
                continue;
            }
            let restore = async {
                let Some(SnapshotObject::Old(snapshot)) =
                    self.archive().read_snapshot_object(id).await?
                else {
                    return Ok(None);
                };
                let describe = |error| ArchiveError::new_invalid(id.format_name(), error);
                let mut reader =
                    legacy::StateReader::new(application, &snapshot[..]).map_err(describe)?;
                let mut descendants = self.list_descendants(id, header);
                while let Some(child) = descendants.read_next_header().await? {
                    let Some(block) = self.read_old_block(application, &child).await? else {
                        return Ok(None);
                    };
                    if child.parent_hash != reader.header().hash() {
                        return Ok(None);
                    }
                    reader.apply_record(&block.record).map_err(describe)?;
                }
                let is_reached = reader.header().hash() == header.hash();
                is_reached
                    .then(|| reader.finish().map_err(describe))
                    .transpose()
            };
            match restore.await {
                Ok(None) => {}
                Err(error @ ArchiveError::Invalid { .. }) => result = Err(error),
                outcome => return outcome,
            }
        }
        result
    }
}

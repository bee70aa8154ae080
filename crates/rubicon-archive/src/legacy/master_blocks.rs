//! Shows the old objects of the master stream as entries of the current ones.

use std::sync::Arc;

use bytes::Bytes;
use rubicon_legacy::{
    master::{ArchiveEntry, FinalBlock, State, decode_archive_object, encode_archive_object},
    view::convert,
};
use rubicon_master::FinalityProof;
use rubicon_types::{DecodeError, encode};

use crate::{
    StateSummary,
    master_blocks::{Entry, EntryContent, MasterObject, StoredEntries},
    stream::{EntryStatus, StreamObject},
};

/// What the archive has of a master block of protocol versions 1 to 4, besides its headers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OldMasterBlock {
    /// The block and its proof, in the encoding of their version.
    pub bytes: Bytes,
    /// For each header, the time of its certificate and the number of signers.
    pub certifications: Vec<(u64, u32)>,
}

/// The content of an old object.
pub(crate) struct OldEntries {
    pub content: Vec<u8>,
    pub entries: Vec<Entry>,
}

impl OldEntries {
    /// Whether the object with `content` is old: whether its first entry has the tag 0 or 1.
    pub fn matches_content(content: &[u8]) -> bool {
        content.get(size_of::<u32>()).is_some_and(|tag| *tag < 2)
    }

    pub fn decode(content: Vec<u8>) -> Result<Self, DecodeError> {
        let entries = decode_archive_object(&content)?;
        let entries = entries
            .iter()
            .map(convert_entry)
            .collect::<Result<_, _>>()?;
        Ok(Self { content, entries })
    }
}

fn convert_entry(entry: &ArchiveEntry) -> Result<Entry, DecodeError> {
    let content = match entry {
        ArchiveEntry::Reduced(..) => EntryContent::Reduced,
        ArchiveEntry::Full(full, state) => EntryContent::Old {
            block: Arc::new(OldMasterBlock {
                bytes: encode(full).into(),
                certifications: (full.block.headers.iter())
                    .map(|entry| (entry.certified_at_ms, entry.certificate.count_signers()))
                    .collect(),
            }),
            proof: FinalityProof(full.proof.clone()),
            state: state.as_deref().map(summarize_state).map(Arc::new),
        },
    };
    Ok(Entry {
        summary: convert(&entry.summarize())?,
        headers: convert(&entry.list_headers())?,
        content,
    })
}

fn summarize_state(state: &State) -> StateSummary {
    let heights = (state.shards.iter()).map(|entry| entry.header.retain_from_master_height);
    StateSummary {
        epoch: state.config.epoch,
        height: state.height,
        retain_from_master_height: heights.min().unwrap_or(0),
        outages: state.outages.iter().copied().collect(),
        revisions: state.revisions.iter().map(Into::into).collect(),
    }
}

/// An object of the master stream, for a writer of old blocks.
pub(super) struct OldMasterObject(MasterObject);

impl StreamObject for OldMasterObject {
    type Entry = FinalBlock;
    type Stored = StoredEntries;

    fn get_height(entry: &FinalBlock) -> u64 {
        entry.block.height
    }

    fn pack_entries(blocks: &[FinalBlock]) -> StoredEntries {
        StoredEntries::Old(OldEntries {
            content: encode_archive_object(blocks),
            entries: Vec::new(),
        })
    }

    fn unpack_entries(stored: StoredEntries) -> Self {
        Self(MasterObject::unpack_entries(stored))
    }

    fn list_heights(&self) -> Vec<u64> {
        self.0.list_heights()
    }

    fn compare_entry(&self, FinalBlock { block, .. }: &FinalBlock) -> EntryStatus {
        self.0.compare_hash(block.height, block.summarize().hash())
    }
}

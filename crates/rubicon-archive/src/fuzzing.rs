//! Access to the object format for the targets in `fuzz/`.

use std::sync::Arc;

use rubicon_master::{FinalMasterBlock, MasterState};
use rubicon_types::{decode, encode};

use crate::{
    ArchivedMasterBlock,
    master_blocks::{FullEntry, MasterObject},
    object::{decode_object, encode_object},
    stream::StreamObject,
};

/// Encodes `blocks` and the `state` after them as an object, and as its uncompressed content.
pub fn encode_master_object(
    blocks: &[Arc<FinalMasterBlock>],
    state: &Arc<MasterState>,
) -> [Vec<u8>; 2] {
    let create_entry = |block: &Arc<FinalMasterBlock>| FullEntry {
        block: Arc::clone(block),
        state: (block.block.height == state.height).then(|| Arc::clone(state)),
    };
    let stored = MasterObject::pack_entries(&blocks.iter().map(create_entry).collect::<Vec<_>>());
    [encode_object(&stored).into(), encode(&stored)]
}

/// Returns the last blocks of an object or of its uncompressed content, which has no checksum.
pub fn decode_master_object(bytes: &[u8]) -> Vec<ArchivedMasterBlock> {
    let Ok(stored) = decode_object(bytes).or_else(|_| decode(bytes)) else {
        return Vec::new();
    };
    let object = MasterObject::unpack_entries(stored);
    let heights = object.list_heights().into_iter().rev().take(16);
    heights
        .filter_map(|height| object.get_block(height))
        .collect()
}

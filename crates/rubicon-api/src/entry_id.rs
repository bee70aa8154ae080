//! Statement cursors and entry ids. They are the same on every server and after a rebuild.
//!
//! ```text
//! cursor    = height:u40 ordinal:u24 epoch:u32 master_height:u64 block_hash[..8]
//! entry id  = shard:u8 cursor
//! ```
//!
//! Integers are big-endian. An *ordinal* is a message's index in its block's execution order. A
//! recovery can reuse heights, and a fork can do so within one epoch, so a cursor identifies its block.
//! Up to version 0.4.0 a cursor was only the height and ordinal. Entries from before protocol version 3
//! keep that form in their ids, because consumers deduplicate by id.

use bytes::{BufMut, Bytes};
use rubicon_types::{Hash, Header, ShardId};

/// The bits of an ordinal.
pub const ORDINAL_BITS: u32 = 24;
/// The size of the height and ordinal.
pub const LOCATION_BYTES: usize = 8;
const HASH_BYTES: usize = 8;
/// The size of a cursor.
pub const CURSOR_BYTES: usize = LOCATION_BYTES + 4 + 8 + HASH_BYTES;
/// The first protocol version whose entry ids contain a whole cursor.
const FULL_ID_PROTOCOL_VERSION: u32 = 3;

/// What the cursors and entry ids of one block share.
#[derive(Clone, Copy)]
pub struct BlockIdentity {
    shard: ShardId,
    height: u64,
    /// The block's epoch.
    pub epoch: u32,
    master_height: u64,
    hash: Hash,
}

impl BlockIdentity {
    /// Identifies the block with `header`, which became final at `master_height`.
    pub fn new(header: &Header, master_height: u64) -> Self {
        Self {
            shard: header.shard,
            height: header.height,
            epoch: header.epoch,
            master_height,
            hash: header.hash(),
        }
    }

    /// The id of the entry at `ordinal`. `protocol_version` is that of the block's epoch.
    pub fn encode_entry_id(&self, ordinal: u32, protocol_version: u32) -> Bytes {
        let mut id = Vec::with_capacity(1 + CURSOR_BYTES);
        id.put_u8(self.shard.0);
        id.put_u64(self.height << ORDINAL_BITS | u64::from(ordinal));
        if protocol_version >= FULL_ID_PROTOCOL_VERSION {
            id.put_u32(self.epoch);
            id.put_u64(self.master_height);
            id.put_slice(&self.hash.0[..HASH_BYTES]);
        }
        id.into()
    }

    /// The cursor after the message at `ordinal`.
    pub fn encode_cursor(&self, ordinal: u32) -> Bytes {
        (self.encode_entry_id(ordinal, FULL_ID_PROTOCOL_VERSION)).slice(1..)
    }
}

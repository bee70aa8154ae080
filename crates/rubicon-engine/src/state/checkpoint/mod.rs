//! A shard's final state as a manifest and chunks, each of which verifies alone against the manifest.
//!
//! ```text
//! manifest  = format:u8(5) borsh(header) borsh(position) (accounts:32 addresses:32 index:32){chunk_count}
//! accounts  = (balance:u64 next_sequence:u64){n} page_node:32{n / 64} address:32{n % 64} extended*
//! extended  = offset:u16 length:u32 extensions                      ascending; length is above 0
//! addresses = address:32{n}
//! index     = (entry_count:u32 entry:8{entry_count}){ceil(n / 64)}
//! snapshot  = manifest (length:u64 chunk)*                          in the order of `Manifest::list_chunks`
//! ```
//!
//! `n` is [`CHUNK_ACCOUNT_COUNT`](rubicon_types::state_tree::CHUNK_ACCOUNT_COUNT), or less in the last chunks.
//! An accounts chunk has all that a state keeps in memory about its addresses, so a restart reads none of these.

mod chunks;
mod export;
mod import;
mod manifest;
mod stream;

pub use self::{
    export::StateSnapshot,
    import::StateImport,
    manifest::{ChunkId, Manifest},
    stream::ChunkReader,
};

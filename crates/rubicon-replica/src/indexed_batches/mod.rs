//! Sends a batch's recipients as account indexes, to the verifiers that hold every shard.
//!
//! An owner has only its own shards. So it asks such a verifier of its site for the indexes, and caches
//! the answers. The *indexed form* exists only on the network: its recipient restores the batch and checks
//! the proposal's hash. If that fails, it fetches the batch like a lost one, and tells the owner to
//! send it addresses for a while. A false or missing answer thus costs bytes or one fetch, and never
//! changes a block (`journal/decisions/protocol/recipient-indexes.md`).

mod address_table;
mod directory;
mod encoding;
mod query;
mod sender;
mod verifier;

pub(crate) use address_table::AddressTable;
pub(crate) use sender::BatchSender;
pub(crate) use verifier::{restore_indexed_batch, serve_queries};

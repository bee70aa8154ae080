//! The indexer: it keeps the whole history, off the block path, and answers questions about it.
//!
//! It follows the master chain in height order. For each master block it reads the listed shard
//! blocks from the collators' export streams, checks them against their headers, and commits them
//! in one atomic batch. The store therefore always holds a prefix of each shard, apart from the
//! *gaps* that were pruned before they could be read. Deleting the store rebuilds it from what the
//! collators still have.
//!
//! | Module | Job |
//! |---|---|
//! | `fetcher`, `follower` | Fetch master and shard blocks, and skip what is pruned or unreachable |
//! | `verify`, `ingest` | Check a trace against its header, and turn it into rows |
//! | `schema`, `store` | The rows' formats, and the database |
//! | `reader`, `payments`, `statement` | Answer queries |
//! | `service` | The gRPC calls |

mod error;
mod fetcher;
mod follower;
mod ingest;
mod payments;
mod reader;
mod schema;
mod service;
mod statement;
mod store;
mod verify;

pub use error::IndexerError;
pub use service::Indexer;

//! The `rubicon-indexer` crate.

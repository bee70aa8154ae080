//! The `rubicon-node` crate.

//! The `rubicon-network` crate.

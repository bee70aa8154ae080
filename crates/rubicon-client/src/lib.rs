//! The `rubicon-client` crate.

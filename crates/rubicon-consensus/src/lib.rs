//! The `rubicon-consensus` crate.

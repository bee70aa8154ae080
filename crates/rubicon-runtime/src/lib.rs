//! The `rubicon-runtime` crate.
